package holder

import (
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
type recount struct {
	table   keyspace.Table
	running bool // else it awaits its turn, and its call asks for nothing
	spoilt  bool // what it has counted so far may no longer be true

	keys   merge // those not yet asked about
	unsure []int // other shards, whose entries the client cannot vouch for

	// A key costs nothing under a table lock that does for all the calls: for the strongest mode, and from the earliest level.
	mode  keyspace.Mode
	level uint32

	question []byte // the packed keys that are out
	shard    int    // where the last answer came from, or -1
	entries  int    // as that gave them
	missing  int
	ranges   int // the entries of table locks
	total    int
}

// overLimit handles a refusal of r for the exact limit. If what was refused was only a guess, its call tries again.
func (h *Holder) overLimit(r *request, reply *wire.Reply) {
	c, a, t := r.call, r.part.ask, r.branch.txn
	if a.table.IsSharded() {
		t.spoilRecounts()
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
		c.recount = &recount{table: a.table}
		h.startRecount(t)
	}
}

// cannotFit reports whether the keys of an ask pass the limit by themselves, so that no count could help it.
// If the limit has been lowered the transaction may have them all already, but not if they are more than all else in the guess.
func (c *Call) cannotFit(a *ask, limit int) bool {
	return c.op == wire.Op_LOCK && a.keys > limit && a.keys > a.sum.total-a.keys && !c.holdsAll(a)
}

func (t *Txn) spoilRecounts() {
	for _, c := range t.callsIfSharded() {
		if c.recount != nil {
			c.recount.spoilt = true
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
			*c.recount = recount{table: c.recount.table, running: true, shard: -1}
			h.planRecount(c)
			h.nextQuestion(c)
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

func (h *Holder) planRecount(c *Call) {
	n, calls := c.recount, append(c.earlier(), c)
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

// pose packs the next question and returns whom to ask, unless all have been answered.
func (n *recount) pose() (shard int, ok bool) {
	var keys []keyspace.Key
	switch {
	case len(n.keys) > 0:
		shard, keys = n.keys.take()
	case len(n.unsure) > 0:
		shard, n.unsure = n.unsure[0], n.unsure[1:]
	default:
		return 0, false
	}
	n.question = keyspace.Pack(nil, keys)
	return shard, true
}

// nextQuestion asks the next shard, or else lets c try again with the true sum.
func (h *Holder) nextQuestion(c *Call) {
	t, n := c.txn, c.recount
	if shard, ok := n.pose(); ok {
		if r := h.newRequestOf(c, shard, wire.Op_COUNT); r != nil {
			h.askFor(r)
		}
		return
	}
	n.total += n.missing + n.ranges
	if n.missing == 0 && (c.op != wire.Op_LOCK_RANGE || n.ranges == 0) {
		n.total = 0 // the call needs no room of its own
	}
	for i := range c.asks {
		if a := &c.asks[i]; a.table == n.table {
			a.sum = sum{total: n.total, known: true, counted: true}
		}
	}
	c.recount = nil
	h.proceed(c)
	h.startRecount(t)
}

func (h *Holder) counted(r *request, reply *wire.Reply) {
	c, n, shard := r.call, r.call.recount, int(r.branch.shard.number)
	r.branch.updateEntries(n.table, reply.Retained)
	if entries := r.branch.entries[n.table]; shard != n.shard {
		n.shard, n.entries, n.total = shard, entries, n.total+entries
	} else if entries != n.entries {
		n.spoilt = true // a grant came between two questions to one shard
	}
	n.missing += int(reply.Entries)
	if n.spoilt {
		n.running = false
		h.startRecount(c.txn)
	} else {
		h.nextQuestion(c)
	}
}
