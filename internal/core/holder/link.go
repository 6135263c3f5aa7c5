package holder

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A Conn is where a link's requests go. Neither method may block or call the Holder.
type Conn interface {
	// Send must be done with the request when it returns.
	Send(*wire.Request)
	Close()
}

// A Link is the way to one address, over one connection after another.
type Link struct {
	addr       string
	conn       Conn // nil between connections
	generation uint64
	welcomed   bool
	dialFailed bool  // since the last welcome
	trouble    error // why it last failed, or why the node serves nothing

	gathered   []wire.Piggyback // see together
	credit     credit
	overloaded bool       // as the owner last said, on whichever connection
	shedUntil  clock.Time // see overload.go
	overload   error      // for those who are refused

	shards  []*shard      // those announced on this connection
	trusted clock.Time    // until when locks in them are safe
	kept    clock.Time    // until when their lock tables keep them
	leased  clock.Time    // when the client's lease on them ends
	promise time.Duration // how long the latest reply was good for
	short   bool          // and it came with less than half of that left, which the owner has yet to be told

	sent      clock.Time    // when the latest request left; each is at least a nanosecond after the last, so that echoes show progress
	renewed   clock.Time    // when the latest request left that the node has heard, or must answer
	echo      clock.Time    // when the latest left that it has heard
	advanced  clock.Time    // when that last changed
	heard     clock.Time    // when its latest reply came
	owedSince clock.Time    // 0 unless an answer is due and nothing has come
	slowness  time.Duration // how long connecting took
	nextDial  clock.Time
	broke     clock.Time // when the last connection failed that had been welcomed
	attempts  int        // since the last welcome
}

func (h *Holder) link(addr string) *Link {
	l := h.links[addr]
	if l == nil {
		h.pruneLinks()
		l = &Link{addr: addr, overload: overloadAt(addr)}
		h.links[addr] = l
		h.linkList = append(h.linkList, l)
	}
	return l
}

func (l *Link) silent(now clock.Time) bool {
	return l.owedSince != 0 && now.Sub(l.owedSince) > silentAfter+l.slowness
}

// echoed takes a reply for a sign of life only if it shows that requests get through. A node that sends blocking notices may be
// hearing nothing, and after a silence the way back can recover, with old replies, well before the way there.
func (l *Link) echoed(echo, now clock.Time) {
	old := l.silent(now) && now.Sub(echo) > silentAfter+l.slowness
	if !old && (echo > l.echo || echo >= l.owedSince) {
		l.owedSince = 0
	}
	// A node with several owners may answer a later request first.
	l.heard = now
	if echo > l.echo {
		l.echo, l.advanced = echo, now
	}
}

// needsDial is also true of a link that has been silent for long. It keeps its connection until a new one has proved better.
// A node that is working through old requests, as after a stall, is left to get on with that.
func (l *Link) needsDial(now clock.Time) bool {
	return l.conn == nil || l.silent(now) && now.Sub(l.owedSince) > dialAfter && now.Sub(l.advanced) > wire.LongAfter
}

const (
	// A silent node is dialled when an answer has been due for so long. A connection costs it far more than a call,
	// so hundreds of clients that took a slow one for silent would keep it too busy ever to answer.
	dialAfter = 2 * silentAfter
	// When a connection has been broken for this long, a dial that fails is repeated almost at once.
	lastChance = 750 * time.Millisecond
)

func (h *Holder) dial(l *Link) {
	if h.now < l.nextDial || !l.needsDial(h.now) {
		return
	}
	// Quick while a lease can still be saved, then easy on a node that is down.
	pause := 4 * TickEvery
	l.attempts++
	if l.attempts > 20 {
		pause = renewEvery
	}
	l.nextDial = h.now.Add(pause)
	h.env.Dial(l.addr)
}

// Connected offers a connection that took so long to make. It returns the Link to pass to Receive with
// what arrives on it, or nil if the caller should close it.
func (h *Holder) Connected(addr string, conn Conn, took time.Duration, now clock.Time) *Link {
	h.now = now
	l := h.link(addr)
	if !l.needsDial(now) {
		return nil
	}
	h.hangup(l)
	// A dial that sat out the node's pause says nothing about the distance.
	l.conn, l.slowness = conn, min(took, silentAfter)
	h.generation++
	l.generation = h.generation
	r := h.newRequest(wire.Op_HELLO)
	r.Hello = &wire.Hello{Token: h.config.Token, Generation: h.generation, LeaseNs: int64(h.config.Lease), WantRoutes: len(h.shards) == 0}
	h.send(l, r)
	return l
}

// DialFailed reports an attempt that came to nothing.
func (h *Holder) DialFailed(addr string, err error) {
	l := h.link(addr)
	if !l.welcomed {
		l.trouble, l.dialFailed = err, true
	}
	// Dials that fail do not pile up as slow ones do, and a busy owner may need all that is left of the lease to answer.
	if down := h.now.Sub(l.broke); l.conn == nil && lastChance < down && down < DefaultLease {
		l.nextDial = min(l.nextDial, h.now.Add(2*TickEvery))
	}
}

