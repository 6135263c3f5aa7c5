package locktable

import (
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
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

// jam opens twice as many transactions in deep waits as it takes to jam table 1.
func (r *rig) jam() (deep []*Txn) {
	for range 16 {
		t, _ := r.lockAs(true, 1, int64(r.calls))
		r.SetState(t, BlockedDeep)
		deep = append(deep, t)
	}
	return deep
}

// ticksUntilGranted gives up after twice the longest rest.
func (r *rig) ticksUntilGranted(t *Txn) (ticks int) {
	for ; !t.HoldsAny() && ticks < 2*longestRest; ticks++ {
		r.Admit()
		r.drain()
	}
	return ticks
}

// With several calls out at once, a transaction can be in one deep wait or another for as long as it likes.
func TestAJamThatNeverChangesStillLetsTheOldestIn(t *testing.T) {
	r := newRig(t, 10, 1<<30)
	r.jam()
	first, _ := r.lockAs(false, 1, -1)
	second, _ := r.lockAs(false, 1, -2)
	for _, newcomer := range []*Txn{first, second} {
		if ticks := r.ticksUntilGranted(newcomer); ticks != longestRest+1 {
			t.Errorf("it was outside for %d ticks", ticks)
		}
	}
}

// The caller gives up after three seconds, and tries again.
func TestSoItDoesThoughThatCallerIsImpatient(t *testing.T) {
	r := newRig(t, 10, 1<<30)
	r.jam()
	for range 10 {
		newcomer, _ := r.lockAs(false, 1, -1)
		for range longestRest * 3 / 5 {
			r.Admit()
			r.drain()
		}
		if newcomer.HoldsAny() {
			return
		}
		r.finish(newcomer)
	}
	t.Error("nobody was let in for 30 s")
}

func TestAGateThatHasStoppedCountingSomeHoldersStillSeesTheNextJam(t *testing.T) {
	r := newRig(t, 10, 1<<30)
	goOn := func(all []*Txn) {
		for _, txn := range all {
			r.SetState(txn, Running)
			r.SetState(txn, BlockedDeep)
			r.drain()
		}
	}
	long := r.jam()
	newcomer, _ := r.lockAs(false, 1, -1)
	for range drainTicks {
		goOn(long)
		r.Admit()
	}
	if r.drain(); newcomer.HoldsAny() {
		t.Fatal("a jam has had less than its second")
	}
	if goOn(long); r.ticksUntilGranted(newcomer) > 1 {
		t.Fatal("holders that have outlasted the jam keep the gate shut")
	}
	short := r.jam()
	goOn(short)
	r.finish(short[0])
	goOn(r.jam())
	if _, status := r.lockAs(false, 1, -2); status != Waiting {
		t.Errorf("a newcomer to the next jam is %v", status)
	}
}

// A client may have 1,024 requests ahead of a renewal, which must be read within its lease.
func TestAWritersCallCostsNoMoreUnderThousandsOfReadersRanges(t *testing.T) {
	suite.KnownIssueByTiming(t)
	under := func(ranges int) time.Duration {
		s := NewShard(Config{Memory: NewMemory(1 << 30), Limits: func(keyspace.Table) Limits { return Limits{Budget: 10} }})
		for range ranges {
			s.Lock(s.Begin(), &Request{ID: 1, Mode: keyspace.Shared, Holder: true, IsRange: true, Range: keyspace.AllKeys})
		}
		began := time.Now()
		for key := range int64(1024) {
			s.Lock(s.Begin(), &Request{ID: 1, Mode: keyspace.Exclusive, Holder: true, Keys: []keyspace.Key{keyspace.Int(key)}})
		}
		return time.Since(began)
	}
	if few, many := under(100), under(15_000); many > 10*few {
		t.Errorf("1,024 calls took %v under 100 ranges, and %v under 15,000", few, many)
	}
}
