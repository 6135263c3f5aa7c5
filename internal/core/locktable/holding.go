package locktable

import (
	"cmp"
	"slices"
	"sync"

	"rowlock/internal/core/fifo"
	"rowlock/internal/core/keyspace"
)

// A table is the claims on one table's keys. It exists only while it is used.
type table struct {
	id       keyspace.Table
	held     layer
	wanted   layer  // all that waiting calls need
	reserved layer  // the part of that which later calls must leave alone
	inTails  *layer // what the calls in tails need; nil until there has been one
	users    int    // holdings and claims
	waiters  int
	sealed   int        // waiters
	starved  int        // waiters
	slot     slot       // in Shard.contended
	inBand   [bands]int // waiters

	gate           *gate    // its own, unless it is sharded
	hotspot        *hotspot // nil unless it is jammed, or has lately been
	ownGate        gate
	keptOut        int // waiters
	waitingHolders int // its holders that wait, anywhere

	// A table that keeps gaps looks for hundreds of ranges at once, and cannot read a hash table for each.
	treeOnly bool
}

// A holding is what one transaction has in one table.
type holding struct {
	txn          *Txn
	table        *table
	claims       slotSet[*claim]
	awaited      slotSet[*claim]           // those of them on which calls may be parked
	open         [keyspace.NumModes]*claim // by mode: the claim that the keys of small calls are added to
	bounds       keyspace.Range            // around all claims, if there are any; perhaps wider
	tally        tally
	records      int // the entries of all claims
	locked       int64
	sketch       *sketch // of the keys in its ranges
	lapses       uint32  // its transaction's, at the last one here: see stamp.go
	topLevel     uint32  // no claim is of a later one, but for the first few:
	unexamined   int     // those that a rollback has yet to come to
	unmerged     int     // likewise for mergeKept
	unmergedSlot slot
	boundsBytes  int32 // see chargeBounds
	gate         *gate // its table's, or the hotspot's
	permit       permit
	leftOut      bool  // a replacement may have been planned around a grant that is not kept: see coarsen
	counted      State // as it counts in its table: Long for not at all
	isSighted    bool  // it is in Shard.sighted
	wasDeep      bool  // it has been in a deep wait
	wentRound    bool  // its first call could not wait, and so was not kept out
	lingers      bool  // it has outlasted a jam, and counts no more: see admission.go
}

var (
	tables   = sync.Pool{New: func() any { return new(table) }}
	holdings = sync.Pool{New: func() any { return new(holding) }}
)

// find returns the holding of t in a table, or nil.
func (t *Txn) find(id keyspace.Table) *holding {
	if t.byTable != nil {
		return t.byTable[id]
	}
	for _, h := range t.holdings {
		if h.table.id == id {
			return h
		}
	}
	return nil
}

// holding returns the holding of t in a table, or nil if there is no memory for a new one, which is to ask for keys.
func (s *Shard) holding(t *Txn, id keyspace.Table, keys []keyspace.Key) *holding {
	if h := t.find(id); h != nil {
		return h
	}
	if !s.admit(holdingBytes+tableBytes, max(t.entries, len(t.holdings))) {
		return nil
	}
	tb := s.tables[id]
	if tb == nil {
		tb = tables.Get().(*table)
		tb.id, tb.treeOnly, s.tables[id] = id, false, tb
		tb.ownGate, tb.gate = s.config.Bounds.newGate(), &tb.ownGate
		if id.IsSharded() {
			tb.gate = &s.shardedGate
		}
		s.mostTables = max(s.mostTables, len(s.tables))
		s.used += tableBytes
	}
	tb.users++
	h := holdings.Get().(*holding)
	h.txn, h.table, h.counted = t, tb, Long
	h.joinGate(keys)
	s.used += holdingBytes
	t.holdings = append(t.holdings, h)
	if t.byTable != nil {
		t.byTable[id] = h
	} else if len(t.holdings) > 16 {
		t.byTable = map[keyspace.Table]*holding{}
		for _, h := range t.holdings {
			t.byTable[h.table.id] = h
		}
	}
	return h
}

