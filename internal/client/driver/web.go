package driver

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
)

func (p *Pool) directory() (_ *Driver, directory holder.Directory) {
	d := (*p.inUse.Load())[0]
	d.With(func(h *holder.Holder, _ clock.Time) { directory = h.Directory() })
	return d, directory
}

// Nodes lists the seeds, and then the other nodes that have shards.
func (p *Pool) Nodes() []string {
	d, directory := p.directory()
	isSeed := func(addr string) bool { return slices.Contains(d.config.Seeds, addr) }
	return append(slices.Clone(d.config.Seeds), slices.DeleteFunc(directory.Owners(), isSeed)...)
}

// DialWeb connects to a node for some version of HTTP, as TLS names it. Each request must have the headers, or another cluster could take it.
func (p *Pool) DialWeb(ctx context.Context, addr, protocol string) (_ net.Conn, headers map[string]string, _ error) {
	d, directory := p.directory()
	conn, config, err := d.dial(ctx, addr)
	if err != nil {
		return nil, nil, err
	}
	if config != nil {
		config = config.Clone()
		config.NextProtos = []string{protocol}
		conn = abruptConn{tls.Client(conn, config)}
	}
	clusterHeader := "rowlock-follows"
	if isPinned := strings.Contains(d.config.Cluster, "/"); isPinned {
		clusterHeader = "rowlock-cluster"
	}
	return conn, map[string]string{"rowlock-version": fmt.Sprint(wire.Spoken), clusterHeader: directory.Cluster()}, nil
}

// An abruptConn closes without TLS's farewell, which can wait for seconds.
type abruptConn struct{ *tls.Conn }

func (c abruptConn) Close() error { return c.NetConn().Close() }
