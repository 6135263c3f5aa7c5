package locktable

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"slices"

	"rowlock/internal/core/keyspace"
)

// A snapshot is a shard's state as it travels. It has only what was granted and asked;
// tallies, needs and reservations are worked out again. Keys are in the form of keyspace.Pack.
type snapshot struct {
	Txns  []savedTxn
	Calls []savedCall // oldest first
}

type savedTxn struct {
	ID                        TxnID
	Forked, Holder, Coarsened bool
	EmptyHanded               bool
	State                     State
	Opening                   uint64
	Shed                      uint32
	Spares                    uint32
	KeptBelow                 uint64
	Holdings                  []savedHolding
}

type savedHolding struct {
	Table  keyspace.Table
	Locked int64
	Claims []savedClaim

	Sketch, SketchRest []uint64
	SketchBacklog      []uint64
	SketchGroups       []savedGroup
	Sketched           int64
	SketchOverlap      int
	SketchForm         sketchForm

	// The records that differ from an earlier one only in Revocable. Version 0.1.0 would take them for twins, and must not see them.
	// And the ranges that a revocable one is about to absorb, which it would keep for good.
	Repeats []savedClaim
}

type savedClaim struct {
	Kind  kind
	Mode  keyspace.Mode
	Level uint32
	Part  uint64 // if it is provisional
	Keys  []byte // or a range's ends

	// Its grant's id, if that is revocable. Version 0.1.0 must take it for final: it frees a Part on any withdrawal, even one that lost the race.
	Revocable uint64
	Sharers   []uint64        // all its grants, if it is a counted claim
	Call      savedCallNumber // of its grant
}

type savedCall struct {
	Txn                 int
	ID                  uint64
	Table               keyspace.Table
	Mode                keyspace.Mode
	Level, Shrunk       uint32
	IsRange, Passes     bool
	Aside, Outside      bool // Aside means passive: gob writes these names, so they stay
	Passed, LongHolders uint8
	LaterRanges         uint8
	PassedOutside       uint8
	LongHolder          TxnID
	Keys, Ranges        []byte // the ends of its range, and then of the folded ones
	Stops               []byte
	Locked, InRange     int64  // the first includes the second
	Named               []byte // keys that the second includes, and that are not in the sketch
	Provisional         bool
	Revocable           bool
	Call                savedCallNumber
}

// A savedCallNumber is a Request.Call plus one, so that it is UnknownCall in a snapshot of version 0.1.0.
type savedCallNumber uint64

func (n savedCallNumber) call() uint64 { return uint64(n) - 1 }

var (
	errSnapshot = errors.New("locktable: malformed snapshot")
	errNoRoom   = errors.New("locktable: the snapshot does not fit in lock memory")
)

func packRanges(ranges ...keyspace.Range) []byte {
	var ends []keyspace.Key
	for _, r := range ranges {
		ends = append(ends, r.Lo, r.Hi)
	}
	return keyspace.Pack(nil, ends)
}

func unpackRanges(b []byte) (ranges []keyspace.Range, ok bool) {
	ends, err := keyspace.Unpack(nil, b)
	for ; len(ends) >= 2 && !ends[1].Less(ends[0]); ends = ends[2:] {
		ranges = append(ranges, keyspace.Range{Lo: ends[0], Hi: ends[1]})
	}
	return ranges, err == nil && len(ends) == 0 && len(ranges) > 0
}

// Export returns the transactions of s, and a state from which Import makes the same ones in the same order.
// Some calls are left out: see [Txn.Travels]. It changes nothing.
func (s *Shard) Export() (txns []*Txn, state []byte) {
	var snap snapshot
	var waiting []*call
	for _, m := range s.txns {
		t := m.value
		saved := savedTxn{ID: t.ID, Forked: t.forked, Holder: t.holder, EmptyHanded: t.emptyHanded, Coarsened: t.coarsened, State: t.state, Shed: t.lapses, KeptBelow: t.keptBelow}
		staged := len(t.calls) - int(t.waiting) // each would leave a spare
		saved.Spares, saved.Opening = t.spares+uint32(staged), t.opening
		for _, h := range t.holdings {
			saved.Holdings = append(saved.Holdings, h.save())
		}
		txns, snap.Txns, waiting = append(txns, t), append(snap.Txns, saved), append(waiting, t.calls...)
	}
	waiting = slices.DeleteFunc(waiting, func(c *call) bool { return !c.travels() })
	slices.SortFunc(waiting, func(a, b *call) int { return cmp.Compare(a.age, b.age) })
	for _, c := range waiting {
		snap.Calls = append(snap.Calls, c.save())
	}
	var b bytes.Buffer
	if err := gob.NewEncoder(&b).Encode(snap); err != nil {
		panic(err) // only a type that gob cannot encode would get here
	}
	return txns, b.Bytes()
}

