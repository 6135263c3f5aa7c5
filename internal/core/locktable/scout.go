package locktable

import "rowlock/internal/core/keyspace"

// A scout stands for a call that waits in another shard and will come here afterwards. It has edges to the holders
// of its keys, whoever they are when it is asked, and nothing else of a call: it reserves nothing, stands in no line,
// and is never granted. It stays until it is withdrawn.

func (s *Shard) tryScout(h *holding, a *ask, id uint64) Result {
	p := s.plan(h, a)
	switch {
	case p.limit != 0:
		return h.overLimit(p.limit)
	case !s.admitWait(h, a, p):
		return h.result(OverMemory)
	}
	c := &call{id: id, holding: h, scout: true}
	s.enqueue(c)
	s.post(c, a, p)
	return c.waitingResult()
}

// post is park for a scout.
func (s *Shard) post(c *call, a *ask, p *plan) {
	c.link.leave()
	c.stale = false
	s.want(c, a, p)
}

// Holders yields those who hold keys of r in conflict with it, perhaps twice, until yield returns false. yield must not re-enter the shard.
func (s *Shard) Holders(r *Request, yield func(*Txn) bool) {
	if tb, p := s.tables[r.Table], keysPiece(r.Keys, r.Mode); tb != nil {
		tb.held.conflicts(&p, others(nil), func(held *claim, _ keyspace.Range) step {
			if yield(held.holding.txn) {
				return next
			}
			return stop
		})
	}
}
