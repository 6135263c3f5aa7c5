package locktable

import (
	"cmp"
	"slices"

	"rowlock/internal/core/keyspace"
)

// A band says whom a call's reservation of exact keys binds. It is the top of the claim's age,
// so that a search for the reservations of one band does not visit the others.
type band uint64

const (
	inTurn  band = iota // later calls, unless they go first. Ranges are always indexed in this band: see passesRange
	ahead               // those, and earlier newcomers too
	overdue             // all later calls
	bands

	bandAges = 1 << 61 // the ages of one band; those of all fit a word
	// latest is the age of a call that has not had to wait yet.
	latest = bandAges - 1
)

// maxPasses is how often a call is passed, as the oldest at some key, before it is overdue.
// An overdue call makes holders wait for a newcomer, so too few bring back the jam: 16 were enough, and 4 were not.
const maxPasses = 64

// before selects the claims in b of the calls of other transactions that are older than age.
func (b band) before(age uint64, h *holding) filter {
	return filter{from: uint64(b) * bandAges, before: uint64(b)*bandAges + age, holding: h}
}

func onlyKeys(need []piece) bool { return len(need) == 1 && need[0].kind == exactKeys }

// goesFirst reports whether c passes the calls that are not overdue. A replacement keeps its turn, for it would pass thousands at once.
func (c *call) goesFirst(need []piece) bool {
	t := c.holding.txn
	return (t.holder && !t.emptyHanded && !c.opens() || c.overdue()) && len(need) > 0 && !replaces(need)
}

// opens reports whether c is the first part of a call whose transaction holds nothing else. It keeps its turn though other parts
// come to this shard: they are given back to whoever wants them. If it went first, so would all who make the same call, and readers would pass writers.
func (c *call) opens() bool { return c.id != 0 && c.id == c.holding.txn.opening }

func replaces(need []piece) bool {
	return slices.ContainsFunc(need, func(p piece) bool { return p.kind == coarseRange })
}

// passesRange reports whether c goes before the earlier call that has reserved the range r. It never passes a replacement,
// for a settlement that waits holds up far more than c does.
func (c *call) passesRange(r *claim, need []piece) bool {
	return r.kind == explicitRange && r.call.band != overdue && c.goesFirst(need)
}

func (b Bounds) passes() uint8 { return cmp.Or(b.Passes, maxPasses) }

func (c *call) overdue() bool { return c.passed >= c.holding.txn.shard.config.Bounds.passes() }

// noteUpgrade makes a call that has just come overdue at once, if it waits at a key where its own transaction would stop the same call of another.
// A reader that passed it would most likely upgrade too, and the two would deadlock.
func (c *call) noteUpgrade(need []piece, o obstacle) {
	if onlyKeys(need) && o.claim != nil && o.claim.call == nil && o.claim.kind == exactKeys && c.holding.blocksKey(o.key, need[0].mode) {
		c.passed = c.holding.txn.shard.config.Bounds.passes()
	}
}

// binding returns which reservations of exact keys in a band c must leave alone, if any.
func (c *call) binding(b band, need []piece) (f filter, any bool) {
	switch {
	case c.holding.table.inBand[b] == 0:
		return f, false
	case b == ahead && c.givesWay(need):
		return b.before(latest, c.holding), true
	case b != overdue && c.goesFirst(need):
		return f, false
	}
	return b.before(c.age, c.holding), true
}

// givesWay reports whether c is bound even by later calls that are ahead. Newcomers' keys are. So is a reader's range that has
// waited for something long: thousands of those are let go one after another, and a later writer would wait for the last of them.
func (c *call) givesWay(need []piece) bool {
	if c.wasStuck && c.isRange && !c.mode.Writes() {
		return !c.overdue() && !replaces(need)
	}
	return onlyKeys(need) && !c.goesFirst(need)
}

// rank is the place of c in a line. Inside a table, what has piled up behind something long stands at the back until it is overdue.
// Otherwise a transaction that has got out of the pile would join it again at its next key, while it held the first.
func (c *call) rank() uint64 {
	if c.wasStuck && !c.overdue() && c.side != outside {
		return bandAges + c.age
	}
	return c.age
}

