package holder

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A call of several parts asks for them all at once, so uncontended it takes one round trip. Their grants are provisional:
// until the call returns, the client can give any of them back and ask again, and the caller never knows.
//
//  1. Every call has its parts in the same order. The first that has to wait is the call's lead.
//  2. It keeps the parts before the lead. One after the lead is given back as soon as it has to wait too, or someone
//     waits for it, and is tried once more when the lead is next in its line. It waits only when it has become the lead.
//     So calls wait for each other in that order, which makes no cycle and starves nobody, and yet the other parts are
//     mostly in hand when the wait is over.
//  3. While the lead waits for something long, the call is lead-only: it gives back all other parts, wanted or not.
//     After three such waits it keeps to rule 2, unless it waits for a range (rule 10 of the contract) or a shard.
//     Ranges that were asked for could stop its parts in turn for ever. After 16 it is starved, and takes them for any other holder.
//     Thousands may have piled up with it, and would form a knot. So afterwards it is lead-only in deep waits too.
//  4. An edge to a provisional grant is soft. If it is on a cycle, its owner insists, and the call turns lead-only.
//     Transactions of two statements could do that to it for ever: all who waited for its parts get a first row, and come for a second.
//     So after four times it steps aside instead. It keeps its other parts, and lets only calls that are on a cycle have that one.
//  5. If the transaction holds anything else, it can be deadlocked at a part that it is not asking for just now.
//     So such a part is passive at its owner, where it has its edges but reserves nothing and is never granted.
//     So it is under a longer lease than the default. If that client fails, it keeps the parts that it is granted for longer than a cycle may stand.
//  6. A transaction's first call comes to the gate of its first part's table. While it is kept outside there, it is lead-only.
//
// A provisional grant stays among its branch's requests, and is asked for again on a new connection like any other. So the
// transaction need not believe in it, and is not aborted if it is lost. An owner takes no lock away without ending the
// connection or the epoch, so a grant that came on the present connection is good for as long as that connection is trusted.
type span struct {
	spans                 bool  // the call has several parts
	lead                  *part // nil while none is known to wait
	leadOnly              bool
	replaces, keepsShards bool // see keptWithLead
	heeded                bool // with replaces: the lead goes on waiting for that when the other parts have been given back
	next                  bool // the lead has been first in its line
	longWaits, deepWaits  int
	rangeWaits            int // for ranges that were asked for
	gaveWay               int
	vainSteps, vainRuns   int        // see giveWay
	heededIn              uint64     // the epoch of the owner that said so
	swapped               bool       // a lead that needed a replacement has been granted
	swaps                 int        // how often
	swappedAt             clock.Time // the last time
	besideOthers          bool       // its transaction has had another call out since then
	swapsOnCycle          bool       // and an owner has since insisted on a part, or a probe has found a cycle
	exposed               bool       // see rule 5
	failure               error      // it will end with this, once its parts have been given back
}

// Both bounds keep a call from starving. A pile drained as well with 16 deep waits as with 64, and hardly at all with 3.
const maxLongWaits, maxDeepWaits = 3, 16

// maxRangeWaits is the bound of rule 10 of the contract.
const maxRangeWaits = 16

// maxGiveWays is how often a call gives back all its parts to end a cycle before it steps aside. To give them back holds up fewer others.
const maxGiveWays = 4

// arrange asks for the parts of c and gives them back, as the rules say. It reports false if c has ended.
func (h *Holder) arrange(c *Call) bool {
	if c.isFailing() || c.failure != nil || c.recount != nil || c.pending == 0 {
		return true
	}
	h.chooseLead(c)
	pastLead := false
	for i := range c.parts {
		p := &c.parts[i]
		wanted := c.wants(p, pastLead)
		pastLead = pastLead || p == c.lead && !p.stepsAside()
		if p.request != nil && p.request.passive == wanted {
			h.giveBack(c, p)
		}
		if p.request == nil && (wanted || h.showsAllParts(c) && c.waits()) {
			if goesOn := h.askPart(c, p, !wanted); !goesOn {
				return false
			}
		}
	}
	return true
}

// showsAllParts is rule 5.
func (h *Holder) showsAllParts(c *Call) bool { return c.exposed || h.config.Lease > DefaultLease }

// wants reports whether c should hold or reserve p just now. If not, p is passive or not asked for at all (rule 5).
func (c *Call) wants(p *part, pastLead bool) bool {
	switch {
	case p == c.lead, p.awaitsAdmission():
		return true
	case pastLead && p.contended: // rule 2
		return false
	case c.leadOnly: // rule 3
		return c.keptWithLead(p)
	}
	return true
}

