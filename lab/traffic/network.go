package traffic

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"rowlock"
)

// A network is the connections of one process, which can fail with no proxy in their way. Its faults are:
//
//	cut   each connection is closed, and no new one can be made
//	deaf  nothing is read
//	mute  nothing is written
type network struct {
	mu    sync.Mutex
	conns []net.Conn
	until sync.Map // from a kind of fault to its end
}

// obey begins a fault for each line, which has its kind and its length.
func (n *network) obey(lines io.Reader) {
	for {
		var kind, length string
		if _, err := fmt.Fscan(lines, &kind, &length); err != nil {
			return
		}
		d, _ := time.ParseDuration(length)
		n.mu.Lock()
		n.until.Store(kind, time.Now().Add(d))
		if kind == "cut" {
			for _, c := range n.conns {
				c.Close()
			}
			n.conns = nil
		}
		n.mu.Unlock()
	}
}

func (n *network) left(kind string) time.Duration {
	if until, ok := n.until.Load(kind); ok {
		return time.Until(until.(time.Time))
	}
	return 0
}

func (n *network) dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.left("cut") > 0 {
		return nil, errors.Join(os.ErrClosed, c.Close())
	}
	n.conns = append(n.conns, c)
	return faultyConn{c, n}, nil
}

type faultyConn struct {
	net.Conn
	*network
}

func (c faultyConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	time.Sleep(c.left("deaf"))
	return n, err
}

func (c faultyConn) Write(b []byte) (int, error) {
	time.Sleep(c.left("mute"))
	return c.Conn.Write(b)
}

// dialDuring gives a client connections only for as long as life lasts.
func (n *network) dialDuring(life context.Context) rowlock.Option {
	return rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if life.Err() != nil {
			return nil, life.Err()
		}
		conn, err := n.dial(ctx, addr)
		if err == nil {
			context.AfterFunc(life, func() { conn.Close() })
		}
		return conn, err
	})
}
