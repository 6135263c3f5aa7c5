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
	// stopWithin is how long a node puts off its stop for the sake of the quorum. The systemd unit and the Kubernetes manifests
	// kill it after two minutes, and it needs the rest of those for Supervisor.HandOver and closeWithin.
	stopWithin = 100 * time.Second
)

var errAlone = errors.New("no other node can take its shards")

// leave hands over this node's shards, and waits until etcd's quorum can spare it, for as long as that gets anywhere.
func (n *node) leave(ctx context.Context) {
	n.stopping.Store(true)
	in, deadline := n.incarnation(), time.Now().Add(stopWithin)
	if in == nil {
		n.keepQuorum(ctx, deadline) // a coordinator votes before it joins
		return
	}
	if n.agent.Load().ClearMarks(ctx); n.cfg.Single {
		return
	}
	n.log.Info("stopping: handing over")
	in.Hurry()
	n.supervisor.StepDown(ctx)
	spared, err := false, n.awaitEmpty(ctx, in)
	if err == nil {
		spared, err = n.awaitUnneeded(ctx, in)
	}
	if !spared {
		n.keepQuorum(ctx, deadline)
		n.clearMarksOfOthers(ctx, in)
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

// keepQuorum waits until etcd's quorum can spare this node, or until the deadline. The end of the quorum aborts every transaction.
// That costs nothing if the nodes that stay have no clients and only prepared locks, so a full stop is not held up.
func (n *node) keepQuorum(ctx context.Context, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var lastUsed time.Time // a node in use may fail to answer once
	for n.supervisor.Votes() && !n.supervisor.AskToStop(ctx) {
		if n.othersAreInUse(ctx) {
			if lastUsed.IsZero() {
				n.log.Warn("the quorum needs this node, and its end would abort every transaction: start the coordinators that are down, "+
					"or stop the other nodes too", "waits_at_most", time.Until(deadline).Round(time.Second))
			}
			lastUsed = time.Now()
		}
		// Two that ask at once both back off, so the pause is random.
		if time.Since(lastUsed) > progressWithin || clock.Sleep(ctx, rand.N(time.Second)) != nil {
			return
		}
	}
}

// clearMarksOfOthers is for a node whose stop may end the quorum. An owner that stops after that cannot clear its own.
func (n *node) clearMarksOfOthers(ctx context.Context, in *placement.Incarnation) {
	m, _ := in.View.Map()
	if n.supervisor.Votes() && slices.ContainsFunc(m.Shards, func(s record.Shard) bool { return s.Mark.IsSet() }) {
		n.network.peers.ClearMarks(ctx, m.OwnerAddrs())
	}
}

// clearMarks answers api.Client.ClearMarks.
func (n *node) clearMarks(ctx context.Context, none struct{}) (struct{}, error) {
	agent := n.agent.Load()
	if agent == nil {
		return none, api.ErrNotJoined
	}
	agent.ClearMarks(ctx)
	return none, nil
}

// othersAreInUse reports whether a node that is staying has a client, or a transaction that is not prepared.
func (n *node) othersAreInUse(ctx context.Context) bool {
	return slices.ContainsFunc(n.newInspector().Status(ctx).Nodes, func(other api.NodeStatus) bool {
		isStaying := other.Addr != n.self.Addr && !other.Draining
		return isStaying && other.Stats != nil && other.Stats.InUse
	})
}

// awaitUnneeded waits until the cluster can do without this node, or for progressWithin. Another first takes its place as a keeper,
// if too few would be left. With an external etcd, another takes its place as a grantor, and it stays for as long as it may be needed as a witness of that.
func (n *node) awaitUnneeded(ctx context.Context, in *placement.Incarnation) (spared bool, _ error) {
	for began := time.Now(); time.Since(began) < progressWithin; {
		m, _ := in.View.Map()
		if !n.backsLeases(m) && !n.isNeededForAFullStart(ctx, in) {
			if granted := n.supervisor.AskToStop(ctx); granted {
				return true, nil
			}
		}
		if stalled, err := n.outlastStall(ctx, in); err != nil {
			return false, err
		} else if stalled {
			began = time.Now()
		}
		if err := clock.Sleep(ctx, rand.N(2*drainPollEvery)); err != nil { // two that ask at once both back off
			return false, err
		}
	}
	return false, nil
}

// awaitEmpty returns nil once a draining incarnation is named in no shard's record.
func (n *node) awaitEmpty(ctx context.Context, in *placement.Incarnation) error {
	fewest, progress := -1, time.Now()
	successors := successors{}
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
		left, copying := 2*owned+others, successors.areFilling(m, in.ID, time.Now()) || n.agent.Load().Copying()
		if fewest < 0 || left < fewest || copying {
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

// successors has the records that ask an owner to copy a shard of which this node is the standby: when each was first seen, by revision.
type successors map[int64]time.Time

// areFilling reports whether one of those copies is under way, which for millions of keys can take far longer than progressWithin.
// An owner turns down a node that is silent or full within a few seconds, so a record that has stood for longer shows a copy that goes on.
func (since successors) areFilling(m *placement.Map, id string, now time.Time) (filling bool) {
	const turnedDownWithin = progressWithin / 2
	for _, s := range m.Shards {
		if s.Standby.ID != id || s.Incoming().ID == "" {
			continue
		}
		if _, seen := since[s.Revision]; !seen {
			since[s.Revision] = now
		}
		age := now.Sub(since[s.Revision])
		filling = filling || age > turnedDownWithin && age < stopWithin // locks may change faster than they can be copied
	}
	return filling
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
	if !needed || ctx.Err() != nil || in.Context().Err() != nil || n.lease.CutOff() {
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
