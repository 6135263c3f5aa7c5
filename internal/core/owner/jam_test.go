package owner

import (
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

func TestOnlyAGateThatStaysClosedIsAJam(t *testing.T) {
	o := serving(t, time.Hour)
	l, _ := connect(o, 1, at(0))
	last := uint64(0)
	arrive := func(now time.Duration) {
		last++
		r := lockKey(int64(last), 1)
		r.Txn, r.Table, r.Alone = last, 7, true
		o.Receive(l, r, at(now))
	}
	leave := func(txn uint64, now time.Duration) {
		o.Receive(l, &wire.Request{Op: wire.Op_WITHDRAW, Txn: txn, Id: 1, Epoch: 1}, at(now))
	}
	// Nobody finishes, and the owner gets no Tick, so the gate gets no more permits.
	for o.Stats(at(0)).Outside == 0 {
		arrive(0)
	}
	admitted := int(last - 1)
	arrive(600 * time.Millisecond)
	arrive(700 * time.Millisecond)
	leave(last-2, 800*time.Millisecond)
	if jams := o.Jams(at(JamAfter - 1)); len(jams) > 0 {
		t.Errorf("too soon: %+v", jams)
	}
	want := Jam{Table: 7, Lasted: JamAfter, Oldest: 400 * time.Millisecond, Outside: 2, Holders: admitted}
	if jams := o.Jams(at(JamAfter)); len(jams) != 1 || jams[0] != want {
		t.Errorf("got %+v, want %+v", jams, want)
	}
	v := &Survey{Waits: true}
	for o.Survey(v, at(JamAfter)) {
	}
	if w := v.Waiting; len(w) != 2 || !w[0].Outside || !w[1].Outside || w[0].Table != 7 {
		t.Errorf("the survey found %+v", w)
	}

	leave(last-1, JamAfter)
	leave(last, JamAfter)
	arrive(JamAfter)
	if jams, outside := o.Jams(at(JamAfter+time.Millisecond)), o.Stats(at(JamAfter+time.Millisecond)).Outside; len(jams) > 0 || outside != 1 {
		t.Errorf("after a break, %d calls are outside, in %+v", outside, jams)
	}
}

// A settlement holds the coarsened range [0, 20000], and some payments wait for it. Each second 500 bystanders begin, lock a key
// of their own far outside it, and keep that for 5 s. So far more are open at once than a gate can save up permits for.
func TestCallsThatWaitForARangeShutTheGateToNoKeyOutsideIt(t *testing.T) {
	longestWait := func(withPayments bool) (longest time.Duration) {
		o := servingWith(t, 1<<30, locktable.Limits{Budget: keyspace.DefaultBudget})
		l, in := connect(o, 1, at(0))
		var now time.Duration
		var id, txns uint64
		lock := func(first bool, key int64) {
			id++
			r := lockKey(key, 1)
			r.Id, r.Txn, r.Alone = id, txns, first
			o.Receive(l, r, at(now))
		}
		txns++
		for k := int64(0); k <= 20_000; k += 2 {
			lock(k == 0, k)
		}
		if o.Stats(at(now)).Coarsenings != 1 {
			t.Fatal("the settlement has not coarsened")
		}
		asked, releases := map[uint64]time.Duration{}, map[time.Duration][]uint64{}
		for ms := int64(0); ms < 20_000; ms++ {
			now = time.Duration(ms) * time.Millisecond
			if ms%2 == 0 && ms >= 1000 {
				txns++
				asked[txns] = now
				lock(true, 1<<40+ms)
			}
			if withPayments && ms%10 == 0 && ms >= 500 {
				txns++
				lock(true, ms)
			}
			for _, txn := range releases[now] {
				id++
				o.Receive(l, &wire.Request{Op: wire.Op_RELEASE, Id: id, Txn: txn, Epoch: 1}, at(now))
			}
			o.Receive(l, &wire.Request{Op: wire.Op_RENEW}, at(now))
			for o.Tick(at(now)); o.Busy(); {
				o.Work(at(now))
			}
			for _, r := range in.replies {
				if since, waited := asked[r.Txn]; waited && r.Fence != 0 {
					longest, releases[now+5*time.Second] = max(longest, now-since), append(releases[now+5*time.Second], r.Txn)
					delete(asked, r.Txn)
				}
			}
			in.replies = nil
		}
		for _, since := range asked {
			longest = max(longest, now-since)
		}
		return longest
	}
	if alone, beside := longestWait(false), longestWait(true); beside > alone+200*time.Millisecond {
		t.Errorf("a call for a free key waited %v at the longest while nobody waited for the range, and %v while some did", alone, beside)
	}
}
