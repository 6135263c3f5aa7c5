package server

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/certs"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers"
)

const (
	// A client this far behind with its replies is not read from. Then it is only owed the answers to its waiting calls,
	// and its lease runs out unless it catches up.
	congestedBytes = 64 << 10
	// One turn of a link bounds how long its replies wait to be written, and how long others wait for it. Size says little of what
	// a request takes: twenty bytes can ask for a look at thousands of locks. So a turn ends by the clock, when it has taken
	// some twenty times what its two system calls do.
	longestTurn = 200 * time.Microsecond
	// The clock is read after the first request of a turn and then after every fourth, with eight thin ones counted as one.
	// After each, it would take a thirtieth of the time, and a tenth of a thin one's.
	clockEvery, fullRequest = 32, 8
	// A link that keeps to its credit has its requests read long before this, even by a node that is starved of CPU.
	floodWait = 500 * time.Millisecond
	// silence is how long a link must have been unused to lose its place. One that carries locks is renewed sooner,
	// unless its client is paused.
	silence = 2 * wire.LongestBreak
)

// A link is the owner.Conn of a real connection.
type link struct {
	server  *Server
	conn    *transport.Conn
	caller  *callers.Link
	session *owner.Session
	client  uint64 // its id
	closing atomic.Bool
	inTurn  atomic.Bool  // it will be flushed when that ends
	heard   atomic.Int64 // the clock.Time of its last request

	request wire.Request // belongs to whoever has the turn

	// These belong to Send, until the session is closed.
	charged int64 // lock memory, for the replies that its client has yet to read
	unread  owner.Unread
}

// Send implements owner.Conn.
func (l *link) Send(r *wire.Reply) {
	if !l.closing.Load() {
		l.queued(l.conn.Queue(r))
	}
}

// SendBriefs implements owner.Conn.
func (l *link) SendBriefs(stamp *wire.Reply, answers []wire.Brief) {
	if !l.closing.Load() {
		l.queued(l.conn.QueueEach(len(answers), func(b []byte, i int) []byte { return answers[i].Append(b, stamp) }))
	}
}

func (l *link) queued(first bool) {
	if first && !l.inTurn.Load() {
		l.server.unwritten.add(l)
	}
	if !l.charge(int64(2 * l.conn.Unsent())) {
		l.Close()
	}
}

// Close implements owner.Conn.
func (l *link) Close() {
	if !l.closing.Swap(true) {
		l.server.unwritten.add(l)
	}
}

// String tells an operator where a transaction's client is.
func (l *link) String() string { return l.conn.Stream().RemoteAddr().String() }

// charge sets the lock memory that l is charged for, and reports whether that fits.
func (l *link) charge(bytes int64) bool {
	if bytes != l.charged && !l.server.owner.ChargeUnread(&l.unread, l.session.Caller, bytes-l.charged) {
		return false
	}
	l.charged = bytes
	return true
}

// Flush writes what is queued, and then closes a link that is closing.
func (l *link) Flush() {
	if l.closing.Load() {
		l.conn.FlushAndClose()
	} else {
		l.conn.Flush()
	}
}

// unwritten lists the links that have been sent something outside their own turns. Whoever has called the owner writes them.
type unwritten struct {
	any   atomic.Bool
	mu    sync.Mutex
	links []flusher
}

type flusher interface{ Flush() }

func (u *unwritten) add(l flusher) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.links = append(u.links, l)
	u.any.Store(true)
}

func (u *unwritten) write() {
	if !u.any.Load() {
		return
	}
	var few [16]flusher
	u.mu.Lock()
	links := append(few[:0], u.links...)
	clear(u.links)
	u.links = u.links[:0]
	u.any.Store(false)
	u.mu.Unlock()
	for _, l := range links {
		l.Flush()
	}
}

// unused is above 0 for a link that may be closed. Its client loses nothing, and connects again when it needs to.
func (l *link) unused() time.Duration { return clock.Now().Sub(clock.Time(l.heard.Load())) - silence }

