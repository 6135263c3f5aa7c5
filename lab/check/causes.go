package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/history"
)

// A strict history has every fault, with what it may cost. So there each error needs a cause:
//
//   - ErrAborted, a fault that takes away one of the transaction's shards or silences its client (rules 17 and 18), or an operator's kill.
//     A shard whose standby takes over is not taken from a mirrored transaction (survival.go).
//   - ErrUnavailable, a lost shard, a silent client, or an owner that is overloaded.
//   - ErrLimit, more keys than the budget (rule 9).
//
// The machine is a fault too, when it leaves a process without a core. That is known only afterwards,
// so whatever it could excuse is an accusation until the history has ended.
const (
	// aftermath is how long after a fault or a starvation its effects may last: a lease.
	aftermath = defaultLease
	// harmfulStarvation is the least that can cost a lock or a call. Any starvation can slow a scene.
	harmfulStarvation = 300 * time.Millisecond
	// onset is how long a fault may take to get hold of a client.
	onset = 300 * time.Millisecond
)

type causes struct {
	faults      []*fault
	starvations []period
	load        load
	accusations []accusation
}

type fault struct {
	history.Harm
	note string
	host int32
	period
}

type accusation struct {
	promise Promise
	why     string
	proof   []*history.Event
	excused func() bool
}

func (c *Checker) accuse(p Promise, why string, excused func() bool, proof ...*history.Event) {
	c.causes.accusations = append(c.causes.accusations, accusation{p, why, proof, excused})
}

func (c *Checker) judgeAccusations() {
	for _, a := range c.causes.accusations {
		if a.excused() {
			c.report.Verdicts[a.promise].Excused++
		} else {
			c.now = a.proof[0].At.Earliest // for the list
			c.violate(a.promise, a.why, a.proof...)
		}
	}
}

// during reports whether such a fault was in force during p, or had just ended.
func (cs *causes) during(p period, such func(*fault) bool) bool {
	p.from = p.from.Add(-aftermath)
	return slices.ContainsFunc(cs.faults, func(f *fault) bool { return f.overlaps(p) && such(f) })
}

func anyFault(*fault) bool { return true }

// starved is the same for a process that did not get to run for that long.
func (cs *causes) starved(p period, least time.Duration) bool {
	p.from = p.from.Add(-aftermath)
	return slices.ContainsFunc(cs.starvations, func(s period) bool { return s.length() >= least && s.overlaps(p) })
}

// holdsUpAnyCycle has the two physical limits of rule 12: stalls that add up, and detection without CPU.
func (cs *causes) holdsUpAnyCycle(p period) bool {
	return cs.starved(p, harmfulStarvation) || cs.during(p, func(f *fault) bool { return f.Several })
}

// seekCause is given every event of a strict history, and its transaction if that is running.
func (c *Checker) seekCause(t *txn, e *history.Event) {
	switch cs := &c.causes; {
	case e.Kind == history.Stall && e.More().Harm != nil:
		cs.faults = append(cs.faults, &fault{*e.More().Harm, e.Note, e.Host, period{e.At.Earliest, never}})
		c.shield(cs.faults[len(cs.faults)-1])
	case e.Kind == history.Unstall:
		if i := slices.IndexFunc(cs.faults, func(f *fault) bool { return f.note == e.Note && f.to == never }); i >= 0 {
			cs.faults[i].to = e.At.Latest
		}
	case e.Kind == history.Starved:
		cs.noteStarvation(e)
	case e.Kind == history.Played:
		c.judgeScene(e)
	case t == nil || e.Kind == history.Ask || e.Kind == history.Unlock || e.Kind == history.Release:
	default:
		c.judgeOutcome(t, e)
	}
}

// noteStarvation leaves out that of a process which was paused on purpose.
func (cs *causes) noteStarvation(e *history.Event) {
	p := period{e.Began(), e.At.Latest}
	paused := func(f *fault) bool {
		return (f.host == e.Host && f.Silence > 0 || f.Several) && f.overlaps(period{p.from, p.from.Add(history.TickEvery)})
	}
	if !slices.ContainsFunc(cs.faults, paused) {
		cs.starvations = append(cs.starvations, p)
	}
}

