package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"

	"rowlock/internal/net/wire"
)

// Protocol is the name that a link goes by in a TLS handshake.
const Protocol = "rowlock"

// Each side opens with the magic, and the newest and the oldest version that it speaks. That must never change.
// No HTTP request starts with the magic's first byte.
const magic = "\x00rowlock"

var greeting = append([]byte(magic), wire.Version, wire.OldestVersion)

var (
	// ErrTooBig is returned by Read for a message over the limit.
	ErrTooBig = errors.New("message too big")
	// ErrIncompatible is returned when the peer speaks another protocol, or no version of this one that is spoken here.
	ErrIncompatible = errors.New("incompatible peer")
)

// Client opens a link over c, with TLS unless config is nil. When it succeeds the node's process is alive;
// the node has not yet been told who is calling. It closes c if it fails.
func Client(ctx context.Context, c net.Conn, config *tls.Config) (*Conn, error) {
	return open(ctx, c, config, Protocol, func(net.Conn) error { return nil })
}

// Upgrade is Client for a connection that begins as HTTP/1. ask returns once the node has agreed to switch.
func Upgrade(ctx context.Context, c net.Conn, config *tls.Config, ask func(net.Conn) error) (*Conn, error) {
	return open(ctx, c, config, "http/1.1", ask)
}

func open(ctx context.Context, c net.Conn, config *tls.Config, protocol string, ask func(net.Conn) error) (*Conn, error) {
	s := &socket{Conn: c, dialled: true}
	stream := net.Conn(s)
	if config != nil {
		config = config.Clone()
		config.NextProtos = []string{protocol}
		stream = tls.Client(s, config)
	}
	stop := context.AfterFunc(ctx, func() { _ = c.Close() })
	var version uint8
	err := ask(stream)
	if err == nil {
		_, err = stream.Write(greeting)
	}
	if err == nil {
		version, err = readGreeting(stream)
	}
	if !stop() {
		err = fmt.Errorf("no answer: %w", ctx.Err())
	}
	if err != nil {
		_ = c.Close()
		return nil, err
	}
	return newConn(stream, s, wire.MaxReply, version), nil
}

// An Incoming is a connection that has been accepted, and may turn out to be a link. Any TLS goes on top of it.
type Incoming struct{ *socket }

// NewIncoming takes the connection just as a listener has returned it: a wrapper would hide its file from the Poller.
func NewIncoming(c net.Conn) Incoming { return Incoming{&socket{Conn: c}} }

// OpensLink reports whether a connection without TLS that begins with these bytes is meant to be a link.
func OpensLink(first []byte) bool { return len(first) > 0 && first[0] == magic[0] }

// Link answers a client's greeting. stream is the connection itself, or what has been put on top of it.
func (in Incoming) Link(stream net.Conn) (*Conn, error) { return in.LinkUpTo(stream, wire.MaxRequest) }

// LinkUpTo is Link for messages of up to limit bytes.
func (in Incoming) LinkUpTo(stream net.Conn, limit int) (*Conn, error) {
	version, err := readGreeting(stream)
	// Answer even a wrong version, so that the client can say which two met.
	if _, werr := stream.Write(greeting); err != nil || werr != nil {
		return nil, errors.Join(err, werr)
	}
	return newConn(stream, in.socket, limit, version), nil
}

// readGreeting returns the version that both sides will speak.
func readGreeting(r io.Reader) (uint8, error) {
	got := make([]byte, len(greeting))
	n, err := io.ReadAtLeast(r, got, len(magic)+1)
	if err != nil {
		return 0, fmt.Errorf("no greeting: %w", err)
	}
	if string(got[:len(magic)]) != magic {
		return 0, fmt.Errorf("%w: it does not speak rowlock's protocol, or wants TLS", ErrIncompatible)
	}
	peer := wire.Versions{Oldest: got[len(magic)], Newest: got[len(magic)]}
	if peer.Newest >= wire.OldestVersion { // otherwise there is no hope, and before version 6 no second number either
		if _, err := io.ReadFull(r, got[n:]); err != nil {
			return 0, fmt.Errorf("no greeting: %w", err)
		}
		peer.Oldest = got[len(magic)+1]
	}
	version, err := wire.Spoken.Agree(peer)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrIncompatible, err)
	}
	return version, nil
}