func (s *Shard) freeHolding(h *holding) {
	for _, c := range h.claims {
		s.drop(c.value)
	}
	h.forgetSightings()
	s.unmerged.remove(&h.unmergedSlot)
	if h.sketch != nil {
		s.endBacklog(h.sketch, 0)
	}
	s.uncount(h)
	s.leaveGate(h)
	s.leaveTable(h.table)
	s.used -= holdingBytes + int64(h.boundsBytes) + h.sketch.cost()
	*h = holding{claims: emptied(h.claims), awaited: emptied(h.awaited)}
	holdings.Put(h)
}

func (s *Shard) leaveTable(tb *table) {
	tb.users--
	if tb.users > 0 {
		return
	}
	s.dropHotspot(tb)
	delete(s.tables, tb.id)
	s.used -= tableBytes
	if tb.inTails != nil {
		tb.inTails, s.used = nil, s.used-layerBytes
	}
	tables.Put(tb)
	if s.mostTables > 1024 && len(s.tables) < s.mostTables/8 { // a map never shrinks by itself
		smaller := make(map[keyspace.Table]*table, len(s.tables))
		for id, tb := range s.tables {
			smaller[id] = tb
		}
		s.tables, s.mostTables = smaller, len(smaller)
	}
}

// An origin says how a lock came to be held.
type origin struct {
	level uint32
	part  uint64 // unless 0, the id of its provisional grant
	since uint64 // unless 0, it has been held from that age on
}

// holdKeys records ascending keys as held. The caller keeps the tally.
func (s *Shard) holdKeys(h *holding, keys []keyspace.Key, mode keyspace.Mode, o origin) {
	for part := range slices.Chunk(keys, maxClaim) {
		p, tails := keysPiece(part, mode), tailBytes(part...)
		open := &h.open[mode.Index()]
		c := *open
		if c == nil || !c.sharesOrigin(o) || !c.hasRoomFor(part, tails) {
			c = s.hold(h, &p, o)
			if !c.run {
				*open = c
			}
		}
		s.copyKeys(c, part, tails)
		h.bounds = hull(h.bounds, p.span)
		h.resize(len(part))
	}
}

// sharesOrigin reports whether keys that came so would be rolled back and given back together with c, and are no older.
// Nor may they have come since a lapse: see stamp.go.
func (c *claim) sharesOrigin(o origin) bool {
	older := o.since != 0 && o.since < c.age
	return c.level == o.level && c.part == o.part && !older && c.lapses == c.holding.lapses
}

// hasRoomFor reports whether keys may be added to c, which is open. Enough for a run get a claim of their own,
// and long keys cannot join those that are stored as words.
func (c *claim) hasRoomFor(keys []keyspace.Key, tails int64) bool {
	mixes := tails > 0 && len(c.words) > 0
	return len(keys) < minRun && c.len() < maxClaim/8 && !mixes
}

// hold gives h a new claim.
func (s *Shard) hold(h *holding, p *piece, o origin) *claim {
	c := s.newClaim(&h.table.held, h, p, cmp.Or(o.since, s.tick()))
	c.lapses = h.lapses
	c.level, c.part, h.topLevel = o.level, o.part, max(h.topLevel, o.level)
	c.joinPart()
	if len(h.claims) == 0 {
		h.bounds = p.span
	}
	h.bounds = hull(h.bounds, p.span)
	h.claims.add(c, &c.slot)
	h.resize(c.entries())
	return c
}

// letGo takes a claim away from h.
func (s *Shard) letGo(h *holding, c *claim) {
	if open := &h.open[c.mode.Index()]; *open == c {
		*open = nil
	}
	c.leaveProvision()
	h.claims.remove(&c.slot)
	h.awaited.remove(&c.awaited)
	h.claims, h.awaited = fifo.Trim(h.claims), fifo.Trim(h.awaited)
	h.resize(-c.entries())
	s.drop(c)
	s.chargeBounds(h)
}

