package holder

import (
	"cmp"
	"errors"
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A call that no guess admits (admit.go) gives back its parts, and is counted: it PEEKs for its own keys together with those of all
// the open calls that have been admitted. The answers say what the transaction would retain if all were granted. If that fits, it asks again.
//
// The calls of one table take turns, since one that will be refused must take no room from another. A round trip for each would
// hide a cycle for seconds, so those that wait for their turn share the count. If they do not all fit, half as many share the next.
//
//	in Holder.recounts ──► merging, in slices ──► peeking ──► in Holder.recounts again, for the calls that are left

// A recount is the turns of one transaction's calls in one table.
type recount struct {
	txn       *Txn
	table     keyspace.Table
	inHolder  place[*recount]
	mostCalls int // that share the next count
	guard     guard
	count
}

// A count is one turn.
type count struct {
	counter  *Call // the oldest that is counted, whose requests the PEEKs are; nil between two turns
	calls    int   // that are counted
	admitted int   // the other calls in the union
	union    union
	peeks    int // that are out
	refusal  error

	total int // of a whole table, only the entries of sharing ranges

	// Of a whole table.
	question question
	byEnds   bool   // see countsALoneRange
	writing  uint32 // see wire.Request
	demand   int64  // Txn.demand as it began

	// Of a sharded table.
	entries, beside int // of its tally, as it began
	added           int // how much of that is not held yet
}

// A question is what a count of a whole table asks. The second follows if one call is counted, and the first is answered with no.
type question uint8

const (
	inAnyOrder question = iota // do the calls fit, whichever of them are granted?
	atBest                     // does the one fit, if the others only widen its range?
)

// errCountAgain is for a refusal that named pending calls.
var errCountAgain = errors.New("the count must be repeated")

func (t *Txn) recountOf(table keyspace.Table) *recount {
	if t.recounts == nil {
		t.recounts = map[keyspace.Table]*recount{}
	}
	if t.recounts[table] == nil {
		t.recounts[table] = &recount{txn: t, table: table, mostCalls: wire.MaxWaiting}
	}
	return t.recounts[table]
}

// asks yields the open calls that have begun to ask for something in the table, the oldest first.
func (r *recount) asks(yield func(*Call, *ask) bool) {
	for c := range r.txn.locking.all {
		if a := c.askIn(r.table); a != nil && c.state != awaiting && !yield(c, a) {
			return
		}
	}
}

// awaitCount is all that c does while it has an ask that has yet to be counted.
func (h *Holder) awaitCount(c *Call) {
	c.refused = nil
	for i := range c.parts {
		if p := &c.parts[i]; !p.isIdle() {
			h.giveBack(c, p)
		}
	}
	switch {
	case c.busy():
	case !slices.ContainsFunc(c.asks, func(a ask) bool { return uncounted <= a.basis && a.basis <= counting }):
		h.awaitDecision(c)
	case c.op == pickOp && c.seenFree == 0: // only the keys that it can have count
		h.beginRound(c, true)
	default:
		for i := range c.asks {
			if a := &c.asks[i]; a.basis == uncounted {
				a.basis = ready
				h.nextTurn(c.txn.recountOf(a.table))
			}
		}
	}
}

func (h *Holder) nextTurn(r *recount) {
	if r.counter == nil && r.inHolder.in == nil {
		h.recounts.push(&r.inHolder, r)
	}
}

// continueRecount does one slice of r.
func (h *Holder) continueRecount(r *recount) {
	if r.inHolder.leave(); r.counter == nil && r.txn.state == active {
		h.beginCount(r)
	}
	switch {
	case r.counter == nil || r.txn.state != active:
	case r.union.merge(32 * keyWork * h.slice()):
		h.peek(r)
	default:
		h.recounts.push(&r.inHolder, r)
	}
}

func (h *Holder) beginCount(r *recount) {
	t := r.txn
	y := t.tallies[r.table]
	for c, a := range r.asks {
		if a.basis == ready && r.calls < r.mostCalls {
			a.basis, r.counter, r.calls = counting, cmp.Or(r.counter, c), r.calls+1
			r.include(c, a)
		}
	}
	if r.counter == nil {
		return
	}
	r.demand, r.guard.most = t.demand, 0 // no guess may admit a call that the count leaves out
	for c, a := range r.asks {
		if a.isAdmitted() {
			r.admitted++
			r.include(c, a)
		}
	}
	if u := &r.union; y == nil {
		r.includeSureKeys()
	} else if len(u.unread) == 1 { // they are in order already
		u.frames, u.unread = u.unread[0].frames, nil
	}
}

// includeSureKeys adds the writing keys that will bound the range, in whatever order the calls are granted. No room is needed between them.
// They are those of the call that is counted, and of the one for which room is kept, unless there are several of either.
func (r *recount) includeSureKeys() {
	var keepers []*Call
	for c := range r.asks {
		if c.keepsRoom {
			keepers = append(keepers, c)
		}
	}
	if len(keepers) == 1 {
		r.includeBounds(keepers[0])
	}
	if r.calls == 1 && r.counter.askIn(r.table).shape == wire.Shape_KEYS {
		r.includeBounds(r.counter)
	}
}

// partIn returns that of c in a whole table, or nil.
func (c *Call) partIn(table keyspace.Table) *part {
	return c.firstIn(func(p *part) bool { return p.ask.table == table })
}

func (r *recount) includeBounds(c *Call) {
	p := c.partIn(r.table)
	for _, mode := range [...]keyspace.Mode{keyspace.Exclusive, keyspace.NoKeyUpdate} {
		if b := p.boundsIn(mode); b != nil {
			f := frame{shard: p.shard, mode: mode, keys: 2, packed: keyspace.Pack(nil, []keyspace.Key{b.Lo, b.Hi})}
			r.union.unread = append(r.union.unread, &cursor{frames: []frame{f}})
		}
	}
}

// boundsIn returns those of what p asks for in one mode, or nil. p may be nil too.
func (p *part) boundsIn(mode keyspace.Mode) *keyspace.Range {
	var ends []keyspace.Key
	for i := 0; p != nil && i < len(p.frames); i++ {
		isInner := 0 < i && i+1 < len(p.frames) && p.frames[i-1].mode == mode && p.frames[i+1].mode == mode
		if p.frames[i].mode == mode && !isInner {
			ends, _ = keyspace.Unpack(ends, p.frames[i].packed) // they were packed here
		}
	}
	if len(ends) == 0 {
		return nil
	}
	return &keyspace.Range{Lo: slices.MinFunc(ends, keyspace.Key.Compare), Hi: slices.MaxFunc(ends, keyspace.Key.Compare)}
}

// askAtBest goes on to the second question. It sends only the bounds of writing keys, and none of the other calls' sharing keys,
// which may never be held. So its no is sure, and its yes is not.
// But a call that is about to coarsen with no other beside it goes by that yes, and sends all.
func (h *Holder) askAtBest(r *recount) {
	r.count = count{counter: r.counter, calls: 1, question: atBest, byEnds: r.countsALoneRange()}
	for c, a := range r.asks {
		if a.isAdmitted() {
			r.admitted++
			r.includeBounds(c)
		}
	}
	if c := r.counter; c.keepsRoom && r.admitted == 0 {
		r.union.frames = slices.Clone(c.partIn(r.table).frames)
	} else {
		r.include(c, c.askIn(r.table))
		r.includeBounds(c)
	}
	if r.byEnds {
		ends := r.counter.frames[0]
		ends.keys = 2
		r.union.unread = append(r.union.unread, &cursor{frames: []frame{ends}})
	}
	h.recounts.push(&r.inHolder, r)
}

// countsALoneRange reports whether the counter asks for the only sharing range, and can absorb nothing of the other calls.
// It is then counted as the keys at its ends. A no says that it fits in no order, unless it absorbs what is held.
// If it were deferred then, its shadow could make a victim for nothing.
func (r *recount) countsALoneRange() bool {
	var span *keyspace.Range
	for c, a := range r.asks {
		if a.shape != wire.Shape_RANGE || c.frames[0].mode.Writes() {
			continue
		}
		if c != r.counter {
			return false
		}
		span = c.partIn(r.table).boundsIn(c.frames[0].mode)
	}
	for c := range r.asks {
		if span == nil || c != r.counter && (c.op == pickOp || c.partIn(r.table).mayShareIn(*span)) {
			return false
		}
	}
	return span != nil
}

// mayShareIn goes by the bounds of what p asks for in each sharing mode.
func (p *part) mayShareIn(span keyspace.Range) bool {
	return slices.ContainsFunc(keyspace.Modes[:], func(mode keyspace.Mode) bool {
		b := p.boundsIn(mode)
		return !mode.Writes() && b != nil && !b.Hi.Less(span.Lo) && !span.Hi.Less(b.Lo)
	})
}

// include adds what a may yet be granted to the count.
func (r *recount) include(c *Call, a *ask) {
	var keys cursor
	for i := range c.parts {
		switch p, whole := &c.parts[i], a.tally == nil; {
		case p.ask != a:
		case whole && a.shape == wire.Shape_PICK && a.basis != counting: // its owner has picked by the time that it reads the PEEK
		case whole: // the keys between its own exclusive ones are never held without those, and so need no room
			if keys.frames = r.sharingKeys(p); len(keys.frames) > 0 {
				keys.omit = p.boundsIn(keyspace.Exclusive)
			}
		case p.keys > 0:
			keys.frames = append(keys.frames, p.frames...)
		}
	}
	if len(keys.frames) > 0 {
		r.union.unread = append(r.union.unread, &keys)
	}
}

// unadmittedLocks is how many entries of a sharded table's tally are for a LockTable that has yet to be counted, and may be refused.
func (r *recount) unadmittedLocks(y *tally) int {
	n := 0
	for _, l := range y.locks {
		if c := r.txn.openCall(l.call); c != nil && !c.asks[0].isAdmitted() && c.asks[0].basis != counting {
			n++
		}
	}
	return 2 * min(n, max(len(y.locks)-1, 0))
}

// sharingKeys returns those frames of a whole table's part, and notes the rest.
func (n *count) sharingKeys(p *part) (frames []frame) {
	for _, f := range p.frames {
		switch {
		case f.mode.Writes():
			n.writing |= 1 << f.mode.Index()
		case f.isRange():
			n.total += 2
		default:
			frames = append(frames, f)
		}
	}
	return frames
}

// countsASharingRange reports whether the count may leave out what the counter will absorb. If that fails, the others fit as they did before.
func (r *recount) countsASharingRange() bool {
	return r.question == inAnyOrder && r.calls == 1 && r.counter.askIn(r.table).shape == wire.Shape_RANGE && !r.counter.frames[0].mode.Writes()
}

func (h *Holder) peek(r *recount) {
	all, y := Call{packing: packing{frames: r.union.frames}}, r.txn.tallies[r.table]
	if y == nil && r.countsASharingRange() {
		all.frames = append(all.frames, r.counter.frames[0])
	}
	if y == nil && len(all.frames) == 0 {
		all.frames = []frame{{shard: r.table.Shard(len(h.routes)), mode: keyspace.Shared}}
	}
	if all.divide(&ask{table: r.table}, 0); y != nil {
		y.entries = 0 // Prepare may have released a branch before its UNDO was answered
		for _, br := range r.txn.branches {
			y.entries += br.shareOf(y).entries
		}
		r.total, r.entries, r.beside = y.entries+y.beside()-r.unadmittedLocks(y), y.entries, y.beside()
	}
	for i := range r.counter.parts { // a PEEK would end its shadows unseen
		if p := &r.counter.parts[i]; p.state == shadowed && p.ask.table == r.table { // an UNDO in another could cut short a PEEK there
			h.giveBack(r.counter, p)
			h.watch(r.txn)
		}
	}
	for i := range all.parts {
		br := h.branch(r.txn, all.parts[i].shard)
		if y != nil {
			r.total -= br.shareOf(y).entries
		}
		q := h.request(br, wire.Op_LOCK)
		q.part, q.manner, q.recount = &all.parts[i], wire.Manner_PEEK, r
		h.sendFor(r.counter, q)
	}
	if r.peeks = len(all.parts); r.peeks == 0 { // a LockTable may have nothing to ask
		h.endCount(r)
	}
}

func (h *Holder) countAnswered(r *recount, br *branch, reply *wire.Reply) {
	switch y := r.txn.tallies[r.table]; {
	case len(reply.Pending) > 0:
		h.clearWay(r.counter, br, reply)
		r.refusal = errCountAgain
	case reply.Status != wire.Status_OK && reply.Status != wire.Status_WOULD_COARSEN:
		r.refusal = refusal(r.table, reply)
	case y != nil:
		r.total += int(reply.Entries)
		r.added += int(reply.Entries) - br.shareOf(y).entries
	case r.question == inAnyOrder:
		r.guard.most = r.demand + int64(reply.Entries)
	}
	if r.peeks--; r.peeks == 0 {
		h.endCount(r)
	}
}

func (h *Holder) endCount(r *recount) {
	n, y := r.count, r.txn.tallies[r.table]
	if y == nil && n.calls == 1 && n.question == inAnyOrder && n.refusal != nil && n.refusal != errCountAgain {
		h.askAtBest(r)
		return
	}
	calls, stillAdmitted := h.endTurn(r)
	ofOwner := n.refusal
	if y != nil && (n.calls > 1 && n.total > y.limit || n.totalFor(n.counter.askIn(r.table)) > y.limit) {
		n.refusal = cmp.Or(n.refusal, overLimit(r.table, y.limit))
	}
	switch {
	case n.refusal == errCountAgain:
	case n.refusal == nil && (n.question == inAnyOrder || n.admitted == 0):
		r.mostCalls = min(2*r.mostCalls, wire.MaxWaiting)
		for _, c := range calls {
			a := c.askIn(r.table)
			a.basis, a.total, a.unsure = counted, n.totalFor(a), n.question == atBest
			c.uncounted--
		}
		for _, c := range calls {
			h.step(c)
		}
	case n.calls > 1:
		r.mostCalls = n.calls / 2
	case stillAdmitted < n.admitted || y != nil && (y.entries < n.entries || y.beside() < n.beside):
	// It may be the doing of a call that has failed, or of keys that have been freed since. So it is counted again.
	case y == nil:
		h.findNoRoom(n.counter, n.counter.askIn(r.table), &n)
		h.step(n.counter)
	default:
		if ofOwner != nil || !h.awaitUndos(r, n.counter, n.total-y.limit) {
			h.turnDown(n.counter, n.refusal)
		}
		h.step(n.counter)
	}
}

// findNoRoom follows both questions about an ask in a whole table that is not sure to fit.
func (h *Holder) findNoRoom(c *Call, a *ask, n *count) {
	hasSharingRange := n.total > 0 // no count knows what that will absorb
	a.mayFit, c.countedAmong = n.admitted > 0 && (n.refusal == nil || hasSharingRange), c.txn.callSet()
	a.mustAbsorb = n.byEnds && n.refusal != nil
	switch {
	case !c.keepsRoom:
		if a.basis = counted; n.admitted > 0 {
			a.within = wire.Room_NONE_LEFT // it may only ask again for what is held
		}
		c.uncounted--
	case a.mayFit:
		a.basis = undecided
	default:
		h.turnDown(c, n.refusal)
	}
}

// totalFor returns what a count that has ended lets a say.
func (n *count) totalFor(a *ask) int {
	if a.tally == nil || n.added <= 0 && a.shape != wire.Shape_RANGE {
		return 0 // to ask again for what is held changes nothing, even if the limit has been lowered
	}
	return n.total
}

// endTurn returns the calls that were being counted, which are ready for the next turn, and how many others are admitted now.
func (h *Holder) endTurn(r *recount) (calls []*Call, admitted int) {
	for c, a := range r.asks {
		if a.basis == counting {
			a.basis, calls = ready, append(calls, c)
		} else if a.isAdmitted() {
			admitted++
		}
	}
	r.count = count{}
	h.nextTurn(r)
	return calls, admitted
}

// leaveCounts passes on the turns of a call that fails.
func (h *Holder) leaveCounts(c *Call) {
	for i := 0; c.uncounted > 0 && i < len(c.asks); i++ {
		if r := c.txn.recounts[c.asks[i].table]; r != nil && r.counter == c {
			h.endTurn(r)
		}
	}
}
