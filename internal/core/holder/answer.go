package holder

import (
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func (h *Holder) answer(t *Txn, l *Link, reply *wire.Reply) {
	r := t.request(reply.Id)
	if r != nil && r.call != nil && r.call.isFailing() {
		h.abandon(r.call, t.failure) // the answer comes too late, and is taken as one that raced a withdrawal
		r = t.request(reply.Id)
	}
	// A shard that has gone elsewhere has been asked again there, and that answer is the one that counts.
	if r == nil || !r.branch.shard.bound || r.branch.shard.link != l {
		return
	}
	br, c := r.branch, r.call
	br.noteHeard(r.id)
	switch r.op {
	case wire.Op_RELEASE:
		h.removeBranch(br)
		h.finishReleases(t)
	case wire.Op_CHECK, wire.Op_ROLLBACK, wire.Op_UNLOCK:
		if h.vouched(r, reply) {
			h.confirmed(r, reply)
		}
	case wire.Op_WITHDRAW:
		h.withdrawn(r, reply)
	case wire.Op_COUNT:
		r.remove()
		if reply.Status != wire.Status_OK {
			h.fail(c, failure(c.recount.table, reply))
			return
		}
		h.counted(r, reply)
	default:
		h.lockAnswered(r, reply)
	}
}

// confirmed ends a check, a rollback or an unlock.
func (h *Holder) confirmed(r *request, reply *wire.Reply) {
	br, c := r.branch, r.call
	r.remove()
	if r.op == wire.Op_ROLLBACK {
		br.level = max(r.level, br.pendingLevel())
	}
	if r.op != wire.Op_CHECK {
		br.noteRetained(reply.Retained)
	}
	// A branch in doubt stays so though it is now empty: its caller undid work under those locks, and calls wait to hear if they lasted.
	if br.emptied && br.belief == held {
		br.believe(none)
	}
	if c != nil {
		if c.op == wire.Op_UNLOCK && len(c.requests) == 0 {
			h.askToUnlock(c, unlockBatch)
		}
		h.finishIfAnswered(c)
	}
}

// noteRetained takes in what a rollback or an unlock has left.
func (br *branch) noteRetained(retained []*wire.Retained) {
	br.setEntries(retained)
	br.emptied = len(retained) == 0
}

// pendingLevel returns the highest level that a call not yet answered can lock at.
func (br *branch) pendingLevel() (level uint32) {
	for _, r := range br.requests {
		level = max(level, r.level)
	}
	return level
}

// vouched checks an answer that speaks of the transaction's locks. If it returns false, r has been dealt with.
func (h *Holder) vouched(r *request, reply *wire.Reply) bool {
	br := r.branch
	h.checkTrust(br.shard)
	switch {
	case br.belief >= releasing:
		return false
	case br.belief != none && reply.RecordId != br.recordID:
		h.lose(br, fmt.Errorf("shard %d no longer has its locks", br.shard.number))
		return false
	case h.now >= br.shard.link.kept, br.belief == none && !br.shard.vouchesForGrants(h.now):
		// The answer is older than its lease, so it may no longer be true. Asking again is harmless,
		// and for a first grant it is better than beginning in doubt, which could end in an abort.
		if r.op == wire.Op_ROLLBACK || r.op == wire.Op_UNLOCK {
			br.noteRetained(reply.Retained) // however old the answer is, no later one has been read
			r.op = wire.Op_CHECK            // it is done, and a second answer would come after those of later calls
		}
		h.askAgain(r)
		return false
	case br.belief == doubted && h.now >= br.shard.trustedUntil():
		br.checking, br.shard.unchecked = false, true // the table has the locks, and it remains to hear that it is still the shard's
	case br.belief == doubted:
		t := br.txn
		h.endDoubt(br)
		return t.err == nil
	}
	return true
}

// An owner takes a longer lease once it is told that its answers come too late, and that shows within a few round trips.
const mostTooSlow = 5

// askAgain follows an answer that was older than its lease. If the way is too long for any lease, the call fails instead.
func (h *Holder) askAgain(r *request) {
	s, c := r.branch.shard, r.call
	h.forgetAnswers(r) // or it would yield to an obstacle that has gone, for its own grant
	hopeless := r.countTry(h.now)
	h.resend(r) // in any case: a rollback has yet to be confirmed, and a withdrawal must have something to follow
	if c != nil && hopeless {
		h.refuse(c, s, tooFar(s.link, h.now))
	}
}

// countTry notes that an answer to r has outlasted its lease, and reports whether a slow route has done that too often.
func (r *request) countTry(now clock.Time) (hopeless bool) {
	if r.branch.shard.link.way(now) < silentAfter {
		r.tooSlow = 0 // it was held up by something that passes
	}
	r.tooSlow = min(r.tooSlow+1, mostTooSlow)
	return r.tooSlow == mostTooSlow
}

// forgetAnswers must come before r is sent again, since its owner will say everything again.
func (h *Holder) forgetAnswers(r *request) {
	c := r.call
	if c == nil {
		return
	}
	if r.granted {
		r.setGranted(false)
		c.pending, r.part.contended = c.pending+1, false
	}
	if r.part != nil && (!c.spans || r.part == c.lead) {
		h.setQueuing(r.branch.txn, c, queuing{})
	}
}

func (h *Holder) lockAnswered(r *request, reply *wire.Reply) {
	c, p := r.call, r.part
	if r.former != 0 && reply.Status != wire.Status_STAGED {
		h.withdrawFormer(r)
	}
	switch {
	case r.granted:
	case reply.Status == wire.Status_OK:
		if !h.vouched(r, reply) {
			return
		}
		if r.showsTooFewRanges(reply) {
			h.forgetAnswers(r)
			h.resend(r) // which tells the owner what it may absorb
			return
		}
		if reply.InsisterHasGone {
			p.inPlaceOf, c.vainSteps = 0, c.vainSteps+1
		}
		if whole := h.granted(r, reply); whole {
			h.proceed(c)
		}
	case reply.Status == wire.Status_STAGED:
		if p.next+1 < p.to {
			p.next++
			h.transmit(r)
		}
		if p.next+1 == p.to {
			h.withdrawFormer(r)
		}
	case reply.Status == wire.Status_DEADLOCK:
		if victim := h.isTimely(r.branch.shard.link, reply) && h.judged(c, reply.Probe); !victim {
			h.askAfterVerdict(r)
		}
	case reply.Status == wire.Status_OVER_LIMIT:
		h.overLimit(r, reply)
	default:
		h.dropRefused(r)
		h.fail(c, failure(p.ask.table, reply))
	}
}

// askAfterVerdict follows one that was refused. Under a new id the call would have to follow all that its transaction has asked
// meanwhile, and its cycle would be hidden for as long as a burst takes. So beside a burst it goes again as if the verdict had been lost.
func (h *Holder) askAfterVerdict(r *request) {
	c, p := r.call, r.part
	h.tellSpared(r)
	h.forgetAnswers(r)
	if r.branch.isBehindBurst() {
		r.hurried = true
		h.resend(r)
		return
	}
	r.remove()
	h.askPart(c, p, r.passive)
}

// dropRefused ends a request that its owner has refused. One that may have been granted when it was sent before is left to be given back.
func (h *Holder) dropRefused(r *request) {
	if !r.call.spans && !r.repeated {
		r.remove()
		r.part.request = nil
	}
}

// withdrawn handles either answer that a withdrawal can get: the call's own, which won the race, or WITHDRAWN.
// A part that is given back never wins, since the withdrawal frees it.
func (h *Holder) withdrawn(r *request, reply *wire.Reply) {
	c := r.call
	switch br := r.branch; {
	case reply.Status == wire.Status_WITHDRAWN && reply.Stands:
		r.givenUp = true // its grant was lost, or came too late
		h.resend(r)
	case reply.Status == wire.Status_WITHDRAWN:
		r.remove()
		br.emptied = br.emptied || reply.HoldsNothing && br.recordID == reply.RecordId
		if br.emptied && br.belief == held && h.now < br.shard.trustedUntil() {
			br.believe(none)
		}
		r.branch.updateEntries(r.reserve.table, reply.Retained)
		if c != nil && (r.part != nil || c.failure != nil) {
			h.fail(c, ErrWithdrawn)
		}
	case reply.Status != wire.Status_OK || r.revokes():
	case !r.branch.shard.vouchesForGrants(h.now), r.showsTooFewRanges(reply):
		h.forgetAnswers(r) // too old a grant to be taken, but the call is behind nothing now, and must not yield for it
	case h.vouched(r, reply):
		h.granted(r, reply)
		if c.pending == 0 {
			h.finish(c, nil)
		} else {
			h.fail(c, ErrWithdrawn)
		}
	}
}

// An answer is what an owner said when it granted a part.
type answer struct {
	recordID, fence, locked int64
	entries                 int
	ranges                  []keyspace.Range
	modes                   []keyspace.Mode
	picked                  []uint32
}

// granted notes the grant of one part, and reports whether that was the last, so that the call has them all for good.
func (h *Holder) granted(r *request, reply *wire.Reply) (whole bool) {
	br, c, p, t := r.branch, r.call, r.part, r.branch.txn
	p.answer = answer{recordID: reply.RecordId, fence: reply.Fence, locked: reply.Locked, entries: int(reply.Entries), picked: slices.Clone(reply.Picked)}
	p.answer.ranges, p.answer.modes, _ = br.unpackRanges(reply)
	p.ask.Cluster = h.cluster
	p.ask.Waited += time.Duration(reply.WaitedNs)
	if p.ask.table.IsSharded() {
		br.noteEntries(p.ask.table, p.answer.entries)
	}
	c.pending--
	if c.spans {
		if last := h.grantedProvisionally(r); !last {
			return false
		}
	}
	c.take()
	if c.spans && len(t.calls) > 1 {
		h.tellKeptBesideOthers(c)
	}
	c.lead, c.leadOnly = nil, false // doubt may hold the call up yet, but it awaits no part and so cannot yield
	h.setQueuing(t, c, queuing{})
	if t.reported {
		h.progressChanged(t) // to these shards too, if another call still waits
	}
	if c.startsOver {
		h.startOver(c)
	} else if c.op == wire.Op_LOCK_AVAILABLE {
		c.endRound(len(h.shards))
	}
	if len(t.calls) > 1 {
		t.changed = true
		h.tellKeptEarly(t)
		h.tendWaits(t)
	}
	return true
}

// take makes the parts of c the transaction's, once all have been granted.
func (c *Call) take() {
	c.detach()
	for i := range c.parts {
		p := &c.parts[i]
		r, br := p.request, p.request.branch
		r.remove()
		if c.gainsLocksBy(p) {
			br.believeIn(&p.answer)
			p.ask.noteFence(p.shard, p.answer.fence)
			if c.op == wire.Op_LOCK_AVAILABLE {
				c.addRound(br, r.id)
			} else {
				br.noteReturned(r.id, c.spans)
			}
		}
	}
	for i := range c.asks {
		a := &c.asks[i]
		if !a.table.IsSharded() {
			c.reportLatest(a)
			continue
		}
		if c.locksAnew(a.table) {
			c.txn.tableLocks = append(c.txn.tableLocks, tableLock{a.table, a.mode, c.level})
		}
		c.txn.reportSharded(a)
	}
	c.txn.noteSafety()
}

// gainsLocksBy is false for a granted part only if it only looked, or LockAvailable found no key free there.
func (c *Call) gainsLocksBy(p *part) bool {
	return c.op != wire.Op_LOCK_AVAILABLE && !p.looks || len(p.answer.picked) > 0 && !c.peeking
}

// detach lets the requests of c go on without it.
func (c *Call) detach() {
	for _, r := range c.requests {
		r.call = nil
	}
	clear(c.requests)
	c.requests = c.requests[:0]
}

// believeIn notes that the transaction has locks here. noteSafety must follow.
func (br *branch) believeIn(a *answer) {
	if br.recordID != a.recordID {
		br.recordID, br.locked = a.recordID, 0 // a new record counts from nothing
	}
	if a.locked > br.locked {
		br.txn.locked, br.locked = br.txn.locked+a.locked-br.locked, a.locked
	}
	br.emptied = false
	if br.belief == none {
		br.setBelief(held)
	}
}

func (a *ask) noteFence(shard int, fence int64) {
	if !a.table.IsSharded() {
		a.Fence = fence
		return
	}
	if a.Fences == nil {
		a.Fences, a.Fence = map[int]int64{}, fence
	}
	a.Fences[shard], a.Fence = max(a.Fences[shard], fence), min(a.Fence, fence)
}

// showsTooFewRanges reports whether other calls have absorbed so many of the ranges in a grant that the lowest 16 may not all be there.
func (r *request) showsTooFewRanges(reply *wire.Reply) bool {
	if len(reply.RangeGrants) < wire.ListedRanges || r.part.ask.table.IsSharded() {
		return false
	}
	_, _, tooFew := r.branch.unpackRanges(reply)
	return tooFew
}

// unpackRanges leaves out those of calls that have not been granted as far as the caller knows. They may yet be taken back.
// It also leaves out what the ranges of the other calls absorb, which their owner keeps until it hears that those have returned.
func (br *branch) unpackRanges(reply *wire.Reply) (ranges []keyspace.Range, modes []keyspace.Mode, tooFew bool) {
	if len(reply.Ranges) == 0 {
		return nil, nil, false
	}
	ends, _ := keyspace.Unpack(nil, reply.Ranges)
	for i := range min(len(ends)/2, len(reply.RangeModes)) {
		ranges, modes = append(ranges, keyspace.Range{Lo: ends[2*i], Hi: ends[2*i+1]}), append(modes, keyspace.Mode(reply.RangeModes[i]))
	}
	grants, levels := reply.RangeGrants, reply.RangeLevels
	if len(grants) != len(ranges) || len(levels) != len(ranges) {
		return ranges, modes, false
	}
	hidden := make([]bool, len(ranges))
	for i, id := range grants {
		_, hidden[i] = br.findRequest(id)
	}
	for i, id := range grants {
		for j := 0; j < len(ranges) && id != 0 && !hidden[i]; j++ {
			hidden[j] = hidden[j] || j != i && modes[j] <= modes[i] && levels[j] >= levels[i] && ranges[i].Covers(ranges[j])
		}
	}
	n, settled := 0, 0
	for i := 0; i < len(ranges) && n < wire.ShownRanges; i++ {
		if !hidden[i] {
			ranges[n], modes[n], n = ranges[i], modes[i], n+1
		}
		if grants[i] < br.oldestUnsettled() { // which 0 is
			settled++
		}
		if settled == wire.ListedRanges && n < wire.ShownRanges {
			return ranges[:n], modes[:n], true // the owner's list of those ends here
		}
	}
	return ranges[:n], modes[:n], false
}
