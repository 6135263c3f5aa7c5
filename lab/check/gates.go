package check

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// A first call may wait with its keys free only while its table is jammed or in a burst. A jam takes 8 holders that
// wait at once, and a burst 16 transactions. The sharded tables of one shard count as one, and there it takes a quarter of that.
const (
	leastJam, leastBurst = 8, 16
	// jamMemory is how long a table may stay wary of newcomers: they come a few at a time until some have finished.
	jamMemory = time.Second
)

// gates know how crowded each table has been.
type gates struct {
	shards   int
	all      map[gateID]*gate
	visitors map[history.TxnID]*visitor
	leaving  []*visitor // those that were not seen to release, by gone
}

type gateID struct {
	table keyspace.Table
	shard int
}

type gate struct {
	present, waiting level // transactions, and those of them that may be waiting as holders
}

// A level is a count, and when it was last high enough to explain a wait.
type level struct {
	count, high int
	wasHigh     clock.Time
}

func (l *level) note(now clock.Time) {
	if l.count >= l.high {
		l.wasHigh = max(l.wasHigh, now)
	}
}

func (l *level) lower(now clock.Time) {
	l.note(now)
	l.count--
}

func (l *level) highSince(t clock.Time) bool { return l.count >= l.high || l.wasHigh > t }

// A visitor is a transaction, as the gates see it.
type visitor struct {
	id     history.TxnID
	source int
	gates  []*gate
	calls  int        // those not seen to be granted, or refused for a conflict
	waits  bool       // one of them may be waiting while it holds locks
	asked  clock.Time // since when it has had such calls
	gone   clock.Time

	firstGates [3]*gate
}

func newGates(shards int) gates {
	return gates{shards: shards, all: map[gateID]*gate{}, visitors: map[history.TxnID]*visitor{}}
}

// of yields the gates that a call passes, some more than once.
func (gs *gates) of(ask *history.Event, yield func(*gate)) {
	at := func(id gateID, share int) *gate {
		if gs.all[id] == nil {
			gs.all[id] = &gate{present: level{high: leastBurst / share}, waiting: level{high: leastJam / share}}
		}
		return gs.all[id]
	}
	if !ask.Table.IsSharded() {
		yield(at(gateID{table: ask.Table}, 1))
		return
	}
	for shard := 0; len(ask.Ranges) > 0 && shard < gs.shards; shard++ {
		yield(at(gateID{keyspace.Sharded(0), shard}, 4))
	}
	for _, key := range ask.Keys {
		yield(at(gateID{keyspace.Sharded(0), ask.Table.ShardOf(key, gs.shards)}, 4))
	}
}

// noteAnswer forgets a call that has proved not to have waited. A slow one may have, at an owner that has since failed.
func (v *visitor) noteAnswer(e *history.Event) {
	waited := e.Waited > 0 || e.At.Latest.Sub(v.asked) >= longAfter
	v.calls--
	if !v.waits {
		return
	}
	v.waits = v.calls > 0
	for _, g := range v.gates {
		if waited {
			g.waiting.note(e.At.Latest)
		}
		if !v.waits {
			g.waiting.count--
		}
	}
}

func (gs *gates) note(e *history.Event) {
	for ; len(gs.leaving) > 0 && gs.leaving[0].gone < e.At.Earliest; gs.leaving = gs.leaving[1:] {
		gs.remove(gs.leaving[0])
	}
	switch v, now := gs.visitors[e.Txn], e.At.Latest; {
	case e.Kind == history.Ask:
		gs.enter(v, e)
	case e.Kind == history.End:
		for _, v := range gs.visitors {
			if v.source == e.Source && v.gone == never {
				v.gone, gs.leaving = now.Add(linger), append(gs.leaving, v)
			}
		}
	case v == nil:
	case e.Kind == history.Answer && (e.Outcome == history.OK || e.Outcome == history.Conflict) && v.calls > 0:
		v.noteAnswer(e)
	case e.Kind == history.Released && e.Outcome == history.OK:
		v.gone = now
		gs.remove(v)
	case e.Kind == history.Released && v.gone == never:
		v.gone, gs.leaving = now.Add(linger), append(gs.leaving, v)
	}
}

func (gs *gates) enter(v *visitor, ask *history.Event) {
	if v == nil {
		v = &visitor{id: ask.Txn, source: ask.Source, gone: never}
		v.gates, gs.visitors[v.id] = v.firstGates[:0], v
	}
	v.calls++
	if v.calls == 1 {
		v.asked = ask.At.Earliest
	}
	// A call for several keys of a sharded table counts as a holder in one shard while it waits in another.
	if !v.waits && (len(v.gates) > 0 || ask.Table.IsSharded() && len(ask.Keys) != 1) {
		v.waits = true
		for _, g := range v.gates {
			g.waiting.count++
		}
	}
	gs.of(ask, func(g *gate) {
		if !slices.Contains(v.gates, g) {
			v.gates = append(v.gates, g)
			g.present.count++
			if v.waits {
				g.waiting.count++
			}
		}
	})
}

func (gs *gates) remove(v *visitor) {
	for _, g := range v.gates {
		g.present.lower(v.gone)
		if v.waits {
			g.waiting.lower(v.gone)
		}
	}
	v.gates = nil
	delete(gs.visitors, v.id)
}

// mayBeKeptOut reports whether k is a call that can have waited outside its table, and that table has been crowded since.
// Any call that precedes the first grant may be the first to reach an owner.
// A burst is let in in order, so it does not explain why later first calls have passed this one over.
func (c *Checker) mayBeKeptOut(k *call) (crowded bool) {
	if !k.opening || !k.queues() || k.answer != nil && k.answer.Outcome == history.Conflict {
		return false
	}
	since := k.asked.Add(-jamMemory - c.config.Stalls) // on a machine that stalls, those let in take longer to finish
	c.gates.of(k.ask, func(g *gate) {
		crowded = crowded || g.waiting.highSince(since) || g.present.highSince(since) && !k.overtaken
	})
	return crowded
}
