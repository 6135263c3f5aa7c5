package locktable

import (
	"testing"

	"rowlock/internal/core/keyspace"
)

// A transaction that is tried again and again, and joins a chain of waiters each time, is no jam.
func TestAConvoyThatHasGoneKeepsNobodyOut(t *testing.T) {
	s := NewShard(Config{Memory: NewMemory(1 << 20), Limits: func(keyspace.Table) Limits { return Limits{Budget: 10} }})
	lock := func(key int64) (*Txn, Status) {
		txn := s.Begin()
		return txn, s.Lock(txn, &Request{ID: 1, Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(key)}}).Status
	}
	lock(0) // so that the table is not forgotten
	for attempt := range 100 {
		txn, status := lock(1)
		if status != Granted {
			t.Fatalf("attempt %d is %v, beside one other transaction", attempt, status)
		}
		s.SetState(txn, StuckDeep)
		for s.Release(txn); s.Work(); {
		}
	}
}
