package server

import (
	"errors"
	"math"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

// An owner pings several times a second.
const trunkSilence = 2 * wire.CycleBound

// A relay is the end of a trunk at which clients connect. It passes their messages on unread.
type relay struct {
	conn  *transport.Conn
	timer *time.Timer

	mu      sync.Mutex
	links   map[uint64]*link // nil once the trunk has ended
	last    uint64
	flushed clock.Time
	every   time.Duration // as its owner has said
	windows windows
}

// Relay carries the links whose HELLO has this ticket to the owner at the other end of conn, until that fails. Then it closes them.
func (s *Server) Relay(conn *transport.Conn, ticket uint64) {
	own := &link{conn: conn}
	if !s.join(own) {
		return
	}
	defer s.leave(own)
	r := &relay{conn: conn, links: map[uint64]*link{}, windows: windows{byCaller: map[string]*window{}}}
	r.timer = time.AfterFunc(0, r.flush)
	s.relays.Store(ticket, r)
	for r.passReplies() == nil {
		s.unwritten.write()
	}
	s.relays.Delete(ticket)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.links {
		l.conn.Close()
	}
	r.links = nil
	r.windows.noteHandled(math.MaxUint64)
}

// passReplies queues all that have come together.
func (r *relay) passReplies() error {
	_ = r.conn.Stream().SetReadDeadline(time.Now().Add(trunkSilence))
	frame, err := r.conn.Read()
	for more := err == nil; more; frame, more = r.conn.Next() {
		var m wire.Relayed
		if err := m.UnmarshalVTUnsafe(frame); err != nil {
			return err
		}
		r.passReply(&m)
	}
	return err
}

func (r *relay) passReply(m *wire.Relayed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch l := r.links[m.Link]; {
	case m.Handled > 0:
		r.windows.noteHandled(m.Handled)
	case m.Link == 0:
		r.every = time.Duration(m.BatchNs)
		r.conn.Queue(m)
		r.timer.Reset(0)
	case l == nil || l.closing.Load():
	case m.Closed:
		l.Close()
	default:
		l.queued(l.conn.QueueEach(1, func(b []byte, _ int) []byte { return append(b, m.Message...) }))
	}
}

// queue needs the mutex.
func (r *relay) queue(m *wire.Relayed) {
	if r.conn.Queue(m) {
		r.timer.Reset(r.flushed.Add(r.every).Sub(clock.Now()))
	}
}

func (r *relay) flush() {
	r.mu.Lock()
	r.flushed = clock.Now()
	r.mu.Unlock()
	r.conn.Flush()
}

var errNoTrunk = errors.New("its trunk has ended")

// relay is link.read for a link that is meant for another node.
func (l *link) relay(ticket uint64) error {
	found, ok := l.server.relays.Load(ticket)
	if !ok {
		return errNoTrunk
	}
	r := found.(*relay)
	m := &wire.Relayed{Link: r.add(l), Caller: l.session.Caller, From: l.String()}
	if m.Link == 0 {
		return errNoTrunk
	}
	defer r.remove(m.Link)
	var opened <-chan struct{}
	pass := func(request []byte) (err error) {
		opened, err = r.passRequests(l, m, request)
		return err
	}
	err := pass(l.caller.Hello)
	for err == nil || err == errCongested {
		l.caller.AwaitSent()
		if r.conn.AwaitSent(); opened != nil {
			<-opened
		}
		err = l.server.poller.Each(l.conn, l.caller.Share(), pass)
	}
	return err
}

// passRequests is one turn of l. A full batch leaves at once. No link is read while the owner is behind with its caller,
// or its client with its replies.
func (r *relay) passRequests(l *link, m *wire.Relayed, request []byte) (opened <-chan struct{}, _ error) {
	l.heard.Store(int64(clock.Now()))
	for more := true; more; request, more = l.conn.Next() {
		m.Message = request
		r.mu.Lock()
		if r.links == nil {
			r.mu.Unlock()
			return nil, errNoTrunk
		}
		r.queue(m)
		opened = r.windows.notePassed(l.session.Caller)
		r.mu.Unlock()
		if m.Caller, m.From = "", ""; opened != nil || r.conn.Queued() > congestedBytes {
			r.flush()
			break
		}
	}
	if opened != nil || max(r.conn.Unsent(), l.conn.Unsent()) > congestedBytes {
		return opened, errCongested
	}
	return nil, nil
}

// add returns 0 if the trunk has ended.
func (r *relay) add(l *link) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.links == nil {
		return 0
	}
	r.last++
	r.links[r.last] = l
	return r.last
}

func (r *relay) remove(number uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.links != nil {
		delete(r.links, number)
		r.queue(&wire.Relayed{Link: number, Closed: true})
	}
}
