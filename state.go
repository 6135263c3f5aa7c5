package rowlock

import (
	"sync"

	"rowlock/internal/core/holder"
)

// The holder's state of a transaction is four times the size of a Txn, and would be nearly all the client's garbage.
// So it is made only when it is first needed, which for a refused transaction is never. After a plain release it serves another,
// unless anybody still uses it. A Txn that has none any more is dropped, and gets a new one that is released as soon as the holder sees it.
var states = sync.Pool{New: func() any { return new(holder.Txn) }}

// state returns one that stays with t for good.
func (t *Txn) state() *holder.Txn { return t.borrow() }

// borrow returns the state for use until giveBack.
func (t *Txn) borrow() *holder.Txn {
	t.users.Add(1)
	return t.unshared()
}

func (t *Txn) giveBack() { t.users.Add(-1) }

// unshared returns the state of a t that cannot be released meanwhile.
func (t *Txn) unshared() *holder.Txn {
	state := t.made.Load()
	for ; state == nil; state = t.made.Load() {
		s := states.Get().(*holder.Txn)
		s.Seq, s.Born, s.Carried, s.Data = t.seq, wallOffset+int64(t.born), t.locked.Load(), t
		s.MayYield, s.Persistent = t.underRun, t.underRun
		t.made.CompareAndSwap(nil, s)
	}
	if t.standing.Load() == dropped {
		state.Drop()
	}
	return state
}

// recycle is for a borrowed state that the holder has done with.
func (t *Txn) recycle(state *holder.Txn) {
	if t.users.Load() > 1 {
		return
	}
	t.locked.Store(state.Locked())
	t.standing.Store(dropped)
	if t.made.CompareAndSwap(state, nil) && t.users.Load() == 1 { // whoever borrows later gets another
		*state = holder.Txn{}
		states.Put(state)
	}
}
