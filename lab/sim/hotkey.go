package sim

import (
	"errors"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/sim/world"
)

// pay locks any key and then the last of the last table, whose queue is therefore long, and begins again. It retries after a yield.
// If that key is an account, some payments begin with it.
func (r *run) pay(c *world.Client, yielded *txn) {
	if !r.atWork() || r.closing[c] {
		return
	}
	if c.Holder.Shards() == 0 {
		c.After(holder.TickEvery, func() { r.pay(c, yielded) })
		return
	}
	t := r.newTxn(c)
	if t.scans, t.MayYield = true, !r.OneIn(8); yielded != nil {
		t.inherit(yielded)
	}
	end := func(err error) {
		if yielded = nil; errors.Is(err, holder.ErrYield) {
			yielded = t
		}
		r.release(t, func() { c.After(0, func() { r.pay(c, yielded) }) })
	}
	first, last := r.Rand.IntN(len(r.tables)), len(r.tables)-1
	hot := r.tables[last].keys[len(r.tables[last].keys)-1]
	if r.hotModes != nil && r.OneIn(3) {
		r.lockOne(t, last, oneOf(r.Rand, r.hotModes...), hot, end)
		return
	}
	r.lockOne(t, first, keyspace.Exclusive, oneOf(r.Rand, r.tables[first].keys...), func(error) {
		mode := keyspace.Exclusive
		if r.hotModes != nil {
			mode = oneOf(r.Rand, r.hotModes...)
		}
		r.lockOne(t, last, mode, hot, end)
	})
}

// lockOne asks for a key, and goes on a moment after the answer.
func (r *run) lockOne(t *txn, table int, mode keyspace.Mode, key keyspace.Key, then func(error)) {
	one, keys := r.newCall(lock, t), []keyspace.Key{key}
	r.addRequest(one, table, mode, keys)
	must(one.SetLock(r.Shards, r.tables[table].id, mode, false, keys))
	one.then = func() { t.client.After(r.Between(scanFor/6, scanFor/3), func() { then(one.Err) }) }
	r.start(one)
}
