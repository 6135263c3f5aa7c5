package server

import (
	"cmp"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/transport"
)

// A crowding decides which thread reads a connection between nodes. As a rule that is the clients' poller, which is awake already:
// another thread would make a lone mirrored call a half slower. But prepared payments give a node twice as much work in streams as in requests.
// So a connection gets a thread of its own while many small messages arrive together. See journal/many-prepared-payments.md.
type crowding struct {
	isApart         bool
	since           clock.Time // when the counts began
	messages, turns int
}

const (
	// A connection changes threads at most this often, and each change costs it about one turn.
	crowdingEvery = 100 * time.Millisecond
	// Fewer messages in that time take under a fiftieth of a core.
	crowdMessages = 200
	// It goes apart above the first of these, in messages a turn, and comes back below the second. One prepared call makes two.
	crowdedAbove, calmBelow = 2.5, 1.5
)

// threadsApart is the whole process's, as its cores are.
var threadsApart atomic.Int32

// takeThread leaves half of the cores to all else. With under four, threads would only take a core from one another in the middle of a step.
func takeThread() bool {
	if cores := runtime.GOMAXPROCS(0); int(threadsApart.Add(1)) <= cores/2 && cores >= 4 {
		return true
	}
	threadsApart.Add(-1)
	return false
}

var errOtherThread = errors.New("another thread is to read the connection")

// read is transport.Poller.Each. takeTurn counts its messages, and ends with endTurn.
func (c *crowding) read(shared *transport.Poller, conn *transport.Conn, takeTurn func([]byte) error) error {
	defer c.leaveThread()
	for {
		var err error
		if c.isApart {
			own := transport.NewPoller()
			err = cmp.Or(own, shared).Each(conn, new(transport.Share), takeTurn)
			own.Close()
		} else {
			err = shared.Each(conn, new(transport.Share), takeTurn)
		}
		if !errors.Is(err, errOtherThread) {
			return err
		}
	}
}

func (c *crowding) leaveThread() {
	if c.isApart {
		c.isApart = false
		threadsApart.Add(-1)
	}
}

// endTurn returns errOtherThread, or nil.
func (c *crowding) endTurn(now clock.Time) error {
	if c.turns++; now.Sub(c.since) < crowdingEvery {
		return nil
	}
	isBusy := float64(c.messages)/now.Sub(c.since).Seconds() >= crowdMessages/crowdingEvery.Seconds()
	perTurn := float64(c.messages) / float64(c.turns)
	c.since, c.messages, c.turns = now, 0, 0
	switch {
	case !c.isApart && isBusy && perTurn > crowdedAbove && takeThread():
		c.isApart = true
	case c.isApart && (!isBusy || perTurn < calmBelow):
		c.leaveThread()
	default:
		return nil
	}
	return errOtherThread
}
