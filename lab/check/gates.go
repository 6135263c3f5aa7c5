package check

import (
	"maps"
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
	// A table may stay wary of newcomers until that crowd has finished (rule 4), since most permits come from those who finish.
	// jamMemory is how much longer it may take to let in those that it has kept outside, a few at a time.
	jamMemory = time.Second
	// longestStay is for how long after a crowd its last members can explain a wait. The owner's clock gives permits too, at least
	// every 5 s. Without this bound, a settlement that had once seen a crowd would excuse every first call until it ended.
	longestStay = 10 * time.Second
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
	arrivals         int
}

// A level is a count, and what is left of the last crowd that made it high enough to explain a wait.
type level struct {
	count, high     int
	newest, staying int // which arrival was the last of that crowd, and how many of them are still present
	wasHigh         clock.Time
	lastLeft        clock.Time // when one of them did, if that is later
}

// note must come before l's count is lowered, if those that it counts are evidence.
func (g *gate) note(l *level, now clock.Time) {
	if l.count >= l.high {
		l.wasHigh, l.lastLeft = max(l.wasHigh, now), max(l.lastLeft, now)
		l.newest, l.staying = g.arrivals, g.present.count
	}
}

func (l *level) noteLeaving(arrival int, now clock.Time) {
	if arrival <= l.newest {
		l.lastLeft, l.staying = max(l.lastLeft, now), l.staying-1
	}
}

// highSince reports whether l has been high since t. So it has if some of a crowd have been there since, which formed at most stay before.
func (l *level) highSince(t clock.Time, stay time.Duration) bool {
	return l.count >= l.high || (l.staying > 0 || l.lastLeft > t) && l.wasHigh > t.Add(-stay)
}

// A visit is a transaction's at one gate.
type visit struct {
	*gate
	arrival int
}

// A visitor is a transaction, as the gates see it.
type visitor struct {
	id     history.TxnID
	source int
	gates  []visit
	calls  int        // those not seen to be granted, or refused for a conflict
	waits  bool       // one of them may be waiting while it holds locks
	asked  clock.Time // since when it has had such calls
	gone   clock.Time

	firstGates [3]visit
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
			g.note(&g.waiting, e.At.Latest)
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
		if !slices.ContainsFunc(v.gates, func(at visit) bool { return at.gate == g }) {
			g.arrivals++
			v.gates = append(v.gates, visit{g, g.arrivals})
			g.present.count++
			if v.waits {
				g.waiting.count++
			}
		}
	})
}

func (gs *gates) remove(v *visitor) {
	for _, g := range v.gates {
		g.note(&g.present, v.gone)
		if v.waits {
			g.note(&g.waiting, v.gone)
			g.waiting.count--
		}
		g.present.count--
		g.present.noteLeaving(g.arrival, v.gone)
		g.waiting.noteLeaving(g.arrival, v.gone)
	}
	v.gates = nil
	delete(gs.visitors, v.id)
}

// contention says when each of a table's keys was last wanted by a call that may have waited. Only those can be a jam's.
type contention struct {
	keys map[keyspace.Key]clock.Time
	all  clock.Time // by a range, or a call with many keys
	kept int        // keys, when the old ones were last dropped
}

const contentionMemory, mostContended = longestStay + jamMemory, 64

func (n *contention) note(ask *history.Event, now clock.Time) {
	if len(ask.Keys) > mostContended || len(ask.Ranges) > 0 {
		n.all = now
		return
	}
	if n.keys == nil {
		n.keys = map[keyspace.Key]clock.Time{}
	} else if len(n.keys) > 2*n.kept {
		maps.DeleteFunc(n.keys, func(_ keyspace.Key, at clock.Time) bool { return now.Sub(at) > contentionMemory+linger })
		n.kept = len(n.keys)
	}
	for _, key := range ask.Keys {
		n.keys[key] = now
	}
}

func (k *call) wantsContended() bool {
	n, since := &k.table.contention, max(k.asked.Add(-contentionMemory), 1)
	return n.all >= since || slices.ContainsFunc(k.ask.Keys, func(key keyspace.Key) bool { return n.keys[key] >= since })
}

// mayBeKeptOut reports whether k is a call that can have waited outside its table, and that table has been crowded since.
// Any call that precedes the first grant may be the first to reach an owner. A jam can also keep out a later one that wants a contended key,
// if its transaction has used no other table.
// A burst is let in in order, so it does not explain why later first calls have passed this one over.
func (c *Checker) mayBeKeptOut(k *call) (crowded bool) {
	onlyHere := len(k.txn.holdings) == 1 && !k.table.id.IsSharded() && !k.concurrent
	if !k.opening && !(onlyHere && k.wantsContended()) || !k.queues() || k.answer != nil && k.answer.Outcome == history.Conflict {
		return false
	}
	since, stay := k.asked.Add(-jamMemory), longestStay
	if c.config.Strict {
		stay = 0 // only a starved machine has been seen to need any, and an audit needs idle cores
	}
	c.gates.of(k.ask, func(g *gate) {
		crowded = crowded || g.waiting.highSince(since, stay) || g.present.highSince(since, stay) && !k.overtaken && k.opening
	})
	return crowded
}

// heldUpFromOutside reports whether another had long waited for k's transaction when k's wait ended. No jam may keep such a call out (rule 4.4).
func (c *Checker) heldUpFromOutside(k *call, wait period) bool {
	since := wait.to.Add(-yieldLimit - c.config.Stalls)
	return k.ask.At.Latest <= since && k.waited() >= yieldLimit && !c.faultNear(wait, stallLimit) && c.waiterFor(k.txn, since) != nil
}
