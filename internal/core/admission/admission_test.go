package admission

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/suite"
)

const shards = 64

type client struct {
	*Control
	now  clock.Time
	pile []Ticket // oldest first
}

func newClient(maxOpen, burst int) *client {
	return &client{Control: New(shards, maxOpen, burst), now: clock.Time(time.Hour)}
}

// begin offers n transactions, to the first few shards in turn, and returns the tickets of those that are admitted.
func (c *client) begin(n, few int) (tickets []Ticket) {
	for i := range n {
		if c.admits(i % few) {
			tickets = append(tickets, c.Enter(i%few))
		}
	}
	return tickets
}

func (c *client) admits(shard int) bool { return c.Admit(shard, c.now) == Admitted }

func (c *client) end(tickets []Ticket) {
	for i := range tickets {
		tickets[i].Served()
		c.Leave()
	}
}

// run offers and serves so many transactions a second, and returns how many were refused.
func (c *client) run(length time.Duration, offered, served int) (refused int) {
	const steps = 100
	for range length * steps / time.Second {
		c.now = c.now.Add(time.Second / steps)
		admitted := c.begin(offered/steps, 1)
		c.pile, refused = append(c.pile, admitted...), refused+offered/steps-len(admitted)
		n := min(served/steps, len(c.pile))
		c.end(c.pile[:n])
		c.pile = c.pile[n:]
	}
	return refused
}

func TestHoldersAndWaitersLeaveRoomForABurst(t *testing.T) {
	for _, burst := range []int{DefaultBurst, 100_000} {
		c := newClient(DefaultMaxOpen, burst)
		for range 2 {
			tickets := c.begin(burst+1, 1)
			if len(tickets) != burst {
				t.Fatalf("%d were admitted, want %d", len(tickets), burst)
			}
			for i := range tickets {
				tickets[i].Served()
			}
		}
	}
}

