package holder

import (
	"cmp"
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A recount counts the distinct keys of a sharded table that a transaction would retain if a call and all earlier
// ones were granted. It asks each shard concerned for its entries, and how many of those calls' keys are not among
// them. A grant in the meantime moves a key from one figure to the other, and leaves their sum as it was.
//
// Later calls need no room in it: each was admitted by a guess that counted this call, or awaits its own recount.
// A call that will be refused must take no room either, so a recount starts only when the earlier ones are over.
//
// No probe sees a call while it is being counted, so that must not take long. All shards are asked at once, and one count
// is made for as many calls as await theirs: if all of them fit, each does. If not, it is made again for half as many.
type recount struct {
	table   keyspace.Table
	limit   int  // as the refusal gave it
	most    int  // calls that it may be made for
	exact   bool // its call has been refused on a count that was only a bound, and needs one of its own
	running bool // else it awaits its turn, and its call asks for nothing
	count
}

// A count is one attempt at a recount.
type count struct {
	calls int    // that it is made for
	upTo  uint64 // the serial of the last of those
	stale bool   // keys may have been freed meanwhile, so it may be too high
	split bool   // a shard has had several questions
	torn  bool   // and its entries have changed between them, so it may be too low

	keys   merge // those not yet asked about
	unsure []int // other shards, whose entries the client cannot vouch for

	// A key costs nothing under a table lock that does for all the calls: for the strongest mode, and from the earliest level.
	mode  keyspace.Mode
	level uint32

	out     int         // questions that have yet to be answered
	entries map[int]int // by shard, as its first answer gave them
	missing int
	ranges  int // the entries of table locks
	total   int
}

// overLimit handles a refusal of r for the exact limit. If what was refused was only a guess, its call tries again.
func (h *Holder) overLimit(r *request, reply *wire.Reply) {
	c, a, t := r.call, r.part.ask, r.branch.txn
	if a.table.IsSharded() {
		t.outdateRecounts(a.table)
	}
	final := !a.table.IsSharded() || a.sum.counted || c.cannotFit(a, int(reply.Entries))
	h.dropRefused(r)
	if final {
		h.fail(c, failure(a.table, reply))
		return
	}
	h.giveBackAll(c)
	if c.op == wire.Op_LOCK_AVAILABLE && c.seenFree == 0 {
		c.planRound(len(h.shards), true) // only the keys that it can have count
		h.proceed(c)
	} else {
		c.recount = &recount{table: a.table, limit: int(reply.Entries), most: maxParts, exact: a.sum.bounded}
		h.startRecount(t)
	}
}

// cannotFit reports whether the keys of an ask pass the limit by themselves, so that no count could help it.
// If the limit has been lowered the transaction may have them all already, but not if they are more than all else in the guess.
func (c *Call) cannotFit(a *ask, limit int) bool {
	return c.op == wire.Op_LOCK && a.keys > limit && a.keys > a.sum.total-a.keys && !c.holdsAll(a)
}

// outdateRecounts follows when keys of a table, or a call for some, have been given up.
func (t *Txn) outdateRecounts(table keyspace.Table) {
	for _, c := range t.callsIfSharded() {
		if c.recount != nil && c.recount.table == table {
			c.recount.stale = true
		}
	}
}

// outdateAllRecounts is for a rollback, which does not say what it frees.
func (t *Txn) outdateAllRecounts() {
	for _, c := range t.callsIfSharded() {
		if c.recount != nil {
			c.recount.stale = true
		}
	}
}

// startRecount starts those whose turn has come.
func (h *Holder) startRecount(t *Txn) {
	// Once a recount has to wait, so do all later ones of its table. To find that out for each would make this step quadratic.
	var waiting []keyspace.Table
	// Starting one can finish calls.
	for i := 0; i < len(t.callsIfSharded()); i++ {
		switch c := t.calls[i]; {
		case c.recount == nil || c.recount.running || slices.Contains(waiting, c.recount.table):
		case slices.ContainsFunc(c.earlier(), func(o *Call) bool { return o.undecided(c.recount.table) }):
			waiting = append(waiting, c.recount.table)
			h.watch(t)
		default:
			waiting = nil
			c.recount.running, c.recount.count = true, count{entries: map[int]int{}}
			h.planRecount(c)
			h.askQuestions(c)
		}
	}
}

// earlier returns the calls on the table of c's recount that began before it and are still out.
func (c *Call) earlier() []*Call {
	calls := slices.Clone(c.txn.calls[:slices.Index(c.txn.calls, c)])
	return slices.DeleteFunc(calls, func(o *Call) bool { return o.mostIn(c.recount.table) == 0 && !o.mayAddRange(c.recount.table) })
}

// undecided reports whether it is too soon to say what room c needs in a table. That never takes a wait for a lock.
// If a request that has left is refused, a recount hears so before the answer to its own question to that shard.
func (c *Call) undecided(table keyspace.Table) bool {
	sent := slices.ContainsFunc(c.asks, func(a ask) bool { return a.table == table && a.sum.sent })
	return c.recount != nil || c.op == wire.Op_LOCK_AVAILABLE || !sent
}

// mayShareCount reports whether c can do with a count that is made for others too.
func (c *Call) mayShareCount() bool { return !c.recount.exact && c.op == wire.Op_LOCK }

// sharesCount is that for a call that awaits its turn in the table. Its own count may have begun before an earlier call was refused.
func (c *Call) sharesCount(table keyspace.Table) bool {
	return c.recount != nil && c.recount.table == table && !c.recount.running && c.mayShareCount()
}

// countedCalls chooses the calls that the count of c is made for. It returns those, and all earlier ones that take room.
func (c *Call) countedCalls() []*Call {
	n, calls, parts := c.recount, append(c.earlier(), c), len(c.parts)
	n.calls, n.upTo = 1, c.serial
	if !c.mayShareCount() {
		return calls
	}
	last := len(calls)
	for _, o := range c.txn.calls[slices.Index(c.txn.calls, c)+1:] {
		if o.mostIn(n.table) == 0 && !o.mayAddRange(n.table) {
			continue
		}
		// They all go on in one step, which is no longer than that of the widest call.
		full := n.calls == n.most || parts+len(o.parts) > maxParts
		if full || o.undecided(n.table) && !o.sharesCount(n.table) {
			break
		}
		calls = append(calls, o)
		if o.recount != nil {
			n.calls, n.upTo, parts, last = n.calls+1, o.serial, parts+len(o.parts), len(calls)
		}
	}
	return calls[:last]
}

func (h *Holder) planRecount(c *Call) {
	n, calls := c.recount, c.countedCalls()
	n.ranges, n.mode, n.level = c.txn.rangeEntries(calls)[n.table], keyspace.KeyShare, c.level
	for _, o := range calls {
		if o.op == wire.Op_LOCK_RANGE {
			continue
		}
		n.keys.add(o, n.table)
		for i := range o.asks {
			if a := &o.asks[i]; a.table == n.table {
				n.mode, n.level = max(n.mode, a.mode), min(n.level, o.level)
			}
		}
	}
	unsure := func(r *request) bool { return r.op == wire.Op_ROLLBACK || r.reserve.table == n.table }
	for _, br := range c.txn.branches {
		switch shard := int(br.shard.number); {
		case n.keys.visits(shard):
		case slices.ContainsFunc(br.requests, unsure):
			n.unsure = append(n.unsure, shard)
		default:
			n.total += br.entries[n.table]
		}
	}
}

// pose packs the next question and returns whom to ask, unless all have been asked.
func (n *count) pose() (shard int, question []byte, ok bool) {
	var keys []keyspace.Key
	switch {
	case len(n.keys) > 0:
		shard, keys = n.keys.take()
	case len(n.unsure) > 0:
		shard, n.unsure = n.unsure[0], n.unsure[1:]
	default:
		return 0, nil, false
	}
	return shard, keyspace.Pack(nil, keys), true
}

// A step poses questions until it has packed bytesAtOnce, and each answer leads to another such step. So the number that is out
// grows with each round trip, up to one for each shard that a cluster can have.
const questionsAtOnce, bytesAtOnce = keyspace.MaxShards, 8 * wire.MaxKeyBytes

// askQuestions asks the next shards, or else ends the count of c.
func (h *Holder) askQuestions(c *Call) {
	n := c.recount
	for bytes := 0; n.out < questionsAtOnce && bytes < bytesAtOnce; {
		shard, question, ok := n.pose()
		if !ok {
			break
		}
		r := h.newRequestOf(c, shard, wire.Op_COUNT)
		if r == nil {
			return
		}
		r.keys, n.out, bytes = question, n.out+1, bytes+len(question)
		h.askFor(r)
	}
	if n.out == 0 {
		h.endCount(c)
	}
}

func (h *Holder) counted(r *request, reply *wire.Reply) {
	c, n, shard := r.call, r.call.recount, int(r.branch.shard.number)
	r.branch.updateEntries(n.table, reply.Retained)
	entries := r.branch.entries[n.table]
	if first, asked := n.entries[shard]; asked {
		n.split, n.torn = true, n.torn || entries != first
	} else {
		n.entries[shard], n.total = entries, n.total+entries
	}
	n.missing, n.out = n.missing+int(reply.Entries), n.out-1
	h.askQuestions(c)
}

// endCount lets the calls try again with the sum, or has it counted again. A sum that may be too high will do if it fits.
func (h *Holder) endCount(c *Call) {
	t, n := c.txn, c.recount
	n.total += n.missing + n.ranges
	if n.missing == 0 && (c.op != wire.Op_LOCK_RANGE || n.ranges == 0) {
		n.total = 0 // the calls need no room of their own
	}
	// Between two questions to one shard, what is freed can hide what is granted.
	mayBeLow := n.torn || n.split && n.stale
	switch n.running = false; {
	case mayBeLow:
	case n.calls == 1 && !n.stale:
		h.tryAgain(c, sum{total: n.total, known: true, counted: true})
	case n.total <= n.limit && !n.exact:
		h.tryAgain(c, sum{total: n.total, known: true, bounded: true})
	default:
		n.most = max(n.calls/2, 1)
	}
	h.startRecount(t)
}

// tryAgain gives the sum to the calls that the count of c was made for, and has them ask.
func (h *Holder) tryAgain(c *Call, total sum) {
	t, n := c.txn, c.recount
	var serials []uint64
	for _, o := range t.calls[slices.Index(t.calls, c):] {
		if o != c && (o.serial > n.upTo || !o.sharesCount(n.table)) {
			continue
		}
		for i := range o.asks {
			if a := &o.asks[i]; a.table == n.table {
				a.sum = total
			}
		}
		o.recount, serials = nil, append(serials, o.serial)
	}
	for _, serial := range serials { // one that goes on can finish others
		if i, found := slices.BinarySearchFunc(t.calls, serial, func(o *Call, serial uint64) int { return cmp.Compare(o.serial, serial) }); found {
			h.proceed(t.calls[i])
		}
	}
}
