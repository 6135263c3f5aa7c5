package holder

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// A sharded table's exact limit holds for the sum over its shards, which only the client knows. So every part carries a bound on
// that sum: what the transaction retains, and all that its open calls may yet be granted. See admit.go.
//
// LockTable leaves a range in every shard, and counts as one range. The limit has room for one beside it,
// and each further one, such as an upgrade, takes two entries.

// A tally is what a transaction has of one sharded table.
type tally struct {
	entries     int // as its owners last said
	reserved    int // the keys of parts that may yet be granted
	withdrawing int // and of those that may be before their UNDO arrives
	locks       []tableLock
	limit       int // as the latest refusal or count gave it
}

// A tableLock is a LockTable that is open or has succeeded.
type tableLock struct {
	call uint64
	mode keyspace.Mode
}

// beside is what counts apart from the keys that are held or asked for.
func (y *tally) beside() int { return y.withdrawing + 2*max(len(y.locks)-1, 0) }

func (y *tally) most() int { return y.entries + y.reserved + y.beside() }

// retained is a branch's share of a tally's entries.
type retained struct {
	tally      *tally
	entries    int
	wholeModes uint32 // as an Attach has found them: see wire.Retained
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
	y, floor := a.tally, c.txn.locking.oldest().first
	a.total = 0
	if slices.ContainsFunc(y.locks, func(l tableLock) bool { return l.call < floor && l.mode.Covers(a.mode) }) {
		return
	}
	if y.locks = append(y.locks, tableLock{c.first, a.mode}); len(y.locks) > 1 {
		a.total = y.most()
	}
}

// inheritTableLocks ends an Attach. A LockTable that was cut short is in only some of the shards.
func (t *Txn) inheritTableLocks(shards int) {
	type lockOf struct {
		tally *tally
		mode  keyspace.Mode
	}
	parts := map[lockOf]int{}
	for _, br := range t.branches {
		for _, r := range br.retained {
			for i, mode := range keyspace.Modes {
				l := lockOf{r.tally, mode}
				if parts[l] += int(r.wholeModes >> i & 1); parts[l] == shards {
					r.tally.locks = append(r.tally.locks, tableLock{t.lastCall, mode})
				}
			}
		}
	}
}

// forgetTableLocks follows when the calls from first to last have been undone.
func (t *Txn) forgetTableLocks(first, last uint64) {
	for _, y := range t.tallies {
		y.locks = slices.DeleteFunc(y.locks, func(l tableLock) bool { return first <= l.call && l.call <= last })
	}
}
