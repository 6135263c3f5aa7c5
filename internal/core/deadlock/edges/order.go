package edges

import (
	"maps"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/list"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A check is the hops of one order.
type check struct {
	id       uint64
	feed     *Feed
	at       clock.Time
	pins     []pin
	last     *wire.Hop
	overdue  bool
	inChecks list.Link[check]
}

// A pin is one hop. It is in the lists of its wait and both branches for as long as it has stood, and has only a standing otherwise.
type pin struct {
	standing                   wire.Finding_Standing
	wait                       *wait
	waiter, holder             *holder
	part                       uint64
	at                         clock.Time
	inWait, inWaiter, inHolder list.Link[pin]
}

// Obey carries out an order, and returns the answer if there is one. Its caller must have the node's lease.
func (f *Feed) Obey(o *wire.Order, now clock.Time) *wire.Finding {
	r, finding := f.r, &wire.Finding{Id: o.Id}
	switch o.Step {
	case wire.Order_PASS:
		for _, hop := range o.Hops {
			if w := r.waits[hop.GetWait()]; w != nil && w.Ahead() != nil {
				r.cfg.Pass(w.Wait)
			}
		}
		return nil
	case wire.Order_CHECK:
		f.check(o, finding, now)
	case wire.Order_CONFIRM, wire.Order_CUT:
		if c := f.checks[o.Id]; c != nil && now.Sub(c.at) < wire.PinLife {
			r.confirm(c, finding)
			r.conclude(c, o.Step == wire.Order_CUT, finding, o.Cycle)
		}
	case wire.Order_CUT_WHOLE, wire.Order_RECALL:
		c := f.check(o, finding, now)
		cycle := &wire.Cycle{Waits: finding.Shown, Length: uint32(len(o.Hops))}
		finding.Shown = nil
		r.recall(c, now)
		r.conclude(c, o.Step == wire.Order_CUT_WHOLE, finding, cycle)
	}
	return finding
}

// check is rule 6.
func (f *Feed) check(o *wire.Order, finding *wire.Finding, now clock.Time) *check {
	r, c := f.r, &check{id: o.Id, feed: f, at: now, overdue: o.Overdue, pins: make([]pin, len(o.Hops))}
	if f.checks == nil {
		f.checks = map[uint64]*check{}
	}
	f.checks[c.id] = c
	r.checks.Push(&c.inChecks, c)
	for i, hop := range o.Hops {
		p := &c.pins[i]
		if met := r.pin(p, hop, now); hop.GetShown() && p.standing == wire.Finding_HELD {
			met.Keys = met.Keys.Short()
			finding.Shown = append(finding.Shown, met.Wait().Wire())
		}
		c.last, finding.Hops = hop, append(finding.Hops, p.standing)
	}
	return c
}

func (r *Reporter) holderIn(hop *wire.Hop) *locktable.Branch {
	return r.cfg.Branch(deadlock.TxnID{Client: hop.GetClient(), Seq: hop.GetSeq()})
}

func (r *Reporter) pin(p *pin, hop *wire.Hop, now clock.Time) (met locktable.Block) {
	w, b := r.waits[hop.GetWait()], r.holderIn(hop)
	if w == nil {
		p.standing = wire.Finding_ENDED
		return met
	}
	if b == nil || b.Doomed() || b == w.Branch {
		return met
	}
	h := r.holderOf(b)
	*p = pin{wait: w, waiter: r.holderOf(w.Branch), holder: h, part: hop.Part, at: now}
	h.pins.Push(&p.inHolder, p)
	w.pins.Push(&p.inWait, p)
	p.waiter.waiting.Push(&p.inWaiter, p)
	if p.standing, met = p.look(); p.standing == wire.Finding_LAPSED {
		r.breakPin(p, p.standing)
		r.testEdges(w, h)
	}
	return met
}

// testEdges is rule 4.
func (r *Reporter) testEdges(w *wait, h *holder) {
	for i := range w.needs {
		for n := &w.needs[i]; n != nil; n = n.cover {
			r.testHold(r.holds[holdKey{n.claim, h}])
		}
	}
	r.lookSoon(w)
}

// look reads off the lock table whether the holder is in the way of the wait.
func (p *pin) look() (standing wire.Finding_Standing, met locktable.Block) {
	meet := func(in *held.Claim, l held.Lock) bool {
		if p.isPart(l) {
			standing = wire.Finding_PART
			return true
		}
		standing, met = wire.Finding_HELD, p.wait.BlockByLock(in, &l)
		return false
	}
	if holding := p.holder.branch.Held.Holding(p.wait.Holding.Table.ID); holding != nil {
		p.wait.StoppedBy(holding, meet)
	}
	return standing, met
}

// isPart is rule 8. A part that has been granted again since its recall has not been recalled.
func (p *pin) isPart(l held.Lock) bool {
	if p.part == 0 || l.Call != p.part {
		return false
	}
	recalled, is := p.holder.recalls[p.part]
	if is && recalled < l.Since {
		delete(p.holder.recalls, p.part)
		return true
	}
	return !is || p.at.Sub(recalled) < wire.Patience
}

func (r *Reporter) testPins(pins *list.Ring[pin]) {
	for p := range pins.All {
		r.testPin(p)
	}
}

func (r *Reporter) testPin(p *pin) {
	if standing, _ := p.look(); standing != p.standing {
		r.breakPin(p, wire.Finding_LAPSED)
	}
}

func (r *Reporter) breakPin(p *pin, standing wire.Finding_Standing) {
	p.inWait.Leave()
	p.inWaiter.Leave()
	r.tidy(p.waiter)
	p.inHolder.Leave()
	r.tidy(p.holder)
	*p = pin{standing: standing}
}

// confirm is rule 7. It looks once more, since a table's limits can change a wait's need with no step of the shard.
func (r *Reporter) confirm(c *check, finding *wire.Finding) {
	for i := range c.pins {
		p := &c.pins[i]
		if p.holder != nil {
			r.testPin(p)
		}
		finding.Hops = append(finding.Hops, p.standing)
	}
}

// recall asks for the parts among the hops of c, if they all stand.
func (r *Reporter) recall(c *check, now clock.Time) {
	if slices.ContainsFunc(c.pins, func(p pin) bool { return p.holder == nil }) {
		return
	}
	for i := range c.pins {
		p := &c.pins[i]
		if p.standing != wire.Finding_PART {
			continue
		}
		if _, recalled := p.holder.recalls[p.part]; !recalled {
			p.holder.noteRecall(p.part, now)
			r.cfg.Recall(p.holder.branch, p.part)
		}
	}
}

// maxRecalls bounds what is remembered of a transaction that is recalled in call after call.
const maxRecalls = 64

func (h *holder) noteRecall(call uint64, now clock.Time) {
	if h.recalls == nil {
		h.recalls = map[uint64]clock.Time{}
	}
	if len(h.recalls)%maxRecalls == maxRecalls-1 {
		maps.DeleteFunc(h.recalls, func(_ uint64, at clock.Time) bool { return now.Sub(at) > wire.CycleBound })
	}
	h.recalls[call] = now
}

// conclude ends c. If it is to cut, and all its hops are held, the last one's holder becomes a victim.
func (r *Reporter) conclude(c *check, cut bool, finding *wire.Finding, cycle *wire.Cycle) {
	if !cut || len(c.pins) == 0 || slices.ContainsFunc(finding.Hops, func(s wire.Finding_Standing) bool { return s != wire.Finding_HELD }) {
		r.unpin(c)
		return
	}
	r.unpin(c)
	if victim := r.holderIn(c.last); victim != nil {
		r.cfg.Condemn(victim, c.last.Part, cycle, c.overdue)
	}
}

func (r *Reporter) unpin(c *check) {
	for i := range c.pins {
		if p := &c.pins[i]; p.holder != nil {
			r.breakPin(p, wire.Finding_LAPSED)
		}
	}
	c.inChecks.Leave()
	if c.feed.checks[c.id] == c {
		delete(c.feed.checks, c.id)
	}
}
