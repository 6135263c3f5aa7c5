package lease

import (
	"slices"
	"strings"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

const ms = time.Millisecond

// A bench is one node that owns shard 0, and three coordinators, on one clock.
type bench struct {
	Grantee
	grantors map[string]*Grantor
	now      clock.Time
}

func newBench() *bench {
	b := &bench{grantors: map[string]*Grantor{"a": {}, "b": {}, "c": {}}, now: clock.Time(time.Hour)}
	b.Follow(List{"g", 1}, []string{"a", "b", "c"}, Default)
	b.place(List{"g", 1}, 1)
	b.Claim(0, 1, false)
	b.run(time.Second, "a", "b", "c")
	return b
}

func (b *bench) place(list List, epoch uint64) {
	for _, g := range b.grantors {
		g.Follow(Placement{List: list, Epochs: []uint64{epoch}}, b.now)
	}
}

// run has the node ask on time, and those coordinators answer at once. It returns the length last asked for.
func (b *bench) run(d time.Duration, answering ...string) (length time.Duration) {
	for end := b.now.Add(d); b.now < end; b.now = b.now.Add(ms) {
		if b.now < b.Due() {
			continue
		}
		length = time.Duration(b.askOnce(answering...).LengthNs)
	}
	return length
}

func (b *bench) askOnce(answering ...string) *wire.LeaseRequest {
	r := b.Ask(false, b.now)
	for _, addr := range answering {
		b.Receive(addr, b.grantors[addr].Answer(r, b.now), b.now)
	}
	return r
}

func TestEveryLapseHasItsCause(t *testing.T) {
	for want, trouble := range map[string]func(*bench){
		"stood still":                      func(b *bench) { b.now = b.now.Add(time.Second); b.run(ms, "a", "b", "c") },
		"c does not answer":                func(b *bench) { b.run(time.Second, "a") },
		"a later epoch":                    func(b *bench) { b.place(List{"g", 1}, 2); b.run(time.Second, "a", "b", "c") },
		"a grants nothing under version 1": func(b *bench) { b.place(List{"g", 2}, 1); b.run(time.Second, "a", "b", "c") },
	} {
		b := newBench()
		b.run(time.Second, "a", "b")
		if causes := b.Lapses(); len(causes) > 0 {
			t.Fatalf("it lapsed with a majority: %q", causes)
		}
		trouble(b)
		if causes := b.Lapses(); len(causes) != 1 || !strings.Contains(causes[0], want) {
			t.Errorf("the causes are %q, want %q", causes, want)
		}
	}
}

func TestAStarvedOwnerTakesALongerLeaseForAWhileButNeverMoreThanLong(t *testing.T) {
	b := newBench()
	for i := range 3 {
		b.now = b.Due().Add(200 * ms)
		if length := b.run(time.Second, "a", "b"); length != Long {
			t.Errorf("after standing still for 200 ms %d times, it asks for %v", i+1, length)
		}
	}
	if b.Ask(true, b.now); time.Duration(b.Ask(true, b.now).PatienceNs) != Long {
		t.Error("it asks for more patience than that")
	}
	if length := b.run(starvedFor+Max, "a", "b"); length != Default {
		t.Errorf("long after, it asks for %v", length)
	}
}

func TestAStarvedNodeAsksForMorePatienceOnlyUntilItIsGivenAShard(t *testing.T) {
	b := newBench()
	b.Forget(0)
	for i, want := range []time.Duration{idleLength, 2 * time.Second} {
		b.now = b.Due().Add(200 * ms)
		if length := b.run(time.Second, "a", "b"); length != want {
			t.Errorf("after standing still for 200 ms %d times, it asks for %v", i+1, length)
		}
	}
	b.Claim(0, 2, true)
	if length := b.run(ms, "a", "b"); length != Long || !b.Covers(0) {
		t.Errorf("as an owner it asks for %v, and that covers the shard: %v", length, b.Covers(0))
	}
}

// The lease has no grace, so the coordinators may have voted.
func TestAnyLapseOfALongLeaseCountsAsAReturn(t *testing.T) {
	b := newBench()
	b.now = b.Due().Add(200 * ms)
	b.run(time.Second, "a", "b")
	b.now = b.Until().Add(grace / 2)
	if b.run(time.Second, "a", "b"); b.Returns() != 1 {
		t.Errorf("%d returns", b.Returns())
	}
}

func TestHowLongAGrantorWaitsAfterTheNodesHaveChosenAnotherList(t *testing.T) {
	const changed = clock.Time(time.Hour)
	for name, c := range map[string]struct {
		newcomer bool
		majority int
		stopped  string
		want     time.Duration
	}{
		"it stays":                             {false, 2, "", 0},
		"it stays as the only one":             {false, 1, "a b", Max},
		"it is new":                            {true, 2, "a b", Max},
		"it is new, and two others are silent": {true, 2, "a", Mandate + Max},
	} {
		var g Grantor
		g.Follow(Placement{List: List{"g", 1}, Majority: 2, Epochs: []uint64{1}, Unnamed: true, Unlisted: c.newcomer, Alone: true}, 0)
		s := alone.Next([]string{"a", "b", "c"})
		for _, addr := range strings.Fields("nobody " + c.stopped) {
			s = s.Stopped(addr)
			g.Follow(Placement{List: List{"g", 2}, Majority: c.majority, Epochs: []uint64{1}, Unnamed: true, Joining: s.Unsettled, Alone: s.Alone()}, changed)
		}
		g.Confirm(changed)
		reply := g.Answer(&wire.LeaseRequest{Group: "g", Version: 2, Claims: []*wire.Claim{{Epoch: 2, First: true}}}, changed)
		if reply.Refused || time.Duration(reply.RetryNs) != c.want {
			t.Errorf("%s: got %v, want a wait of %v", name, reply, c.want)
		}
	}
}

func TestANodeThatHearsNothingAsksForNoMoreThanLong(t *testing.T) {
	b := newBench()
	deaf := b.Due()
	if b.run(Default); b.asked.Sub(deaf) < clock.Discount(Long) || b.asked.Sub(deaf) > Long {
		t.Errorf("it asks for a lease until %v after its first unanswered request", b.asked.Sub(deaf))
	}
	if length := b.run(2 * time.Second); length > Long {
		t.Errorf("it asks for %v", length)
	}
}

func TestOnlyALapseThatCouldHaveLedToAFailoverCountsAsAReturn(t *testing.T) {
	for lapse, want := range map[time.Duration]int{grace / 2: 0, grace + ms: 1} {
		b := newBench()
		b.now = b.Until().Add(lapse)
		b.run(time.Second, "a", "b")
		if b.Returns() != want {
			t.Errorf("%d returns after a lapse of %v", b.Returns(), lapse)
		}
	}
}

func TestACoordinatorDoesNotBlameOthersForItsOwnTrouble(t *testing.T) {
	var w Watch
	now := clock.Time(time.Hour)
	run := func(d time.Duration, inTouch bool) []string {
		for end := now.Add(d); now < end; {
			now = now.Add(TickEvery)
			w.Tick(inTouch, now)
		}
		return w.Overdue()
	}
	w.Expect("n", now)
	w.Heard("n", newBench().Ask(false, now.Add(time.Second)), now)
	now = now.Add(time.Minute)
	if run(Default, true) != nil {
		t.Error("its own pause counts")
	}
	if run(time.Minute, false) != nil || run(Default, true) != nil {
		t.Error("the time that it was cut off counts")
	}
	if overdue := run(grace+TickEvery, true); !slices.Equal(overdue, []string{"n"}) {
		t.Errorf("after a lease and its grace, %q are overdue", overdue)
	}
}

// The node was handed the shard, and has lost its copy before it could open it.
func TestAClaimThatNoLongerInheritsWaitsForAFirstLease(t *testing.T) {
	b := newBench()
	b.run(Max, "a", "b", "c")
	b.Claim(0, 2, true)
	b.run(ms, "a", "b", "c")
	b.Claim(0, 2, false)
	if b.run(Default/2, "a", "b", "c"); b.Covers(0) {
		t.Error("an empty table is served while the epoch before has its lease")
	}
	if b.run(Default, "a", "b", "c"); !b.Covers(0) {
		t.Error("it is never served")
	}
}
