package locktable

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// HasShadow is false for an AWAIT, and if the keys of w were folded or are more than so many.
func (w *Wait) HasShadow(mostKeys int) bool {
	for i := range w.ask.Claims {
		c := &w.ask.Claims[i]
		if mostKeys -= len(c.Keys); mostKeys < 0 || c.Form == held.Coarsened {
			return false
		}
	}
	return w.hasEdges()
}

// Shadow returns the frames of the request for a shadow of w, or nil. Their keys are borrowed.
func (w *Wait) Shadow(mostKeys int) (frames []Request) {
	if !w.HasShadow(mostKeys) {
		return nil
	}
	for i, c := range w.ask.Claims {
		r := Request{
			ID: w.ID, Table: w.holding.table.id, Call: w.Call, Floor: w.ask.Floor, Savepoint: w.ask.Savepoint, Total: w.ask.Total,
			Shape: wire.Shape_KEYS, Manner: wire.Manner_SHADOW, Mode: c.Mode, Keys: c.Keys, Frame: uint32(i), More: i+1 < len(w.ask.Claims),
			Began: w.Began, Holder: w.Holder(), Retreats: w.retreats, Weight: w.Weight,
		}
		if c.Form == held.Explicit {
			r.Shape, r.Keys = wire.Shape_RANGE, []keyspace.Key{c.Range.Lo, c.Range.Hi}
		}
		frames = append(frames, r)
	}
	return frames
}

// CastShadow makes a shadow of a wait that b had in an earlier epoch, if there is room. Unlike Lock, it changes no record.
func (s *Shard) CastShadow(b *Branch, r *Request, now clock.Time) {
	if s.now = now; !r.valid() || r.Manner != wire.Manner_SHADOW {
		return
	}
	if r.Frame > 0 {
		s.Lock(b, r, now)
		return
	}
	h, status := s.open(b, r.Table, r.Keys)
	if status != held.Fits {
		return
	}
	w := s.arrival(h, r)
	switch res := new(Result); {
	case r.More:
		s.stage(w, r, res)
	case r.Shape == wire.Shape_RANGE:
		w.askForRange(r.Mode, r.span())
		s.try(w, res)
	default:
		w.askFor(r.Mode, r.Keys)
		s.try(w, res)
	}
	if w.place == arriving {
		s.recycle(w)
	}
}
