package sim

import (
	"errors"
	"math"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

// A belief is what an application knows of one transaction from its calls alone.
type belief struct {
	granted  []grant
	believed [maxTables]claim // the sum of granted
	lost     *loss            // the first of that which its owners were without, before it asked to release

	certain      [maxTables]claim // what it had when HeldUntil last answered
	certainUntil clock.Time

	made    []*request                           // all that lock
	asked   [maxTables][keyspace.NumModes]keySet // all that they have asked for
	entries [maxTables]int                       // the same, counted as the budget does and with repeats
}

type grant struct {
	claim
	table   int
	number  uint64 // of its call
	isRange bool
	at      time.Duration
}

// anyCall is the number of a range that a grant has told of, and that any rollback may take.
const anyCall = math.MaxUint64

type loss struct {
	table int
	keys  keySet
	at    time.Duration
}

func (b *belief) noteAsked(c *call) {
	b.made = append(b.made, c.requests...)
	for _, q := range c.requests {
		b.asked[q.table][q.mode.Index()] |= q.keys
		if b.entries[q.table] += q.keys.len(); c.isRange() {
			b.entries[q.table] += 2 - q.keys.len()
		}
	}
}

// mayCover returns the most that coarsening can take in a table: for each writing mode, the span of what was asked in it.
func (b *belief) mayCover(table int) (c claim) {
	for _, mode := range [...]keyspace.Mode{keyspace.NoKeyUpdate, keyspace.Exclusive} {
		c.add(claimOf(b.asked[table][mode.Index()].hull(), mode))
	}
	return c
}

// mayHave returns the most that b can ever have held in a table.
func (b *belief) mayHave(table int) claim {
	c := b.mayCover(table)
	c.add(b.hasNamed(table))
	return c
}

// hasNamed returns all that b has ever asked for in a table.
func (b *belief) hasNamed(table int) (c claim) {
	for i, keys := range b.asked[table] {
		c.add(claimOf(keys, keyspace.Modes[i]))
	}
	return c
}

func (b *belief) believe(g grant) {
	b.granted = append(b.granted, g)
	b.believed[g.table].add(g.claim)
}

// believesSince returns when b was told of the oldest lock that is in the way of need.
func (b *belief) believesSince(table int, need claim) (_ time.Duration, found bool) {
	for i := range b.granted {
		if g := &b.granted[i]; g.table == table && g.conflicts(need) {
			return g.at, true
		}
	}
	return 0, false
}

// disown gives up what a rollback or an unlock frees, as that begins.
func (b *belief) disown(c *call) {
	granted := b.granted
	b.granted, b.believed, b.certainUntil = nil, [maxTables]claim{}, 0
	for _, g := range granted {
		switch {
		case g.number < c.savepoint:
		case c.op == rollback:
			continue
		case g.table == c.frees.table && !g.isRange:
			g.claim = g.without(c.frees.keys)
		}
		if g.all != 0 {
			b.believe(g)
		}
	}
}

func (t *txn) trusted() bool {
	return t.cause == nil && !t.client.Dead && t.Trusted(t.client.Clock())
}

// checkErr checks what Err or Validate has said, and that it agrees with Trusted, on which the oracle relies.
func (r *run) checkErr(t *txn, err error) {
	if (err == nil) != t.trusted() {
		r.fail(ToldFirst, "Err of %s is %v, but Trusted is %t", t, err, t.trusted())
	}
}

// checkStanding compares what the owners have of t with what it has been told.
func (r *run) checkStanding(t *txn) {
	if t.released && t.present {
		r.fail(Released, "%s has %v, or waits", t, t.has[:len(r.tables)])
	}
	for i := range r.tables {
		if tb := &r.tables[i]; tb.id.IsSharded() && t.exact[i].len() > tb.highestFrom(t.settings).ExactLimit {
			r.fail(Bound, "%s has %v in table %s, under %+v", t, t.exact[i], tb.id, tb.limits)
		}
		if t.releasing && (t.stage != prepared || t.cause == nil || errors.Is(t.cause, holder.ErrInvalid)) { // an aborted one frees nothing that is prepared
			continue
		}
		if missing := t.believed[i].beyond(t.has[i]); missing != 0 && t.lost == nil {
			t.lost = &loss{i, missing, r.Now}
			r.checkGrace(t)
			r.checkKept(t)
		}
		if missing := t.certain[i].beyond(t.has[i]); missing != 0 && !t.releasing && t.client.Clock() < t.certainUntil && !r.closing[t.client] {
			r.fail(ToldFirst, "%s has lost %v in table %d sooner than HeldUntil said", t, missing, i)
		}
	}
}

// ClientStepped is for world.Observer.
func (r *run) ClientStepped(*world.Client) {
	r.recycleCalls()
	r.checkBeliefs()
}

// checkBeliefs looks at what every client would answer if it were asked at this instant, paused or not.
// No owner has conflicting locks, so this is what keeps two clients from relying on such.
func (r *run) checkBeliefs() {
	for _, t := range r.open {
		if t.lost != nil && len(t.granted) > 0 && t.trusted() {
			r.fail(ToldFirst, "%s trusts its locks, but has lost %+v", t, *t.lost)
		}
	}
}

// checkWeight is for when t begins a call. A range cannot say how many keys it stands for, and a call that is out may have been granted some.
func (r *run) checkWeight(t *txn) {
	var keys, ranges [maxTables]keySet
	for _, g := range t.granted {
		if !g.isRange {
			keys[g.table] |= g.all
		}
	}
	least, most, believed := 0, 0, 0
	for _, q := range t.made {
		if q.isRange() {
			ranges[q.table] |= q.keys
			most += 2 * r.Shards
		}
	}
	for i := range r.tables {
		least, most, believed = least+(keys[i]&^ranges[i]).len(), most+t.entries[i], believed+keys[i].len()
		if t.coarsened {
			most = math.MaxInt32 // inside such a range a key counts each time that it is sent
		}
	}
	if len(t.calls) == 0 && !t.hadRange && r.undisturbed(t, t.began) && !t.leftInBackground {
		least, most = believed, believed
	}
	if weight := int(t.Locked() - t.Carried); t.cause == nil && t.lost == nil && (weight < least || weight > most) {
		r.fail(Weight, "%s weighs %d, and not from %d to %d", t, weight, least, most)
	}
}

// checkCallsWeight requires the same of all requests of a call, or two searchers could choose two victims. Its keys add to that once it is firm.
func (r *run) checkCallsWeight(a *ask, retreats int) {
	if grown := a.weight - a.call.weight; grown != 0 && (retreats <= wire.RetreatsForRanges || grown < 0) {
		r.fail(Weight, "%s began with a weight of %d, and asks with %d", a.call, a.call.weight, a.weight)
	}
}
