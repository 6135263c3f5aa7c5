package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/coordinator"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
	"rowlock/internal/node/api"
)

const (
	// progressWithin is how long a draining node waits for the next sign of progress. That outlasts a failed move, the
	// controller's back-off from its receiver, and a second attempt.
	progressWithin = 8 * time.Second
	// drainPollEvery is half the controller's round, so no step of a drain goes unnoticed for long.
	drainPollEvery = 50 * time.Millisecond
)

var errAlone = errors.New("no other node can take its shards")

// leave hands over this node's shards, and waits until etcd's quorum can spare it, for as long as that gets anywhere.
func (n *node) leave(ctx context.Context) {
	n.stopping.Store(true)
	in := n.incarnation()
	if in == nil {
		return
	}
	if n.agent.Load().ClearMarks(ctx); n.cfg.Single {
		return
	}
	n.log.Info("stopping: handing over")
	in.Hurry()
	n.supervisor.StepDown(ctx)
	err := n.awaitEmpty(ctx, in)
	if err == nil {
		err = n.awaitUnneeded(ctx, in)
	}
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, time.Second) // it holds nothing, so failing to resign costs nobody a lock
		defer cancel()
		n.supervisor.StepDown(ctx)
		err = in.Resign(ctx)
	}
	if err != nil {
		n.log.Warn("stopping without a full hand-over", "why", err)
	}
}

// awaitUnneeded waits until the cluster can do without this node, or for progressWithin. Another first takes its place as a keeper,
// if too few would be left. With an external etcd, another takes its place as a grantor, and it stays for as long as it may be needed as a witness of that.
func (n *node) awaitUnneeded(ctx context.Context, in *placement.Incarnation) error {
	for began := time.Now(); time.Since(began) < progressWithin; {
		m, _ := in.View.Map()
		if !n.backsLeases(m) && !n.isNeededForAFullStart(ctx, in) {
			if granted := n.supervisor.AskToStop(ctx); granted {
				return nil
			}
		}
		if stalled, err := n.outlastStall(ctx, in); err != nil {
			return err
		} else if stalled {
			began = time.Now()
		}
		if err := clock.Sleep(ctx, rand.N(2*drainPollEvery)); err != nil { // two that ask at once both back off
			return err
		}
	}
	return nil
}

// awaitEmpty returns nil once a draining incarnation is named in no shard's record.
func (n *node) awaitEmpty(ctx context.Context, in *placement.Incarnation) error {
	fewest, progress := -1, time.Now()
	for {
		if stalled, err := n.outlastStall(ctx, in); err != nil {
			return err
		} else if stalled {
			fewest = -1 // the moves get their full time once etcd is back
		}
		m, _ := in.View.Map()
		owned, others := duties(m, in.ID)
		if owned+others == 0 {
			return nil
		}
		// A shard that it hands over leaves it as the standby, so that is half of the work.
		if left := 2*owned + others; fewest < 0 || left < fewest || n.agent.Load().Copying() {
			fewest, progress = left, time.Now()
		} else if time.Since(progress) > progressWithin {
			if waited := n.outlastKeepers(ctx, in); !waited {
				return fmt.Errorf("%d shards have not moved in %v, and %d have found no other standby; the node keeps trying, and the owners' logs say why",
					owned, progressWithin, others)
			}
			fewest = -1
		}
		if err := clock.Sleep(ctx, drainPollEvery); err != nil {
			return err
		}
	}
}

// duties counts the shards that an incarnation owns, and the others whose records name it.
func duties(m *placement.Map, id string) (owned, others int) {
	for _, s := range m.Shards {
		if s.Owner.ID == id {
			owned++
		} else if s.Names(id) {
			others++
		}
	}
	return owned, others
}

// backsLeases reports whether other nodes' leases rest on this one, beside an external etcd.
func (n *node) backsLeases(m *placement.Map) bool {
	return m.Chosen.Has(n.self.Addr) || m.Chosen.Awaits(n.self.Addr)
}

