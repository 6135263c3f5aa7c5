package certs

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
)

// dialTurns has a token for each handshake that is using a core. A coordinator dials a thousand nodes at once,
// and if all those were runnable, its heartbeats and its leases would wait a second behind them.
var dialTurns = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// Secure shakes hands on a new connection to the node at addr. It closes that if this fails.
func (f *Folder) Secure(ctx context.Context, raw net.Conn, addr string) (net.Conn, error) {
	config, inTurns := f.Dialling(), &handshaking{Conn: raw}
	config.ServerName, _, _ = net.SplitHostPort(addr) // it has been dialled
	conn := tls.Client(inTurns, config)
	dialTurns <- struct{}{}
	err := conn.HandshakeContext(ctx)
	<-dialTurns
	if inTurns.done = true; err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

// handshaking gives up its turn while it waits for the other end. Its writes fit any socket's buffer.
type handshaking struct {
	net.Conn
	done bool
}

func (c *handshaking) Read(b []byte) (int, error) {
	if !c.done {
		<-dialTurns
		defer func() { dialTurns <- struct{}{} }()
	}
	return c.Conn.Read(b)
}