// awaitsAdmission reports whether p has gone as a newcomer's, and is unanswered. Asked for again, it would pass the table's gate as a holder's.
func (p *part) awaitsAdmission() bool {
	return p.request != nil && p.request.alone && !p.request.granted && !p.contended
}

// keptWithLead reports whether even a lead-only call keeps p, which is in the table of its lead. That is so in two cases.
// Two requests may pass a budget only together: without p an owner of version 0.1.0 would grant the lead at once, and p would wait
// in its place, over and over. Once that has been seen, p is kept for as long as nobody waits for it. If that wait is on a cycle, swapping
// would only hide it, so p is kept, and the cycle gets a victim. With a later owner that holds only for a while: see noteSwap.
// And a range on a sharded table leaves no key outside: two calls for one would swap their shards for ever.
func (c *Call) keptWithLead(p *part) bool {
	passTogether := c.replaces && c.swapped && (!c.heeded || c.txn.keepsPartsUntil != 0)
	return (passTogether && (!p.contended || c.swapsOnCycle) || c.keepsShards) && p.ask.table == c.lead.ask.table && p.request != nil && p.request.granted
}

// leadBeside returns the id of the lead for whose sake r is being given back, if that waits in the same shard.
// The two may pass a budget only together, and the lead must then go on waiting for the replacement.
func (r *request) leadBeside() uint64 {
	if c := r.call; c != nil && c.lead != nil && c.lead.request != nil && c.lead.request.branch == r.branch {
		return c.lead.request.id
	}
	return 0
}

// noteSwap follows when a lead that needed a replacement has been granted. An owner that heeds the lead lets that happen too soon
// only when the transaction's locks there have changed. But another call can change them so often that no probe gets round a cycle.
// Without another call the replacement was free each time, and the next wait is for a new holder.
// Or else the owner has forgotten the other parts, which it may do each time. So that is believed only as often as rule 3 allows.
func (h *Holder) noteSwap(c *Call) {
	c.swaps++
	mayBeEndless := c.besideOthers || c.swaps > maxLongWaits
	if c.heeded && c.swapped && mayBeEndless && h.now.Sub(c.swappedAt) < wire.CycleBound {
		c.txn.keepsPartsUntil = h.now.Add(wire.CycleBound)
		h.watch(c.txn)
	}
	c.swapped, c.swappedAt, c.besideOthers = true, h.now, len(c.txn.calls) > 1
}

// tendKeptParts gives back the parts that t has kept since noteSwap, once any cycle has had its time.
func (h *Holder) tendKeptParts(t *Txn) {
	switch {
	case t.keepsPartsUntil == 0:
	case h.now < t.keepsPartsUntil && len(t.calls) > 0:
		h.watch(t)
	default:
		t.keepsPartsUntil = 0
		for _, c := range slices.Clone(t.calls) {
			if c.txn == t && c.swapped && c.heeded {
				c.swapsOnCycle = false
				h.arrange(c)
			}
		}
	}
}

// stopSwapping follows when a probe has found t on a cycle. Edges to the parts that it swaps are hard, so no owner insists on them,
// and each swap changes the stamps by which that cycle must be confirmed.
func (t *Txn) stopSwapping() {
	for _, c := range t.calls {
		c.swapsOnCycle = c.swapsOnCycle || c.swapped
	}
}

func (h *Holder) chooseLead(c *Call) {
	if c.leadOnly {
		return
	}
	var lead *part
	for i := range c.parts {
		switch p := &c.parts[i]; {
		case p.request != nil && p.request.granted:
		case h.shards[p.shard].away:
			h.setLead(c, p, true)
			return
		case p.contended && (lead == nil || lead.stepsAside() && !p.stepsAside()):
			lead = p
		}
	}
	h.setLead(c, lead, false)
}

func (h *Holder) setLead(c *Call, p *part, leadOnly bool) {
	changed := c.lead != p
	c.lead, c.leadOnly = p, leadOnly
	if changed {
		c.next, c.replaces, c.keepsShards = false, false, false
		var told queuing
		if p != nil && c.gaveWay > maxGiveWays {
			told = p.queuing // beside a part that steps aside, another can have been waiting, and its owner will not say so again
		}
		h.setQueuing(c.txn, c, told)
	}
}

