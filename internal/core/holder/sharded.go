package holder

import (
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A sharded table's exact limit holds for the sum over its shards, which only the client knows. A call is admitted
// if its keys fit together with what the transaction holds and what its earlier calls may yet be granted. Then the
// last call admitted has vouched for all of them, and a call that an owner has let wait is not refused later.
//
// So every part carries a guess at that sum, which takes every key of every call that is out for a new one.
// Only if the guess is refused is the true sum worth finding (see recount), and the call tries once more.
//
// LockAvailable cannot know how many keys it will get, so each of its rounds is admitted by itself.
//
// LockTable leaves a range in every shard, and counts as one range. The bound has room for one beside the limit,
// and each further one, such as an upgrade, takes two entries of the sum.

// A tableLock is a LockTable that has been granted, and not rolled back.
type tableLock struct {
	table keyspace.Table
	mode  keyspace.Mode
	level uint32
}

// locksAnew reports whether c is a LockTable on a sharded table that adds a range there, unless it fails.
func (c *Call) locksAnew(table keyspace.Table) bool {
	return c.op == wire.Op_LOCK_RANGE && c.asks[0].table == table && !c.repeats && c.failure == nil
}

// mayAddRange is locksAnew for a call that has yet to be granted.
func (c *Call) mayAddRange(table keyspace.Table) bool { return c.pending > 0 && c.locksAnew(table) }

// holdsAll reports whether the transaction of c has a table lock that does for a.
func (c *Call) holdsAll(a *ask) bool {
	return slices.ContainsFunc(c.txn.tableLocks, func(l tableLock) bool { return l.table == a.table && l.mode >= a.mode && l.level <= c.level })
}

// rangeEntries returns what the table locks of t would add to each table's sum, if those of calls that are admitted were granted.
func (t *Txn) rangeEntries(calls []*Call) (entries map[keyspace.Table]int) {
	add := func(table keyspace.Table) {
		if entries == nil {
			entries = map[keyspace.Table]int{}
		}
		if n, again := entries[table]; again {
			entries[table] = n + 2
		} else {
			entries[table] = 0
		}
	}
	for _, l := range t.tableLocks {
		add(l.table)
	}
	for _, c := range calls {
		if c.admitted && c.op == wire.Op_LOCK_RANGE && c.mayAddRange(c.asks[0].table) {
			add(c.asks[0].table)
		}
	}
	return entries
}

type tally struct {
	table keyspace.Table
	keys  int
}

// A sum is what the owners of an ask check against the limit.
type sum struct {
	total   int
	known   bool
	counted bool // total is from a recount, and no guess
	bounded bool // total is from a recount, but may be too high
	sent    bool
}

// callsIfSharded returns the calls among which to look for a recount. A transaction that keeps to whole tables,
// or has ended, can have thousands, and then no step goes through them.
func (t *Txn) callsIfSharded() []*Call {
	if !t.sharded || t.err != nil {
		return nil
	}
	return t.calls
}

// mostFor returns how many keys c may yet be granted for one of its asks.
func (c *Call) mostFor(a *ask) int {
	switch {
	case c.pending == 0 || c.failure != nil:
	case c.op == wire.Op_LOCK_AVAILABLE:
		return min(len(c.candidates), c.missing())
	case c.op == wire.Op_LOCK:
		return a.keys
	}
	return 0
}

// mostIn is that for all its asks of a table.
func (c *Call) mostIn(table keyspace.Table) (keys int) {
	for i := range c.asks {
		if a := &c.asks[i]; a.table == table {
			keys += c.mostFor(a)
		}
	}
	return keys
}

// admit reserves room for c, and notes the sums that it has not got yet.
func (c *Call) admit() {
	if !c.admitted {
		c.admitted, c.repeats = true, c.op == wire.Op_LOCK_RANGE && c.holdsAll(&c.asks[0])
	}
	if !c.txn.sharded || c.peeking {
		return
	}
	guesses := map[keyspace.Table]int{}
	for i := range c.asks {
		if a := &c.asks[i]; a.table.IsSharded() && !a.sum.known && c.needsRoom(a) {
			guesses[a.table] = 0
		}
	}
	if len(guesses) == 0 {
		return
	}
	c.txn.guess(guesses)
	for i := range c.asks {
		a := &c.asks[i]
		if total, guessed := guesses[a.table]; guessed && !a.sum.known {
			a.sum = sum{total: total, known: true}
		}
	}
}

func (c *Call) needsRoom(a *ask) bool {
	return c.mostFor(a) > 0 || c.mayAddRange(a.table) && c.txn.rangeEntries(c.txn.calls)[a.table] > 0
}

// guess fills in, for each of the tables, the most that t can come to retain there by what it has asked so far.
// It takes one pass for them all, since a transaction can have many calls out, each for many tables.
func (t *Txn) guess(tables map[keyspace.Table]int) {
	ranges := t.rangeEntries(t.calls)
	for table := range tables {
		tables[table] = t.entries(table) + t.withdrawing[table] + ranges[table]
	}
	for _, c := range t.calls {
		for i := 0; c.admitted && i < len(c.asks); i++ {
			a := &c.asks[i]
			if total, wanted := tables[a.table]; wanted {
				tables[a.table] = total + c.mostFor(a)
			}
		}
	}
}

// countWithdrawal adds the keys of r to those that are being withdrawn, or with a sign of -1 takes them off.
func (r *request) countWithdrawal(sign int) {
	t := r.branch.txn
	if r.op != wire.Op_WITHDRAW || r.reserve.keys == 0 {
		return
	}
	if t.withdrawing == nil {
		t.withdrawing = map[keyspace.Table]int{}
	}
	t.withdrawing[r.reserve.table] += sign * r.reserve.keys
}

// entries returns what t retains in a table over all shards, as they last said.
func (t *Txn) entries(table keyspace.Table) (total int) {
	for _, br := range t.branches {
		total += br.entries[table]
	}
	return total
}

func (br *branch) noteEntries(table keyspace.Table, entries int) {
	if br.entries == nil {
		br.entries = map[keyspace.Table]int{}
	}
	br.entries[table] = entries
}

// updateEntries takes in an answer about one table. It has no figure if the owner has no record of the transaction.
func (br *branch) updateEntries(table keyspace.Table, retained []*wire.Retained) {
	delete(br.entries, table)
	br.addEntries(retained)
}

func (br *branch) setEntries(retained []*wire.Retained) {
	clear(br.entries)
	br.addEntries(retained)
}

func (br *branch) addEntries(retained []*wire.Retained) {
	for _, r := range retained {
		if table := keyspace.Table(r.Table); table.IsSharded() {
			br.noteEntries(table, int(r.Entries))
		}
	}
}
