package holder

import (
	"cmp"
	"errors"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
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
	window     window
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
	prompt    clock.Time    // and the latest whose echo was less than a break old
	owedSince clock.Time    // 0 unless an answer is due and nothing has come
	slowness  time.Duration // how long connecting took
	roundTrip time.Duration // the shortest since it was last measured: see echoed
	stirred   clock.Time    // when the first reply came that was too late to end the present silence, or 0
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

// distance is how much longer an answer may take on l than from a node nearby.
func (l *Link) distance() time.Duration { return max(l.slowness, l.roundTrip) }

// way is how long a round trip is, as a reply arrives. A route that has grown slow by degrees never fell silent, and so was never
// measured. The reply itself shows it, unless it has waited at an owner that is overloaded.
// The time that connecting took does not count, since the dial may have sat out a pause.
func (l *Link) way(now clock.Time) time.Duration {
	if l.overloaded {
		return l.roundTrip
	}
	return max(l.roundTrip, now.Sub(l.echo))
}

func (l *Link) silent(now clock.Time) bool {
	return l.owedSince != 0 && now.Sub(l.owedSince) > silentAfter+l.distance()
}

// echoed takes a reply for a sign of life only if it shows that requests get through. A node that sends blocking notices may be
// hearing nothing, and after a silence the way back can recover, with old replies, well before the way there.
//
// A request that left after such old replies had begun to come was held up by no break, and by no work that was sent meanwhile.
// If it too is answered late, that is how long the way has become. The first quicker answer shortens it again.
func (l *Link) echoed(echo, now clock.Time) {
	took := now.Sub(echo)
	if took < wire.LongestBreak {
		l.prompt = now
	}
	if l.stirred != 0 && echo >= l.stirred || took < l.roundTrip {
		l.roundTrip = took
	}
	if old := l.silent(now) && took > silentAfter+l.distance(); old {
		l.stirred = cmp.Or(l.stirred, now)
	} else if echo > l.echo || echo >= l.owedSince {
		l.owedSince, l.stirred = 0, 0
	}
	// A node with several owners may answer a later request first.
	l.heard = now
	if echo > l.echo {
		l.echo, l.advanced = echo, now
	}
}

// newRequest returns scratch space that is valid until the next call.
func (h *Holder) newRequest(op wire.Op) *wire.Request {
	h.out = wire.Request{Op: op}
	return &h.out
}

// write puts r on the connection. Only window.go calls it.
func (h *Holder) write(l *Link, r *wire.Request) {
	l.sent = max(h.now, l.sent+1)
	r.Sent = int64(l.sent)
	if unheard := l.unheard(h.now); unheard > TickEvery {
		r.UnheardNs = int64(unheard)
	}
	if r.SpendsCredit() {
		l.credit.spend(r)
	}
	l.window.fill(r)
	l.credit.probeLimit = max(l.credit.probeLimit, r.ProbeCredit)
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
	if h.hangUpFenced(l, r.Serving); l.conn == nil {
		return
	}
	l.credit.receive(r, now)
	l.overloaded = r.Overloaded
	l.echoed(clock.Time(r.Echo), now)
	h.slideWindow(l)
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
	if r.Kind == wire.Kind_PROBED {
		h.countProbe(l)
	}
	h.spendCredit(l)
}

func (h *Holder) receiveFor(t *Txn, l *Link, r *wire.Reply) {
	switch r.Kind {
	case wire.Kind_ANSWER:
		h.answer(t, l, r)
		h.tendLingering(t)
	case wire.Kind_BLOCKING:
		h.enforceIdleLimit(t, time.Duration(r.IdleLimitNs), time.Duration(r.BlockingNs))
		h.tellKept(t)
		h.notified(t, r.Fresh)
	case wire.Kind_CONTESTED:
		h.contested(t, r)
	case wire.Kind_WHICH_KEPT:
		h.answerWhichKept(t, r)
	case wire.Kind_QUEUED:
		h.queued(t, r)
	case wire.Kind_BLOCKED_BY:
		t.blockedBy(r)
	case wire.Kind_DOES_IT_WAIT:
		h.doesItWait(t, r)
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
	h.sendAhead(l, known)
}
