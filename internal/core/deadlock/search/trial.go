package search

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/list"
	"rowlock/internal/net/wire"
)

const (
	// restFor is how long an edge is set aside after a pass, a recall or a failed check. Any of those ends it far sooner, as a rule.
	restFor = wire.Patience / 4
	// maxShown is how many of a cycle's waits its victim is shown.
	maxShown = 100
	// defaultLegHops keeps an owner's step short, however long the cycle.
	defaultLegHops = 256
)

// A phase says which orders a trial has sent last.
type phase uint8

const (
	found phase = iota
	checking
	confirming
	cutting
	cut
	over
)

// A trial is all that is done about one cycle. Afterwards it only keeps edges aside, until its deadline.
type trial struct {
	phase   phase
	victim  *vertex
	rank    rank  // the victim's
	hops    []hop // from the victim's wait, round to the victim
	legs    []*leg
	awaited int
	overdue bool
	aside   list.Ring[edge]

	deadline clock.Time
	inTimer  list.Link[trial]
}

// A hop leads from a transaction, through its wait and a claim, to the next.
type hop struct {
	waits, held *edge
	order       *wire.Hop
	standing    wire.Finding_Standing
	shown       *wire.Wait
}

// A leg is the hops that go in one order. The first leg of a trial ends with the hop that is to be cut.
type leg struct {
	id     uint64
	trial  *trial
	source *source
	hops   []*hop
	place  int // among those that its feed had on trial, from 1
}

// resolve is rule 4, as far as reports can tell. It sets at least one edge of the cycle aside.
func (s *Searcher) resolve(cycle []*edge, now clock.Time) {
	s.counts.Cycles++
	for _, e := range cycle {
		if f := e.source.feed; f.busy() {
			e.setAside(&f.aside)
			return
		}
	}
	if e := firstQueued(cycle); e != nil {
		s.counts.Passes++
		e.source.order(&wire.Order{Step: wire.Order_PASS, Hops: []*wire.Hop{{Wait: e.ends[backward].name.number}}})
		s.rest([]*edge{e}, now)
		return
	}
	t := newTrial(cycle)
	t.victim.uses++
	s.tried += len(t.hops)
	s.divide(t)
	t.overdue = slices.ContainsFunc(t.legs, func(l *leg) bool { return now < l.source.overdueUntil })
	t.await(&s.trying, now.Add(wire.PinLife))
	s.ready = append(s.ready, t)

	if slices.ContainsFunc(t.hops, func(h hop) bool { return h.waits.ends[backward].overdue }) { // rule 8
		t.hops[len(t.hops)-1].held.setAside(&t.aside)
		return
	}
	t.victim.spared = t
	for e := range t.victim.edges[forward].All {
		e.setAside(&t.aside)
	}
}

// firstQueued returns the edge by which a cycle enters a queue. If the waits further ahead passed, this one would still be behind them.
func firstQueued(cycle []*edge) *edge {
	for i, e := range cycle {
		if next := cycle[(i+1)%len(cycle)]; e.kind == wire.Edge_WAITS && next.kind == wire.Edge_BEHIND {
			return next
		}
	}
	if cycle[0].kind == wire.Edge_BEHIND { // it is nothing but queued edges, some of them out of date
		return cycle[0]
	}
	return nil
}

func newTrial(cycle []*edge) *trial {
	weakest := -1
	for i, e := range cycle {
		if e.rank != nil && (weakest < 0 || e.rank.compare(*cycle[weakest].rank) < 0) {
			weakest = i
		}
	}
	t := &trial{victim: cycle[weakest].ends[backward], rank: *cycle[weakest].rank}
	at := func(i int) *edge { return cycle[(weakest+i)%len(cycle)] }
	for i := 0; i < len(cycle); i += 3 {
		waits, held, next := at(i), at(i+2), at(i+3)
		t.hops = append(t.hops, hop{waits: waits, held: held, order: &wire.Hop{
			Wait: waits.ends[forward].name.number, Client: next.rank.id.Client, Seq: next.rank.id.Seq, Part: next.rank.call, Shown: len(t.hops) < maxShown,
		}})
	}
	return t
}

func (s *Searcher) divide(t *trial) {
	open := map[*source]*leg{}
	for i := range slices.Backward(t.hops) {
		h := &t.hops[i]
		l := open[h.held.source]
		if l == nil || len(l.hops) == s.cfg.LegHops {
			s.numbered++
			l = &leg{id: s.numbered, trial: t, source: h.held.source}
			l.source.feed.legs++
			l.place = l.source.feed.legs
			open[l.source], t.legs = l, append(t.legs, l)
		}
		l.hops = append(l.hops, h)
	}
	for _, l := range t.legs {
		slices.Reverse(l.hops)
	}
}

// advance begins the next round of rule 5.
func (s *Searcher) advance(t *trial) {
	switch {
	case t.phase == over:
	case slices.ContainsFunc(t.hops[1:], func(h hop) bool { return h.waits.ends[backward].justCut() }): // rule 7
		s.end(t)
	case t.phase == found && len(t.legs) == 1:
		t.phase = cutting
		s.ask(t.legs[0], &wire.Order{Step: wire.Order_CUT_WHOLE, Hops: t.legs[0].orders()})
	case t.phase == found:
		t.phase = checking
		for _, l := range t.legs {
			s.ask(l, &wire.Order{Step: wire.Order_CHECK, Hops: l.orders()})
		}
	case t.phase == checking:
		t.phase = confirming
		for _, l := range t.legs[1:] {
			s.ask(l, &wire.Order{Step: wire.Order_CONFIRM})
		}
	default:
		t.phase = cutting
		s.ask(t.legs[0], &wire.Order{Step: wire.Order_CUT, Cycle: t.shown()})
	}
}

