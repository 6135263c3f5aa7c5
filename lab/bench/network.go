package bench

import (
	"context"
	"net"
	"os"
	"sync"
	"time"

	"rowlock/lab/proxy"
)

// A network stands between this generator's clients and the nodes, and can delay or block what passes.
// The nodes still reach each other directly.
type network struct {
	*proxy.Network
	roundTrip time.Duration

	mu     sync.Mutex
	fronts map[string]string // by the node's own address, which is also its name as a host
}

const generatorHost = "generator"

// newNetwork returns a network that adds at least roundTrip to every exchange, and at most twice that.
func newNetwork(roundTrip time.Duration) *network {
	hosts := func() map[string]int { return map[string]int{generatorHost: os.Getpid()} }
	return &network{Network: proxy.New(hosts), roundTrip: roundTrip, fronts: map[string]string{}}
}

func (n *network) dial(ctx context.Context, addr string) (net.Conn, error) {
	front, err := n.front(addr)
	if err != nil {
		return nil, err
	}
	return new(net.Dialer).DialContext(ctx, "tcp", front)
}

func (n *network) front(addr string) (_ string, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.fronts[addr] == "" {
		n.fronts[addr], err = n.Front(addr, addr)
		n.Add(bothWays(proxy.Fault{Delay: n.roundTrip / 2}, generatorHost, addr))
	}
	return n.fronts[addr], err
}

// block holds back all that passes to and from some nodes, until heal is called.
func (n *network) block(addrs ...string) (heal func()) {
	return n.Add(bothWays(proxy.Fault{Block: true}, append([]string{generatorHost}, addrs...)...))
}

func bothWays(f proxy.Fault, hosts ...string) proxy.Fault {
	f.From, f.To = hosts, hosts
	return f
}
