package holder

import (
	"cmp"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/wire"
)

// An owner that is sent more than it can read would fall further and further behind, until the renewals
// and releases in its queue came too late. So new transactions wait here instead, where they hold nothing,
// and when that wait grows long they are refused. Those that have begun are never held back.
const (
	// A full window doubles while the node keeps up and halves while it does not. A fixed one is either too big for
	// a node with 200 clients, or too small for one busy client whose round trip has grown for reasons of its own.
	firstWindow              = 2048
	leastWindow, mostWindow  = 128, 32768
	keepingUp, fallingBehind = 100 * time.Millisecond, 250 * time.Millisecond
)

// A window bounds the first calls that a node has not read yet. Any reply says how far it has read, by its echo.
// Other requests are not counted, or enough of them could keep the window shut for good.
type window struct {
	before, after firstCalls // sent up to mark, and since
	mark, latest  clock.Time // when they were
	size          int
	pressed       bool // it has lacked room since mark
	asked, heard  clock.Time
	backlogs      []*shard // those that have one, in the order of their turns
}

type firstCalls struct {
	all  int
	late int // those that came from a backlog
}

func (w *window) unread() int { return w.before.all + w.after.all }

func (w *window) sent(now clock.Time) {
	w.after.all, w.latest = w.after.all+1, now
	w.pressed = w.pressed || w.full()
}

var bySign = knob("SIGN", 0)

func (w *window) sentLate(now clock.Time) {
	w.sent(now)
	w.after.late++
	w.pressed = w.pressed || !w.roomForBacklog()
}

func (w *window) full() bool { return w.unread() >= w.limit() }

// roomForBacklog cannot be kept false by the other shards: if they fill the window, they come to have backlogs too.
func (w *window) roomForBacklog() bool { return w.before.late+w.after.late < w.limit()/2 && !w.full() }

func (w *window) forget(s *shard) {
	w.backlogs = slices.DeleteFunc(w.backlogs, func(o *shard) bool { return o == s })
}

func (w *window) limit() int { return cmp.Or(w.size, firstWindow) }

func (w *window) echoed(echo clock.Time, behind bool, now clock.Time) {
	if w.heard = now; echo >= w.asked {
		w.asked = 0
	}
	if echo < w.mark {
		return
	}
	switch lag := now.Sub(echo); {
	case bySign != 0 && behind:
		if w.before.all > 0 {
			w.size = max(min(w.limit(), 2*w.unread())*3/4, int(bySign))
		}
	case w.before.all == 0 || !w.pressed:
	case bySign != 0:
		w.size = min(w.limit()+w.limit()/4+1, mostWindow)
	case lag < keepingUp:
		w.size = min(2*w.limit(), mostWindow)
	case lag > fallingBehind:
		w.size = max(w.limit()/2, leastWindow)
	}
	w.before, w.after, w.mark, w.pressed = w.after, firstCalls{}, w.latest, !w.roomForBacklog()
	if echo >= w.latest {
		w.before = firstCalls{}
	}
}

// askForEcho is needed because calls that stand in a queue get no reply. One request for it is out at a time.
func (h *Holder) askForEcho(l *Link) {
	if w := &l.window; len(w.backlogs) > 0 && w.asked == 0 && !w.roomForBacklog() {
		w.asked = h.now
		h.send(l, h.newRequest(wire.Op_RENEW))
	}
}
