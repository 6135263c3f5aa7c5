package locktable

import "rowlock/internal/keyspace"

// A Lock is one key or range that a transaction holds.
type Lock struct {
	Table     keyspace.Table
	Mode      keyspace.Mode
	Keys      keyspace.Range
	IsRange   bool
	Coarsened bool
}

// Locks yields all that t holds, however much that is. An upgraded key comes twice.
func (t *Txn) Locks(yield func(Lock)) {
	for _, h := range t.holdings {
		for _, m := range h.claims {
			c := m.value
			if c.kind != exactKeys {
				yield(Lock{h.table.id, c.mode, c.span, true, c.kind == coarseRange})
			}
			for i := range c.len() {
				yield(Lock{Table: h.table.id, Mode: c.mode, Keys: only(c.key(i))})
			}
		}
	}
}

// Replacement returns the ranges that a waiting call would coarsen into, if any. They are only lent.
func (t *Txn) Replacement(call uint64) []keyspace.Range { return t.call(call).cover }
