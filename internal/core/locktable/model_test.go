//go:build !race

package locktable

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// The model is the contract with no regard for cost. Keys are small numbers, and a transaction is a list of locks.

type mlock struct {
	lo, hi int
	mode   keyspace.Mode
	level  uint32
	kind   kind
}

func (l mlock) covers(o mlock) bool { return l.lo <= o.lo && o.hi <= l.hi }

// satisfies reports whether whoever has l needs no record of o.
func (l mlock) satisfies(o mlock) bool {
	return l.covers(o) && l.mode >= o.mode && l.level <= o.level && (l.kind != exactKeys || o.kind == exactKeys)
}

func (l mlock) conflicts(o mlock) bool {
	return l.lo <= o.hi && o.lo <= l.hi && slices.Contains(conflicting[l.mode], o.mode)
}

// conflicting is the contract's table, written out apart from the one that the lock table reads.
var conflicting = map[keyspace.Mode][]keyspace.Mode{
	keyspace.KeyShare:    {keyspace.Exclusive},
	keyspace.Shared:      {keyspace.NoKeyUpdate, keyspace.Exclusive},
	keyspace.NoKeyUpdate: {keyspace.Shared, keyspace.NoKeyUpdate, keyspace.Exclusive},
	keyspace.Exclusive:   {keyspace.KeyShare, keyspace.Shared, keyspace.NoKeyUpdate, keyspace.Exclusive},
}

type mlocks []mlock

func (ls mlocks) satisfy(o mlock) bool {
	return slices.ContainsFunc(ls, func(l mlock) bool { return l.satisfies(o) })
}

func (ls mlocks) conflict(others mlocks) bool {
	return slices.ContainsFunc(ls, func(l mlock) bool { return slices.ContainsFunc(others, l.conflicts) })
}

func (ls mlocks) where(keep func(mlock) bool) mlocks {
	return slices.DeleteFunc(slices.Clone(ls), func(l mlock) bool { return !keep(l) })
}

func (ls mlocks) unsatisfiedBy(held mlocks) mlocks {
	return ls.where(func(l mlock) bool { return !held.satisfy(l) })
}

func (ls mlocks) writing() mlocks {
	return ls.where(func(l mlock) bool { return l.mode == keyspace.NoKeyUpdate || l.mode == keyspace.Exclusive })
}

func (ls mlocks) in(mode keyspace.Mode) mlocks {
	return ls.where(func(l mlock) bool { return l.mode == mode })
}

func (ls mlocks) ranges() mlocks { return ls.where(func(l mlock) bool { return l.kind != exactKeys }) }

func (ls mlocks) keys() mlocks { return ls.where(func(l mlock) bool { return l.kind == exactKeys }) }

// have reports whether some lock covers key k.
func (ls mlocks) have(k int) bool {
	return slices.ContainsFunc(ls, func(l mlock) bool { return l.lo <= k && k <= l.hi })
}

// beyond returns the keys that ls cover, and others do not.
func (ls mlocks) beyond(others mlocks) (keys []int) {
	for _, l := range ls {
		for k := l.lo; k <= l.hi; k++ {
			if !others.have(k) {
				keys = append(keys, k)
			}
		}
	}
	return keys
}

func (ls mlocks) entries() int {
	keys := map[int]bool{}
	for _, l := range ls {
		if l.kind == exactKeys {
			keys[l.lo] = true
		}
	}
	return len(keys) + 2*len(ls.ranges())
}

// counted leaves out the two endpoints that the bound allows beyond the budget.
func (ls mlocks) counted() int {
	if slices.ContainsFunc(ls, func(l mlock) bool { return l.kind == coarseRange }) {
		return ls.entries() - 2
	}
	return ls.entries()
}

func (ls mlocks) fit(limits Limits) bool {
	return ls.counted() <= limits.exact() && ls.writing().counted() <= limits.Budget
}

// hull is in the mode of the first.
func (ls mlocks) hull() mlock {
	all := mlock{lo: ls[0].lo, hi: ls[0].hi, mode: ls[0].mode, kind: coarseRange}
	for _, l := range ls {
		all.lo, all.hi = min(all.lo, l.lo), max(all.hi, l.hi)
	}
	return all
}

