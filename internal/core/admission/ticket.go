package admission

import "sync/atomic"

// A count has the pending calls in its lower half, and those of them that are inside in its upper half. So one write changes both.
type count struct{ atomic.Int64 }

const onePending, oneInside = 1, 1 << 32

func (c *count) pending() int64 { return c.Load() % oneInside }
func (c *count) inside() int64  { return c.Load() / oneInside }

// A Ticket counts one call as pending. Its zero value counts nothing. One goroutine at a time may use it.
type Ticket struct {
	control *Control
	shard   int32
	place   place
}

type place uint8

const (
	aside  place = iota // in a lobby, or waiting for what more room would not hasten
	inside              // it takes up the window
	absent              // its shard is away
)

// Pend returns the ticket of a call for shard that takes up none of the window, as a release does not.
func (c *Control) Pend(shard int) Ticket { return c.issue(shard, aside, onePending) }

// Enter returns the ticket of a call for locks that waits in no lobby.
func (c *Control) Enter(shard int) Ticket { return c.issue(shard, inside, onePending+oneInside) }

func (c *Control) issue(shard int, p place, counts int64) Ticket {
	c.add(shard, counts)
	return Ticket{c, int32(shard), p}
}

func (c *Control) add(shard int, counts int64) {
	c.all.Add(counts)
	c.byShard[shard].Add(counts)
}

// Served says that the call has had its answer, or waits for a lock.
func (t *Ticket) Served() {
	if t.control != nil {
		t.leavePlace(onePending)
		*t = Ticket{}
	}
}

// StepAside says that the call is on a long way, or is being held back, and so leaves room for another.
func (t *Ticket) StepAside() {
	if t.place == inside {
		t.leavePlace(0)
	}
}

func (t *Ticket) leavePlace(pending int64) {
	c, shard, was := t.control, int(t.shard), t.place
	if t.place = aside; was == inside {
		c.add(shard, -pending-oneInside)
		c.passOn(shard)
		return
	}
	if c.add(shard, -pending); was == absent {
		c.absent.Add(-1)
	}
}

// IsInTheWay reports whether the call is inside while the window is nearly full.
func (t *Ticket) IsInTheWay() bool { return t.place == inside && t.control.all.inside() >= Window/2 }

// Wasted says that the caller has given up.
func (t *Ticket) Wasted() {
	if c := t.control; c != nil && t.place != absent && c.Pending() >= SurgeRoom {
		c.room.shrink(BurstRoom)
	}
	t.Served()
}

// AwaitShard says that the call waits for a shard that is away, and reports whether there is room for that.
// An absence that has outlasted a failover has less, also for the calls that wait already.
func (t *Ticket) AwaitShard(shard int, outlasted bool) (fits bool) {
	c := t.control
	if c == nil {
		return true
	}
	t.StepAside()
	c.byShard[t.shard].Add(-onePending)
	c.byShard[shard].Add(onePending)
	waiting := c.absent.Load()
	if t.shard = int32(shard); t.place != absent {
		waiting = c.absent.Add(1)
	}
	room := int64(BurstRoom)
	if outlasted {
		room = AbsenceRoom
	}
	if waiting <= min(room, c.maxOpen) {
		t.place = absent
		return true
	}
	t.place = aside
	c.absent.Add(-1)
	return false
}
