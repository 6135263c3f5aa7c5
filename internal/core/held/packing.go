package held

import (
	"slices"
	"sort"
	"time"
	"unsafe"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/packed"
	"rowlock/internal/net/wire"
)

// A record takes some 300 bytes, and a scattered key 60 more. So a large holding moves the keys of its settled calls into a packed.Set.
//
//  1. Packing changes where keys are, and not what is held: each keeps its mode and its call. It is no Change, and a standby packs at its own pace.
//  2. Only calls below the holding's floor are packed, in order. They have nothing left to absorb, and no key that an earlier call holds too.
//  3. The keys of one mode are a pack. It is one record in the trees of runs, and in no list. Before a search shows it
//     to anyone, it sets the record's call to that of the key that it has found.
//  4. Work does the packing. If that falls behind, each grant packs more keys than it has added.

// A packing is the packs of a holding.
type packing struct {
	holding *Holding
	set     *packed.Set
	packs   [keyspace.NumModes]*record // nil if the set has nothing in the mode
	last    uint64                     // no packed key has a later call
	floor   uint64                     // the calls below it may be packed
	marks   []mark                     // by call
	bytes   int64                      // charged
	queued  bool                       // in Store.packings
}

// A mark says when the calls from its own up to the next mark's were granted: to a millisecond, or for long locks at the latest.
type mark struct {
	call  uint64
	since clock.Time
}

const (
	// defaultPackAbove is a number of keys. Fewer take at most 6 MB as records, and a range passes them all in about a millisecond.
	defaultPackAbove = 1 << 14
	// packWork is the share of a slice that packing one key takes, and tidyWork that of one Set.Tidy.
	packWork, tidyWork = 16, defaultSlice
	// packRoom is the most by which packing a few keys can grow a holding.
	packRoom     = 8 << 10
	packingBytes = int64(unsafe.Sizeof(packing{}))
)

// pack returns that of h in the mode with an Index, or nil.
func (h *Holding) pack(m int) *record {
	if h.packing == nil {
		return nil
	}
	return h.packing.packs[m]
}

// eachPack yields those of h.
func (h *Holding) eachPack(yield func(*record) bool) {
	for m := 0; h.packing != nil && m < keyspace.NumModes; m++ {
		if r := h.packing.packs[m]; r != nil && !yield(r) {
			return
		}
	}
}

// mayHavePacked reports whether a packed key of h may be of the call first, or of a later one.
func (h *Holding) mayHavePacked(first uint64) bool {
	return h.packing != nil && first <= h.packing.last
}

func (r *record) tree() *packed.Tree { return r.holding.packing.set.In(r.mode) }

// showing returns r. If that is a pack, it stands for a key of the call from now on.
func (r *record) showing(call uint64) *record {
	if r.packed {
		marks := r.holding.packing.marks
		r.call, r.since = call, marks[sort.Search(len(marks)-1, func(i int) bool { return marks[i+1].call > call })].since
	}
	return r
}

// note must come before keys of a call are packed.
func (p *packing) note(call uint64, since clock.Time) {
	const grain = clock.Time(time.Millisecond)
	if n := len(p.marks) - 1; n >= 0 && (call <= p.marks[n].call || since/grain == p.marks[n].since/grain) {
		p.marks[n].since = max(p.marks[n].since, since)
		return
	}
	for p.marks = append(p.marks, mark{call, since}); len(p.marks) > 2; p.marks = p.marks[1:] {
		both := max(p.marks[0].since, p.marks[1].since)
		if since.Sub(both) < wire.LongAfter {
			break
		}
		p.marks[1].since = both
	}
}

func (s *Store) beginPacking(h *Holding) *packing {
	leafKeys := min(max(packed.LeafKeys*s.sizes.pack/defaultPackAbove, 3), packed.LeafKeys)
	h.packing = &packing{holding: h, set: packed.NewSet(leafKeys, h.Table.salt)}
	h.Table.packings++
	return h.packing
}

// endPacking takes all packed keys from h, which have been counted. The collector frees them, so that takes no time.
func (s *Store) endPacking(h *Holding) {
	for r := range h.eachPack {
		s.dropPack(r)
	}
	s.Refund(h.packing.bytes)
	*h.packing, h.packing = packing{}, nil
	h.Table.packings--
}

func (s *Store) dropPack(r *record) {
	p := r.holding.packing
	r.leaveTrees()
	s.points.records.remove(r.id)
	p.set.Clear(r.mode)
	p.packs[r.mode.Index()] = nil
}

// charge must follow each change to p, and has Work look at it.
func (s *Store) charge(p *packing) {
	bytes := packingBytes + p.set.Bytes() + int64(cap(p.marks))*int64(unsafe.Sizeof(mark{}))
	for range p.holding.eachPack {
		bytes += recordBytes + nodeBytes
	}
	s.spend(bytes - p.bytes)
	if p.bytes = bytes; !p.queued {
		p.queued, s.packings = true, append(s.packings, p)
	}
}

