package driver

import (
	"net"
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

// withRequestsEvery returns a connection whose latest request has left just now.
func withRequestsEvery(gap time.Duration) (d *Driver, c *pipe, now clock.Time) {
	d, now = &Driver{holder: holder.New(holder.Config{}, nil)}, clock.Now()
	c = &pipe{driver: d, stream: new(transport.Conn)}
	for at := now.Add(-100 * gap); at <= now; at = at.Add(gap) {
		d.queue(c, true, at)
	}
	return d, c, now
}

func (d *Driver) queue(c *pipe, first bool, now clock.Time) (write bool) {
	d.riders.board(c, first, now)
	return d.writesAt(now) > 0
}

func (d *Driver) writesAt(now clock.Time) int {
	return len(d.riders.depart(nil, d.waking.Load() > 0, now))
}

func (d *Driver) queueRelease(c *pipe, first bool, now clock.Time) (write bool) {
	d.riders.patience = longestRideWait
	defer func() { d.riders.patience = 0 }()
	return d.queue(c, first, now)
}

func TestAReleaseWaitsOnlyWhereAnotherRequestIsLikelySoon(t *testing.T) {
	for name, link := range map[string]struct {
		gap, silence time.Duration
		waits        bool
	}{
		"busy":          {longestRideWait / 2, longestRideWait / 2, true},
		"thin":          {4 * longestRideWait, 0, false},
		"fallen silent": {longestRideWait / 2, time.Second, false},
	} {
		d, c, now := withRequestsEvery(link.gap)
		if write := d.queueRelease(c, true, now.Add(link.silence)); write == link.waits {
			t.Errorf("%s: it is written at once: %v", name, write)
		}
	}
}

func TestWaitingReleasesLeaveWithTheNextRequestInOneWrite(t *testing.T) {
	d, c, now := withRequestsEvery(longestRideWait / 2)
	writes := []bool{d.queueRelease(c, true, now), d.queueRelease(c, false, now), d.queue(c, false, now), d.queue(c, false, now)}
	later := d.writesAt(now.Add(longestRideWait))
	if !slices.Equal(writes, []bool{false, false, true, false}) || later > 0 {
		t.Errorf("two releases and two other requests called for writes %v, and for %d more later", writes, later)
	}
}

func TestALaterReleaseDoesNotProlongTheWaitForARide(t *testing.T) {
	d, c, now := withRequestsEvery(longestRideWait / 2)
	d.queueRelease(c, true, now)
	d.queueRelease(c, false, now.Add(longestRideWait-1))
	if d.writesAt(now.Add(longestRideWait-1)) > 0 {
		t.Error("they are written early")
	}
	if n := d.writesAt(now.Add(longestRideWait)); n != 1 {
		t.Errorf("they are written %d times", n)
	}
}

func TestAWaitingReleaseLeavesAlthoughNothingElseHappens(t *testing.T) {
	d, c, now := withRequestsEvery(longestRideWait / 2)
	client, node := net.Pipe()
	defer client.Close()
	linked := make(chan *transport.Conn)
	go func() {
		in := transport.NewIncoming(node)
		link, _ := in.Link(in)
		linked <- link
	}()
	var err error
	if c.stream, err = transport.Client(t.Context(), client, nil); err != nil {
		t.Fatal(err)
	}
	link := <-linked
	_ = node.SetDeadline(time.Now().Add(time.Minute))
	for range 3 {
		d.With(func(*holder.Holder, clock.Time) {
			d.riders.patience, c.ride.left, now = longestRideWait, clock.Now(), clock.Now()
			c.queue(&wire.Request{Op: wire.Op_RELEASE}, now)
			d.riders.patience = 0
		})
		if _, err := link.Read(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAReleaseThatNobodyWaitsForHasMorePatience(t *testing.T) {
	for name, link := range map[string]struct {
		gap      time.Duration
		followed time.Duration // the patience of a request that follows at once, or -1 for none
		waits    time.Duration
	}{
		"alone":                  {laterWithin / 2, -1, laterWithin},
		"on too thin a link":     {3 * laterWithin, -1, 0},
		"before a call":          {laterWithin / 2, 0, 0},
		"before a plain release": {longestRideWait / 2, longestRideWait, longestRideWait},
	} {
		d, c, now := withRequestsEvery(link.gap)
		d.riders.patience = laterWithin
		if d.riders.board(c, true, now); link.followed >= 0 {
			d.riders.patience = link.followed
			d.riders.board(c, false, now)
		}
		if early := link.waits > 0 && d.writesAt(now.Add(link.waits-1)) > 0; early || d.writesAt(now.Add(link.waits)) != 1 {
			t.Errorf("%s: it does not leave after %v; early: %v", name, link.waits, early)
		}
	}
}

func TestAPreparedTransactionsReleaseWaitsForNoRide(t *testing.T) {
	_, addr := startNode(t, "ours/1", "127.0.0.1:0", "")
	d, txn := startPool(t, addr).Pick(0, clock.Now()), &holder.Txn{Seq: lastSeq.Add(1)}
	lock, prepare := NewCall(), NewCall()
	_ = lock.SetLock(d.Shards(), 0, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(1)})
	_ = prepare.SetPrepare("payment")
	for _, step := range []struct {
		call *Call
		want time.Duration
	}{{lock, laterWithin}, {prepare, 0}} {
		_ = d.DoWithin(t.Context(), txn, step.call, time.Second) // even a Prepare that has failed may have taken effect
		d.With(func(_ *holder.Holder, now clock.Time) {
			if got := laterPatience(txn, now); got != step.want {
				t.Errorf("its release may wait for %v, want %v", got, step.want)
			}
		})
	}
}
