package world

import (
	"slices"
	"time"

	"rowlock/internal/core/deadlock/search"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/meter"
)

// As in package feeds: how often an owner pings a searcher, how late an answer may be before the next searcher is its first,
// and after how long a silence either end gives a feed up. The pings themselves are left out, since they would be most of a run.
const pingEvery, firstPatience, feedPatience = wire.Patience, wire.Patience / 2, 5 * wire.Patience / 2

// redialAfter is how often a searcher looks for members to dial.
const redialAfter = pingEvery / 2

// A feed is the connection between a node's owner and a coordinator's searcher.
type feed struct {
	node            *Node
	coordinator     *coordinator
	near            *owner.Feed // nil until the node has accepted it, and once it has seen it end
	far             *search.Feed
	reports, orders pipe
	pinged          time.Duration // when a ping would last have got there and back
	sending         bool
}

// tendFeeds dials the members to which c has no feed, and gives up those that are silent.
func (c *coordinator) tendFeeds() {
	w := c.world
	if !slices.Contains(w.etcd.coordinators, c.Name) {
		return
	}
	c.After(redialAfter, c.tendFeeds)
	for _, in := range c.members {
		has := func(f *feed) bool { return f.coordinator == c && f.node == in.node && !f.orders.closed }
		if !slices.ContainsFunc(w.feeds, has) && c.reaches(in.node) {
			c.dial(in.node)
		}
	}
}

func (c *coordinator) reaches(n *Node) bool {
	return !c.Dead && !c.Paused() && !n.Dead && !n.Paused() && c.world.reaches(c.Host, n.Host)
}

func (c *coordinator) dial(n *Node) {
	w := c.world
	f := &feed{node: n, coordinator: c, pinged: w.Now}
	f.reports = pipe{from: &n.Process, to: &c.Process, receive: f.takeReport, ended: f.closeAtSearcher, pumpOnce: f.reports.pump}
	f.orders = pipe{from: &c.Process, to: &n.Process, receive: f.takeOrder, ended: f.closeAtOwner, ownReader: true, pumpOnce: f.orders.pump}
	f.far = c.searcher.Open(func(o *wire.Order) {
		if w.OnOrder != nil {
			w.OnOrder(n, o)
		}
		f.orders.write(append([]byte{}, must(o.MarshalVT())...))
	})
	w.feeds = append(slices.DeleteFunc(w.feeds, func(f *feed) bool { return f.near == nil && f.far == nil }), f)
	w.Post(&c.Process, &n.Process, func() {
		if !f.reports.closed {
			n.Touch()
			f.near = n.Owner.OpenFeed(f.wake, n.Clock())
			n.chooseFirst()
		}
	})
	w.After(pingEvery, f.ping)
}

// ping does what each end would make of its pings.
func (f *feed) ping() {
	w := f.node.world
	if f.coordinator.reaches(f.node) {
		f.pinged = w.Now
	}
	if w.Now-f.pinged >= feedPatience {
		f.coordinator.After(0, f.closeAtSearcher)
		f.node.After(0, f.closeAtOwner)
	} else if !f.orders.closed || !f.reports.closed {
		w.After(pingEvery, f.ping)
	}
	if n := f.node; n.bestFeed() != n.first {
		n.After(0, n.chooseFirst)
	}
}

// bestFeed returns that to the searcher with the lowest address that answers in time, or nil.
func (n *Node) bestFeed() (best *feed) {
	for _, f := range n.world.feeds {
		if f.node == n && f.near != nil && n.world.Now-f.pinged <= firstPatience && (best == nil || f.coordinator.Name < best.coordinator.Name) {
			best = f
		}
	}
	return best
}

func (n *Node) chooseFirst() {
	if best := n.bestFeed(); best != n.first {
		if n.first = best; best != nil {
			n.Touch()
			best.near.SetFirst(n.Clock())
		}
	}
}

