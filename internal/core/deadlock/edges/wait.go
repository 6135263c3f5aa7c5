package edges

import (
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/list"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A wait is what is kept of a locktable.Wait, and is used again with it.
type wait struct {
	*locktable.Wait
	number   uint64
	due      clock.Time // when it is next looked at
	place    int        // in the agenda, or 0 if it is not there
	followed bool       // a reported wait has been parked behind it
	short    bool       // as of its latest report
	reserved int64      // see reserve
	herd     *herd
	inHerd   list.Link[wait]
	*reported
}

// reported is what a wait has once it has been reported.
type reported struct {
	waits  edge
	call   uint64 // as in wire.Edge
	needs  []need
	behind behind
	pins   list.Ring[pin]
}

func (w *wait) describe(m *wire.Edge) {
	b := w.Branch
	m.Kind, m.Wait, m.Client, m.Seq = wire.Edge_WAITS, w.number, b.ID.Client, b.ID.Seq
	m.Call, m.Prepared, m.Priority, m.Weight, m.Born = w.call, b.Prepared, b.Priority, w.Weight, b.Born
}

// behind is the edge from a wait to the one that it is parked behind.
type behind struct {
	edge
	wait, ahead uint64
}

func (b *behind) describe(m *wire.Edge) { m.Kind, m.Wait, m.Ahead = wire.Edge_BEHIND, b.wait, b.ahead }

// waitOf is for a wait that has begun. The lock table tells of no other, and of no AWAIT.
func waitOf(lw *locktable.Wait) *wait { return lw.Edges.(*wait) }

// WaitBegan is part of locktable.Observer.
func (r *Reporter) WaitBegan(lw *locktable.Wait) {
	if lw.Edges == nil {
		lw.Edges = new(wait)
	}
	w := waitOf(lw)
	*w = wait{Wait: lw, number: r.number()}
	r.lookBy(w, w.reportAt())
}

// WaitChanged is part of locktable.Observer.
func (r *Reporter) WaitChanged(lw *locktable.Wait) {
	if w := waitOf(lw); w.reported == nil {
		r.lookBy(w, w.reportAt())
	} else {
		r.lookSoon(w)
	}
}

// WaitEnded is part of locktable.Observer.
func (r *Reporter) WaitEnded(lw *locktable.Wait) {
	w := waitOf(lw)
	if w.place != 0 {
		r.agenda.Remove(w.place)
	}
	r.leaveHerd(w)
	r.withdraw(w)
	*w = wait{}
}

func (w *wait) reportAt() clock.Time {
	switch {
	case w.Holder() && w.Upgrades():
		return w.Began // two that upgrade one key are deadlocked, and on a hot key more readers join them with every millisecond
	case w.Holder():
		return max(w.Since, w.Early).Add(ReportAfter) // by its call's age, every wait at a node that is behind would be reported at once
	}
	return w.Began.Add(SpreadAfter)
}

// reportDue derives the edges of waits that have come of age or have changed, and returns how much work that was.
func (r *Reporter) reportDue(most int, now clock.Time) (work int) {
	for work < most && len(r.agenda) > 0 && r.agenda[0].due <= now {
		w := r.agenda.Pop()
		if work++; r.leaveOut(w, now) {
			continue
		}
		r.leaveHerd(w)
		to := all
		if spread := w.Began.Add(SpreadAfter); now < spread {
			to = first
			r.lookBy(w, spread)
		}
		before := r.numbered
		if r.report(w, to) {
			work += len(w.needs)
		} else {
			r.cfg.Refuse(w.Wait)
		}
		work += int(r.numbered - before)
	}
	return work
}

// report brings the edges of w up to date, and reports whether they fit in memory.
func (r *Reporter) report(w *wait, to audience) bool {
	need := w.Need()
	if w.short = w.isShort(need); w.reported == nil {
		if !r.charge(w, waitBytes) {
			return false
		}
		w.reported = &reported{waits: edge{of: w}, behind: behind{wait: w.number}}
		w.behind.of = &w.behind
		r.waits[w.number] = w
	}
	if !r.setNeeds(w, pieces(need)) {
		return false
	}
	if w.waits.audience == all {
		to = all
	}
	for i := range w.needs {
		r.widen(&w.needs[i], to)
	}
	r.setAhead(w, to)
	call := w.Call
	if w.Firm {
		call = 0
	}
	if w.waits.id == 0 || w.waits.audience != to || w.call != call {
		w.call = call
		r.publish(&w.waits, to)
	}
	return true
}

// setNeeds takes up the new claims before it lets go of the earlier ones, so that those in both keep their holders.
func (r *Reporter) setNeeds(w *wait, wanted []piece) bool {
	if slices.EqualFunc(w.needs, wanted, func(n need, p piece) bool { return n.claim.equal(p) }) {
		return true
	}
	earlier, fits := w.needs, true
	w.needs = make([]need, 0, len(wanted))
	for _, p := range wanted {
		w.needs = append(w.needs, need{})
		if fits = r.addNeed(&w.needs[len(w.needs)-1], w, p); !fits {
			break
		}
	}
	r.dropNeeds(earlier)
	return fits
}

func (r *Reporter) setAhead(w *wait, to audience) {
	if w.Ahead() == nil {
		r.retract(&w.behind.edge)
		return
	}
	ahead := waitOf(w.Ahead())
	if ahead.reported == nil {
		ahead.followed = true
		r.lookSoon(ahead)
	}
	if b := &w.behind; b.id == 0 || b.audience != to || b.ahead != ahead.number {
		b.ahead = ahead.number
		r.publish(&b.edge, to)
	}
}

// withdraw ends the edges and the pins of w.
func (r *Reporter) withdraw(w *wait) {
	if w.reported == nil {
		return
	}
	for p := range w.pins.All {
		r.breakPin(p, wire.Finding_ENDED)
	}
	r.retract(&w.waits)
	r.retract(&w.behind.edge)
	r.dropNeeds(w.needs)
	if r.refund(waitBytes); w.reserved > 0 {
		r.reserve.take(w, -w.reserved)
	}
	delete(r.waits, w.number)
	w.reported = nil
}

// maxSingles is the most keys that each get a claim of their own, which takes many times the room of a key.
const maxSingles = 256

// pieces cuts a wait's need into claims: ranges, single keys, or if there are many, runs of them. The keys stay borrowed.
func pieces(need []held.Claim) []piece {
	keys, run := held.CountKeys(need), 1
	if keys > maxSingles {
		run = maxSingles
	}
	cut := make([]piece, 0, len(need)+keys/run)
	for _, c := range need {
		if c.Form != held.Keys {
			cut = append(cut, piece{span: c.Range, mode: c.Mode})
			continue
		}
		if c.IsDrafted() && len(c.Keys) > run { // it need not be cut, since no search looks at each of its keys
			p := pieceOf(c.Mode, c.Keys)
			p.drafted = &[1]held.Claim{c}
			cut = append(cut, p)
			continue
		}
		for keys := range slices.Chunk(c.Keys, run) {
			cut = append(cut, pieceOf(c.Mode, keys))
		}
	}
	return cut
}

// lookSoon puts w behind all that is due already. By its age it would go first, and a burst of waits that keep changing would hide all later ones.
func (r *Reporter) lookSoon(w *wait) { r.lookBy(w, r.rested) }

// lookBy has w looked at no later than the given time.
func (r *Reporter) lookBy(w *wait, at clock.Time) {
	switch at = max(at, 1); {
	case w.place == 0:
		w.due = at
		r.agenda.Push(w)
	case at < w.due:
		w.due = at
		r.agenda.Fix(w.place)
	}
}

type byDue struct{}

func (byDue) Less(a, b *wait) bool     { return a.due < b.due }
func (byDue) Moved(w *wait, place int) { w.place = place }
