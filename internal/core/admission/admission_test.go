package admission

import (
	"testing"
	"time"

	"rowlock/lab/suite"
)

const shards = 64

type client struct {
	*Control
	patience time.Duration
}

func newClient(maxOpen int) *client {
	return &client{New(shards, maxOpen), Forever}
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

func (c *client) admits(shard int) bool {
	return c.Admit(shard, func() time.Duration { return c.patience }) == Admitted
}

func (c *client) end(tickets []Ticket, how func(*Ticket)) {
	for i := range tickets {
		how(&tickets[i])
		c.Leave()
	}
}

func TestHoldersAndWaitersLeaveRoomForABurst(t *testing.T) {
	c := newClient(DefaultMaxOpen)
	for range 2 {
		tickets := c.begin(100_000, 1)
		if len(tickets) != 100_000 {
			t.Fatalf("%d of 100,000 were admitted", len(tickets))
		}
		for i := range tickets {
			tickets[i].Served()
		}
	}
}

// surge offers so many transactions for each that is served, until n have been. It returns those that are still pending.
func (c *client) surge(pile []Ticket, n, offersEach int) []Ticket {
	for range n {
		pile = append(pile, c.begin(offersEach, 1)...)
		c.end(pile[:1], (*Ticket).Served)
		pile = pile[1:]
	}
	return pile
}

func TestASurgeThatLastsLeavesASmallPile(t *testing.T) {
	for _, patience := range []time.Duration{time.Second, Forever} {
		for _, offersEach := range []int{2, 5} {
			c := newClient(DefaultMaxOpen)
			c.patience = patience
			if pile := c.surge(nil, 3*BurstRoom, offersEach); len(pile) > SurgeRoom || len(pile) < Window {
				t.Errorf("with a patience of %v, %d times the peak leaves %d calls", patience, offersEach, len(pile))
			}
		}
	}
}

func TestABurstIsServedAsSoonAsAnOverloadIsOver(t *testing.T) {
	for name, overload := range map[string]func(*client){
		"a surge":         func(c *client) { c.end(c.begin(3*BurstRoom, 1), (*Ticket).Served) },
		"callers gave up": func(c *client) { c.end(c.begin(BurstRoom, 1), (*Ticket).Wasted) },
		"a long absence":  func(c *client) { c.end(c.awaitAbsentShard(BurstRoom), (*Ticket).Served) },
	} {
		c := newClient(DefaultMaxOpen)
		overload(c)
		if admitted := len(c.begin(100_000, 10)); admitted != 100_000 {
			t.Errorf("after %s, %d of 100,000 were admitted", name, admitted)
		}
	}
}

// awaitAbsentShard offers n transactions to a shard that has long been away, and returns the tickets of those that wait.
func (c *client) awaitAbsentShard(n int) (waiting []Ticket) {
	for range n {
		if tickets := c.begin(1, 1); len(tickets) > 0 && tickets[0].AwaitShard(0, true) {
			waiting = append(waiting, tickets...)
		} else {
			c.end(tickets, (*Ticket).Served)
		}
	}
	return waiting
}

// workOff offers half the peak until a pile has gone.
func (c *client) workOff(pile []Ticket) (refused int) {
	for ; len(pile) > 1; pile = pile[2:] {
		c.end(pile[:2], (*Ticket).Served)
		newcomer := c.begin(1, 1)
		pile, refused = append(pile, newcomer...), refused+1-len(newcomer)
	}
	return refused
}

func TestNobodyIsRefusedWhileThePileOfAStallIsWorkedOff(t *testing.T) {
	c := newClient(DefaultMaxOpen)
	if refused := c.workOff(c.awaitAbsentShard(BurstRoom)); refused > 0 {
		t.Errorf("at half the peak, %d were refused", refused)
	}
}

// The client's cores are taken from it until the room has overflowed, and it then has them back.
func TestNobodyIsRefusedWhileThePileOfASurgeIsWorkedOff(t *testing.T) {
	suite.KnownIssue(t)
	c := newClient(DefaultMaxOpen)
	if refused := c.workOff(c.begin(2*BurstRoom, 1)); refused > 0 {
		t.Errorf("at half the peak, %d were refused", refused)
	}
}

func TestALoadOverALongWayIsServedInFullAfterASurge(t *testing.T) {
	const underWay = 2 * SurgeRoom
	c := newClient(DefaultMaxOpen)
	c.patience = time.Second
	pile := c.begin(3*LeastBurstRoom, 1)
	for i := range pile {
		pile[i].StepAside()
	}
	c.end(pile[SurgeRoom:], (*Ticket).Served)
	for n := SurgeRoom; n < underWay; n++ {
		if !c.admits(0) {
			t.Fatalf("only %d calls may be under way", n)
		}
		c.Pend(0)
	}
}

func TestCallersWhoGiveUpInAPileShrinkItsRoom(t *testing.T) {
	for gaveUp, admits := range map[int]bool{1000: true, 2 * LeastBurstRoom: false} {
		c := newClient(DefaultMaxOpen)
		c.patience = time.Second
		c.begin(2*SurgeRoom, 1)
		for range gaveUp {
			c.end(c.begin(1, 1), (*Ticket).Wasted)
		}
		if c.admits(0) != admits {
			t.Errorf("after %d gave up, admitted: %t", gaveUp, !admits)
		}
	}
}

func TestAFixedNumberOfCallersIsNotRefusedForEver(t *testing.T) {
	c := newClient(DefaultMaxOpen)
	for c.begin(5*SurgeRoom, 1); c.admits(0); c.Leave() {
		c.end(c.begin(1, 1), (*Ticket).Wasted)
	}
	for refused := 1; !c.admits(0); refused++ {
		if refused > mostExcess {
			t.Fatal("refusals keep the room small")
		}
	}
}

func TestCrowdedShardsLeaveRoomForTheOthers(t *testing.T) {
	for _, crowded := range []int{1, shards / 3} {
		c := newClient(DefaultMaxOpen)
		c.begin(2*BurstRoom, crowded)
		for n := range SurgeRoom / (crowded + 1) {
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
		c, waiting := newClient(tc.maxOpen), 0
		for range 50_000 {
			tickets := c.begin(1, 1)
			if len(tickets) == 0 {
				t.Fatalf("%+v: a shard that is there has no room", tc)
			} else if tickets[0].AwaitShard(1, tc.outlasted) {
				waiting++
			} else {
				c.end(tickets, (*Ticket).Wasted)
			}
		}
		if waiting != tc.want {
			t.Errorf("%+v: %d wait", tc, waiting)
		}
	}
}

func TestTheRoomForABurstFollowsItsCallersPatience(t *testing.T) {
	for patience, room := range map[time.Duration]int{-time.Second: LeastBurstRoom, time.Second: LeastBurstRoom, 5 * time.Second: BurstRoom / 2, time.Minute: BurstRoom} {
		c := newClient(DefaultMaxOpen)
		c.patience = patience
		if admitted := len(c.begin(BurstRoom+LeastBurstRoom, 10)); admitted != room {
			t.Errorf("with a patience of %v, %d were admitted, want %d", patience, admitted, room)
		}
	}
}

// afterASurge returns a client with near deadlines whose room has shrunk, and which has had no time to spare since.
func afterASurge() (c *client, pending []Ticket) {
	c = newClient(DefaultMaxOpen)
	c.patience = time.Second
	pile := c.begin(3*LeastBurstRoom, 1)
	c.end(pile[atEase:], (*Ticket).Served)
	return c, pile[:atEase]
}

func TestCallersThatSpinOnRefusalsAreLetInToWait(t *testing.T) {
	for refusalsEach, want := range map[int]int{10: SurgeRoom, 1000: 2 * LeastBurstRoom} {
		c, tickets := afterASurge()
		for n := 0; n < 2*mostExcess && len(tickets) < 2*SurgeRoom; n += refusalsEach {
			tickets = c.surge(tickets, 1, 1+refusalsEach)
		}
		if tickets = append(tickets, c.begin(2*LeastBurstRoom-len(tickets), 1)...); len(tickets) != want {
			t.Errorf("after %d refusals for each admission, %d wait, want %d", refusalsEach, len(tickets), want)
		}
	}
}

func TestHiccupsAtABearableLoadDoNotKeepTheRoomSmall(t *testing.T) {
	const hiccup, between = 6000, 50_000
	c, pending := afterASurge()
	regained := (SurgeRoom-len(pending))/(cutPerCall-1) + 1 // by the admissions of the first hiccup itself
	for _, want := range []int{SurgeRoom - len(pending) + regained, hiccup} {
		tickets := c.begin(hiccup, 1)
		if c.end(tickets, (*Ticket).Served); len(tickets) != want {
			t.Errorf("%d were admitted, want %d", len(tickets), want)
		}
		for range between {
			c.end(c.begin(1, 1), (*Ticket).Served)
		}
	}
}
