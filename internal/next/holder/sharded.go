package holder

import (
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/next/wire"
)

// A sharded table's exact limit holds for the sum over its shards, which only the client knows. So every part carries a bound on
// that sum: what the transaction retains, and all that its open calls may yet be granted. The latest call thus vouches for the earlier ones.
//
// At first the bound is a guess, which takes each of the call's keys for a new one. Only if that is refused does the call
// PEEK for how many are, and try once more.
//
// LockTable leaves a range in every shard, and counts as one range. The limit has room for one beside it,
// and each further one, such as an upgrade, takes two entries.

// A tally is what a transaction has of one sharded table.
type tally struct {
	entries  int // as its owners last said
	reserved int // the keys of parts that may yet be granted
	locks    []tableLock
}

// A tableLock is a LockTable that is open or has succeeded.
type tableLock struct {
	call uint64
	mode keyspace.Mode
}

func (y *tally) most() int { return y.entries + y.reserved + 2*max(len(y.locks)-1, 0) }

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
	count count
	keys  int // the ask's own
	added int // how many of those a PEEK has found new
	total int // what its owners check against the limit; 0 if it adds nothing
}

// How far the total of an ask has come: each leads to the next.
type count uint8

const (
	guessed count = iota
	miscounted
	counting
	counted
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

func (t *Txn) reserve(table keyspace.Table, keys int) {
	if keys != 0 {
		t.tallies[table].reserved += keys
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
		t.tallies[table] = new(tally)
	}
	return t.tallies[table]
}

func (c *Call) admitTableLock(a *ask) {
	y, floor := a.tally, c.txn.locking.oldest().first
	a.count, a.total = counted, 0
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

// wantsRecount reports whether a refusal may be only that of a guess, and if so notes it.
func (a *ask) wantsRecount(reply *wire.Reply) bool {
	if a.tally == nil || a.count > miscounted || reply.Status != wire.Status_OVER_LIMIT || reply.Text != "" {
		return false
	}
	a.count = miscounted
	return true
}

// recount takes the asks whose guess was refused one step further, and reports whether c now waits for answers.
func (h *Holder) recount(c *Call) bool {
	for i := range c.asks {
		switch a := &c.asks[i]; a.count {
		case miscounted:
			if h.giveBackHeld(c, func(p *part) bool { return p.ask == a }); c.requests.len == 0 {
				h.peek(c, a)
			}
		case counting:
			// Later calls have counted this one in full, so it has to vouch only for what there was before the PEEK.
			if a.count, a.total = counted, a.total-a.keys+a.added; a.added <= 0 {
				a.total = 0
			}
		}
	}
	return c.busy()
}

func (h *Holder) peek(c *Call, a *ask) {
	a.count, a.total = counting, min(a.total, a.tally.most())
	for i := range c.parts {
		if p := &c.parts[i]; p.ask == a {
			h.ask(c, p, wire.Manner_PEEK)
		}
	}
}

func (p *part) peeked(reply *wire.Reply) {
	if a := p.ask; a.count == counting {
		a.added += int(reply.Entries) - p.branch.shareOf(a.tally).entries
	}
	p.picked = append(p.picked[:0], reply.Picked...)
}