// Travels reports whether a call is in the state that Export returns. One that is not is simply asked again, from its first part.
func (t *Txn) Travels(call uint64) bool {
	c := t.call(call)
	return c != nil && c.travels()
}

// travels is false for a staged call, and for one with folded keys in a sharing mode, which version 0.1.0 would take for a damaged snapshot.
func (c *call) travels() bool { return c.age != 0 && !c.isAbsorbed() }

func (h *holding) save() savedHolding {
	saved, absorbed, seen := savedHolding{Table: h.table.id, Locked: h.locked}, h.aboutToBeAbsorbed(), twins{}
	var keys, repeats []keyspace.Key
	h.sketch.save(&saved)
	for _, m := range h.claims {
		c := m.value
		like := c.saved()
		keys, repeats = sorted(c.appendKeys(keys[:0])), repeats[:0]
		if c.kind != exactKeys {
			keys = append(keys, c.span.Lo, c.span.Hi)
			if like.Part == 0 && absorbed[c] {
				saved.Repeats = like.appendTo(saved.Repeats, keys)
				continue
			}
		} else if h.tally.twice {
			var left []keyspace.Key
			h.eachDouble(keys, c.mode, c, func(k keyspace.Key, _ *claim) {
				if seen.add(k, like) {
					left = append(left, k)
				} else if like.Part == 0 && seen.addForEarlierVersion(k, like) {
					left, repeats = append(left, k), append(repeats, k)
				}
			})
			keys = except(keys, sorted(left))
			saved.Repeats = like.appendTo(saved.Repeats, sorted(repeats))
		}
		saved.Claims = like.appendTo(saved.Claims, keys)
	}
	return saved
}

// saved returns c without its keys.
func (c *claim) saved() savedClaim {
	saved := savedClaim{Kind: c.kind, Mode: c.mode, Level: c.level, Part: c.savedPart()}
	if i, found := c.holding.txn.findProvision(saved.Part); found {
		saved.Call = savedCallNumber(c.holding.txn.provisions[i].call + 1)
	}
	if c.revocable() {
		saved.Part, saved.Revocable = 0, saved.Part
	}
	if c.count != nil {
		saved.Sharers = c.count.grants
	}
	return saved
}

// appendTo appends c with the given keys, if there are any.
func (c savedClaim) appendTo(claims []savedClaim, keys []keyspace.Key) []savedClaim {
	if len(keys) == 0 {
		return claims
	}
	c.Keys = keyspace.Pack(nil, keys)
	return append(claims, c)
}

// savedPart is the part that a snapshot names for c: of a counted claim, the first. A grant that has been kept is like any other.
func (c *claim) savedPart() uint64 {
	switch {
	case c.count != nil:
		return c.count.grants[0]
	case c.provisional():
		return c.part
	}
	return 0
}

// grant returns the id under which c may yet be given back, or 0.
func (c savedClaim) grant() uint64 { return cmp.Or(c.Revocable, c.Part) }

// twins finds the records of one key that are saved alike. Two parts that were granted one key have a record each, and once they are kept
// nothing in a snapshot tells those apart. They could then come into one claim, which no index can hold. Version 0.1.0 neither leaves
// twins out nor expects them, so both ends do that. A key can have thousands of records, so they are not compared with each other.
type twins map[savedRecord]bool

type savedRecord struct {
	key            keyspace.Key
	mode           keyspace.Mode
	level          uint32
	grant          uint64
	counted, blind bool
}

// add reports whether the record of k in c is the twin of one that was added before.
func (t twins) add(k keyspace.Key, c savedClaim) bool {
	return t.put(savedRecord{key: k, mode: c.Mode, level: c.Level, grant: c.grant(), counted: len(c.Sharers) > 0})
}

// addForEarlierVersion is add for a reader that takes revocable grants for final.
func (t twins) addForEarlierVersion(k keyspace.Key, c savedClaim) bool {
	return t.put(savedRecord{key: k, mode: c.Mode, level: c.Level, blind: true})
}

