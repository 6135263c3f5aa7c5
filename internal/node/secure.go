package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/credentials"

	"rowlock/internal/net/certs"
	"rowlock/internal/node/room"
)

// loadCerts returns nil if the node has none, and otherwise checks that others will accept them.
func loadCerts(cfg Config) (*certs.Folder, error) {
	if cfg.Certs == "" {
		return nil, nil
	}
	folder, err := certs.Load(cfg.Certs, cfg.Log)
	if err != nil {
		return nil, err
	}
	if id := certs.IdentityOf(folder.Leaf()); id.Role != certs.Node {
		return nil, fmt.Errorf("%s holds the certificate of %s, and a node needs one with the role node", cfg.Certs, id)
	}
	for _, addr := range cfg.Advertise.all() {
		if host, _, _ := split(*addr); folder.Leaf().VerifyHostname(host) != nil {
			return nil, fmt.Errorf("the certificate in %s is not for %s: issue it with --host %[2]s", cfg.Certs, host)
		}
	}
	return folder, nil
}

// goesBy reports whether a browser may call the node by a name.
func (n *node) goesBy(host string) bool {
	machine, _ := os.Hostname()
	addr, _, _ := split(n.self.Addr)
	web, _, _ := split(n.self.HTTP)
	same := func(name string) bool { return strings.EqualFold(name, host) }
	return same(machine) || same(addr) || same(web) || slices.ContainsFunc(n.cfg.HTTPNames, same) ||
		n.network.certs != nil && n.network.certs.Leaf().VerifyHostname(host) == nil
}

// freshCredentials are gRPC's own, made anew for each connection so that they follow the CA bundle.
type freshCredentials struct {
	credentials.TransportCredentials
	folder *certs.Folder
}

func (c freshCredentials) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(c.folder.Dialling()).ClientHandshake(ctx, authority, conn)
}

func (c freshCredentials) Clone() credentials.TransportCredentials { return c }

// relay stands in front of one of etcd's ports, and passes on the connections of nodes, or with no config all. etcd's own
// listeners read their CAs only once, take any number of strangers, and stop for good when files run out.
func relay(l net.Listener, config *tls.Config, strangers *room.Room, dial func() (net.Conn, error)) {
	accepted(l, func(raw net.Conn) {
		place := strangers.Wait(raw)
		go func() {
			defer raw.Close()
			outer, err := handshake(raw, config)
			if place.Leave(); err != nil {
				return
			}
			inner, err := dial()
			if err != nil {
				return
			}
			go func() {
				io.Copy(inner, outer)
				inner.Close()
			}()
			io.Copy(outer, inner)
		}()
	})
}

func handshake(raw net.Conn, config *tls.Config) (net.Conn, error) {
	if config == nil {
		return raw, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	secure := tls.Server(raw, config)
	return secure, secure.HandshakeContext(ctx)
}

// accepted calls f with each connection, until l is closed.
func accepted(l net.Listener, f func(net.Conn)) {
	for {
		switch conn, err := l.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(10 * time.Millisecond) // out of file descriptors
		default:
			f(conn)
		}
	}
}