func TestABusyClientRefusesNobodyInAHiccup(t *testing.T) {
	const rate = 10 * DefaultBurst
	c := newClient(DefaultMaxOpen, DefaultBurst)
	c.run(time.Second, rate, 2*rate)
	if refused := c.run(400*time.Millisecond, rate, 0) + c.run(time.Second, rate, 2*rate); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

func TestAHiccupAfterASurgeRefusesNobody(t *testing.T) {
	const peak = 50_000
	c := newClient(DefaultMaxOpen, DefaultBurst)
	c.run(2*time.Second, 3*peak, peak)
	c.run(time.Second, peak*7/10, peak)
	for range 10 {
		if refused := c.run(period, peak*7/10, 0) + c.run(time.Second, peak*7/10, peak); refused > 0 {
			t.Fatalf("%d were refused", refused)
		}
	}
}

func TestASurgeLeavesASmallPile(t *testing.T) {
	for _, peak := range []int{1000, 50_000} { // at the lower peak the room for a burst never fills
		for _, times := range []int{2, 5} {
			c := newClient(DefaultMaxOpen, DefaultBurst)
			c.run(8*time.Second, times*peak, peak)
			var piles []int
			for range 16 {
				c.run(period, times*peak, peak)
				piles = append(piles, len(c.pile))
			}
			if slices.Min(piles) > peak/8 || slices.Min(piles) < peak/20 || slices.Max(piles) > peak/8+times*peak/5 { // a probe lets one period's callers in
				t.Errorf("%d times a peak of %d leaves %v calls", times, peak, piles)
			}
		}
	}
}

func TestAFixedNumberOfCallersIsNoSurge(t *testing.T) {
	c := newClient(DefaultMaxOpen, DefaultBurst)
	c.pile = c.begin(DefaultBurst/2, 1)
	if refused := c.run(time.Minute, 500, 500); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

// wantSurgeToEnd has a pool of workers meet a surge. Every worker that is not in the pile tries to begin once in each backoff.
func wantSurgeToEnd(t *testing.T, peak int, backoff time.Duration) {
	t.Helper()
	const workers, step = DefaultBurst * 9 / 10, 10 * time.Millisecond
	c := newClient(DefaultMaxOpen, DefaultBurst)
	work := func(length time.Duration) (refused int) {
		for range length / step {
			refused += c.run(step, int(time.Second/backoff)*max(workers-len(c.pile), 0), peak)
		}
		return refused
	}
	c.run(2*time.Second, 3*peak, peak)
	work(4 * time.Second)
	if refused := work(5 * time.Second); refused > 0 {
		t.Errorf("%d were refused, long after the surge", refused)
	}
}

func TestASurgeEndsForAFixedNumberOfWorkers(t *testing.T) {
	wantSurgeToEnd(t, 50_000, 10*time.Millisecond)
}

func TestASurgeEndsForWorkersThatBackOff(t *testing.T) {
	for _, peak := range []int{2000, 30_000} {
		for _, backoff := range []time.Duration{100, 250, 500} {
			t.Run(fmt.Sprint(peak, " ", backoff*time.Millisecond), func(t *testing.T) { wantSurgeToEnd(t, peak, backoff*time.Millisecond) })
		}
	}
}

func TestALargeBurstMayTakeSecondsToBegin(t *testing.T) {
	if refused := newClient(DefaultMaxOpen, 100_000).run(5*time.Second, 20_000, 0); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

func TestABurstIsServedAsSoonAsAnOverloadIsOver(t *testing.T) {
	for name, overload := range map[string]func(*client){
		"a surge":        func(c *client) { c.run(3*time.Second, 30_000, 10_000) },
		"a long absence": func(c *client) { c.pile = c.awaitAbsentShard(2*AbsenceRoom, true) },
	} {
		c := newClient(DefaultMaxOpen, DefaultBurst)
		overload(c)
		c.end(c.pile)
		c.now = c.now.Add(period)
		if admitted := len(c.begin(DefaultBurst, 10)); admitted != DefaultBurst {
			t.Errorf("after %s, %d were admitted", name, admitted)
		}
	}
}

// awaitAbsentShard offers n transactions to a shard that is away, and returns the tickets of those that wait.
func (c *client) awaitAbsentShard(n int, outlasted bool) (waiting []Ticket) {
	for range n {
		if tickets := c.begin(1, 1); len(tickets) > 0 && tickets[0].AwaitShard(outlasted) {
			waiting = append(waiting, tickets...)
		} else {
			c.end(tickets)
		}
	}
	return waiting
}

func TestNobodyIsRefusedWhileThePileOfAFailoverIsWorkedOff(t *testing.T) {
	const peak, steps = 200_000, 100
	c := newClient(DefaultMaxOpen, DefaultBurst)
	c.run(time.Second, peak/2, peak)
	for range steps { // the shard is away for a second
		c.now = c.now.Add(time.Second / steps)
		c.pile = append(c.pile, c.awaitAbsentShard(peak/2/steps, false)...)
	}
	if len(c.pile) < peak/2 {
		t.Fatalf("only %d could wait", len(c.pile))
	}
	if refused := c.run(2*time.Second, peak/2, peak); refused > 0 || len(c.pile) > 0 {
		t.Errorf("at half the peak, %d were refused, and %d are left", refused, len(c.pile))
	}
}

// The client's cores are taken from it until the room has overflowed, and it then has them back.
func TestNobodyIsRefusedWhileThePileOfASurgeIsWorkedOff(t *testing.T) {
	suite.KnownIssue(t)
	c := newClient(DefaultMaxOpen, DefaultBurst)
	c.run(time.Second, 2*DefaultBurst, 0)
	if refused := c.run(time.Second, 20_000, 40_000); refused > 0 {
		t.Errorf("at half the peak, %d were refused", refused)
	}
}

func TestALoadOverALongWayIsServedInFullAfterASurge(t *testing.T) {
	c := newClient(DefaultMaxOpen, DefaultBurst)
	c.run(3*time.Second, 30_000, 10_000)
	for i := range c.pile {
		c.pile[i].StepAside()
	}
	c.now = c.now.Add(period)
	for n := len(c.pile); n < DefaultBurst; n++ {
		if !c.admits(0) {
			t.Fatalf("only %d calls may be under way", n)
		}
		c.Pend(0)
	}
}

func TestOnlyCallersThatSpinOnRefusalsMustPause(t *testing.T) {
	for refusalsEach, mustPause := range map[int]bool{10: false, 200: true} {
		c := newClient(DefaultMaxOpen, DefaultBurst)
		c.run(2*time.Second, refusalsEach*1000, 1000)
		c.run(time.Second, 2000, 1000) // those that pause are refused no more often than in a plain surge
		var first, second time.Duration
		c.SlowRetry(func(pause time.Duration, _ <-chan struct{}) {
			first = pause
			c.SlowRetry(func(pause time.Duration, _ <-chan struct{}) { second = pause })
		})
		if first > 0 != mustPause || second != 2*first {
			t.Errorf("after %d refusals for each that ended, two callers pause for %v and %v", refusalsEach, first, second)
		}
		c.run(15*time.Second, 500, 1000)
		c.SlowRetry(func(pause time.Duration, _ <-chan struct{}) {
			t.Errorf("after the surge, a caller pauses for %v", pause)
		})
	}
}

func TestAPauseEndsOnceThePileHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, woken := newClient(DefaultMaxOpen, DefaultBurst), false
		c.run(2*time.Second, 200_000, 1000)
		go c.SlowRetry(func(_ time.Duration, spare <-chan struct{}) {
			<-spare
			woken = true
		})
		for _, calls := range [][]Ticket{c.pile[MostWindow:], c.pile[:MostWindow]} {
			if synctest.Wait(); woken {
				t.Error("it was woken while the window was full")
			}
			c.end(calls)
		}
		if synctest.Wait(); !woken {
			t.Error("it still pauses")
		}
	})
}

