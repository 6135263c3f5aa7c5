package held

import (
	"sort"
	"time"
	"unsafe"

	"rowlock/internal/clock"
	"rowlock/internal/core/fifo"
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
//  4. Keys are packed in idle time, if there is any. Otherwise a grant first packs about as many as it adds, and leaves any more to Work.
//     The set's rebuilds are left to Store.Rebuild.

// A packing is the packs of a holding.
type packing struct {
	holding *Holding
	set     *packed.Set
	packs   [keyspace.NumModes]*record // nil if the set has nothing in the mode
	last    uint64                     // no packed key has a later call
	floor   uint64                     // the calls below it may be packed
	marks   []mark                     // by call
	bytes   int64                      // charged

	unimaged uint64 // no Image has a record whose added is this or more, so those can be used again

	behind, untidy bool // it is in that list of its store
}

// A mark says when the calls from its own up to the next mark's were granted: to a millisecond, or for long locks at the latest.
type mark struct {
	call  uint64
	since clock.Time
}

const (
	// defaultPackAbove is a number of keys. Fewer take at most 6 MB as records, and a range passes them all in about a millisecond.
	defaultPackAbove = 1 << 14
	// packWork is the share of a slice that packing one key takes, and likewise freeing its record.
	packWork = 16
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
	h.packing = &packing{holding: h, unimaged: h.changes + 1, set: packed.NewSet(leafKeys, h.Table.salt)}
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

// charge must follow each change to p.
func (s *Store) charge(p *packing) {
	bytes := packingBytes + p.set.Bytes() + int64(cap(p.marks))*int64(unsafe.Sizeof(mark{}))
	for range p.holding.eachPack {
		bytes += recordBytes + nodeBytes
	}
	s.spend(bytes - p.bytes)
	if p.bytes = bytes; !p.untidy && p.set.MayBeDue() {
		p.untidy, s.untidy = true, append(s.untidy, p)
	}
	s.countUncoarsenable(p.holding)
}

// HasToRebuild is false if Rebuild has nothing to do.
func (s *Store) HasToRebuild() bool { return len(s.untidy) > 0 }

// Rebuild packs some thousands of packed keys anew. Nearly all of that is the work that it passes to meanwhile, which needs no access to s.
// So meanwhile may let others use s while the work runs. It reports whether s is still open.
func (s *Store) Rebuild(meanwhile func(work func()) (open bool)) {
	p := s.untidy[0]
	if s.untidy, p.untidy = fifo.Delete(s.untidy, 0), false; p.holding == nil {
		return
	}
	if r := p.set.NextRebuild(); r != nil && meanwhile(func() { r.Run(s.config.GiveWay) }) && p.holding != nil {
		r.Finish()
		s.charge(p)
	}
}

// offer follows a grant, and says that the calls below floor may be packed.
// Each pack costs every call in its table a search. So the more there are, the larger a holding must be.
func (s *Store) offer(h *Holding, floor uint64) {
	if h.packing == nil {
		above := s.sizes.pack
		if h.Table.ID.IsSharded() { // its transaction has as many keys in every other shard
			above = max(above/16, 1)
		}
		if sum(&h.tally.recorded) <= above*(1+h.Table.packings) || !s.admits(packRoom, 0) {
			return
		}
		s.charge(s.beginPacking(h))
	}
	h.packing.floor, s.offered = floor, h.packing
}

// packOffered comes before a grant of so many keys. It packs as many of those that the grant before has offered, and PackIdly has left.
func (s *Store) packOffered(h *Holding, floor uint64, keys int) {
	if p := h.packing; p != nil {
		p.floor, s.allowance = min(p.floor, floor), packWork*(min(keys, 2*maxRecordKeys)+2)
		s.packOrPutOff(p)
	}
}

// HasOffered is false if PackIdly has nothing to do.
func (s *Store) HasOffered() bool { return s.offered != nil }

// PackIdly packs a few of the keys that the latest grant has offered, in about the time that a short call takes.
// It is for a thread that has nothing else to do, and need never be called.
func (s *Store) PackIdly() {
	if s.allowance = s.config.Slice; s.offered != nil && !s.packSome(s.offered, max(s.config.Slice/packWork, 1)) {
		s.offered = nil
	}
}

// packOrPutOff packs whole records, and has Work go on if the allowance is not enough.
func (s *Store) packOrPutOff(p *packing) {
	if more := s.packSome(p, maxRecordKeys); more && !p.behind {
		p.behind, s.behind = true, append(s.behind, p)
	}
}

// packSome packs records until the allowance is used up, and at most so many keys of one. It reports whether there are more.
func (s *Store) packSome(p *packing, most int) (more bool) {
	h := p.holding
	if h == nil { // it has ended
		return false
	}
	var done []loss
	at, _ := h.calls(p.last, p.last)
	for left := s.allowance; at < len(h.records) && h.records[at].call < p.floor; at++ {
		if r := h.records[at]; r.form == Keys {
			if more = left <= 0; more || !s.packLast(r, most) {
				break
			}
			if more = len(s.keys) < r.keys.len(); more {
				p.last, h.gainsFrom = r.call, max(h.gainsFrom, r.added+1)
				s.replaceKeys(r, s.keys, r.keys.slice(0, r.keys.len()-len(s.keys)), 0)
				break
			}
			done, left = append(done, loss{record: r}), left-packWork*(r.keys.len()+1)
		}
		p.last = h.records[at].call
	}
	if len(done) > 0 {
		s.remove(h, done)
		s.allowance = 0
	}
	s.countUncoarsenable(h)
	return more
}

// packLast adds the last keys of r, up to so many, to its holding's pack, and leaves them in s.keys. Keys above all that are packed go together, which is quicker.
// It refuses if memory is full. It also refuses a key that is there already, which takes a faulty client.
func (s *Store) packLast(r *record, most int) bool {
	p, last := r.holding.packing, r.keys
	if last.len() > most && !p.set.In(r.mode).Precedes(r.span.Lo) {
		last = last.slice(last.len()-most, last.len())
	}
	if s.keys = last.appendTo(s.keys[:0]); !s.admits(packRoom, 0) {
		return false
	}
	if r.doubled {
		for range p.set.In(r.mode).Find(s.keys) {
			return false
		}
	}
	p.note(r.call, r.since)
	inOtherPack := p.set.Insert(r.mode, s.keys, r.call)
	s.notePacked(p, r.mode, boundsOf(s.keys), inOtherPack)
	pack := p.packs[r.mode.Index()]
	pack.doubled = pack.doubled || r.doubled
	return true
}

// notePacked must follow when the set of p has gained keys in a span.
func (s *Store) notePacked(p *packing, mode keyspace.Mode, span keyspace.Range, inOtherPack bool) {
	h, r := p.holding, p.packs[mode.Index()]
	if r == nil {
		r = &record{holding: h, table: h.Table, era: h.eras[mode.Index()], place: run, packed: true, mode: mode, span: span, serial: s.random()}
		r.id, p.packs[mode.Index()] = s.points.records.add(r), r
		r.enterTrees()
	}
	r.setSpan(hull(r.span, span))
	for o := range h.eachPack {
		o.doubled = o.doubled || inOtherPack
	}
	s.charge(p)
}

// countPacked sets the count of keys in the tally of h, which must have no keys but packed ones.
func (h *Holding) countPacked() {
	for i, mode := range keyspace.Modes {
		entries, keys := h.packing.set.Count(mode)
		h.tally.count(mode, keys-int(h.tally.keys[i]))
		h.tally.recorded[i] = int32(entries)
	}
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
			span, _ := r.tree().Bounds(r.span)
			r.setSpan(span)
		}
	}
	if !h.Packed() {
		s.endPacking(h)
	} else {
		s.charge(h.packing)
	}
}

// addPacked applies an opPacked, unless it is malformed or out of place. An image has its marks first, then its packs, and then its records.
func (s *Store) addPacked(h *Holding, c *Change, now clock.Time) bool {
	p := h.packing
	if len(c.piece) == 0 {
		if p == nil {
			p = s.beginPacking(h)
		}
		p.note(c.first, now)
		s.charge(p)
		return true
	}
	if p == nil || len(p.marks) == 0 || len(h.records) > 0 {
		return false
	}
	loaded, ok := p.set.Load(c.mode, c.piece)
	if ok {
		if p.last = max(p.last, loaded.LastCall); loaded.NonIntegers {
			h.nonIntegers |= setOf(c.mode)
		}
		s.notePacked(p, c.mode, loaded.Span, loaded.Doubled)
		h.countPacked()
	}
	return ok
}
