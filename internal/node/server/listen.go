package server

import (
	"errors"
	"net"
	"sync"
	"time"

	"rowlock/internal/net/transport"
	"rowlock/internal/node/room"
)

// Serve accepts links from l in the background. Connections that speak anything else come out of rest,
// so that one address does for clients, joins and commands. Closing rest closes l.
func (s *Server) Serve(l net.Listener) (rest net.Listener) {
	others := &sieve{Listener: l, conns: make(chan net.Conn), closed: make(chan struct{})}
	s.running.Go(func() {
		select {
		case <-s.closed:
			_ = others.Close()
		case <-others.closed:
		}
	})
	s.running.Go(func() {
		for {
			c, err := l.Accept()
			switch {
			case err == nil:
				go s.sort(c, s.strangers.Wait(c), others)
			case errors.Is(err, net.ErrClosed):
				_ = others.Close()
				return
			default:
				// Out of file descriptors, most likely. The links that are open carry on.
				s.config.Log.Warn("cannot accept a connection", "error", err)
				time.Sleep(100 * time.Millisecond)
			}
		}
	})
	return others
}

func (s *Server) sort(c net.Conn, waiting *room.Place, others *sieve) {
	conn, other, err := transport.Server(c, s.config.TLS, handshakeTimeout)
	switch waiting.Leave(); {
	case err != nil:
		s.config.Log.Debug("refused a connection", "from", c.RemoteAddr(), "error", err)
	case conn != nil:
		s.serve(conn)
	default:
		select {
		case others.conns <- other:
		case <-others.closed:
			_ = other.Close()
		}
	}
}

// A sieve is a listener for the connections that are not links.
type sieve struct {
	net.Listener
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *sieve) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *sieve) Close() (err error) {
	l.once.Do(func() {
		close(l.closed)
		err = l.Listener.Close()
	})
	return err
}
