package shards

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/owner"
	"rowlock/internal/node/api"
	"rowlock/internal/node/renewal"
)

const (
	// MovesAtOnce limits the shards of one node that move together, since their streams share its network and its cores.
	MovesAtOnce = 8
	// answerWithin is how long a node, or etcd, may take to answer before a move. One that is slower would keep the shard frozen too long.
	answerWithin = 500 * time.Millisecond
)

// A move is a proposal that the owner has taken up. It lasts until the record has another epoch or another Next.
type move struct {
	to       record.Owner
	epoch    uint64
	end      context.CancelFunc
	verdict  atomic.Pointer[record.Owner] // where the shard should go, if anywhere; nil until that is known
	begun    bool
	frozenAt time.Time
}

// followMove is told the shard's latest record, and what its lease is to cover.
func (a *Agent) followMove(shard int, s record.Shard, claim owner.Claim) {
	slot := &a.slots[shard]
	if m := slot.move; m != nil && (m.epoch != s.Epoch || m.to != s.Next) {
		if s.Owner == m.to && !m.frozenAt.IsZero() {
			a.Moves.note(time.Since(m.frozenAt))
			slot.suggested.forget()
		}
		m.end()
		slot.move = nil
	}
	switch m := slot.move; {
	case m == nil:
		if claim == owner.KeepLease && s.Next.ID != "" {
			slot.move = a.takeUp(shard, s)
		}
	case m.verdict.Load() == nil:
	case *m.verdict.Load() != m.to:
		next := s
		next.Next = *m.verdict.Load()
		a.writes.add(shard, s, next)
	case !m.begun:
		m.begun = true
		a.Server.BeginMove(shard)
		a.Stir(shard)
	case claim == owner.NoLease && m.frozenAt.IsZero():
		m.frozenAt = time.Now()
	}
}

// takeUp has the move wait for its turn, and vets it, beside the shard's worker: that may have to dismiss a standby meanwhile.
func (a *Agent) takeUp(shard int, s record.Shard) *move {
	ctx, end := context.WithCancel(a.ctx)
	m := &move{to: s.Next, epoch: s.Epoch, end: end}
	a.workers.Go(func() {
		select {
		case a.moving <- struct{}{}:
			defer func() { <-a.moving }()
		case <-ctx.Done():
			return
		}
		to := a.vet(ctx, shard, s)
		if to == s.Next {
			a.copies.Add(1)
			defer a.copies.Add(-1)
		}
		m.verdict.Store(&to)
		a.Stir(shard)
		<-ctx.Done()
	})
	return m
}

// vet returns the node to which a move is likely to succeed: the one that was proposed, another, or none.
func (a *Agent) vet(ctx context.Context, shard int, s record.Shard) record.Owner {
	if err := a.offer(ctx, s); err != nil {
		a.Log.Warn("a move is off", "shard", shard, "to", s.Next.Name, "why", err)
		return record.Owner{}
	}
	if a.shedsDuties() {
		if to, found := a.roomierThan(s.Next, &a.slots[shard].suggested, a.memoryOf(shard)); found {
			a.Log.Info("a shard's receiver has no room for it: trying another", "shard", shard, "full", s.Next.Name, "to", to.Name)
			return to
		}
	}
	return s.Next
}

// shedsDuties reports whether the node is to be no owner and no standby.
func (a *Agent) shedsDuties() bool {
	m, _ := a.In.View.Map()
	return a.Draining() || m.Sick.Sheds(a.In.Self().Addr)
}

func (a *Agent) memoryOf(shard int) int64 {
	for _, stats := range a.Server.Stats().Shards {
		if stats.Shard == shard {
			return stats.Memory
		}
	}
	return 0
}

func (a *Agent) offer(ctx context.Context, s record.Shard) error {
	last := s.Epoch + 1
	if !a.Stopping() {
		last += epochsKept
	}
	if err := a.checkAbleToOpen(ctx, last); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	return a.Peers.Offer(ctx, s.Next.Addr, api.Offer{To: s.Next.ID, From: a.In.ID, Epoch: s.Epoch + 1})
}

// Copying reports whether a shard is being copied to its next owner, which can take many seconds.
func (a *Agent) Copying() bool { return a.copies.Load() > 0 }

// checkAbleToOpen returns nil if the node has a lease, may open that epoch, and a call to etcd that is made now is answered soon.
// Both sides of a move need that, since the sender opens the next epoch if the move fails.
func (a *Agent) checkAbleToOpen(ctx context.Context, epoch uint64) error {
	if !a.Lease.InTouch() {
		return renewal.ErrNoLease
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	if err := a.raiseLimit(ctx, epoch); err != nil {
		return err
	}
	return a.In.Check(ctx)
}

// checkWilling lets a drained node take a shard only from one that is stopping. The controller plans that if there is no other.
func (a *Agent) checkWilling(ctx context.Context, from string) error {
	if !a.Draining() {
		return nil
	}
	list, err := placement.ReadMemberList(ctx, a.In.Store())
	ownerStops := slices.ContainsFunc(list.Members, func(o record.Member) bool { return o.ID == from && o.Leaving })
	if err == nil && (a.Stopping() || !ownerStops) {
		return errors.New("this node is draining")
	}
	return err
}

// Consider returns nil if this incarnation is ready to take a shard.
func (a *Agent) Consider(ctx context.Context, offer api.Offer) error {
	if err := a.checkWilling(ctx, offer.From); err != nil {
		return err
	}
	return a.checkAbleToOpen(ctx, offer.Epoch)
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
