package sim

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"rowlock/lab/sim/world"
)

const (
	cycleBound     = 2 * time.Second
	longestSilence = 1500 * ms
	// oneFailover is as long as that of a paused owner can take under the default lease. Only a longer outage, of more than one
	// failure, lengthens the bound.
	oneFailover = 1100 * ms
	// quickFailover is after how long a silent owner is replaced. That much of an outage is no excuse even if nobody has been replaced.
	quickFailover = 750 * ms
	// slowestFeed is the longest round trip at which an owner still reaches a coordinator, as rule 12.5 means that.
	slowestFeed = 200 * ms
)

// shownWithin is when the owners must know all that a holder's call waits for. No rule sets that, and a cycle's 2 s run meanwhile.
// The parts of a call take turns on a link that has little credit (rule 2.7), and so do the calls of a transaction.
func (r *run) shownWithin(c *call) time.Duration {
	if takesTurns := c.spans || len(c.txn.calls) > 1; takesTurns && (r.MostCredit != 0 || r.Lateness != 0) {
		return 1300 * ms
	}
	return 300 * ms
}

// A need says that a call cannot return while another transaction keeps what it has in a shard.
type need struct {
	call   *call
	holder *txn
	shard  int
}

type timedNeed struct {
	need
	since time.Duration
}

func (n timedNeed) String() string {
	return fmt.Sprintf("(%s) waits for %s in shard %d since %.3f s", n.call, n.holder, n.shard, n.since.Seconds())
}

// An outage is the time up to an audit that has found some shards without an owner, or their owner without a searcher.
// To its mirrored transactions, an owner that can neither hear nor replace its standby is as good as none.
type outage struct {
	from, to                      time.Duration
	unserved, unsearched, stalled uint64
}

// auditCycles looks for a cycle that has stood too long. No client's fault is an excuse for one that the owners have.
func (r *run) auditCycles() {
	r.noteOutage()
	needs := onCycles(r.findNeeds())
	r.noteHeldRefusals(needs)
	for ; len(needs) > 0; needs = onCycles(needs) {
		// Without the youngest needs there may be an older cycle.
		var since time.Duration
		var shards uint64
		for _, n := range needs {
			since, shards = max(since, n.since), shards|1<<n.shard
		}
		_, lost := r.outageSince(since, shards, slices.ContainsFunc(needs, func(n timedNeed) bool { return n.holder.mayBeMirrored() }))
		grown := r.growth(since, lost, shards) + r.outOfReach(needs, since)
		switch age := r.Now - since; {
		case r.isOutOfSight(needs):
			for _, n := range needs {
				r.needs[n.need] = r.Now
			}
		case age > cycleBound+grown:
			r.failLate(lateCycle{needs, shards, since, age - cycleBound - grown}, lost)
		case grown == 0:
			r.counts.LongestCycle = max(r.counts.LongestCycle, age)
		}
		needs = slices.DeleteFunc(needs, func(n timedNeed) bool { return n.since == since })
	}
}

// diagnose says where to begin to look for the cause of a cycle that still stands.
func (r *run) diagnose(needs []timedNeed) string {
	switch {
	case slices.ContainsFunc(needs, func(n timedNeed) bool { return !r.views[n.shard].served() }):
		return "a shard is still away"
	case slices.ContainsFunc(needs, func(n timedNeed) bool { return n.holder.condemned }):
		return "its victim still has its locks"
	case slices.ContainsFunc(needs, func(n timedNeed) bool { return n.call.txn.dropped && !r.views[n.shard].has(n.call.txn) }):
		return "a failover has lost a waiter that no standby had"
	}
	for _, n := range needs {
		if t := n.call.txn; !r.shown(n.need) {
			return fmt.Sprintf("no owner has one of its waits, that of call %d of %s in shard %d under a lease of %v", n.call.Number(), t, n.shard, t.client.Lease)
		}
	}
	return "it has had no verdict"
}

// growth is rule 12.3, for a cycle whose shards have lost so much time without an owner or a searcher.
func (r *run) growth(since, lost time.Duration, shards uint64) time.Duration {
	if r.oneFailoverSince(since) {
		return 0
	}
	failover := quickFailover
	for shard := range r.views {
		struck := func(f *world.Fault) bool { return f.Kind == world.Failover && felt(f, since, r.views[shard].owners) }
		if shards&(1<<shard) != 0 && slices.ContainsFunc(r.Faults, struck) {
			_, away := r.outageSince(since, 1<<shard, false)
			failover = max(failover, min(away, oneFailover))
		}
	}
	return max(0, lost-failover)
}

func (r *run) shown(n need) bool {
	return slices.ContainsFunc(r.views[n.shard].edges, func(e *edge) bool { return e.call == n.call && e.holder == n.holder })
}

// oneFailoverSince reports whether all that has befallen the nodes and the coordinators is the failure of one node, and its replacement.
func (r *run) oneFailoverSince(since time.Duration) bool {
	nodes := r.nodeHosts()
	var failovers, causes []*world.Fault
	var failed world.Hosts
	for _, f := range r.Faults {
		struck := f.A & nodes
		if f.A&world.Etcd != 0 {
			struck = f.B & nodes
		}
		switch {
		case !felt(f, since, nodes|world.Etcd), f.Kind == world.BadStream && (f.A|f.B)&failed != 0:
		case f.Kind == world.Failover:
			failovers = append(failovers, f)
		case bits.OnesCount64(uint64(struck)) == 1:
			causes, failed = append(causes, f), struck
		default:
			return false
		}
	}
	return len(failovers) == 1 && len(causes) == 1 && failovers[0].A&failed != 0 && failovers[0].From >= causes[0].From
}