// waitsAt says where the lead of the transaction's only call is, so that owners know which parts rule 2 will give back.
// A wait for such a part is not deep. If it were, both calls would give way at once, and could swap their parts again and again.
func (t *Txn) waitsAt() *wire.Position {
	if calls := t.calls; len(calls) == 1 && calls[0].lead != nil {
		return &wire.Position{Table: uint64(calls[0].lead.ask.table), Shard: uint32(calls[0].lead.shard)}
	}
	return nil
}

// partQueued handles an owner's word that a part waits, and reports whether that is what its call waits for now.
func (h *Holder) partQueued(r *request, reply *wire.Reply) bool {
	c, p := r.call, r.part
	p.contended, p.queuing = true, queuing{true, reply.Deep, reply.Obstacle}
	stuck := reply.Obstacle != nil && c.longWaits < maxLongWaits
	starved := reply.AskedFor && c.rangeWaits >= maxRangeWaits
	switch {
	case reply.Outside:
		h.setLead(c, p, true)
	case c.leadOnly:
	case stuck || reply.Confined && !starved:
		c.countWait(reply)
		h.setLead(c, p, true)
		c.keepsShards = p.ask.table.IsSharded()
	case reply.Deep && c.longWaits+c.rangeWaits > 0 && c.deepWaits < maxDeepWaits:
		c.deepWaits++
		h.setLead(c, p, true)
	}
	h.chooseLead(c)
	if p == c.lead {
		if reply.Next && !c.next {
			c.leadIsNext()
		}
		c.replaces, c.heeded, c.keepsShards = reply.Replaces, reply.HeedsLead, c.keepsShards && !stuck
		c.heededIn = r.branch.shard.epoch
	}
	if reply.Replaces && r.branch.provisional > 0 {
		h.expose(c) // its owner has pinned those grants
	}
	goesOn := h.arrange(c)
	return goesOn && p == c.lead && p.request == r
}

// countWait counts a wait for which c turns lead-only. Short ranges do not use up its patience with long holders.
func (c *Call) countWait(queued *wire.Reply) {
	if queued.AskedFor {
		c.rangeWaits++
	}
	if queued.Obstacle != nil || !queued.AskedFor {
		c.longWaits++
	}
}

// leadIsNext has the parts that were given back asked for once more. The lead is about to be granted, and may be a hot key:
// fetched only then, they would keep it held for another round trip.
func (c *Call) leadIsNext() {
	c.next = true
	for i := range c.parts {
		if p := &c.parts[i]; p.request == nil || p.request.passive {
			p.contended = false
		}
	}
}

// standBackFrom follows when the shard of br has gone away.
func (h *Holder) standBackFrom(br *branch) {
	for _, r := range slices.Clone(br.requests) {
		if c := r.call; c != nil && c.txn != nil { // the look at an earlier request may have ended c
			h.standBack(c)
		}
	}
}

func (h *Holder) standBack(c *Call) {
	switch {
	case c.txn.err != nil:
	case c.failure != nil:
		h.fail(c, c.failure)
	default:
		h.giveBackPicks(c)
		if c.spans {
			h.arrange(c)
		}
	}
}

// contested handles an owner's word that someone waits for a grant which it takes to be provisional.
func (h *Holder) contested(t *Txn, reply *wire.Reply) {
	r := t.request(reply.Id)
	if reply.Insists && r != nil && r.call != nil && r.call.swapped {
		r.call.swapsOnCycle = true
	}
	switch {
	case t.err != nil:
	case r != nil && !r.granted:
		h.letIn(r.branch) // its withdrawal may be waiting for credit
	case r != nil && r.granted:
		c := r.call
		// Unless its lead waits, the call is about to return or to find one that does.
		r.part.contended = true
		if reply.Insists && c.queued {
			h.giveWay(c, r)
		} else if reply.Insists && c.lead != nil && !c.next {
			c.leadIsNext() // or each part that was given back would become the lead in turn, and take a round trip
		}
		h.arrange(c)
		if r.op == wire.Op_WITHDRAW {
			h.letIn(r.branch)
		}
	case r == nil:
		// The call has returned, and the word of that may have been lost. Without it the owner would never ask for a yield.
		// If it insists, the cycle is a real one and cannot wait. If the part has been given back instead, the owner ignores this.
		for _, br := range t.branches {
			if br.shard.number != reply.Shard {
				continue
			}
			br.keep(reply.Id)
			if reply.Insists {
				out := h.newRequest(wire.Op_KEEP)
				out.Id = reply.Id
				h.sendFor(br, out)
			}
		}
	}
}

