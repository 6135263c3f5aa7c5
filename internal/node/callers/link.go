package callers

import (
	"net"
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
	defer l.account.close("")
	if err := l.account.own.reserve(links); err != nil {
		l.Refuse(err.Error())
		return
	}
	f.config.Link(l)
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