// dueBand returns the band in which c, which has just been parked, is to reserve. A call gets ahead of earlier ones
// only while it is parked on a holder. Otherwise it could be behind a range that is itself behind one of those.
func (c *call) dueBand() band {
	switch {
	case c.overdue():
		return overdue
	case c.behind == nil && c.goesFirst(c.need) && onlyKeys(c.need):
		return ahead
	}
	return inTurn
}

func (c *call) setBand(b band) {
	tb := c.holding.table
	tb.inBand[c.band]--
	tb.inBand[b]++
	c.band = b
}

// next returns the call that c is parked on, or nil. A later call that has since fallen behind another
// no longer counts: it has woken c. So a walk along next always ends.
func (c *call) next() *call {
	if w := c.behind; w != nil && (w.age < c.age || w.behind == nil) {
		return w
	}
	return nil
}

// noteRequest must come before a call of t is looked at. A second call makes t a holder, since either may be granted first.
func (s *Shard) noteRequest(t *Txn, r *Request) {
	if r.Provisional && (!r.Holder || r.EmptyHanded) && t.waiting == 0 && !t.HoldsAny() {
		t.opening = r.ID
	}
	if r.EmptyHanded && t.waiting == 0 && !t.HoldsAny() {
		t.holder, t.emptyHanded = true, true
	} else if r.Holder || t.waiting > 0 {
		s.becomeHolder(t)
	}
}

// becomeHolder makes the calls of t go first from now on, and lets in one that is kept out.
func (s *Shard) becomeHolder(t *Txn) {
	if !t.holder || t.emptyHanded {
		t.holder, t.emptyHanded = true, false
		for _, c := range t.calls {
			if c.age != 0 {
				s.wake(c)
			}
		}
	}
}

// holdsElsewhere is becomeHolder for a transaction that has more than the parts of one call, so that the first of those goes first too.
func (s *Shard) holdsElsewhere(t *Txn) {
	s.becomeHolder(t)
	if t.opening == 0 {
		return
	}
	if c := t.call(t.opening); c != nil && c.age != 0 {
		s.wake(c)
	}
	t.opening = 0
}

// countPasses must come just before c is granted need. It counts that against the oldest call that c passes at each key,
// and against the oldest range.
func (s *Shard) countPasses(c *call, need []piece) {
	need = c.holding.beyondCounted(need)
	tb := c.holding.table
	s.countTakenFromOutside(c, need)
	if len(need) > 0 && (c.holding.txn.holder || c.age == latest) {
		s.countPassOutside(c.holding.gate)
	}
	if len(need) == 0 || tb.waiters == 0 {
		return
	}
	grant, mode := s.tick(), need[0].mode
	isRange := need[len(need)-1].kind == explicitRange
	if isRange {
		c.countRangeBesideScopes(need, grant)
	}
	if !c.goesFirst(need) {
		return
	}
	count := func(w *call) {
		if w != nil && w.passedBy != grant && !w.overdue() {
			if isRange {
				w.noteLaterRange(grant)
			}
			w.passedBy = grant
			w.passed++
			if w.overdue() {
				s.wake(w)
			}
		}
	}
	var oldestRange *call
	visit := func(r *claim, at keyspace.Range) step {
		if r.kind == exactKeys {
			count(c.oldestPassed(at.Lo, mode))
		} else if r.age < c.age && c.passesRange(r, need) && (oldestRange == nil || r.age < oldestRange.age) {
			oldestRange = r.call
		}
		return nextKey
	}
	for i := range need {
		tb.reserved.conflicts(&need[i], others(c.holding), visit)
	}
	count(oldestRange)
}

// oldestPassed returns the oldest call before c whose reservation of k conflicts with mode and does not bind c.
func (c *call) oldestPassed(k keyspace.Key, mode keyspace.Mode) (oldest *call) {
	indexes := c.holding.table.reserved.against(mode)
	for i := range indexes {
		for _, b := range [...]band{inTurn, ahead} {
			if r := indexes[i].oldest(k, b.before(c.age, c.holding)); r != nil && (oldest == nil || r.call.age < oldest.age) {
				oldest = r.call
			}
		}
	}
	return oldest
}

