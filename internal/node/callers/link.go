package callers

import (
	"net"
	"slices"
	"time"

	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

// A Link is the connection of a Go client.
type Link struct {
	*transport.Conn
	Name      string // of its caller
	Footprint int    // about how much memory it takes while it is idle
	Hello     []byte // its first message, which is valid until the next is read
	account   *account
}

// serveLink charges a link as a stranger until its first message has come. Only that says which client's lock memory pays for it.
func (f *Frontend) serveLink(name string, s *stranger, stream net.Conn) {
	conn, err := s.socket.Link(stream)
	if err != nil {
		s.turnAway(badHandshake)
		return
	}
	defer conn.Free()
	l := &Link{Conn: conn, Name: name, Footprint: transport.Footprint(f.config.Certs != nil)}
	l.Hello, err = s.readHello(conn)
	if err != nil {
		s.giveUp(err)
		return
	}
	s.admit()
	l.account = f.links.open(name, conn.Stream().RemoteAddr(), int64(l.Footprint), func(bool) { conn.Close() })
	defer l.account.closeLink()
	var first wire.Request
	_ = first.UnmarshalVT(l.Hello) // it is for the server to judge
	if token := first.Hello.GetToken(); len(token) == wire.TokenLen {
		f.links.mu.Lock()
		l.account.token, l.account.generation = [wire.TokenLen]byte(token), first.Hello.Generation
		f.links.mu.Unlock()
	}
	if err := l.account.reserveLink(); err != nil {
		l.Refuse(err.Error())
		return
	}
	f.config.Link(l)
}

// keepRoomFor outlasts any break that must cost no lock.
const keepRoomFor = 2 * time.Second

// closeLink closes a link's account. If the link was in use, its room is kept for its caller's next: the connections of a whole
// fleet can break together, and another caller could take all their room before they are back.
func (a *account) closeLink() {
	p, c := a.pool, a.caller
	p.mu.Lock()
	defer p.mu.Unlock()
	if unusedFor := p.unused[a]; unusedFor != nil && unusedFor() <= 0 {
		room := &Charge{account: a}
		room.set(a.own.bytes, links)
		c.keptRoom = append(c.keptRoom, room)
		time.AfterFunc(keepRoomFor, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			if i := slices.Index(c.keptRoom, room); i >= 0 {
				c.giveUpKeptRoom(i)
				p.forget(c)
			}
		})
	}
	a.closeLocked("")
}

// reserveLink takes room that its caller has already, if there is any for it. It cannot gain room in that way.
func (a *account) reserveLink() error {
	if !a.inherit() {
		if err := a.own.reserve(links); err != nil {
			return err
		}
	}
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	if latest := a.caller.links[a.token]; a.hangUp != nil && a.generation > 0 && (latest == nil || latest.generation < a.generation) {
		a.caller.links[a.token] = a
	}
	return nil
}

// inherit takes the room of the client's earlier link, which may have died without a word, or else of one that has broken.
func (a *account) inherit() bool {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	switch earlier := a.caller.links[a.token]; {
	case a.hangUp == nil:
		return false
	case earlier != nil && earlier.generation < a.generation:
		earlier.hangUp(false)
		earlier.closeLocked("")
	case len(a.caller.keptRoom) > 0:
		a.caller.giveUpKeptRoom(0)
	default:
		return false
	}
	a.waiting++
	a.own.set(a.own.bytes, links)
	return true
}

func (c *caller) giveUpKeptRoom(i int) {
	c.keptRoom[i].set(0, revocable)
	c.keptRoom = slices.Delete(c.keptRoom, i, i+1)
}

// Refuse tells the client why the link is about to be closed.
func (l *Link) Refuse(why string) {
	l.Queue(&wire.Reply{Kind: wire.Kind_REFUSED, Text: why})
	l.Flush()
}

// WhenUnused lets the link be closed to make room for another, while howLong returns more than 0. That must not block.
func (l *Link) WhenUnused(howLong func() time.Duration) {
	p := l.account.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.account.hangUp != nil {
		p.unused[l.account] = howLong
	}
}

// AwaitSent blocks until the client has read all its replies. If it takes too long, the link is closed.
func (l *Link) AwaitSent() {
	defer time.AfterFunc(patience, func() { l.account.close(unread) }).Stop()
	l.Conn.AwaitSent()
}

// Share returns the caller's part of the poller's time, which all its links have between them.
func (l *Link) Share() *transport.Share { return &l.account.caller.share }

// NoteSlowed tells the operator that the link sends more than the node has time for.
func (l *Link) NoteSlowed() { l.account.pool.offenders.note(l.account, slowed) }