func (t twins) put(r savedRecord) (before bool) {
	before, t[r] = t[r], true
	return before
}

// eachDouble visits, once each, those of the ascending keys that h has exact in just that mode in a claim other than beside. It shows one such claim.
func (h *holding) eachDouble(keys []keyspace.Key, mode keyspace.Mode, beside *claim, visit func(keyspace.Key, *claim)) {
	p := keysPiece(keys, mode)
	var visited []bool
	once := func(c *claim, at keyspace.Range) step {
		if c == beside || c.kind != exactKeys || c.mode != mode {
			return next
		}
		if visited == nil {
			visited = make([]bool, len(keys))
		}
		if i := below(keys, at.Lo); !visited[i] {
			visited[i] = true
			visit(at.Lo, c)
		}
		return nextKey
	}
	if x := h.table.held.of(mode); h.records <= fewClaims {
		h.meet(&p, once)
	} else if x.size > 0 && h.bounds.Overlaps(p.span) {
		h.searchOwn(&p, once, func(f filter, visit visitor) bool { return x.meetKeys(&p, f, visit) })
	}
}

// except removes some ascending keys from keys.
func except(keys, some []keyspace.Key) []keyspace.Key {
	return slices.DeleteFunc(keys, func(k keyspace.Key) bool {
		_, found := slices.BinarySearchFunc(some, k, keyspace.Key.Compare)
		return found
	})
}

func (c *call) save() savedCall {
	inRange := c.inRange + int64(len(c.named.keys))
	saved := savedCall{
		Txn: int(c.holding.txn.slot) - 1, ID: c.id, Table: c.holding.table.id, Mode: c.mode, Level: c.level,
		Shrunk: c.shrunk, IsRange: c.isRange, Passes: c.passes, Locked: c.locked + inRange, InRange: inRange, Provisional: c.isPart(), Revocable: c.revocable,
		Call: savedCallNumber(c.ask.call + 1), Named: keyspace.Pack(nil, sorted(slices.Clone(c.named.keys))),
		Stops: keyspace.Pack(nil, c.stops), Aside: c.passive, Outside: c.side == outside,
		Passed: c.passed, LaterRanges: c.laterRanges, PassedOutside: c.passedOutside, LongHolders: c.longHolders, LongHolder: c.cause.holder,
		Keys: keyspace.Pack(nil, c.keys), Ranges: packRanges(append([]keyspace.Range{only(c.span.Lo)}, c.folded...)...),
	}
	if c.isRange {
		saved.Ranges = packRanges(c.span)
	}
	if c.replaced {
		saved.Shrunk++ // its replacement is worked out afresh
	}
	return saved
}

// Import makes a shard from a state that Export returned. Work must follow.
func Import(c Config, state []byte) (*Shard, []*Txn, error) {
	var snap snapshot
	if err := gob.NewDecoder(bytes.NewReader(state)).Decode(&snap); err != nil {
		return nil, nil, fmt.Errorf("%w: %v", errSnapshot, err)
	}
	s := NewShard(c)
	s.crowd = math.MaxInt                                                 // no call is joining: each reserves as it did
	s.config.Queuing, s.config.Wanted, s.config.Contested = nil, nil, nil // the owner does not know the transactions yet
	txns, err := s.restore(&snap)
	s.crowd, s.config = defaultCrowd, c
	if err != nil {
		s.Close()
		return nil, nil, err
	}
	s.reconcile()
	return s, txns, nil
}

func (s *Shard) restore(snap *snapshot) (txns []*Txn, err error) {
	for _, saved := range snap.Txns {
		t := s.Begin()
		if t == nil {
			return nil, errNoRoom
		}
		if saved.State > Long {
			return nil, errSnapshot
		}
		t.ID, t.holder, t.coarsened, t.state = saved.ID, saved.Holder, saved.Coarsened, saved.State
		t.shed, t.lapses, t.leastStamp, t.keptBelow = saved.Shed, saved.Shed, saved.Shed, saved.KeptBelow
		if !s.admit(stagedBytes*int64(saved.Spares), 0) {
			return nil, errNoRoom
		}
		for range saved.Spares {
			s.keepSpare(t)
		}
		if saved.Forked {
			t.Fork()
		}
		t.emptyHanded, t.opening = saved.EmptyHanded, saved.Opening
		if !s.restoreProvisions(t, saved.Holdings) {
			return nil, errNoRoom
		}
		for _, h := range saved.Holdings {
			if err := s.restoreHolding(t, h); err != nil {
				return nil, err
			}
		}
		txns = append(txns, t)
	}
	hidden := hideRepeats(txns, snap.Calls)
	for _, saved := range snap.Calls {
		if saved.Txn < 0 || saved.Txn >= len(txns) {
			return nil, errSnapshot
		}
		if err := s.restoreCall(txns[saved.Txn], saved); err != nil {
			return nil, err
		}
	}
	s.showRepeats(hidden)
	return txns, nil
}

