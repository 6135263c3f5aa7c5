package held

import (
	"cmp"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

var modelTables = []keyspace.Table{1, 1, 1, 1, 2, keyspace.Sharded(1)}

// modelKeys has words, of which the first are consecutive, and between them shorter and longer keys with the same heads.
var modelKeys = func() (keys []keyspace.Key) {
	for i := range uint64(24) {
		word := keyspace.Int(int64(i * i << 8))
		if keys = append(keys, word); i >= 16 {
			keys = append(keys, keyspace.Bytes(word.Append(nil)[:7]), keyspace.Bytes(append(word.Append(nil), "tail"...)))
		}
	}
	keys = append(keys, keysFrom(1, 7, 1)...)
	keys = append(keys, keyspace.Bytes(append(key(6).Append(nil), 0)))
	keyspace.Sort(keys)
	return keys
}()

// A modelTxn is a client's transaction, with its branch in the store, in a standby, and as plain lists.
type modelTxn struct {
	branch, copy *Branch
	naive        map[keyspace.Table]naive
	calls        uint64
	open         []uint64
	savepoints   []uint64
	waiting      []*modelCall
}

type modelCall struct {
	holding *Holding
	ask     Ask
	asked   []item
	named   []item // those, with the ones that staging has forgotten
	staged  bool
	waited  bool
}

type modelImage struct {
	image *Image
	want  map[keyspace.Table]naive
}

type model struct {
	t              *rapid.T
	limits         Limits
	store, standby *Store
	txns           []*modelTxn
	images         []modelImage
	plan           Plan
}

func TestStoreFollowsTheNaiveModelAndReplays(t *testing.T) {
	suite.Check(t, 1, func(t *rapid.T) {
		m := newModel(t)
		for range rapid.IntRange(1, 8).Draw(t, "rounds") {
			t.Repeat(map[string]func(*rapid.T){
				"lock": m.lock, "lock 2": m.lock, "lock 3": m.lock, "lock 4": m.lock, "retry": m.retry, "return": m.finish, "return 2": m.finish,
				"rollback": m.rollback, "other": m.other, "": m.check,
			})
		}
		for len(m.txns) > 0 {
			m.release(m.txns[0])
		}
		m.readImages()
		for _, s := range []*Store{m.store, m.standby} {
			finishWork(s)
			checkStore(t, s, nil, 0)
			must(t, s.Bytes() == 0, "%d bytes are left", s.Bytes())
		}
	})
}

func newModel(t *rapid.T) *model {
	m := &model{t: t}
	m.drawLimits()
	m.store, m.standby = m.newStore(), m.newStore()
	m.store.config.Changed = func(b *Branch, c *Change) { m.replay(m.standby, b.Data.(*modelTxn).copy, c) }
	return m
}

func (m *model) newStore() *Store {
	s := NewStore(Config{
		Memory: NewMemory(1 << 30), Limits: func(keyspace.Table) Limits { return m.limits },
		Seed: rapid.Uint64().Draw(m.t, "seed"), Slice: pick(m, 1, 20, 0),
	})
	s.sizes = sizes{run: pick(m, 1, 3, 64), record: pick(m, 2, 5, maxRecordKeys), staged: pick(m, 2, 100), draft: pick(m, 0, 0, 2), call: pick(m, 100, 4), looks: pick(m, mostLooks, 1, 40, 400), pack: pick(m, 1, 1, 4, 1000, defaultPackAbove)}
	return s
}

func (m *model) drawLimits() {
	m.limits = Limits{Budget: pick(m, 8, 1, 2, 3, 5, 14, 100), ExactLimit: pick(m, 0, 0, 12, 100), KeepGaps: pick(m, false, false, true)}
	if pick(m, false, false, true) {
		m.limits.Least, m.limits.Budget = pick(m, 1, 2, 3), 100
	}
}

func pick[T any](m *model, of ...T) T { return of[rapid.IntRange(0, len(of)-1).Draw(m.t, "pick")] }

func (m *model) keys() []keyspace.Key {
	from := rapid.IntRange(0, len(modelKeys)-1).Draw(m.t, "from")
	near := modelKeys[from:min(from+pick(m, 6, 16, 40), len(modelKeys))]
	keys := rapid.SliceOfN(rapid.SampledFrom(near), pick(m, 1, 1, 3, 20), 30).Draw(m.t, "keys")
	keyspace.Sort(keys)
	return slices.Compact(keys)
}

func (m *model) replay(s *Store, b *Branch, c *Change) {
	var read Change
	must(m.t, read.Read(c.Encode()) == nil, "%+v cannot be read", c)
	h, _, _, _ := s.Open(b, read.Table())
	must(m.t, s.Apply(h, &read, 1) == Fits, "%+v cannot be applied", c)
}

func (m *model) txn() *modelTxn {
	if i := pick(m, 0, 0, 0, 1, 2, 3, 4, 5); i < len(m.txns) {
		return m.txns[i]
	}
	x := &modelTxn{branch: m.store.Begin(), copy: m.standby.Begin(), naive: map[keyspace.Table]naive{}, savepoints: []uint64{0}}
	x.branch.Data, x.branch.Mirrored = x, true
	m.txns = append(m.txns, x)
	return x
}

func (m *model) claims(table keyspace.Table) (claims []Claim) {
	mode := pick(m, keyspace.Modes[:]...)
	switch pick(m, "keys", "keys", "keys", "range", "modes") {
	case "keys":
		return []Claim{{Mode: mode, Keys: m.keys()}}
	case "range":
		if table.IsSharded() && pick(m, false, true) {
			return []Claim{{Form: Explicit, Mode: mode, Range: keyspace.AllKeys}}
		}
		return []Claim{{Form: Explicit, Mode: mode, Range: boundsOf(m.keys())}}
	}
	for _, o := range strongestFirst {
		if o == mode || pick(m, false, true) {
			claims = append(claims, Claim{Mode: o, Keys: m.keys()})
		}
	}
	return claims
}

// lock begins a call, or sends another part or a repeat of an open one.
func (m *model) lock(*rapid.T) {
	x, table := m.txn(), pick(m, modelTables...)
	if len(x.open) == 0 || pick(m, true, true, false) {
		x.calls++
		x.open = append(x.open, x.calls)
	}
	call := pick(m, x.calls, pick(m, x.open...))
	if !slices.Contains(x.open, call) {
		call = x.open[0]
	}
	m.withdraw(x, call, call)
	h, _, _, _ := m.store.Open(x.branch, table)
	c := &modelCall{holding: h, ask: Ask{Call: call, Floor: x.open[0]}}
	for _, savepoint := range x.savepoints {
		if savepoint <= call {
			c.ask.Savepoint = savepoint
		}
	}
	claims := m.claims(table)
	c.asked = itemsOf(claims, call, c.ask.Savepoint)
	c.named = slices.Clone(c.asked)
	m.t.Logf("%p %v %+v %v", x, table, c.ask, c.asked)
	n := x.naive[table].clone()
	got, want := m.store.Prepare(h, &c.ask), n.prepare(&c.ask)
	for m.store.OutOfLooks() {
		got = m.store.Prepare(h, &c.ask) || got
	}
	x.naive[table] = n
	must(m.t, got == want, "Prepare says %v: %v is not %v", got, describe(h), n)
	if c.staged = claims[0].Form == Keys && pick(m, false, true); !c.staged {
		c.ask.Claims = claims
	} else if !m.stage(x, c, claims) {
		return
	}
	if m.try(x, c) && pick(m, true, true, false) {
		x.open = slices.DeleteFunc(x.open, func(o uint64) bool { return o == call })
	}
}

func (m *model) stage(x *modelTxn, c *modelCall, claims []Claim) bool {
	for _, claim := range claims {
		for frame := range slices.Chunk(claim.Keys, pick(m, 1, 3, 100)) {
			if status, _ := m.store.Stage(c.holding, &c.ask, claim.Mode, frame); status != Fits {
				table := c.holding.Table.ID
				_, fits, _ := x.naive[table].grant(&c.ask, c.asked, table, m.store.limitsFor(c.holding, &c.ask))
				must(m.t, status == OverLimit && (!fits || m.limits.KeepGaps), "a call that fits is %v", status)
				m.store.Discard(&c.ask)
				return false
			}
		}
	}
	// Staging forgets what the call can rely on now, even if a range above its floor absorbs that while it waits.
	n := x.naive[c.holding.Table.ID]
	c.asked = slices.DeleteFunc(c.asked, func(i item) bool {
		after, weight := n.withExact(&c.ask, []item{i})
		return len(after.items) == len(n.items) && weight == n.weight()
	})
	return true
}

func (m *model) retry(*rapid.T) {
	if x := m.txn(); len(x.waiting) > 0 {
		c := x.waiting[0]
		x.waiting = x.waiting[1:]
		m.try(x, c)
	}
}

// try plans a call, and grants it, refuses it or has it wait. It reports whether it has been granted.
func (m *model) try(x *modelTxn, c *modelCall) bool {
	h, p := c.holding, &m.plan
	if m.limits.Least > 0 && !h.Table.ID.IsSharded() && pick(m, false, false, false, true) {
		c.ask.lowered = ShortOfMemory
	}
	m.store.Plan(h, &c.ask, p)
	after := m.checkPlan(x.naive[h.Table.ID], c)
	if p.Status == Fits && (m.checkConflicts(x, h, after) || pick(m, false, false, false, true)) {
		must(m.t, m.store.Keep(h, &c.ask) == Fits, "a call cannot wait")
		x.waiting, c.waited = append(x.waiting, c), true
		return false
	}
	if p.Status == Fits {
		m.store.Grant(h, &c.ask, p, 1)
		if c.isFolded() || c.staged && c.waited { // it cannot remember its keys, so its weight is only near
			after.folded = h.tally.folded
		}
		x.naive[h.Table.ID] = after
		for _, i := range c.named {
			must(m.t, after.has(func(o item) bool { return o.does(i) }), "%v is granted and not held", i)
		}
	}
	m.store.Discard(&c.ask)
	return p.Status == Fits
}

func (c *modelCall) isFolded() bool {
	return slices.ContainsFunc(c.ask.Claims, func(c Claim) bool { return c.Form == Coarsened })
}

// checkPlan returns what the call would leave. Where the rules leave a choice of cover, it checks the one that was made.
func (m *model) checkPlan(n naive, c *modelCall) naive {
	p, table := &m.plan, c.holding.Table.ID
	limits := m.store.limitsFor(c.holding, &c.ask)
	must(m.t, m.limits.Least > 0 || limits == m.limits, "the fixed limits %+v have become %+v", m.limits, limits)
	if p.Budget > limits.Budget {
		must(m.t, c.holding.recordedBelow(exclusive) > 0, "the budget has not fallen for %v", n.items)
		limits = m.limits
	}
	after, fits, cover := n.grant(&c.ask, c.asked, table, limits)
	exact, weight := n.withExact(&c.ask, c.asked)
	runs := n.unbrokenRuns(exact, table, limits.Least)
	mayStraddleWrites := limits.Least > 0 && len(p.cover) > len(cover) && int(c.holding.tally.recorded[keyspace.NoKeyUpdate.Index()]) > limits.Least
	if p.Status == Straddles {
		must(m.t, limits.Least > 0 && (len(cover) > 0 || c.isFolded()), "a plan straddles for %v", exact.items)
	} else if p.Cause == UnbrokenRun {
		after = exact.withCover(p.cover)
		modes := slices.DeleteFunc(runs, func(mode keyspace.Mode) bool { return c.holding.nonIntegers.has(mode.Index()) })
		must(m.t, len(modes) > 0 && reflect.DeepEqual(p.cover, exact.hulls(modes...)), "%v is coarsened into %v", exact.items, p.cover)
	} else if folded := c.isFolded(); !limits.KeepGaps && !folded && !mayStraddleWrites {
		hasHadOthers := func(mode keyspace.Mode) bool { return c.holding.nonIntegers.has(mode.Index()) }
		must(m.t, len(cover) > 0 || !fits || len(slices.DeleteFunc(runs, hasHadOthers)) == 0, "the run %v stays exact", exact.items)
		must(m.t, fits == (p.Status == Fits), "the plan is %v for %v", p.Status, after.items)
	} else if p.Status != Fits {
		must(m.t, !fits || limits.KeepGaps || c.waited, "a folded call is refused, and would leave %v", after.items)
	} else {
		must(m.t, folded || p.Coarsens == (len(cover) > 0), "a plan coarsens into %v, and not like %v", p.cover, cover)
		after = exact.withCover(p.cover)
		must(m.t, !p.Coarsens || after.fits(table, limits), "%v does not fit", after.items)
		for _, r := range p.cover {
			all := exact.hulls(r.mode)
			must(m.t, !after.has(func(i item) bool { return i.mode == r.mode && i.form != Coarsened }), "%v leaves %v", p.cover, after.items)
			must(m.t, folded || all[0].ranges[0].Covers(hull(r.ranges[0], r.ranges[len(r.ranges)-1])), "%v is wider than %v", r, all)
		}
	}
	for _, k := range modelKeys { // a range stands for a key that it takes in, even if that stays exclusive
		isExclusive := func(i item) bool { return i.form == Keys && i.span.Lo == k && i.mode == exclusive }
		isWeaker := func(i item) bool { return i.form == Keys && i.span.Lo == k && i.mode != exclusive }
		mayFail := n.has(isExclusive) && !n.has(func(i item) bool { return isExclusive(i) && i.call < c.ask.Floor })
		inRange := n.has(func(i item) bool { return i.form == Coarsened && i.span.Contains(k) })
		if p.cover.absorbs(shared, only(k)) && after.has(isExclusive) && (n.has(isWeaker) || mayFail && !inRange && slices.ContainsFunc(c.asked, isWeaker)) {
			weight++
		}
	}
	if after.has(isCoarsened) {
		after.folded = max(after.folded+weight-after.weight(), 1)
	}
	must(m.t, p.Status != Fits || p.Entries == after.entries(), "%+v is planned for %+v, under %+v, and would make\n%v into\n%v", p, c.ask, limits, n.items, after.items)
	return after
}

// checkConflicts reports whether anybody is in the way of the plan, which would leave after.
func (m *model) checkConflicts(x *modelTxn, h *Holding, after naive) bool {
	found, keysBegun := map[*Holding][]Lock{}, false
	m.store.Conflicts(h, m.plan.Need, func(in *Claim, l Lock) bool {
		must(m.t, l.Holding != h && in.Mode.Conflicts(l.Mode) && (l.Form == Keys || !keysBegun), "%+v is yielded for %+v", l, in)
		found[l.Holding], keysBegun = append(found[l.Holding], l), l.Form == Keys
		return true
	})
	need := itemsOf(m.plan.Need, 0, 0)
	for _, other := range m.txns {
		o, theirs := other.branch.Holding(h.Table.ID), other.naive[h.Table.ID]
		if o == nil || other == x {
			continue
		}
		blocks := theirs.has(func(i item) bool { return after.has(i.conflicts) })
		must(m.t, blocks == (len(found[o]) > 0), "%v are found of %v, for %v", found[o], theirs.items, after.items)
		var own []Lock
		o.InTheWay(m.plan.Need, func(_ *Claim, l Lock) bool { own = append(own, l); return true })
		m.checkLocks(found[o], theirs, need)
		m.checkLocks(own, theirs, need)
	}
	return len(found) > 0
}

// checkLocks checks that all locks are in the way, and that no call is missing.
func (m *model) checkLocks(locks []Lock, theirs naive, need []item) {
	is := func(i item, l Lock) bool { return i.form == l.Form && i.mode == l.Mode && i.call == l.Call }
	theirs.delete(func(i item) bool { return !slices.ContainsFunc(need, i.conflicts) })
	for _, l := range locks {
		must(m.t, theirs.has(func(i item) bool { return is(i, l) && i.span == l.Keys }), "%+v is not in the way", l)
	}
	for _, i := range theirs.items {
		inRange := slices.ContainsFunc(need, func(n item) bool { return n.form != Keys && n.conflicts(i) })
		standsForIt := func(l Lock) bool { // a range meets only the first key of a pack
			return is(i, l) || inRange && l.Mode == i.mode && isPacked(l.Holding, i) && isPacked(l.Holding, item{mode: l.Mode, span: l.Keys, call: l.Call})
		}
		must(m.t, slices.ContainsFunc(locks, standsForIt), "%v is missing from %v", i, locks)
	}
}

func isPacked(h *Holding, i item) bool { return slices.Contains(packedItems(h), i) }

func (m *model) withdraw(x *modelTxn, first, last uint64) {
	x.waiting = slices.DeleteFunc(x.waiting, func(c *modelCall) bool {
		named := first <= c.ask.Call && c.ask.Call <= last
		if named {
			m.store.Discard(&c.ask)
		}
		return named
	})
}

func (m *model) undo(x *modelTxn, first, last uint64, keys []keyspace.Key) {
	m.t.Logf("%p undo %d to %d %v", x, first, last, keys)
	m.withdraw(x, first, last)
	for _, h := range x.branch.Holdings() {
		n := x.naive[h.Table.ID]
		got, want := m.store.Undo(h, first, last, keys), n.undo(first, last, keys)
		must(m.t, got == want, "Undo says %v", got)
		x.naive[h.Table.ID] = n
	}
}

// finish has a call succeed or fail.
func (m *model) finish(*rapid.T) {
	x := m.txn()
	if len(x.open) == 0 {
		return
	}
	call := pick(m, x.open...)
	x.open = slices.DeleteFunc(x.open, func(o uint64) bool { return o == call })
	if m.withdraw(x, call, call); pick(m, false, true) {
		m.undo(x, call, call, nil)
	}
}

func (m *model) rollback(*rapid.T) {
	x := m.txn()
	savepoint := pick(m, x.savepoints...)
	switch pick(m, "savepoint", "savepoint", "rollback", "unlock") {
	case "savepoint":
		x.savepoints = append(x.savepoints, x.calls+1)
	case "rollback":
		m.undo(x, savepoint, math.MaxUint64, nil)
	case "unlock":
		m.withdraw(x, 0, math.MaxUint64)
		m.undo(x, savepoint, x.calls, m.keys())
	}
}

func (m *model) other(*rapid.T) {
	switch pick(m, "work", "work", "idle", "idle", "rebuild", "rebuild", "release", "image", "read", "limits") {
	case "work":
		m.store.Work()
		m.standby.Work()
	case "idle":
		m.store.PackIdly()
		m.standby.PackIdly()
	case "rebuild":
		if s := pick(m, m.store, m.standby); s.HasToRebuild() {
			s.Rebuild(func(work func()) bool {
				pick(m, m.lock, m.finish, m.rollback, m.other, m.check)(m.t)
				return atOnce(work)
			})
		}
	case "release":
		m.release(m.txn())
	case "image":
		x := m.txn()
		want := map[keyspace.Table]naive{}
		for table, n := range x.naive {
			want[table] = n.clone()
		}
		m.images = append(m.images, modelImage{x.branch.Image(0), want})
	case "read":
		m.readImages()
	case "limits":
		for _, x := range m.txns {
			m.withdraw(x, 0, math.MaxUint64)
		}
		m.drawLimits()
	}
}

func (m *model) release(x *modelTxn) {
	m.withdraw(x, 0, math.MaxUint64)
	m.store.Release(x.branch)
	m.standby.Release(x.copy)
	m.txns = slices.DeleteFunc(m.txns, func(o *modelTxn) bool { return o == x })
}

func (m *model) readImages() {
	for _, image := range m.images {
		s := m.newStore()
		b := s.Begin()
		for c := image.image.Next(); c != nil; c = image.image.Next() {
			m.replay(s, b, c)
		}
		m.compare("an image", b, image.want)
		checkStore(m.t, s, []*Branch{b}, 0)
	}
	m.images = nil
}

func (m *model) compare(what string, b *Branch, want map[keyspace.Table]naive) {
	for _, table := range slices.Compact(slices.Clone(modelTables)) {
		got := describe(b.Holding(table))
		must(m.t, got.equal(want[table]), "in table %v, %s has\n%v %d, and not\n%v %d", table, what, got.items, got.folded, sorted(want[table].items), want[table].folded)
	}
}

func (m *model) check(*rapid.T) {
	var branches, copies []*Branch
	var charged int64
	for _, x := range m.txns {
		m.compare("the store", x.branch, x.naive)
		m.compare("the standby", x.copy, x.naive)
		branches, copies = append(branches, x.branch), append(copies, x.copy)
		for _, c := range x.waiting {
			charged += c.ask.kept.bytes + m.checkDrafts(c)
		}
		for _, h := range x.branch.Holdings() {
			m.checkInspection(h, x.naive[h.Table.ID])
		}
	}
	checkStore(m.t, m.store, branches, charged)
	checkStore(m.t, m.standby, copies, 0)
}

// checkDrafts requires that they change neither a plan nor what is in its way, and returns their bytes.
func (m *model) checkDrafts(c *modelCall) (bytes int64) {
	plain := c.ask
	plain.Claims = slices.Clone(plain.Claims)
	for i := range plain.Claims {
		if claim := &plain.Claims[i]; claim.IsDrafted() {
			bytes, claim.drafts = bytes+claim.drafts.bytes, nil
		}
	}
	outcome := func(a *Ask) (tally, []item, map[Lock]bool) {
		p, locks := Plan{tally: c.holding.tally}, map[Lock]bool{}
		m.store.sift(c.holding, a, &p, nil)
		m.store.Conflicts(c.holding, p.adds, func(_ *Claim, l Lock) bool { locks[l] = true; return true })
		return p.tally, itemsOf(p.adds, 0, 0), locks
	}
	for i := range c.ask.Claims {
		m.checkShared(&c.ask.Claims[i], c.holding.Table)
	}
	if bytes > 0 {
		tally, adds, locks := outcome(&c.ask)
		wantTally, wantAdds, wantLocks := outcome(&plain)
		must(m.t, tally == wantTally && slices.Equal(adds, wantAdds), "drafts add %v and count %+v, and not %v and %+v", adds, tally, wantAdds, wantTally)
		must(m.t, maps.Equal(locks, wantLocks), "drafts find %v, and not %v", locks, wantLocks)
	}
	return bytes
}

func (m *model) checkShared(c *Claim, table *Table) {
	for _, x := range m.txns {
		for _, call := range x.waiting {
			for _, o := range call.ask.Claims {
				if got, found, known := c.FirstShared(&o); known && call.holding.Table == table {
					want := slices.IndexFunc(c.Keys, func(k keyspace.Key) bool { return slices.Contains(o.Keys, k) })
					must(m.t, found == (want >= 0) && (!found || got == c.Keys[want]), "%v and %v share %v first: %v", c.Keys, o.Keys, got, found)
				}
			}
		}
	}
}

func (m *model) checkInspection(h *Holding, n naive) {
	for _, k := range modelKeys {
		must(m.t, h.Holds(k) == n.has(func(i item) bool { return i.span.Contains(k) }), "Holds is wrong about %v", k)
	}
	d, locks, ranges := h.Summary(), 0, 0
	for l := range h.Locks {
		must(m.t, d.Bounds.Covers(l.Keys), "%v is outside %v", l.Keys, d.Bounds)
		if locks++; l.Form != Keys && l.Mode.Writes() {
			ranges++
		}
	}
	must(m.t, cmp.Or(locks-len(n.items), min(ranges, 16)-len(h.Ranges(nil)), d.Entries-n.entries()) == 0, "%+v is not %v", d, n.items)
	for _, k := range h.Sample(nil) {
		must(m.t, n.has(func(i item) bool { return i.form == Keys && i.span.Lo == k }), "%v is sampled", k)
	}
}
