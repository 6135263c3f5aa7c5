package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
)

// A planned move, from A to B:
//
//	controller  names B as Next in the shard's record
//	A           offers the shard; if B does not accept, withdraws Next and has frozen nothing
//	A           freezes it, and sends B the snapshot
//	B           stages it, and answers
//	A           swaps the record to (B, epoch+1, inherit), or to (A, epoch+1, inherit) if B did not answer
//	whoever the record then names asks for its lease, which waits for nothing, and opens the shard, and the other drops it
//
// Both swaps are conditional on the same revision, so at most one happens.

const (
	movesAtOnce = 8
	// stageWithin bounds the wait for the receiver. Clients' leases are not renewed during a
	// freeze, and the swap and the opening must fit in what is left of them.
	stageWithin = 500 * time.Millisecond
	// heavy is the most lock memory that moves in that time on a busy machine. Coarsening keeps shards
	// far below it. A heavier one waits until it is lighter, unless its node is stopping.
	heavy = 8 << 20
)

func (a *agent) handOver(shard int, s record.Shard) error {
	select {
	case a.moving <- struct{}{}:
		defer func() { <-a.moving }()
	case <-a.ctx.Done():
		return a.ctx.Err()
	}
	send := func(snapshot []byte) error {
		within := stageWithin
		if len(snapshot) > heavy/2 && a.node.stopping.Load() {
			within = placement.CallLimit // keeping it would only lose it
		}
		ctx, cancel := context.WithTimeout(a.ctx, within)
		defer cancel()
		return a.node.network.peers.HandOver(ctx, s.Next, shard, s.Epoch, snapshot)
	}
	err := a.light(shard)
	if err == nil {
		err = a.fresh(a.ctx) // as the receiver will: neither side may be cut off from etcd just now
	}
	if err == nil {
		err = send(nil)
	}
	var snapshot []byte
	began := time.Now()
	if err == nil {
		snapshot, err = a.server.Freeze(shard)
	}
	if err != nil {
		a.node.log.Warn("a move is off", "shard", shard, "to", s.Next.Name, "why", err)
		return a.apply(placement.Propose(shard, s, record.Owner{}))
	}
	a.slots[shard].phase = frozen
	a.node.asker.forget(shard)
	if err := send(snapshot); err != nil {
		a.node.log.Warn("a move failed: keeping the shard", "shard", shard, "to", s.Next.Name, "bytes", len(snapshot), "why", err)
		return nil
	}
	if err := a.apply(placement.HandOver(shard, s, s.Next)); err != nil {
		return err
	}
	a.node.moves.note(time.Since(began))
	return nil
}

func (a *agent) light(shard int) error {
	for _, s := range a.server.Stats().Shards {
		if s.Shard == shard && s.Memory > heavy && !a.node.stopping.Load() {
			return fmt.Errorf("its %d MiB of locks cannot move without aborting their holders", s.Memory>>20)
		}
	}
	return nil
}

// fresh returns nil if the node has a lease, and a call to etcd that is made now is answered soon.
func (a *agent) fresh(ctx context.Context) error {
	if !a.node.asker.inTouch() {
		return errNoLease
	}
	ctx, cancel := context.WithTimeout(ctx, stageWithin)
	defer cancel()
	return a.in.Check(ctx)
}

// receive is the receiver's half. With no snapshot, it is an offer.
func (a *agent) receive(ctx context.Context, shard int, epoch uint64, snapshot []byte) error {
	done, err := a.take(ctx, shard)
	if err != nil {
		return err
	}
	defer done()
	proposed := func() bool {
		m, _ := a.latest()
		return m.Shards[shard].Epoch == epoch && m.Shards[shard].Next.ID == a.in.ID
	}
	if !proposed() {
		if _, err := a.in.View.Refresh(ctx); err != nil {
			return err
		} else if !proposed() {
			return errors.New("no such move is planned")
		}
	}
	if snapshot == nil {
		if a.node.draining() {
			return errors.New("this node is draining")
		}
		return a.fresh(ctx)
	}
	a.drop(shard)
	if err := a.server.Stage(snapshot); err != nil {
		return err
	}
	a.slots[shard].phase, a.slots[shard].epoch = staged, epoch
	return nil
}

type moveStats struct {
	mu      sync.Mutex
	count   uint64
	longest time.Duration
}

func (m *moveStats) note(freeze time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.count, m.longest = m.count+1, max(m.longest, freeze)
}

func (m *moveStats) read() (count uint64, longest time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.count, m.longest
}