func TestCrowdedShardsLeaveRoomForTheOthers(t *testing.T) {
	for _, crowded := range []int{1, shards / 3} {
		c := newClient(DefaultMaxOpen, DefaultBurst)
		c.begin(2*DefaultBurst, crowded)
		for n := range DefaultBurst / (crowded + 1) {
			if !c.admits(shards - 1) {
				t.Fatalf("beside %d crowded shards, another had room for %d calls", crowded, n)
			}
			c.Pend(shards - 1)
		}
	}
}

func TestThoseWhoWaitForAbsentShardsHaveABoundOfTheirOwn(t *testing.T) {
	for _, tc := range []struct {
		maxOpen   int
		outlasted bool
		want      int
	}{{100, false, 100}, {DefaultMaxOpen, false, 50_000}, {DefaultMaxOpen, true, AbsenceRoom}} {
		c, waiting := newClient(tc.maxOpen, DefaultBurst), 0
		for range 50_000 {
			tickets := c.begin(1, 1)
			if len(tickets) == 0 {
				t.Fatalf("%+v: a shard that is there has no room", tc)
			} else if tickets[0].AwaitShard(tc.outlasted) {
				waiting++
			} else {
				c.end(tickets)
			}
		}
		if waiting != tc.want {
			t.Errorf("%+v: %d wait", tc, waiting)
		}
	}
}

func TestAnOverloadIsReportedOnce(t *testing.T) {
	c := newClient(DefaultMaxOpen, DefaultBurst)
	c.run(time.Second, 10_000, 10_000)
	if refusals, behind := c.TakeOverload(); refusals != 0 || behind != 0 {
		t.Errorf("a client that keeps up reports %d refusals, and that it was behind for %v", refusals, behind)
	}
	refused := c.run(2*time.Second, 30_000, 10_000)
	if refusals, behind := c.TakeOverload(); refusals != int64(refused) || behind < time.Second || behind > 2*time.Second {
		t.Errorf("it reports %d of %d refusals, and that it was behind for %v", refusals, refused, behind)
	}
	if refusals, behind := c.TakeOverload(); refusals != 0 || behind != 0 {
		t.Errorf("it then reports %d and %v", refusals, behind)
	}
}
