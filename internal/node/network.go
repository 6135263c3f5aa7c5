package node

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"rowlock/internal/net/certs"
	"rowlock/internal/node/access"
	"rowlock/internal/node/api"
	"rowlock/internal/node/callers"
	"rowlock/internal/node/gateway"
	"rowlock/internal/node/shards"
)

// A network is every way in which a node listens or dials.
type network struct {
	addr, http net.Listener
	etcd, peer net.Listener                     // relayed to its etcd member; nil with an external etcd
	certs      *certs.Folder                    // nil without TLS
	peers      api.Client                       // to other nodes' Addr
	etcdDial   credentials.TransportCredentials // to etcd's client ports
}

func openNetwork(cfg Config) (_ *network, err error) {
	n := &network{etcdDial: insecure.NewCredentials()}
	if n.certs, err = loadCerts(cfg); err != nil {
		return nil, err
	} else if n.certs != nil {
		n.etcdDial = freshCredentials{credentials.NewTLS(nil), n.certs}
	}
	dialer := &net.Dialer{Timeout: 5 * time.Second} // a dial outlives the request that began it
	n.peers = api.Over(&http.Transport{DialContext: dialer.DialContext, IdleConnTimeout: 5 * time.Second, MaxIdleConnsPerHost: shards.MovesAtOnce}, n.certs)
	listeners := []*net.Listener{&n.addr, &n.http, &n.etcd, &n.peer}
	if cfg.external() {
		listeners = listeners[:2]
	}
	for i, l := range listeners {
		if *l, err = cfg.chosen.listen(*cfg.Listen.all()[i]); err != nil {
			n.close()
			return nil, err
		}
	}
	return n, nil
}

// acceptCallers serves all the node's ports, until they are closed.
func (n *node) acceptCallers(routes http.Handler) {
	guard := access.Config{Secure: n.network.certs != nil, Named: n.goesBy, Log: n.log}
	n.callers = callers.New(callers.Config{
		LockMemory: n.cfg.LockMemory, Certs: n.network.certs, Log: n.log,
		Link: n.serveLink, Handler: onlyCallsRenew(gateway.RefuseUnknownMethods(access.Guard(guard, commonVersion(n.ownCluster(routes))))),
		Essential: essential, Shortcuts: gateway.Shortcuts(n.self.Name), Ready: n.ready,
	})
	go n.callers.Serve(n.network.addr)
	go n.callers.Serve(n.network.http)
	if n.network.etcd != nil {
		go n.callers.Relay(n.network.etcd, n.supervisor.DialEtcd, guard.Foreign, "h2")
		go n.callers.Relay(n.network.peer, n.supervisor.DialPeer, guard.Foreign)
	}
}

// serveLink turns clients away until the node knows its cluster, since the lock server cannot exist before that.
func (n *node) serveLink(l *callers.Link) {
	if srv := n.server.Load(); srv != nil {
		srv.Serve(l)
	} else {
		l.Refuse(api.ErrNotJoined.Error())
	}
}

// essential reports whether a request is a call of the public API, or one of another node's. Only nodes name the cluster that they mean.
func essential(r *http.Request) bool {
	mayBeNode := r.TLS == nil || certs.Peer(r.TLS).Role == certs.Node
	return gateway.Serves(r) || mayBeNode && len(r.Header.Values(api.ClusterHeader)) > 0
}

// onlyCallsRenew keeps the end of a caller's lease from waiting for a node's requests, which may last for ever and come from the same address.
func onlyCallsRenew(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !gateway.Serves(r) {
			callers.ChargeOf(r.Context()).Heard()
		}
		next.ServeHTTP(w, r)
	})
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
