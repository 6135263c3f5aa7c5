package world

import (
	"errors"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

var (
	errRefused = errors.New("connection refused")
	errTimeout = errors.New("the dial timed out")
	errBroken  = errors.New("the connection broke")
)

// A pipe is one direction of a connection. Like TCP it keeps order, and loses nothing unless it breaks.
type pipe struct {
	from, to  *Process
	packets   []packet
	held      time.Duration // nothing arrives before then
	arrived   time.Duration // when the latest packet that has been read first could be
	receive   func([]byte)
	ended     func()
	stalled   func() bool         // its reader leaves it unread
	backsOff  func(time.Duration) // unless nil, it is told how long a partition will hold the pipe up
	closed    bool
	inTurn    bool // its reader has set time aside for the first packet
	ownReader bool // it takes no turns with the clients' links, as a feed does not in a real node
	pumpOnce  func()
}

// A packet with no bytes is the end of the stream.
type packet struct {
	bytes []byte
	due   time.Duration
}

func (p *pipe) write(b []byte) {
	if p.closed {
		return
	}
	w := p.to.world
	d := w.delay(p.from.Host, p.to.Host)
	p.closed, p.packets = b == nil, append(p.packets, packet{b, w.Now + d})
	if len(p.packets) == 1 {
		p.to.After(d, p.pumpOnce)
	}
}

func (p *pipe) pump() {
	w := p.to.world
	if heals := w.blockedUntil(p.from.Host, p.to.Host); heals > w.Now {
		// TCP backs off, so a stream comes back later than its network.
		p.held = max(p.held, heals+w.Between(0, min(heals-w.Now, time.Second)))
		if p.backsOff != nil {
			p.backsOff(p.held - w.Now)
		}
	}
	if wait := max(p.held, p.packets[0].due) - w.Now; wait > 0 {
		p.to.After(wait, p.pumpOnce)
		return
	}
	if p.stalled != nil && p.stalled() {
		p.to.After(time.Millisecond, p.pumpOnce)
		return
	}
	if p.ownReader {
		p.to.work()
	} else if p.inTurn = !p.inTurn && p.to.Cost > 0; p.inTurn {
		p.to.After(p.to.work(), p.pumpOnce)
		return
	}
	b := p.packets[0].bytes
	p.arrived = max(p.arrived, p.held, p.packets[0].due)
	p.packets = p.packets[1:]
	if len(p.packets) > 0 {
		p.to.After(max(0, p.packets[0].due-w.Now), p.pumpOnce)
	}
	if b == nil {
		p.ended()
	} else {
		p.receive(b)
	}
}

// sever loses all but the first few packets under way, and ends the stream after them.
func (p *pipe) sever(keep int) {
	if keep < len(p.packets) {
		p.packets, p.closed = p.packets[:keep+1], true
		p.packets[keep].bytes = nil
	}
	p.write(nil)
}

// A conn is a connection between a client and a node.
type conn struct {
	number   int
	addr     string // that the client dialled
	client   *Client
	node     *Node
	up, down pipe
	near     *holder.Link
	far      *owner.Session
	death    *death // if it has died without a word
}

// The two ends of a conn, as a holder.Conn and an owner.Conn.
type (
	clientEnd conn
	nodeEnd   conn
)

func (c *clientEnd) Send(r *wire.Request) {
	c.client.world.observer.Requested(c.client, r)
	(*conn)(c).noteUse()
	c.up.write(must(r.MarshalVT()))
}

func (c *clientEnd) Close() {
	(*conn)(c).noteClose()
	c.up.write(nil)
}

func (c *nodeEnd) SendBriefs(stamp *wire.Reply, answers []wire.Brief) {
	wire.Expand(stamp, answers, c.Send)
}

func (c *nodeEnd) Send(r *wire.Reply) {
	c.node.world.observer.Replied(c.node, c.client, r)
	c.node.work()
	c.down.write(must(r.MarshalVT()))
}

func (c *nodeEnd) Close() { c.down.write(nil) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (w *World) connect(c *Client, addr string, n *Node, took time.Duration) {
	w.dialled++
	k := &conn{number: w.dialled, addr: addr, client: c, node: n}
	k.far = owner.NewSession((*nodeEnd)(k))
	k.far.MostCredit = c.mostCredit
	k.up = pipe{from: &c.Process, to: &n.Process, receive: k.request, pumpOnce: k.up.pump}
	k.down = pipe{from: &n.Process, to: &c.Process, receive: k.reply, pumpOnce: k.down.pump}
	k.up.stalled = func() bool { return n.Owner.Stalled(n.Clock()) }
	k.up.ended = func() {
		w.Logf("%s sees #%d end", n.Name, k.number)
		n.Owner.Disconnect(k.far)
	}
	k.down.ended = func() {
		w.Logf("%s sees #%d end", c.Name, k.number)
		c.Holder.Disconnected(k.near, (*clientEnd)(k), errBroken, c.Clock())
	}
	k.near = c.Holder.Connected(addr, (*clientEnd)(k), took, c.Clock())
	if k.near == nil {
		return
	}
	w.conns, c.reached[n] = append(w.conns, k), true
	c.detour.connected(k)
	if n.Dead {
		k.down.write(nil)
	}
}

func (k *conn) request(b []byte) {
	n := k.node
	r := &n.Request
	must(0, r.Decode(b))
	if w := n.world; w.Trace != nil {
		w.Logf("%s <- %s #%d  %s", n.Name, k.client.Name, k.number, w.showRequest(k.client, r))
	}
	if n.world.OnDelivery != nil {
		n.world.OnDelivery(r)
	}
	k.far.NoteWait(n.world.Now - k.up.arrived + n.world.Lateness)
	if r.Epoch != 0 {
		n.touch(int(r.Shard))
	}
	n.Owner.Receive(k.far, r, n.Clock())
	if !k.down.closed {
		k.client.Spoke[n] = n.world.Now
	}
	clear(b) // the owner only borrows it
	*r = wire.Request{}
}

func (k *conn) reply(b []byte) {
	c := k.client
	r := &c.Reply
	must(0, r.Decode(b))
	if w := c.world; w.Trace != nil {
		w.Logf("%s <- %s #%d  %s", c.Name, k.node.Name, k.number, w.showReply(c, r))
	}
	if c.Heard[k.node.Host] = c.world.Now; r.Stretched {
		c.Stretched = c.world.Now
	}
	c.Holder.Receive(k.near, (*clientEnd)(k), r, c.Clock())
	if r.Kind == wire.Kind_VICTIM {
		c.world.observer.ClientStepped(c) // while it can still see which verdict that was
	}
	*r = wire.Reply{}
}

// As in TCP, and in package driver.
const (
	synRetry    = time.Second
	dialTimeout = 3 * time.Second
)

// connectionCost is how many messages a node could handle in the time that it takes to accept a connection.
const connectionCost = 20

// dial takes two round trips, one for TCP and one for the handshake, which needs the node to be running.
func (w *World) dial(c *Client, addr string, machine int, began time.Duration) {
	n := w.Nodes[machine]
	trip := w.delay(c.Host, n.Host) + w.delay(n.Host, c.Host)
	switch {
	case w.Now-began >= dialTimeout:
		c.Holder.DialFailed(addr, errTimeout)
	case !w.reaches(c.Host, n.Host) || c.detour.loses(addr, w.Now):
		c.After(synRetry, func() { w.dial(c, addr, machine, began) })
	case n.Dead || w.Now < n.refusesUntil:
		c.After(trip, func() { c.Holder.DialFailed(addr, errRefused) })
	case n.Paused():
		c.After(min(n.resumes, began+dialTimeout)-w.Now, func() { w.dial(c, addr, machine, began) })
	default:
		var queued time.Duration
		for range connectionCost {
			queued = n.work()
		}
		c.After(2*trip+queued, func() { w.connect(c, addr, n, w.Now-began) })
	}
}

// Post calls f in process to, one message's time from now, or once the network lets it.
func (w *World) Post(from, to *Process, f func()) {
	wait := max(0, w.blockedUntil(from.Host, to.Host)-w.Now)
	to.After(wait+w.delay(from.Host, to.Host), f)
}