// onCycles drops the needs that lie on none.
func onCycles(needs []timedNeed) (kept []timedNeed) {
	for _, n := range needs {
		reached := []*txn{n.holder}
		for i := 0; i < len(reached); i++ {
			for _, next := range needs {
				if next.call.txn == reached[i] && !slices.Contains(reached, next.holder) {
					reached = append(reached, next.holder)
				}
			}
		}
		if slices.Contains(reached, n.call.txn) {
			kept = append(kept, n)
		}
	}
	return kept
}

func (r *run) noteOutage() {
	o := outage{from: r.audited, to: r.Now}
	for shard := range r.views {
		v := &r.views[shard]
		if !v.served() || v.openedAt > o.from {
			o.unserved |= 1 << shard
			continue
		}
		if !v.node.Searched(slowestFeed) {
			o.unsearched |= 1 << shard
		}
		if v.node.CannotReplaceStandby(shard) {
			o.stalled |= 1 << shard
		}
	}
	if o.unserved|o.unsearched|o.stalled != 0 {
		r.outages = append(r.outages, o)
	}
}

// outageSince returns for how long some of the shards have had no owner, and for how long no owner or no searcher.
func (r *run) outageSince(since time.Duration, shards uint64, mirrored bool) (unserved, either time.Duration) {
	for i := len(r.outages) - 1; i >= 0 && r.outages[i].to > since; i-- {
		o := r.outages[i]
		if mirrored {
			o.unserved |= o.stalled
		}
		if o.unserved&shards != 0 {
			unserved += o.to - max(o.from, since)
		}
		if (o.unserved|o.unsearched)&shards != 0 {
			either += o.to - max(o.from, since)
		}
	}
	return unserved, either
}

// findNeeds returns those that the owners have, and those that follow from what the applications know, which outlast a move.
func (r *run) findNeeds() (needs []timedNeed) {
	before, now := r.needs, map[need]time.Duration{}
	add := func(n need, since time.Duration) {
		if n.call.state != returned && n.call.Err == nil && n.call.txn != n.holder {
			needs = append(needs, timedNeed{n, since})
		}
	}
	// These are known only at audits.
	sample := func(n need) {
		if _, twice := now[n]; !twice {
			since, stood := before[n]
			if !stood {
				since = r.Now
			}
			now[n] = since
			add(n, since)
		}
	}
	for e := range r.edges {
		add(need{e.call, e.holder, e.shard}, e.since)
	}
	r.queuedNeeds(sample)
	r.knownNeeds(sample)
	r.needs = now
	return needs
}

// queuedNeeds yields, for each wait that only a queue blocks, the holders that the front of that queue waits for.
func (r *run) queuedNeeds(yield func(need)) {
	for shard := range r.views {
		v := &r.views[shard]
		for _, w := range v.waits {
			front := w
			for steps := 0; front.ahead != nil && !v.isBlocked(front.ask) && steps < len(v.waits); steps++ {
				front = v.waitOf(front.ahead)
			}
			for _, e := range v.edges {
				if e.ask == front.ask && front.ask != w.ask {
					yield(need{w.call, e.holder, shard})
				}
			}
		}
	}
}

func (v *view) isBlocked(a *ask) bool {
	return slices.ContainsFunc(v.edges, func(e *edge) bool { return e.ask == a })
}

// knownNeeds yields the calls for what another has been told that it holds, whatever the owners have been sent.
// Only a prepared transaction's call waits for nothing while no owner has it, and its client is silent (rule 27.2).
func (r *run) knownNeeds(yield func(need)) {
	for _, t := range r.open {
		for _, c := range t.calls {
			if !c.canWait() || c.state != out || c.Err != nil || t.cause != nil || len(t.granted) == 0 {
				continue
			}
			for _, q := range c.requests {
				for _, o := range r.open {
					if o != t && o.lost == nil && o.believed[q.table].conflicts(q.claim()) {
						r.knownNeedsOf(q, o, yield)
					}
				}
			}
		}
	}
}

func (r *run) knownNeedsOf(q *request, holder *txn, yield func(need)) {
	for shard, there := range r.tables[q.table].in {
		v, n := &r.views[shard], need{q.call, holder, shard}
		inWay := func(h hold) bool { return h.txn == holder && h.table == q.table && h.conflicts(q.claim()) }
		if !holder.believed[q.table].conflicts(q.claim().without(^there)) || !slices.ContainsFunc(v.holds, inWay) {
			continue
		}
		shown := r.shown(n)
		if shown || q.txn.stage == unprepared || r.reaches(q.txn, shard) || r.reachesItsLocks(q.txn, shard) {
			yield(n)
		}
		if shown || holder.condemned || q.txn.condemned || !r.undisturbed(q.txn, r.Now) {
			continue
		}
		if away, _ := r.outageSince(r.audited, 1<<shard, holder.mayBeMirrored() || q.txn.mayBeMirrored()); away == 0 && r.lasts(Visible, n, r.shownWithin(q.call)) {
			r.failUnseen(n)
		}
	}
}

// noteWithdrawn follows an UNDO, or an Attach. That may be the last that an owner hears of a call, which then waits there no more.
func (r *run) noteWithdrawn(t *txn, shard int, first, last uint64) {
	for _, c := range t.calls {
		if c.Number() >= first && c.Number() <= last {
			c.heldIn, c.withdrawn = r.shardsHeld(t), c.withdrawn|1<<shard
		}
	}
}
