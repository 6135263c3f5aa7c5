package holder

import (
	"rowlock/internal/keyspace"
	"rowlock/internal/wire"
)

// A sharded table's exact limit holds for the sum over its shards, which only the client knows. So a call tells its
// first shard the most that the transaction can come to retain, taking every key of every call that is out for a new
// one. If that is over the limit, the call is refused before anything has changed. Only then is it worth asking each
// shard how many of its keys really are new, and trying once more. A call that has passed its first shard is not
// refused later, since all that came after it have left it room.
//
// LockAvailable cannot know how many keys it will get, so each of its shards decides for itself.

type countState uint8

const (
	guessing countState = iota
	counting
	counted
)

type tally struct {
	table keyspace.Table
	keys  int
}

// reserve notes what c may yet be granted through r and its later parts.
func (c *Call) reserve(r *request) {
	r.reserve = tally{table: c.table}
	for _, p := range c.parts[c.firstPart():] {
		r.reserve.keys += p.missing
	}
	if c.op == wire.Op_LOCK_AVAILABLE {
		r.reserve.keys = min(r.reserve.keys, c.limit-len(c.Picked))
	}
}

// admit reserves room for a lock request. If it is the call's first, and may add a key, the owner is to check the sum.
func (c *Call) admit(r *request) {
	if c.reserve(r); c.firstPart() == 0 && r.reserve.keys > 0 {
		r.total = r.reserve.keys + r.elsewhere() + r.stake.entries[c.table]
	}
}

// elsewhere returns what the transaction retains in other shards, and what its other calls may add in any.
func (r *request) elsewhere() (entries int) {
	table := r.call.table
	for _, st := range r.stake.txn.stakes {
		if st != r.stake {
			entries += st.entries[table]
		}
		for _, o := range st.requests {
			if o != r && o.reserve.table == table {
				entries += o.reserve.keys
			}
		}
	}
	return entries
}

// startCounting reports whether a call that was over the limit may fit after all.
func (c *Call) startCounting() bool {
	if c.op != wire.Op_LOCK || !c.table.IsSharded() || c.count != guessing || c.Fences != nil {
		return false
	}
	c.count, c.next = counting, 0
	return true
}

// forgetCount is for a call that outlives a rollback, which may free keys that it found already held.
func (c *Call) forgetCount() {
	if c.count == guessing {
		return
	}
	for i := range c.parts {
		c.parts[i].missing = c.parts[i].keys
	}
	if r := c.requests[0]; r.op == wire.Op_LOCK {
		c.reserve(r)
	}
}

// noteEntries returns the transaction's entries in table over all shards.
func (st *stake) noteEntries(table keyspace.Table, entries int) (total int) {
	if st.entries == nil {
		st.entries = map[keyspace.Table]int{}
	}
	st.entries[table] = entries
	for _, o := range st.txn.stakes {
		total += o.entries[table]
	}
	return total
}

func (st *stake) setEntries(retained []*wire.Retained) {
	clear(st.entries)
	for _, r := range retained {
		if table := keyspace.Table(r.Table); table.IsSharded() {
			st.noteEntries(table, int(r.Entries))
		}
	}
}