func (t *trial) shown() *wire.Cycle {
	cycle := &wire.Cycle{Length: uint32(len(t.hops))}
	for _, h := range t.hops[:min(len(t.hops), maxShown)] {
		cycle.Waits = append(cycle.Waits, h.shown)
	}
	return cycle
}

func (v *vertex) justCut() bool { return v.spared != nil && v.spared.phase >= cutting }

func (l *leg) orders() (hops []*wire.Hop) {
	for _, h := range l.hops {
		hops = append(hops, h.order)
	}
	return hops
}

func (s *Searcher) ask(l *leg, o *wire.Order) {
	o.Id, o.Overdue, s.legs[l.id] = l.id, l.trial.overdue, l
	l.trial.awaited++
	l.source.order(o)
}

func (s *Searcher) hear(f *wire.Finding, now clock.Time) {
	l := s.legs[f.Id]
	if l == nil {
		return
	}
	delete(s.legs, l.id)
	t := l.trial
	t.awaited--
	switch failed := l.note(f); {
	case len(failed) > 0: // rule 6
		s.end(t)
		s.rest(failed, now)
	case t.awaited > 0:
	case slices.ContainsFunc(t.hops, hop.isPart):
		t.makeRoom(now)
		s.recall(t, now)
	case t.phase == cutting:
		if s.counts.Victims++; t.rank.prepared {
			t.hops[0].waits.rank.cuts++
		}
		t.makeRoom(now)
		s.dismiss(t)
		t.phase = cut
		t.await(&s.sparing, now.Add(wire.Patience))
	default:
		s.ready = append(s.ready, t)
	}
}

// note records a finding, and returns the edges of the hops that do not stand.
func (l *leg) note(f *wire.Finding) (failed []*edge) {
	shown := f.Shown
	for i, h := range l.hops {
		if h.standing = wire.Finding_LAPSED; i < len(f.Hops) {
			h.standing = f.Hops[i]
		}
		switch {
		case h.standing == wire.Finding_ENDED:
			failed = append(failed, h.waits)
		case h.standing == wire.Finding_HELD && h.order.Shown && len(shown) > 0:
			h.shown, shown = shown[0], shown[1:]
		case h.standing != wire.Finding_HELD && !h.isPart():
			failed = append(failed, h.held)
		}
	}
	return failed
}

func (h hop) isPart() bool { return h.standing == wire.Finding_PART }

// recall ends a trial whose hops all stand, and some by parts. A CUT_WHOLE has recalled those already.
func (s *Searcher) recall(t *trial, now clock.Time) {
	s.counts.Recalls++
	var edges []*edge
	for _, l := range t.legs {
		var parts []*wire.Hop
		for _, h := range l.hops {
			if h.isPart() {
				parts, edges = append(parts, h.order), append(edges, h.held)
			}
		}
		if parts != nil && t.phase != cutting {
			l.source.order(&wire.Order{Step: wire.Order_RECALL, Id: l.id, Hops: parts})
		}
	}
	s.end(t)
	s.rest(edges, now)
}

func (s *Searcher) rest(edges []*edge, now clock.Time) {
	t := &trial{}
	for _, e := range edges {
		if e.source != nil && (e.aside == nil || e.aside == &s.pending) {
			e.setAside(&t.aside)
		}
	}
	if !t.aside.Empty() {
		t.await(&s.resting, now.Add(restFor))
	}
}

func (t *trial) await(timer *list.Ring[trial], deadline clock.Time) {
	t.deadline = deadline
	timer.Push(&t.inTimer, t)
}

func (s *Searcher) expire(now clock.Time) {
	for _, timer := range [...]*list.Ring[trial]{&s.trying, &s.resting, &s.sparing} {
		for t := timer.First(); t != nil && t.deadline <= now; t = timer.First() {
			for _, l := range t.legs {
				if f := l.source.feed; s.legs[l.id] != nil {
					f.silent, f.room = true, 1
				}
			}
			if t.phase == cut {
				t.victim.overdue = true
			}
			s.end(t)
		}
	}
}

// end brings back whatever t has set aside.
func (s *Searcher) end(t *trial) {
	t.phase = over
	t.inTimer.Leave()
	s.dismiss(t)
	s.bringBack(&t.aside)
	if v := t.victim; v != nil {
		if v.spared == t {
			v.spared = nil
		}
		s.letGo(v)
	}
}

// dismiss takes the legs of t off trial.
func (s *Searcher) dismiss(t *trial) {
	for _, l := range t.legs {
		delete(s.legs, l.id)
		l.source.feed.legs--
		l.source.feed.resume()
	}
	s.tried -= len(t.hops)
	t.hops, t.legs = nil, nil
}

// makeRoom is rule 9, for a trial that has had all its answers.
func (t *trial) makeRoom(now clock.Time) {
	const aim = wire.PinLife * 3 / 4
	took := max(wire.PinLife-t.deadline.Sub(now), time.Microsecond)
	for _, l := range t.legs {
		f := l.source.feed
		f.room = max(f.room, int(min(1+time.Duration(l.place)*aim/took, maxTried)))
	}
}
