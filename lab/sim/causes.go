package sim

import (
	"fmt"
	"slices"
	"time"

	"rowlock/internal/core/lease"
	"rowlock/lab/sim/world"
)

// A Cause names an open bug that a run's facts can show. It excuses nothing: the seed still fails. But the run goes on, and is reported
// apart, so that a new bug stands out.
//
// Each cause explains only so much delay. A cycle that stands for longer has an unknown cause, whatever has befallen it.
type Cause string

// Each has a line in docs/known-issues.md, and a marked test in package world.
const (
	LongLease         Cause = "an owner fails under a lease of over 1 s"
	OutageInSilence   Cause = "a client is silent, and a shard is away"
	ClientsFailInTurn Cause = "clients fail one after another"
	HeldRefusal       Cause = "a refusal waits for a standby"
	FarClient         Cause = "a client is far away"
)

const (
	// afterOutage is the most that a promoted standby gives a silent client (rule 17.9), with the time to look at it.
	afterOutage = 1250 * ms
	// afterRefusal is for a client that runs to learn that its call has failed.
	afterRefusal = 100 * ms
	// standbyReplaced is how long rule 26.7 allows for that.
	standbyReplaced = 500 * ms
	// A client is far from farTrip on. It can need mostTrips beyond the bound, to connect, get credit, try its parts and hear the verdict.
	farTrip, mostTrips = 100 * ms, 3
	// leastHindrance is for how long a silence, or a refusal that is held back, must have lasted to count as a cause.
	leastHindrance = 500 * ms
)

// A lateCycle has stood for longer than rule 12 allows.
type lateCycle struct {
	needs  []timedNeed
	shards uint64
	since  time.Duration
	over   time.Duration // the bound
}

// failLate ends the run, unless a known cause explains all of the delay so far.
func (r *run) failLate(c lateCycle, lost time.Duration) {
	v := &Violation{Seed: r.seed, At: r.Now, Promise: Broken, Cause: r.causeOf(c)}
	v.Detail = fmt.Sprintf("%s, after %v, and %v without an owner or a searcher: %v", r.diagnose(c.needs), r.Now-c.since, lost, c.needs)
	r.failUnlessKnown(v)
}

// failUnseen is failLate for a wait that no owner has.
func (r *run) failUnseen(n need) {
	v := &Violation{Seed: r.seed, At: r.Now, Promise: Visible, Detail: fmt.Sprintf("%s waits for %s in shard %d", n.call, n.holder, n.shard)}
	if r.mayHoldRefusal(n) {
		v.Cause = HeldRefusal
	}
	r.failUnlessKnown(v)
}

func (r *run) failUnlessKnown(v *Violation) {
	if v.Cause == "" {
		panic(v)
	}
	if r.known == nil {
		r.known = v
		r.Logf("BROKEN: %v", v)
	}
}

// causeOf returns "" if it knows none.
func (r *run) causeOf(c lateCycle) Cause {
	faults, trip := r.clientsTrouble(c)
	var trips, lastFault, lastRefusal time.Duration
	if trip >= farTrip {
		trips = mostTrips * trip
	}
	if r.MostCredit != 0 { // a window of one request adds a round trip for each frame
		trips *= 2
	}
	for _, f := range faults {
		if lastFault = max(lastFault, f.From); max(f.To, f.Held) <= r.Now { // what it has held up arrives then, and counts as a sign of life
			lastFault = max(lastFault, f.To, f.Held)
		}
	}
	for _, n := range c.needs {
		lastRefusal = max(lastRefusal, n.call.txn.refusalHeld)
	}
	within := func(d, of time.Duration) bool { return of > c.since && r.Now <= of+d+trips }
	lastOutage, wasSilent := r.lastOutage(c), r.coveredSince(c.since, faults) >= leastHindrance
	switch {
	case within(afterOutage, lastOutage) && r.failedUnderLongLease(c):
		return LongLease
	case wasSilent && lastOutage > c.since && (within(r.timeToReturn(c, lastOutage), lastOutage) || within(cycleBound, lastFault)):
		return OutageInSilence
	case wasSilent && len(faults) > 1 && within(cycleBound, lastFault):
		return ClientsFailInTurn
	case within(afterRefusal, lastRefusal):
		return HeldRefusal
	case c.over <= trips:
		return FarClient
	}
	return ""
}