// A confined call reserves nothing outside the range that blocks it. So ranges that share no key could stop it in turn for ever,
// and none of them would pass a reservation. After a few such it is starved, and rule 10 gives way as little as it can:
// later calls for ranges wait for it, and calls for keys still do not. Nothing gives way for the sake of a coarsened range.

// maxLaterRanges pass a call before it is starved.
const maxLaterRanges = 16

func (b Bounds) laterRanges() uint8 { return cmp.Or(b.LaterRanges, maxLaterRanges) }

func (c *call) starved() bool {
	return c.laterRanges >= c.holding.txn.shard.config.Bounds.laterRanges()
}

// countRangeBesideScopes counts the grant of a range to c against the earlier calls that want some of it outside their scopes.
// Inside, it would pass a reservation.
func (c *call) countRangeBesideScopes(need []piece, grant uint64) {
	for i := range need {
		if need[i].kind != explicitRange {
			continue
		}
		c.holding.table.wanted.conflicts(&need[i], c.earlier(), func(r *claim, at keyspace.Range) step {
			if w := &r.call.scope; w.confined && !w.reserves(at) {
				r.call.noteLaterRange(grant)
			}
			return next
		})
	}
}

// noteLaterRange counts a range that passes c, once however often they meet. If its need is out of date, they may not meet at all.
func (c *call) noteLaterRange(grant uint64) {
	if c.lastRange != grant && !c.stale && !c.starved() {
		c.lastRange = grant
		c.setLaterRanges(c.laterRanges + 1)
	}
}

func (c *call) setLaterRanges(n uint8) {
	if c.starved() {
		c.holding.table.starved--
	}
	c.laterRanges = n
	if c.starved() {
		c.holding.table.starved++
	}
}

// bindsRanges reports whether later calls for ranges in a mode must leave alone all that c needs. Whatever changes that wakes its followers.
// While its answer is late it binds nobody: see question.go.
func (c *call) bindsRanges(mode keyspace.Mode) bool {
	waitsLong := c.stuck() && !c.outOfPatience()
	passesSeal := c.scope.sealed() && !c.scope.seal.Conflicts(mode) // as a foreign-key check does
	return c.starved() && !c.scope.coarse && !waitsLong && !passesSeal && c.question != late
}

// starvedAhead returns what an earlier call that is starved wants of a range in need, if anything. c is to reserve nothing
// behind that call, or it would hold up calls for keys.
func (c *call) starvedAhead(need []piece) (o obstacle) {
	tb := c.holding.table
	for i := 0; tb.starved > 0 && !c.passes && o.claim == nil && i < len(need); i++ {
		if need[i].kind != explicitRange {
			continue
		}
		tb.wanted.conflicts(&need[i], c.earlier(), func(w *claim, at keyspace.Range) step {
			if !w.call.bindsRanges(need[i].mode) || c.holdsUp(w.call) {
				return next
			}
			o = obstacle{claim: w, key: at.Lo, scope: scope{span: at, confined: true, empty: true}}
			return stop
		})
	}
	return o
}

// Calls that go first do not wait for each other, so any number can be parked on one holder of a hot key. Each hand-over
// would wake them all. So a writer that is stopped by the same key as an earlier one in its mode becomes its
// companion: whoever stops the one there stops the other, and only the earlier need be looked at. Readers are granted together.

// parkOnHolder parks c on a held claim that stops it at c.key, or beside a call that is.
func (c *call) parkOnHolder(held *claim, mayAccompany bool) {
	c.link.leave()
	at := held.parked.last()
	for steps := 0; mayAccompany && steps < 8 && at.call != nil; at, steps = at.prev, steps+1 {
		if w := at.call; w.key == c.key && w.mode == c.mode && w.rank() < c.rank() && w.leads {
			c.accompanies = true
			w.companions.join(c)
			w.companions.take(&c.companions)
			return
		}
	}
	held.parked.join(c)
	held.noteAwaited()
}

// leaveCompanions wakes the first companion of c, and hands it the others.
func (s *Shard) leaveCompanions(c *call) {
	if first := c.companions.first(); first != nil {
		s.wake(first)
		first.companions.take(&c.companions)
	}
}
