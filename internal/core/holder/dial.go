package holder

import (
	"errors"
	"fmt"
	"slices"
	"strings"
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
	// When a connection has been broken for this long, a dial that fails is repeated almost at once.
	lastChance = DefaultLease / 2
)

// needsDial is also true of a link that has been silent for long. It keeps its connection until a new one has proved better.
// A node that is working through old requests, as after a stall, is left to get on with that.
func (l *Link) needsDial(now clock.Time) bool {
	if l.conn == nil {
		return true
	}
	longSilent := l.silent(now) && now.Sub(l.owedSince) > dialAfter
	return longSilent && !l.catchingUp(now)
}

// catchingUp reports whether late replies keep coming. Those to requests from before the silence may be all that a break
// has left on the way back. One to a later request shows that the connection works, though a thin link has few to show.
func (l *Link) catchingUp(now clock.Time) bool {
	if l.echo > l.owedSince {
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
// so it is renewed even if no shard is bound to it. That draws a reset or a silence, and then a dial.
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
	if !l.needsDial(now) || h.isSuperseded(l) {
		return nil
	}
	h.hangup(l)
	// A dial that sat out the node's pause says nothing about the distance.
	l.conn, l.slowness = conn, min(took, silentAfter)
	l.roundTrip, l.stirred = max(l.roundTrip, took/2), 0 // until the welcome shows better: connecting takes two
	h.generation++
	l.generation = h.generation
	r := h.newRequest(wire.Op_HELLO)
	r.Hello = &wire.Hello{Token: h.config.Token, Generation: h.generation, LeaseNs: int64(h.config.Lease), WantRoutes: len(h.shards) == 0, SaysItWaits: true}
	h.send(l, r)
	return l
}

// isSuperseded reports whether l has broken, and nothing is wanted of it any more. Its node may have been reached by another address
// meanwhile. A new connection would then fence that one, which would be dialled again in its turn, for ever.
func (h *Holder) isSuperseded(l *Link) bool {
	if l.conn != nil || l.broke == 0 {
		return false
	}
	for i := range h.shards {
		if h.shards[i].link == l {
			return false
		}
	}
	return slices.ContainsFunc(h.linkList, h.knowsRoutes)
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
	l.credit, l.window = credit{}, window{}
	l.conn, l.welcomed, l.trusted, l.kept, l.leased, l.owedSince = nil, false, 0, 0, 0, 0
}

func (h *Holder) welcome(r *wire.Reply) error {
	shards := int(r.Cluster.GetShards())
	switch {
	case r.Kind != wire.Kind_WELCOME || shards < 1 || shards > keyspace.MaxShards:
		return errors.New("the node's welcome makes no sense")
	case h.config.Cluster != "" && !strings.HasPrefix(r.Cluster.Id+"/", h.config.Cluster+"/"): // a name, or a whole id
		return fmt.Errorf("the node belongs to the cluster %s, and the client is for %q: correct the seeds, or WithCluster", r.Cluster.Id, h.config.Cluster)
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
