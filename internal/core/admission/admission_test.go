package admission

import (
	"testing"
	"time"

	"rowlock/internal/clock"
)

const shards = 64

type client struct {
	*Control
	now      clock.Time
	patience time.Duration
}

func newClient(maxOpen int) *client {
	return &client{New(shards, maxOpen), clock.Time(time.Hour), Forever}
}

// begin offers n transactions, to the first few shards in turn, and returns the tickets of those that are admitted.
func (c *client) begin(n, few int) (tickets []Ticket) {
	for i := range n {
		if c.admits(i % few) {
			tickets = append(tickets, c.Pend(i%few))
		}
	}
	return tickets
}

func (c *client) admits(shard int) bool {
	return c.Admit(shard, func() (clock.Time, time.Duration) { return c.now, c.patience }) == Admitted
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

func TestTheRoomIsSmallUntilASurgeIsOver(t *testing.T) {
	c := newClient(DefaultMaxOpen)
	for _, step := range []struct {
		pause time.Duration
		room  int
	}{{0, BurstRoom}, {0, SurgeRoom}, {spellLasts / 10, SurgeRoom + (BurstRoom-SurgeRoom)/10}, {0, SurgeRoom}, {spellLasts, LeastBurstRoom}, {aftermathLasts, BurstRoom}} {
		c.now = c.now.Add(step.pause)
		tickets := c.begin(step.room+1000, 10)
		if c.end(tickets, (*Ticket).Served); len(tickets) != step.room {
			t.Errorf("after %v, %d were admitted, want %d", step.pause, len(tickets), step.room)
		}
	}
}

func TestAPileIsASurgeOnceManyHaveGivenUpInIt(t *testing.T) {
	for gaveUp, admits := range map[int]bool{mostWasted - 1: true, mostWasted: false} {
		c := newClient(DefaultMaxOpen)
		c.end(c.begin(2*mostWasted, 1), (*Ticket).Wasted) // in an earlier pile
		c.end(c.begin(2*SurgeRoom, 1)[:gaveUp], (*Ticket).Wasted)
		if c.admits(0) != admits {
			t.Errorf("after %d gave up, admitted: %t", gaveUp, !admits)
		}
	}
}

func TestAFixedNumberOfCallersIsNotRefusedForEver(t *testing.T) {
	c := newClient(DefaultMaxOpen)
	c.end(c.begin(5*SurgeRoom, 1)[:mostWasted], (*Ticket).Wasted)
	for began := c.now; !c.admits(0); c.now = c.now.Add(time.Millisecond) {
		if c.now.Sub(began) > spellLasts {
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
			} else if tickets[0].AwaitShard(1, tc.outlasted, c.now) {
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
		for _, want := range []int{room, SurgeRoom} {
			tickets := c.begin(BurstRoom+LeastBurstRoom, 10)
			if c.end(tickets, (*Ticket).Served); len(tickets) < want || len(tickets) > min(want+want/8, room) {
				t.Errorf("with a patience of %v, %d were admitted, want about %d", patience, len(tickets), want)
			}
		}
	}
}

func TestCallersThatSpinOnRefusalsAreLetInToWait(t *testing.T) {
	for refusalsEach, want := range map[int]int{10: SurgeRoom, 1000: 2 * LeastBurstRoom} {
		c := newClient(DefaultMaxOpen)
		c.patience = time.Second
		c.end(c.begin(3*LeastBurstRoom, 1), (*Ticket).Served)
		tickets := c.begin(SurgeRoom, 1)
		for n := 0; n < 2*mostExcess && len(tickets) < 2*SurgeRoom; n += refusalsEach {
			c.end(tickets[:1], (*Ticket).Served)
			tickets = append(tickets[1:], c.begin(1+refusalsEach, 1)...)
		}
		if tickets = append(tickets, c.begin(2*LeastBurstRoom-len(tickets), 1)...); len(tickets) < want || len(tickets) > want+want/8 {
			t.Errorf("after %d refusals for each admission, %d wait, want %d", refusalsEach, len(tickets), want)
		}
	}
}

func TestHiccupsAtABearableLoadDoNotKeepTheRoomSmall(t *testing.T) {
	const hiccup, between = 6000, 50_000
	c := newClient(DefaultMaxOpen)
	c.patience = time.Second
	c.end(c.begin(3*LeastBurstRoom, 1), (*Ticket).Served)
	for _, want := range []int{SurgeRoom, hiccup} {
		tickets := c.begin(hiccup, 1)
		if c.end(tickets, (*Ticket).Served); len(tickets) < want || len(tickets) > want+want/8 {
			t.Errorf("%d were admitted, want about %d", len(tickets), want)
		}
		for range between {
			c.end(c.begin(1, 1), (*Ticket).Served)
		}
	}
}
