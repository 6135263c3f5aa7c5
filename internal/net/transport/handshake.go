package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"rowlock/internal/net/wire"
)

// Protocol is the name that a link goes by in a TLS handshake.
const Protocol = "rowlock"

// Each side opens with the magic and its version. No HTTP request starts with the magic's first byte.
const magic = "\x00rowlock"

// wantsTLS answers a peer that speaks without. A link's client finds that it is no greeting.
const wantsTLS = "HTTP/1.0 400 Bad Request\r\n\r\nthis node speaks TLS, and wants a certificate (--certs)\n"

var greeting = append([]byte(magic), wire.Version)

var (
	// ErrTooBig is returned by Read for a message over the limit.
	ErrTooBig = errors.New("message too big")
	// ErrIncompatible is returned when the peer speaks another protocol, or another version of this one.
	ErrIncompatible = errors.New("incompatible peer")
)

// Client opens a link over c, with TLS unless config is nil. When it succeeds the node's process is alive;
// the node has not yet been told who is calling. It closes c if it fails.
func Client(ctx context.Context, c net.Conn, config *tls.Config) (*Conn, error) {
	s := &socket{Conn: c}
	stream := net.Conn(s)
	if config != nil {
		config = config.Clone()
		config.NextProtos = []string{Protocol}
		stream = tls.Client(s, config)
	}
	stop := context.AfterFunc(ctx, func() { _ = c.Close() })
	_, err := stream.Write(greeting)
	if err == nil {
		err = readGreeting(stream)
	}
	if !stop() {
		err = fmt.Errorf("no answer: %w", ctx.Err())
	}
	if err != nil {
		_ = c.Close()
		return nil, err
	}
	return newConn(stream, s, wire.MaxReply), nil
}

// Server tells a link from any other connection, which it returns as if untouched (a *tls.Conn under TLS).
// A TLS config must list Protocol among its NextProtos. It closes c if it fails.
func Server(c net.Conn, config *tls.Config, timeout time.Duration) (link *Conn, other net.Conn, err error) {
	defer func() {
		if err != nil {
			_ = c.Close()
		}
	}()
	_ = c.SetDeadline(time.Now().Add(timeout))
	defer c.SetDeadline(time.Time{})
	s := &socket{Conn: c}
	stream := net.Conn(s)
	var opening io.Reader
	if config != nil {
		secure := tls.Server(s, config)
		if err := secure.Handshake(); err != nil {
			if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
				_, _ = io.WriteString(c, wantsTLS)
			}
			return nil, nil, err
		}
		if secure.ConnectionState().NegotiatedProtocol != Protocol {
			return nil, secure, nil
		}
		stream, opening = secure, secure
	} else {
		first := make([]byte, 1)
		if _, err := io.ReadFull(c, first); err != nil {
			return nil, nil, err
		}
		if opening = io.MultiReader(bytes.NewReader(first), c); first[0] != magic[0] {
			return nil, replayed{c, opening}, nil
		}
	}
	err = readGreeting(opening)
	// Answer even a wrong version, so that the client can say which two met.
	if _, werr := stream.Write(greeting); err != nil || werr != nil {
		return nil, nil, errors.Join(err, werr)
	}
	return newConn(stream, s, wire.MaxRequest), nil, nil
}

func readGreeting(r io.Reader) error {
	got := make([]byte, len(greeting))
	if _, err := io.ReadFull(r, got); err != nil {
		return fmt.Errorf("no greeting: %w", err)
	}
	if string(got[:len(magic)]) != magic {
		return fmt.Errorf("%w: it does not speak rowlock's protocol, or wants TLS", ErrIncompatible)
	}
	if version := got[len(magic)]; version != wire.Version {
		return fmt.Errorf("%w: it speaks version %d of the protocol, and this is version %d", ErrIncompatible, version, wire.Version)
	}
	return nil
}

// replayed gives back the byte that was read to tell the protocols apart.
type replayed struct {
	net.Conn
	r io.Reader
}

func (c replayed) Read(b []byte) (int, error) { return c.r.Read(b) }
