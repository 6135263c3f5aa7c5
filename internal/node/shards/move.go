package shards

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/renewal"
)

const (
	// MovesAtOnce limits the shards of one node that are frozen together, since their snapshots share its network and its cores.
	MovesAtOnce = 8
	// stageWithin bounds the wait for the receiver, at a third of a client's lease. That is not renewed during a
	// freeze, and the swap and the opening must fit in what is left of it.
	stageWithin = 500 * time.Millisecond
	// maxLight is the most lock memory that moves in that time on a busy machine. A shard with more is heavy: it gets that time
	// for each such amount, and its owner vouches for its locks meanwhile.
	maxLight = 2 << 20
	// longestMove is half of what the systemd unit and the Kubernetes manifests give a node to stop.
	longestMove = time.Minute
	// maxMovable is the most that is worth keeping a shard's calls waiting for. Coarsening keeps shards
	// far below it. A larger one waits until it is smaller, unless its node is stopping.
	maxMovable = 8 << 20
	// txnAllowance of each transaction's charge does not count towards that. Release 0.1.0 charged so much less, and moved the same transactions.
	txnAllowance = 560
)

// handOver is the sender's half of a move.
func (a *Agent) handOver(shard int, s record.Shard) error {
	select {
	case a.moving <- struct{}{}:
		defer func() { <-a.moving }()
	case <-a.ctx.Done():
		return a.ctx.Err()
	}
	a.awaitKills(shard)
	memory, txns := a.sizeOf(shard)
	if err := a.offer(shard, s, memory, txns); err != nil {
		a.Log.Warn("a move is off", "shard", shard, "to", s.Next.Name, "why", err)
		return a.apply(placement.Propose(shard, s, record.Owner{}))
	}
	if a.Draining() {
		if to, found := a.roomierThan(s.Next, &a.slots[shard], memory); found {
			a.Log.Info("a shard's receiver has no room for it: trying another", "shard", shard, "full", s.Next.Name, "to", to.Name)
			return a.apply(placement.Propose(shard, s, to))
		}
	}
	began := time.Now()
	if err := a.freezeAndSend(shard, s, memory); err != nil {
		a.Log.Warn("a move failed: keeping the shard", "shard", shard, "to", s.Next.Name, "lock_memory", memory, "why", err)
		return nil
	}
	if last := a.Server.LastLeases(shard); last != nil {
		go a.sendLastLeases(s.Next, last)
	}
	if err := a.apply(placement.HandOver(shard, s, s.Next)); err != nil {
		return err
	}
	a.Moves.note(time.Since(began))
	return nil
}

// awaitKills lets the kills finish that a move would prolong. It has a limit, or one kill after another could keep a node from stopping.
func (a *Agent) awaitKills(shard int) {
	ctx, cancel := context.WithTimeout(a.ctx, owner.LongestKillWait)
	defer cancel()
	for ctx.Err() == nil && a.Server.FinishesKill(shard) {
		clock.Sleep(ctx, retryAfter)
	}
}

func (a *Agent) sizeOf(shard int) (memory int64, txns int) {
	for _, stats := range a.Server.Stats().Shards {
		if stats.Shard == shard {
			return stats.Memory, stats.Txns
		}
	}
	return 0, 0
}

// offer succeeds if the move is likely to succeed, and so worth a freeze.
func (a *Agent) offer(shard int, s record.Shard, memory int64, txns int) error {
	if memory > maxMovable+txnAllowance*int64(txns) && !a.Stopping() {
		return fmt.Errorf("its calls would wait for too long while its %d MiB of locks moved", memory>>20)
	}
	if err := a.checkAbleToOpen(a.ctx, s.Epoch+1); err != nil {
		return err
	}
	return a.send(shard, s, nil, stageWithin)
}

// freezeAndSend ends the shard's epoch here, whatever it returns.
func (a *Agent) freezeAndSend(shard int, s record.Shard, memory int64) error {
	heavy, within := memory > maxLight, stageWithin
	if heavy {
		within = min(stageWithin*time.Duration(1+memory/maxLight), longestMove)
		a.heavyMoves.Add(1)
		defer a.heavyMoves.Add(-1)
	}
	a.slots[shard].phase = frozen
	defer a.Lease.Forget(shard)
	defer a.Server.StopVouching(shard) // while the lease still covers the shard
	snapshot, err := a.Server.Freeze(shard, heavy)
	if err != nil {
		return err
	}
	return a.send(shard, s, snapshot, within)
}

// sendLastLeases is not waited for, since the clients' leases are running out. It has one way to go, and the swap has several round trips.
// If it loses that race, the receiver goes by the snapshot, which is safe.
func (a *Agent) sendLastLeases(to record.Owner, last *wire.LastLeases) {
	ctx, cancel := context.WithTimeout(a.ctx, stageWithin)
	defer cancel()
	if err := a.Peers.SendLastLeases(ctx, to, last); err != nil {
		a.Log.Debug("a heavy shard's receiver was not told its clients' leases", "shard", last.Shard, "to", to.Name, "err", err)
	}
}

// MovingHeavy reports whether a shard is on its way that may take many seconds to arrive.
func (a *Agent) MovingHeavy() bool { return a.heavyMoves.Load() > 0 }

func (a *Agent) send(shard int, s record.Shard, snapshot []byte, within time.Duration) error {
	ctx, cancel := context.WithTimeout(a.ctx, within)
	defer cancel()
	return a.Peers.HandOver(ctx, s.Next, shard, s.Epoch, snapshot)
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

// Receive is the receiver's half. With no snapshot, it answers an offer.
func (a *Agent) Receive(ctx context.Context, shard int, epoch uint64, snapshot []byte) error {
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
	if snapshot == nil {
		if err := a.checkWilling(ctx, shard); err != nil {
			return err
		}
		return a.checkAbleToOpen(ctx, epoch+1)
	}
	a.drop(shard)
	if err := a.Server.Stage(snapshot); err != nil {
		return err
	}
	a.slots[shard].phase, a.slots[shard].epoch = staged, epoch
	return nil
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