// giveWay follows when r, which has been granted, is on a cycle.
func (h *Holder) giveWay(c *Call, r *request) {
	c.gaveWay++
	if h.config.StepsAsideAtOnce {
		c.gaveWay = max(c.gaveWay, maxGiveWays+1)
	}
	// Two calls can go on stepping aside for parts that the other has just withdrawn. Each run of that may be twice as long as the last,
	// since it also happens by chance, and to give back all parts at fixed intervals would starve a call among many.
	if c.vainSteps > (len(c.parts)+maxGiveWays)<<c.vainRuns {
		c.vainSteps, c.vainRuns = 0, c.vainRuns+1
		h.giveWayWholly(c, r)
	} else if p := r.part; c.gaveWay > maxGiveWays && c.canStepAside(p) {
		h.stepAside(c, p)
	} else {
		h.giveWayWholly(c, r)
	}
}

// The cycle stands while the chunks of a part that steps aside are sent again, each in a round trip of its own. A full one takes
// about a millisecond however short the route.
const longestStepAside, chunkTime = wire.CycleBound / 8, time.Millisecond

// canStepAside leaves out a part of several chunks that has coarsened, since its range stays.
func (c *Call) canStepAside(p *part) bool {
	s, more := p.request.branch.shard, time.Duration(p.to-p.from-1)
	if c.leadOnly || c.swapped || !s.bound {
		return false
	}
	return more == 0 || len(p.answer.ranges) == 0 && more*(s.link.distance()+chunkTime) <= longestStepAside
}

// stepAside asks for p again, and then gives back its grant. The owner takes the two as one: see locktable.StepAside.
func (h *Holder) stepAside(c *Call, p *part) {
	old := p.request
	p.inPlaceOf, p.contended, c.txn.steppedAside = old.id, false, true
	h.askPart(c, p, false) // a shard that is bound refuses nothing
	h.letIn(old.branch)
	if p.from+1 < p.to {
		old.awaitsChunks, p.request.former = true, old.id
	}
	h.withdrawPart(c, old)
}

// withdrawFormer sends the withdrawal that has waited for the last chunk of r. It must also follow if that will never leave.
func (h *Holder) withdrawFormer(r *request) {
	if i, found := r.branch.findRequest(r.former); found {
		h.transmit(r.branch.requests[i])
	}
	r.former = 0
}

func (p *part) stepsAside() bool { return p.inPlaceOf != 0 }

// giveWayWholly makes c lead-only. Two calls that cross within one table can both do that,
// and cross again, for ever. So a call that has done it before tosses a coin: it may leave its lead instead, and queue for r.
func (h *Holder) giveWayWholly(c *Call, r *request) {
	if p := r.part; c.gaveWay > 2 && h.toss(r) {
		h.giveBack(c, p)
		h.setLead(c, p, true)
	}
	c.leadOnly, c.keepsShards = true, false
}

// toss is a coin that a replay repeats.
func (h *Holder) toss(r *request) bool {
	const golden = 0x9E3779B97F4A7C15 // Fibonacci hashing: every bit of the input reaches the top bit
	return (r.id*golden^uint64(h.now))*golden>>63 == 1
}

// keep notes that a provisional grant has become final. Its owner is told with the next message. That may be lost,
// or be the release: an owner that has not heard asks when it matters.
func (br *branch) keep(id uint64) {
	if br.kept == nil {
		br.kept = br.keptList[:0]
	}
	br.kept = append(br.kept, id)
}

// tellKept is for a transaction that may be on a cycle, which would otherwise be found twice: first with soft edges.
func (h *Holder) tellKept(t *Txn) {
	if len(t.calls) == 0 || t.err != nil {
		return
	}
	for _, br := range t.branches {
		if len(br.kept) > 0 {
			h.sendFor(br, h.newRequest(wire.Op_KEEP))
		}
	}
}

// tellKeptEarly is for a transaction that may be about to wait. If its client fails, no owner can ask whether a provisional grant
// is kept, so a cycle through that grant would stand until the lease ends. The default lease ends in time.
// Nor does an owner ask for the sake of a passive part, once t has stepped aside there.
func (h *Holder) tellKeptEarly(t *Txn) {
	if h.config.Lease > DefaultLease || t.steppedAside {
		h.tellKept(t)
	}
}

