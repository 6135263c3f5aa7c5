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

// A Log tells this much apart, in under 1 MiB. Beyond that it doubts some grants that are still held.
const (
	mostUnlocked = 10_000 // keys
	mostSpans    = 4096
)

// spans are apart, and in order.
type spans []Span

func (s spans) with(freed Span) spans {
	for len(s) > 0 && s[len(s)-1].To >= freed.From {
		last := s[len(s)-1]
		s, freed = s[:len(s)-1], Span{min(last.From, freed.From), max(last.To, freed.To)}
	}
	if len(s) == mostSpans { // the two oldest become one
		s[1].From = s[0].From
		s = s[1:]
	}
	return append(s, freed)
}

func (s spans) reach(call Span) bool {
	return slices.ContainsFunc(s, func(freed Span) bool { return freed.reaches(call) })
}

// Now is for the ends of a call for locks.
func (l *Log) Now() Moment { return Moment(l.now.Load()) }

// Advance precedes a savepoint.
func (l *Log) Advance() Moment { return Moment(l.now.Add(1)) }

// RollBack runs free, which gives back all that was locked since a savepoint.
func (l *Log) RollBack(since Moment, free func() error) error {
	return l.record(since, free, func(open *openLog, freed Span) { open.rolledBack = open.rolledBack.with(freed) })
}

// Unlock runs free, which gives back these keys if they were locked since a savepoint.
func (l *Log) Unlock(since Moment, table keyspace.Table, keys []keyspace.Key, free func() error) error {
	return l.record(since, free, func(open *openLog, freed Span) {
		if len(open.unlocked)+len(keys) > mostUnlocked {
			put(&open.overflow, table, open.overflow[table].with(freed))
			return
		}
		for _, key := range keys {
			all := freed
			if earlier, ok := open.unlocked[row{table, key}]; ok {
				all.From = min(all.From, earlier.From)
			}
			put(&open.unlocked, row{table, key.Clone()}, all)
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

// KeptAllUsed reports whether the transaction has used a fence, and has given nothing back.
func (l *Log) KeptAllUsed() (kept bool) {
	l.with(func(open *openLog) { kept = len(open.used) > 0 })
	return kept && l.freeing.Load() == 0 && l.lastFreed.Load() == 0
}

// Kept reports whether the transaction is sure not to have given back these keys of a call's grant.
func (l *Log) Kept(call Span, table keyspace.Table, keys []keyspace.Key) (kept bool) {
	if l.freeing.Load() > 0 {
		return false
	}
	if Moment(l.lastFreed.Load()) <= call.From {
		return true
	}
	l.with(func(open *openLog) {
		kept = !open.rolledBack.reach(call) && !open.overflow[table].reach(call) &&
			!slices.ContainsFunc(keys, func(key keyspace.Key) bool { return open.unlocked[row{table, key}].reaches(call) })
	})
	return kept
}
