package server

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/certs"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

const (
	// A trunk's turn is that of dozens of links, whose replies are to share one packet.
	longestTrunkTurn = 5 * longestTurn
	// LongestBatch is how far apart a relay's writes can be. Eight trunks then leave the smallest machine half idle.
	LongestBatch = 4 * time.Millisecond
	// On a quick network, an owner that has time to spare again thus loses only a fraction of a millisecond.
	roundTripsPerBatch = 4
)

// A Trunk is an owner's end of its connection to a relay.
type Trunk struct {
	server *Server
	conn   *transport.Conn
	addr   string
	ticket uint64
	rank   uint64 // see choose
	inTurn atomic.Bool
	heard  atomic.Int64 // a clock.Time
	count  atomic.Int64 // of its links
	every  atomic.Int64 // how far apart batches are to be

	// These belong to whoever has the turn.
	links   map[uint64]*relayedLink
	request wire.Request
}

// NewTrunk is for a connection to the relay at addr, whose [Server.Relay] has the same ticket.
func (s *Server) NewTrunk(conn *transport.Conn, addr string, ticket uint64) *Trunk {
	t := &Trunk{server: s, conn: conn, addr: addr, ticket: ticket, rank: rankOf(addr), links: map[uint64]*relayedLink{}}
	t.every.Store(int64(LongestBatch))
	return t
}

// Serve returns once the connection has ended. To each of its links that is an ordinary break.
func (t *Trunk) Serve() {
	defer t.conn.Free()
	s, own := t.server, &link{conn: t.conn}
	if !s.join(own) {
		return
	}
	defer s.leave(own)
	t.Ping()
	_ = s.poller.Each(t.conn, new(transport.Share), t.takeTurn)
	for _, l := range t.links {
		s.owner.Disconnect(l.session)
	}
	s.unwritten.write()
}

// Ping asks the relay for a sign of life.
func (t *Trunk) Ping() {
	t.conn.Queue(&wire.Relayed{Sent: int64(clock.Now()), BatchNs: min(t.every.Load(), int64(LongestBatch))})
	t.conn.Flush()
}

// Heard returns when the relay last sent anything, or 0 if it has yet to.
func (t *Trunk) Heard() clock.Time { return clock.Time(t.heard.Load()) }

// Links returns how many it carries.
func (t *Trunk) Links() int { return int(t.count.Load()) }

func (t *Trunk) takeTurn(frame []byte) (err error) {
	defer endOnPanic()
	s, handled, taken := t.server, 0, uint64(0)
	began := s.beginTurn()
	t.heard.Store(int64(began))
	t.inTurn.Store(true)
	for more := true; more; frame, more = t.conn.Next() {
		var m wire.Relayed
		if err = m.UnmarshalVTUnsafe(frame); err != nil {
			break
		}
		if t.handle(&m, began) {
			handled++
		}
		if m.Link != 0 && !m.Closed { // one that is dropped has had a place in its caller's window too
			taken++
		}
		if clock.Now().Sub(began) > longestTrunkTurn {
			break
		}
	}
	if taken > 0 {
		t.conn.Queue(&wire.Relayed{Handled: taken})
	}
	t.inTurn.Store(false)
	t.count.Store(int64(len(t.links)))
	s.unwritten.write()
	t.Flush()
	s.timing.note(clock.Now().Sub(began), handled)
	return err
}

// handle reports whether m had a request.
func (t *Trunk) handle(m *wire.Relayed, now clock.Time) bool {
	o, l := t.server.owner, t.links[m.Link]
	if l == nil && m.From != "" {
		l = &relayedLink{trunk: t, from: strings.Clone(m.From)}
		l.frame.Link, l.session, t.links[m.Link] = m.Link, owner.NewSession(l), l
		l.session.Caller, l.session.Footprint, l.session.Relayed = strings.Clone(m.Caller), int64(transport.Footprint(false)), true
		l.session.Unprivileged = certs.NamesClient(m.Caller)
	}
	switch {
	case m.Link == 0:
		t.every.Store((3*t.every.Load() + roundTripsPerBatch*(int64(now)-m.Sent)) / 4)
		t.passOnStrays()
		return false
	case l == nil:
		return false
	case m.Closed || t.request.Decode(m.Message) != nil:
		o.Disconnect(l.session)
		delete(t.links, m.Link)
		return false
	}
	if l.client == 0 {
		l.client = wire.ClientID(t.request.Hello.GetToken())
	}
	l.session.NoteWait(queuedFor(t.conn.Waited(now), t.conn.Busy(now)))
	o.Receive(l.session, &t.request, now)
	return true
}

// Flush writes what is queued. It gives up a relay that reads none of it.
func (t *Trunk) Flush() {
	if t.conn.Flush(); t.conn.Unsent() > 2*wire.MaxReply {
		t.conn.Close()
	}
}

// A relayedLink is the owner.Conn of a client behind a relay.
type relayedLink struct {
	trunk   *Trunk
	from    string
	client  uint64 // its id
	session *owner.Session
	frame   wire.Relayed // its space is used again
}

func (l *relayedLink) Send(r *wire.Reply) {
	size := r.SizeVT()
	b := slices.Grow(l.frame.Message, size)[:size]
	_, _ = r.MarshalToSizedBufferVT(b) // generated code fails only for a wrong size
	l.queue(b)
}

func (l *relayedLink) SendBriefs(stamp *wire.Reply, answers []wire.Brief) {
	for i := range answers {
		l.queue(answers[i].Append(l.frame.Message, stamp))
	}
}

func (l *relayedLink) Close() {
	l.frame.Closed = true
	l.queue(nil)
}

func (l *relayedLink) queue(reply []byte) {
	t := l.trunk
	if l.frame.Message = reply; t.conn.Queue(&l.frame) && !t.inTurn.Load() {
		t.server.unwritten.add(t)
	}
	if l.frame.Message = reply[:0]; cap(reply) > wire.MaxRequest {
		l.frame.Message = nil
	}
}

func (l *relayedLink) String() string { return l.from }

// Crowded is owner.Owner.Crowded.
func (s *Server) Crowded() bool { return s.owner.Crowded(clock.Now()) }

// Lateness is owner.Owner.Lateness.
func (s *Server) Lateness() time.Duration { return s.owner.Lateness(clock.Now()) }

// Requests returns how many the node has handled.
func (s *Server) Requests() (n int64) {
	for i := range s.timing {
		n += s.timing[i].Load()
	}
	return n
}
