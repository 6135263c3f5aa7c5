package grants

import (
	"testing"

	"rowlock/internal/core/keyspace"
)

func TestALogStaysBoundedAndNeverKeepsAFreedGrant(t *testing.T) {
	var log Log
	free := func() error { return nil }
	call := func() Span { return Span{log.Now(), log.Now()} }
	key := func(n int) []keyspace.Key { return []keyspace.Key{keyspace.Int(int64(n))} }
	first := call()
	var freed []Span
	var last Span
	for n := range 3 * mostUnlocked {
		last = call()
		since := log.Advance()
		freed = append(freed, call())
		if n%2 == 0 {
			log.RollBack(since, free)
		} else {
			log.Unlock(since, 1, key(n), free)
		}
	}
	for n, call := range freed {
		if log.Kept(call, 1, key(n)) {
			t.Fatalf("call %d counts as kept", n)
		}
	}
	if !log.Kept(first, 1, key(-1)) || !log.Kept(last, 1, key(-1)) {
		t.Error("a call from before all savepoints, or between the last two, is in doubt")
	}
	if open := log.opened.Load(); len(open.rolledBack) > mostSpans || len(open.overflow[1]) > mostSpans || len(open.unlocked) > mostUnlocked {
		t.Errorf("it has %d and %d spans, and %d keys", len(open.rolledBack), len(open.overflow[1]), len(open.unlocked))
	}
}
