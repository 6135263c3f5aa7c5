package callers

import (
	"io"
	"slices"
	"sync/atomic"
	"time"
	"weak"

	"rowlock/internal/clock"
	"rowlock/internal/net/transport"
)

// A connection is read only as fast as its requests get turns, so a renewal can lie unread behind a burst for any time. A lease
// is therefore over only once the node has heard all that was sent before its end. It finds that out in three steps:
//
//  1. All that was sent has been read when the answer to a later ping has, or when the socket is empty and the reader waits for more.
//     A dead peer sends nothing, so the second comes. A live one answers, so the first comes, whatever it goes on to send.
//     The peer has had no cause to hold anything back, unless the spool has overflowed. Then the ping waits until the node has caught up.
//  2. Each request that has been read reaches its handler, and has a Charge.
//  3. Each of those is heard, or else the node waits for the bodies of all that are left, and step 1 again brings none.
//
// So the time that this adds to a lease is that in which the node does what it had been sent by then, or a few times that.
type backlog struct {
	heardThrough atomic.Int64 // a clock.Time
	checking     atomic.Bool

	reads    atomic.Uint64 // counts the starts and the ends of reads from the stream, so it is odd during one
	starting atomic.Int64  // HTTP/2 requests that have been read, and have no Charge yet
}

const (
	lookEvery = 2 * time.Millisecond
	// Others may keep a dead caller's connection full for ever, so the node does not wait longer than this to catch up.
	longestCatchUp = patience
)

// Heard notes that the charge's request has renewed the leases that it names. Its answer does that too, and so does its end.
func (c *Charge) Heard() { c.unheard.Store(false) }

// HeardThrough reports whether every request has been heard that was sent on the charge's connection before t, which has passed.
// If that is not known yet it sets about finding out, and is to be asked again. It may be called after Free.
func (c *Charge) HeardThrough(t clock.Time) bool {
	pooled := c.account.http2.Load() || c.account.pooledHeardThrough(t)
	return c.account.heardThrough(t) && pooled
}

func (a *account) heardThrough(t clock.Time) bool {
	conn := a.open()
	if conn == nil || clock.Time(conn.heardThrough.Load()) >= t {
		return true
	}
	if conn.checking.CompareAndSwap(false, true) {
		go func() {
			defer conn.checking.Store(false)
			began := clock.Now()
			conn.awaitRead()
			conn.awaitCharges()
			conn.awaitHeard()
			conn.heardThrough.Store(int64(began))
		}()
	}
	return false
}

// maxRoutes bounds what a transaction costs whose caller keeps changing its connection.
const maxRoutes = 32

// Routes are the latest connections on which a transaction has been heard of. A caller with a pool may send its next renewal on any.
// To take all of the caller's would let one of a fleet's programs, which share a certificate, delay the end of every dead one's lease.
// It is not safe for concurrent use.
type Routes struct {
	conns  []weak.Pointer[Charge] // the latest last. They are weak since nothing pays for a connection that has been closed.
	latest *Charge                // keeps that one, which stands for its caller's others: see pooledBacklog
}

// Add notes the connection of a request.
func (r *Routes) Add(request *Charge) {
	conn := request.account.route
	if i := slices.Index(r.conns, conn); i >= 0 {
		r.conns = slices.Delete(r.conns, i, i+1)
	} else if len(r.conns) == maxRoutes {
		r.conns = slices.Delete(r.conns, 0, 1)
	}
	r.conns, r.latest = append(r.conns, conn), &request.account.own
}

// HeardThrough is Charge.HeardThrough for all of them. It asks each, so that they find out at the same time.
func (r *Routes) HeardThrough(t clock.Time) bool {
	all := true
	for _, conn := range r.conns {
		if own := conn.Value(); own != nil && !own.HeardThrough(t) {
			all = false
		}
	}
	return all
}

// lookAgain waits a moment, and ever longer, since many connections may be behind. It reports whether c is still open.
func (c *webConn) lookAgain(since clock.Time) bool {
	time.Sleep(lookEvery + min(clock.Now().Sub(since)/8, longestPause))
	return c.err() == nil
}

func (c *webConn) awaitRead() {
	var answered <-chan struct{}
	for began := clock.Now(); ; {
		read, drained := c.reads.Load(), c.drained()
		// A read that has just emptied the socket looks like one that waits, but not for long.
		if !c.lookAgain(began) || drained && c.reads.Load() == read {
			return
		}
		peerHoldsBack := c.spool.overflowed.Load() && clock.Now().Sub(began) < longestCatchUp
		if !c.isHTTP2() && c.handling.Load() {
			return // the next request follows the answer to this one
		} else if c.isHTTP2() && answered == nil && !peerHoldsBack {
			answered = c.ping()
		}
		select {
		case <-answered:
			return
		default:
		}
	}
}

// awaitCharges gives up when awaitHandlers would: net/http answers a malformed request by itself.
func (c *webConn) awaitCharges() {
	for began := clock.Now(); c.starting.Load() > 0 && clock.Now().Sub(began) < longestPause && c.lookAgain(began); {
	}
}

func (c *webConn) awaitHeard() {
	c.account.pool.mu.Lock()
	unheard := c.account.appendUnheard(nil)
	c.account.pool.mu.Unlock()
	for began := clock.Now(); ; {
		for len(unheard) > 0 && unheard[0].isHeard() {
			unheard = unheard[1:]
		}
		if len(unheard) == 0 || c.withholdsBodies(unheard) || !c.lookAgain(began) {
			return
		}
	}
}

// withholdsBodies reports whether the peer sends nothing for any of the requests, though it could. While it sends for some, the rest may be next.
func (c *webConn) withholdsBodies(requests []*Charge) bool {
	lately := clock.Now().Add(-longestPause)
	advances := func(r *Charge) bool {
		since := clock.Time(r.readingSince.Load())
		return r.unheard.Load() && (since == 0 || since > lately)
	}
	if slices.ContainsFunc(requests, advances) {
		return false
	}
	waiting := slices.DeleteFunc(slices.Clone(requests), (*Charge).isHeard)
	c.awaitRead()
	time.Sleep(longestPause) // for the handlers to see what has been read
	return !slices.ContainsFunc(waiting, advances) && !slices.ContainsFunc(waiting, (*Charge).isHeard)
}

func (c *Charge) isHeard() bool { return !c.unheard.Load() }

// appendUnheard needs the pool's mutex.
func (a *account) appendUnheard(requests []*Charge) []*Charge {
	for c := range a.charges {
		if c.unheard.Load() {
			requests = append(requests, c)
		}
	}
	return requests
}

// drained reports whether the reader wants more, and the socket has none.
func (c *webConn) drained() bool {
	socket, ok := c.socket.(transport.Incoming)
	return c.reads.Load()%2 == 1 && c.spool.empty() && !(ok && socket.HasUnread())
}

// countedReads is what a webConn reads its stream through.
type countedReads struct {
	io.Reader
	count *atomic.Uint64
}

func (r countedReads) Read(b []byte) (int, error) {
	r.count.Add(1)
	defer r.count.Add(1)
	return r.Reader.Read(b)
}
