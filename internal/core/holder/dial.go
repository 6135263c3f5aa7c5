package holder

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

const (
	// Dials overlap, since TCP would take a second to repeat a lost SYN. They are this far apart until the lease is surely over.
	dialEvery     = 4 * TickEvery
	quickDialsFor = DefaultLease + wire.LongAfter
	// A silent node is dialled when an answer has been due for so long. A connection costs it far more than a call,
	// so hundreds of clients that took a slow one for silent would keep it too busy ever to answer.
	dialAfter = 2 * silentAfter
	// One that has said that it is overloaded is likelier to be slow. Its stretched lease leaves time to wait out the longest break.
	dialOverloadedAfter = wire.LongestBreak + wire.RenewEvery
	// When a connection has been broken for this long, a dial that fails is repeated almost at once.
	lastChance = DefaultLease / 2
)

// dialling is what a link remembers between connections.
type dialling struct {
	nextDial clock.Time
	attempts int        // since the last welcome
	broke    clock.Time // when the last connection failed that had been welcomed
	trouble  error      // why it last failed, or why the node serves nothing
}

// needsDial is also true of a link that has been silent for long. It keeps its connection until a new one has proved better.
// A node that is working through old requests, as after a stall, is left to get on with that.
func (l *Link) needsDial(now clock.Time) bool {
	if l.relayed { // the silence may be the relay's
		return l.silent(now) && !l.catchingUp(now)
	}
	patience := dialAfter
	if l.overloaded && l.leased.Sub(now) > silentAfter { // a short lease cannot spare that
		patience = dialOverloadedAfter
	}
	return l.conn == nil || l.silent(now) && now.Sub(l.owedSince) > patience && !l.catchingUp(now)
}

// catchingUp reports whether late replies keep coming. Those to requests from before the silence may be all that a break
// has left on the way back. One to a later request shows that the connection works, though a thin link has few to show.
func (l *Link) catchingUp(now clock.Time) bool {
	if l.echo.Sub(l.owedSince) > wire.Tick+l.roundTrip {
		return now.Sub(l.advanced) <= dialAfter
	}
	return now.Sub(l.advanced) <= wire.LongAfter
}

// MaySaveLease reports whether the node at addr has answered a request of the last lease. If not, there is no hurry to reach it.
func (h *Holder) MaySaveLease(addr string) bool {
	l := h.links[addr]
	return l != nil && l.echo != 0 && h.now.Sub(l.echo) < h.config.Lease
}

// reach is for a link from which news is awaited. A connection on which nothing is sent can die without a word,
// so it is renewed even if no route is open on it. That draws a reset or a silence, and then a dial.
func (h *Holder) reach(l *Link) {
	h.dial(l)
	if l.welcomed {
		h.renew(l)
	}
}

func (h *Holder) dial(l *Link) {
	if h.now < l.nextDial || !l.needsDial(h.now) {
		return
	}
	// Quick while a lease can still be saved, then easy on a node that is down.
	pause := dialEvery
	l.attempts++
	if time.Duration(l.attempts)*dialEvery > quickDialsFor {
		pause = wire.RenewEvery
	}
	l.nextDial = h.now.Add(pause)
	h.env.Dial(l.addr)
}

// Connected offers a connection that took so long to make. It returns the Link to pass to Receive with
// what arrives on it, or nil if the caller should close it.
func (h *Holder) Connected(addr string, conn Conn, took time.Duration, now clock.Time) *Link {
	h.now = now
	l := h.link(addr)
	if !l.needsDial(now) || h.isSuperseded(l) {
		return nil
	}
	l.roundTrip = max(l.roundTrip, took/2) // until the welcome shows better: connecting takes two
	// A dial that sat out the node's pause says nothing about the distance.
	h.greet(l, conn, min(took, silentAfter), false)
	return l
}

// Relayed is Connected for a connection to the relay that a RELAY on old has named. To change over is a break of no length.
func (h *Holder) Relayed(l *Link, old, conn Conn, now clock.Time) *Link {
	if h.now = now; l.conn != old {
		return nil
	}
	h.greet(l, conn, l.slowness, true)
	return l
}

func (h *Holder) greet(l *Link, conn Conn, slowness time.Duration, relayed bool) {
	h.hangup(l)
	h.generation++
	l.session = session{conn: conn, generation: h.generation, relayed: relayed, slowness: slowness, resuming: map[uint64]*route{}}
	l.stirred = 0
	m := h.message(wire.Op_HELLO)
	m.Hello = &wire.Hello{
		Token: h.config.Token, PoolToken: h.config.Pool, Generation: h.generation, LeaseNs: int64(h.config.Lease), WantRoutes: len(h.routes) == 0,
	}
	h.write(l, m)
	for _, r := range h.wanted {
		if r.link == l && r.state == severed && r.hasAsked() {
			h.resume(r) // without waiting for the welcome, since the lease is running
		}
	}
}

// isSuperseded reports whether l has broken, and nothing is wanted of it any more. Its node may have been reached by another address
// meanwhile. A new connection would then fence that one, which would be dialled again in its turn, for ever.
func (h *Holder) isSuperseded(l *Link) bool {
	return l.conn == nil && l.broke != 0 && len(h.routesOf(l)) == 0 && !h.standbyLinks()[l] && slices.ContainsFunc(h.linkList, h.knowsRoutes)
}

// DialFailed reports an attempt that came to nothing.
func (h *Holder) DialFailed(addr string, err error) {
	l := h.link(addr)
	if !l.welcomed {
		l.trouble = err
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
	h.hangup(l)
	if slices.ContainsFunc(h.routesOf(l), (*route).inUse) {
		h.dial(l)
	}
}

func (h *Holder) hangup(l *Link) {
	if l.conn == nil {
		return
	}
	h.shut(severed, h.routesOf(l)...)
	l.conn.Close()
	l.session = session{}
}

// welcome checks the first reply of a session.
func (h *Holder) welcome(l *Link, r *wire.Reply) error {
	shards := int(r.Cluster.GetShards())
	switch {
	case r.Kind != wire.Kind_WELCOME || shards < 1 || shards > keyspace.MaxShards:
		return errors.New("the node's welcome makes no sense")
	case !wire.IsCluster(r.Cluster.Id, h.config.Cluster):
		return fmt.Errorf("the node belongs to the cluster %s, and the client is for %q: correct the seeds, or WithCluster", r.Cluster.Id, h.config.Cluster)
	case len(h.routes) == 0:
		h.join(r.Cluster.Id, shards)
	case slices.Contains(r.Cluster.Former, h.cluster) && shards == len(h.routes):
		h.followRecovery(r.Cluster.Id)
	case r.Cluster.Id != h.cluster || shards != len(h.routes):
		return errors.New("the node belongs to another cluster")
	}
	l.welcomed, l.attempts = true, 0
	return nil
}

// followRecovery is a failover of every shard, since the epochs under the new id are higher.
// Nodes that still have the former id count as another cluster from now on.
func (h *Holder) followRecovery(cluster string) {
	h.cluster = cluster
	for _, l := range h.linkList {
		if l.welcomed {
			h.drop(l, errors.New("the cluster has been recovered under a new id"))
		}
	}
	for i := range h.routes {
		h.routes[i].trusted = 0 // or a fence of the former cluster could be handed out under the new id
	}
}
