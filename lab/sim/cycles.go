package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

// An edge says that a waiting call needs something that another transaction holds. The order of a queue makes none.
type edge struct {
	ask    *ask
	holder *txn
	shard  int
	since  time.Duration
	soft   bool // the holder has it only as part of a call that has not returned
}

func (e edge) String() string {
	return fmt.Sprintf("%s (id %d) waits for %s in table %d since %.3f s", e.ask.txn, e.ask.id, e.holder, e.ask.table, e.since.Seconds())
}

type graph struct {
	edges, spare []edge
	idle         map[*ask]time.Duration // since when a call has waited with no holder in the way
}

// A knot is edges that all lie on cycles, and lead to each other, at one instant.
type knot struct{ edges []edge }

// findEdges reads the graph off the views, and shows each call the knot that it is in.
func (r *run) findEdges() {
	g := &r.graph
	old, edges, fresh := g.edges, g.spare[:0], false
	for shard, v := range r.views {
		for _, w := range v.waits {
			w.ask.txn.involved, w.ask.txn.firstWait = r.version+1, cmp.Or(w.ask.txn.firstWait, r.Now)
			for i := range v.holds {
				h := &v.holds[i]
				if h.table != w.ask.table || h.txn == w.ask.txn || !h.conflicts(w.need) {
					continue
				}
				h.txn.involved = r.version + 1
				h.txn.noteBlocks(w.ask, shard)
				h.txn.inWay[h.table] |= h.all & w.need.all
				soft := !h.firm().conflicts(w.need)
				if i := slices.IndexFunc(old, func(e edge) bool { return e.ask == w.ask && e.holder == h.txn }); i >= 0 {
					edges, fresh = append(edges, edge{w.ask, h.txn, shard, old[i].since, soft}), fresh || soft != old[i].soft
				} else if i := slices.IndexFunc(w.ask.earlier, func(e edge) bool { return e.holder == h.txn }); i >= 0 {
					// To the application it is one wait, so asking again buys no time.
					edges, fresh = append(edges, edge{w.ask, h.txn, shard, w.ask.earlier[i].since, soft}), true
					w.ask.earlier = slices.Delete(w.ask.earlier, i, i+1)
				} else {
					edges, fresh = append(edges, edge{w.ask, h.txn, shard, r.Now, soft}), true
				}
			}
		}
	}
	g.edges, g.spare = edges, old
	if fresh {
		r.showKnots()
	}
}

// isHard reports whether e can end only with a victim. A silent client cannot give a part back (rule 2). That its call may still
// be waiting then is the known issue of TestAPartOfACallThatStillWaitsMakesNoVictimThoughItsClientIsSilent.
func (r *run) isHard(e edge) bool { return !e.soft || e.holder.isOutOfReach(e.shard, r.Now) }

func (t *txn) isOutOfReach(shard int, at time.Duration) bool {
	last, was := t.outOfReachAt[shard]
	return was && last >= at-2*deadlock.SweepPatience
}

func (r *run) showKnots() {
	for _, edges := range knots(where(r.graph.edges, r.isHard)) {
		k := &knot{edges}
		for _, e := range edges {
			if n := len(e.ask.cycles); n == 0 || !slices.Equal(e.ask.cycles[n-1].edges, edges) {
				e.ask.cycles = append(e.ask.cycles, k)
			}
		}
		for _, live := range knots(where(edges, func(e edge) bool { return !e.ask.returned() })) {
			for _, e := range live {
				e.ask.live = true
			}
		}
	}
}

// noteSilent finds those whom rule 14 lets n pass over.
func (r *run) noteSilent(n *world.Node) {
	for shard, v := range r.views {
		if v.node != n || !v.open {
			continue
		}
		silent := func(t *txn) bool {
			unheard := r.Now-t.client.Spoke[n] >= holder.DefaultLease && r.disturbed(r.Now-holder.DefaultLease, t.hosts)
			stretchedSince := max(t.began, t.client.Spoke[n]) - wire.MaxTrust // what a move has allowed for outlasts later renewals
			return unheard && (t.client.Lease > holder.DefaultLease || r.movedTo(n, stretchedSince))
		}
		for _, w := range v.waits {
			if t := w.ask.txn; silent(t) {
				t.silentAt = r.Now
			}
		}
		for i := range v.holds {
			if t := v.holds[i].txn; silent(t) {
				was := t.isOutOfReach(shard, r.Now)
				if t.outOfReachAt == nil {
					t.outOfReachAt = map[int]time.Duration{}
				}
				if t.outOfReachAt[shard] = r.Now; !was {
					r.showKnots()
				}
			}
		}
	}
}

