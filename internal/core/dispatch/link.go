package dispatch

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// roundEvery is the most by which a client's lease can end sooner than it would with one owner. The client looks no more often.
const roundEvery = wire.Tick

// bytesPerOwner is about what each owner keeps for a link and its client.
const bytesPerOwner = 512

// A Node is a Link's way to the owners, and theirs to its connection.
type Node interface {
	// Owner returns owner number i and the time. The Link has it to itself until it asks for another, or returns.
	Owner(i int) (*owner.Owner, clock.Time)
	// Conn returns where that owner's replies go.
	Conn(i int) owner.Conn
}

// A Link is one connection from a client. Its methods must not be called at the same time, but its owners may send whenever they run.
type Link struct {
	node   Node
	shards *Map
	links  []*owner.Link // by owner

	hello   *wire.Hello // nil until it has been accepted
	sent    int64       // the client's clock in its latest request
	renewed clock.Time  // from when the client's lease counts

	roundSent int64                   // the client's clock in the last round
	roundAt   clock.Time              // and the node's; 0 if another is due
	promise   atomic.Pointer[promise] // nil while there is one owner
}

// A promise is what all owners have promised in answer to one request.
type promise struct {
	sent int64
	owner.Promise
}

// NewLink returns a Link that has yet to be sent HELLO. mostCredit is as in owner.Link.
func NewLink(node Node, shards *Map, mostCredit int) *Link {
	l := &Link{node: node, shards: shards}
	l.links = append(l.links, owner.NewLink(&side{node.Conn(0), l, false}))
	l.links[0].MostCredit = mostCredit
	return l
}

// SetCaller sets owner.Link.Caller and Footprint. It must come before the first request.
func (l *Link) SetCaller(name string, footprint int) {
	l.links[0].Caller = name
	l.links[0].Footprint = int64(footprint + bytesPerOwner*(l.shards.InUse()-1))
}

// NoteWait is owner.Link.NoteWait. All the owners have one credit for the link.
func (l *Link) NoteWait(waited time.Duration) { l.links[0].NoteWait(waited) }

// Receive handles one request, which was read at about now.
func (l *Link) Receive(r *wire.Request, now clock.Time) {
	if l.hello == nil {
		l.greet(r, now)
		return
	}
	if len(l.links) > 1 && l.roundIsDue(r, now) {
		l.round(r, now)
	}
	first := l.ownerOf(r.Shard)
	l.deliver(first, r)
	if len(l.links) == 1 || len(r.Also) == 0 {
		return
	}
	// Each owner takes from the frame what is for its own shards.
	given := append(make([]int, 0, wire.MaxPiggybacks+1), first)
	for piggyback := range wire.Piggybacks(r.Also) {
		if to := l.ownerOf(uint32(piggyback[0])); !slices.Contains(given, to) {
			l.deliver(to, r)
			given = append(given, to)
		}
	}
}

// ownerOf returns the first owner for a shard that this link has not been told of. It drops the request, as any would.
func (l *Link) ownerOf(shard uint32) int {
	if i := l.shards.Owner(int(shard)); i < len(l.links) {
		return i
	}
	return 0
}

// greet has the first owner judge the first request, and welcome the client.
func (l *Link) greet(r *wire.Request, now clock.Time) {
	if l.shards.InUse() > 1 {
		l.promise.Store(new(promise)) // another owner may have a reason to give this client no lease
	}
	l.deliver(0, r)
	if !l.links[0].Open() {
		return
	}
	l.hello = proto.CloneOf(r.Hello) // r is borrowed
	l.hello.WantRoutes = false       // the first owner has sent them
	l.Extend()
	if len(l.links) > 1 {
		l.Receive(&wire.Request{Op: wire.Op_RENEW, Sent: r.Sent, UnheardNs: r.UnheardNs}, now)
	}
}

func (l *Link) deliver(to int, r *wire.Request) {
	o, now := l.node.Owner(to)
	l.noteRenewal(r, now)
	o.Receive(l.links[to], r, now)
}

func (l *Link) noteRenewal(r *wire.Request, now clock.Time) {
	l.sent, l.renewed = r.Sent, max(l.renewed, now.Add(-time.Duration(max(0, r.UnheardNs))))
}

func (l *Link) roundIsDue(r *wire.Request, now clock.Time) bool {
	// A promise that would not last until the next round may date from a lapse of the node's own lease, which has been renewed since.
	isSpent := l.promise.Load().Lease < roundEvery
	return r.Op == wire.Op_RENEW || isSpent || time.Duration(r.Sent-l.roundSent) >= roundEvery || now.Sub(l.roundAt) >= roundEvery
}

func (l *Link) round(r *wire.Request, began clock.Time) {
	least := &promise{sent: r.Sent}
	for i, link := range l.links {
		o, now := l.node.Owner(i)
		l.noteRenewal(r, now)
		if p := o.Renew(link, r, now); i == 0 {
			least.Promise = p
		} else {
			least.Promise = owner.Promise{Lease: min(least.Lease, p.Lease), Kept: min(least.Kept, p.Kept), Queued: min(least.Queued, p.Queued)}
		}
	}
	l.promise.Store(least)
	l.roundSent, l.roundAt = r.Sent, began
}

// Extend adds the owners that have come into use. It renews nothing, since the client may be dead.
func (l *Link) Extend() {
	for i := len(l.links); l.hello != nil && i < l.shards.InUse(); i++ {
		l.node.Owner(0)
		if !l.links[0].Open() {
			return
		}
		l.promise.CompareAndSwap(nil, new(promise)) // the first owner no longer speaks for the link alone
		link := l.links[0].Beside(&side{l.node.Conn(i), l, true})
		link.Caller = l.links[0].Caller
		l.links, l.roundAt = append(l.links, link), 0
		o, now := l.node.Owner(i)
		o.Receive(link, &wire.Request{Op: wire.Op_HELLO, Hello: l.hello, Sent: l.sent, UnheardNs: int64(now.Sub(l.renewed))}, now)
	}
}

// Disconnect is owner.Owner.Disconnect, for all of them.
func (l *Link) Disconnect() {
	for i, link := range l.links {
		o, _ := l.node.Owner(i)
		o.Disconnect(link)
	}
}

// A side is the connection as one owner sees it.
type side struct {
	owner.Conn
	link  *Link
	added bool // the client has been welcomed by another
}

// String passes on where the client is, for operators.
func (s *side) String() string {
	if conn, ok := s.Conn.(fmt.Stringer); ok {
		return conn.String()
	}
	return ""
}

func (s *side) Send(r *wire.Reply) {
	if r.Kind == wire.Kind_WELCOME && s.added {
		if len(r.Serving) == 0 {
			return
		}
		r.Kind, r.Cluster, r.OnlyChanges = wire.Kind_SERVING, nil, true
	}
	if p := s.link.promise.Load(); p != nil {
		p.stamp(r)
	}
	s.Conn.Send(r)
}

// stamp words p as the lease on r, which counts from r's own echo. The client allows for drift only on what is left, so the
// time between the two is stretched.
func (p *promise) stamp(r *wire.Reply) {
	since := max(time.Duration(r.Echo-p.sent), 0)
	since += 2 * (since - clock.Discount(since))
	owner.Promise{Lease: max(0, p.Lease-since), Kept: max(0, p.Kept-since), Queued: p.Queued}.Stamp(r)
}
