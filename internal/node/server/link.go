package server

import (
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers"
)

// A client this far behind with its replies is not read from, and is sent no probes. Then it is only owed
// the answers to its waiting calls, and its lease runs out unless it catches up.
const congestedBytes = 64 << 10

// maxBatch bounds how long one connection holds the mutex.
const maxBatch = 64

// A link is an owner.Conn on a real connection.
type link struct {
	server  *Server
	worker  *worker
	dealer  *dealer
	conn    *transport.Conn
	caller  *callers.Link
	state   *owner.Link
	request wire.Request
	charged int64 // lock memory, guarded by worker.mu
	closing atomic.Bool
	heard   atomic.Int64 // the clock.Time of its last request
}

func (l *link) Send(r *wire.Reply) {
	if l.closing.Load() {
		return
	}
	if l.conn.Queue(r) {
		l.worker.dirty = append(l.worker.dirty, l)
	}
	if !l.charge() {
		l.Close()
	}
}

// charge brings the lock memory that l is charged for in line with its buffers, and reports whether they fit.
func (l *link) charge() bool {
	switch more := int64(l.caller.Footprint+2*l.conn.Backlog()) - l.charged; {
	case more > 0 && !l.server.memory.Reserve(more):
		return false
	case more < 0:
		l.server.memory.Free(-more)
		fallthrough
	default:
		l.charged += more
		return true
	}
}

func (l *link) Congested() bool { return l.conn.Backlog() > congestedBytes }

func (l *link) Close() {
	if !l.closing.Swap(true) {
		l.worker.dirty = append(l.worker.dirty, l)
	}
}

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
	l := &link{server: s, worker: s.workers[0], conn: caller.Conn, caller: caller}
	l.state = owner.NewLink(l)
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
	if l.dealer != nil {
		l.dealer.disconnect()
	}
	l.worker.with(func(o *owner.Owner, _ clock.Time) { o.Disconnect(l.state) })
	s.memory.Free(l.charged)
	s.mu.Lock()
	delete(s.links, l)
	s.mu.Unlock()
}

// A refusal is an error that the client should hear of.
type refusal string

func (r refusal) Error() string { return string(r) }

var errCongested = errors.New("congested")

func (l *link) read() error {
	_ = l.conn.Stream().SetReadDeadline(time.Now().Add(helloTimeout))
	hello, err := l.conn.Read()
	if err != nil {
		return err
	}
	_ = l.conn.Stream().SetReadDeadline(time.Time{})
	if trial == "locks" {
		return l.deal(hello)
	}
	_ = l.request.UnmarshalVTUnsafe(hello) // handle says what is wrong with it
	l.worker = l.server.workers[int(l.request.Hello.GetWorker())%len(l.server.workers)]
	l.worker.newcomers.Add(1)
	err = l.handle(hello)
	if l.worker.newcomers.Add(-1); err != nil && err != errCongested {
		return err
	}
	for {
		l.caller.AwaitBacklog()
		if err := l.worker.poller.Each(l.conn, l.giveWayAndHandle); err != errCongested {
			return err
		}
	}
}

// giveWayAndHandle lets new connections have the mutex first, since a client that is back after a break has little of
// its lease left. A poller that is behind would otherwise keep its thread, and be preempted mostly with the mutex held.
func (l *link) giveWayAndHandle(message []byte) error {
	if l.worker.newcomers.Load() > 0 {
		runtime.Gosched()
	}
	return l.handle(message)
}

// handle takes one message, and those that arrived with it.
func (l *link) handle(message []byte) error {
	w, request := l.worker, &l.request
	now := w.lockSoon()
	for ; w.owner.Stalled(now); now = w.lock() {
		w.unlock()
		time.Sleep(time.Millisecond)
	}
	defer w.unlock()
	l.heard.Store(int64(now))
	w.owner.NoteIdle(w.poller.Idle(now), now)
	for n, more := 1, true; more; n++ {
		*request = wire.Request{}
		if err := request.UnmarshalVTUnsafe(message); err != nil {
			return refusal("malformed request: " + err.Error())
		}
		w.owner.Receive(l.state, request, now)
		// Six bytes can ask for every route, so what is not yet charged for must go out first.
		if n == maxBatch || request.Op == wire.Op_LOOKUP {
			break
		}
		message, more = l.conn.Next()
	}
	if l.Congested() {
		return errCongested
	}
	return nil
}