type mtxn struct {
	real  *Txn
	name  int
	held  mlocks
	owed  mlocks // all that it was granted and has not rolled back
	calls []*mcall

	holder, coarsened bool
	state             State
	keepsPermit       bool
	owesPermit        bool
	wasDeep, exempt   bool // of a sharded gate
	firstGrant        int  // its number, in world.grants
	wanted            bool // Config.Wanted has been told, since its state last changed
}

func (t *mtxn) slow() bool { return t.state == Stuck || t.state == StuckDeep || t.state == Long }

type mcall struct {
	txn    *mtxn
	id     uint64
	asked  mlocks
	folded mlocks // set if it had more new keys than the budget when it came
	level  uint32
	passes bool
	stops  []keyspace.Key // the keys last seen to have stopped it in a crowd
	among  int            // how many calls were waiting once it had joined them

	seen          *call    // the lock table's, once it waits
	arrived       int      // world.grants when it came
	aged          int      // likewise, or at the last move
	passed        int      // how often it has surely been passed as the oldest at a key
	laterRanges   int      // how many ranges, asked for by later calls and in conflict with its need, have been granted
	upgraded      bool     // it asked for more of a key, and what its transaction had would stop that of another
	passedOutside int      // likewise, as the oldest outside
	metSlow       bool     // see noteObstacles
	metRange      bool     // likewise
	mayReenter    bool     // see noteCrowd
	stamp         uint32   // see noteEntry
	tailStamp     uint32   // see checkQueue
	longHolder    TxnID    // the last that it was seen stuck behind
	longHolders   int      // how many of those have surely come after it
	told          *Queuing // what its owner knows, if that is told at all
}

func (c *mcall) real() *call { return c.txn.real.call(c.id) }

func (c *mcall) outside() bool { return c.real().side == outside }

// A verdict is what granting a call would do.
type verdict struct {
	after, need mlocks
	coarsens    bool
	overLimit   bool
}

// judge applies rules 6 to 9. A replacement that keeps gaps is not unique, so it may be given.
func (c *mcall) judge(limits Limits, sharded bool, cover mlocks) (v verdict) {
	held, asked := c.txn.held, c.asked
	if c.folded != nil {
		asked = c.folded
	}
	v.need = asked.unsatisfiedBy(held)
	// Keys that were folded may have come to be held without all that they were folded into. The first and last are remembered.
	folded := c.folded != nil && (len(v.need) > limits.Budget || len(asked) > 2 && (cover != nil || len(asked[1:len(asked)-1].unsatisfiedBy(held)) > 0))
	if len(v.need) == 0 && !folded {
		return verdict{after: held}
	}
	v.after = append(held.where(func(l mlock) bool { return !v.need.ranges().satisfy(l) }), v.need...)
	v.coarsens = !sharded && len(v.after.writing()) > 0 && (!v.after.fit(limits) || folded)
	if !v.coarsens {
		v.overLimit = v.after.counted() > limits.exact()
		return v
	}
	larger, exclusive := keyspace.NoKeyUpdate, v.after.in(keyspace.Exclusive).entries()
	if folded {
		larger = c.folded[0].mode
	} else if exclusive > v.after.writing().entries()-exclusive {
		larger = keyspace.Exclusive
	}
	if cover != nil {
		return v.with(cover, limits)
	}
	all := slices.Concat(held, v.need)
	if one := v.with(mlocks{all.in(larger).hull()}, limits); one.after.fit(limits) {
		return one
	}
	for _, mode := range []keyspace.Mode{keyspace.Exclusive, keyspace.NoKeyUpdate} {
		if locks := all.in(mode); len(locks) > 0 && !cover.satisfy(locks.hull()) {
			cover = append(cover, locks.hull())
		}
	}
	return v.with(cover, limits)
}

// with returns v, had it taken a cover.
func (v verdict) with(cover mlocks, limits Limits) verdict {
	outside := func(l mlock) bool { return !cover.satisfy(l) }
	v.after, v.need = append(v.after.where(outside), cover...), append(v.need.where(outside), cover...)
	v.overLimit = !v.after.fit(limits)
	return v
}
