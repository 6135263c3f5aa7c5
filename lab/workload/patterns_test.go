package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// plans returns the first transactions of s, as if all were due halfway through a run of 10 s.
func plans(s Short) []shortTxn {
	g := s.newGenerator(&Env{Seed: 1, End: clock.Time(10 * time.Second)})
	txns := make([]shortTxn, 20_000)
	for n := range txns {
		txns[n] = g.plan(uint64(n), clock.Time(5*time.Second))
	}
	return txns
}

func share[T any](all []T, is func(T) bool) float64 {
	return float64(len(all)-len(slices.DeleteFunc(slices.Clone(all), is))) / float64(len(all))
}

func callsOf(txns []shortTxn) (calls []call) {
	for _, t := range txns {
		calls = append(calls, t.calls...)
	}
	return calls
}

func inTableOrder(t shortTxn) bool {
	return slices.IsSortedFunc(t.calls, func(a, b call) int { return int(a.table) - int(b.table) })
}

func lastKey(c call) int64 {
	key, _ := c.keys[len(c.keys)-1].Int()
	return key
}

func TestPatternsAreAsDescribed(t *testing.T) {
	even, shuffled := Skewed(1), Day(1, 8)
	even.HotTables, shuffled.AnyOrder = 0, true
	skewed, deep, postings := plans(Skewed(1)), plans(Deep(1)), plans(Postings(1))
	isHot := func(c call) bool { return c.table < 2 }
	for _, c := range []struct {
		what      string
		got, want float64
	}{
		{"skewed: second calls", share(skewed, func(t shortTxn) bool { return len(t.calls) == 2 }), 0.2},
		{"skewed: against table order", share(skewed, func(t shortTxn) bool { return !inTableOrder(t) }), 0.1},
		{"skewed: hot tables", share(callsOf(skewed), isHot), 0.14},
		{"skewed: the same tables, when none is hot", share(callsOf(plans(even)), isHot), 2.0 / 64},
		{"skewed: shared", share(callsOf(skewed), func(c call) bool { return c.mode == keyspace.Shared }), 0.2},
		{"skewed: at most 10 keys", share(callsOf(skewed), func(c call) bool { return len(c.keys) <= 10 }), 0.7},
		{"skewed: the hottest key", share(callsOf(skewed), func(c call) bool { return c.keys[0] == keyspace.Int(0) }), 0.113},
		{"deep: five calls", share(deep, func(t shortTxn) bool { return len(t.calls) == 5 }), 1},
		{"deep: small calls", share(callsOf(deep), func(c call) bool { return c.table < 8 && len(c.keys) <= 2 && lastKey(c) < 1000 }), 1},
		{"deep: against table order", share(deep, func(t shortTxn) bool { return !inTableOrder(t) }), 0.976},
		{"postings: three calls in order", share(postings, func(t shortTxn) bool { return len(t.calls) == 3 && inTableOrder(t) }), 1},
		{"postings: four accounts", share(postings, func(t shortTxn) bool { return len(t.calls[1].keys) == 4 }), 0.25},
		{"day in any order: against table order", share(plans(shuffled), func(t shortTxn) bool { return !inTableOrder(t) }), 0.42},
	} {
		if math.Abs(c.got/c.want-1) > 0.1 || c.want == 1 && c.got != 1 {
			t.Errorf("%s: a share of %.3f, want %.3f", c.what, c.got, c.want)
		}
	}
}

func TestNobodyElseWantsAPrivateLock(t *testing.T) {
	s := Skewed(1)
	s.PrivateFirst = true
	txns, wanted := plans(s), map[keyspace.Key]int{}
	for _, c := range callsOf(txns) {
		for _, k := range c.keys {
			wanted[k]++
		}
	}
	if share(txns, func(t shortTxn) bool { return wanted[t.calls[0].keys[0]] == 1 && len(t.calls) > 1 }) != 1 {
		t.Error("a transaction did not begin with a key of its own")
	}
}

func TestOnlyWaitersWantWhatAnObstacleHolds(t *testing.T) {
	for _, kind := range CallKinds {
		for _, chain := range []int{0, 2} {
			s, o := Postings(1), &Obstacle{Held: Settlement{Table: JournalTable, Rows: 5000, CallSize: 1000, Shape: Spaced}, Chain: chain, WaitingCall: kind, Until: time.Minute}
			s.Obstacle, s.OneIn = o, 20
			n := &notebook{gate: make(chan struct{})}
			close(n.gate)
			release, _ := o.Take(t.Context(), n, &Env{Clients: []Client{n}})
			_ = release(func() {})
			// What the last holder locked before any wait of its own.
			holder, held := n.pages[chain].calls, map[keyspace.Key]bool{}
			for _, c := range holder[:len(holder)-min(chain, 1)] {
				for _, k := range c.keys {
					held[k] = true
				}
			}
			txns := plans(s)
			isWaiter := func(t shortTxn) bool { return t.Class == Waiter }
			if got := share(txns, isWaiter); math.Abs(got*20-1) > 0.1 {
				t.Errorf("%s, chain %d: a share of %.3f are waiters, want one in 20", kind, chain, got)
			}
			if share(txns, func(t shortTxn) bool { return len(t.calls) == 3 && isWaiter(t) == held[t.calls[2].keys[0]] }) != 1 {
				t.Errorf("%s, chain %d: a waiter's last step is free, or a bystander's is held", kind, chain)
			}
		}
	}
}

func TestRetriesAreCountedByCause(t *testing.T) {
	script := []error{rowlock.ErrDeadlock, fmt.Errorf("%w: %w", rowlock.ErrAborted, rowlock.ErrDeadlock), rowlock.ErrUnavailable, rowlock.ErrYield, rowlock.ErrTimeout}
	var o Outcome
	err := o.retry(t.Context(), &persistent{attempts: len(script)}, Options{}, func(Txn) (err error) {
		err, script = script[0], script[1:]
		return err
	})
	if want := (map[Cause]int64{Deadlock: 2, Unavailable: 1, Yield: 1}); !maps.Equal(o.Retries, want) || o.Yields != 1 || CauseOf(err) != Timeout {
		t.Errorf("counted %v and %d yields, and failed with %v; want %v, one, and a timeout", o.Retries, o.Yields, err, want)
	}
}

// persistent is a Retrier that makes a set number of attempts.
type persistent struct {
	Client
	attempts int
}

func (p *persistent) Run(_ context.Context, _ Options, attempt func(Txn) error) (err error) {
	for range p.attempts {
		err = attempt(nil)
	}
	return err
}

// A victim whose time to undo has passed hears of the deadlock only from Release, after its commit.
func TestAnAttemptThatHasSucceededIsNotRepeatedForItsRelease(t *testing.T) {
	commits := 0
	err := Retry(t.Context(), lateVictim{}, Options{}, func(Txn) error {
		if commits++; commits > 1 {
			return errors.New("paid twice")
		}
		return nil
	})
	if !errors.Is(err, rowlock.ErrDeadlock) {
		t.Error(err)
	}
}

type lateVictim struct{ Txn }

func (v lateVictim) Begin(Options) Txn           { return v }
func (lateVictim) Release(context.Context) error { return rowlock.ErrDeadlock }
