package holder

import (
	"fmt"
	"time"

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
	if r == nil || !r.stake.shard.bound || r.stake.shard.link != l {
		return
	}
	st, c := r.stake, r.call
	switch r.op {
	case wire.Op_RELEASE:
		h.removeStake(st)
		h.finishReleases(t)
	case wire.Op_CHECK, wire.Op_ROLLBACK, wire.Op_UNLOCK:
		if !h.vouched(r, reply) {
			return
		}
		r.remove()
		if r.op == wire.Op_ROLLBACK {
			st.level = max(r.level, st.pendingLevel())
		}
		if r.op != wire.Op_CHECK {
			// A stake in doubt stays so though it is now empty: its caller undid work under those locks, and calls wait to hear if they lasted.
			if st.setEntries(reply.Retained); len(reply.Retained) == 0 && st.belief == held {
				st.believe(none)
			}
		}
		if c != nil {
			h.finishIfAnswered(c)
		}
	case wire.Op_WITHDRAW:
		h.withdrawn(r, reply)
	case wire.Op_SCOUT:
		h.scoutAnswered(r.scout, l, reply)
	case wire.Op_COUNT:
		r.remove()
		if reply.Status != wire.Status_OK {
			h.cutShort(c, failure(c, reply))
			return
		}
		h.counted(r, reply)
	default:
		h.lockAnswered(r, reply)
	}
}

func (t *Txn) request(id uint64) *request {
	for _, st := range t.stakes {
		if i, found := st.findRequest(id); found {
			return st.requests[i]
		}
	}
	return nil
}

// pendingLevel returns the highest level that a call not yet answered can lock at.
func (st *stake) pendingLevel() (level uint32) {
	for _, r := range st.requests {
		level = max(level, r.level)
	}
	return level
}

// vouched checks an answer that speaks of the transaction's locks. If it returns false, r has been dealt with.
func (h *Holder) vouched(r *request, reply *wire.Reply) bool {
	st := r.stake
	h.checkTrust(st.shard)
	switch {
	case st.belief >= releasing:
		return false
	case st.belief != none && reply.Tenure != st.tenure:
		h.lose(st, fmt.Errorf("shard %d no longer has its locks", st.shard.number))
		return false
	case h.now >= st.shard.keptUntil(), st.belief == none && h.now >= st.shard.trustedUntil():
		// The answer is older than its lease, so it may no longer be true. Asking again is harmless,
		// and for a first grant it is better than beginning in doubt, which could end in an abort.
		if r.op == wire.Op_ROLLBACK || r.op == wire.Op_UNLOCK {
			r.op = wire.Op_CHECK // it is done, and a second answer would come after those of later calls
		}
		if r.call != nil {
			h.setQueuing(st.txn, r.call, queuing{}) // or it would yield to an obstacle that has gone, for its own grant
		}
		h.resend(r)
		return false
	case st.belief == doubted && h.now >= st.shard.trustedUntil():
		st.checking, st.shard.unchecked = false, true // the table has the locks, and it remains to hear that it is still the shard's
	case st.belief == doubted:
		t := st.txn
		h.endDoubt(st)
		return t.err == nil
	}
	return true
}

func (h *Holder) lockAnswered(r *request, reply *wire.Reply) {
	c := r.call
	switch reply.Status {
	case wire.Status_OK:
		if h.vouched(r, reply) {
			h.granted(r, reply)
			h.nextPart(c)
		}
	case wire.Status_STAGED:
		if c.continues(c.next + 1) {
			c.next++
			h.transmit(r)
		}
	case wire.Status_DEADLOCK:
		if !h.judged(c, reply.Probe) {
			r.remove()
			h.setQueuing(c.txn, c, queuing{})
			c.next = c.firstPart()
			h.nextPart(c)
		}
	default:
		r.remove()
		if reply.Status != wire.Status_OVER_LIMIT || !h.overLimit(r, int(reply.Entries)) {
			h.cutShort(c, failure(c, reply))
		}
	}
}

// withdrawn handles either answer that a withdrawal can get: the call's own, which won the race, or WITHDRAWN.
func (h *Holder) withdrawn(r *request, reply *wire.Reply) {
	c := r.call
	switch {
	case reply.Status == wire.Status_WITHDRAWN:
		r.remove()
		r.stake.updateEntries(r.reserve.table, reply.Retained)
		if c != nil {
			h.cutShort(c, ErrWithdrawn)
		}
	case reply.Status == wire.Status_OK && c != nil && c.census == nil && h.now < r.stake.shard.trustedUntil() && h.vouched(r, reply):
		h.granted(r, reply)
		if c.next == len(c.parts) {
			h.finish(c, nil)
		} else {
			h.cutShort(c, ErrWithdrawn)
		}
	}
}

// granted notes a grant, and moves the call on to its next part.
func (h *Holder) granted(r *request, reply *wire.Reply) {
	st, c, t := r.stake, r.call, r.stake.txn
	r.remove()
	if c.op != wire.Op_LOCK_AVAILABLE || len(reply.Picked) > 0 {
		if st.tenure != reply.Tenure {
			st.tenure, st.locked = reply.Tenure, 0 // a new record counts from nothing
		}
		st.believe(held)
		c.noteFence(int(st.shard.number), reply.Fence)
	}
	if h.setQueuing(t, c, queuing{}); t.reported {
		h.progressChanged(t) // to this shard too, if another call still waits
	}
	if reply.Locked > st.locked {
		t.locked, st.locked = t.locked+reply.Locked-st.locked, reply.Locked
	}
	c.Entries = int(reply.Entries)
	c.Ranges, c.RangeModes = unpackRanges(reply)
	c.Waited += time.Duration(reply.WaitedNs)
	if c.table.IsSharded() {
		c.Entries = st.noteEntries(c.table, c.Entries)
	}
	if c.op == wire.Op_LOCK_AVAILABLE {
		candidates := c.keys[:c.parts[c.next].keys]
		for _, i := range reply.Picked {
			if int(i) < len(candidates) {
				c.Picked = append(c.Picked, candidates[i])
			}
		}
		c.keys = c.keys[len(candidates):]
	}
	// Asked again while it waited, a big call is granted as of its first part.
	for c.next++; c.continues(c.next); {
		c.next++
	}
	h.scoutAgain(t)
	if len(t.calls) > 1 { // a cycle that closes through scouts alone is left to the next wait, or the next round
		t.changed = true
		h.tendWaits(t)
	}
}

func (c *Call) noteFence(shard int, fence int64) {
	if !c.table.IsSharded() {
		c.Fence = fence
		return
	}
	if c.Fences == nil {
		c.Fences, c.Fence = map[int]int64{}, fence
	}
	c.Fences[shard], c.Fence = fence, min(c.Fence, fence)
}

func unpackRanges(reply *wire.Reply) (ranges []keyspace.Range, modes []keyspace.Mode) {
	if len(reply.Ranges) == 0 {
		return nil, nil
	}
	ends, _ := keyspace.Unpack(nil, reply.Ranges)
	for i := range min(len(ends)/2, len(reply.RangeModes)) {
		ranges, modes = append(ranges, keyspace.Range{Lo: ends[2*i], Hi: ends[2*i+1]}), append(modes, keyspace.Mode(reply.RangeModes[i]))
	}
	return ranges, modes
}
