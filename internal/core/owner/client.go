package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// reapGrace lets a client that has lost its lease tell its transactions before anyone else gets their locks.
// It finds that out at its next tick, which may be more than a tick late.
const reapGrace = 5 * wire.Tick / 2

// A Conn is where a link's replies go. None of its methods may block or call the Owner.
type Conn interface {
	// Send must be done with the reply when it returns.
	Send(*wire.Reply)
	// Congested reports that the peer is behind with reading, so that what can be dropped should be.
	Congested() bool
	Close()
}

// A Link is one connection from a client.
type Link struct {
	Caller     string // whose certificate it has shown
	Footprint  int64  // the lock memory that its connection takes, unless another Owner sees to that: see tally
	MostCredit int    // unless 0, it never gets more; the simulator narrows it

	conn   Conn    // nil once closed
	client *client // nil until HELLO
	closed bool
	echo   int64         // the client's clock in its latest request
	heard  clock.Time    // when that request arrived
	lease  time.Duration // what it earned
	refund time.Duration // how long it was certainly under way

	saysItWaits bool    // as in wire.Hello
	answered    reading // its latest IT_WAITS left after this

	rolls      uint32 // the number of the latest roll call when it was welcomed
	told       uint64 // how many changes of shards it has been told of
	unanswered int    // requests since the last reply
	credit     *credit
	piggybacks []wire.Piggyback // answers that wait for the next reply
	returning  int              // its watches in Owner.returning
}

// NewLink returns the Link to pass to Receive with the requests that arrive on conn.
func NewLink(conn Conn) *Link { return &Link{conn: conn, credit: new(credit)} }

// Beside returns a Link for another Owner of the same node, over the same connection as l. The two have one credit.
func (l *Link) Beside(conn Conn) *Link {
	return &Link{conn: conn, credit: l.credit, MostCredit: l.MostCredit}
}

// Open reports whether l has been welcomed, and not closed since.
func (l *Link) Open() bool { return l.client != nil && !l.closed }

// A client outlives its connections for as long as it has records here.
type client struct {
	id          uint64
	link        *Link  // nil between connections
	caller      string // of its latest link, here or where a shard of its locks came from
	callerKnown bool   // since the empty name is a name too
	generation  uint64
	lease       time.Duration
	expires     clock.Time
	earned      clock.Time // how far its requests here have renewed it; expires is later only by what a move has brought
	heard       clock.Time // when its lease was last renewed, here or where a shard of its locks came from
	missedRoll  bool       // it has not been heard since a sweep gave up waiting for it
	lateAt      clock.Time // when a sweep last waited in vain for its answer
	inquired    clock.Time // when it was first asked whether a call waits since it was last heard, or 0
	itsClock    clock.Remote
	credit      *credit // of its latest link
	tally       *tally
	untold      [changed]untoldLine  // by reason
	placeBytes  int64                // the lock memory that its places take
	records     map[uint64]*record   // by recordKey
	list        []*record            // the same, in an order that a replay repeats
	deferred    map[uint64]*deferred // likewise
}

func (o *Owner) client(id uint64) *client {
	c := o.clients[id]
	if c == nil {
		c = &client{id: id, records: map[uint64]*record{}, tally: o.takeTally(id)}
		o.clients[id] = c
		o.clientList = append(o.clientList, c)
	}
	return c
}

func (o *Owner) hello(l *Link, r *wire.Request) {
	lease := time.Duration(r.Hello.GetLeaseNs())
	if len(r.Hello.GetToken()) != wire.TokenLen || wire.CheckLease(lease) != nil {
		o.refuse(l, "HELLO has a bad token or lease")
		return
	}
	c := o.client(wire.ClientID(r.Hello.Token))
	if r.Hello.Generation <= c.generation {
		o.refuse(l, "the client has opened a newer connection")
		return
	}
	// Whatever is still under way on the old connection must not land after what comes on the new one.
	o.Disconnect(c.link)
	if !o.keepRoom(c, l, o.config.Memory) {
		o.refuse(l, "the node has no lock memory left for another connection")
		return
	}
	c.link, c.generation, c.lease, l.client = l, r.Hello.Generation, lease, c
	l.saysItWaits = r.Hello.SaysItWaits
	c.caller, c.callerKnown = l.Caller, true
	l.rolls = o.rolls
	o.renew(l, r)
	o.openCredit(l)

	reply := o.newReply(wire.Kind_WELCOME)
	reply.Cluster = &wire.Cluster{Id: o.config.Cluster, Shards: uint32(o.config.Shards), Former: o.config.Former}
	reply.Serving, l.told = o.served(), o.announcing.changes
	if o.lapsed {
		reply.Text = noLease
	}
	if r.Hello.WantRoutes {
		reply.Routes = o.lookup(nil)
	}
	o.send(l, reply)
	o.repeatKills(c)
}

