package held

import (
	"math"
	"slices"
	"sort"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// A record is some keys or one range that a call has added in one mode. What it says never changes, so an Image can share it:
// a record that loses some keys is replaced.
type record struct {
	holding *Holding
	table   *Table
	era     uint64
	id      uint32
	dead    bool
	doubled bool // its holding may have another record of one of its keys
	place   place
	piled   bool // it is a run only until Work has hashed it
	packed  bool // it is a pack, and has no list of keys: see packing.go

	returned bool // its call is known to have, though the floor has yet to pass it: see pending.go

	form      Form
	mode      keyspace.Mode
	bytes     int32
	call      uint64
	savepoint uint64 // as in Change
	since     clock.Time
	span      keyspace.Range // a range, or the bounds of keys
	keys      keyList
	absorbed  int64 // the weight that an explicit range stands for

	gain  gain   // see recount.go
	added uint64 // Holding.changes before it came

	serial uint64 // unique and random, so it also balances the trees
	own    node   // in its holding's tree
}

// A record is small enough to be copied, hashed or sent in one step.
const maxRecordKeys, maxRecordTails = 2048, 64 << 10

// A place says how others find a record.
type place uint8

const (
	ranged place = iota // in the table's tree of ranges
	run                 // in its tree of runs, and then by a binary search
	hashed              // by the hash of each key, or through the table's logs
	places
)

// maxPile is how many runs may lie over one key. Each costs every call there a search, so a short one, which saves little, tolerates fewer.
const maxPile = 4

// A log tells a range whether to look at a holding's hashed records. It is never too narrow.
type log struct {
	lo, hi  uint64 // heads
	modes   modeSet
	holding *Holding
}

func (r *record) held() bool { return !r.dead && r.current() }

// current reports whether r is in its holding's trees, dead or not.
func (r *record) current() bool { return r.era == r.holding.eras[r.mode.Index()] }

// common yields the positions of those of the ascending keys that r has too.
func (r *record) common(keys []keyspace.Key, yield func(int) bool) bool {
	if !r.packed {
		for i := range r.keys.common(keys) {
			if !yield(i) {
				return false
			}
		}
		return true
	}
	from, to := within(keys, r.span)
	for i, call := range r.tree().Find(keys[from:to]) {
		if r.showing(call); !yield(from + i) {
			return false
		}
	}
	return true
}

// keysIn yields in order the keys of r in span. It reports false if yield did.
func (r *record) keysIn(span keyspace.Range, yield func(keyspace.Key) bool) bool {
	if r.packed {
		for k := range r.tree().Scan(span, 0, math.MaxUint64) {
			if !yield(k) {
				return false
			}
		}
	}
	return r.keys.each(span, yield)
}

// firstIn returns the lowest key of r in span, if its call is not before first.
func (r *record) firstIn(span keyspace.Range, first uint64) (k keyspace.Key, found bool) {
	if !r.packed {
		k, found = r.keys.firstIn(span)
		return k, found && r.call >= first
	}
	return r.firstPackedIn(span, first)
}

func (r *record) firstPackedIn(span keyspace.Range, first uint64) (k keyspace.Key, found bool) {
	for k, call := range r.tree().Scan(span, first, math.MaxUint64) {
		r.showing(call)
		return k, true
	}
	return k, false
}

// newRecord returns an indexed record for h, of the keys or the range in c. It is in no list and no tally.
func (s *Store) newRecord(h *Holding, c *Change, now clock.Time) *record {
	r := s.spareRecords.get()
	if r == nil {
		r = new(record)
		r.id = s.points.records.add(r)
	}
	r.holding, r.table, r.era = h, h.Table, h.eras[c.mode.Index()]
	r.dead, r.doubled, r.piled, r.returned = false, false, false, false
	r.form, r.mode, r.call, r.savepoint, r.absorbed, r.since = c.form, c.mode, c.first, c.savepoint, c.weight, now
	r.span, r.serial, r.place = boundsOf(c.keys), s.random(), ranged
	var tails int64
	if c.draft != nil {
		r.keys, tails = c.draft.keys, c.draft.tails
	} else if c.form == Keys {
		r.keys.set(c.keys)
		tails = tailBytes(r.keys.keys)
	}
	if c.form == Keys {
		s.choosePlace(r)
	}
	if len(r.keys.keys) > 0 {
		h.nonIntegers |= setOf(r.mode)
	}
	r.bytes = int32(r.cost(tails))
	h.bytes += int64(r.bytes)
	s.spend(int64(r.bytes))
	s.index(r)
	return r
}

// choosePlace keeps many keys as a run, which costs nothing for each, unless that would make a pile.
func (s *Store) choosePlace(r *record) {
	switch {
	case r.keys.len() < s.sizes.run:
		r.place = hashed
	case !r.table.trees[run].overlap(&Claim{Form: Explicit, Range: r.span}, allModes, min(1+r.keys.len()/(4*s.sizes.run), maxPile)):
		r.place = run
	case s.allowance > 0:
		r.place = hashed
		s.allowance -= r.keys.len()
	default:
		r.place, r.piled = run, true
		s.unhashed = append(s.unhashed, r)
	}
}

func (r *record) enterTrees() {
	h, t, m := r.holding, r.table, r.mode.Index()
	h.trees[r.place][m] = h.trees[r.place][m].Insert(&r.own, r)
	if r.place != hashed {
		t.trees[r.place][m] = t.trees[r.place][m].Insert(new(node), r)
	}
}

func (r *record) leaveTrees() {
	h, t, m := r.holding, r.table, r.mode.Index()
	if r.current() {
		h.trees[r.place][m] = h.trees[r.place][m].Remove(r)
	}
	if r.place != hashed {
		t.trees[r.place][m] = t.trees[r.place][m].Remove(r)
	}
}

func (s *Store) index(r *record) {
	if r.enterTrees(); r.place != hashed {
		return
	}
	h, t, m := r.holding, r.table, r.mode.Index()
	s.points.add(r)
	t.hashed[m]++
	if h.log == 0 {
		t.logs = append(t.logs, log{lo: head(r.span.Lo), holding: h})
		h.log = int32(len(t.logs))
	}
	l := &t.logs[h.log-1]
	l.lo, l.hi, l.modes = min(l.lo, head(r.span.Lo)), max(l.hi, head(r.span.Hi)), l.modes|setOf(r.mode)
}

func (s *Store) unindex(r *record) {
	r.leaveTrees()
	if s.allowance -= recordWork; r.place != hashed {
		return
	}
	moved := s.points.cells.moved
	s.points.remove(r)
	r.table.hashed[r.mode.Index()]--
	s.allowance -= r.keys.len() + s.points.cells.moved - moved
}

// free returns the bytes of a record that is no longer held, and takes it out of every index.
func (s *Store) free(r *record) (bytes int64) {
	s.unindex(r)
	if r.current() {
		r.holding.dead[r.mode.Index()]--
	}
	r.own = node{}
	p := r.holding.packing
	mayBeRead := r.holding.imaged && (p == nil || r.added < p.unimaged)
	if !mayBeRead {
		r.keys.empty()
	}
	if mayBeRead || !s.spareRecords.put(r) {
		s.points.records.remove(r.id)
	}
	s.freeing -= int64(r.bytes)
	return int64(r.bytes)
}

// endEras takes all records in some modes out of the hands of h. They stay in its lists.
func (s *Store) endEras(h *Holding, modes modeSet) {
	if h.Table != nil {
		s.giveUpOf(h)
	}
	era := s.unique()
	h.nonIntegers &^= modes
	for m := range h.eras {
		if modes.has(m) {
			h.eras[m], h.dead[m], h.trees[ranged][m], h.trees[run][m], h.trees[hashed][m] = era, 0, nil, nil, nil
		}
	}
}

// dropModes takes from h all its records in some modes, which have been counted. It returns the bytes that it has freed so far.
func (s *Store) dropModes(h *Holding, modes modeSet) (bytes int64) {
	s.endEras(h, modes)
	for _, list := range [...]*[]*record{&h.records, &h.coarse} {
		all := *list
		dead := all[:0]
		*list = nil
		for _, r := range all {
			if modes.has(r.mode.Index()) {
				dead = append(dead, r)
				h.lose(int64(r.bytes))
			} else {
				*list = append(*list, r)
			}
		}
		bytes += s.bury(&dead)
	}
	return bytes
}

// dropAll empties h in a time that does not grow with it. It returns the bytes that it has freed so far.
func (s *Store) dropAll(h *Holding) (bytes int64) {
	if h.packing != nil {
		s.endPacking(h)
	}
	s.endEras(h, allModes)
	h.tally = tally{}
	h.lose(h.bytes)
	s.countUncoarsenable(h)
	if t := h.Table; h.log != 0 {
		if last := pop(&t.logs); last.holding != h {
			t.logs[h.log-1], last.holding.log = last, h.log
		}
		t.logs, h.log = trimmed(t.logs), 0
	}
	return s.bury(&h.records) + s.bury(&h.coarse)
}

// calls returns the positions of the records of the calls from first to last.
func (h *Holding) calls(first, last uint64) (from, to int) {
	n := len(h.records)
	if n == 0 || h.records[n-1].call < first {
		return n, n
	}
	from = sort.Search(n, func(i int) bool { return h.records[i].call >= first })
	return from, from + sort.Search(n-from, func(i int) bool { return h.records[from+i].call > last })
}

// list puts r after the other records of its call.
func (h *Holding) list(r *record) {
	if r.form == Coarsened {
		h.coarse = append(h.coarse, r)
	} else if _, at := h.calls(r.call, r.call); at == len(h.records) {
		h.records = append(h.records, r)
	} else {
		h.records = slices.Insert(h.records, at, r)
	}
}

func (h *Holding) position(r *record) int {
	from, to := h.calls(r.call, r.call)
	return from + slices.Index(h.records[from:to], r)
}

// replace puts a record with fewer keys, or a range with another weight, in the place of the one that l is of.
// That takes over its id and its kind of index. So the keys that stay are not hashed again, and never pile up as runs.
func (s *Store) replace(l loss, absorbed int64) {
	var rest keyList
	rest.set(l.rest)
	s.replaceKeys(l.record, l.gone, rest, absorbed)
}

func (s *Store) replaceKeys(r *record, gone []keyspace.Key, rest keyList, absorbed int64) {
	h := r.holding
	r.leaveTrees()
	fresh := new(*r)
	r.dead, r.own, fresh.absorbed = true, node{}, absorbed
	if r.form == Keys {
		fresh.span, fresh.keys = keyspace.Range{Lo: rest.at(0), Hi: rest.at(rest.len() - 1)}, rest
	}
	for i := 0; r.place == hashed && i < len(gone); i++ {
		s.points.removeHash(r, r.table.hash(gone[i]))
	}
	if r.piled {
		s.unhashed = append(s.unhashed, fresh)
	}
	h.records[h.position(r)], fresh.bytes = fresh, int32(fresh.cost(tailBytes(fresh.keys.keys)))
	s.points.records.set(r.id, fresh)
	fresh.enterTrees()
	h.bytes -= int64(r.bytes - fresh.bytes)
	s.Refund(int64(r.bytes - fresh.bytes))
}

func (h *Holding) kill(r *record) {
	r.dead = true
	h.dead[r.mode.Index()]++
	h.lose(int64(r.bytes))
}

// lose notes that records of so many bytes are no longer held, and have yet to be freed.
func (h *Holding) lose(bytes int64) {
	h.bytes -= bytes
	h.store.freeing += bytes
}