func (c *Checker) judgeScene(e *history.Event) {
	count := c.report.Scenes[e.Note]
	if count == nil {
		count = new(SceneCount)
		c.report.Scenes[e.Note] = count
	}
	count.Played++
	c.report.Verdicts[Scenes].Evidence++
	if e.More().Error == "" {
		return
	}
	p := period{e.Began(), e.At.Latest}
	c.accuse(Scenes, "in "+e.Note+", "+e.More().Error, func() bool {
		excused := e.More().Slow && (c.causes.during(p, anyFault) || c.causes.starved(p, 0))
		if node := e.More().Via; node != "" {
			struck := func(f *fault) bool { return f.strikesClient(e.Host, node) }
			excused = c.causes.during(p, struck) || p.length() >= harmfulStarvation && c.causes.starved(p, harmfulStarvation)
		}
		if excused {
			count.Excused++
		} else {
			count.Failed++
		}
		return excused
	}, e)
}

// noteShards is given each Ask.
func (c *Checker) noteShards(t *txn, e *history.Event) {
	const all = -1
	shard := all
	if !e.Table.IsSharded() {
		shard = e.Table.Shard(c.config.Shards)
		c.causes.load.noteAsk(shard, t.id.Client, e.At.Earliest)
	}
	if t.calls == 0 {
		c.report.Verdicts[AbortCause].Evidence++
	}
	if !slices.Contains(t.shards, shard) {
		t.shards = append(t.shards, shard)
	}
}

// judgeOutcome is given all that t's calls have returned, before the rest of the checker is.
func (c *Checker) judgeOutcome(t *txn, e *history.Event) {
	var k *call
	p := period{e.Began(), e.At.Latest}
	switch i := slices.IndexFunc(t.open, func(k *call) bool { return k.ask.Call == e.Call }); {
	case e.Kind == history.Answer && i >= 0:
		k, p.from = t.open[i], t.open[i].asked
		c.judgeAnswer(k, e, p)
	case (e.Kind == history.Released || e.Kind == history.Unlocked) && t.freeing != nil:
		p.from = t.freeing.At.Earliest
		c.noteLetThrough(t, e, p)
	case e.Kind == history.Checked:
		c.judgeDoubt(t, e)
	}
	switch {
	case e.Outcome == history.Aborted && t.aborted == nil && !e.More().Killed:
		c.judgeAbort(t, e)
	case e.Outcome == history.Unavailable && e.Kind != history.Checked:
		c.judgeRefusal(t, k, e, p)
	case (e.Outcome == history.Unknown || e.Outcome == history.Invalid) && t.release == nil:
		c.violate(RefusalCause, "a call failed with an error that the contract does not name for it", e)
	}
}

func (c *Checker) judgeAnswer(k *call, e *history.Event, p period) {
	c.report.Verdicts[RefusalCause].Evidence++
	if e.Outcome == history.Limit && k.entries <= k.table.Budget {
		c.violate(RefusalCause, fmt.Sprintf("%d keys met a limit under a budget of %d", k.entries, k.table.Budget), k.ask, e)
	}
	if e.Outcome == history.OK && e.Waited == 0 && !k.table.id.IsSharded() {
		c.causes.load.noteGrant(k.table.id.Shard(c.config.Shards), p)
	}
	if k.queues() {
		return
	}
	c.report.Verdicts[NeverWaits].Evidence++
	if e.Waited > 0 {
		c.violate(NeverWaits, "it stood in a queue", k.ask, e)
	} else if e.Outcome == history.Timeout {
		c.accuse(NeverWaits, "it timed out", func() bool { return c.causes.during(p, anyFault) }, k.ask, e)
	}
}

// strikesClient reports whether f keeps t's client from its locks. Through the public API, its node is part of that client.
func (f *fault) strikesClient(host int32, via string) bool {
	return f.host == host && f.Aborts || slices.Contains(f.Nodes, via)
}

