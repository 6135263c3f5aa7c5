package held

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// A key counts once, in its strongest mode. So a key with several records must be looked up when it loses one, which is too slow for
// a rollback of millions. Each record therefore knows its gain: what it adds to the count of keys, given all records of earlier calls.
// The gains of a holding add up to its count, and the last calls take theirs with them. So do others, but for the keys of later calls.
type gain [keyspace.NumModes]int32

func (g *gain) add(o gain, times int32) {
	for i := range g {
		g[i] += times * o[i]
	}
}

// A meeting is what the keys of a new record find in their holding.
type meeting struct {
	gain        gain           // given all records, those of later calls too
	overtaken   []keyspace.Key // the keys that a later call has a record of
	ofOvertaken gain           // their part of the gain
	settled     int            // the keys that a call below the floor has a record of
	latest      uint64         // the last of the other calls whose record has counted
	doubled     bool           // the holding has another record of one of the keys
}

// meet marks the records of h that have any of the keys as doubled. It looks up none if they are fresh.
func (s *Store) meet(h *Holding, mode keyspace.Mode, call, floor uint64, keys []keyspace.Key, fresh bool) (m meeting) {
	var has []possession
	var all, overtaken tally
	if all.count(mode, len(keys)); !fresh {
		h.meetKeys(keys, allModes, func(o *record, i int) step {
			if has == nil {
				has = s.blankPossessions(len(keys))
			}
			key := &has[i]
			key.exact, key.overtaken, key.settled, o.doubled = stronger(key.exact, o.mode), key.overtaken || o.call > call, key.settled || o.call < floor, true
			if o.call <= call {
				m.latest = max(m.latest, o.call)
			}
			return nextMode
		})
	}
	for i, key := range has {
		if all.countOnce(mode, key.exact); key.settled {
			m.settled++
		}
		if key.overtaken {
			overtaken.count(mode, 1)
			overtaken.countOnce(mode, key.exact)
			m.overtaken = append(m.overtaken, keys[i])
		}
	}
	m.gain, m.ofOvertaken, m.doubled = all.keys, overtaken.keys, has != nil
	return m
}

// A mention is a record of one key, or with a nil record none. It keeps the call, which a pack shows only until its next search.
type mention struct {
	*record
	call uint64
}

func (r *record) mention() mention { return mention{r, r.call} }

// firsts has the earliest mention of one key in each mode. No other record gains anything by that key.
type firsts [keyspace.NumModes]mention

// precedes orders the mentions in one holding.
func (r mention) precedes(o mention) bool {
	return r.call < o.call || r.call == o.call && r.added < o.added
}

// strongest returns the mode in which the key counts by the records that precede end, or with nil by all.
func (f *firsts) strongest(end *mention) (mode keyspace.Mode) {
	for _, r := range f {
		if r.record != nil && (end == nil || r.precedes(*end)) {
			mode = stronger(mode, r.mode)
		}
	}
	return mode
}

// credit adds the key to the gains of its records n times.
func (f *firsts) credit(n int32) {
	for _, r := range f {
		if r.record == nil {
			continue
		}
		had := f.strongest(&r)
		if r.gain[stronger(had, r.mode).Index()] += n; had != 0 {
			r.gain[had.Index()] -= n
		}
	}
}

// findFirsts returns those of each key among the records that count, in the space of buf.
func (h *Holding) findFirsts(buf []firsts, keys []keyspace.Key, counts func(r *record, at int) bool) []firsts {
	buf = append(buf[:0], make([]firsts, len(keys))...)
	h.meetKeys(keys, allModes, func(r *record, at int) step {
		if !counts(r, at) {
			return next
		}
		switch first := &buf[at][r.mode.Index()]; {
		case first.record == nil || r.mention().precedes(*first):
			*first = r.mention()
		case r.call > first.call:
			return nextMode
		}
		return next
	})
	return buf
}

func everyRecord(*record, int) bool { return true }

// shareGains is for those keys of a new record that a later call has been granted already. Its gain must leave them out so far.
func (r *record) shareGains(keys []keyspace.Key) {
	for _, f := range r.holding.findFirsts(nil, keys, func(o *record, _ int) bool { return o != r }) {
		if first := &f[r.mode.Index()]; first.record == nil || r.mention().precedes(*first) {
			f.credit(-1)
			*first = r.mention()
			f.credit(1)
		}
	}
}

