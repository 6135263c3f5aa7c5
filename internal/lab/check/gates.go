package check

import (
	"cmp"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/keyspace"
	"rowlock/internal/lab/history"
)

// A first call may wait with its keys free only while its table is jammed or in a burst. A jam takes 8 holders that
// wait, and a burst 16 transactions. So a table's load counts each transaction that may be in it, and a second time
// if it may have waited as a holder. The sharded tables of one shard count as one, and there 2 holders can be a jam.
const (
	crowdedLoad = 16
	// jamMemory is how long a table may stay wary of newcomers: they come a few at a time until some have finished.
	jamMemory = time.Second
)

// gates know how crowded each table has been. They are told of both sides of key zero.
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
	load, crowded int
	thinned       clock.Time // when its load last fell below crowded
}

// A visitor is a transaction, as the gates see it.
type visitor struct {
	id     history.TxnID
	source int
	gates  []*gate
	waits  int // its calls that may have waited while it held locks
	gone   clock.Time

	firstGates [3]*gate
}

func newGates(shards int) gates {
	return gates{shards: cmp.Or(shards, keyspace.DefaultShards), all: map[gateID]*gate{}, visitors: map[history.TxnID]*visitor{}}
}

// of yields the gates that a call passes, some more than once.
func (gs *gates) of(ask *history.Event, yield func(*gate)) {
	at := func(id gateID, crowded int) *gate {
		if gs.all[id] == nil {
			gs.all[id] = &gate{crowded: crowded}
		}
		return gs.all[id]
	}
	if !ask.Table.IsSharded() {
		yield(at(gateID{table: ask.Table}, crowdedLoad))
		return
	}
	for _, key := range ask.Keys {
		yield(at(gateID{keyspace.Sharded(0), ask.Table.ShardOf(key, gs.shards)}, crowdedLoad/4))
	}
}

func (g *gate) add(n int, now clock.Time) {
	was := g.load
	if g.load += n; was >= g.crowded && g.load < g.crowded {
		g.thinned = now
	}
}

func (v *visitor) weight() int { return 1 + min(v.waits, 1) }

func (v *visitor) addWaits(n int, now clock.Time) {
	was := v.weight()
	v.waits += n
	for _, g := range v.gates {
		g.add(v.weight()-was, now)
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
	case e.Kind == history.Answer && e.Call > 1 && e.Outcome == history.OK && e.Waited == 0:
		v.addWaits(-min(v.waits, 1), now)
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
	if len(v.gates) > 0 || ask.Table.IsSharded() && len(ask.Keys) > 1 { // such a call holds its keys in one shard while it waits in the next
		v.addWaits(1, ask.At.Latest)
	}
	gs.of(ask, func(g *gate) {
		if !slices.Contains(v.gates, g) {
			v.gates = append(v.gates, g)
			g.add(v.weight(), ask.At.Latest)
		}
	})
}

func (gs *gates) remove(v *visitor) {
	for _, g := range v.gates {
		g.add(-v.weight(), v.gone)
	}
	v.gates = nil
	delete(gs.visitors, v.id)
}

// mayBeKeptOut reports whether k is a call that can have waited outside its table, and that table has been crowded since.
// Any call that precedes the first grant may be the first to reach an owner.
func (c *Checker) mayBeKeptOut(k *call) (crowded bool) {
	if !k.opening || k.answer != nil && k.answer.Outcome == history.Conflict {
		return false
	}
	c.gates.of(k.ask, func(g *gate) { crowded = crowded || g.load >= g.crowded || g.thinned > k.asked.Add(-jamMemory) })
	return crowded
}