// Searched reports whether n has a feed that works, and to whose round trips faults add no more than so much.
func (n *Node) Searched(within time.Duration) bool {
	w := n.world
	for _, f := range w.Faults {
		if f.To+f.Extra > w.Now && (f.joins(n.Host, Etcd) || f.joins(Etcd, n.Host)) {
			within -= 2 * f.Extra
		}
	}
	return within >= 0 && slices.ContainsFunc(w.feeds, func(f *feed) bool {
		return f.node == n && f.near != nil && f.far != nil && f.coordinator.reaches(n) && max(f.reports.held, f.orders.held) <= w.Now
	})
}

func (f *feed) wake() {
	if !f.sending {
		f.sending = true
		f.node.After(0, f.sendReport)
	}
}

func (f *feed) sendReport() {
	n := f.node
	if f.sending = false; f.near == nil {
		return
	}
	if r := f.near.Next(n.Clock()); r != nil {
		if n.world.OnReport != nil {
			n.world.OnReport(n, r)
		}
		n.work()
		f.reports.write(must(r.MarshalVT()))
		f.wake()
	}
}

func (f *feed) takeReport(b []byte) {
	c, r := f.coordinator, new(wire.Report)
	if must(0, r.UnmarshalVT(b)); f.far == nil {
		return
	}
	if w := c.world; w.Trace != nil {
		w.Logf("%s <- %s  %s", c.Name, f.node.Name, w.showReport(r))
	}
	meter.Exempt(func() { must(0, f.far.Receive(r, c.Clock())) })
}

func (f *feed) takeOrder(b []byte) {
	n, o := f.node, new(wire.Order)
	if must(0, o.UnmarshalVT(b)); f.near == nil {
		return
	}
	if w := n.world; w.Trace != nil {
		w.Logf("%s <- %s  %s", n.Name, f.coordinator.Name, w.showOrder(o))
	}
	n.touch(int(o.Shard))
	n.Reordering = o.Step == wire.Order_PASS
	f.near.Receive(o, n.Clock())
}

func (f *feed) closeAtSearcher() {
	if f.orders.write(nil); f.far != nil {
		meter.Exempt(f.far.Close)
		f.far = nil
	}
}

func (f *feed) closeAtOwner() {
	if f.reports.write(nil); f.near != nil {
		f.node.Touch()
		f.near.Close(f.node.Clock())
		f.near = nil
		f.node.chooseFirst()
	}
}

func (f *feed) sever() {
	random := f.node.world.Rand
	f.reports.sever(random.IntN(len(f.reports.packets) + 1))
	f.orders.sever(random.IntN(len(f.orders.packets) + 1))
}

// CutFeed breaks a connection between an owner and a searcher. Some of what is under way still arrives.
func (w *World) CutFeed() {
	if len(w.feeds) > 0 {
		f := w.feeds[w.Rand.IntN(len(w.feeds))]
		w.note(Cut, f.node.Host, Etcd, 0)
		f.sever()
	}
}

// StallFeed holds up the orders of the first searcher of n for d. The owner does not notice, so they come however late.
func (w *World) StallFeed(n *Node, d time.Duration) {
	if f := n.first; f != nil {
		w.note(Cut, n.Host, Etcd, 0)
		w.Logf("  of the orders of %s, for %v", f.coordinator.Name, d)
		f.orders.held = max(f.orders.held, w.Now+d)
	}
}

// StallFeeds is StallFeed for all searchers.
func (w *World) StallFeeds(n *Node, d time.Duration) {
	w.StallFeed(n, d)
	for _, f := range w.feeds {
		if f.node == n && n.first != nil {
			f.orders.held = max(f.orders.held, w.Now+d)
		}
	}
}

// PauseCoordinator stops one of them, with its searcher, for d.
func (w *World) PauseCoordinator(d time.Duration) {
	if c := w.etcd.coordinatorAt(w.etcd.coordinators[w.Rand.IntN(len(w.etcd.coordinators))]); c != nil {
		w.Pause(&c.Process, d)
	}
}
