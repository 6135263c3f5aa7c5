package holder

import (
	"cmp"
	"fmt"

	"rowlock/internal/clock"
	"rowlock/internal/next/wire"
)

// A window is the flow control of a session. Branches with keys to send stand in three lines, and each turn sends one frame.
// A transaction that has begun goes before newcomers, since it holds what others want. But whoever has had a turn and wants another
// joins the second line, or one huge call would shut everybody else out.
// Shadows go last, and the latest first. A jam of wide calls casts them by the hundred thousand, and a cycle must not wait for all those.
type window struct {
	credit, spent uint64
	begun, rest   list[*branch]
	shadows       list[*branch]
	excused       clock.Time // when the client or the node last stood still: no wait before that is put down to overload
}

// creditPatience is how long a call waits for its turn at a node that answers. No owner sees it meanwhile, and a cycle that it closes
// must still be found and ended in time.
const creditPatience = wire.CycleBound / 2

// offer has the first unsent request of br leave when its turn comes.
func (h *Holder) offer(br *branch) {
	if br.route.state != open || br.unsent.len == 0 {
		return
	}
	l := br.route.link
	switch {
	case br.inLine.in != nil && br.inLine.in != &l.shadows:
		return
	case br.unsent.len == 1 && br.unsent.oldest().manner == wire.Manner_SHADOW:
		h.queueUp(br, &l.shadows)
	case br.txn.weight > 0:
		h.queueUp(br, &l.begun)
	default:
		h.queueUp(br, &l.rest)
	}
	h.spendCredit(l)
}

func (h *Holder) queueUp(br *branch, line *list[*branch]) {
	line.push(&br.inLine, br)
	br.inLineSince = h.now
}

func (h *Holder) spendCredit(l *Link) {
	for l.spent < l.credit {
		br := cmp.Or(l.begun.oldest(), l.rest.oldest(), l.shadows.newest())
		if br == nil {
			return
		}
		br.inLine.leave()
		if h.transmit(br.unsent.oldest()); br.unsent.len > 0 {
			h.queueUp(br, &l.rest)
		}
	}
}

// shed refuses the calls that have waited too long for credit. A node that reads nothing is not overloaded but away,
// and calls wait for it or for its successor.
func (h *Holder) shed(l *Link) {
	if l.owes(wire.LongAfter, h.now) {
		l.excused = h.now
	}
	for _, line := range []*list[*branch]{&l.begun, &l.rest} {
		for n := h.slice(); n > 0 && line.len > 0; n-- {
			br := line.oldest()
			if h.now.Sub(max(br.inLineSince, l.excused)) < creditPatience {
				break
			}
			if q := br.unsent.oldest(); q.mayBeRefused() {
				h.refuse(q.call, br.route, fmt.Errorf("%w: the node at %s is overloaded", ErrUnavailable, l.addr))
			} else {
				h.queueUp(br, &l.begun)
			}
		}
	}
}

// mayBeRefused spares a large transaction, which may be the overload by itself. It would lose all its work at every attempt.
func (q *request) mayBeRefused() bool {
	return q.op == wire.Op_LOCK && q.manner != wire.Manner_SHADOW && q.frame == 0 && len(q.call.Picked) == 0 && !q.branch.txn.isLarge()
}
