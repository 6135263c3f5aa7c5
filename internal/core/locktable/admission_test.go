//go:build !race

package locktable

import "slices"

// These are the model's promises about the gate.

// A way is one of a table's two gates. The model takes the table's word for which one a transaction came by: the script "hotspot" checks that.
type way int

const (
	tableGate way = iota
	hotGate
	ways
)

func (t *mtxn) way() way {
	if len(t.real.holdings) > 0 && t.real.holdings[0].gate != t.real.holdings[0].table.gate {
		return hotGate
	}
	return tableGate
}

// gate returns nil if the table has none such at present.
func (w *world) gate(by way) *gate {
	switch tb := w.shard.tables[w.table]; {
	case by == hotGate && tb != nil && tb.hotspot != nil:
		return &tb.hotspot.gate
	case by == hotGate:
	case w.table.IsSharded():
		return &w.shard.shardedGate
	case tb != nil:
		return tb.gate
	}
	return nil
}

func (w *world) permits(by way) int {
	if g := w.gate(by); g != nil {
		return g.permits
	}
	return w.config.Bounds.Permits
}

func (w *world) holders(by way) (byState [Long]int) {
	for _, t := range w.txns {
		if len(t.held) > 0 && t.state != Long && t.way() == by {
			byState[t.state]++
		}
	}
	return byState
}

func (w *world) jammed(by way) bool {
	n, least := w.holders(by), w.config.Bounds.Few
	if w.table.IsSharded() {
		least = (least + 1) / 2
	}
	if by == hotGate {
		least -= w.holders(tableGate)[BlockedDeep]
	}
	return n[BlockedDeep] >= least && 16*n[BlockedDeep] > n[Running]+n[Blocked]+n[BlockedDeep]
}

func (w *world) closed(by way) bool {
	return w.jammed(by) || w.permits(by) <= 0 || slices.ContainsFunc(w.waiting, func(c *mcall) bool { return c.outside() && c.txn.way() == by })
}

// bystander returns the call of a sharded table in which nobody else waits, if it is outside. The clock lets it in with no permit.
// The model has one table, so no call can come while only other tables keep the gate closed: a script has that case.
func (w *world) bystander() *mcall {
	if w.onlySoManyWait(1) && w.waiting[0].outside() {
		return w.waiting[0]
	}
	return nil
}

// onlyInDebt reports whether a sharded gate still owes for a jam of which nothing is left. A newcomer then needs no permit either.
func (w *world) onlyInDebt() bool { return w.onlySoManyWait(0) && w.permits(tableGate) < 0 }

// onlySoManyWait reports whether the table is sharded, has so many waiting calls, and has no passive one nor any holder that waits.
func (w *world) onlySoManyWait(calls int) bool {
	n := w.holders(tableGate)
	n[Running] = 0
	return w.table.IsSharded() && len(w.waiting) == calls && len(w.passives) == 0 && n == [Long]int{}
}

// A ledger follows the gate's permits through one step.
type ledger struct {
	gate          *gate
	permits, most int
	capped        bool // the gate may have had a reason to give any number up
	top           int  // the most that it has had
	conflict      bool // a call may have had to queue, which costs only those above twice a few
}

func (l *ledger) earn(n int) {
	l.permits = min(max(l.permits+n, min(l.permits, 0)), max(l.most, l.permits))
	l.top = max(l.top, l.permits)
}

func (w *world) openLedger() {
	for by := range ways {
		w.ledgers[by] = ledger{gate: w.gate(by), permits: w.permits(by), most: w.config.Bounds.Permits}
	}
	w.noteContention()
}

func (w *world) noteContention() {
	for by := range ways {
		l := &w.ledgers[by]
		l.capped, l.top = l.capped || w.jammed(by), max(l.top, l.permits)
		l.conflict = l.conflict || len(w.waiting) > 0
	}
}

// noteState: a holder that is stuck returns its permit, unless it has joined a convoy.
func (w *world) noteState(t *mtxn) {
	w.noteContention()
	ledger := &w.ledgers[t.way()]
	ledger.capped = ledger.capped || t.state == StuckDeep
	t.wasDeep = t.wasDeep || t.owesPermit && len(t.held) > 0 && t.state == BlockedDeep && w.table.IsSharded()
	if t.owesPermit && len(t.held) > 0 && !t.state.Active() && t.state != Long {
		t.owesPermit = false
		if t.state != StuckDeep {
			ledger.earn(1)
		} else {
			t.keepsPermit = true
		}
	}
}

