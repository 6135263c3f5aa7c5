package server

import (
	"errors"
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

// One turn of a link bounds how long it holds a mutex, how long its replies wait to be written, and how long others wait for it.
// Size says little of what a request takes: twenty bytes can ask for a look at thousands of locks. So a turn ends by the clock,
// when it has taken some twenty times what its two system calls do.
const longestTurn = 200 * time.Microsecond

// The clock is read after the first request of a turn and then after so many. After each, it would take a thirtieth of the time.
const clockEvery = 4

// A link is a dispatch.Link on a real connection.
type link struct {
	server  *Server
	conn    *transport.Conn
	caller  *callers.Link
	closing atomic.Bool
	heard   atomic.Int64 // the clock.Time of its last request

	charging sync.Mutex
	charged  atomic.Int64 // lock memory, for the replies that its client has yet to read
	unread   owner.Unread

	// The rest belongs to whoever is between begin and end.
	mu      sync.Mutex
	state   *dispatch.Link
	request wire.Request
	now     clock.Time
	held    *worker // the one whose mutex it has, if any
	dirty   []*link // those that need a flush at the end
	leaving bool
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
	for l.held != w {
		if l.held != nil {
			l.dirty = l.held.release(l.dirty)
		}
		l.held, l.now = w, w.lockSoon(l.now)
		if w.owner.Stalled(l.now) && !l.leaving {
			l.flushAll()
			time.Sleep(time.Millisecond)
			l.now = clock.Now()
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

// charge brings the lock memory that l is charged for in line with its backlog, and reports whether that fits.
func (l *link) charge() bool {
	s := l.server
	due := int64(2 * l.conn.Unsent())
	if due == l.charged.Load() {
		return true
	}
	l.charging.Lock()
	defer l.charging.Unlock()
	if !s.shared.ChargeUnread(&l.unread, l.caller.Name, due-l.charged.Load(), s.memory) {
		return false
	}
	l.charged.Store(due)
	return true
}

func (l *link) Congested() bool { return l.conn.Unsent() > congestedBytes }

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
	l.state.SetCaller(caller.Name, caller.Footprint)
	l.heard.Store(int64(clock.Now()))
	caller.WhenUnused(l.unused)
	var err error
	s.mu.Lock()
	if s.links == nil {
		err = refusal("the node is stopping")
	} else {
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
	l.charging.Lock()
	s.shared.ChargeUnread(&l.unread, caller.Name, -l.charged.Load(), s.memory)
	l.charging.Unlock()
	s.mu.Lock()
	delete(s.links, l)
	s.mu.Unlock()
}

// A refusal is an error that the client should hear of.
type refusal string

func (r refusal) Error() string { return string(r) }

// errCongested takes a link out of the poller until its client has caught up.
var errCongested = errors.New("congested")

func (l *link) read() error {
	err := l.handle(l.caller.Hello)
	for err == nil || err == errCongested {
		l.caller.AwaitSent()
		err = l.server.poller.Each(l.conn, l.caller.Share(), l.handle)
	}
	return err
}

// handle is one turn: it takes one message, and those that arrived with it for as long as there is time.
func (l *link) handle(message []byte) error {
	l.begin()
	request, began, n := &l.request, l.now, 0
	defer func() {
		l.end()
		l.server.timing.note(clock.Now().Sub(began), n)
	}()
	defer endOnPanic()
	l.heard.Store(int64(began))
	waited := l.conn.Waited(began)
	l.state.NoteWait(waited)
	if waited > floodWait {
		l.caller.NoteSlowed()
	}
	for more := true; more; message, more = l.conn.Next() {
		*request = wire.Request{}
		if err := request.UnmarshalVTUnsafe(message); err != nil {
			return refusal("malformed request: " + err.Error())
		}
		l.state.Receive(request, l.now)
		// Six bytes can ask for every route, so what is not yet charged for must go out first.
		n++
		if request.Op == wire.Op_LOOKUP || n%clockEvery == 1 && clock.Now().Sub(began) > longestTurn {
			break
		}
	}
	if l.Congested() {
		return errCongested
	}
	return nil
}

// A link that keeps to its credit has its requests read long before this, even by a node that is starved of CPU.
const floodWait = 500 * time.Millisecond
