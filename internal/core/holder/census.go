package holder

import (
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A census counts the distinct keys of a sharded table that a transaction would retain if a call and all earlier
// ones were granted. It asks each shard concerned for its entries, and how many of those calls' keys are not among
// them. A grant in the meantime moves a key from one figure to the other, and leaves their sum as it was.
//
// Later calls need no room in it: each was admitted by a guess that counted this call, or awaits its own census.
// A call that will be refused must take no room either, so a census starts only when the earlier ones are over.
type census struct {
	limit   int  // as the refusal gave it
	running bool // else it awaits its turn, and its call has no request out
	spoilt  bool // what it has counted so far may no longer be true

	keys     merge                 // those not yet asked about
	unsure   []int                 // other shards, whose entries the client cannot vouch for
	promised map[keyspace.Key]bool // for LockAvailable: the earlier calls' keys

	question []byte // the packed keys that are out
	shard    int    // where the last answer came from, or -1
	entries  int    // as that gave them
	missing  int
	total    int
}

// overLimit follows a refusal of r for the exact limit, and reports whether its call may fit after all.
func (h *Holder) overLimit(r *request, limit int) bool {
	c, t := r.call, r.stake.txn
	if !c.table.IsSharded() {
		return false
	}
	t.spoilCensuses()
	if r.counted || c.op == wire.Op_LOCK && c.firstPart() > 0 || r.cannotFit(limit) {
		return false
	}
	c.census, c.next = &census{limit: limit}, c.firstPart()
	h.startCensus(t)
	return true
}

// cannotFit reports whether the keys of a call pass the limit by themselves, so that no count could help it.
// If the limit has been lowered the transaction may have them all already, but not if they are more than all else in the guess.
func (r *request) cannotFit(limit int) bool {
	own := r.reserve.keys
	return r.op == wire.Op_LOCK && own > limit && own > r.total-own
}

func (t *Txn) spoilCensuses() {
	for _, c := range t.callsIfSharded() {
		if c.census != nil {
			c.census.spoilt = true
		}
	}
}

// startCensus starts those whose turn has come.
func (h *Holder) startCensus(t *Txn) {
	// Starting one can finish calls.
	for i := 0; i < len(t.callsIfSharded()); i++ {
		switch c := t.calls[i]; {
		case c.census == nil || c.census.running:
		case slices.ContainsFunc(c.earlier(), (*Call).undecided):
			h.watch(t)
		default:
			*c.census = census{limit: c.census.limit, running: true, shard: -1}
			h.planCensus(c)
			h.nextQuestion(c)
		}
	}
}

// earlier returns the calls on c's table that began before it and are still out.
func (c *Call) earlier() []*Call {
	calls := slices.Clone(c.txn.calls[:slices.Index(c.txn.calls, c)])
	return slices.DeleteFunc(calls, func(o *Call) bool { return o.table != c.table })
}

// undecided reports whether it is too soon to say what room c needs. That never takes a wait for a lock.
// If a request that has left is refused, a census hears so before the answer to its own question to that shard.
func (c *Call) undecided() bool {
	return c.census != nil || c.op == wire.Op_LOCK_AVAILABLE || len(c.requests) == 0 || !c.requests[0].sent
}

func (h *Holder) planCensus(c *Call) {
	n := c.census
	for _, o := range c.earlier() {
		n.keys.add(o)
	}
	if c.op == wire.Op_LOCK {
		n.keys.add(c)
	} else {
		n.promised = map[keyspace.Key]bool{}
	}
	unsure := func(r *request) bool { return r.op == wire.Op_ROLLBACK || r.reserve.table == c.table }
	for _, st := range c.txn.stakes {
		switch shard := int(st.shard.number); {
		case n.keys.visits(shard):
		case slices.ContainsFunc(st.requests, unsure):
			n.unsure = append(n.unsure, shard)
		default:
			n.total += st.entries[c.table]
		}
	}
}

// pose packs the next question and returns whom to ask, unless all have been answered.
func (n *census) pose() (shard int, ok bool) {
	var keys []keyspace.Key
	switch {
	case len(n.keys) > 0:
		shard, keys = n.keys.take()
	case len(n.unsure) > 0:
		shard, n.unsure = n.unsure[0], n.unsure[1:]
	default:
		return 0, false
	}
	if n.promised != nil {
		for _, k := range keys {
			n.promised[k] = true
		}
	}
	n.question = keyspace.Pack(nil, keys)
	return shard, true
}

// nextQuestion asks the next shard, or else lets c try again with the true sum.
func (h *Holder) nextQuestion(c *Call) {
	t, n := c.txn, c.census
	if shard, ok := n.pose(); ok {
		h.askShard(c, shard, wire.Op_COUNT)
		return
	}
	n.total += n.missing
	if c.op == wire.Op_LOCK && n.missing == 0 || c.op == wire.Op_LOCK_AVAILABLE && c.cutAtPromise(len(h.shards)) && n.total <= n.limit {
		n.total = 0 // the call needs no room of its own
	}
	h.nextPart(c)
	h.startCensus(t)
}

func (h *Holder) counted(r *request, reply *wire.Reply) {
	c, n, shard := r.call, r.call.census, int(r.stake.shard.number)
	r.stake.updateEntries(c.table, reply.Retained)
	if entries := r.stake.entries[c.table]; shard != n.shard {
		n.shard, n.entries, n.total = shard, entries, n.total+entries
	} else if entries != n.entries {
		n.spoilt = true // a grant came between two questions to one shard
	}
	if n.missing += int(reply.Entries); n.spoilt {
		n.running = false
		h.startCensus(c.txn)
	} else {
		h.nextQuestion(c)
	}
}

// cutAtPromise is for LockAvailable, whose owner would take a candidate for new although an earlier call has room
// for it. It makes the next part hold only such promised candidates or none, and reports which.
func (c *Call) cutAtPromise(shards int) (promised bool) {
	named := c.census.promised
	promised = named[c.keys[0]]
	if n := slices.IndexFunc(c.keys, func(k keyspace.Key) bool { return named[k] != promised }); n >= 0 {
		c.packed, c.parts, c.next = nil, nil, 0
		c.pack(shards, c.keys[:n])
		c.pack(shards, c.keys[n:])
	}
	return promised
}