// judgeRefusal is given an ErrUnavailable, and its call if that was for locks.
func (c *Checker) judgeRefusal(t *txn, k *call, e *history.Event, p period) {
	cause := func(f *fault) bool {
		return len(f.Shards) > 0 || f.strikesClient(t.host, t.via) || f.host == t.host && f.Silence > 0
	}
	if c.causes.during(p, cause) {
		return
	}
	node, overloaded := overloadedNode(e)
	if overloaded && k != nil && !k.table.id.IsSharded() {
		c.causes.load.noteOwner(node, k.table.id.Shard(c.config.Shards))
	}
	// An overload may turn away only a call for locks in a shard where its transaction has none. Any other was given up, whatever its error says.
	mayBeRefused := overloaded && k != nil && !c.holdsInShardOf(k)
	proof := []*history.Event{e}
	if k != nil {
		proof = append(proof, k.ask)
	}
	c.accuse(RefusalCause, "a call failed with ErrUnavailable, though no shard was lost", func() bool {
		flooded := func(f *fault) bool { return len(f.Flooders) > 0 }
		return mayBeRefused && c.causes.during(p, flooded) && c.causes.load.wasOverloaded(node, p.to, c.causes.faults) || c.causes.starved(p, harmfulStarvation)
	}, proof...)
}

// overloadedNode returns the address of the node that an error calls overloaded.
func overloadedNode(e *history.Event) (addr string, ok bool) {
	text, ok := strings.CutSuffix(e.More().Error, " is overloaded")
	return text[strings.LastIndex(text, " ")+1:], ok
}

// holdsInShardOf reports whether k's transaction had been granted a lock in k's shard before it asked, which it still has.
func (c *Checker) holdsInShardOf(k *call) bool {
	return slices.ContainsFunc(k.txn.holdings, func(h *holding) bool {
		if h.table.id.IsSharded() || k.table.id.IsSharded() || h.table.id.Shard(c.config.Shards) != k.table.id.Shard(c.config.Shards) {
			return false
		}
		earlier := func(cl *claim) bool { return cl.held() && cl.answer.At.Before(k.ask.At) }
		for cl := range h.claims {
			if earlier(&cl) {
				return true
			}
		}
		return slices.ContainsFunc(h.ranges, earlier)
	})
}

// judgeDoubt is given each Err. A holder whose client is kept from every node for longer than its lease is aborted
// when that lease ends (rule 17). One that has more patience is in doubt meanwhile, and may find its locks kept.
func (c *Checker) judgeDoubt(t *txn, e *history.Event) {
	if e.Outcome != history.OK && e.Outcome != history.Unavailable || t.via != "" || t.doubtedTooLong {
		return
	}
	lease := c.leaseOf(c.pulses[t.source])
	for _, f := range slices.Backward(c.causes.faults) {
		if f.from < t.holdsSince {
			return
		}
		limit := lease + onset
		if isOver := e.At.Latest > f.from.Add(f.Silence); isOver || e.Outcome == history.Unavailable {
			limit = c.patience(t, f.from.Add(onset)) + onset
		}
		if f.host == t.host && f.Silence > limit && e.Began() > f.from.Add(limit) {
			t.doubtedTooLong = true
			why := fmt.Sprintf("%v was not aborted %v into %s, under a lease of %v", t.id, round(e.Began().Sub(f.from)), f.note, lease)
			c.accuse(LossReported, why, func() bool { return c.causes.starved(period{f.from, f.from.Add(onset)}, harmfulStarvation) }, e)
			return
		}
	}
}

// noteLetThrough counts a release as work for its owner, if its transaction had waited: a flood's waiters all leave at its end.
func (c *Checker) noteLetThrough(t *txn, e *history.Event, p period) {
	if first := &t.holdings[0].firstCall; e.Kind == history.Released && first.waited() > 0 && !first.table.id.IsSharded() {
		for _, at := range []clock.Time{p.from, p.to} {
			c.causes.load.noteAsk(first.table.id.Shard(c.config.Shards), t.id.Client, at)
		}
	}
}
