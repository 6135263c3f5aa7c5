package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"rowlock/internal/cluster/coordinator"
	"rowlock/internal/net/certs"
	"rowlock/internal/node/api"
	"rowlock/internal/node/room"
)

// A network is every way in which a node listens or dials.
type network struct {
	addr, http net.Listener
	etcd, peer net.Listener // relayed to its etcd member; nil with an external etcd
	shares     room.Shares
	certs      *certs.Folder                    // nil without TLS
	peers      api.Client                       // to other nodes' Addr
	etcdDial   credentials.TransportCredentials // to etcd's client ports
}

func openNetwork(cfg Config) (_ *network, err error) {
	n := &network{shares: room.Share(cfg.MaxConnections), etcdDial: insecure.NewCredentials()}
	if n.certs, err = loadCerts(cfg); err != nil {
		return nil, err
	} else if n.certs != nil {
		n.etcdDial = freshCredentials{credentials.NewTLS(nil), n.certs}
	}
	n.peers = api.Over(&http.Transport{IdleConnTimeout: 5 * time.Second, MaxIdleConnsPerHost: movesAtOnce}, n.certs)
	listeners := []*net.Listener{&n.addr, &n.http, &n.etcd, &n.peer}
	if len(cfg.Etcd) > 0 {
		listeners = listeners[:2]
	}
	for i, l := range listeners {
		if *l, err = listen(*cfg.Listen.all()[i]); err != nil {
			n.close()
			return nil, err
		}
	}
	return n, nil
}

// listening returns the TLS of a port that speaks HTTP and the given protocols, or nil for none.
func (n *network) listening(protocols ...string) *tls.Config {
	if n.certs == nil {
		return nil
	}
	return n.certs.Listening(certs.Client, append(protocols, "h2", "http/1.1")...)
}

// web adds TLS, if any, to a listener for HTTP alone.
func (n *network) web(l net.Listener) net.Listener {
	if n.certs == nil {
		return l
	}
	return tls.NewListener(l, n.listening())
}

// relayEtcd serves etcd's two ports, unless that is external.
func (n *network) relayEtcd(k *coordinator.Keeper) {
	if n.etcd == nil {
		return
	}
	var forClients, forPeers *tls.Config
	if n.certs != nil {
		forClients, forPeers = n.certs.Listening(certs.Node, "h2"), n.certs.Listening(certs.Node)
	}
	strangers := room.New("handshakes", n.shares.Handshakes)
	go relay(n.etcd, forClients, strangers, k.DialEtcd)
	go relay(n.peer, forPeers, strangers, k.DialPeer)
}

func listen(addr string) (net.Listener, error) {
	l, err := net.Listen("tcp", addr)
	if op, ok := errors.AsType[*net.OpError](err); ok {
		return nil, fmt.Errorf("cannot listen on %s: %w", addr, op.Err)
	}
	return l, err
}

func (n *network) close() {
	for _, l := range []net.Listener{n.addr, n.http, n.etcd, n.peer} {
		if l != nil {
			l.Close()
		}
	}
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
		accepted(l, func(conn net.Conn) {
			if g.opened.Load() {
				g.late.conns <- conn
				return
			}
			// A client would wait for an answer that HTTP never gives: let it try again soon.
			g.early.conns <- unanswered{conn, time.AfterFunc(2*time.Second, func() { conn.Close() })}
		})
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