// outlastStall is awaitOtherNode, but waits for an etcd that is away, or takes no writes, for as long as that can save locks.
func (n *node) outlastStall(ctx context.Context, in *placement.Incarnation) (stalled bool, err error) {
	for {
		err = n.awaitOtherNode(ctx, in)
		if !errors.Is(err, store.ErrNoQuorum) || !n.mayStillSaveLocks(ctx, in) {
			return stalled, err
		}
		if n.externalEtcdAnswers(ctx) {
			return true, n.awaitOtherNode(ctx, in) // it has just come back, or else no longer has this cluster whole
		}
		if !stalled {
			n.log.Warn("waiting for etcd before it hands over", "why", err)
		}
		stalled = true
	}
}

// outlastKeepers has a node that is stopping wait for keepers that save nothing, as it does for etcd. Without them the epochs run out.
func (n *node) outlastKeepers(ctx context.Context, in *placement.Incarnation) (waited bool) {
	for ; n.stopping.Load() && n.mayStillSaveLocks(ctx, in); waited = true {
		m, _ := in.View.Map()
		asking, cancel := context.WithTimeout(ctx, placement.QuorumLasts)
		err := n.greeter.AwaitSaved(asking, m.Checkpoint(in.Cluster()))
		if cancel(); err == nil {
			return waited
		} else if !waited {
			n.log.Warn("waiting for a majority of the keepers before it hands over: start them, or mend their disks")
		}
	}
	return false
}

// mayStillSaveLocks reports whether locks rest on this node, its lease is good, and another node is staying to take over.
func (n *node) mayStillSaveLocks(ctx context.Context, in *placement.Incarnation) bool {
	m, _ := in.View.Map()
	needed := len(m.Owned(in.ID)) > 0 || n.backsLeases(m)
	if !needed || ctx.Err() != nil || in.Context().Err() != nil || n.lease.Left() <= 0 {
		return false
	}
	answers, _ := n.greeter.Greet(ctx, slices.Concat(n.greeter.Known(), n.someOwners()))
	return slices.ContainsFunc(answers, stays)
}

// externalEtcdAnswers does not ask what it holds.
func (n *node) externalEtcdAnswers(ctx context.Context) bool {
	if !n.cfg.external() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, coordinator.CallEvery) // one that is up answers at once
	defer cancel()
	_, err := placement.HoldsCluster(ctx, n.store)
	return err == nil && n.checkWrites(ctx) == nil
}

// checkWrites asks only an external etcd, which others can fill.
func (n *node) checkWrites(ctx context.Context) error {
	if !n.cfg.external() {
		return nil
	}
	return placement.CheckWrites(ctx, n.store)
}

// someOwners draws a few, for a node beside an external etcd may know no other nodes.
func (n *node) someOwners() []string {
	owners := slices.Clone(n.owners())
	rand.Shuffle(len(owners), func(i, j int) { owners[i], owners[j] = owners[j], owners[i] })
	return owners[:min(len(owners), 8)]
}

func stays(h api.Hello) bool { return !h.Leaving }

// awaitOtherNode returns nil if there is a quorum, and a member that can take over from this one. In a hasty rolling restart
// that node may be only just starting. So it is given a second to open its port, and then for as long as it answers, time to join.
func (n *node) awaitOtherNode(ctx context.Context, in *placement.Incarnation) error {
	canTakeOver := func(m record.Member) bool {
		willing := !m.Draining || n.stopping.Load() && !m.Leaving
		return m.Addr != n.self.Addr && willing && (m.Capacity > 0 || n.cfg.Capacity == 0)
	}
	for began := time.Now(); time.Since(began) < progressWithin; {
		read, cancel := context.WithTimeout(ctx, placement.QuorumLasts)
		memberList, err := placement.ReadMemberList(read, in.Store())
		if err == nil {
			err = n.checkWrites(read)
		}
		cancel()
		if err != nil || slices.ContainsFunc(memberList.Members, canTakeOver) {
			return err
		}
		answers, _ := n.greeter.Greet(ctx, n.greeter.Known())
		if time.Since(began) > time.Second && !slices.ContainsFunc(answers, stays) {
			break
		}
		if err := clock.Sleep(ctx, drainPollEvery); err != nil {
			return err
		}
	}
	return errAlone
}
