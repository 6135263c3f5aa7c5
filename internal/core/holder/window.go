package holder

import (
	"cmp"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// An owner that is sent more than it can read would fall further and further behind, until the renewals, releases
// and probes in its queue came too late. So new transactions wait in a backlog instead, where they hold nothing,
// and those that hold locks elsewhere at the gate. Once a transaction has asked a shard, it is never held back there.
const (
	usualWindow             = 2048
	leastWindow, mostWindow = 1, 32768 // with hundreds of clients, even a few calls from each make a long queue
	// It shrinks below these only if round trips are far behind, and only if the owner says that it is behind.
	leastGentle, leastUnstrained = 4, 128

	// An owner that says for this long that it is behind has more than a hiccup. It is then believed at once,
	// until it has not said so for strainLasts.
	strainAfter = 50 * time.Millisecond
	strainLasts = time.Second
	// Round trips this long are too few to shrink the window gently.
	farBehind   = 50 * time.Millisecond
	longestRest = 400 * time.Millisecond
	// Nor does it stay open while first calls have been unread this much longer than is usual. See review.
	longOverdue = 60 * time.Millisecond
	// A reply this old shrinks the window whatever the owner says: the client may be the one that is behind.
	tooOld = 250 * time.Millisecond
)

// A window bounds the first calls, of a transaction to a shard, that a node has not read yet.
// Any reply says how far it has read, by its echo.
// Other requests are not counted, or enough of them could keep the window shut for good.
//
// Its size is judged once a round trip. No fixed one suits both a node with 200 clients and a single busy client.
type window struct {
	before, after firstCalls // sent up to mark, and since
	mark, latest  clock.Time // when they were
	size, most    int
	unreadSince   clock.Time // nothing that is unread left before this
	overdue       bool
	resting       bool
	restUntil     clock.Time // see resize
	pressed       bool       // it has lacked room since mark
	keptUp        clock.Time // when the owner last did not say that it was behind
	strained      clock.Time // until when it is
	asked, heard  clock.Time
	backlogs      []*shard // those that have one, in the order of their turns
	gate          gate
}

type firstCalls struct {
	all  int
	late int // those that came from a backlog
}

func (w *window) unread() int { return w.before.all + w.after.all }

func (w *window) limit() int { return min(cmp.Or(w.size, usualWindow), cmp.Or(w.most, mostWindow)) }

func (w *window) full() bool {
	return w.resting || w.unread() >= w.limit() || w.unread() >= leastGentle && w.overdue
}

// review shuts the window while an owner has not read what is long overdue. One that is stalled cannot say that it is
// behind, and what hundreds of clients send before they find it silent can take it longer than a lease to read.
func (w *window) review(r *roundTrips, now clock.Time) {
	usual := r.floor.Least()
	if now >= w.strained && r.slow >= leastSlow {
		usual += r.queued // the route has become slower
	}
	w.resting = now < w.restUntil
	w.overdue = w.unread() > 0 && now.Sub(w.unreadSince) > longOverdue+2*usual
}

// roomForBacklog leaves half the window to the shards that have none: after a failover, those should not notice.
// Nor can they keep it false, for if they fill the window they come to have backlogs too.
func (w *window) roomForBacklog() bool {
	return w.before.late+w.after.late < (w.limit()+1)/2 && !w.full()
}

func (w *window) sent(now clock.Time) {
	if w.unread() == 0 {
		w.unreadSince, w.overdue = now, false
	}
	w.after.all, w.latest = w.after.all+1, now
	w.pressed = w.pressed || !w.roomForBacklog()
}

func (w *window) echoed(echo clock.Time, behind bool, now clock.Time) {
	if w.heard, w.unreadSince = now, max(w.unreadSince, echo); echo >= w.asked {
		w.asked = 0
	}
	if !behind {
		w.keptUp = now
	} else if now < w.strained {
		w.strained = now.Add(strainLasts)
	} else if now.Sub(min(w.keptUp, echo)) >= strainAfter {
		// The queue grows by several times the time that it takes to react, so this does not wait for the round trip's end.
		w.strained = now.Add(strainLasts)
		w.resize(behind, now.Sub(echo), now)
	}
	if echo < w.mark {
		return
	}
	if w.before.all > 0 || w.after.all > 0 && echo >= w.latest {
		w.resize(behind, now.Sub(echo), now)
	}
	w.before, w.after, w.mark = w.after, firstCalls{}, w.latest
	if echo >= w.latest {
		w.before = firstCalls{}
	}
	w.pressed = !w.roomForBacklog()
}

func (w *window) resize(behind bool, roundTrip time.Duration, now clock.Time) {
	switch size, old, strained := w.limit(), roundTrip > tooOld, now < w.strained; {
	case behind && strained && roundTrip > farBehind && size == leastWindow:
		// One call from each client is still too many, and what they wait in the queue comes out of every lease.
		w.restUntil = now.Add(min(2*(roundTrip-farBehind), longestRest))
	case behind && strained && roundTrip > farBehind:
		w.size = max(min(size, w.unread())/2, leastWindow)
	case behind && strained:
		w.size = max(min(size, 2*w.unread())*3/4, min(size, leastGentle))
	case old && w.pressed:
		w.size = max(size/2, min(size, leastUnstrained))
	case behind || old:
	case strained && w.pressed:
		w.size = size + size/8 + 1
	case !strained && (w.pressed || size < usualWindow):
		w.size = 2 * size
	}
}

func (w *window) forget(s *shard) {
	w.backlogs = slices.DeleteFunc(w.backlogs, func(o *shard) bool { return o == s })
}

// askForEcho is needed because calls that stand in a queue get no reply. One request for it is out at a time.
// An owner that is behind is first given the time to answer: with a window of one, each call would cost it another.
func (h *Holder) askForEcho(l *Link) {
	w := &l.window
	if w.asked != 0 || w.resting || h.now < w.strained && h.now.Sub(w.latest) < 2*l.roundTrips.queued {
		return
	}
	if len(w.backlogs) > 0 && !w.roomForBacklog() || w.gate.holders.oldest() != nil || w.gate.again.oldest() != nil {
		w.asked = h.now
		h.send(l, h.newRequest(wire.Op_RENEW))
	}
}
