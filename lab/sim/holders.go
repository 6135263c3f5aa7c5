package sim

import (
	"slices"
	"time"

	"rowlock/internal/node/preparedlog"
	"rowlock/lab/sim/world"
)

// harmHolders does to a shard what only its mark makes up for.
func (r *run) harmHolders(shard int) {
	first := r.views[shard].node
	second, _ := first.Standby(shard)
	if second == nil {
		second = oneOf(r.Rand, r.Nodes...)
	}
	if r.OneIn(2) {
		first, second = second, first
	}
	soon := func(f func()) { r.After(r.Between(0, oneOf(r.Rand, 0, 20*ms, 700*ms, 2500*ms)), f) }
	if r.OneIn(3) {
		r.StallStreams(shard, r.faultLength())
	}
	if r.OneIn(3) {
		r.HarmDisk(first, r.OneIn(2), r.faultLength())
	}
	switch r.Rand.IntN(16) {
	case 0, 1, 2, 3:
		r.outlive(first)
		soon(func() { r.outlive(second) })
	case 4:
		r.Recover(r.OneIn(2))
		soon(func() { r.outlive(first) })
	case 5, 6: // the new raft group may begin with an earlier mark
		r.StallKeepers(r.faultLength())
		oneOf(r.Rand, r.ReplaceStandby, r.loseUnanswered, func(int) { r.MoveAtOnce(0, shard, oneOf(r.Rand, r.Nodes...), r.harmMove) }, func(int) {})(shard)
		soon(func() {
			if r.Recover(r.OneIn(2)); r.OneIn(2) {
				r.outlive(first)
			}
		})
	case 7:
		if r.StopAll(r.OneIn(2), r.faultLength()); r.OneIn(2) {
			r.After(time.Millisecond, func() { r.spoilFolders(r.Nodes) })
		}
	case 8:
		r.HarmDisk(second, r.OneIn(2), oneOf(r.Rand, r.faultLength(), 12*time.Second))
	case 9: // one holder has the shard for a moment, and perhaps gives keys away
		r.outlive(first)
		r.After(r.Between(400*ms, time.Second), func() { r.cutPower(oneOf(r.Rand, first, second)) })
	case 10, 11: // both are replaced by new machines
		for _, n := range []*world.Node{first, second} {
			if !n.Dead {
				r.Restart(n, r.OneIn(2), r.faultLength())
				r.LoseFolder(n)
			}
		}
	case 12, 13: // the log goes on with one good disk, whose folder is then spoilt
		for _, n := range oneOf(r.Rand, []*world.Node{first}, r.Nodes) {
			if n != second {
				r.HarmDisk(n, r.OneIn(2), 3*time.Second)
			}
		}
		r.After(r.Between(500*ms, 3*time.Second), func() { r.cutPower(second) })
	default:
		soon(func() { r.cutPower(first) })
	}
}

// restart often spoils the folder of n, once any shard has a log.
func (r *run) restart(n *world.Node, d time.Duration) {
	wasDead := n.Dead
	if r.Restart(n, r.OneIn(2), d); !wasDead && r.HasLogs() && r.OneIn(2) {
		r.SpoilFolder(n)
	}
}

// cutPower stops every node at once. As a rule the folder of one is spoilt meanwhile, and sometimes all are.
func (r *run) cutPower(unlucky *world.Node) {
	d := r.Between(10*ms, time.Second)
	r.StopAll(true, d)
	r.After(d/2, func() { r.spoilFolders(oneOf(r.Rand, nil, []*world.Node{unlucky}, []*world.Node{unlucky}, r.Nodes)) })
}

// spoilFolders spares the machines that are up.
func (r *run) spoilFolders(nodes []*world.Node) {
	for _, n := range nodes {
		if r.Nodes[n.Machine()].Dead {
			r.SpoilFolder(n)
		}
	}
}

// outlive keeps n away until it has been replaced. Its process mostly goes on.
func (r *run) outlive(n *world.Node) {
	switch d := r.Between(700*ms, 3*time.Second); r.Rand.IntN(4) {
	case 0:
		r.restart(n, d)
	case 1:
		r.Pause(&n.Process, d)
	default:
		r.Partition(n.Host, oneOf(r.Rand, ^n.Host, world.Etcd), d)
	}
}