// movedTo reports whether n has taken part in a heavy move since then, or in a later move that can have passed on what that allowed for.
// It can stretch any lease, and so make a client silent that rule 14 does not: see the known issue of TestNorDoesAHeavyMoveWhoseLastMessageIsLate.
func (r *run) movedTo(n *world.Node, since time.Duration) bool {
	var stretched world.Hosts
	for _, f := range r.Faults {
		if f.Kind == world.Moving && f.To >= since && (f.Heavy || f.A&stretched != 0) {
			stretched |= f.A
		}
	}
	return stretched&n.Host != 0
}

// passedOverFor is how long after a member's silence a verdict can still be given in its place: 0.8 s by rule 14, and the two steps of that sweep.
const passedOverFor = 4 * deadlock.SweepPatience

// wasSilent reports whether t may have been passed over at the given time, or since: see TestTheWeakerIsTheVictimThoughItsClientIsSilent.
func (t *txn) wasSilent(at time.Duration) bool {
	return t.silentAt != 0 && t.silentAt >= at-passedOverFor
}

// checkLive is rule 13 as callers see it: none of the cycle's calls had returned. Its one exception is a silent member.
func (r *run) checkLive(a *ask) {
	if a.live {
		return
	}
	for _, k := range a.cycles {
		for _, e := range k.edges {
			if e.ask.returned() && e.ask.txn.wasSilent(a.failedAt) {
				return
			}
		}
	}
	r.fail(RealCycle, "%s is the victim of a call that had returned: %v", a.txn, a.cycles[len(a.cycles)-1].edges)
}

// knots returns the edges that lie on cycles, by strongly connected component. It takes up to 64 waiting transactions.
func knots(edges []edge) (found [][]edge) {
	if len(edges) < 2 {
		return nil
	}
	for _, e := range edges {
		e.holder.place, e.ask.txn.place = -1, -1
	}
	n := 0
	for _, e := range edges {
		if e.ask.txn.place < 0 {
			e.ask.txn.place, n = n, n+1
		}
	}
	var reaches [64]uint64
	for _, e := range edges {
		if e.holder.place >= 0 {
			reaches[e.ask.txn.place] |= 1 << e.holder.place
		}
	}
	for via := range n {
		for from := range n {
			if reaches[from]>>via&1 != 0 {
				reaches[from] |= reaches[via]
			}
		}
	}
	var components []uint64 // two transactions on cycles reach the same others only if they reach each other
	for _, e := range edges {
		if from := e.ask.txn.place; e.holder.place >= 0 && reaches[e.holder.place]>>from&1 != 0 {
			i := slices.Index(components, reaches[from])
			if i < 0 {
				i, components, found = len(found), append(components, reaches[from]), append(found, nil)
			}
			found[i] = append(found[i], e)
		}
	}
	return found
}

func where(edges []edge, keep func(edge) bool) (kept []edge) {
	for _, e := range edges {
		if keep(e) {
			kept = append(kept, e)
		}
	}
	return kept
}

// checkChoice checks that a call which an owner is failing has been on a cycle, and on one of which its transaction
// is the weakest. Weights change while a probe goes round, so the victim counts at its lightest and the others as now.
//
// A search in slices can pass a transaction, and then cross the edge of a call that began later. Such a choice must be right
// for what the transaction truly weighed when that very search passed it, and the client must refuse it.
func (r *run) checkChoice(a *ask, verdict *wire.Probe) {
	v := a.txn
	if len(a.cycles) == 0 {
		r.fail(RealCycle, "call %d of %s never was on one", a.id, v)
	}
	least := v.Locked()
	for _, c := range a.calls {
		least = min(least, c.locked)
	}
	if a.isWeakestAt(least) {
		return
	}
	// One that has outgrown a verdict shows an old weight for a while. It must refuse what that leads to wrongly.
	a.wrong = fmt.Sprintf("%s was chosen from %v", v, a.cycles[len(a.cycles)-1].edges)
	then, passed := v.searches[searchOf(verdict)]
	if passedBeforeItsCall := passed && then == verdict.GetTarget().GetLocked() && a.isWeakestAt(then); !v.outgrew && !passedBeforeItsCall {
		r.fail(RightVictim, "%s", a.wrong)
	}
}