// Unreachable says why no node has answered, and whether every one has been tried.
func (h *Holder) Unreachable() (all bool, why error) {
	var reasons []error
	for _, l := range h.linkList {
		if l.trouble != nil {
			reasons = append(reasons, fmt.Errorf("%s: %w", l.addr, l.trouble))
		}
	}
	return len(reasons) == len(h.linkList), errors.Join(reasons[:min(len(reasons), 3)]...)
}

// Disconnected reports that conn has failed.
func (h *Holder) Disconnected(l *Link, conn Conn, err error, now clock.Time) {
	h.now = now
	if l.conn == conn {
		h.drop(l, err)
	}
}

func (h *Holder) drop(l *Link, why error) {
	l.trouble = why
	if l.welcomed {
		l.broke = h.now
	}
	needed := slices.ContainsFunc(l.shards, (*shard).inUse)
	h.hangup(l)
	if needed {
		h.dial(l)
	}
}

func (h *Holder) hangup(l *Link) {
	if l.conn == nil {
		return
	}
	for len(l.shards) > 0 {
		h.unbind(l.shards[len(l.shards)-1])
	}
	l.conn.Close()
	l.credit = credit{}
	l.conn, l.welcomed, l.trusted, l.kept, l.leased, l.owedSince = nil, false, 0, 0, 0, 0
}

// newRequest returns scratch space that is valid until the next call.
func (h *Holder) newRequest(op wire.Op) *wire.Request {
	h.out = wire.Request{Op: op}
	return &h.out
}

func (h *Holder) send(l *Link, r *wire.Request) {
	l.sent = max(h.now, l.sent+1)
	r.Sent = int64(l.sent)
	if unheard := l.unheard(h.now); unheard > TickEvery {
		r.UnheardNs = int64(unheard)
	}
	if r.SpendsCredit() {
		l.credit.spend(r)
	}
	r.ShortLease, l.short = l.short, false
	switch r.Op {
	case wire.Op_HELLO, wire.Op_RENEW, wire.Op_LOOKUP, wire.Op_RELEASE, wire.Op_CHECK:
		if l.owedSince == 0 {
			l.owedSince = h.now
		}
	}
	l.conn.Send(r)
	r.Keys = nil // or the scratch request would keep a huge call's keys alive
}

// unheard is taken off the lease. An overloaded owner reads each link in turn, and the wait for that would then count twice.
// So it is given as long as passes anyway before an idle link can tell that it is deaf.
func (l *Link) unheard(now clock.Time) time.Duration {
	switch {
	case l.owedSince == 0:
		return 0
	case l.overloaded:
		return now.Sub(max(l.owedSince, l.heard.Add(renewEvery)))
	}
	return now.Sub(max(l.owedSince, l.heard))
}

// renewAfter leaves time for a renewal to be late before anyone is in doubt, also when the owner's own lease is short.
// While an answer is owed, more renewals would only queue behind it.
func (l *Link) renewAfter() time.Duration {
	if l.promise == 0 || l.owedSince != 0 {
		return renewEvery - TickEvery
	}
	return min(max(l.promise/4, 2*TickEvery), renewEvery-TickEvery)
}

// notePromise has the owner told if its lease is too short for this link's round trips. Only a reply that was asked for shows that.
func (h *Holder) notePromise(l *Link, r *wire.Reply, began clock.Time) {
	l.promise = time.Duration(r.LeaseNs)
	if l.promise >= min(h.config.Lease, DefaultLease) {
		l.promise = 0 // it is the client's own lease, or no shorter than those for which renewEvery is meant
	}
	asked := r.Kind == wire.Kind_RENEWED || r.Kind == wire.Kind_ANSWER
	if asked && l.promise > 0 && h.now.Sub(began) > l.promise/2 {
		l.short = true
	}
}

// renew sends nothing on a link whose replies keep the lease fresh by themselves.
func (h *Holder) renew(l *Link) {
	if h.now.Sub(l.renewed) >= l.renewAfter() {
		l.renewed = h.now
		h.send(l, h.newRequest(wire.Op_RENEW))
	}
}

