package engine

import (
	"io"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rowsql/store"
)

// batchRows are read, locked or written in one request.
const batchRows = 1000

// A scan reads the rows in some spans of an index. One that locks them does so by the rules of READ COMMITTED:
//
//  1. Find the rows that match in the statement's snapshot. These are the candidates.
//  2. Lock a batch of them by their primary keys, and read them again.
//  3. Check them again, and unlock those that have gone or no longer match.
type scan struct {
	txn     *txn
	index   *index
	spans   []store.Span // ascending
	reverse bool
	filter  sql.Expression
	clause  lockClause

	wanted     int           // how many more rows the plan can use
	unread     []store.Span  // in the order of the scan, as are the next three
	ownWrites  []store.Entry // the transaction's, in the unread spans
	candidates []found
	ready      []found
}

type found struct {
	key string // the primary one
	row sql.Row
}

func newScan(ctx *sql.Context, ix *index, spans []store.Span, hints hints, clause lockClause, reverse bool) *scan {
	sc := &scan{txn: sessionOf(ctx).current(), index: ix, spans: spans, reverse: reverse, filter: hints.filter, clause: clause, wanted: math.MaxInt}
	if hints.limit > 0 {
		sc.wanted = hints.limit
	}
	keysAreKnown := !slices.ContainsFunc(spans, func(s store.Span) bool { return !isOneKey(s) })
	for _, span := range spans {
		if clause.mode != 0 && keysAreKnown { // so step 1 is needless
			sc.candidates = append(sc.candidates, found{key: span.Lo})
			continue
		}
		sc.unread = append(sc.unread, span)
		sc.txn.start.writes.Ascend(span.Lo, func(key, value string) bool { // a statement does not see its own writes
			if key < span.Hi && value != "" {
				sc.ownWrites = append(sc.ownWrites, store.Entry{Key: key, Value: value})
			}
			return key < span.Hi
		})
	}
	if reverse {
		slices.Reverse(sc.candidates)
		slices.Reverse(sc.unread)
		slices.Reverse(sc.ownWrites)
	}
	return sc
}

// A scan is its own partition, and that partition's sql.RowIter.
func (sc *scan) Key() []byte              { return []byte("all") }
func (sc *scan) Close(*sql.Context) error { return nil }

func (sc *scan) Next(ctx *sql.Context) (_ sql.Row, err error) {
	for len(sc.ready) == 0 {
		if sc.done() {
			return nil, io.EOF
		}
		if sc.ready, err = sc.nextBatch(ctx); err != nil {
			return nil, err
		}
	}
	row := sc.ready[0].row
	sc.ready = sc.ready[1:]
	return row, nil
}

func (sc *scan) done() bool { return sc.wanted <= 0 || len(sc.candidates)+len(sc.unread) == 0 }

// nextBatch may return no rows, though the scan is not done.
func (sc *scan) nextBatch(ctx *sql.Context) (batch []found, err error) {
	switch {
	case len(sc.candidates) == 0:
		err = sc.find(ctx)
	case sc.clause.mode == 0:
		batch, sc.candidates = sc.candidates, nil
	default:
		batch, err = sc.lock(ctx)
	}
	sc.wanted -= len(batch)
	return batch, err
}

// find is step 1.
func (sc *scan) find(ctx *sql.Context) error {
	const spare = 64 // rows that may not match, or be locked
	request := store.Scan{Spans: sc.unread, Limit: min(sc.wanted, batchRows-spare) + spare, Reverse: sc.reverse, Follow: !sc.index.isPrimary()}
	page, err := sessionOf(ctx).locking.Store.Scan(request)
	if err != nil {
		return err
	}
	sc.unread = page.Rest
	for _, e := range sc.withOwnWrites(page) {
		key, value := e.Key, e.Value
		if request.Follow {
			key, value = e.Value, e.Target
		}
		if row, err := sc.match(ctx, key, value); err != nil {
			return err
		} else if row != nil {
			sc.candidates = append(sc.candidates, found{key, row})
		}
	}
	return ctx.Err()
}

