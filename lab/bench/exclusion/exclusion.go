// Package exclusion checks, while a benchmark runs, that no two transactions hold one key.
//
// A lock is noted after its grant has arrived and forgotten before its release is sent, so two
// conflicting notes at once mean that the service granted both. The one excuse is that either
// transaction has been told that it lost its locks, or that the service never vouches for a [Remote] one at that time.
// There are no false alarms, and the check is cheap enough to stay on;
// but it sees only this process, and misses overlaps shorter than a round trip.
//
// It is a benchmark's guard against measuring a service that locks nothing, and no test of rowlock relies on it.
// Package check is the judge of promises, but recording for it would slow the generator: see journal/one-checker.md.
package exclusion

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/prefetch"
	"rowlock/lab/workload"
)

// A settlement's ranges are checked in full, but only a sample of its exact keys:
// noting them all would slow the generator most beside the services that never coarsen.
const (
	notedPerCall = 32
	notedPerTxn  = 2048 // past it, the older keys are forgotten
)

// A Checker watches the clients that it wraps.
type Checker struct {
	buckets [1 << 12]bucket

	ranges  atomic.Pointer[[]rangeNote] // copied on write: every grant reads it
	writing sync.Mutex

	judging    sync.Mutex
	violations int64
	first      string
	undecided  []overlap // those of Remote transactions
}

// A Remote transaction can lose its locks before it is told, as a caller of the public API can once its trust has run out.
type Remote interface {
	// HeldThrough returns the latest instant for which the service has vouched for its locks, in advance or afterwards.
	HeldThrough() clock.Time
}

// An overlap is two conflicting notes at one instant.
type overlap struct {
	granted, holder *txn
	row
	at clock.Time
}

type bucket struct {
	sync.Mutex
	notes []keyNote
	few   [4]keyNote // where the notes usually are
	_     [32]byte   // so that the first two share two cache lines with the mutex
}

// prefetch lets the misses of a call's buckets overlap, which taking one mutex after another does not.
func (b *bucket) prefetch() { prefetch.Slice(b.few[:2]) }

type row struct {
	table keyspace.Table
	key   keyspace.Key
}

type keyNote struct {
	row
	mode   keyspace.Mode
	holder *txn
}

type rangeNote struct {
	keyspace.Range
	table  keyspace.Table
	mode   keyspace.Mode
	holder *txn
}

// New returns a Checker that has seen nothing.
func New() *Checker {
	c := &Checker{}
	c.ranges.Store(new([]rangeNote))
	return c
}

// Violations counts the conflicting grants seen so far, and describes the first.
// Call it once the transactions have ended, since a late reply can still vouch for a Remote one.
func (c *Checker) Violations() (int64, string) {
	c.judging.Lock()
	defer c.judging.Unlock()
	c.undecided = slices.DeleteFunc(c.undecided, c.convict)
	return c.violations, c.first
}

// Lapsed counts the overlaps that Violations has excused, because the service never vouched for one of the two holders.
func (c *Checker) Lapsed() int64 {
	c.judging.Lock()
	defer c.judging.Unlock()
	return int64(len(c.undecided))
}

// convict counts o as a violation if both transactions are known to have held their locks then, and reports whether they are.
func (c *Checker) convict(o overlap) bool {
	if !o.granted.heldAt(o.at) || !o.holder.heldAt(o.at) {
		return false
	}
	if c.violations++; c.violations == 1 {
		c.first = fmt.Sprintf("a %s was granted key %v of table %v while a %s held it", o.granted.class, o.key, o.table, o.holder.class)
	}
	return true
}

func (t *txn) heldAt(at clock.Time) bool {
	remote, isRemote := t.Txn.(Remote)
	return !isRemote || remote.HeldThrough() >= at
}

// Wrap returns a client that shows c all that inner is granted.
func (c *Checker) Wrap(inner workload.Client) workload.Client { return client{c, inner} }

type client struct {
	checker *Checker
	inner   workload.Client
}

func (c client) Begin(o workload.Options) workload.Txn {
	return &txn{Txn: c.inner.Begin(o), checker: c.checker, class: o.Class}
}

func (c client) Run(ctx context.Context, o workload.Options, attempt func(workload.Txn) error) error {
	return workload.Retry(ctx, c.inner, o, func(inner workload.Txn) error {
		t := &txn{Txn: inner, checker: c.checker, class: o.Class}
		defer t.forget()
		return attempt(t)
	})
}

type txn struct {
	workload.Txn
	checker *Checker
	class   workload.Class
	rows    []row
	few     *[notedPerCall]row // where those are, until they outgrow it
	ranges  map[keyspace.Table]heldRanges
}

// fewRows keeps the check from adding collections to what is measured.
var fewRows = sync.Pool{New: func() any { return new([notedPerCall]row) }}

// heldRanges are those that a grant tells of, and the mode of each.
type heldRanges struct {
	spans []keyspace.Range
	modes []keyspace.Mode
}

// has reports whether one of them overlaps r, in a mode that passes the test.
func (h heldRanges) has(r keyspace.Range, test func(keyspace.Mode) bool) bool {
	for i, span := range h.spans {
		if span.Overlaps(r) && test(h.modes[i]) {
			return true
		}
	}
	return false
}

func (h heldRanges) absorb(k keyspace.Key, mode keyspace.Mode) bool {
	return h.has(keyspace.Range{Lo: k, Hi: k}, func(held keyspace.Mode) bool { return held.Covers(mode) })
}