// tallyAfter returns the tally of h without what c takes. The weight that coarsened ranges stand for stays.
// If c is final and no coarsening, it also brings the gains up to date. A coarsening counts what it leaves if that is less.
func (s *Store) tallyAfter(h *Holding, c *cut, losses []loss) tally {
	t := h.tally
	takesCalls := len(c.cover)+len(c.keys) == 0 && !h.mayHavePacked(c.first)
	byGains := takesCalls && !slices.ContainsFunc(losses, func(l loss) bool { return l.record.added < h.gainsFrom })
	if byGains {
		var later []keyspace.Key
		later, byGains = h.doublesAfter(c, losses)
		s.uncountLater(&t, h, c, later)
	}
	var doubles [keyspace.NumModes]int // the keys in losses that may have other records
	for _, l := range losses {
		r, n := l.record, l.record.keys.len()-len(l.rest)
		switch {
		case r.form != Keys:
			t.dropRange(r)
		case byGains:
			t.recorded[r.mode.Index()] -= int32(n)
			for i, mode := range keyspace.Modes {
				t.count(mode, -int(r.gain[i]))
			}
		case r.doubled:
			t.recorded[r.mode.Index()] -= int32(n)
			doubles[r.mode.Index()] += n
		default:
			if t.addKeys(r.mode, -n); c.final {
				r.gain[r.mode.Index()] -= int32(n)
			}
		}
	}
	h.trees[ranged].meet(&Claim{Form: Explicit, Range: keyspace.AllKeys}, c.whole, nil, func(r *record) bool {
		t.dropRange(r)
		return true
	})
	for i, mode := range keyspace.Modes {
		isPacked, recounted := h.pack(i) != nil, false
		if isPacked && !c.whole.has(i) {
			recounted = s.uncountPacked(&t, c, h.pack(i))
		}
		switch {
		case c.whole.has(i):
			t.count(mode, -int(t.keys[i]))
			t.recorded[i] = 0
		case recounted || doubles[i] == 0:
		case c.coarsens && !isPacked && int(h.tally.recorded[i]) < 2*doubles[i]:
			t.count(mode, s.countLeft(h, c, mode)-int(t.keys[i]))
		default:
			s.uncountDoubles(&t, c, mode, losses)
		}
	}
	return t
}

// doublesAfter returns the keys of the calls after an undo that may have other records. It gives up if those calls have more keys than the losses.
func (h *Holding) doublesAfter(c *cut, losses []loss) (keys []keyspace.Key, few bool) {
	_, end := h.calls(c.first, c.last)
	most := 0
	for _, l := range losses {
		most += l.record.keys.len()
	}
	for _, r := range h.records[end:] {
		if most -= 1 + r.keys.len(); most < 0 {
			return nil, false
		}
		if r.doubled {
			keys = r.keys.appendTo(keys)
		}
	}
	keyspace.Sort(keys)
	return slices.Compact(keys), true
}

// uncountLater counts those keys as an undo leaves them, and takes them out of the gains of its losses. The rest of those gains can then just go.
func (s *Store) uncountLater(t *tally, h *Holding, c *cut, keys []keyspace.Key) {
	before := h.findFirsts(nil, keys, everyRecord)
	after := h.findFirsts(nil, keys, func(o *record, at int) bool { return !c.takes(o, only(keys[at])) })
	for i := range keys {
		t.move(before[i].strongest(nil), after[i].strongest(nil))
		before[i].credit(-1)
		after[i].credit(1)
	}
}

// countLeft returns how many keys of the listed records count in mode after a coarsening. That takes a key's weaker records with its stronger, so none changes mode.
func (s *Store) countLeft(h *Holding, c *cut, mode keyspace.Mode) (n int) {
	h.each(setOf(mode), func(r *record) bool {
		if !c.takes(r, r.span) {
			s.keys = slices.DeleteFunc(r.keys.appendTo(s.keys[:0]), func(k keyspace.Key) bool { return c.takes(r, only(k)) })
			n += r.countAmong(s.keys)
		}
		return true
	})
	return n
}

// countAmong returns how many of some keys of r count by that record, for a coarsening. That takes all of a key's records in a mode, or none.
// So any of them can be the one, and it is the pack, which then need not be searched for its own keys.
func (r *record) countAmong(keys []keyspace.Key) (n int) {
	if n = len(keys); !r.doubled {
		return n
	}
	rivals, has := atLeast[r.mode], r.holding.store.blankPossessions(n)
	if r.packed {
		rivals &^= setOf(r.mode)
	}
	r.holding.meetKeys(keys, rivals, func(o *record, i int) step {
		if has[i].exact == 0 && (o.mode != r.mode || o.packed || o.mention().precedes(r.mention())) {
			has[i].exact, n = o.mode, n-1
		}
		return nextMode
	})
	return n
}

// uncountDoubles counts each key that is lost in mode in the strongest mode that c leaves of it.
func (s *Store) uncountDoubles(t *tally, c *cut, mode keyspace.Mode, losses []loss) {
	var before, after []firsts
	for _, l := range losses {
		r := l.record
		if r.mode != mode || !r.doubled {
			continue
		}
		if s.keys = append(s.keys[:0], l.gone...); len(l.gone) == 0 {
			s.keys = r.keys.appendTo(s.keys)
		}
		if c.coarsens {
			t.count(mode, -r.countAmong(s.keys))
			continue
		}
		before = r.holding.findFirsts(before, s.keys, everyRecord)
		keys := s.keys[:0]
		for i, k := range s.keys {
			if c.strongestTaken(&before[i], k) == r { // so each key is dealt with once
				before[len(keys)] = before[i]
				keys = append(keys, k)
			}
		}
		after = r.holding.findFirsts(after, keys, func(o *record, at int) bool { return !c.takes(o, only(keys[at])) })
		for i := range keys {
			if before[i].strongest(nil) == mode {
				t.move(mode, after[i].strongest(nil))
			}
			if c.by != nil && after[i].mayAllGo(c) {
				c.outlived++
			}
			if c.final {
				before[i].credit(-1)
				after[i].credit(1)
			}
		}
	}
}

// strongestTaken returns the strongest of the first records of k from which c takes it, or nil.
func (c *cut) strongestTaken(f *firsts, k keyspace.Key) *record {
	for _, mode := range strongestFirst {
		if r := f[mode.Index()]; r.record != nil && c.takes(r.showing(r.call), only(k)) {
			return r.record
		}
	}
	return nil
}
