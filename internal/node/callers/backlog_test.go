package callers

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/clock"
)

// A library may send the heads of a burst first, and then its bodies in order. This peer answers no ping.
func TestABodyIsNotGivenUpWhileThoseOfEarlierRequestsCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := newBench(1000, 1000).connectHTTP2(t)
		conn.reads.Add(1) // its reader waits for more
		ahead, renewal, leaseEnded := conn.account.request(1), conn.account.request(1), clock.Now()
		conn.heardThrough.Store(int64(leaseEnded) - 1) // in simulated time the clock is below 0
		for _, r := range []*Charge{ahead, renewal} {
			r.unheard.Store(true)
			r.readingSince.Store(int64(leaseEnded))
		}
		renewal.HeardThrough(leaseEnded)
		for range 5 {
			time.Sleep(longestPause * 3 / 2)
			ahead.readingSince.Store(int64(clock.Now()))
		}
		time.Sleep(longestPause * 3 / 2)

		ahead.Heard()
		if time.Sleep(longestPause * 9 / 10); renewal.HeardThrough(leaseEnded) {
			t.Error("the body was given up before the peer had had time to send it")
		}
		if time.Sleep(3 * longestPause); !renewal.HeardThrough(leaseEnded) {
			t.Error("a body that does not come is still waited for")
		}
	})
}

func (b *bench) connectHTTP2(t *testing.T) *webConn {
	socket, _ := net.Pipe()
	conn := newWebConn(socket, socket, nil, nil, new(Shortcuts))
	t.Cleanup(func() { conn.Close() })
	conn.account = b.connect("caller", "")
	conn.account.http2.Store(true)
	conn.account.attach(conn)
	return conn
}

// The reader lets a further request in when one has not begun in time, and charges the connection as if that one were lost.
func TestARequestThatWaitsForItsFirstTurnIsNotHeldAgainstAConnectionThatRenewsLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(1<<20, 1<<20)
		socket, _ := net.Pipe()
		conn := newWebConn(socket, socket, nil, nil, new(Shortcuts))
		defer conn.Close()
		conn.account = b.connect("caller", "leases")
		conn.account.own.Renewed()
		conn.unseen.Add(1)
		conn.awaitHandlers()
		other := b.connect("caller", "other")
		other.request(requestCost)
		time.Sleep(time.Second)
		if other.caller.worstFirst(clock.Now())[0] != other {
			t.Error("the connection that renews leases would be the first to go")
		}
	})
}

// In HTTP/1 a library sends each KeepAlive on whichever connection is free.
func TestARenewalIsWaitedForThoughItIsOnAnotherConnectionThanTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(1000, 1000)
		b.turns = newTurns(2)
		busy, last, renewal := b.connect("another", "").request(1), b.connect("caller", "").request(1), b.connect("caller", "").request(1)
		last.account.close("")
		busy.TakeTurn()
		defer busy.EndTurn()
		renewal.unheard.Store(true)
		go func() {
			renewal.TakeTurn()
			renewal.EndTurn()
		}()
		time.Sleep(time.Second)
		leaseEnded := clock.Now()
		if endsWithin(time.Second, last, leaseEnded) {
			t.Error("the lease ends while a request that came in time waits for its turn")
		}
		if renewal.Heard(); !endsWithin(longestPause, last, leaseEnded) {
			t.Error("the lease outlasts that request")
		}
	})
}

func TestAnotherProgramsSlowBodyDoesNotProlongALease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(1000, 1000)
		last, slow := b.connect("caller", "").request(1), b.connect("caller", "").request(1)
		slow.unheard.Store(true)
		body, trickle := io.Pipe()
		go io.Copy(io.Discard, countedBody{body, new(webConn), slow})
		go func() {
			defer trickle.Close()
			for range 1000 {
				time.Sleep(time.Millisecond)
				trickle.Write([]byte{0})
			}
		}()
		if !endsWithin(2*longestPause, last, clock.Now()) {
			t.Error("the lease lasts while a body comes byte by byte")
		}
		time.Sleep(time.Second)
	})
}

// endsWithin asks as a reaper does.
func endsWithin(d time.Duration, last *Charge, leaseEnded clock.Time) bool {
	for began := clock.Now(); clock.Now().Sub(began) < d; time.Sleep(5 * time.Millisecond) {
		if last.HeardThrough(leaseEnded) {
			return true
		}
	}
	return false
}
