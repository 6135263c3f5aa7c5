package callers

import (
	"cmp"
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
//     The peer has had no cause to hold anything back: see spool.
//  2. Each request that has been read reaches its handler, and has a Charge.
//  3. Each of those is heard, or else it is the node that waits: for a body, with nothing else of the connection's left to do,
//     or which the peer has long been free to send, or has passed over for those of many later requests.
//
// So the time that this adds to a lease is that in which the node does what it had been sent by then, or a few times that.
type backlog struct {
	heardThrough atomic.Int64 // a clock.Time
	checking     atomic.Bool

	reads    atomic.Uint64 // counts the starts and the ends of reads from the stream, so it is odd during one
	starting atomic.Int64  // HTTP/2 requests that have been read, and have no Charge yet

	bodiesSent atomic.Int64 // how much of the connection's window the frames that have been read have taken
	overtaking overtaking
}

const lookEvery = 2 * time.Millisecond

// Heard notes that the charge's request has renewed the leases that it names. Its answer does that too, and so does its end.
func (c *Charge) Heard() { c.unheard.Store(false) }

// HeardThrough reports whether every request has been heard that was sent on the charge's connection before t, which has passed.
// If that is not known yet it sets about finding out, and is to be asked again. It may be called after Free.
func (c *Charge) HeardThrough(t clock.Time) bool {
	c.account.pool.mu.Lock()
	conn := c.account.conn
	c.account.pool.mu.Unlock()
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
	conns []weak.Pointer[Charge] // the latest last. They are weak since nothing pays for a connection that has been closed.
}

// Add notes the connection of a request.
func (r *Routes) Add(request *Charge) {
	conn := request.account.route
	if i := slices.Index(r.conns, conn); i >= 0 {
		r.conns = slices.Delete(r.conns, i, i+1)
	} else if len(r.conns) == maxRoutes {
		r.conns = slices.Delete(r.conns, 0, 1)
	}
	r.conns = append(r.conns, conn)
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
		if !c.http2 && c.handling.Load() {
			return // the next request follows the answer to this one
		} else if c.http2 && answered == nil {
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
	unheard := c.account.unheard()
	c.overtaking.restart()
	var window windowWatch
	var idle idleWatch
	for began := clock.Now(); ; {
		for len(unheard) > 0 && !unheard[0].unheard.Load() {
			unheard = unheard[1:]
		}
		// The window for a body is shared, so while other requests wait for turns, it may be they that hold it up.
		onlyBodies := len(unheard) > 0 && !slices.ContainsFunc(unheard, (*Charge).waitsForNode)
		if onlyBodies && c.http2 {
			window.look(c)
		} else {
			window = windowWatch{}
		}
		idle.look(c)
		freeToSend := window.longSpare() || idle.long() || c.overtaking.isPastChance(c.account.requests())
		if len(unheard) == 0 || onlyBodies && freeToSend || !c.lookAgain(began) {
			return
		}
	}
}

// An idleWatch is for a peer that answers no ping. It finds out whether the node has had nothing to do for the connection, and no body
// has come. One look is not enough: the node may just have caught up, and freed the window for which a body has waited.
type idleWatch struct {
	bodiesSent  int64
	first, last clock.Time // of a run of such looks
}

func (w *idleWatch) look(c *webConn) {
	if sent := c.bodiesSent.Load(); sent != w.bodiesSent || c.account.waitsForTurn() || !c.drained() {
		*w = idleWatch{bodiesSent: sent}
		return
	}
	w.last = clock.Now()
	w.first = cmp.Or(w.first, w.last)
}

func (w *idleWatch) long() bool { return w.last.Sub(w.first) >= longestPause }

// A windowWatch finds out whether a peer leaves the connection's window unused. When it answers a ping it knows of all the window
// that was granted before, and all that it has used precedes the answer. One answer is not enough, for it may have had no time to use the rest.
type windowWatch struct {
	granted  int64      // as of the look before the ping
	looked   clock.Time // when that was; 0 before the first
	answered <-chan struct{}

	firstSpare, lastSpare clock.Time // the looks before the first and the last ping of a run of answers with window to spare
}

const (
	initialWindow = 1<<16 - 1
	spareWindow   = 16 << 10 // the largest frame, which a library might not split
)

// look does not block.
func (w *windowWatch) look(c *webConn) {
	if w.looked != 0 && w.answered == nil {
		w.answered = c.ping()
		return
	} else if w.answered != nil {
		select {
		case <-w.answered:
		default:
			return
		}
		// A peer whose socket was full may have had heads to write first.
		heldUp := c.proven.Load() == 0 || clock.Time(c.spool.full.Load()) >= w.looked.Add(-2*longestPause)
		if spare := initialWindow+w.granted-c.bodiesSent.Load() >= spareWindow; spare && !heldUp {
			w.firstSpare, w.lastSpare = cmp.Or(w.firstSpare, w.looked), w.looked
		} else {
			w.firstSpare, w.lastSpare = 0, 0
		}
	}
	w.granted, w.looked, w.answered = c.written.granted.Load(), clock.Now(), nil
}

func (w *windowWatch) longSpare() bool { return w.lastSpare.Sub(w.firstSpare) >= longestPause }

// overtaking is for a window that is always full. It counts the frames of bodies that a peer sends in a row for requests that began after the count did.
// A peer that sends bodies in order has none of those while an earlier body is ready, and one that takes its streams in turn has one for each.
// Go's net/http lets them race. One body among n then loses framesPerRequest*n fair races once in 3,000 times, and any of a lease's renewals will do.
type overtaking struct {
	latest atomic.Uint32 // the stream of the last request that has been read
	since  atomic.Uint32 // what that was when the count began
	frames atomic.Int64
}

const framesPerRequest = 8

func (o *overtaking) restart() {
	o.since.Store(o.latest.Load())
	o.frames.Store(0)
}

func (o *overtaking) noteBody(stream uint32, length int) {
	if stream <= o.since.Load() {
		o.frames.Store(0)
	} else if length > 0 {
		o.frames.Add(1)
	}
}

func (o *overtaking) isPastChance(openRequests int) bool {
	return o.frames.Load() > int64(framesPerRequest*openRequests)
}

// requests is at least the number of those that may want the window.
func (a *account) requests() int {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	return len(a.charges)
}

func (a *account) unheard() (requests []*Charge) {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	for c := range a.charges {
		if c.unheard.Load() {
			requests = append(requests, c)
		}
	}
	return requests
}

// waitsForNode is false for a request that has been heard, and for one whose handler has been waiting for its body.
func (c *Charge) waitsForNode() bool {
	since := clock.Time(c.readingSince.Load())
	return c.unheard.Load() && (since == 0 || clock.Now().Sub(since) < longestPause)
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
