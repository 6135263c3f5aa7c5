package lease

import (
	"strings"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

func newQuickBench() *bench {
	b := newBench()
	b.Follow(List{"g", 1}, []string{"a", "b", "c"}, Min)
	b.run(time.Second, "a", "b", "c")
	return b
}

func TestAQuickOwnerFallsBackForAWhile(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(*bench)
		length  time.Duration
		why     string
	}{
		"a short delay": {func(b *bench) { b.now = b.Due().Add(Min / 2) }, Min, ""},
		"late asking":   {func(b *bench) { b.now = b.Due().Add(Min/2 + ms) }, Default, "stood still"},
		"late answers":  {func(b *bench) { b.run(80 * ms) }, Default, "answered late"},
		"a near client": {func(b *bench) { b.NoteLag(Min/4, b.now) }, Min, ""},
		"a far client":  {func(b *bench) { b.NoteLag(Min/4+ms, b.now) }, Default, "a client is slow"},
		"starved":       {func(b *bench) { b.now = b.Due().Add(Default / 4) }, Long, "stood still"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newQuickBench()
			c.trouble(b)
			b.run(starvedFor/2, "a", "b", "c")
			r, why := b.askOnce("a", "b", "c"), b.Fallback()
			if time.Duration(r.LengthNs) != c.length || r.Quick != (c.length == Min) || !strings.Contains(why, c.why) || c.why == "" && why != "" {
				t.Errorf("it asks %v, because %q", r, why)
			}
			if least := Default + grace; time.Duration(r.PatienceNs) < least {
				t.Errorf("it is overdue after %v, and under the default after %v", time.Duration(r.PatienceNs), least)
			}
			if length := b.run(starvedFor, "a", "b", "c"); length != Min || !b.Quick() {
				t.Errorf("afterwards it asks for %v", length)
			}
		})
	}
}

func TestManyQuickOwnersRideOutTheSameDelay(t *testing.T) {
	for _, owners := range []int{1, 64, 200, 1000} {
		b := newQuickBench()
		b.SetOwners(owners)
		r := b.askOnce()
		every := b.Due().Sub(b.now)
		if spare := time.Duration(r.LengthNs) - every; !r.Quick || every < time.Duration(owners)*askGap || spare != Min-Min/asksPerQuickLease {
			t.Errorf("one of %d owners asks %v every %v", owners, r, every)
		}
	}
}

func TestAQuickLapseCutsANodeOffNoSoonerThanTheDefault(t *testing.T) {
	b := newQuickBench()
	if b.run(Default * 3 / 4); b.now < b.Until() || b.CutOff(b.now) {
		t.Errorf("it has been without a lease for %v, and is cut off: %t", b.now.Sub(b.Until()), b.CutOff(b.now))
	}
	if b.run(Default / 4); !b.CutOff(b.now) {
		t.Error("it is never cut off")
	}
}

// silence ticks a Watch that has heard r once.
func silence(r *wire.LeaseRequest, d time.Duration) (w *Watch, now clock.Time) {
	w, now = new(Watch), clock.Time(time.Hour)
	w.Tick(true, now)
	w.Expect("n", now)
	w.Heard("n", r, now)
	for end := now.Add(d); now < end; {
		now = now.Add(TickEvery)
		w.Tick(true, now)
	}
	return w, now
}

func TestOnlyAQuickOwnerIsSuspect(t *testing.T) {
	quick, usual := newQuickBench().askOnce(), newBench().askOnce()
	for name, c := range map[string]struct {
		r             *wire.LeaseRequest
		silent        time.Duration
		gone, suspect bool
	}{
		"within its lease":      {quick, Min - TickEvery, false, false},
		"at its end":            {quick, Min, false, true},
		"refusing":              {quick, 0, true, true},
		"the default, silent":   {usual, Default, false, false},
		"the default, refusing": {usual, 0, true, false},
	} {
		w, now := silence(c.r, c.silent)
		if c.gone {
			w.Gone("n")
		}
		if len(w.Suspects()) > 0 != c.suspect || len(w.Overdue()) > 0 != c.gone || c.suspect && w.Punctual("n", now) {
			t.Errorf("%s: the suspects are %v, and the overdue %v", name, w.Suspects(), w.Overdue())
		}
	}
}

func TestASuspectThatReturnsKeepsToItsQuickLease(t *testing.T) {
	b := newQuickBench()
	w, _ := silence(b.askOnce("a", "b", "c"), Min+TickEvery)
	b.now = b.now.Add(Min + TickEvery)
	b.Lapses()
	var longest time.Duration
	for began := b.now; b.now.Sub(began) < verdictWithin; b.now = b.now.Add(ms) {
		if b.now >= b.Due() {
			r, heard := b.Ask(false, b.now), w.ticked.Add(b.now.Sub(began))
			w.Heard("n", r, heard)
			for addr, g := range b.grantors {
				b.Receive(addr, g.Answer(w.Screen("n", r, heard), b.now), b.now)
			}
			longest = max(longest, time.Duration(r.LengthNs))
		}
		if left := b.Until().Sub(b.now); left <= 0 || left > Min {
			t.Fatalf("%v after its return, %v of its lease is left", b.now.Sub(began), left)
		}
	}
	if longest < Default {
		t.Errorf("it never asked for more than %v", longest)
	}
}

func TestEveryLeaseAllowsForThreeMisreadClocks(t *testing.T) {
	for _, setting := range []time.Duration{Min, 200 * ms, QuickBelow, Default} {
		b := newBench()
		b.Follow(List{"g", 1}, nil, setting)
		b.run(time.Second, "a", "b", "c")
		if margin := b.grantors["a"].shards[0].until.Sub(b.Until()); margin < 3*clock.MostError {
			t.Errorf("a lease of %v ends only %v before its promises", setting, margin)
		}
	}
}

func TestANewShardWaitsForNothingWhileTheLeaseShortens(t *testing.T) {
	b := newBench()
	b.Follow(List{"g", 1}, nil, Min)
	for epoch := uint64(2); epoch < 60; epoch++ {
		b.run(10*ms, "a", "b", "c")
		b.Claim(0, epoch, true)
		if r := b.askOnce("a", "b", "c"); !b.Covers(0) {
			t.Fatalf("%v does not cover the shard", r)
		}
	}
}

func TestAnOwnerKeepsTheQuickPaceUntilItIsHeardUnderALongerLease(t *testing.T) {
	b := newQuickBench()
	b.Follow(List{"g", 1}, []string{"a", "b", "c"}, Max)
	b.now = b.Due()
	if r := b.askOnce(); r.Quick || b.Due().Sub(b.now) > Min/asksPerQuickLease {
		t.Errorf("%v is lost, and the next request follows in %v", r, b.Due().Sub(b.now))
	}
	b.run(Min, "a", "b", "c")
	if b.askOnce("a", "b", "c"); b.Due().Sub(b.now) != b.Interval() {
		t.Errorf("it has been heard, and asks again in %v", b.Due().Sub(b.now))
	}
}

func TestAnOwnerAsksAgainSoonIfALongerLeaseIsCutShort(t *testing.T) {
	b := newQuickBench()
	b.Follow(List{"g", 1}, []string{"a", "b", "c"}, Max)
	b.run(time.Second, "a", "b", "c")
	r := b.Ask(false, b.now)
	r.LengthNs = int64(Min) // as Watch.Screen has it for a suspect
	if b.Receive("a", b.grantors["a"].Answer(r, b.now), b.now); b.Due().Sub(b.now) > Min/asksPerQuickLease {
		t.Errorf("it is promised %v, and asks again in %v", Min, b.Due().Sub(b.now))
	}
}