// checkGate: each gate's counts are what a recount finds, and its permits are what was earned.
func (w *world) checkGate() {
	w.noteCrowd()
	var wanted [ways]gate
	for _, t := range w.txns {
		if len(t.held) > 0 && t.state.Active() && t.owesPermit {
			wanted[t.way()].expected++
		}
	}
	for _, c := range w.waiting {
		c.noteEntry()
		if c.outside() {
			wanted[c.txn.way()].keptOut++
		}
	}
	cold, hot := wanted[tableGate].keptOut, wanted[hotGate].keptOut
	if calls, gates := w.shard.KeptOut(); calls != cold+hot || gates != min(cold, 1)+min(hot, 1) {
		w.Fatalf("%d and %d calls are outside, and the shard counts %d at %d gates", cold, hot, calls, gates)
	}
	for by := range ways {
		g, want, ledger := w.gate(by), wanted[by], w.ledgers[by]
		want.holders = w.holders(by)
		if g == nil {
			continue
		}
		if g.holders != want.holders || g.expected != want.expected || g.keptOut != want.keptOut {
			w.Fatalf("the gate counts %+v, want %+v", *g, want)
		}
		most := ledger.permits
		if by == hotGate && g != ledger.gate {
			most = min(ledger.most, jammedPermits) // it is new
		} else if w.jammed(by) {
			most = min(most, jammedPermits)
		}
		least := most
		if ledger.conflict {
			least -= max(ledger.top-2*w.config.Bounds.Few, 0)
		}
		if g.permits > most || g.permits < least && !ledger.capped {
			w.Fatalf("the gate has %d permits, want %d", g.permits, most)
		}
	}
}

// noteCrowd follows each step. A newcomer joins whatever crowd there is when it is let in, which may be its second time.
// The crowd that caps the credit may be gone again once the step's wake-ups are done.
func (w *world) noteCrowd() {
	w.noteContention()
	for _, c := range w.waiting {
		if !c.txn.holder && (c.outside() || c.real().stuck() || c.real().shrunk > 0) {
			c.mayReenter = true
		}
		if c.mayReenter {
			c.among = max(c.among, len(w.waiting)+len(w.passives))
		}
	}
}

// noteEntry starts the count of passes afresh if c has been inside. One that was stuck there may have gone out again, with a new stamp.
func (c *mcall) noteEntry() {
	if !c.outside() || c.real().shrunk != c.stamp {
		c.passedOutside, c.stamp = 0, c.real().shrunk
	}
}

// checkOutside: only newcomers wait outside, in order and reserving nothing, and only while the gate is closed.
func (w *world) checkOutside() {
	var seen [ways]bool
	for _, c := range w.waiting {
		if !c.outside() {
			continue
		}
		by := c.txn.way()
		if c.txn.holder || !w.jammed(by) && w.permits(by) > 0 {
			w.Fatalf("call %d waits outside for no reason", c.id)
		}
		if real := c.real(); len(real.reserved)+len(real.wanted) > 0 || !seen[by] && w.gate(by).outside.first() != real {
			w.Fatalf("call %d reserves something outside, or has lost its place", c.id)
		}
		seen[by] = true
		c.noteEntry()
		if c.passedOutside >= int(w.config.Bounds.Passes) {
			w.Fatalf("call %d has been passed %d times outside", c.id, c.passedOutside)
		}
	}
}

func (w *world) tick() {
	w.Logf("the clock ticks")
	bystander := w.bystander()
	inLine := bystander != nil && w.gate(tableGate).outside.first() != nil
	waited := inLine && w.gate(tableGate).closedTicks > 0
	w.shard.Admit()
	inDebt := inLine && w.permits(tableGate) < 0 // which shows as well that this is no burst
	if (waited || inDebt) && w.gate(tableGate).entering == nil {
		bystander.txn.exempt = true
		if w.gate(tableGate).outside.first() != nil {
			w.Fatalf("call %d is kept out of a table in which nobody waits", bystander.id)
		}
	}
	w.openLedger()
}

// idle lets every active holder turn long. The clock alone must then open the gate.
func (w *world) idle() {
	w.work()
	i := slices.IndexFunc(w.waiting, (*mcall).outside)
	if i < 0 {
		return
	}
	first := w.waiting[i]
	for _, t := range w.txns {
		if t.state.Active() && len(t.held) > 0 {
			w.setState(t, Long)
		}
	}
	for ticks := 0; w.gate(first.txn.way()).outside.first() == first.real(); ticks++ {
		w.tick()
		if ticks > longestRest {
			w.Fatalf("call %d is never let in", first.id)
		}
	}
}
