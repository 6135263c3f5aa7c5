package feeds

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/notify"
)

// leaseHeardUntil stands for a lease link that falls silent so long from now.
func leaseHeardUntil(d time.Duration) func(string) clock.Time {
	last := clock.Now().Add(d)
	return func(string) clock.Time { return min(clock.Now(), last) }
}

func TestAFeedPingsRarelyOnlyWhileItIsIdleBesideALeaseLinkAndOtherSearchers(t *testing.T) {
	const run = 30 * time.Second
	for name, c := range map[string]struct {
		searchers int
		lease     time.Duration
		reports   bool
		every     time.Duration
	}{
		"idle":              {3, run, false, idlePingEvery},
		"it reports":        {3, run, true, pingEvery},
		"no lease link":     {3, -run, false, pingEvery},
		"the only searcher": {1, run, false, pingEvery},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), run)
			defer cancel()
			f := &outgoing{wake: notify.New(), pong: notify.New()}
			f.reported.Store(c.reports)
			go (&Reporter{LeaseHeard: leaseHeardUntil(c.lease), feeds: slices.Repeat([]*outgoing{f}, c.searchers), first: f}).watch(ctx, f)
			pings := 0
			for ctx.Err() == nil {
				select {
				case <-f.wake:
					pings++
					f.reported.Store(c.reports)
					f.pong.Send()
				case <-ctx.Done():
				}
			}
			if want := int(run / c.every); pings < want-1 || pings > want+1 {
				t.Errorf("%s: %d pings, want %d", name, pings, want)
			}
		})
	}
}

func TestASilentFeedIsGivenUpUnlessItsLeaseLinkVouchesForIt(t *testing.T) {
	for name, c := range map[string]struct {
		others  int32
		lease   time.Duration
		relayed bool
		want    time.Duration
	}{
		"it has died alone":      {2, time.Hour, false, idlePingEvery + pingEvery + silentAfter},
		"its route falls silent": {2, time.Second, false, time.Second + silentAfter},
		"it has another route":   {2, time.Hour, true, silentAfter},
		"the only searcher":      {0, time.Hour, false, silentAfter},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, f, began := NewSearcher(Config{LeaseHeard: leaseHeardUntil(c.lease)}), &incoming{ctx: t.Context(), relayed: c.relayed}, time.Now()
			s.others.Store(c.others)
			f.heard.Store(int64(clock.Now()))
			if s.awaitTrouble(f, "a"); time.Since(began) < c.want || time.Since(began) > c.want+redialAfter {
				t.Errorf("%s: it was given up after %v, want %v", name, time.Since(began), c.want)
			}
		})
	}
}

func TestASearcherGivesUpOnlyAFewOfAThousandSilentFeedsAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSearcher(Config{})
		var givenUp atomic.Int32
		for range 1000 {
			f := &incoming{ctx: t.Context()}
			f.heard.Store(int64(clock.Now()))
			go func() { s.awaitTrouble(f, "a"); givenUp.Add(1) }()
		}
		time.Sleep(silentAfter + 2*time.Second)
		if n := givenUp.Load(); n <= doubtsAtOnce || n > doubtsAtOnce+2*doubtsPerSecond {
			t.Errorf("%d were given up in two seconds", n)
		}
	})
}