// ambushHolders follows each step of a shard's owner. It strikes while a transaction there has called Prepare.
// It also keeps an owner from hearing that its mark has been cleared, and strikes one that has yet to replace a lost holder.
func (r *run) ambushHolders(shard int) {
	if n := r.views[shard].node; r.holderAmbushes > 0 && r.Now < r.length && n.Clearing(shard) && !r.disturbed(r.Now, n.Host|world.Etcd) && r.OneIn(2) {
		r.Stale(n, time.Second)
	}
	if n := r.views[shard].node; r.relapses > 0 && r.views[shard].open && n.Record(shard).Mark.IsSet() && n.Record(shard).Standby == "" && r.OneIn(6) {
		r.relapses--
		r.StallKeepers(time.Second)
		r.After(r.Between(0, oneOf(r.Rand, 4*r.Latency, 300*ms)), func() {
			if r.outlive(n); r.OneIn(2) {
				r.Recover(false)
			}
		})
	}
	hasName := func(b branch) bool { return b.txn.stage != unprepared }
	if r.holderAmbushes > 0 && r.Now < r.length+5*time.Second && slices.ContainsFunc(r.views[shard].branches, hasName) && r.OneIn(r.moveOdds/2) {
		r.holderAmbushes--
		r.After(r.Between(0, 2*r.Latency), func() { r.harmHolders(shard) })
	}
}

// claimWithin is time to learn that an incarnation has ended, to join again, and to write a record.
const claimWithin = 1500 * ms

// auditLostShards requires a claim of each holder that is well. Where none is left, it requires one from a sound disk,
// once every node that the mark names is well. Only where there is no such disk either does it play the operator.
func (r *run) auditLostShards() {
	for shard := range r.views {
		if !r.Lost(shard) {
			continue
		}
		claimants := r.Claimants(shard)
		if len(claimants) == 0 && r.OnSoundDisk(shard) {
			r.requireRestore(shard)
		} else if len(claimants) == 0 && r.OneIn(10) && r.mayGiveUp() {
			r.giveUp(shard)
		}
		for _, n := range claimants {
			if !r.hindersClaim(n.Host) && r.lasts(Claimed, [2]any{n, shard}, claimWithin) {
				r.fail(Claimed, "%s does not claim shard %d", n.Name, shard)
			}
		}
	}
}

func (r *run) hindersClaim(hosts world.Hosts) bool {
	return slices.ContainsFunc(r.Faults, func(f *world.Fault) bool {
		return f.Kind != world.Unowned && f.Kind != world.BadDisk && felt(f, r.Now, hosts|world.Etcd)
	})
}

func (r *run) requireRestore(shard int) {
	var hosts world.Hosts
	for _, n := range r.Involved(shard) {
		hosts |= n.Host
	}
	if !r.hindersClaim(hosts) && r.lasts(Claimed, shard, claimWithin+preparedlog.PromoteWithin) {
		r.fail(Claimed, "nobody restores shard %d from its log", shard)
	}
}

func (r *run) giveUp(shard int) {
	for _, b := range r.views[shard].branches {
		b.txn.givenUp = true
	}
	r.counts.GivenUp++
	r.Unmark(shard)
}

// mayAwaitMark is rule 27.5. It reports whether t has called Prepare, and a shard may lately have lacked a standby, or the keepers' word.
func (r *run) mayAwaitMark(t *txn) bool {
	since := r.Now - slow(victimGrace)
	if r.Memory < ampleMemory { // no node may have room for a copy
		since -= slow(longestDoubt / 2)
	}
	return t.stage != unprepared && r.disturbed(since, r.nodeHosts()|world.Etcd)
}

// mayComeBack reports whether a shard that a holder claims may have a branch of t, though the owner before had none.
// Only one holder need have a Prepare, a Release or a kill that has not been answered. Whatever was answered is judged by other promises.
// An heir does not release a branch that no other lists yet, which has no locks.
func (t *txn) mayComeBack(shard int, v *view) bool {
	isUnlisted := t.attachedIn&(1<<shard) == 0 && !slices.ContainsFunc(v.holds, func(h hold) bool { return h.txn == t })
	return t.stage != unprepared && !t.released && (!t.settled || isUnlisted)
}