// A search is all the probes that stem from one.
type search struct {
	origin deadlock.TxnID
	round  uint32
}

func searchOf(p *wire.Probe) search { return search{deadlock.IDOf(p.GetOrigin()), p.GetRound()} }

// noteSearch follows a client's passing on of a probe for t.
func (t *txn) noteSearch(p *wire.Probe) {
	if p == nil || p.Confirmation != nil {
		return
	}
	if t.searches == nil {
		t.searches = map[search]int64{}
	}
	if _, passed := t.searches[searchOf(p)]; !passed {
		t.searches[searchOf(p)] = t.Locked()
	}
}

// isWeakestAt reports whether a has been on a cycle of which its transaction, at the given weight, is the weakest.
func (a *ask) isWeakestAt(weight int64) bool {
	v := a.txn
	outranks := func(t *txn) bool {
		passedOver := t.wasSilent(a.failedAt) && v.firstWait <= t.silentAt // otherwise the cycle has closed since it was back
		return passedOver || cmp.Or(cmp.Compare(t.Priority, v.Priority), cmp.Compare(t.Locked(), weight), cmp.Compare(v.Born, t.Born)) >= 0
	}
	// A weaker member is spared only on a cycle that comes to it by a stranded part, and only while it has one call and no key (rule 14).
	stronger := func(k *knot, e edge) bool {
		from, to := e.ask.txn, e.holder
		leaves := e.ask == a || from != v && (outranks(from) || e.ask.showsNoKey(a.failedAt) && !e.ask.followsACall() && k.entersByStrandedPart(from, a.failedAt))
		return leaves && (to == v || outranks(to) || e.soft && to.isOutOfReach(e.shard, a.failedAt))
	}
	for _, k := range a.cycles {
		for _, edges := range knots(where(k.edges, func(e edge) bool { return stronger(k, e) })) {
			if slices.ContainsFunc(edges, func(e edge) bool { return e.ask == a }) {
				return true
			}
		}
	}
	return false
}

// showsNoKey reports whether a's transaction had been granted no key when it asked, nor when a sweep began that can have ended at the given time.
func (a *ask) showsNoKey(at time.Duration) bool {
	t := a.txn
	return slices.ContainsFunc(a.calls, func(c *call) bool { return c.locked <= t.Carried }) && (t.firstKey == 0 || t.firstKey >= at-2*deadlock.SweepPatience)
}

// followsACall reports whether a's transaction had asked an owner for another call before, so that it was not of one call when it asked.
func (a *ask) followsACall() bool {
	for _, earlier := range a.txn.asks {
		ofTheSame := slices.ContainsFunc(earlier.calls, func(c *call) bool { return slices.Contains(a.calls, c) })
		if earlier.id < a.id && len(earlier.calls) > 0 && len(a.calls) > 0 && !ofTheSame {
			return true
		}
	}
	return false
}

// entersByStrandedPart reports whether all the edges to t in k are soft, and one is at an owner that did not hear t's client.
func (k *knot) entersByStrandedPart(t *txn, at time.Duration) bool {
	edges := where(k.edges, func(e edge) bool { return e.holder == t })
	stranded := func(e edge) bool { return t.isOutOfReach(e.shard, at) }
	return slices.ContainsFunc(edges, stranded) && !slices.ContainsFunc(edges, func(e edge) bool { return !e.soft })
}