// chargeBounds must follow when h has lost keys. Its bounds may be two long ones, for which no claim pays any more.
func (s *Shard) chargeBounds(h *holding) {
	var bytes int64
	if len(h.claims) == 0 {
		h.bounds = keyspace.Range{}
	} else {
		bytes = tailBytes(h.bounds.Lo, h.bounds.Hi)
	}
	s.used += bytes - int64(h.boundsBytes)
	h.boundsBytes = int32(bytes)
}

// emptyLines shows empty the line of each claim of h on which calls may be parked. It must leave none there.
func (h *holding) emptyLines(empty func(*line)) {
	for _, m := range h.awaited {
		empty(&m.value.parked)
		*m.slot = 0
	}
	h.awaited = emptied(h.awaited)
}

func (h *holding) resize(entries int) {
	h.records += entries
	h.txn.entries += entries
}

// fewClaims is how many claims or keys are quicker to look through than to look up.
const fewClaims = 64

// meet visits the claims of h that meet p, in any mode, and reports false if it was told to stop.
func (h *holding) meet(p *piece, visit visitor) bool {
	if len(h.claims) == 0 || !h.bounds.Overlaps(p.span) {
		return true
	}
	if h.records > fewClaims && (p.kind == exactKeys || len(h.claims) > fewClaims) {
		return meetAll(h.table.held[:], p, own(h), visit)
	}
	return h.meetEach(p, visit)
}

func (h *holding) meetEach(p *piece, visit visitor) bool {
	for _, c := range h.claims {
		if !c.value.meet(p, visit) {
			return false
		}
	}
	return true
}

// meetKeys is meet for a visitor that never stops, and does not mind being shown a place twice.
func (h *holding) meetKeys(p *piece, visit visitor) {
	if h.records <= fewClaims || !h.bounds.Overlaps(p.span) {
		h.meet(p, visit)
		return
	}
	h.searchOwn(p, visit, func(f filter, visit visitor) bool { return meetAll(h.table.held[:], p, f, visit) })
}

// searchOwn shows such a visitor what a search of the table's indexes for p finds of h. Those can have thousands of readers at each key.
// So once it has passed more of others' locks there than h has records, it looks through all of those instead.
func (h *holding) searchOwn(p *piece, visit visitor, search func(filter, visitor) bool) {
	left := h.records + len(p.keys)
	ended := search(others(nil), func(c *claim, at keyspace.Range) step {
		if c.holding == h {
			return visit(c, at)
		}
		if left--; left < 0 {
			return stop
		}
		return next
	})
	if !ended {
		h.meetEach(p, visit)
	}
}

// blocks reports whether h holds something that conflicts with need.
func (h *holding) blocks(need []piece) bool {
	_, _, found := h.conflict(need)
	return found
}

// blocksKey reports whether h would stop another transaction that asked for k in the given mode.
func (h *holding) blocksKey(k keyspace.Key, mode keyspace.Mode) bool {
	return len(h.claims) > 0 && h.blocks([]piece{keysPiece([]keyspace.Key{k}, mode)})
}

// conflict returns a key or range on which h conflicts with need. It is soft if all such claims are.
func (h *holding) conflict(need []piece) (where keyspace.Range, soft, found bool) {
	for i := 0; i < len(need) && (soft || !found); i++ {
		p := &need[i]
		h.meet(p, func(c *claim, at keyspace.Range) step {
			if !c.mode.Conflicts(p.mode) {
				return next
			}
			where, soft, found = at, c.soft(), true
			if p.kind == exactKeys {
				where.Hi = at.Lo
			}
			if soft {
				return next
			}
			return stop
		})
	}
	return where, soft, found
}
