package node

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"

	"google.golang.org/grpc/credentials"

	"rowlock"
	"rowlock/internal/client/driver"
	"rowlock/internal/net/certs"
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
		host, _, _ := split(*addr)
		if err := folder.Serve(host); err != nil {
			return nil, err
		}
	}
	return folder, nil
}

// clientOptions are for the gateway's clients. They share the node's certificates, which outlast files that are no good.
func (n *node) clientOptions() (opts []rowlock.Option) {
	if n.cfg.Spin == 0 {
		opts = append(opts, rowlock.WithoutSpinning())
	}
	if n.network.certs == nil {
		return opts
	}
	return append(opts, driver.TLSOption(n.network.certs.Dialling).(rowlock.Option))
}

// goesBy reports whether a browser may call the node by a name.
func (n *node) goesBy(host string) bool {
	machine, _ := os.Hostname()
	same := func(name string) bool { return strings.EqualFold(name, host) }
	at := func(addr *string) bool {
		name, _, _ := split(*addr)
		return same(name)
	}
	configured := slices.ContainsFunc(n.cfg.Advertise.all(), at) || slices.ContainsFunc(n.cfg.HTTPNames, same)
	certified := n.network.certs != nil && n.network.certs.Leaf().VerifyHostname(host) == nil
	return same(machine) || configured || certified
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
