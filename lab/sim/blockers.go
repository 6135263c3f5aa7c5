package sim

import (
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// checkBlocker judges whom an answer names as being in a call's way. That can have been granted in the same step, so it goes by what was asked.
func (r *run) checkBlocker(b *wire.Blocker) {
	if b == nil || b.Wait.Holder == nil || b.Queued {
		return
	}
	w := deadlock.WaitOf(b.Wait)
	waiter, holder, table := r.txn(w.Waiter.Seq), r.txn(w.Holder.Seq), placeOf(w.Table)
	key := claimOf(1<<numberOf(w.Keys.Lo), w.Mode)
	has, wants := holder.hasNamed(table), waiter.hasNamed(table)
	if w.Gap {
		has, wants = holder.mayHave(table), waiter.mayHave(table)
	}
	if holder == waiter || !has.conflicts(key) || key.beyond(wants) != 0 && !waiter.hasAwaitedIn(table) {
		r.fail(Justified, "an owner says that %v", w)
	}
}

// hasAwaitedIn reports whether t has waited in a table for what an earlier attempt had named.
func (t *txn) hasAwaitedIn(table int) bool {
	for _, a := range t.asks {
		if a.manner == wire.Manner_AWAIT && a.table == table {
			return true
		}
	}
	return false
}
