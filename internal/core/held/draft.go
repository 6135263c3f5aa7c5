package held

import (
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// A call is granted in one step, but a large one comes in frames. So each frame does for its own keys what the plan, the search for
// conflicts and the grant would do for all, and leaves the result as drafts of its records. Nobody else can see those.
//
//  1. Whoever adds keys to the table looks them up in its drafts, and leaves a note of those that are there.
//     A large call does so as its frames come, and those that it meets then leave it the same notes.
//  2. The plan, the search and the grant then look only at the keys in such notes. Ranges and thin grants are searched as for any call.
//  3. Drafts only save time. They are given up after any other change to their holding that could concern them, or if memory is short.

// The drafts of a claim have all its keys, in order.
type drafts struct {
	holding     *Holding // nil once they are given up
	mode        keyspace.Mode
	call, floor uint64
	latest      uint64 // no later call has a part in the gains
	list        []draft
	keys        int
	bytes       int64 // charged
}

// A draft is a record that has yet to be granted.
type draft struct {
	keys    keyList
	span    keyspace.Range
	tails   int64
	encoded []byte // if its branch is Mirrored: headerRoom, and then its keys as a Change has them

	bytes int64 // of these
	cost  int64 // of the record that it will be

	gain    gain // as in meeting, but it leaves out the keys that are unsure
	settled int  // likewise, with them
	doubled bool
	unsure  []keyspace.Key // ascending: those that a later call has a record of, or that another has gained or drafted since their frame came
	rivals  []rival
}

// A rival is a holding that has had or drafted some ascending keys of a draft, in a mode that conflicts with it.
type rival struct {
	holding *Holding
	mode    keyspace.Mode
	era     uint64
	keys    []keyspace.Key
}

const (
	// mostDrafted is the claims with drafts in one table, each of which costs every grant there a search. Four of the largest calls have so many.
	mostDrafted = 64
	// mostRivals is more than a draft has keys, so it takes keys with crowds of holders.
	mostRivals = 2 * maxRecordKeys

	draftBytes = 2 * int64(unsafe.Sizeof(draft{})) // a list grows by doubling
	rivalBytes = 2 * int64(unsafe.Sizeof(rival{}))
	noteBytes  = 2 * keyBytes
)

// IsDrafted reports whether a search for c looks at few of its keys. They then stay as they are until their ask is discarded.
// A copy of c is drafted too, even if its keys have been narrowed to a range.
func (c *Claim) IsDrafted() bool {
	return c.drafts != nil && c.drafts.holding != nil && c.drafts.mode == c.Mode
}

func (c *Claim) isDraftedBy(h *Holding) bool { return c.IsDrafted() && c.drafts.holding == h }

func (s *Store) beginDrafts(h *Holding, a *Ask, mode keyspace.Mode) *drafts {
	t, all := h.Table, &drafts{holding: h, mode: mode, call: a.Call, floor: a.floor()}
	if len(t.drafted) == mostDrafted {
		s.giveUp(slices.MinFunc(t.drafted, func(a, b *drafts) int { return cmp.Compare(a.keys, b.keys) }))
	}
	t.drafted = append(t.drafted, all)
	return all
}

// giveUp may be given nil, or drafts that have been given up.
func (s *Store) giveUp(all *drafts) {
	if all != nil && all.holding != nil {
		t := all.holding.Table
		t.drafted = slices.DeleteFunc(t.drafted, func(o *drafts) bool { return o == all })
		s.Refund(all.bytes)
		*all = drafts{}
	}
}

func (s *Store) giveUpAll(claims []Claim) {
	for i := range claims {
		s.giveUp(claims[i].drafts)
	}
}

// giveUpOf must come before an era of h ends, since others would take the notes of its drafts for gone.
func (s *Store) giveUpOf(h *Holding) {
	for i := len(h.Table.drafted) - 1; i >= 0; i-- {
		if all := h.Table.drafted[i]; all.holding == h {
			s.giveUp(all)
		}
	}
}

// pay reports whether the drafts may take so many more bytes. If not, they must be given up.
func (all *drafts) pay(bytes int64) bool {
	h := all.holding
	if !h.store.admit(bytes, h.Branch.entries+all.keys) {
		return false
	}
	all.bytes += bytes
	return true
}

// draft takes in the keys that c has got from a frame. They are fresh if their holding has no record of any.
// It reports false if the drafts must be given up.
func (s *Store) draft(c *Claim, fresh bool) bool {
	all, h := c.drafts, c.drafts.holding
	for all.keys < len(c.Keys) {
		had := 0 // of the last draft, if that has room for more. The grant's time goes by the number of records
		if n := len(all.list); n > 0 {
			had = all.list[n-1].keys.len()
		}
		keys := s.recordful(c.Keys[all.keys-had:])
		if had == 0 || len(keys) <= had {
			had, keys, all.list = 0, s.recordful(c.Keys[all.keys:]), append(all.list, draft{})
		}
		d, added := &all.list[len(all.list)-1], keys[had:]
		m := s.meet(h, all.mode, all.call, all.floor, added, fresh)
		d.gain.add(m.gain, 1)
		d.settled, d.doubled = d.settled+m.settled, d.doubled || m.doubled
		all.keys, all.latest = all.keys+len(added), max(all.latest, m.latest)
		noteRival := func(_ *Claim, l Lock) bool { return all.addRival(d, l.Holding, l.Mode, l.Keys.Lo) }
		if !all.setKeys(d, keys) || !all.doubt(d, m.overtaken) || !all.meetOthers(d, added) ||
			!s.keysInTheWay(h, []Claim{{Mode: all.mode, Keys: added}}, noteRival) {
			return false
		}
	}
	return true
}

// meetOthers compares the new keys of d with the drafts of other calls. It reports false if its own must be given up.
func (all *drafts) meetOthers(d *draft, keys []keyspace.Key) (fits bool) {
	h := all.holding
	fits = true
	for i := len(h.Table.drafted) - 1; i >= 0; i-- {
		other := h.Table.drafted[i]
		if other.holding == h && other.call == all.call || !other.heeds(h, all.mode) {
			continue
		}
		if !other.eachCommon(keys, func(theirs *draft, common []keyspace.Key) bool {
			fits = fits && all.note(d, other.holding, other.mode, slices.Clone(common))
			return other.note(theirs, h, all.mode, common)
		}) {
			h.store.giveUp(other)
		}
	}
	return fits
}

// heeds reports whether it matters to the drafts that h has one of their keys in a mode.
func (all *drafts) heeds(h *Holding, mode keyspace.Mode) bool {
	return h == all.holding || mode.Conflicts(all.mode)
}

// note must come before h gains some ascending keys of d. It uses up their list, and reports false if the drafts must be given up.
func (all *drafts) note(d *draft, h *Holding, mode keyspace.Mode, keys []keyspace.Key) bool {
	if h == all.holding {
		return all.doubt(d, keys)
	}
	return !slices.ContainsFunc(keys, func(k keyspace.Key) bool { return !all.addRival(d, h, mode, k) })
}

// setKeys reports whether they fit in memory.
func (all *drafts) setKeys(d *draft, keys []keyspace.Key) bool {
	had := d.bytes
	d.keys.empty()
	d.keys.set(keys)
	space := d.encoded[:0]
	if d.span, d.tails, d.cost, d.encoded = boundsOf(keys), tailBytes(keys), costOfKeys(keys), nil; all.holding.Branch.Mirrored {
		d.encoded = keyspace.Pack(slices.Grow(space, encodedRoom(len(keys), d.tails))[:headerRoom], keys)
	}
	d.bytes = draftBytes + d.keys.bytes() + int64(cap(d.encoded))
	return all.pay(d.bytes - had)
}

// doubt makes some ascending keys of d unsure. It must come before they gain a record. It reports whether that fits in memory.
func (all *drafts) doubt(d *draft, keys []keyspace.Key) bool {
	keys = slices.DeleteFunc(keys, func(k keyspace.Key) bool {
		_, found := slices.BinarySearchFunc(d.unsure, k, keyspace.Key.Compare)
		return found
	})
	if len(keys) == 0 {
		return true
	}
	d.gain.add(all.meet(keys).gain, -1)
	d.unsure, d.doubled = append(d.unsure, keys...), true
	keyspace.Sort(d.unsure)
	return all.pay(noteBytes * int64(len(keys)))
}

func (all *drafts) meet(keys []keyspace.Key) meeting {
	return all.holding.store.meet(all.holding, all.mode, all.call, all.floor, keys, false)
}

func (r *rival) isGone() bool { return r.holding.eras[r.mode.Index()] != r.era }

// addRival notes that o has a key of d, or is about to. It reports false if the drafts must be given up.
func (all *drafts) addRival(d *draft, o *Holding, mode keyspace.Mode, k keyspace.Key) bool {
	if n := len(d.rivals); n > 0 {
		if r := &d.rivals[n-1]; r.holding == o && r.mode == mode && !r.isGone() && r.keys[len(r.keys)-1].Less(k) {
			r.keys = append(r.keys, k)
			return all.pay(noteBytes)
		}
	}
	if len(d.rivals) == cap(d.rivals) {
		all.dropGoneRivals(d)
	}
	d.rivals = append(d.rivals, rival{o, mode, o.eras[mode.Index()], []keyspace.Key{k}})
	return len(d.rivals) <= mostRivals && all.pay(rivalBytes+noteBytes)
}

// dropGoneRivals makes a new list, since a search may be going through the old one.
func (all *drafts) dropGoneRivals(d *draft) {
	var left []rival
	for _, r := range d.rivals {
		if bytes := rivalBytes + noteBytes*int64(len(r.keys)); r.isGone() {
			all.bytes -= bytes
			all.holding.store.Refund(bytes)
		} else {
			left = append(left, r)
		}
	}
	d.rivals = slices.Grow(left, len(left)+1)
}

// tellDrafts must come before each change to h.
func (s *Store) tellDrafts(h *Holding, c *Change) {
	for i := len(h.Table.drafted) - 1; i >= 0; i-- {
		if all := h.Table.drafted[i]; !all.outlast(h, c) {
			s.giveUp(all)
		}
	}
}

// outlast takes note of a change that h is about to have, and reports whether the drafts hold afterwards.
func (all *drafts) outlast(h *Holding, c *Change) bool {
	own := h == all.holding
	switch {
	case c.op == opPacked:
		return false
	case c.op == opAdd && own && (c.form == Coarsened || c.first < all.floor || c.first == all.call):
		return false // their call relies on none at or above its floor, and on no range of those until that has absorbed
	case c.op == opAdd:
		noted := c.form != Keys || c.draft != nil || !all.heeds(h, c.mode)
		return noted || all.eachCommon(c.keys, func(d *draft, keys []keyspace.Key) bool { return all.note(d, h, c.mode, keys) })
	case !own:
		return true
	case c.op == opUndo:
		return c.first > all.latest
	case c.op == opAbsorb: // without a range, it takes only records that an earlier one does for
		from, to := h.calls(c.first, c.last)
		return !slices.ContainsFunc(h.records[from:to], func(r *record) bool { return r.form == Explicit })
	}
	return c.op == opWeigh
}

func (all *drafts) cost() (bytes int64) {
	for i := range all.list {
		bytes += all.list[i].cost
	}
	return bytes
}

// from returns the drafts whose keys are not all below k.
func (all *drafts) from(k keyspace.Key) []draft {
	return all.list[sort.Search(len(all.list), func(i int) bool { return !all.list[i].span.Hi.Less(k) }):]
}

// eachCommon yields the drafts that have some of the ascending keys, and a new list of those. It reports false if yield did.
func (all *drafts) eachCommon(keys []keyspace.Key, yield func(*draft, []keyspace.Key) bool) bool {
	for len(keys) > 0 {
		rest := all.from(keys[0])
		if len(rest) == 0 {
			break
		}
		d := &rest[0]
		from, to := within(keys, d.span)
		var common []keyspace.Key
		for i := range d.keys.common(keys[from:to]) {
			common = append(common, d.keys.at(d.keys.seek(0, keys[from+i]))) // the bytes of the draft's own key are paid for
		}
		if len(common) > 0 && !yield(d, common) {
			return false
		}
		keys = keys[to:]
	}
	return true
}

// eachRival yields those of a claim that IsDrafted, with their keys in it: of one holding, or with nil of all. It reports false if yield did.
func (c *Claim) eachRival(of *Holding, yield func(rival, []keyspace.Key) bool) bool {
	span := boundsOf(c.Keys)
	for rest := c.drafts.from(span.Lo); len(rest) > 0 && !span.Hi.Less(rest[0].span.Lo); rest = rest[1:] {
		for _, r := range rest[0].rivals {
			if of != nil && r.holding != of || r.isGone() {
				continue
			}
			if from, to := within(r.keys, span); !yield(r, r.keys[from:to]) {
				return false
			}
		}
	}
	return true
}

// rivalsInTheWay is eachRival for the locks that they have now.
func (c *Claim) rivalsInTheWay(of *Holding, yield func(*Claim, Lock) bool) bool {
	return c.eachRival(of, func(r rival, keys []keyspace.Key) bool { return r.holding.listsInTheWay(c, keys, setOf(r.mode), yield) })
}

// FirstShared returns the lowest key that c and o both have, if their drafts know. They do if both are drafted, and their calls conflict.
func (c *Claim) FirstShared(o *Claim) (first keyspace.Key, found, known bool) {
	if !c.IsDrafted() || !o.IsDrafted() || c.drafts.holding == o.drafts.holding || !c.Mode.Conflicts(o.Mode) {
		return first, false, false
	}
	theirs := keyList{keys: o.Keys}
	c.eachRival(o.drafts.holding, func(_ rival, keys []keyspace.Key) bool {
		for i := range theirs.common(keys) {
			if !found || keys[i].Less(first) {
				first, found = keys[i], true
			}
			break
		}
		return true
	})
	return first, found, true
}

// siftDrafted is siftKeys for a claim that IsDrafted. Staging has left it no key that it need not add.
func (p *Plan) siftDrafted(c *Claim) {
	p.adds, p.fresh = append(p.adds, *c), false
	for i := range c.drafts.list {
		d := &c.drafts.list[i]
		if p.tally.addGain(c.Mode, d.keys.len(), d.gain); len(d.unsure) > 0 {
			p.tally.addGain(c.Mode, 0, c.drafts.meet(d.unsure).gain)
		}
	}
}

// grantDrafted adds the records of a claim, given its list of drafts.
func (s *Store) grantDrafted(h *Holding, add Change, keys []keyspace.Key, list []draft, now clock.Time) {
	for i := range list {
		d := &list[i]
		add.fresh, add.keys, add.draft, keys = !d.doubled, keys[:d.keys.len()], d, keys[d.keys.len():]
		s.make(h, add, now)
	}
}

// takeDrafts returns the list of each claim that IsDrafted, by its position, and gives up all drafts of a.
// The records and the streams are charged for their bytes from now on.
func (s *Store) takeDrafts(a *Ask, claims []Claim) (lists map[int][]draft) {
	for i := range claims {
		if c := &claims[i]; c.IsDrafted() {
			if lists == nil {
				lists = map[int][]draft{}
			}
			lists[i] = c.drafts.list
		}
	}
	s.giveUpAll(a.Claims)
	return lists
}