// judgeVictim follows a client's learning that t is one.
func (r *run) judgeVictim(t *txn) {
	r.counts.Victims++
	t.victim = t.asks[t.client.Reply.Id]
	if t.victim.wrong != "" {
		r.fail(RightVictim, "%s", t.victim.wrong)
	}
	r.checkLive(t.victim)
	// A victim is the weakest as it is when it gives in. One that has outgrown a verdict may be taken for half of that.
	if weight := t.Locked(); !t.victim.isWeakestAt(weight) && !(t.spared && t.victim.isWeakestAt((weight+1)/2)) {
		r.fail(RightVictim, "%s gives in with %d keys, for %v", t, weight, t.victim.cycles[len(t.victim.cycles)-1].edges)
	}
	var report *deadlock.Error
	if !errors.As(t.cause, &report) || report.Length < 2 || len(report.Cycle) != report.Length || r.txns[report.Cycle[0].Waiter] != t {
		r.fail(RealCycle, "%s is told: %v", t, t.cause)
	}
	for i, w := range report.Cycle {
		if w.Holder != report.Cycle[(i+1)%report.Length].Waiter {
			r.fail(RealCycle, "%s is told: %v", t, t.cause)
		}
	}
	keys := 0
	for _, counted := range t.counted {
		keys += counted.len()
	}
	if t.Locked()-t.Carried < int64(keys) {
		r.fail(RightVictim, "%s weighs %d keys, and was granted %d", t, t.Locked()-t.Carried, keys)
	}
	ring := t.victim.cycles[0].ring()
	if ring == "" || slices.ContainsFunc(t.victim.cycles, func(k *knot) bool { return k.ring() != ring }) {
		return
	}
	if other := r.victims[ring]; other != nil {
		r.fail(OneVictim, "%s follows %s, for %v", t, other, t.victim.cycles[0].edges)
	}
	r.victims[ring] = t
}

// ring names the members of k if it is one cycle of transactions and no more, and is empty otherwise.
func (k *knot) ring() string {
	var pairs [][2]uint64
	for _, e := range k.edges {
		pairs = append(pairs, [2]uint64{e.ask.txn.Seq, e.holder.Seq})
	}
	slices.SortFunc(pairs, func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) })
	pairs = slices.Compact(pairs)
	for i := 1; i < len(pairs); i++ {
		if pairs[i][0] == pairs[i-1][0] {
			return ""
		}
	}
	return fmt.Sprint(pairs)
}

// undoing reports whether t is a victim that has not called Release.
func (t *txn) undoing() bool {
	return t.victim != nil && !t.releasing && errors.Is(t.cause, deadlock.Err)
}

// audit checks what is a matter of time.
func (r *run) audit() {
	r.auditCycles()
	r.auditSpans()
	r.auditLongWaits()
	r.auditQueues()
	r.auditGates()
	r.auditYields()
	r.auditDoubt()
	r.auditSlowRoute()
	for _, t := range r.open {
		if t.present && t.undoing() && r.Now-t.endedAt > time.Second && !r.disturbed(t.began, t.hosts) {
			r.fail(Undo, "%s still has its locks after %v", t, r.Now-t.endedAt)
		}
	}
}

const cycleBound = 2 * time.Second

// auditCycles looks for a cycle that has stood too long. One fault is no excuse, unless it leaves no member that can be told,
// and none whose lease ends in time. Several may add their stalls.
func (r *run) auditCycles() {
	stands := func(e edge) bool {
		w, h := e.ask.txn, e.holder
		if w.cause != nil || h.cause != nil || !e.ask.wanted() {
			return false
		}
		// Without an owner to free them, locks end when their clients stop trusting them. A part was never trusted.
		return r.views[e.shard].served() || w.trusted() && h.trusted() && h.believed[e.ask.table].all != 0
	}
	r.auditKnots(where(r.graph.edges, stands))
}

func (r *run) auditKnots(edges []edge) {
	for len(edges) > 1 {
		found := knots(edges)
		edges = nil
		for _, k := range found {
			since, hosts := time.Duration(0), world.Hosts(0)
			for _, e := range k {
				since, hosts = max(since, e.since), hosts|e.ask.txn.hosts
			}
			canBeTold := func(e edge) bool { return !e.ask.txn.wasSilent(since) || e.ask.txn.client.Lease <= holder.DefaultLease }
			faults, stalls := r.delay(since, hosts)
			bound := cycleBound
			if faults == 0 {
				r.counts.LongestCycle = max(r.counts.LongestCycle, r.Now-since)
			} else if faults > 1 || !slices.ContainsFunc(k, canBeTold) {
				bound += stalls + time.Duration(faults)*aftermath
			}
			bound = max(bound, cycleBound+r.stallOfTheDead(k, since))
			if r.Now-since > max(bound, r.lapTime(k, since, hosts)) {
				r.fail(Broken, "%v", k)
			}
			// There may be an older cycle among the older edges.
			edges = append(edges, where(k, func(e edge) bool { return e.since < since })...)
		}
	}
}