func (r *request) setGranted(granted bool) {
	if r.granted == granted {
		return
	}
	r.granted = granted
	if granted {
		r.branch.provisional++
	} else {
		r.branch.provisional--
	}
}

// grantedProvisionally reports whether the call of r now has all its parts, and can rely on them.
func (h *Holder) grantedProvisionally(r *request) (whole bool) {
	br, c, p, t := r.branch, r.call, r.part, r.branch.txn
	r.setGranted(true)
	letNobodyBy := p.stepsAside() && !p.queuing.queued
	p.contended, p.inPlaceOf, p.queuing = false, 0, queuing{}
	last := c.pending == 0
	var far *shard
	if last {
		far = h.askAgainIfUntrusted(c)
		if c.pending == 0 {
			return true
		}
	}
	rearrange := p == c.lead || last || c.leadOnly
	if len(p.answer.ranges) > 0 && !p.ask.table.IsSharded() {
		// It may have coarsened, and such a range cannot be given back.
		br.believeIn(&p.answer)
		t.noteSafety()
		h.expose(c)
		rearrange = true
	}
	if far != nil {
		h.refuse(c, far, tooFar(far.link, h.now))
		return false
	}
	if letNobodyBy && c.queued && p != c.lead {
		// Its owner is of version 0.1.0, or the other call could not be granted yet. So the cycle stands.
		p.contended, rearrange = true, true
		h.giveWayWholly(c, r)
	} else if p == c.lead {
		if c.heeded && c.replaces && c.leadOnly && c.heededIn != br.shard.epoch {
			// The next owner has not learnt what the lead needed with the other parts. The same wait will begin again, and counts once.
			// Nor does this swap count towards an endless run of them.
			c.longWaits, c.swaps = max(c.longWaits-1, 0), c.swaps-1
		}
		if c.replaces {
			h.noteSwap(c)
		}
		h.setLead(c, nil, false)
	}
	goesOn := true
	if rearrange {
		goesOn = h.arrange(c)
	}
	if goesOn && t.reported {
		h.progressChanged(t)
	}
	return false
}

// expose follows when a newcomer has come to hold something for good. It can be a victim now, so its first part must be weighed.
func (h *Holder) expose(c *Call) {
	if first := &c.parts[0]; !c.exposed && first.request != nil && !first.request.granted {
		h.giveBack(c, first)
	}
	c.exposed = true
}

// askAgainIfUntrusted makes each part of c pending again whose grant is not sure to stand.
// It returns a shard that is too far away for its trust to last until the other parts have come, if there is one.
func (h *Holder) askAgainIfUntrusted(c *Call) (far *shard) {
	for i := range c.parts {
		r := c.parts[i].request
		if s := r.branch.shard; !s.vouchesForGrants(h.now) {
			h.forgetAnswers(r)
			if s.bound {
				h.resend(r)
				if r.countTry(h.now) {
					far = s
				}
			}
		}
	}
	return far
}

// giveBack takes back a part, whether it waits or has been granted.
func (h *Holder) giveBack(c *Call, p *part) {
	r := p.request
	p.request, p.inPlaceOf, p.queuing = nil, 0, queuing{}
	h.withdrawPart(c, r)
}

func (h *Holder) withdrawPart(c *Call, r *request) {
	if r.granted {
		c.pending++
		c.txn.outdateRecounts(r.part.ask.table)
	}
	r.part = nil
	if !r.sent {
		r.remove()
		return
	}
	r.branch.unsure = r.branch.reported // an owner forgets the progress of one that holds nothing
	h.withdraw(r)
}

func (h *Holder) giveBackAll(c *Call) {
	for i := range c.parts {
		if p := &c.parts[i]; p.request != nil && p.request.isOut(c) {
			h.giveBack(c, p)
		}
	}
	h.setLead(c, nil, false)
}

// fail ends c once nothing of it is left at any owner that answers. The first failure is the one that counts.
func (h *Holder) fail(c *Call, err error) {
	if c.failure == nil {
		c.failure = err
		for _, r := range slices.Clone(c.requests) {
			if r.op == wire.Op_COUNT {
				r.remove()
			}
		}
		c.recount = nil
		h.giveBackAll(c)
		h.giveBackRounds(c)
		for _, r := range c.requests {
			h.letInUpTo(r.branch, r.id)
		}
	}
	if !slices.ContainsFunc(c.requests, func(r *request) bool { return !r.branch.shard.away }) {
		h.abandon(c, c.failure)
	}
}
