package holder

import (
	"rowlock/internal/keyspace"
	"rowlock/internal/wire"
)

// A sharded table's exact limit holds for the sum over its shards, which only the client knows. Each request says
// how many entries the transaction may come to retain elsewhere, taking every key that is not granted yet for a
// new one. So a call that does not fit is refused by its first shard, before anything has changed. Only then
// is it worth asking each shard how many of the keys really are new, and trying once more.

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

// reserve notes what c may yet be granted through r, and returns what that shard must leave room for.
func (c *Call) reserve(r *request) (elsewhere int) {
	r.reserve = tally{table: c.table}
	for _, p := range c.parts[c.firstPart():] {
		r.reserve.keys += p.missing
		if p.shard != c.parts[c.next].shard && c.op == wire.Op_LOCK {
			elsewhere += p.missing
		}
	}
	if c.op == wire.Op_LOCK_AVAILABLE {
		r.reserve.keys = min(r.reserve.keys, c.limit-len(c.Picked))
	}
	for _, st := range c.txn.stakes {
		if st != r.stake {
			elsewhere += st.entries[c.table]
		}
		for _, o := range st.requests {
			if o != r && o.reserve.table == c.table {
				elsewhere += o.reserve.keys
			}
		}
	}
	return elsewhere
}

// startCounting reports whether a call that was over the limit may fit after all.
func (c *Call) startCounting() bool {
	if c.op != wire.Op_LOCK || !c.table.IsSharded() || c.count != guessing || c.Fences != nil {
		return false
	}
	for _, st := range c.txn.stakes {
		if st.entries[c.table] > 0 {
			c.count, c.next = counting, 0
			return true
		}
	}
	return false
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
