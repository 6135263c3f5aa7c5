package shards

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/renewal"
)

const (
	// MovesAtOnce limits the shards of one node that move together, since their streams share its network and its cores.
	MovesAtOnce = 8
	// stageWithin bounds the wait for the receiver, at a third of a client's lease. That is not renewed during a
	// freeze, and the swap and the opening must fit in what is left of it.
	stageWithin = 500 * time.Millisecond
)

// handOver is the sender's half of a move.
func (a *Agent) handOver(shard int, s record.Shard) error {
	select {
	case a.moving <- struct{}{}:
		defer func() { <-a.moving }()
	case <-a.ctx.Done():
		return a.ctx.Err()
	}
	memory := a.memoryOf(shard)
	if err := a.offer(shard, s); err != nil {
		a.Log.Warn("a move is off", "shard", shard, "to", s.Next.Name, "why", err)
		return a.apply(placement.Propose(shard, s, record.Owner{}))
	}
	if a.Draining() {
		if to, found := a.roomierThan(s.Next, &a.slots[shard], memory); found {
			a.Log.Info("a shard's receiver has no room for it: trying another", "shard", shard, "full", s.Next.Name, "to", to.Name)
			return a.apply(placement.Propose(shard, s, to))
		}
	}
	frozenAt, err := a.transfer(shard, s)
	switch {
	case err != nil && a.slots[shard].phase != frozen:
		a.Log.Warn("a move is off", "shard", shard, "to", s.Next.Name, "why", err)
		return a.apply(placement.Propose(shard, s, record.Owner{}))
	case err != nil:
		a.Log.Warn("a move failed: keeping the shard", "shard", shard, "to", s.Next.Name, "lock_memory", memory, "why", err)
		return nil
	}
	if err := a.apply(placement.HandOver(shard, s, s.Next)); err != nil {
		return err
	}
	a.Moves.note(time.Since(frozenAt))
	return nil
}

func (a *Agent) memoryOf(shard int) int64 {
	for _, stats := range a.Server.Stats().Shards {
		if stats.Shard == shard {
			return stats.Memory
		}
	}
	return 0
}

// offer succeeds if the move is likely to succeed, and so worth a freeze.
func (a *Agent) offer(shard int, s record.Shard) error {
	if err := a.checkAbleToOpen(a.ctx, s.Epoch+1); err != nil {
		return err
	}
	return a.send(shard, s, nil, stageWithin)
}

// Copying reports whether a shard is being copied to its next owner, which can take many seconds.
func (a *Agent) Copying() bool { return a.copies.Load() > 0 }

func (a *Agent) send(shard int, s record.Shard, batch []byte, within time.Duration) error {
	ctx, cancel := context.WithTimeout(a.ctx, within)
	defer cancel()
	return a.Peers.HandOver(ctx, s.Next, shard, s.Epoch, batch)
}

// checkAbleToOpen returns nil if the node has a lease, may open that epoch, and a call to etcd that is made now is answered soon.
// Both sides of a move need that, since the sender opens the next epoch if the move fails.
func (a *Agent) checkAbleToOpen(ctx context.Context, epoch uint64) error {
	if !a.Lease.InTouch() {
		return renewal.ErrNoLease
	}
	ctx, cancel := context.WithTimeout(ctx, stageWithin)
	defer cancel()
	if err := a.raiseLimit(ctx, epoch); err != nil {
		return err
	}
	return a.In.Check(ctx)
}

// checkWilling lets a drained node take a shard only from one that is stopping. The controller plans that if there is no other.
func (a *Agent) checkWilling(ctx context.Context, shard int) error {
	if !a.Draining() {
		return nil
	}
	m, _ := a.latest()
	list, err := placement.ReadMemberList(ctx, a.In.Store())
	ownerStops := slices.ContainsFunc(list.Members, func(o record.Member) bool { return o.ID == m.Shards[shard].Owner.ID && o.Leaving })
	if err == nil && (a.Stopping() || !ownerStops) {
		return errors.New("this node is draining")
	}
	return err
}

// Receive is the receiver's half. With no batch, it answers an offer.
func (a *Agent) Receive(ctx context.Context, shard int, epoch uint64, batch []byte) error {
	unlock, err := a.lock(ctx, shard)
	if err != nil {
		return err
	}
	defer unlock()
	proposed := func() bool {
		m, _ := a.latest()
		return m.Shards[shard].Epoch == epoch && m.Shards[shard].Next.ID == a.In.ID
	}
	if !proposed() {
		if _, err := a.In.View.Refresh(ctx); err != nil {
			return err
		} else if !proposed() {
			return errors.New("no such move is planned")
		}
	}
	if batch == nil {
		if err := a.checkWilling(ctx, shard); err != nil {
			return err
		}
		return a.checkAbleToOpen(ctx, epoch+1)
	}
	return a.take(shard, epoch, batch)
}

// MoveStats counts the shards that a node has handed over, in all its incarnations.
type MoveStats struct {
	mu      sync.Mutex
	count   uint64
	longest time.Duration
}

func (m *MoveStats) note(freeze time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.count, m.longest = m.count+1, max(m.longest, freeze)
}

// Read also returns the longest that one of them was frozen.
func (m *MoveStats) Read() (count uint64, longest time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.count, m.longest
}