// withOwnWrites lays the transaction's writes over a page.
func (sc *scan) withOwnWrites(page store.Page) []store.Entry {
	compare := func(a, b store.Entry) int {
		if sc.reverse {
			a, b = b, a
		}
		return strings.Compare(a.Key, b.Key)
	}
	due := len(sc.ownWrites)
	if len(page.Rest) > 0 {
		last := page.Entries[len(page.Entries)-1]
		due, _ = slices.BinarySearchFunc(sc.ownWrites, last, compare)
	}
	entries := slices.DeleteFunc(page.Entries, func(e store.Entry) bool {
		_, written := sc.txn.start.writes.Get(e.Key)
		return written
	})
	entries, sc.ownWrites = append(entries, sc.ownWrites[:due]...), sc.ownWrites[due:]
	slices.SortFunc(entries, compare)
	return entries
}

// match returns the row at a primary key, unless it is absent or fails the filter.
func (sc *scan) match(ctx *sql.Context, key, committed string) (sql.Row, error) {
	value, written := sc.txn.start.writes.Get(key)
	if !written {
		value = committed
	}
	if value == "" {
		return nil, nil
	}
	row, err := decodeRow(ctx, sc.index.table.schema.Schema, value)
	if err != nil || sc.filter == nil {
		return row, err
	}
	if result, err := sql.EvaluateCondition(ctx, sc.filter, row); err != nil || !sql.IsTrue(result) {
		return nil, err
	}
	return row, nil
}

// lock is steps 2 and 3.
func (sc *scan) lock(ctx *sql.Context) (batch []found, _ error) {
	locks := sc.txn.locks
	before := locks.Savepoint()
	locked, err := sc.lockCandidates(ctx)
	if err != nil {
		return nil, mysqlError(err)
	}
	var missed []string
	for _, key := range locked {
		if row, err := sc.recheck(ctx, key); err != nil {
			return nil, err
		} else if row != nil {
			batch = append(batch, found{key, row})
		} else {
			missed = append(missed, key)
		}
	}
	return batch, mysqlError(locks.Unlock(ctx, before, missed...))
}

// lockCandidates locks no more rows than are wanted, and drops the candidates that it has tried.
func (sc *scan) lockCandidates(ctx *sql.Context) (locked []string, err error) {
	var keys []string
	for _, c := range sc.candidates {
		keys = append(keys, c.key)
	}
	locks, mode, tried := sc.txn.locks, sc.clause.mode, min(sc.wanted, len(keys))
	switch sc.clause.policy {
	case wait:
		locked, err = keys[:tried], locks.Lock(ctx, mode, keys[:tried]...)
	case noWait:
		locked, err = keys[:tried], locks.TryLock(ctx, mode, keys[:tried]...)
	case skipLocked:
		if locked, err = locks.LockAvailable(ctx, mode, tried, keys...); len(locked) == tried {
			tried = slices.Index(keys, locked[tried-1]) + 1
		} else {
			tried = len(keys)
		}
	}
	sc.candidates = sc.candidates[tried:]
	return locked, err
}

// recheck is match for a row that has been locked. That may also have moved out of the spans, which the filter of a join does not say.
func (sc *scan) recheck(ctx *sql.Context, key string) (sql.Row, error) {
	row, err := sc.match(ctx, key, sc.txn.locks.Value(key))
	if row == nil || sc.index.isPrimary() {
		return row, err
	}
	e, err := sc.index.entryOf(ctx, row, key)
	i, _ := slices.BinarySearchFunc(sc.spans, e.key+justAfter, func(s store.Span, after string) int { return strings.Compare(s.Hi, after) })
	if err != nil || i == len(sc.spans) || e.key < sc.spans[i].Lo {
		return nil, err
	}
	return row, nil
}
