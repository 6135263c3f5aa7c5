package server

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/dispatch"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers"
)

// A client this far behind with its replies is not read from, and is sent no probes. Then it is only owed
// the answers to its waiting calls, and its lease runs out unless it catches up.
const congestedBytes = 64 << 10

// maxBatch bounds how long one connection holds a mutex, and how long its replies wait to be written.
const maxBatch = 64

// Size says little of what some requests take: twenty bytes can ask for a look at thousands of locks. So a batch also ends
// once it has taken longBatch, and then counts by its time. The clock is read after so many requests, or after each if the last batch was long.
const (
	longBatch  = 500 * time.Microsecond
	clockEvery = 8
)

// A link is a dispatch.Link on a real connection.
type link struct {
	server  *Server
	conn    *transport.Conn
	caller  *callers.Link
	closing atomic.Bool
	heard   atomic.Int64 // the clock.Time of its last request

	charging sync.Mutex
	charged  atomic.Int64 // lock memory

	// The rest belongs to whoever is between begin and end.
	mu      sync.Mutex
	state   *dispatch.Link
	request wire.Request
	now     clock.Time
	held    *worker // the one whose mutex it has, if any
	dirty   []*link // those that need a flush at the end
	leaving bool
	waited  time.Duration // for mutexes, in this batch
	wasLong bool          // the last batch
	visits  int           // to workers, for the request in hand: a short one can concern them all

	// These belong to whoever reads it.
	work   int    // done since it last had nothing to read
	putOff []byte // the message that was over its share
}

func (l *link) begin() {
	l.mu.Lock()
	l.now = clock.Now()
}

func (l *link) end() {
	l.flushAll()
	l.mu.Unlock()
}

// flushAll lets go of the worker, and does the system calls that were put off.
func (l *link) flushAll() {
	if l.held != nil {
		l.dirty, l.held = l.held.release(l.dirty), nil
	}
	for _, dirty := range l.dirty {
		dirty.flush()
	}
	clear(l.dirty)
	l.dirty = l.dirty[:0]
}

// Owner implements dispatch.Node. It keeps the mutex for as long as requests are for the same worker.
func (l *link) Owner(i int) (*owner.Owner, clock.Time) {
	w := l.server.workers[i]
	for l.visits++; l.held != w; {
		if l.held != nil {
			l.dirty = l.held.release(l.dirty)
		}
		now, waited := w.lockSoon(l.now)
		if l.held, l.now, l.waited = w, now, l.waited+waited; w.owner.Stalled(l.now) && !l.leaving {
			l.flushAll()
			time.Sleep(time.Millisecond)
			l.now = clock.Now()
			l.waited += l.now.Sub(now)
		} else {
			w.owner.NoteIdle(l.server.poller.Idle(l.now), l.now)
		}
	}
	return w.owner, l.now
}

// Conn implements dispatch.Node.
func (l *link) Conn(i int) owner.Conn { return outlet{l, l.server.workers[i]} }

// extend tells the link of a worker that has started.
func (l *link) extend() {
	l.begin()
	defer l.end()
	l.state.Extend()
}

// An outlet is how one worker sends to a link, while its mutex is held.
type outlet struct {
	*link
	worker *worker
}

func (o outlet) Send(r *wire.Reply) {
	if o.closing.Load() {
		return
	}
	if o.conn.Queue(r) {
		o.worker.dirty = append(o.worker.dirty, o.link)
	}
	if !o.charge() {
		o.Close()
	}
}

func (o outlet) Close() {
	if !o.closing.Swap(true) {
		o.worker.dirty = append(o.worker.dirty, o.link)
	}
}

// charge brings the lock memory that l is charged for in line with its buffers, and reports whether they fit.
func (l *link) charge() bool {
	s := l.server
	due := int64(l.caller.Footprint + dispatch.BytesPerOwner*(s.shards.InUse()-1) + 2*l.conn.Backlog())
	if due == l.charged.Load() {
		return true
	}
	l.charging.Lock()
	defer l.charging.Unlock()
	if more := due - l.charged.Load(); more < 0 {
		s.memory.Free(-more)
	} else if !s.memory.Reserve(more) {
		return false
	}
	l.charged.Store(due)
	return true
}

func (l *link) Congested() bool { return l.conn.Backlog() > congestedBytes }

func (l *link) flush() {
	l.conn.Flush()
	if l.closing.Load() {
		l.conn.Close()
	}
}

// silence is how long a link must have been unused to lose its place. One that carries locks is renewed sooner.
const silence = wire.MaxTrust

// unused is above 0 for a link that may be closed. Its client loses nothing, and connects again when it needs to.
func (l *link) unused() time.Duration { return clock.Now().Sub(clock.Time(l.heard.Load())) - silence }

