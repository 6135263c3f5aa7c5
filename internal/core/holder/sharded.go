package holder

import (
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A sharded table's exact limit holds for the sum over its shards, which only the client knows. So every part carries a bound on
// that sum: what the transaction retains, and all that its open calls may yet be granted. The latest call thus vouches for the earlier ones.
//
// The bound is a guess, which takes each key of each call for a new one. Only if that is refused is the true sum worth finding: see recount.go.
//
// LockTable leaves a range in every shard, and counts as one range. The limit has room for one beside it,
// and each further one, such as an upgrade, takes two entries.

// A tally is what a transaction has of one sharded table.
type tally struct {
	entries     int // as its owners last said
	reserved    int // the keys of parts that may yet be granted
	withdrawing int // and of those that may be before their UNDO arrives
	locks       []tableLock
	limit       int // as the latest refusal gave it
	mostSharers int // in the next recount
	recount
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
	tally   *tally
	entries int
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

// A sum is what an ask knows of its tally.
type sum struct {
	tally *tally
	keys  int // the ask's own
	total int // what its owners check against the limit; 0 if it adds nothing
	basis basis
}

// A basis is what a total rests on.
type basis uint8

const (
	guessed basis = iota
	sharing       // its guess has been refused, and it is in another call's recount
	exact
)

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

// admit reserves room for the parts of c, and guesses its totals.
func (c *Call) admit() {
	t := c.txn
	for i := range c.asks {
		if a := &c.asks[i]; a.table.IsSharded() {
			a.sum = sum{tally: t.tallyOf(a.table)}
		}
	}
	for i := range c.parts {
		if p := &c.parts[i]; p.ask.tally != nil {
			p.reserve(+1)
			p.ask.keys += p.keys
			p.ask.total = p.ask.tally.most()
		}
	}
	if len(c.asks) == 1 && c.asks[0].tally != nil && c.asks[0].shape == wire.Shape_RANGE {
		c.admitTableLock(&c.asks[0])
	}
}

func (t *Txn) tallyOf(table keyspace.Table) *tally {
	if t.tallies == nil {
		t.tallies = map[keyspace.Table]*tally{}
	}
	if t.tallies[table] == nil {
		t.tallies[table] = &tally{mostSharers: wire.MaxWaiting}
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

// forgetTableLocks follows when the calls from first to last have been undone.
func (t *Txn) forgetTableLocks(first, last uint64) {
	for _, y := range t.tallies {
		y.locks = slices.DeleteFunc(y.locks, func(l tableLock) bool { return first <= l.call && l.call <= last })
	}
}