// Serve runs one link until it ends.
func (s *Server) Serve(caller *callers.Link) {
	l := &link{server: s, conn: caller.Conn, caller: caller}
	l.session = owner.NewSession(l)
	_ = l.request.Decode(caller.Hello) // read refuses what is malformed
	l.session.Caller, l.session.Footprint = callerBehind(caller.Name, l.request.Hello), int64(caller.Footprint)
	l.session.Unprivileged = certs.NamesClient(caller.Name)
	l.client = wire.ClientID(l.request.Hello.GetToken())
	l.heard.Store(int64(clock.Now()))
	caller.WhenUnused(l.unused)
	var err error = refusal("the node is stopping")
	if s.join(l) {
		defer s.leave(l)
		if l.request.Hello.GetWantsRelay() {
			err = s.relay.serve(l)
		} else {
			err = l.read()
		}
	}
	if errors.As(err, new(refusal)) || errors.Is(err, transport.ErrTooBig) {
		s.config.Log.Debug("closing a link", "from", l.conn.Stream().RemoteAddr(), "error", err)
		l.conn.Queue(&wire.Reply{Kind: wire.Kind_REFUSED, Text: err.Error()})
	}
	s.owner.Disconnect(l.session)
	l.charge(0)
	l.Flush()
	s.unwritten.write()
}

// callerBehind returns whose rations a link draws on. A node has one client for each caller of its public API,
// and if those all counted as the node, a few could leave the others nothing.
func callerBehind(name string, hello *wire.Hello) string {
	if certs.NamesNode(name) {
		return fmt.Sprintf("%s for client %x", name, wire.ClientID(hello.GetToken()))
	}
	return name
}

func (s *Server) join(l *link) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.links == nil {
		return false
	}
	s.links[l] = struct{}{}
	s.running.Add(1)
	return true
}

func (s *Server) leave(l *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.links, l)
	s.running.Done()
}

// A refusal is an error that the client should hear of.
type refusal string

func (r refusal) Error() string { return string(r) }

// errCongested takes a link out of the poller until its client has caught up.
var errCongested = errors.New("congested")

func (l *link) read() error {
	err := l.takeTurn(l.caller.Hello)
	for err == nil || err == errCongested {
		l.caller.AwaitSent()
		err = l.server.poller.Each(l.conn, l.caller.Share(), l.takeTurn)
	}
	return err
}

// beginTurn returns the time, once the owner can take requests.
func (s *Server) beginTurn() clock.Time {
	now := clock.Now()
	for ; s.owner.Stalled(now); now = clock.Now() {
		s.unwritten.write()
		time.Sleep(rest)
	}
	return now
}

// queuedFor returns the wait by which a link's credit goes. A queue that has lately been empty comes from a burst, or from a moment
// without CPU, and drains by itself. Narrower windows would leave the node idle between such moments.
func queuedFor(waited, busy time.Duration) time.Duration {
	if max(waited, busy) < wire.LongAfter {
		return min(waited, wire.Tick)
	}
	return waited
}

// takeTurn handles one message, and those that arrived with it for as long as there is time. Then it writes the replies.
func (l *link) takeTurn(message []byte) error {
	defer endOnPanic()
	s := l.server
	began := s.beginTurn()
	l.heard.Store(int64(began))
	waited := queuedFor(l.conn.Waited(began), l.conn.Busy(began))
	l.session.NoteWait(waited)
	if waited > floodWait {
		l.caller.NoteSlowed()
	}
	l.inTurn.Store(true)
	handled, err := l.handle(message, began)
	l.inTurn.Store(false)
	s.unwritten.write() // first, since a grant to another is what more calls wait for
	l.Flush()
	s.timing.note(clock.Now().Sub(began), handled)
	if err == nil && l.conn.Unsent() > congestedBytes {
		return errCongested
	}
	return err
}

func (l *link) handle(message []byte, began clock.Time) (handled int, err error) {
	request, run := &l.request, l.server.owner.BeginRun(l.session, began)
	untimed := clockEvery - fullRequest
	for more := true; more; message, more = l.conn.Next() {
		if err = request.Decode(message); err != nil {
			err = refusal("malformed request: " + err.Error())
			break
		}
		if thin := run.Receive(request); thin {
			untimed++
		} else {
			untimed += fullRequest
		}
		// Six bytes can ask for every route, so what is not yet charged for must go out first.
		handled++
		if request.Op == wire.Op_LOOKUP && l.conn.Queued() > congestedBytes/4 || untimed >= clockEvery && clock.Now().Sub(began) > longestTurn {
			break
		}
		untimed %= clockEvery
	}
	run.End() // not deferred: after a panic the mutexes are kept
	return handled, err
}