// Receive handles one reply from conn.
func (h *Holder) Receive(l *Link, conn Conn, r *wire.Reply, now clock.Time) {
	h.now = now
	if l.conn != conn {
		return
	}
	switch {
	case r.Kind == wire.Kind_REFUSED:
		h.drop(l, errors.New(r.Text))
		return
	case !l.welcomed:
		if err := h.welcome(r); err != nil {
			h.drop(l, err)
			return
		}
		l.welcomed, l.attempts, l.dialFailed = true, 0, false
	}
	l.credit.receive(r, now)
	l.overloaded = r.Overloaded
	l.echoed(clock.Time(r.Echo), now)
	if l.silent(now) {
		h.renew(l) // even if it is idle, or it would stay under suspicion
	}
	if r.Kind == wire.Kind_WELCOME || r.Kind == wire.Kind_SERVING {
		// Before the lease is read: it does not cover the shards that have just left.
		h.unbindLeavers(l, r)
	}
	h.extendTrust(l, r)
	h.receivePiggybacks(l, r)
	switch r.Kind {
	case wire.Kind_WELCOME, wire.Kind_SERVING:
		l.trouble = nil
		if r.Text != "" {
			l.trouble = errors.New(r.Text)
		}
		h.bindAll(l, r.Serving)
		h.route(r.Routes)
	case wire.Kind_ROUTES:
		h.route(r.Routes)
	case wire.Kind_GONE:
		h.gone(r)
	case wire.Kind_ROOT_GONE:
		h.rootGone(deadlock.RootOf(r.Obstacle.GetRoot()))
	case wire.Kind_KILL:
		h.killed(l, r)
	default:
		if t := h.txns[r.Txn]; t != nil {
			h.receiveFor(t, l, r)
		}
	}
	h.spendCredit(l)
}

func (h *Holder) receiveFor(t *Txn, l *Link, r *wire.Reply) {
	switch r.Kind {
	case wire.Kind_ANSWER:
		h.answer(t, l, r)
	case wire.Kind_BLOCKING:
		h.enforceIdleLimit(t, time.Duration(r.IdleLimitNs))
		h.tellKept(t)
		h.notified(t, r.Fresh)
	case wire.Kind_CONTESTED:
		h.contested(t, r)
	case wire.Kind_QUEUED:
		h.queued(t, r)
	case wire.Kind_BLOCKED_BY:
		t.blockedBy(r)
	case wire.Kind_WANTED:
		h.wantedBy(t, r)
	case wire.Kind_PROBED:
		h.tellKept(t)
		h.relayProbe(t, r.Probe)
	}
}

// killed ends a transaction and says so, since the owner stops the lease of a client that may not know.
func (h *Holder) killed(l *Link, r *wire.Reply) {
	if t := h.txns[r.Txn]; t != nil {
		h.abort(t, errors.New(r.Text))
	}
	known := h.newRequest(wire.Op_RENEW)
	known.Txn = r.Txn
	h.send(l, known)
}

func (h *Holder) welcome(r *wire.Reply) error {
	shards := int(r.Cluster.GetShards())
	switch {
	case r.Kind != wire.Kind_WELCOME || shards < 1 || shards > keyspace.MaxShards:
		return errors.New("the node's welcome makes no sense")
	case h.config.Cluster != "" && !strings.HasPrefix(r.Cluster.Id, h.config.Cluster+"/"):
		return fmt.Errorf("the node belongs to the cluster %s, and the client is for %q", r.Cluster.Id, h.config.Cluster)
	case len(h.shards) == 0:
		h.join(r.Cluster.Id, shards)
	case slices.Contains(r.Cluster.Former, h.cluster) && shards == len(h.shards):
		// Its epochs are higher, so this is a failover of every shard. Nodes that still have the old id count as another cluster from now on.
		h.cluster = r.Cluster.Id
		for _, l := range h.linkList {
			if l.welcomed {
				h.drop(l, errors.New("the cluster has been recovered under a new id"))
			}
		}
	case r.Cluster.Id != h.cluster || shards != len(h.shards):
		return errors.New("the node belongs to another cluster")
	}
	return nil
}

// extendTrust counts the lease from when the request that it answers was sent, or had certainly not yet been read.
func (h *Holder) extendTrust(l *Link, r *wire.Reply) {
	lapsed := h.now >= l.trusted
	if lapsed {
		// A renewal that comes too late cannot vouch for the time in between.
		for _, s := range l.shards {
			h.checkTrust(s)
		}
	}
	l.renewed = max(l.renewed, min(clock.Time(r.Echo), h.now))
	began := min(clock.Time(r.Echo+r.QueuedNs), h.now)
	l.trusted = max(l.trusted, began.Add(clock.Discount(time.Duration(r.LeaseNs))))
	if r.LeaseNs > 0 {
		h.notePromise(l, r, began)
		l.leased = max(l.leased, began.Add(clock.Discount(h.config.Lease)))
		l.kept = max(l.kept, l.trusted, began.Add(clock.Discount(time.Duration(r.KeptMs)*time.Millisecond)))
	}
	for i := 0; lapsed && i < len(l.shards); i++ {
		h.resumeTrust(l.shards[i])
	}
}

// lookup asks one node where the given shards are. Nodes take turns, since any one of them may be behind.
func (h *Holder) lookup(shards []uint32) {
	if h.now < h.nextLookup {
		return
	}
	h.nextLookup = h.now.Add(2 * TickEvery)
	for range h.linkList {
		h.turn = (h.turn + 1) % len(h.linkList)
		if l := h.linkList[h.turn]; l.welcomed && l.trouble == nil && !l.silent(h.now) {
			r := h.newRequest(wire.Op_LOOKUP)
			r.Shards = shards
			h.send(l, r)
			return
		}
	}
	h.turn = (h.turn + 1) % len(h.linkList)
	h.dial(h.linkList[h.turn])
}
