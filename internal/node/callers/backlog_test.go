package callers

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/suite"
)

// A renewal's body has waited for the window, which another request held while it waited for a turn. The peer answers no ping.
func TestABodyIsNotGivenUpInTheInstantInWhichTheNodeHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(1000, 1000)
		b.turns = newTurns(2)
		socket, _ := net.Pipe()
		conn := newWebConn(socket, socket, nil, nil)
		defer conn.Close()
		conn.account, conn.http2 = b.connect("caller", ""), true
		conn.account.attach(conn)
		conn.reads.Add(1) // its reader waits for more

		busy, ahead, renewal := b.connect("another", "").request(1), conn.account.request(1), conn.account.request(1)
		busy.TakeTurn()
		go func() {
			ahead.TakeTurn()
			ahead.EndTurn()
		}()
		time.Sleep(time.Millisecond)
		leaseEnded := clock.Now()
		conn.heardThrough.Store(int64(leaseEnded) - 1) // in simulated time the clock is below 0
		renewal.unheard.Store(true)
		renewal.readingSince.Store(int64(leaseEnded))
		renewal.HeardThrough(leaseEnded)
		time.Sleep(2 * longestPause)

		busy.EndTurn()
		if time.Sleep(longestPause * 9 / 10); renewal.HeardThrough(leaseEnded) {
			t.Error("the body was given up before the peer had had time to send it")
		}
		if time.Sleep(3 * longestPause); !renewal.HeardThrough(leaseEnded) {
			t.Error("a body that does not come is still waited for")
		}
	})
}

// The reader lets a further request in when one has not begun in time, and charges the connection as if that one were lost.
func TestARequestThatWaitsForItsFirstTurnIsNotHeldAgainstAConnectionThatRenewsLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(1<<20, 1<<20)
		socket, _ := net.Pipe()
		conn := newWebConn(socket, socket, nil, nil)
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
	suite.KnownIssue(t)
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
		if last.HeardThrough(clock.Now()) {
			t.Error("the lease ends while a request that came in time waits for its turn")
		}
	})
}
