package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/node/api"
)

// addressesLast bounds how often callers can make a node ask etcd, and is well below any lease that waits for the answer.
const addressesLast = 250 * time.Millisecond

var errNoMember = errors.New("no member of the cluster has its name")

// An addressBook finds the node to which the gateway is to pass a stream on. A caller gives only a name, so it can have no other address dialled.
type addressBook struct {
	node *node

	mu    sync.Mutex
	addrs map[string]string // by name. They stay while etcd is away.
	read  time.Time
	err   error
}

func (b *addressBook) locate(name string) (string, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.read) > addressesLast {
		b.err, b.read = b.refresh(), time.Now()
	}
	if addr, known := b.addrs[name]; known {
		return addr, nil
	}
	return "", cmp.Or(b.err, errNoMember)
}

func (b *addressBook) refresh() error {
	in := b.node.incarnation()
	if in == nil {
		return api.ErrNotJoined
	}
	ctx, cancel := context.WithTimeout(in.Context(), 2*addressesLast)
	defer cancel()
	list, err := placement.ReadMemberList(ctx, in.Store())
	if err != nil {
		return err
	}
	b.addrs = map[string]string{}
	for _, m := range list.Members {
		b.addrs[m.Name] = m.Addr
	}
	return nil
}

// dialling returns nil on a node without TLS.
func (n *node) dialling() func() *tls.Config {
	if n.network.certs == nil {
		return nil
	}
	return n.network.certs.Dialling
}
