package locktable

import "rowlock/internal/keyspace"

// An Order says which of two conflicting calls goes first. It is here to be measured: all
// but FirstCome keep their rank in the top half of an age, and so last for only 2^32 steps.
type Order uint8

// Ties go to the call that came first.
const (
	FirstCome   Order = iota
	OldestFirst       // the call of the transaction that began first
	BlocksMost        // the call of the transaction that the most calls wait for, when it is made
)

func (s *Shard) rank(t *Txn) uint64 {
	switch s.config.Order {
	case OldestFirst:
		return t.born << 32
	case BlocksMost:
		blocked := map[*call]bool{}
		for _, h := range t.holdings {
			for _, m := range h.claims {
				c := m.value
				p := piece{keys: sorted(c.appendKeys(nil)), span: c.span, mode: c.mode, kind: c.kind}
				h.table.wanted.conflicts(&p, others(h), func(w *claim, _ keyspace.Range) step {
					blocked[w.call] = true
					return next
				})
			}
		}
		return uint64(1<<30-len(blocked)) << 32
	}
	return 0
}