func (s *Shard) restoreHolding(t *Txn, saved savedHolding) error {
	if t.find(saved.Table) != nil {
		return errSnapshot
	}
	h := s.holding(t, saved.Table, nil)
	if h == nil {
		return errNoRoom
	}
	h.locked, t.locked = saved.Locked, t.locked+saved.Locked
	claims, seen := slices.Concat(saved.Claims, saved.Repeats), twins{}
	for _, c := range claims { // before h has any, or each search would go through those too
		p, ok := c.piece(saved.Table)
		if !ok || !h.table.held.conflicts(&p, others(h), func(*claim, keyspace.Range) step { return stop }) {
			return errSnapshot
		}
	}
	for _, c := range claims {
		if err := s.restoreClaim(h, c, seen); err != nil {
			return err
		}
	}
	s.reclassify(h)
	return s.restoreSketch(h, saved)
}

func (s *Shard) restoreClaim(h *holding, c savedClaim, seen twins) error {
	p, _ := c.piece(h.table.id)
	s.reconcile()
	if !s.admit(cost([]piece{p})+shareBytes*int64(len(c.Sharers)), 0) {
		return errNoRoom
	}
	if c.grant() != 0 && !h.adoptProvision(c.grant(), len(p.keys)) || len(c.Sharers) > 0 && !h.mayShare(c, p) {
		return errSnapshot
	}
	if p.kind != exactKeys {
		h.tally.addRanges(p.mode, p.kind, 1)
	} else if p.keys = h.withoutTwins(p.keys, c, seen); len(p.keys) == 0 {
		return nil
	} else {
		h.tally.addKeys(p.mode, len(p.keys), s.notExact(h, p.keys))
	}
	switch o := (origin{level: c.Level, part: c.grant()}); {
	case len(c.Sharers) > 0:
		n := s.holdCounted(h, &p, c.Level)
		for _, id := range c.Sharers {
			s.share(h.txn, id, n)
		}
	case p.kind != exactKeys:
		h.noteRevocable(s.hold(h, &p, o))
	default:
		s.holdKeys(h, p.keys, p.mode, o)
	}
	return nil
}

// withoutTwins removes from the ascending keys of c those of which h has a twin already.
func (h *holding) withoutTwins(keys []keyspace.Key, c savedClaim, seen twins) []keyspace.Key {
	var left []keyspace.Key
	h.eachDouble(keys, c.Mode, nil, func(k keyspace.Key, earlier *claim) {
		seen.add(k, earlier.saved()) // the first record of a key was not added when it came
		if seen.add(k, c) {
			left = append(left, k)
		}
	})
	return except(keys, sorted(left))
}

