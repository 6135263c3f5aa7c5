package server

import (
	"errors"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/notify"
)

// An owner pings several times a second.
const trunkSilence = 2 * wire.CycleBound

// A relay is a node's part in the links between others. It passes their messages on unread.
//
// All its trunks are written at the same moments, and the replies are kept until all those owners have answered, or the next batch leaves.
// So the requests that a client has sent to several owners in one packet are answered in one packet too.
type relay struct {
	mu       sync.Mutex // guards its uplinks, passages and clients too
	uplinks  []*uplink
	answered []*relayClient // those with replies to write
	flushed  clock.Time
	timer    *time.Timer // nil unless the next batch is due
}

// An uplink is a relay's end of a trunk.
type uplink struct {
	conn     *transport.Conn
	ticket   uint64
	passages map[uint64]*passage
	last     uint64        // of their numbers
	every    time.Duration // how far apart its owner wants batches
	windows  windows
	frame    wire.Relayed // scratch space
	gathered int          // the requests among those in its windows that wait for the next batch
}

// A relayClient is a client's connection to a relay.
type relayClient struct {
	*link
	passages    []*passage // at most one for each uplink
	parkedBytes int
	unparked    notify.Signal
}

// A passage is one link through a relay. Each side has its own number for it.
type passage struct {
	client             *relayClient
	uplink             *uplink
	atClient, atUplink uint64
	introduced         bool // its owner has been told whose it is
}

// Relay carries the links that clients open with this ticket to the owner at the other end of conn, until that fails. Then it closes them.
func (s *Server) Relay(conn *transport.Conn, ticket uint64) {
	own := &link{conn: conn}
	if !s.join(own) {
		return
	}
	defer s.leave(own)
	r, u := &s.relay, &uplink{conn: conn, ticket: ticket, passages: map[uint64]*passage{}, windows: windows{byCaller: map[string]*window{}}}
	r.mu.Lock()
	r.uplinks = append(r.uplinks, u)
	r.mu.Unlock()
	for r.passReplies(u) == nil {
		s.unwritten.write()
	}
	r.mu.Lock()
	r.uplinks = slices.DeleteFunc(r.uplinks, func(other *uplink) bool { return other == u })
	for _, p := range u.passages {
		r.cut(p)
	}
	r.mu.Unlock()
	r.flush()
	s.unwritten.write()
}

// passReplies handles all that have come together.
func (r *relay) passReplies(u *uplink) error {
	_ = u.conn.Stream().SetReadDeadline(time.Now().Add(trunkSilence))
	frame, err := u.conn.Read()
	var answered []*relayClient
	var m wire.Relayed
	r.mu.Lock()
	for more := err == nil; more; frame, more = u.conn.Next() {
		m = wire.Relayed{}
		if err = m.UnmarshalVTUnsafe(frame); err != nil {
			break
		}
		r.passReply(u, &m)
	}
	if slices.ContainsFunc(r.uplinks, func(other *uplink) bool { return other != u && len(other.windows.inOrder) > other.gathered }) {
		r.schedule()
	} else {
		answered, r.answered = r.answered, nil
	}
	r.mu.Unlock()
	writeAll(answered)
	return err
}

func (r *relay) passReply(u *uplink, m *wire.Relayed) {
	switch p := u.passages[m.Link]; {
	case m.Handled > 0:
		u.windows.noteHandled(m.Handled, r.pass)
	case m.Link == 0:
		u.every = time.Duration(m.BatchNs)
		u.conn.Queue(m)
		r.scheduleAfter(0) // or the round trip that it measures would include a batch
	case p == nil:
	case m.Closed:
		r.cut(p)
	default:
		m.Link = p.atClient
		r.tell(p.client, m)
	}
}

func (r *relay) tell(c *relayClient, m *wire.Relayed) {
	if c.closing.Load() {
		return
	}
	if c.conn.Queue(m) {
		r.answered = append(r.answered, c)
	}
	if !c.charge(int64(2 * c.conn.Unsent())) {
		c.Close()
	}
}

// schedule sees to it that a batch follows.
func (r *relay) schedule() {
	if r.timer != nil {
		return
	}
	var every time.Duration
	for _, u := range r.uplinks {
		every = max(every, u.every)
	}
	r.scheduleAfter(r.flushed.Add(every).Sub(clock.Now()))
}

func (r *relay) scheduleAfter(wait time.Duration) {
	if r.timer != nil {
		r.timer.Stop()
	}
	r.timer = time.AfterFunc(wait, r.flush)
}

// flush writes a batch. It takes the mutex.
func (r *relay) flush() {
	var few [8]*uplink
	r.mu.Lock()
	uplinks, answered := append(few[:0], r.uplinks...), r.answered
	for _, u := range uplinks {
		u.gathered = 0
	}
	if r.timer != nil {
		r.timer.Stop()
	}
	r.flushed, r.timer, r.answered = clock.Now(), nil, nil
	r.mu.Unlock()
	for _, u := range uplinks {
		u.conn.Flush()
	}
	writeAll(answered)
}

