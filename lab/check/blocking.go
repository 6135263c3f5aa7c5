package check

import (
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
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

// A caller is a client. Processes that use the public API share their node's client, and are told apart by their files.
type caller struct {
	source int
	client uint64
}

func (t *txn) caller() caller {
	if t.via == "" {
		return caller{client: t.id.Client}
	}
	return caller{t.source, t.id.Client}
}

func (g *grants) note(k *call) {
	if answered := k.answer.At.Earliest; answered > g.until {
		g.tick, g.until = slices.Index(g.asked[:], slices.Min(g.asked[:])), answered.Add(servedTick)
	}
	g.asked[g.tick] = max(g.asked[g.tick], k.asked)
}

func (tb *table) noteServed(k *call) {
	if tb.id.IsSharded() {
		return
	}
	s := tb.served[k.txn.caller()]
	if s == nil {
		s = &served{}
		tb.served[k.txn.caller()] = s
	}
	s.all.note(k)
	if k.first && !k.txn.terms.Retry {
		s.first.note(k)
	}
}

// passing returns the grants of the calls that could have passed k over, or nil.
func (k *call) passing() *grants {
	switch s := k.table.served[k.txn.caller()]; {
	case s == nil:
		return nil
	case k.requests()[0].first:
		return &s.first
	default:
		return &s.all
	}
}

// passedOver is true of a LockAll only if it is so in each of its tables, since it waits for the slowest.
func (k *call) passedOver(since clock.Time) bool {
	if o := k.txn.obstacle; o != nil && k.mayAwait() {
		since = max(since, o.gone)
	}
	for _, request := range k.requests() {
		if g := request.passing(); g == nil || slices.Min(g.asked[:]) <= since {
			return false
		}
	}
	return true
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

// toldOfConflict reports whether k's answer says that it waited, met a conflict, or skipped a key for any other reason than a limit.
func (k *call) toldOfConflict() bool {
	if k.answer == nil {
		return false
	}
	wanted := min(k.ask.More().Limit, len(k.ask.Keys))
	skipped := k.answer.Outcome == history.OK && len(k.answer.More().Picked) < wanted && !k.answer.More().Truncated
	return k.answer.Waited > 0 || k.answer.Outcome == history.Conflict || skipped
}

// mayWaitElsewhere reports whether a fault at another shard could hold k up, of which its own table says nothing. A LockAll needs all its
// shards at once. A retry asks its obstacle's shard whether that has gone. And no call returns while its transaction is in doubt (rule 17).
func (k *call) mayWaitElsewhere() bool { return k.joined() || k.mayAwait() || k.txn.doubted > k.asked }

// howBlocked says how the history shows that k was blocked until the end of wait. It returns "" if it does not.
func (c *Checker) howBlocked(k *call, wait period) string {
	switch {
	case k.toldOfConflict():
		return "was blocked"
	case k != k.requests()[0]: // the first request stands for them all
	case k.passedOver(c.awaitsStandbyUntil(k)) && !(k.mayWaitElsewhere() && c.faultNear(wait, outage)):
		return "was passed over for " + (stuckTicks * servedTick).String() + " while its table granted its client other calls"
	case c.config.Strict && k.answer != nil && k.answer.Outcome == history.Timeout && wait.length() >= outage && !k.mayAwait() && !c.faultNear(wait, aftermath):
		return "timed out after " + outage.String() + " without a fault"
	}
	return ""
}

// judgeWait requires that a call which was blocked had something in its way.
func (c *Checker) judgeWait(k *call) {
	wait := period{k.asked, c.now}
	if k.answer != nil {
		wait.to = k.answer.At.Latest
	}
	k.judged = wait.to
	k.overtaken = k.requests()[0].first && !k.mayAwait() && k.passedOver(k.asked) && !c.faultNear(wait, outage)
	c.judgePasses(k, wait.to)
	// The evidence is the calls that a wrong lock could have blocked, whether or not one did, and that would have had no excuse.
	promise := Freed
	if slices.ContainsFunc(k.table.spans, func(r *claim) bool { return r.txn != k.txn }) {
		promise = Outside
	}
	if k.answer != nil && k.answer.More().Holder != (history.TxnID{}) && !k.mayAwait() {
		c.agenda.Add(wait.to, func() { c.judgeNamed(k, wait) })
	}
	if how := c.howBlocked(k, wait); how != "" {
		c.report.Waits++
		c.agenda.Add(wait.to, func() { c.judgeBlocked(k, wait, promise, how) })
	} else if k.granted() && !c.mayBeKeptOut(k) {
		c.report.Verdicts[promise].Evidence++
		c.countBesideLongWait(k)
	}
}

func (c *Checker) judgeBlocked(k *call, wait period, promise Promise, how string) {
	first, keptOut := c.firstInTheWay(k), c.mayBeKeptOut(k)
	switch {
	case c.isBlind(wait):
		c.report.Unjudged++
	case !k.toldOfConflict() && !c.onlyWaitsHere(k):
	case keptOut && first == nil && c.heldUpFromOutside(k, wait):
		c.violate(promise, "a call was kept outside a jam, though its transaction held up another", k.ask, k.answer)
	case keptOut && first == nil:
		c.report.KeptOut++
	case keptOut:
	case first != nil:
		c.suspectThirdParty(k, first, wait.to)
	default:
		proof := []*history.Event{k.ask, k.answer}
		for _, r := range k.table.spans {
			if r.held() && r.txn != k.txn && len(proof) < 4 {
				proof = append(proof, r.answer)
			}
		}
		c.violate(promise, "a call "+how+", though no unreleased transaction had asked for its keys or a range over them", proof...)
	}
}

// judgeNamed requires that the holder whom k's error names can have been in its way.
func (c *Checker) judgeNamed(k *call, wait period) {
	for b := range k.partBlockers {
		if named := k.answer.More().Holder; b.txn.id == named || b.txn.id == c.recoveries.actsFor[named] {
			return
		}
	}
	if !c.isBlind(wait) {
		c.violate(Freed, "an error names a holder that had been released, or had asked for nothing in the call's way", k.ask, k.answer)
	}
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
		if r.kind != exact && r.held() && r.txn != k.txn && !r.mayHaveGrownOver(first) && k.blockedOnlyBehind(r, end) {
			r.txn.suspects = append(r.txn.suspects, suspect{Outside, end, []*history.Event{r.answer, first.ask, k.ask, k.answer}})
			return
		}
	}
	if r := c.longWaitBeside(k, first.call); r != nil && c.blockedOnlyBeside(k, r.txn) && !c.faultNear(period{k.asked, end}, stallLimit) {
		r.txn.suspects = append(r.txn.suspects, suspect{OtherKeys, end, []*history.Event{r.answer, first.ask, k.ask, k.answer}})
	}
}

// mayHaveGrownOver reports whether r's transaction has asked for a range that absorbs r and reaches o. Rule 10 then speaks of that one.
func (r *claim) mayHaveGrownOver(o *claim) bool {
	return slices.ContainsFunc(r.table.spans, func(wider *claim) bool {
		return wider.txn == r.txn && doesFor(wider.mode, r.mode) && wider.span.Covers(r.span) && wider.span.Overlaps(o.span)
	})
}

func (k *call) blockedOnlyBehind(r *claim, end clock.Time) bool {
	for b := range k.partBlockers {
		if b.kind != exact || b.span.Overlaps(r.span) || !r.answer.At.Before(b.ask.At) || !b.call.certainlyWants(r) {
			return false
		}
		if k.mayGiveWayTo(b.call, r, end) {
			return false
		}
	}
	return true
}

// laterRanges must have passed a call before rule 10 gives way for it.
const laterRanges = 16

// mayGiveWayTo reports whether the exception to rule 10 could have made k wait for w, which r blocks throughout. k must ask for a range,
// and so many ranges in w's way must have been asked for, and perhaps granted since w came. If r is a coarsened range, a writing range
// that was asked for must be in its way too: w then waits for that one, whatever becomes of r.
func (k *call) mayGiveWayTo(w *call, r *claim, end clock.Time) bool {
	if len(k.ask.Ranges) == 0 {
		return false
	}
	later, writes := map[*call]bool{}, false
	for _, o := range w.listed {
		if o.kind != explicit || o.call == k || o.ask.At.Earliest > end {
			continue
		}
		writes = writes || o.mode.Writes()
		if o.answer == nil || !o.answer.At.Before(w.ask.At) {
			later[o.call] = true
		}
	}
	return len(later) >= laterRanges && (r.kind == explicit || writes)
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