// Serve runs one link until it ends.
func (s *Server) Serve(caller *callers.Link) {
	l := &link{server: s, conn: caller.Conn, caller: caller}
	l.state = dispatch.NewLink(l, s.shards, 0)
	l.state.SetCaller(caller.Name)
	l.heard.Store(int64(clock.Now()))
	caller.WhenUnused(l.unused)
	var err error
	s.mu.Lock()
	switch {
	case s.links == nil:
		err = refusal("the node is stopping")
	case !l.charge():
		err = refusal("the node has no lock memory left for another connection")
	default:
		s.links[l] = struct{}{}
		s.running.Add(1)
	}
	s.mu.Unlock()
	if err == nil {
		defer s.running.Done()
		err = l.read()
	}
	if errors.As(err, new(refusal)) || errors.Is(err, transport.ErrTooBig) {
		s.config.Log.Debug("closing a link", "from", l.conn.Stream().RemoteAddr(), "error", err)
		caller.Refuse(err.Error())
	}
	l.begin()
	l.leaving = true
	l.state.Disconnect()
	l.end()
	s.memory.Free(l.charged.Load())
	s.mu.Lock()
	delete(s.links, l)
	s.mu.Unlock()
}

// A refusal is an error that the client should hear of.
type refusal string

func (r refusal) Error() string { return string(r) }

// These take a link out of the poller for a while.
var (
	errCongested = errors.New("congested")
	errOverShare = errors.New("over its share")
)

func (l *link) read() error {
	_ = l.conn.Stream().SetReadDeadline(time.Now().Add(helloTimeout))
	hello, err := l.conn.Read()
	if err != nil {
		return err
	}
	_ = l.conn.Stream().SetReadDeadline(time.Time{})
	l.server.newcomers.Add(1)
	err = l.handle(hello)
	if l.server.newcomers.Add(-1); err != nil && err != errCongested {
		return err
	}
	for {
		l.caller.AwaitBacklog()
		if err = l.server.poller.Each(l.conn, l.giveWayAndHandle); err == errOverShare {
			err = l.handleAside()
		}
		if err != nil && err != errCongested {
			return err
		}
	}
}

// handleAside takes the rest of what has been read, on the link's own goroutine.
func (l *link) handleAside() (err error) {
	l.work = 0
	for message, more := l.putOff, true; more; message, more = l.conn.Next() {
		if l.caller.Aside(func() { err = l.handle(message) }); err != nil {
			break
		}
	}
	// One that was over its share even without the poller's part comes straight back here.
	if l.putOff = nil; l.work <= l.caller.Share() {
		l.work = 0
	}
	return err
}

// workOf guesses what a message takes, in the units of callers.Link.Share.
func workOf(message []byte) int { return 1 + len(message)/64 }

// giveWayAndHandle lets new connections have the mutexes first, since a client that is back after a break has little of
// its lease left. A poller that is behind would otherwise keep its thread, and be preempted mostly with one held.
func (l *link) giveWayAndHandle(message []byte) error {
	if l.work+workOf(message) > l.caller.Share() {
		l.putOff = message
		return errOverShare
	}
	if l.server.newcomers.Load() > 0 {
		runtime.Gosched()
	}
	return l.handle(message)
}

// handle takes one message, and those that arrived with it.
func (l *link) handle(message []byte) error {
	l.begin()
	request, share, began, n := &l.request, l.caller.Share(), l.now, 0
	l.waited = 0
	busy := func() time.Duration { return clock.Now().Sub(began) - l.waited }
	defer func() {
		took := busy()
		if l.wasLong = took > longBatch; l.wasLong {
			l.work += int(took.Microseconds())
		}
		l.end()
		l.server.timing.note(clock.Now().Sub(began), n)
	}()
	l.heard.Store(int64(began))
	for more := true; more; {
		*request = wire.Request{}
		if err := request.UnmarshalVTUnsafe(message); err != nil {
			return refusal("malformed request: " + err.Error())
		}
		l.visits = 0
		l.state.Receive(request, l.now)
		n, l.work = n+1, l.work+workOf(message)+max(l.visits-1, 0)
		// Six bytes can ask for every route, so what is not yet charged for must go out first.
		if request.Op == wire.Op_LOOKUP {
			l.work += l.server.config.Shards
			break
		} else if n == maxBatch || l.work >= share && l.putOff == nil {
			break
		} else if (n%clockEvery == 0 || l.wasLong) && busy() > longBatch {
			break
		}
		if message, more = l.conn.Next(); !more && l.putOff == nil {
			l.work = 0
		}
	}
	if l.Congested() {
		return errCongested
	}
	return nil
}
