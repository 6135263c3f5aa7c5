package check

import (
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// A claim is a key or range that a transaction possibly holds or awaits.
type claim struct {
	*call // that brought it about
	txn   *txn
	span  keyspace.Range
	mode  keyspace.Mode
	kind  claimKind
}

type claimKind uint8

const (
	exact     claimKind = iota
	explicit            // asked for with LockRange or LockTable
	coarsened           // reported by a grant
	reach               // all that a replacement could cover; never certainly held
)

// held reports whether cl is known to have been granted, and its transaction has not begun to give it up.
func (cl *claim) held() bool {
	return cl.kind != reach && cl.granted() && !cl.undone && (cl.unlocked == nil || cl.kind != exact || !cl.unlocked[cl.span.Lo])
}

// A holding is what one transaction has asked of one table.
type holding struct {
	table    *table
	calls    []*call    // those that have keys staked
	explicit []*claim   // asked for with LockRange
	count    int        // of both kinds of claim
	ranges   []*claim   // coarsened, as of its newest grant
	former   []*claim   // those that a rollback may have undone
	writes   [2]writing // NoKeyUpdate and Exclusive

	unsure       bool       // it may hold more than it was told
	untold       *call      // the earliest call that may have coarsened without a grant to tell of it
	untoldUntil  clock.Time // when the last such call ended
	passedBudget bool       // it may have, at some time
	asked        int        // how many requests have named the table
	entries      int        // asked for, less those that it was known to hold already
	fence        int64      // of its newest grant
	index        int        // in table.holdings

	firstCall  call
	firstCalls [1]*call

	askedRange bool // at any time, so a range in an answer may not be a coarsened one
}

// A writing is what a holding has asked for in one writing mode.
type writing struct {
	hull  keyspace.Range
	mode  keyspace.Mode // zero if that is nothing
	reach *claim
}

// mayHaveCoarsened reports whether h may have or await a range that no grant has told of.
func (h *holding) mayHaveCoarsened() bool {
	return h.writes[0].reach != nil || h.writes[1].reach != nil
}

func (h *holding) dropReaches() {
	for i := range h.writes {
		if w := &h.writes[i]; w.reach != nil {
			w.reach.drop()
			w.reach = nil
		}
	}
}

type table struct {
	hadLongQueue bool // see wasInLongQueue
	contention   contention

	history.Limits
	id       keyspace.Table
	holdings []*holding
	extents  []extent // of each holding's claims, side by side so that a range can skip 100,000 of them quickly
	spans    []*claim // every claim that is not exact
	past     []*claim // the last few ranges that were held, for their fences
	served   map[caller]*served
}

// An extent is the first 8 bytes of a range's ends. Ranges can overlap only if their extents do.
type extent struct{ lo, hi uint64 }

func extentOf(r keyspace.Range) (e extent) {
	e.lo, _ = r.Lo.Word()
	e.hi, _ = r.Hi.Word()
	return e
}

func (e extent) overlaps(o extent) bool { return e.lo <= o.hi && o.lo <= e.hi }

func (c *Checker) table(id keyspace.Table) *table {
	tb := c.tables[id]
	if tb == nil {
		tb = &table{id: id, Limits: c.config.Of(id), served: map[caller]*served{}}
		c.tables[id] = tb
	}
	return tb
}

func (c *Checker) holding(t *txn, id keyspace.Table) *holding {
	for _, h := range t.holdings {
		if h.table.id == id {
			return h
		}
	}
	tb := c.table(id)
	h := &holding{table: tb, index: len(tb.holdings)}
	h.calls = h.firstCalls[:0]
	tb.extents = append(tb.extents, extent{lo: 1<<64 - 1})
	tb.holdings, t.holdings = append(tb.holdings, h), append(t.holdings, h)
	return h
}

func (c *Checker) dropHolding(h *holding) {
	for _, k := range h.calls {
		c.dropKeys(k)
	}
	for _, r := range slices.Concat(h.explicit, h.ranges, h.former) {
		r.drop()
	}
	h.dropReaches()
	h.calls, h.explicit, h.ranges, h.former = nil, nil, nil, nil
	tb, end := h.table, len(h.table.holdings)-1
	last := tb.holdings[end]
	tb.extents[h.index] = tb.extents[end]
	tb.holdings[h.index], last.index = last, h.index
	tb.holdings[end] = nil
	tb.holdings, tb.extents = tb.holdings[:end], tb.extents[:end]
}

func (h *holding) noteAsked(span keyspace.Range, mode keyspace.Mode, entries int) {
	all, e := &h.table.extents[h.index], extentOf(span)
	all.lo, all.hi = min(all.lo, e.lo), max(all.hi, e.hi)
	h.entries += entries
	if mode.Writes() {
		w := &h.writes[mode-keyspace.NoKeyUpdate]
		widen(&w.hull, span, w.mode == 0)
		w.mode = mode
	}
}

// claims yields what h has asked for, less the keys that its ranges cover.
func (h *holding) claims(yield func(claim) bool) {
	for _, k := range h.calls {
		for nth := range k.ask.Keys {
			if k.isStaked(nth) && !yield(k.claim(nth)) {
				return
			}
		}
	}
	for _, r := range h.explicit {
		if !yield(*r) {
			return
		}
	}
}

// stakeRange adds a claim that is not exact. Rivals that touch known, which its transaction claimed before, have met it.
func (c *Checker) stakeRange(k *call, span keyspace.Range, mode keyspace.Mode, kind claimKind, known *claim) *claim {
	r := &claim{call: k, txn: k.txn, span: span, mode: mode, kind: kind}
	k.table.spans = append(k.table.spans, r)
	for o := range r.rivals {
		c.introduce(r, o, known)
	}
	return r
}

// drop takes a range out of its table.
func (r *claim) drop() {
	tb := r.table
	i := slices.Index(tb.spans, r)
	tb.spans = slices.Delete(tb.spans, i, i+1)
	if r.held() {
		const kept = 4
		tb.past = append(slices.Delete(tb.past, 0, max(0, len(tb.past)+1-kept)), r)
	}
}

// conflicting is the contract's table. It is written out apart from the one that the system reads, so that a mistake there shows.
var conflicting = [keyspace.NumModes + 1][keyspace.NumModes + 1]bool{
	keyspace.KeyShare:    {keyspace.Exclusive: true},
	keyspace.Increment:   {keyspace.Shared: true, keyspace.NoKeyUpdate: true, keyspace.Exclusive: true},
	keyspace.Shared:      {keyspace.Increment: true, keyspace.NoKeyUpdate: true, keyspace.Exclusive: true},
	keyspace.NoKeyUpdate: {keyspace.Shared: true, keyspace.Increment: true, keyspace.NoKeyUpdate: true, keyspace.Exclusive: true},
	keyspace.Exclusive:   {keyspace.KeyShare: true, keyspace.Shared: true, keyspace.Increment: true, keyspace.NoKeyUpdate: true, keyspace.Exclusive: true},
}

func conflict(a, b keyspace.Mode) bool { return conflicting[a][b] }

// doesFor reports whether a lock in mode a makes one in b needless.
func doesFor(a, b keyspace.Mode) bool {
	return a.Index() >= b.Index() && (a != keyspace.Increment || b != keyspace.Shared)
}

func (cl *claim) conflicts(o *claim) bool {
	return o.txn != cl.txn && conflict(cl.mode, o.mode) && o.span.Overlaps(cl.span)
}

// rivals yields the claims of other transactions that conflict with a range.
func (r *claim) rivals(yield func(*claim) bool) {
	for _, o := range r.table.spans {
		if r.conflicts(o) && !yield(o) {
			return
		}
	}
	within := extentOf(r.span)
	for i, e := range r.table.extents {
		if !e.overlaps(within) || i == r.index {
			continue
		}
		for _, k := range r.table.holdings[i].calls {
			if !k.extent.overlaps(within) || !conflict(r.mode, k.mode) {
				continue
			}
			for nth, key := range k.ask.Keys {
				if r.span.Contains(key) && k.isStaked(nth) && !yield(k.keptClaim(nth)) {
					return
				}
			}
		}
	}
}

// introduce notes that a new claim and a rival, of which at least one is a range, may be in each other's way.
func (c *Checker) introduce(cl, o, known *claim) {
	if cl.kind != coarsened {
		cl.blockedBy(o, c.now)
	}
	if o.kind != coarsened && (known == nil || !known.span.Overlaps(o.span)) {
		o.blockedBy(cl, c.now)
	}
}

func (cl *claim) blockedBy(o *claim, now clock.Time) {
	if cl.mayWait(now) {
		cl.listed = append(cl.listed, o)
	}
	if cl.kind != reach {
		return
	}
	for _, k := range cl.txn.unanswered() { // any of them may be the one that coarsens
		if k != cl.call && k.holding == cl.holding && k.mayWait(now) {
			k.listed = append(k.listed, o)
		}
	}
}

// blockers yields all that was possibly in k's way, some of it more than once.
func (k *call) blockers(yield func(*claim) bool) { k.eachBlocker((*member).blockers, yield) }

// likelyBlockers yields some of them: in a crowd, only those that were granted.
func (k *call) likelyBlockers(yield func(*claim) bool) {
	k.eachBlocker((*member).grantedBlockers, yield)
}

func (k *call) eachBlocker(inCrowd func(*member, clock.Time, func(*claim) bool) bool, yield func(*claim) bool) {
	for _, b := range k.listed {
		if !yield(b) {
			return
		}
	}
	until := k.possiblyWaiting().to
	for _, m := range k.members {
		if m != nil && !inCrowd(m, until, yield) {
			return
		}
	}
}

// firstBlocker returns nil if nothing was in k's way.
func (k *call) firstBlocker() *claim {
	for b := range k.blockers {
		return b
	}
	return nil
}

// holders yields those blockers of an open call that were granted, but for keys whose transactions are gone.
func (k *call) holders(yield func(*claim) bool) {
	for _, b := range k.listed {
		if b.held() && !yield(b) {
			return
		}
	}
	for _, m := range k.members {
		if m == nil {
			continue
		}
		for b := range m.rivalHolders {
			if !yield(b) {
				return
			}
		}
	}
}
