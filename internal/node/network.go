package node

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"rowlock/internal/api"
)

// A network is every way in which a node listens or dials.
type network struct {
	addr, http net.Listener
	peers      api.Client                       // to other nodes' Addr
	etcdDial   credentials.TransportCredentials // to etcd's client ports
	etcdListen transport.TLSInfo                // the embedded etcd's ports, and its dialling of peers
}

func openNetwork(cfg Config) (*network, error) {
	if len(cfg.Etcd) == 0 {
		// These are needed only once the node is a coordinator, which is too late to say so.
		for _, addr := range []string{cfg.Listen.Etcd, cfg.Listen.Peer} {
			l, err := listen(addr)
			if err != nil {
				return nil, err
			}
			defer l.Close()
		}
	}
	n := &network{
		peers:    api.Client{HTTP: &http.Client{Transport: &http.Transport{IdleConnTimeout: 5 * time.Second, MaxIdleConnsPerHost: movesAtOnce}}},
		etcdDial: insecure.NewCredentials(),
	}
	var err error
	if n.addr, err = listen(cfg.Listen.Addr); err != nil {
		return nil, err
	}
	if n.http, err = listen(cfg.Listen.HTTP); err != nil {
		n.addr.Close()
		return nil, err
	}
	return n, nil
}

func listen(addr string) (net.Listener, error) {
	l, err := net.Listen("tcp", addr)
	if op, ok := errors.AsType[*net.OpError](err); ok {
		return nil, fmt.Errorf("cannot listen on %s: %w", addr, op.Err)
	}
	return l, err
}

func (n *network) close() {
	n.addr.Close()
	n.http.Close()
	n.peers.HTTP.CloseIdleConnections()
}

// A gate shares the Addr port in time. Other nodes must be able to greet this one before it knows
// its cluster, and the lock server cannot exist until it does.
type gate struct {
	early, late inlet
	opened      atomic.Bool
}

type inlet struct {
	net.Listener
	conns chan net.Conn
}

func (in inlet) Accept() (net.Conn, error) {
	if conn, ok := <-in.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// newGate sends l's connections to early until opened is set, and to late from then on.
func newGate(l net.Listener) *gate {
	g := &gate{early: inlet{l, make(chan net.Conn, 64)}, late: inlet{l, make(chan net.Conn, 64)}}
	go func() {
		defer close(g.early.conns)
		defer close(g.late.conns)
		for {
			switch conn, err := l.Accept(); {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				time.Sleep(10 * time.Millisecond) // out of file descriptors
			case g.opened.Load():
				g.late.conns <- conn
			default:
				// A client would wait for an answer that HTTP never gives: let it try again soon.
				g.early.conns <- unanswered{conn, time.AfterFunc(2*time.Second, func() { conn.Close() })}
			}
		}
	}()
	return g
}

// unanswered is a connection that will be closed unless it gets an answer. One that does speaks HTTP,
// and may be in the middle of a later request when the time is up.
type unanswered struct {
	net.Conn
	closing *time.Timer
}

func (c unanswered) Write(b []byte) (int, error) {
	c.closing.Stop()
	return c.Conn.Write(b)
}