// restoreProvisions gives t all its provisional grants at once, in order, and reports whether there was room. They have no holdings yet.
func (s *Shard) restoreProvisions(t *Txn, holdings []savedHolding) bool {
	var all []provision
	for _, h := range holdings {
		for _, c := range slices.Concat(h.Claims, h.Repeats) {
			if c.grant() != 0 {
				all = append(all, provision{id: c.grant(), call: c.Call.call(), revocable: c.Revocable != 0, shed: t.shed})
			}
			for _, id := range c.Sharers {
				all = append(all, provision{id: id, revocable: true, shed: t.shed})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b provision) int { return cmp.Compare(a.id, b.id) })
	t.provisions = append(t.provisions, slices.CompactFunc(all, func(a, b provision) bool { return a.id == b.id })...)
	bytes := provisionBytes * int64(len(t.provisions))
	s.used += bytes
	return s.admit(bytes, 0)
}

// adoptProvision notes one claim of a provisional grant, and reports false if that grant is in another table.
func (h *holding) adoptProvision(id uint64, keys int) bool {
	i, _ := h.txn.findProvision(id)
	p := &h.txn.provisions[i]
	p.holding, p.locked = cmp.Or(p.holding, h), p.locked+int64(keys)
	return p.holding == h
}

// mayShare reports whether c is well formed for a counted claim, and adopts its grants.
func (h *holding) mayShare(c savedClaim, p piece) bool {
	return len(p.keys) <= 1 && p.kind != coarseRange && slices.IsSorted(c.Sharers) &&
		!slices.ContainsFunc(c.Sharers, func(id uint64) bool { return !h.txn.Revocable(id) || !h.adoptProvision(id, 0) })
}

func (c savedClaim) piece(id keyspace.Table) (p piece, ok bool) {
	r := Request{Table: id, Mode: c.Mode, IsRange: c.Kind != exactKeys}
	if r.IsRange {
		ranges, ok := unpackRanges(c.Keys)
		if !ok || !c.Mode.Valid() {
			return p, false
		}
		if coarse := c.Kind == coarseRange && c.Mode.Writes() && c.Level == 0; !coarse && c.Kind != explicitRange {
			return p, false
		}
		r.Range = ranges[0]
		return piece{span: r.Range, mode: c.Mode, kind: c.Kind}, r.valid()
	}
	var err error
	r.Keys, err = keyspace.Unpack(nil, c.Keys)
	if err != nil || len(r.Keys) == 0 {
		return p, false
	}
	return keysPiece(r.Keys, c.Mode), r.valid()
}

func (s *Shard) restoreCall(t *Txn, saved savedCall) error {
	keys, err := keyspace.Unpack(nil, saved.Keys)
	ranges, ok := unpackRanges(saved.Ranges)
	h := t.find(saved.Table)
	if err != nil || !ok || h == nil || t.call(saved.ID) != nil {
		return errSnapshot
	}
	r := Request{ID: saved.ID, Table: saved.Table, Mode: saved.Mode, Keys: keys, IsRange: saved.IsRange, Range: ranges[0], Level: saved.Level, Provisional: saved.Provisional}
	r.Revocable, r.Call = saved.Revocable, saved.Call.call()
	a := r.ask()
	a.folded, a.locked, a.inRange = ranges[1:], saved.Locked-saved.InRange, saved.InRange
	if len(saved.Named) > 0 { // version 0.1.0 has none
		a.named.keys, err = keyspace.Unpack(nil, saved.Named)
	}
	a.named.tails, a.inRange = tailBytes(a.named.keys...), a.inRange-int64(len(a.named.keys))
	a.waited = true
	if err != nil || !r.valid() {
		return errSnapshot
	}
	if canCoarsen := a.mode.Writes() && !a.isRange && !saved.Table.IsSharded(); len(a.folded) > 0 && !canCoarsen {
		return errSnapshot
	}
	p := s.plan(h, &a)
	s.reconcile()
	if !s.admit(a.cost()+2*cost(p.need), 0) {
		return errNoRoom
	}
	c := &call{ask: ask{id: saved.ID}, holding: h, shrunk: saved.Shrunk, passes: saved.Passes, passive: saved.Aside}
	c.passed, c.longHolders, c.cause.holder = min(saved.Passed, s.config.Bounds.passes()), saved.LongHolders, saved.LongHolder
	c.causeCounted = true
	c.passedOutside = min(saved.PassedOutside, maxPasses)
	// A call whose need has changed since its last look gives up its stops, and reserves all that it needs.
	unneeded := func(k keyspace.Key) bool { from, to := within(p.keys, only(k)); return from == to }
	if stops, _ := keyspace.Unpack(nil, saved.Stops); keyspace.Ascending(stops) && !slices.ContainsFunc(stops, unneeded) {
		c.stops = stops
	}
	s.enqueue(c)
	if !c.passive {
		c.setLaterRanges(saved.LaterRanges)
	}
	if c.passive {
		s.keepPassive(c, &a, p)
	} else if saved.Outside && !t.holder {
		s.keepOut(c, &a, p)
		if c.overdue() {
			s.wake(c) // it was on its way in
		}
	} else {
		s.park(c, &a, p, c.obstacle(p.need))
	}
	if p.limit != 0 {
		s.outdate(c) // it has no need worked out, and is to be refused
	}
	return nil
}
