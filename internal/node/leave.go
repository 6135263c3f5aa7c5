package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

// stall is how long a node that is draining waits for the next sign of progress.
const stall = 8 * time.Second

var errAlone = errors.New("no other node can take its shards")

// leave hands over this node's shards, and waits until etcd's quorum can spare it, for as long as that gets anywhere.
func (n *node) leave(ctx context.Context) {
	n.stopping.Store(true)
	a := n.agent.Load()
	if a == nil {
		return
	}
	n.log.Info("stopping: handing over")
	a.in.Hurry()
	n.keeper.StepDown(ctx)
	err := n.awaitEmpty(ctx, a.in)
	for began := time.Now(); err == nil && time.Since(began) < stall && !n.spare(ctx, a.in); {
		if err = n.othersStay(ctx, a.in); err == nil {
			err = clock.Sleep(ctx, rand.N(100*time.Millisecond)) // two that ask at once both back off
		}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if err == nil {
		n.keeper.StepDown(ctx)
		err = a.in.Resign(ctx)
	}
	if err != nil {
		n.log.Warn("stopping without a full hand-over", "why", err)
	}
}

// spare reports whether the cluster can do without this node. With an external etcd, another first takes its place as a grantor,
// and it stays for as long as it may be needed as a witness of that.
func (n *node) spare(ctx context.Context, in *placement.Incarnation) bool {
	m, _ := in.View.Map()
	return !m.Chosen.Has(n.self.Addr) && !m.Chosen.IsWitness(n.self.Addr) && n.keeper.Spare(ctx)
}

// awaitEmpty returns nil once a draining incarnation owns nothing and is being offered nothing.
func (n *node) awaitEmpty(ctx context.Context, in *placement.Incarnation) error {
	fewest, progress := -1, time.Now()
	for {
		if err := n.othersStay(ctx, in); err != nil {
			return err
		}
		m, _ := in.View.Map()
		owned := len(m.Owned(in.ID))
		if owned == 0 && !slices.ContainsFunc(m.Shards, func(s record.Shard) bool { return s.Next.ID == in.ID }) {
			return nil
		}
		if fewest < 0 || owned < fewest {
			fewest, progress = owned, time.Now()
		} else if time.Since(progress) > stall {
			return fmt.Errorf("%d shards have not moved in %v; the node keeps trying, and its log says why", owned, stall)
		}
		if err := clock.Sleep(ctx, 50*time.Millisecond); err != nil {
			return err
		}
	}
}

// othersStay returns nil if there is a quorum, and a node that is not leaving. In a hasty rolling
// restart that node may be only just starting, so it is given a moment to join.
func (n *node) othersStay(ctx context.Context, in *placement.Incarnation) error {
	for began := time.Now(); time.Since(began) < stall; {
		read, cancel := context.WithTimeout(ctx, 2*time.Second)
		census, err := placement.ReadCensus(read, in.Store())
		cancel()
		if err != nil || slices.ContainsFunc(census.Members, func(m record.Member) bool {
			return m.Addr != n.self.Addr && !m.Draining && (m.Capacity > 0 || n.cfg.Capacity == 0)
		}) {
			return err
		}
		answers, _ := n.greet(ctx, n.known())
		if time.Since(began) > time.Second && !slices.ContainsFunc(answers, func(h api.Hello) bool { return !h.Leaving }) {
			break
		}
		if err := clock.Sleep(ctx, 50*time.Millisecond); err != nil {
			return err
		}
	}
	return errAlone
}
