package locktable

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// HasShadow is false for an AWAIT, and if the keys of w are more than so many.
func (w *Wait) HasShadow(mostKeys int) bool {
	for i := range w.ask.Claims {
		c := &w.ask.Claims[i]
		if mostKeys -= len(c.Keys); mostKeys < 0 {
			return false
		}
	}
	return w.hasEdges()
}

// Shadow returns the frames of the request for a shadow of w, or nil. Their keys are borrowed.
// A range among several frames stands for keys that have been folded.
func (w *Wait) Shadow(mostKeys int) (frames []Request) {
	if !w.HasShadow(mostKeys) {
		return nil
	}
	retreats := w.retreats
	if !w.Firm {
		retreats = min(retreats, wire.RetreatsForRanges)
	}
	for _, c := range w.ask.Claims {
		r := Request{
			ID: w.ID, Table: w.holding.table.id, Call: w.Call, Floor: w.ask.Floor, Savepoint: w.ask.Savepoint, Total: w.ask.Total,
			Shape: wire.Shape_KEYS, Manner: wire.Manner_SHADOW, Mode: c.Mode, Keys: c.Keys, More: true,
			Began: w.Began, Holder: w.Holder(), Retreats: retreats, Weight: w.Weight,
		}
		if c.Form != held.Keys {
			r.Shape, r.Keys = wire.Shape_RANGE, []keyspace.Key{c.Range.Lo, c.Range.Hi}
		}
		if len(r.Keys) > 0 {
			frames = append(frames, r)
		}
	}
	if len(frames) > 0 {
		frames[len(frames)-1].More = false
	}
	return frames
}

// CastShadow makes a shadow of a wait that b had in an earlier epoch, if there is room. Unlike Lock, it changes no record.
func (s *Shard) CastShadow(b *Branch, frames []Request, now clock.Time) {
	s.now = now
	var claims []held.Claim
	for _, r := range frames {
		switch r.More = false; {
		case !r.valid() || r.Manner != wire.Manner_SHADOW:
			return
		case r.Shape == wire.Shape_KEYS:
			claims = append(claims, held.Claim{Mode: r.Mode, Keys: r.Keys})
		case len(frames) == 1:
			claims = append(claims, held.Claim{Form: held.Explicit, Mode: r.Mode, Range: r.span()})
		default:
			claims = append(claims, held.Claim{Form: held.Coarsened, Mode: r.Mode, Range: r.span()})
		}
	}
	h, status := s.open(b, frames[0].Table, frames[0].Keys)
	if status != held.Fits {
		return
	}
	w := s.arrival(h, &frames[0])
	if w.ask.Claims = claims; s.store.KeepFolded(w.Holding, &w.ask) == held.Fits {
		s.try(w, new(Result))
	}
	if w.place == arriving {
		s.recycle(w)
	}
}
