package grants

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// A Moment is a time in one transaction. It rises before each savepoint, and after each RollbackTo or Unlock.
type Moment uint64

// A Span lasts from before a call for locks until after it, or from a savepoint until after a call that has gone back to it.
type Span struct{ From, To Moment }

func (freed Span) reaches(call Span) bool { return freed.From <= call.To && call.From < freed.To }

type row struct {
	table keyspace.Table
	key   keyspace.Key
}

// mostUnlocked is how many keys a Log tells apart. An Unlock of more counts as a RollbackTo.
const mostUnlocked = 100_000

// Now is for the ends of a call for locks.
func (l *Log) Now() Moment { return Moment(l.now.Load()) }

// Advance precedes a savepoint.
func (l *Log) Advance() Moment { return Moment(l.now.Add(1)) }

// RollBack runs free, which gives back all that was locked since a savepoint.
func (l *Log) RollBack(since Moment, free func() error) error {
	return l.record(since, free, (*openLog).rollBack)
}

// Unlock runs free, which gives back these keys if they were locked since a savepoint.
func (l *Log) Unlock(since Moment, table keyspace.Table, keys []keyspace.Key, free func() error) error {
	return l.record(since, free, func(open *openLog, freed Span) {
		if open.fences[table] == nil {
			return
		}
		if len(open.unlocked)+len(keys) > mostUnlocked {
			open.rollBack(freed)
			return
		}
		for _, key := range keys {
			all := freed
			if earlier, ok := open.unlocked[row{table, key}]; ok {
				all.From = min(all.From, earlier.From)
			}
			open.unlocked[row{table, key}] = all
		}
	})
}

func (l *Log) record(since Moment, free func() error, note func(*openLog, Span)) error {
	l.freeing.Add(1)
	defer l.freeing.Add(-1)
	err := free()
	freed := Span{since, l.Advance()}
	for last := l.lastFreed.Load(); last < uint64(freed.To); last = l.lastFreed.Load() {
		l.lastFreed.CompareAndSwap(last, uint64(freed.To))
	}
	l.with(func(open *openLog) { note(open, freed) })
	return err
}

func (open *openLog) rollBack(freed Span) {
	spans := open.rolledBack
	for len(spans) > 0 && spans[len(spans)-1].To >= freed.From {
		last := spans[len(spans)-1]
		spans, freed = spans[:len(spans)-1], Span{min(last.From, freed.From), max(last.To, freed.To)}
	}
	open.rolledBack = append(spans, freed)
}

// Kept reports whether the transaction is sure not to have given back these keys of a call's grant.
// Any later RollbackTo or Unlock puts a call in doubt that came before Open for its table.
func (l *Log) Kept(call Span, table keyspace.Table, keys []keyspace.Key) (kept bool) {
	if l.freeing.Load() > 0 {
		return false
	}
	if Moment(l.lastFreed.Load()) <= call.From {
		return true
	}
	l.with(func(open *openLog) {
		since, opened := open.since[table]
		kept = opened && since <= call.From &&
			!slices.ContainsFunc(open.rolledBack, func(freed Span) bool { return freed.reaches(call) }) &&
			!slices.ContainsFunc(keys, func(key keyspace.Key) bool { return open.unlocked[row{table, key}].reaches(call) })
	})
	return kept
}