// stallOfTheDead is how long after since a stalled connection delivered the last requests of a member's client that had died before it
// could replace it. Those renew its lease, which is the known issue of TestACycleEndsInTimeThoughADeadClientsLastRequestsArriveLate.
func (r *run) stallOfTheDead(cycle []edge, since time.Duration) (longest time.Duration) {
	for _, e := range cycle {
		n := r.views[e.shard].node
		for _, c := range []*world.Client{e.ask.txn.client, e.holder.client} {
			for _, f := range r.Faults {
				died := func(o *world.Fault) bool { return o.Kind == world.Crash && o.A == c.Host && o.From < f.To }
				if f.Kind == world.Stall && f.A == c.Host && n != nil && f.B == n.Host && c.Spoke[n] >= f.Held && slices.ContainsFunc(r.Faults, died) {
					longest = max(longest, f.Held-max(since, f.From))
				}
			}
		}
	}
	return longest
}

// lapTime is the contract's other limit: a given round trip allows only so long a ring. Breaking one takes up to
// two rounds of blocking notices, and then three round trips a member. It passes the bound only when messages are delayed,
// and once the last of those has arrived the bound holds again.
func (r *run) lapTime(cycle []edge, since time.Duration, among world.Hosts) time.Duration {
	oneWay, calm, began := r.Latency+r.Jitter, since, since
	for _, f := range r.Faults {
		if f.Among(among) && f.Extra > 0 && f.To+f.Extra > since {
			oneWay, calm = oneWay+f.Extra, max(calm, f.To+f.Extra)
		}
	}
	members := map[*txn]bool{}
	for _, e := range cycle {
		members[e.holder] = true
	}
	lap := 500*time.Millisecond + time.Duration(3*len(members))*2*oneWay
	// Where one lap alone takes over 2 s, there is no room for the search that follows a refused verdict. It begins afresh.
	for t := range members {
		if lap > cycleBound && r.slowRoute != nil && felt(r.slowRoute, since, among) {
			began = max(began, t.refusedAt)
		}
	}
	return min(began-since+lap, calm-since+cycleBound)
}

// auditQueues looks for a missed wake-up: calls that wait inside a table where none of them waits for a holder.
func (r *run) auditQueues() {
	var idle map[*ask]time.Duration
	for shard, v := range r.views {
		for _, w := range v.waits {
			blocked := func(e edge) bool {
				return e.shard == shard && e.ask.table == w.ask.table && !e.ask.passive && !e.ask.outside
			}
			if !v.served() || w.ask.passive || w.outside || r.faultDelaysAnswer(&v, w) || slices.ContainsFunc(r.graph.edges, blocked) {
				continue
			}
			patience := 2*auditEvery + r.heldUpByQuestion(&v, w)
			if idle == nil {
				idle = map[*ask]time.Duration{}
			}
			idle[w.ask] = cmp.Or(r.graph.idle[w.ask], r.Now)
			if r.Now-idle[w.ask] > patience {
				r.fail(Live, "call %d of %s waits in table %d, where no holder is in anybody's way", w.ask.id, w.ask.txn, w.ask.table)
			}
		}
	}
	r.graph.idle = idle
}

// standsAsideWithin is how long a replacement may keep its reservation without an answer. That grows after three late ones.
func (a *ask) standsAsideWithin() time.Duration {
	if a.questions <= mostLongWaits {
		return wire.LongAfter
	}
	return wire.LongAfter << min(a.questions-2, 7)
}

// faultDelaysAnswer reports whether w is a replacement that would be granted if its owner and its client could talk.
// That it waits is a known issue: see TestAReplacementWhoseWayIsClearIsGrantedThoughItsOwnerCannotHearItsClient.
func (r *run) faultDelaysAnswer(v *view, w wait) bool {
	c := w.ask.txn.client
	return w.asks && (c.Dead || r.disturbed(r.Now, c.Host|v.node.Host) || r.stalled(c, r.Now))
}

// heldUpByQuestion is how long w can queue behind such replacements, itself or through other calls. Any other call has no excuse.
func (r *run) heldUpByQuestion(v *view, w wait) (patience time.Duration) {
	ahead := []wait{w}
	for i := 0; i < len(ahead); i++ {
		for _, o := range v.waits {
			inWay := o.ask.table == w.ask.table && o.ask.txn != ahead[i].ask.txn && !o.ask.passive && o.need.conflicts(ahead[i].need)
			if !inWay || slices.Contains(ahead, o) {
				continue
			}
			if ahead = append(ahead, o); r.faultDelaysAnswer(v, o) {
				patience += o.ask.standsAsideWithin()
			}
		}
	}
	return patience
}
