package check

import (
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// A slow call proves nothing, since a fault may cost time, and so may the backlog that it leaves. A call was blocked
// if its owner says so, or if it was passed over: it sat unanswered while, in each of stuckTicks separate ticks,
// that same client made a later call and had it granted in that same table. A client holds first calls back from
// an owner that is behind, and lets them go in the order in which their work began. So only the first calls of new work,
// and not those of retries, can pass one of those over.
const (
	servedTick = 100 * time.Millisecond
	stuckTicks = 15
)

// served is what one table granted one client.
type served struct{ all, first grants }

// grants has, for the ticks in which it was latest, when the last call was asked that was granted in the tick.
type grants struct {
	asked [stuckTicks]clock.Time
	tick  int // of asked, the present one
	until clock.Time
}

// A service is a call that was granted.
type service struct {
	table           keyspace.Table
	client          uint64
	asked, answered clock.Time
	first           bool // of its transaction, which is no retry
}

func (g *grants) note(k service) {
	if k.answered > g.until {
		g.tick, g.until = slices.Index(g.asked[:], slices.Min(g.asked[:])), k.answered.Add(servedTick)
	}
	g.asked[g.tick] = max(g.asked[g.tick], k.asked)
}

func (tb *table) noteServed(k service) {
	if tb.id.IsSharded() {
		return
	}
	s := tb.served[k.client]
	if s == nil {
		s = &served{}
		tb.served[k.client] = s
	}
	if s.all.note(k); k.first {
		s.first.note(k)
	}
}

// passing returns the grants of the calls that could have passed k over, or nil.
func (k *call) passing() *grants {
	switch s := k.table.served[k.txn.id.Client]; {
	case s == nil || k.joined():
		return nil
	case k.first:
		return &s.first
	default:
		return &s.all
	}
}

func (k *call) passedOver() bool {
	g, since := k.passing(), k.asked
	if o := k.txn.obstacle; o != nil && k.mayAwait() {
		since = max(since, o.gone)
	}
	return g != nil && !slices.ContainsFunc(g.asked[:], func(asked clock.Time) bool { return asked <= since })
}

// servedAfter is the latest time since which such calls were asked and granted, in that many separate ticks.
func (k *call) servedAfter(ticks int) clock.Time {
	g := k.passing()
	if g == nil {
		return 0
	}
	asked := g.asked
	slices.Sort(asked[:])
	return asked[stuckTicks-ticks]
}

func (k *call) toldOfConflict() bool {
	return k.answer != nil && (k.answer.Waited > 0 || k.answer.Outcome == history.Conflict)
}

// mayWaitElsewhere reports whether a fault at another shard could hold k up, of which its own table says nothing. A retry asks
// its obstacle's shard whether that has gone. And no call returns while its transaction is in doubt of a lock (rule 17).
func (k *call) mayWaitElsewhere() bool { return k.mayAwait() || k.txn.doubted > k.asked }

// judgeWait requires that a call which was blocked had something in its way.
func (c *Checker) judgeWait(k *call) {
	end := c.now
	if k.answer != nil {
		end = k.answer.At.Latest
	}
	blocked := k.toldOfConflict() || k.passedOver() && !(k.mayWaitElsewhere() && c.faultNear(period{k.asked, end}, outage))
	k.judged = end
	k.overtaken = k.first && !k.mayAwait() && k.passedOver() && !c.faultNear(period{k.asked, end}, outage)
	c.judgePasses(k, end)
	// The evidence is the calls that a wrong lock could have blocked, whether or not one did, and that would have had no excuse.
	promise := Freed
	if slices.ContainsFunc(k.table.spans, func(r *claim) bool { return r.txn != k.txn }) {
		promise = Outside
	}
	if !blocked {
		if k.granted() && !c.mayBeKeptOut(k) {
			c.report.Verdicts[promise].Evidence++
			c.countBesideLongWait(k)
		}
		return
	}
	c.report.Waits++
	c.agenda.Add(end, func() {
		if c.isBlind(period{k.asked, end}) {
			c.report.Unjudged++
			return
		}
		first := c.firstInTheWay(k)
		switch keptOut := c.mayBeKeptOut(k); {
		case keptOut && first == nil:
			c.report.KeptOut++
			return
		case keptOut:
			return
		case first != nil:
			c.suspectThirdParty(k, first, end)
			return
		}
		proof := []*history.Event{k.ask, k.answer}
		for _, r := range k.table.spans {
			if r.held() && r.txn != k.txn && len(proof) < 4 {
				proof = append(proof, r.answer)
			}
		}
		how := "was passed over for " + (stuckTicks * servedTick).String() + " while its table granted its client other calls"
		if k.toldOfConflict() {
			how = "was blocked"
		}
		c.violate(promise, "a call "+how+", though no unreleased transaction had asked for its keys or a range over them", proof...)
	})
}

// A suspect is a blocked call that had nothing in its way but calls which were themselves behind a range, or an idle holder.
type suspect struct {
	promise Promise
	end     clock.Time
	proof   []*history.Event
}

// suspectThirdParty applies the second half of rule 10, and its like for long waits. It needs to know that the
// third party's obstacle was still held when k ended.
func (c *Checker) suspectThirdParty(k *call, first *claim, end clock.Time) {
	for _, r := range first.listed {
		if r.kind != exact && r.held() && r.txn != k.txn && k.blockedOnlyBehind(r) {
			r.txn.suspects = append(r.txn.suspects, suspect{Outside, end, []*history.Event{r.answer, first.ask, k.ask, k.answer}})
			return
		}
	}
	if r := c.longWaitBeside(k, first.call); r != nil && c.blockedOnlyBeside(k, r.txn) && !c.faultNear(period{k.asked, end}, stallLimit) {
		r.txn.suspects = append(r.txn.suspects, suspect{OtherKeys, end, []*history.Event{r.answer, first.ask, k.ask, k.answer}})
	}
}

func (k *call) blockedOnlyBehind(r *claim) bool {
	for b := range k.blockers {
		if b.kind != exact || b.span.Overlaps(r.span) || !r.answer.At.Before(b.ask.At) || !b.call.certainlyWants(r) {
			return false
		}
	}
	return true
}

func (c *Checker) judgeSuspects(t *txn) {
	t.suspects = slices.DeleteFunc(t.suspects, func(s suspect) bool {
		proven := s.end < t.believedAt()
		if proven {
			c.violate(s.promise, fmt.Sprintf("a call was blocked only by one that waited, elsewhere, for %v", t.id), append(s.proof, t.belief)...)
		}
		return proven
	})
}