// renew lets a client that cannot hear run out of lease like one that cannot speak. It may hold locks that it
// was never told of, and no probe gets through it, so nothing else would end a cycle that it is on.
func (o *Owner) renew(l *Link, r *wire.Request) {
	l.echo, l.heard, l.lease = r.Sent, o.now, l.client.lease-time.Duration(max(0, r.UnheardNs))
	l.client.earned = max(l.client.earned, o.now.Add(l.lease+reapGrace))
	l.client.expires = max(l.client.expires, l.client.earned)
	l.client.heard, l.client.missedRoll = max(l.client.heard, o.now.Add(l.lease-l.client.lease)), false
	l.client.inquired = 0
	l.refund = min(l.client.itsClock.Note(clock.Time(r.Sent), o.now), mostRefund)
}

// A client counts its lease from when it sent a request, so a queue here would come out of the time that it has for a break.
// An overloaded owner gives that back, up to what the lease has to spare beside a break and the wait for a renewal.
// Any other leaves it as slack.
//
// A lease may only be extended by time that has certainly passed, so this is read off the two clocks. The wait that credit
// follows (Link.NoteWait) would not do: it is that of the oldest request in the socket, and too long for those behind it.
const mostRefund = wire.DefaultLease - wire.LongestBreak - wire.RenewEvery

// Disconnect closes l. Its client keeps its locks and its places in queues until its lease ends.
func (o *Owner) Disconnect(l *Link) {
	if l == nil || l.closed {
		return
	}
	l.closed = true
	l.conn.Close()
	l.conn = nil // waiting calls and watches still point to l, and nobody pays for the buffers any more
	if l.client == nil {
		return
	}
	l.client.link = nil
	o.departures.add(l.client.id, l.client.heard, o.now)
	if t := l.client.tally; l.Footprint > 0 && t.records.Load() == 0 {
		o.freeRoom(t, o.config.Memory)
	}
}

func (o *Owner) refuse(l *Link, why string) {
	if l != nil && !l.closed {
		l.conn.Send(&wire.Reply{Kind: wire.Kind_REFUSED, Text: why})
		o.Disconnect(l)
	}
}

// newReply returns scratch space that is valid until the next call.
func (o *Owner) newReply(kind wire.Kind) *wire.Reply {
	o.reply = wire.Reply{Kind: kind}
	return &o.reply
}

// send adds the lease here, in the order of events. Added when the reply is written, it could make
// a grant that has since been reaped look current.
func (o *Owner) send(l *Link, r *wire.Reply) {
	if l == nil || l.closed {
		return
	}
	if l.told != o.announcing.changes {
		o.tellChanges(l)
	}
	r.Echo, l.unanswered = l.echo, 0
	o.done = wire.PackPiggybacks(o.done[:0], l.piggybacks)
	r.Done, l.piggybacks = o.done, l.piggybacks[:0]
	o.giveCredit(l, r)
	o.promise(l).Stamp(r)
	l.conn.Send(r)
}

// A Promise is the lease on a reply. wire.Reply explains its parts.
type Promise struct{ Lease, Kept, Queued time.Duration }

// Stamp puts p on r.
func (p Promise) Stamp(r *wire.Reply) {
	r.LeaseNs, r.KeptMs, r.QueuedNs = int64(p.Lease), p.Kept.Milliseconds(), 0
	if p.Lease > 0 {
		r.QueuedNs = int64(p.Queued)
	}
}

func (o *Owner) promise(l *Link) (p Promise) {
	if !o.ignoresKill(l.client) {
		p.Kept = max(0, min(l.lease, wire.MaxTrust))
	}
	p.Lease = max(0, min(p.Kept, o.leaseEnd.Sub(l.heard)))
	if l.credit.overloaded(o.now) {
		p.Queued = l.refund
	}
	return p
}

// Renew takes only the renewal from a request that another Owner of the node will answer, and returns what this one would promise.
func (o *Owner) Renew(l *Link, r *wire.Request, now clock.Time) Promise {
	if o.Stalled(now) {
		o.closeLinks()
	}
	if !l.Open() {
		return Promise{}
	}
	o.renew(l, r)
	if r.Op == wire.Op_RENEW {
		o.killKnown(l.client, r.Txn)
	}
	o.tellChanges(l)
	return o.promise(l)
}