// clientsTrouble returns the faults that have kept the members' clients from any node, and the longest round trip that the others have made.
func (r *run) clientsTrouble(c lateCycle) (faults []*world.Fault, trip time.Duration) {
	nodes := r.nodeHosts()
	for _, f := range r.Faults {
		strikes := func(n timedNeed) bool {
			client := n.holder.client
			return cutsOff(f, nodes, client, c.since) || f.Kind == world.Crash && f.A == client.Host
		}
		if !slices.ContainsFunc(c.needs, strikes) {
			continue
		}
		if trip = max(trip, 2*f.Extra); f.Extra == 0 {
			faults = append(faults, f)
		}
	}
	return faults, trip
}

// coveredSince returns for how long some of the faults have been felt.
func (r *run) coveredSince(since time.Duration, faults []*world.Fault) (total time.Duration) {
	for at := since; at < r.Now; at += auditEvery {
		isFelt := func(f *world.Fault) bool {
			return f.From <= at && (f.Kind == world.Crash || max(f.To, f.Held)+aftermath >= at)
		}
		if slices.ContainsFunc(faults, isFelt) {
			total += auditEvery
		}
	}
	return total
}

// lastOutage returns when a shard of the cycle last lacked an owner, a searcher or a standby that can be replaced, or 0.
func (r *run) lastOutage(c lateCycle) time.Duration {
	for _, o := range slices.Backward(r.outages) {
		if (o.unserved|o.unsearched|o.stalled)&c.shards != 0 {
			return o.to
		}
	}
	return 0
}

// timeToReturn is how long a silent client may keep its locks after an outage. After a move or a pause, the owner can have just read a request.
func (r *run) timeToReturn(c lateCycle, outageEnded time.Duration) time.Duration {
	for shard := range r.views {
		v := &r.views[shard]
		if c.shards&(1<<shard) != 0 && v.openedAt >= outageEnded-2*auditEvery && !v.node.OpenedUnder(shard).Inherit {
			return afterOutage
		}
	}
	return cycleBound
}

// failedUnderLongLease reports whether a shard of the cycle has been away for longer than a failover takes by default,
// while a former owner still had a lease that only an operator's setting gives.
func (r *run) failedUnderLongLease(c lateCycle) bool {
	for shard := range r.views {
		if v := &r.views[shard]; c.shards&(1<<shard) != 0 && r.LongLeaseEnds(v.owners) > c.since {
			if away, _ := r.outageSince(c.since-lease.Max, 1<<shard, false); away > oneFailover {
				return true
			}
		}
	}
	return false
}

// noteHeldRefusals is for the needs that lie on cycles.
func (r *run) noteHeldRefusals(needs []timedNeed) {
	for _, n := range needs {
		if r.mayHoldRefusal(n.need) && r.lasts(Broken, n.need, leastHindrance) {
			n.call.txn.refusalHeld = r.Now
		}
	}
}

// mayHoldRefusal reports whether an owner has no wait for a need, and an answer for that transaction which it may not yet send.
// By rule 26.7 that lasts only while a fault parts the owner from other nodes or from etcd, and then until its standby is replaced.
func (r *run) mayHoldRefusal(n need) bool {
	v := &r.views[n.shard]
	isOwed := func(b branch) bool { return b.txn == n.call.txn && v.node.Owner.Owes(n.shard, b.id) }
	hasJustStruck := func(f *world.Fault) bool {
		return felt(f, r.Now-standbyReplaced, r.nodeHosts()|world.Etcd) && (f.A|f.B)&(v.node.Host|world.Etcd) != 0
	}
	return v.served() && !r.shown(n) && slices.ContainsFunc(r.Faults, hasJustStruck) && slices.ContainsFunc(v.branches, isOwed)
}