func writeAll(clients []*relayClient) {
	for _, c := range clients {
		c.conn.Flush()
	}
}

// serve is link.read for a connection whose links are meant for other nodes.
func (r *relay) serve(l *link) error {
	c := &relayClient{link: l, unparked: notify.New()}
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for len(c.passages) > 0 {
			r.close(c.passages[0])
		}
	}()
	l.conn.RaiseLimit(wire.Envelope)
	for {
		err := l.server.poller.Each(l.conn, l.caller.Share(), func(frame []byte) error { return r.passRequests(c, frame) })
		if err != errCongested {
			if errors.Is(err, transport.ErrTooBig) {
				return errBadFrame // which is not told, since the client expects no bare Reply
			}
			return err
		}
		r.awaitRoom(c)
	}
}

var errBadFrame = errors.New("a malformed or overlong request")

// passRequests is one turn of c. A full batch leaves at once.
func (r *relay) passRequests(c *relayClient, frame []byte) (err error) {
	c.heard.Store(int64(clock.Now()))
	r.mu.Lock()
	for more := true; more; frame, more = c.conn.Next() {
		var m wire.Relayed
		if m.UnmarshalVTUnsafe(frame) != nil || len(m.Message) > wire.MaxRequest {
			err = errBadFrame
			break
		}
		if r.passRequest(c, &m); c.parkedBytes > mostParkedBytes {
			break
		}
	}
	isFull := c.parkedBytes > mostParkedBytes
	leavesNow := isFull || slices.ContainsFunc(c.passages, func(p *passage) bool { return p.uplink.conn.Queued() > congestedBytes })
	r.mu.Unlock()
	if leavesNow {
		r.flush()
	}
	if c.server.unwritten.write(); err == nil && (isFull || c.conn.Unsent() > congestedBytes) {
		return errCongested
	}
	return err
}

// awaitRoom returns once the owners have caught up with c's requests, and c with its replies.
func (r *relay) awaitRoom(c *relayClient) {
	c.caller.AwaitSent()
	for {
		r.mu.Lock()
		isFull := c.parkedBytes > mostParkedBytes
		r.mu.Unlock()
		if !isFull {
			return
		}
		<-c.unparked
	}
}

func (r *relay) passRequest(c *relayClient, m *wire.Relayed) {
	switch i := slices.IndexFunc(c.passages, func(p *passage) bool { return p.atClient == m.Link }); {
	case i < 0 && m.Ticket != 0:
		r.tell(c, &wire.Relayed{Link: m.Link, Ticket: m.Ticket, Closed: !r.open(c, m.Link, m.Ticket)})
		r.schedule()
	case i < 0: // it has crossed the news that the link is closed
	case m.Closed:
		r.close(c.passages[i])
	case c.passages[i].uplink.windows.admit(c.passages[i], m.Message):
		r.pass(c.passages[i], m.Message)
	}
}

// open reports whether there is a trunk with that ticket, on which c has no link yet.
func (r *relay) open(c *relayClient, number, ticket uint64) bool {
	i := slices.IndexFunc(r.uplinks, func(u *uplink) bool { return u.ticket == ticket })
	if i < 0 || slices.ContainsFunc(c.passages, func(p *passage) bool { return p.uplink == r.uplinks[i] }) {
		return false
	}
	u := r.uplinks[i]
	u.last++
	p := &passage{client: c, uplink: u, atClient: number, atUplink: u.last}
	u.passages[u.last], c.passages = p, append(c.passages, p)
	return true
}

// pass adds a request to the next batch. It is the relay that says who has sent it, and never the client.
func (r *relay) pass(p *passage, request []byte) {
	m := &p.uplink.frame
	if *m = (wire.Relayed{Link: p.atUplink, Message: request}); !p.introduced {
		m.Caller, m.From, p.introduced = p.client.session.Caller, p.client.String(), true
	}
	p.uplink.conn.Queue(m)
	p.uplink.gathered++
	r.schedule()
}

// close ends a link that its client has given up.
func (r *relay) close(p *passage) {
	p.uplink.windows.discard(p)
	delete(p.uplink.passages, p.atUplink)
	p.client.passages = slices.DeleteFunc(p.client.passages, func(other *passage) bool { return other == p })
	if p.introduced {
		p.uplink.conn.Queue(&wire.Relayed{Link: p.atUplink, Closed: true})
		r.schedule()
	}
}

// cut ends a link whose owner has closed it, or is gone.
func (r *relay) cut(p *passage) {
	r.close(p)
	r.tell(p.client, &wire.Relayed{Link: p.atClient, Closed: true})
}
