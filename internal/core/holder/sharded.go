package holder

import (
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A sharded table's exact limit holds for the sum over its shards, which only the client knows. So every part carries a bound on
// that sum: what the transaction retains, and all that its open calls may yet be granted. See admit.go.
//
// A range has a part in every shard, each with the same bounds. It counts as two keys of the table's first shard, the one that
// Table.Shard names, and as nothing in the others. So the sum has it once, and its room is kept and given back as that of keys is.
//
// LockTable is the way out for a transaction at its limit, so the limit has room for one beside it. Each further one, such as
// an upgrade, takes two entries. No owner counts those.

// A tally is what a transaction has of one sharded table.
type tally struct {
	entries     int // as its owners last said
	reserved    int // the keys of parts that may yet be granted
	withdrawing int // and of those that may be before their UNDO arrives
	locks       []tableLock
	limit       int      // as the latest refusal or count gave it
	hadRange    bool     // so the entries may include keys that an owner would absorb at its next request
	inherited   []uint64 // the calls of an earlier client whose ranges an Attach has found in every shard
}

// A tableLock is a LockTable that is open or has succeeded.
type tableLock struct {
	call      uint64
	mode      keyspace.Mode
	savepoint Savepoint // the latest before it
}

// beside is what counts apart from the keys that are held or asked for.
func (y *tally) beside() int { return y.withdrawing + 2*max(len(y.locks)-1, 0) }

func (y *tally) most() int { return y.entries + y.reserved + y.beside() }

// retained is a branch's share of a tally's entries.
type retained struct {
	tally   *tally
	entries int
	found   *wire.Retained // by an Attach that is under way
}

func (br *branch) shareOf(y *tally) *retained {
	i := slices.IndexFunc(br.retained, func(r retained) bool { return r.tally == y })
	if i < 0 {
		i, br.retained = len(br.retained), append(br.retained, retained{tally: y})
	}
	return &br.retained[i]
}

// retain does nothing for a whole table, which has no tally.
func (br *branch) retain(y *tally, entries int) {
	if y != nil {
		share := br.shareOf(y)
		y.entries, share.entries = y.entries+entries-share.entries, entries
	}
}

// reserve adds the keys of p to its tally, or with a sign of -1 takes them off. Once it is held, its owner has counted them.
func (p *part) reserve(sign int) {
	if y := p.ask.tally; y != nil && p.state != held {
		y.reserved += sign * p.keys
	}
}

func (c *Call) unreserve() {
	for i := range c.parts {
		c.parts[i].reserve(-1)
	}
}

func (t *Txn) addWithdrawing(table keyspace.Table, keys int) {
	if keys != 0 {
		t.tallies[table].withdrawing += keys
	}
}

func (t *Txn) tallyOf(table keyspace.Table) *tally {
	if t.tallies == nil {
		t.tallies = map[keyspace.Table]*tally{}
	}
	if t.tallies[table] == nil {
		t.tallies[table] = new(tally)
	}
	return t.tallies[table]
}

func (c *Call) admitTableLock(a *ask) {
	y, floor := a.tally, c.txn.locking.First().first
	a.total = 0
	if slices.ContainsFunc(y.locks, func(l tableLock) bool { return l.call < floor && l.mode.Covers(a.mode) }) {
		return
	}
	if y.locks = append(y.locks, tableLock{c.first, a.mode, c.savepoint}); len(y.locks) > 1 {
		a.total = y.most()
	}
}

// spares reports whether c needs no room for keys in a mode, because of a table lock that no rollback can take without c.
func (y *tally) spares(c *Call, mode keyspace.Mode) bool {
	return slices.ContainsFunc(y.locks, func(l tableLock) bool {
		return l.mode.Covers(mode) && l.savepoint <= c.savepoint && c.txn.openCall(l.call) == nil
	})
}

// inheritRanges ends an Attach. A call or a rollback that was cut short has left its range in only some of the shards,
// and no grant may show such a range as held.
func (t *Txn) inheritRanges(shards int) {
	type rangeOf struct {
		tally *tally
		mode  keyspace.Mode // of a table lock
		call  uint64        // of a range that grants show
	}
	parts := map[rangeOf]int{}
	isLastPart := func(r rangeOf) bool {
		parts[r]++
		return parts[r] == shards
	}
	for _, br := range t.branches {
		for i, r := range br.retained {
			y := r.tally
			for bit, mode := range keyspace.Modes {
				if r.found.GetWholeModes()>>bit&1 != 0 && isLastPart(rangeOf{tally: y, mode: mode}) {
					y.locks = append(y.locks, tableLock{call: t.lastCall, mode: mode})
				}
			}
			for _, call := range r.found.GetRangeCalls() {
				if isLastPart(rangeOf{tally: y, call: call}) {
					y.inherited = append(y.inherited, call)
				}
			}
			y.hadRange, br.retained[i].found = true, nil
		}
	}
}

// mayShow reports whether a range that one shard has told of, and whose call has returned, is held in all the others too.
// It leaves table locks to reportSharded.
func (y *tally) mayShow(t *Txn, r keyspace.Range, call uint64) bool {
	isOwn := call>>wire.GenerationShift == t.lastCall>>wire.GenerationShift
	return r != keyspace.AllKeys && (isOwn || slices.Contains(y.inherited, call))
}

// forgetTableLocks follows when the calls from first to last have been undone.
func (t *Txn) forgetTableLocks(first, last uint64) {
	for _, y := range t.tallies {
		y.locks = slices.DeleteFunc(y.locks, func(l tableLock) bool { return first <= l.call && l.call <= last })
	}
}