func (t *txn) Lock(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (workload.Grant, error) {
	grant, err := t.Txn.Lock(ctx, table, mode, keys)
	if err == nil {
		t.noteGrant(table, mode, keys, grant)
	}
	return grant, err
}

func (t *txn) LockAll(ctx context.Context, requests []rowlock.Request) ([]workload.Grant, error) {
	grants, err := workload.LockAll(ctx, t.Txn, requests)
	for i, grant := range grants {
		t.noteGrant(requests[i].Table, requests[i].Mode, requests[i].Keys, grant)
	}
	return grants, err
}

func (t *txn) LockAvailable(ctx context.Context, table keyspace.Table, mode keyspace.Mode, limit int, keys []keyspace.Key) ([]keyspace.Key, error) {
	taken, err := workload.LockAvailable(ctx, t.Txn, table, mode, limit, keys)
	t.noteGrant(table, mode, taken, workload.Grant{})
	return taken, err
}

func (t *txn) noteGrant(table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key, grant workload.Grant) {
	held := heldRanges{grant.Ranges, grant.RangeModes}
	if len(held.spans) > 0 && !(slices.Equal(held.spans, t.ranges[table].spans) && slices.Equal(held.modes, t.ranges[table].modes)) {
		t.noteRanges(table, held)
	}
	if len(t.rows) > notedPerTxn {
		t.forgetRows(func(row) bool { return true })
	}
	if t.few == nil {
		t.few = fewRows.Get().(*[notedPerCall]row)
		t.rows = t.few[:0]
	}
	stride := 1 + len(keys)/notedPerCall
	for i := 0; i < len(keys); i += stride {
		t.checker.bucket(row{table, keys[i]}).prefetch()
	}
	for i := 0; i < len(keys); i += stride {
		if !held.absorb(keys[i], mode) {
			t.noteRow(row{table, keys[i]}, mode)
		}
	}
}

func (t *txn) Release(ctx context.Context) error {
	t.forget()
	return t.Txn.Release(ctx)
}

func (c *Checker) bucket(r row) *bucket {
	return &c.buckets[(r.key.Hash()+uint64(r.table))%uint64(len(c.buckets))]
}

// noteRow writes before it reads the ranges, and noteRanges the other way round, so one sees the other.
func (t *txn) noteRow(r row, mode keyspace.Mode) {
	t.rows = append(t.rows, r)
	b := t.checker.bucket(r)
	b.Lock()
	for _, n := range b.notes {
		if n.row == r && n.mode.Conflicts(mode) {
			t.conflict(n.holder, r)
		}
	}
	if len(b.notes) == 0 {
		b.notes = b.few[:0]
	}
	b.notes = append(b.notes, keyNote{r, mode, t})
	b.Unlock()
	for _, n := range *t.checker.ranges.Load() {
		if n.table == r.table && n.Contains(r.key) && n.mode.Conflicts(mode) {
			t.conflict(n.holder, r)
		}
	}
}

func (t *txn) noteRanges(table keyspace.Table, ranges heldRanges) {
	if t.ranges == nil {
		t.ranges = map[keyspace.Table]heldRanges{}
	}
	t.ranges[table] = ranges
	for _, n := range t.publishRanges() {
		if n.table == table && ranges.has(n.Range, n.mode.Conflicts) {
			t.conflict(n.holder, row{table, n.Lo})
		}
	}
	t.forgetRows(func(r row) bool { return r.table == table && ranges.absorb(r.key, keyspace.Exclusive) })
	for i := range t.checker.buckets {
		b := &t.checker.buckets[i]
		b.Lock()
		for _, n := range b.notes {
			if n.table == table && ranges.has(keyspace.Range{Lo: n.key, Hi: n.key}, n.mode.Conflicts) {
				t.conflict(n.holder, n.row)
			}
		}
		b.Unlock()
	}
}

// publishRanges replaces t's notes of ranges, and returns everyone's.
func (t *txn) publishRanges() []rangeNote {
	c := t.checker
	c.writing.Lock()
	defer c.writing.Unlock()
	notes := slices.DeleteFunc(slices.Clone(*c.ranges.Load()), func(n rangeNote) bool { return n.holder == t })
	for table, ranges := range t.ranges {
		for i, r := range ranges.spans {
			notes = append(notes, rangeNote{r, table, ranges.modes[i], t})
		}
	}
	c.ranges.Store(&notes)
	return notes
}

func (t *txn) forget() {
	for _, r := range t.rows {
		t.checker.bucket(r).prefetch()
	}
	t.forgetRows(func(row) bool { return true })
	if t.few != nil {
		fewRows.Put(t.few)
		t.rows, t.few = nil, nil
	}
	if t.ranges != nil {
		t.ranges = nil
		t.publishRanges()
	}
}

func (t *txn) forgetRows(which func(row) bool) {
	t.rows = slices.DeleteFunc(t.rows, func(r row) bool {
		if !which(r) {
			return false
		}
		b := t.checker.bucket(r)
		b.Lock()
		defer b.Unlock()
		b.notes = slices.DeleteFunc(b.notes, func(n keyNote) bool { return n.holder == t && n.row == r })
		return true
	})
}

func (t *txn) conflict(holder *txn, r row) {
	at := clock.Now()
	if holder == t || holder.Err() != nil || t.Err() != nil {
		return
	}
	c, o := t.checker, overlap{t, holder, r, at}
	c.judging.Lock()
	defer c.judging.Unlock()
	if !c.convict(o) {
		c.undecided = append(c.undecided, o)
	}
}
