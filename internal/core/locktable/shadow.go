package locktable

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// Shadow returns the request for a shadow of w, whose keys are borrowed. There is none for an AWAIT, or if its keys were folded or are in several claims.
func (w *Wait) Shadow() (r Request, ok bool) {
	if !w.hasEdges() || len(w.ask.Claims) != 1 || w.ask.Claims[0].Form == held.Coarsened {
		return r, false
	}
	c := &w.ask.Claims[0]
	r = Request{
		ID: w.ID, Table: w.holding.table.id, Call: w.Call, Floor: w.ask.Floor, Savepoint: w.ask.Savepoint, Total: w.ask.Total,
		Shape: wire.Shape_KEYS, Manner: wire.Manner_SHADOW, Mode: c.Mode, Keys: c.Keys,
		Began: w.Began, Holder: w.Holder(), Retreats: w.retreats, Weight: w.Weight,
	}
	if c.Form == held.Explicit {
		r.Shape, r.Keys = wire.Shape_RANGE, []keyspace.Key{c.Range.Lo, c.Range.Hi}
	}
	return r, true
}

// CastShadow makes a shadow of a wait that b had in an earlier epoch, if there is room. Unlike Lock, it changes no record.
func (s *Shard) CastShadow(b *Branch, r *Request, now clock.Time) {
	if s.now = now; !r.valid() || r.Manner != wire.Manner_SHADOW {
		return
	}
	h, status := s.open(b, r.Table, r.Keys)
	if status != held.Fits {
		return
	}
	w := s.arrival(h, r)
	if w.askFor(r.Mode, r.Keys); r.Shape == wire.Shape_RANGE {
		w.askForRange(r.Mode, r.span())
	}
	if s.try(w, new(Result)); w.place == arriving {
		s.recycle(w)
	}
}