// offer follows a grant of so many keys, and says that the calls below floor may be packed.
// Each pack costs every call in its table a search. So the more there are, the larger a holding must be.
func (s *Store) offer(h *Holding, floor uint64, keys int) {
	p, unpacked := h.packing, sum(&h.tally.recorded)
	if p == nil {
		if unpacked <= s.sizes.pack*(1+h.Table.packings) || !s.admits(packRoom, 0) {
			return
		}
		p = s.beginPacking(h)
	}
	p.floor = floor
	s.charge(p)
	for _, mode := range keyspace.Modes {
		entries, _ := p.set.Count(mode)
		unpacked -= entries
	}
	if unpacked > 2*s.sizes.pack {
		for s.allowance = 2 * packWork * min(keys, maxRecordKeys); s.allowance > 0 && s.packSome(p); {
		}
	}
}

// packSome tidies p, or else packs keys until the allowance is used up. It reports whether it has found anything to do.
func (s *Store) packSome(p *packing) bool {
	h := p.holding
	if h == nil { // it has ended
		return false
	}
	if p.set.Tidy() {
		s.allowance -= tidyWork
		s.charge(p)
		return true
	}
	var whole []loss
	left := s.allowance
	for at, _ := h.calls(p.last, p.last); at < len(h.records) && h.records[at].call < p.floor && left > 0; at++ {
		r := h.records[at]
		if r.form != Keys {
			p.last = r.call
			continue
		}
		keys, rest := r.keys.split(s.keys[:0], left/packWork+1)
		if s.keys = keys; !s.admits(packRoom, 0) || !s.packKeys(r, keys) {
			break
		}
		if p.last, left = r.call, left-recordWork-packWork*len(keys); rest.len() > 0 {
			s.replace(r, keys, rest, 0)
		} else {
			whole = append(whole, loss{record: r})
		}
	}
	any := left < s.allowance
	s.remove(h, whole)
	s.allowance = left
	return any
}

// packKeys adds some keys of r to its holding's pack. It refuses a key that is there already, which takes a faulty client.
func (s *Store) packKeys(r *record, keys []keyspace.Key) bool {
	p := r.holding.packing
	if r.doubled {
		for range p.set.In(r.mode).Find(keys) {
			return false
		}
	}
	s.calls = slices.Grow(s.calls[:0], len(keys))[:len(keys)]
	for i := range s.calls {
		s.calls[i] = r.call
	}
	p.note(r.call, r.since)
	for i, n := range s.insert(p, r.mode, keys, s.calls, r.doubled) {
		r.gain[i] -= n
	}
	return true
}

// insert returns what the count of packed keys gains.
func (s *Store) insert(p *packing, mode keyspace.Mode, keys []keyspace.Key, calls []uint64, doubled bool) (gained gain) {
	h, had := p.holding, p.count()
	inOtherPack := p.set.Insert(mode, keys, calls)
	r, span := p.packs[mode.Index()], boundsOf(keys)
	if r == nil {
		r = &record{holding: h, table: h.Table, era: h.eras[mode.Index()], place: run, packed: true, mode: mode, span: span, serial: s.random()}
		r.id, p.packs[mode.Index()] = s.points.records.add(r), r
		r.enterTrees()
	}
	r.setSpan(hull(r.span, span))
	for o := range h.eachPack {
		o.doubled = o.doubled || inOtherPack || o == r && doubled
	}
	s.charge(p)
	for i, n := range p.count() {
		gained[i] = n - had[i]
	}
	return gained
}

// count returns the packed keys, each in the strongest mode in which it is packed.
func (p *packing) count() (keys gain) {
	for i, mode := range keyspace.Modes {
		_, n := p.set.Count(mode)
		keys[i] = int32(n)
	}
	return keys
}

func (r *record) setSpan(span keyspace.Range) {
	if span != r.span {
		r.leaveTrees()
		r.span = span
		r.enterTrees()
	}
}

// notePackedLoss must follow when the set of h has lost keys.
func (s *Store) notePackedLoss(h *Holding) {
	for r := range h.eachPack {
		if entries, _ := h.packing.set.Count(r.mode); entries == 0 {
			s.dropPack(r)
		} else {
			r.setSpan(r.tree().Bounds())
		}
	}
	if !h.Packed() {
		s.endPacking(h)
	} else {
		s.charge(h.packing)
	}
}

// addPacked applies an opPacked. An image has those first, and each mode's keys in order, so none can be there already.
func (s *Store) addPacked(h *Holding, c *Change, now clock.Time) {
	p := h.packing
	if p == nil {
		p = s.beginPacking(h)
	}
	if len(c.keys) == 0 {
		p.note(c.first, now)
		s.charge(p)
		return
	}
	p.last = max(p.last, slices.Max(c.calls))
	h.tally.recorded[c.mode.Index()] += int32(len(c.keys))
	for i, n := range s.insert(p, c.mode, c.keys, c.calls, false) {
		h.tally.count(keyspace.Modes[i], int(n))
	}
}

// takesPacked reports whether c, an opPacked, comes where an image has it.
func (h *Holding) takesPacked(c *Change) bool {
	if len(c.keys) == 0 {
		return true
	}
	r := h.pack(c.mode.Index())
	return h.packing != nil && len(h.packing.marks) > 0 && len(h.records) == 0 && (r == nil || r.span.Hi.Less(c.keys[0]))
}
