package holder

import (
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A call whose guess has been refused gives back its parts, and PEEKs for its own keys together with those of all the calls that
// have been admitted. The answers add up to what the transaction would retain if all were granted. If that fits, it tries once more.
//
// The calls of one table take turns, since one that will be refused must take no room from another. A round trip for each would
// hide a cycle for seconds, so those that wait for their turn share the count. If they do not all fit, half as many share the next.

// A recount is the part of a tally that serves that.
type recount struct {
	counter *Call // whose turn it is, or nil
	sharers int
	own     int // how many parts it has beside those of its PEEKs
	total   int
	added   int // how much of that is not held yet
}

// mostMerged is how many bytes of keys one step may merge. Beyond that, those of the other calls count as if they were all new.
const mostMerged = 8 << 20

// miscount reports whether a refusal may be only that of a guess, and if so notes it.
func (c *Call) miscount(a *ask, reply *wire.Reply) bool {
	if a.tally == nil || a.basis == exact || reply.Status != wire.Status_OVER_LIMIT || reply.Text != "" {
		return false
	}
	a.tally.limit, c.miscounted = int(reply.Entries), a
	return true
}

// recount takes c one step further, and reports whether it may ask again.
func (h *Holder) recount(c *Call) (fits bool) {
	a, y := c.miscounted, c.miscounted.tally
	if y.counter == c {
		return h.endRecount(c)
	}
	c.refused = nil
	for i := range c.parts {
		h.giveBack(c, &c.parts[i])
	}
	switch {
	case c.busy():
	case c.op == pickOp && c.seenFree == 0: // only the keys that it can have count
		c.miscounted = nil
		return !h.beginRound(c, true)
	case y.withdrawing > 0 && !slices.ContainsFunc(c.txn.branches, h.withdrawsInVain):
		h.watch(c.txn) // those keys would count twice
	case y.counter == nil:
		y.recount = recount{counter: c, own: len(c.parts), total: y.entries + y.beside()}
		c.shareRecount(y)
		h.peek(c, a)
		return !c.busy() && h.endRecount(c) // a LockTable may have nothing to ask
	}
	return false
}

// awaitsRecount reports whether c has nothing left to do but wait for a recount of y.
func (c *Call) awaitsRecount(y *tally) bool {
	return c.miscounted != nil && c.miscounted.tally == y && !c.busy()
}

// shareRecount chooses the calls that are counted with c.
func (c *Call) shareRecount(y *tally) {
	for o := range c.txn.locking.all {
		if !o.awaitsRecount(y) {
			continue
		}
		if o.miscounted.basis = guessed; o != c && y.sharers < y.mostSharers {
			o.miscounted.basis = sharing
			y.sharers++
		}
	}
}

// withdrawsInVain reports whether br is giving back keys of a sharded table to a shard that is away.
func (h *Holder) withdrawsInVain(br *branch) bool {
	reserves := func(q *request) bool { return q.undo.reserved > 0 }
	return br.route.isAway(h.now) && slices.ContainsFunc(append(br.out.snapshot(), br.unsent.snapshot()...), reserves)
}

// peek gives c a further part for each shard in question.
func (h *Holder) peek(c *Call, a *ask) {
	y, t := a.tally, c.txn
	var union Call
	if others := t.admittedFrames(y); len(others) > 0 && !union.merge(len(h.routes), a.table, append(others, c.framesOf(a)...)) {
		for _, f := range others {
			y.total += f.keys
		}
	}
	if len(union.parts) == 0 {
		union.frames = c.framesOf(a)
		union.divide(&ask{table: a.table}, 0)
	}
	c.parts = append(c.parts, union.parts...)
	c.count[idle] += int32(len(union.parts))
	for i := y.own; i < len(c.parts); i++ {
		p := &c.parts[i]
		p.branch = h.branch(t, p.shard)
		y.total -= p.branch.shareOf(y).entries
		h.ask(c, p, wire.Manner_PEEK)
	}
}

func (c *Call) framesOf(a *ask) (frames []frame) {
	for i := range c.parts {
		if p := &c.parts[i]; p.ask == a && a.shape != wire.Shape_RANGE {
			frames = append(frames, p.frames...)
		}
	}
	return frames
}

// admittedFrames returns the keys of the open calls that the limit lets through, or that share the recount.
func (t *Txn) admittedFrames(y *tally) (frames []frame) {
	for c := range t.locking.all {
		for i := range c.asks {
			if a := &c.asks[i]; a.tally == y && a.keys > 0 && (a.basis == sharing || a != c.miscounted && a.total <= y.limit) {
				frames = append(frames, c.framesOf(a)...)
			}
		}
	}
	return frames
}

// merge makes c ask for the keys of all the frames, and reports whether they are few enough.
func (c *Call) merge(shards int, table keyspace.Table, frames []frame) bool {
	size := 0
	for _, f := range frames {
		size += len(f.packed) + 64*f.keys // sorting a key costs as much as copying so many bytes
	}
	if size > mostMerged {
		return false
	}
	requests := make([]Request, keyspace.NumModes)
	for i, mode := range keyspace.Modes {
		requests[i] = Request{Table: table, Mode: mode}
	}
	for _, f := range frames {
		r := &requests[f.mode.Index()]
		r.Keys, _ = keyspace.Unpack(r.Keys, f.packed) // they were packed here
	}
	return c.SetLockAll(shards, requests) == nil
}

func (c *Call) peeked(p *part, reply *wire.Reply) {
	if c.miscounted == nil {
		p.picked = append(p.picked[:0], reply.Picked...)
		return
	}
	y := c.miscounted.tally
	y.total += int(reply.Entries)
	y.added += int(reply.Entries) - p.branch.shareOf(y).entries
}

func (h *Holder) endRecount(c *Call) (fits bool) {
	a, y := c.miscounted, c.miscounted.tally
	c.count[idle] = int32(y.own)
	c.parts = slices.Delete(c.parts, y.own, len(c.parts))
	switch {
	case y.total > y.limit && y.sharers > 0:
		y.counter, y.mostSharers = nil, y.sharers/2
		return h.recount(c)
	case y.totalFor(a) > y.limit:
		h.fail(c, overLimit(a.table, y.limit))
		return false
	}
	a.basis, a.total, y.mostSharers = exact, y.totalFor(a), min(2*y.mostSharers+1, wire.MaxWaiting)
	var sharers []*Call
	for o := range c.txn.locking.all {
		if b := o.miscounted; o.awaitsRecount(y) && b.basis == sharing {
			b.basis, b.total, o.miscounted, sharers = exact, y.totalFor(b), nil, append(sharers, o)
		}
	}
	h.leaveRecount(c)
	for _, o := range sharers {
		h.step(o)
	}
	return true
}

// totalFor returns what a recount that has ended lets a say.
func (y *tally) totalFor(a *ask) int {
	if y.added <= 0 && a.shape != wire.Shape_RANGE {
		return 0 // to ask again for what is held changes nothing, even if the limit has been lowered
	}
	return y.total
}

// leaveRecount passes the turn on, if c has it.
func (h *Holder) leaveRecount(c *Call) {
	a := c.miscounted
	if c.miscounted = nil; a == nil || a.tally.counter != c {
		return
	}
	a.tally.counter = nil
	for next := range c.txn.locking.all {
		if next.awaitsRecount(a.tally) {
			h.step(next)
			return
		}
	}
}
