package holder

import (
	"math"

	"rowlock/internal/net/wire"
)

// An owner holds each part to the table's limit as it grants it. That is too late in two cases:
//
//   - A sharded table's limit is for the sum over its shards, which no owner knows (sharded.go).
//   - A call that has coarsened in one table cannot give that range back, so no other table may refuse it afterwards.
//     It keeps room in each for all that no coarsening takes away.
//
// There a call is admitted only if it fits together with all the open calls of its transaction that were admitted before it.
// The latest thus vouches for the others, in whatever order they are granted. A guess decides that nearly always, and costs nothing:
// it takes each key of each call for a new one. Only if that is too many are they counted (recount.go).
// A call is never refused for what has yet to be decided. It waits for that (undecided.go).

// A fit is how an ask is known to fit its table.
type fit struct {
	basis      basis
	tally      *tally    // of a sharded table
	total      int       // what its owners check against the limit; 0 if it adds nothing
	room       int       // of a whole table: see wire.Reply
	limit      int       // the highest that its owners have given it
	within     wire.Room // NONE_LEFT if its count has been refused
	mayFit     bool      // though it has
	unsure     bool      // it has been counted, and fits for now, but perhaps by a later call's key that can be rolled back
	mustAbsorb bool      // it is a range, and may fit only in place of entries that are held
}

// A basis is what a fit rests on. Each round of LockAvailable begins again.
//
//	guessed ──► uncounted ──► ready ◄──► counting ──► counted
//	   ▲                                    │           │
//	   └────────── deferred ◄── undecided ◄─┴───────────┘
type basis uint8

const (
	guessed   basis = iota
	uncounted       // its guess is too many, and its call is giving back its parts
	ready           // for its turn
	counting
	counted
	undecided // whether it fits depends on other calls, and its own is giving back its parts
	deferred  // as are all the asks of its call
)

func (a *ask) isAdmitted() bool {
	return a.basis == counted && a.within != wire.Room_NONE_LEFT || a.basis == guessed && (a.tally == nil || a.total <= max(a.tally.limit, a.limit))
}

// A guard keeps room in a whole table for the open calls that span tables and coarsen.
type guard struct {
	until uint64 // the latest of them
	most  int64  // while Txn.demand is no more, all calls are sure to fit
}

// demand is the most that c can add to what no coarsening takes away. A writing mode comes to one range.
func (c *Call) demand() (n int64) {
	for i := range c.frames {
		if f := &c.frames[i]; f.mode.Writes() || f.isRange() {
			n += 2
		} else {
			n += int64(f.keys)
		}
	}
	return n
}

// admit reserves room for the parts of c, and guesses whether they fit.
func (c *Call) admit() {
	t := c.txn
	t.demand += c.demand()
	c.uncounted = 0
	for i := range c.asks {
		a := &c.asks[i]
		if a.fit = (fit{}); a.table.IsSharded() {
			a.tally = t.tallyOf(a.table)
		}
	}
	for i := range c.parts {
		c.parts[i].reserve(+1)
	}
	switch {
	case c.op == pickOp: // see nextPick
	case len(c.asks) == 1 && c.asks[0].tally != nil && c.asks[0].shape == wire.Shape_RANGE:
		c.admitTableLock(&c.asks[0])
	default:
		c.guess()
	}
}

// guess leaves it to a sharded table's owners, which know the limit, to say whether the guess is too many.
func (c *Call) guess() {
	t := c.txn
	for i := range c.parts {
		if a := c.parts[i].ask; a.tally != nil {
			a.total = a.tally.most()
		} else if r := t.recounts[a.table]; r != nil && r.isGuarded() && t.demand > r.guard.most {
			c.mustCount(a)
		}
	}
}

func (r *recount) isGuarded() bool { return r.guard.until >= r.txn.locking.oldest().first }

func (c *Call) mustCount(a *ask) {
	if a.basis == guessed {
		a.basis = uncounted
		c.uncounted++
	}
}

// miscount reports whether a refusal may be only that of a guess, or for room that may not be needed. If so it notes that.
func (c *Call) miscount(a *ask, reply *wire.Reply) bool {
	switch {
	case reply.Status != wire.Status_OVER_LIMIT || reply.Text != "":
		return false
	case a.mustAbsorb && reply.Room == 0 && c.countedAmong == c.txn.callSet():
		return false
	case a.mayFit:
		a.basis = undecided
		c.uncounted++
	case a.tally == nil || a.basis == counted && a.total <= int(reply.Entries):
		return false
	default:
		if a.basis == counted { // under a higher limit, and perhaps together with calls that no longer fit
			a.basis = guessed
		}
		a.tally.limit = int(reply.Entries)
		c.mustCount(a)
	}
	return true
}

// keepRoom must come before c, which has several parts, first lets one of them coarsen. Each has been found to fit by itself.
func (c *Call) keepRoom() {
	t := c.txn
	c.keepsRoom = true
	alone := t.demand-c.demandBefore.others == c.demand()
	for i := range c.parts {
		a := c.parts[i].ask
		if a.tally != nil {
			continue
		}
		r := t.recountOf(a.table)
		if !r.isGuarded() {
			r.guard.most = math.MaxInt64
		}
		r.guard = guard{max(r.guard.until, c.number), min(r.guard.most, c.demandBefore.others+int64(a.room))}
		if a.basis, a.within, a.mayFit = guessed, wire.Room_NOT_KEPT, false; !alone && t.demand > r.guard.most {
			c.mustCount(a)
		}
	}
}
