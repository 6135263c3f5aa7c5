package holder

import (
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A sharded table's exact limit holds for the sum over its shards, which only the client knows. A call is admitted
// if its keys fit together with what the transaction holds and what its earlier calls may yet be granted. Then the
// last call admitted has vouched for all of them, and a call that has passed its first shard is not refused later.
//
// So a call tells its first shard a guess at that sum, which takes every key of every call that is out for a new
// one. Only if the guess is refused is the true sum worth finding (see census), and the call tries once more.
//
// LockAvailable cannot know how many keys it will get, so each of its parts is admitted by itself.

type tally struct {
	table keyspace.Table
	keys  int
}

// callsIfSharded returns the calls among which to look for scouts or a census. A transaction that keeps to whole tables,
// or has ended, can have thousands, and then no step goes through them.
func (t *Txn) callsIfSharded() []*Call {
	if !t.sharded || t.err != nil {
		return nil
	}
	return t.calls
}

// mostToCome returns how many keys c may yet be granted.
func (c *Call) mostToCome() (keys int) {
	for _, p := range c.parts[c.firstPart():] {
		keys += p.keys
	}
	if c.op == wire.Op_LOCK_AVAILABLE {
		return min(keys, c.limit-len(c.Picked))
	}
	return keys
}

// admit reserves room for r and its call's later parts, and notes the sum for the owner to check.
func (r *request) admit() {
	c := r.call
	r.reserve = tally{c.table, c.mostToCome()}
	switch {
	case c.census != nil:
		r.total, r.counted, c.census = c.census.total, true, nil
	case c.op == wire.Op_LOCK && c.next == 0:
		r.total = r.reserve.keys + r.elsewhere() + r.stake.entries[c.table]
	}
}

// fillInSums is for a request about to leave. LockAvailable's owner adds the keys that it picks.
func (r *request) fillInSums(out *wire.Request) {
	if r.op != wire.Op_LOCK_AVAILABLE {
		out.Total = uint32(r.total)
		return
	}
	// Sent again, it may itself have added to what the owner counts, so no total can be trusted.
	if r.counted = r.counted && !r.sent; r.counted {
		out.Elsewhere, out.Total = uint32(r.total), uint32(r.total)
	} else if out.Elsewhere = uint32(r.elsewhere()); !r.sent {
		out.Total = out.Elsewhere + uint32(r.stake.entries[r.call.table])
	}
}

// elsewhere returns what the transaction retains in other shards, and the most that its other calls may add in any.
func (r *request) elsewhere() (entries int) {
	t, table := r.stake.txn, r.call.table
	for _, st := range t.stakes {
		if st != r.stake {
			entries += st.entries[table]
		}
		for _, o := range st.requests {
			if o != r && o.reserve.table == table {
				entries += o.reserve.keys
			}
		}
	}
	for _, o := range t.calls {
		if o.census != nil && o.table == table {
			entries += o.mostToCome()
		}
	}
	return entries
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

// updateEntries takes in an answer about one table. It has no figure if the owner has no record of the transaction.
func (st *stake) updateEntries(table keyspace.Table, retained []*wire.Retained) {
	delete(st.entries, table)
	st.addEntries(retained)
}

func (st *stake) setEntries(retained []*wire.Retained) {
	clear(st.entries)
	st.addEntries(retained)
}

func (st *stake) addEntries(retained []*wire.Retained) {
	for _, r := range retained {
		if table := keyspace.Table(r.Table); table.IsSharded() {
			st.noteEntries(table, int(r.Entries))
		}
	}
}
