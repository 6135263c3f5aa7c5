package world

import (
	"slices"
	"time"
)

// Routes give a node's name as its address. With Config.Aliases it has a second one, such as a name in DNS,
// and there is a balancer, which leads each connection to any node.
const balancer = "balancer"

func (n *Node) alias() string { return n.Name + "-alias" }

// seedsFor returns the addresses of n that a new client is given.
func (w *World) seedsFor(n *Node) []string {
	if !w.Aliases {
		return []string{n.Name}
	}
	return [][]string{{n.alias()}, {n.alias(), n.Name}, {n.Name, n.alias()}, {balancer, n.alias()}}[w.Rand.IntN(4)]
}

// resolve returns the machine that a dial of addr leads to.
func (w *World) resolve(addr string) int {
	if addr == balancer {
		return w.Rand.IntN(len(w.Nodes))
	}
	return slices.IndexFunc(w.Nodes, func(n *Node) bool { return n.Name == addr || n.alias() == addr })
}

// A detour is a client's loss of the way to a node, and its return by another address.
type detour struct {
	old    *conn
	opens  time.Duration // before then every dial is lost, and from then on only those of the old address
	second *conn
	over   bool
}

func (d *detour) loses(addr string, now time.Duration) bool {
	return d != nil && !d.over && (now < d.opens || addr == d.old.addr || d.second != nil)
}

// Detour holds up all replies to c, and loses its dials. After d it can connect again, but not by the address at which it had n.
// If it finds n by another, that connection soon breaks, and the old one delivers what it had before c can make a third.
// By then n has fenced the old one, and may have reaped the client.
func (w *World) Detour(c *Client, n *Node, d time.Duration) {
	const patience = time.Second // for the client to find the other address
	i := slices.IndexFunc(w.conns, func(k *conn) bool { return k.client == c && k.node == n && !k.up.closed && !k.down.closed })
	if i < 0 || c.detour != nil && !c.detour.over {
		return
	}
	w.note(Detour, c.Host, Everyone, d+patience)
	way := &detour{old: w.conns[i], opens: w.Now + d}
	c.detour = way
	for _, k := range w.conns {
		if k.client == c {
			k.down.stalled = func() bool { return !way.over }
		}
	}
	w.After(d+patience, func() { way.over = true })
}

// connected follows each new connection of the client.
func (d *detour) connected(k *conn) {
	if d == nil || d.over || d.second != nil || k.node != d.old.node {
		return
	}
	w := k.client.world
	d.second = k
	w.After(w.Between(2*w.Latency, 4*(w.Latency+w.Jitter)), func() {
		w.Logf("#%d breaks, and #%d delivers what it had", k.number, d.old.number)
		k.up.sever(0)
		k.down.sever(0)
		w.After(w.Between(0, 4*(w.Latency+w.Jitter)), func() { d.old.down.stalled = nil })
		w.After(50*time.Millisecond, func() { d.over = true })
	})
}
