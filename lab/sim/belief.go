package sim

import (
	"errors"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

// A belief is what an application knows of one transaction from its calls alone.
type belief struct {
	granted  []grant
	believed [maxTables]claim // the sum of granted
	lost     string           // which of that its owners were without, if any, before it asked to release

	certain      [maxTables]claim // what it had when HeldUntil last answered
	certainUntil clock.Time

	made    []*request                           // all that lock
	allowed []*request                           // those whose keys it may be holding
	asked   [maxTables][keyspace.NumModes]keySet // all that it ever asked for
	entries [maxTables]int                       // all that it ever asked for, counted as the budget does and with repeats
	counted [maxTables]keySet                    // the keys that surely count toward its weight
}

type grant struct {
	claim
	txn     *txn
	table   int
	level   uint32
	fence   int64
	isRange bool
}

func (b *belief) allow(c *call) {
	b.made, b.allowed = append(b.made, c.requests...), append(b.allowed, c.requests...)
	for _, q := range c.requests {
		b.asked[q.table][q.mode.Index()] |= q.keys
		b.entries[q.table] += q.keys.len()
		if c.op == lockRange {
			b.entries[q.table]++
		}
	}
}

// mayCover returns the most that coarsening can take in a table: for each writing mode, the span of what was asked in it.
func (b *belief) mayCover(table int) (c claim) {
	for _, mode := range []keyspace.Mode{keyspace.NoKeyUpdate, keyspace.Exclusive} {
		c.add(claimOf(b.asked[table][mode.Index()].hull(), mode))
	}
	return c
}

func (b *belief) believe(g grant) {
	b.granted = append(b.granted, g)
	b.believed[g.table].add(g.claim)
}

// disown gives up what a rollback or an unlock frees, as that begins.
func (b *belief) disown(c *call) {
	granted := b.granted
	b.granted, b.believed, b.certainUntil = nil, [maxTables]claim{}, 0
	for _, g := range granted {
		if c.op == unlock && g.level > c.level && g.table == c.table && !g.isRange {
			g.claim = g.without(c.frees)
		}
		if c.op == unlock && g.all != 0 || g.level <= c.level {
			b.believe(g)
		}
	}
}

// judgeUnlock follows an unlock that has returned nil. From now on the keys that it took from earlier calls must block nobody.
func (r *run) judgeUnlock(c *call) {
	if c.mustFail {
		r.fail(Justified, "%s succeeds while a call on its table is out", c)
	}
	for _, o := range c.txn.made[:c.earlier] {
		if o.table == c.table && o.level > c.level && !o.isRange() {
			o.unlocked |= o.keys & c.frees
		}
	}
	r.counts.Unlocks++
	for _, v := range r.views {
		for i := range v.holds {
			if h := &v.holds[i]; h.txn == c.txn && v.served() && c.txn.trusted() {
				r.checkHold(h)
			}
		}
	}
}

func (t *txn) trusted() bool {
	return t.cause == nil && !t.client.Dead && t.Trusted(t.client.Clock())
}

// judge checks the outcome of a call.
func (r *run) judge(c *call) {
	t := c.txn
	switch {
	case c.Err != nil:
		r.judgeFailure(c)
		r.checkLeftNothing(c)
	case c.locks():
		r.counts.Grants++
		for i, q := range c.requests {
			r.judgeGrant(q, c.Grant(i))
		}
		if c.spans {
			r.counts.Spanned++
			r.findEdges() // those to its parts are hard now
		}
	case c.op == rollback:
		t.allowed = slices.DeleteFunc(t.allowed, func(o *request) bool { return o.level > c.level && o.rollbacks <= c.rollbacks })
	case c.op == unlock:
		r.judgeUnlock(c)
	case c.op == validate:
		r.checkErr(t, nil)
	case c.op == release:
		r.judgeRelease(t)
	}
	r.checkStanding(t)
}

func (r *run) judgeGrant(c *request, told *holder.Grant) {
	t, tb, keys := c.txn, r.tables[c.table], c.keys
	if c.op == lockAvailable {
		keys = setOf(c.Picked)
		if keys&^c.keys != 0 || len(c.Picked) > c.limit || len(c.Picked) != keys.len() {
			r.fail(OnlyAsked, "%s, with a limit of %d, took %v", c, c.limit, c.Picked)
		}
		r.checkPicks(c, keys)
		if keys == 0 {
			return
		}
	}
	t.believe(grant{claim: claimOf(keys, c.mode), table: c.table, level: c.level, isRange: c.isRange()})
	for i, held := range told.Ranges {
		if c.rollbacks == t.rollbacks {
			t.believe(grant{claim: claimOf(spanOf(held), told.RangeModes[i]), table: c.table, level: reported, isRange: true})
		}
	}
	if told.Entries > tb.limits.ExactLimit+2 {
		r.fail(Bound, "%s is told of %d entries", c, told.Entries)
	}
	if !c.isRange() {
		t.counted[c.table] |= keys
	}
	// A grant that is not trusted cannot be acted on, and may be older than those that others have heard of.
	if !t.trusted() {
		return
	}
	if !tb.id.IsSharded() {
		r.checkFence(c, keys, told.Fence)
		return
	}
	for _, k := range tb.keys {
		if key := keySet(1) << numberOf(k); keys&key != 0 {
			r.checkFence(c, key, told.Fences[tb.id.ShardOf(k, r.Shards)])
		}
	}
}

func (r *run) checkFence(c *request, keys keySet, fence int64) {
	g := grant{claim: claimOf(keys, c.mode), txn: c.txn, fence: fence}
	for _, earlier := range r.grants[c.table] {
		if earlier.fence >= fence && earlier.txn != c.txn && earlier.conflicts(g.claim) {
			r.fail(Fences, "%s has fence %d, after %s had %d", c, fence, earlier.txn, earlier.fence)
		}
	}
	r.grants[c.table] = append(r.grants[c.table], g)
}

func (r *run) judgeFailure(c *call) {
	t := c.txn
	switch err := c.Err; {
	case t.cause != nil || err == holder.ErrWithdrawn:
	case errors.Is(err, holder.ErrYield):
		r.judgeYield(c)
	case errors.Is(err, holder.ErrUnavailable):
		// Any node may be asked the way to a shard.
		r.counts.Unavailable++
		if !r.excused(t, r.troubleSince(c), t.hosts|r.nodeHosts()) && !r.connectsSlowly(c) {
			r.fail(Justified, "%s: %v", c, err)
		}
	case errors.Is(err, holder.ErrConflict) && (c.op == tryLock || c.op == lockAvailable):
	case errors.Is(err, holder.ErrLimit) && slices.ContainsFunc(c.requests, r.mayBeOver):
	case errors.Is(err, holder.ErrInvalid) && c.locks() && c.rollbacks < t.rollbacks:
	case errors.Is(err, holder.ErrInvalid) && c.mustFail:
	default:
		r.fail(Justified, "%s: %v", c, err)
	}
}

// mayBeOver reports whether c could have been refused for a reason. In a sharded table a key counts once,
// however many calls name it, and those of other calls that were refused do not count at all.
// One of several requests does: its call had room until it was refused for another. Each table lock but the first counts as two.
func (r *run) mayBeOver(c *request) bool {
	t, table := c.txn, c.table
	entries := t.entries[table]
	if r.tables[table].id.IsSharded() {
		var named keySet
		ranges := 0
		for _, o := range t.made {
			switch {
			case o.table != table || o.call != c.call && len(o.requests) == 1 && errors.Is(o.Err, holder.ErrLimit):
			case o.isRange():
				ranges++
			default:
				named |= o.keys
			}
		}
		entries = named.len() + 2*max(ranges-1, 0)
	} else if asked := t.asked[table]; r.tables[table].limits.Budget == 1 && entries > 2 &&
		asked[keyspace.NoKeyUpdate.Index()] != 0 && asked[keyspace.Exclusive.Index()] != 0 {
		return true // it may need a range in each writing mode, and the second counts against the budget
	}
	return entries > r.tables[table].limits.ExactLimit || r.Memory < ampleMemory
}

func (r *run) nodeHosts() (hosts world.Hosts) {
	for _, n := range r.Nodes {
		hosts |= n.Host
	}
	return hosts
}

// Ended is for world.Observer.
func (r *run) Ended(ended *holder.Txn) {
	t := ended.Data.(*txn)
	t.cause, t.endedAt = ended.Cause(), r.Now
	r.Logf("%s ends: %v", t, t.cause)
	switch {
	case errors.Is(t.cause, deadlock.Err):
		r.judgeVictim(t)
	case t.releasing && errors.Is(t.cause, holder.ErrInvalid), t.killed, errors.Is(t.cause, holder.ErrClosed):
	case !r.mayBeAborted(t):
		r.fail(Justified, "%s: %v", t, t.cause)
	default:
		r.counts.Aborts++
	}
}

// checkErr checks what Err or Validate has said, and that it agrees with Trusted, on which the oracle relies.
func (r *run) checkErr(t *txn, err error) {
	if (err == nil) != t.trusted() {
		r.fail(ToldFirst, "Err of %s is %v, but Trusted is %t", t, err, t.trusted())
	}
}

// ClientStepped is for world.Observer.
func (r *run) ClientStepped(c *world.Client) {
	// It asks again after a verdict that it refuses, but that request may have to wait for credit.
	if m := &c.Reply; m.Status == wire.Status_DEADLOCK {
		t := r.txns[deadlock.TxnID{Client: c.Holder.ID(), Seq: m.Txn}]
		t.spared = t.spared || t.cause == nil
		t.outgrew = t.outgrew || t.cause == nil && t.asks[m.Id].wanted()
		if t.cause == nil {
			t.refusedAt = r.Now
		}
	}
	for _, t := range r.open {
		if t.firstKey == 0 && t.Locked() > t.Carried {
			t.firstKey = r.Now
		}
	}
	r.checkBeliefs()
}

// checkBeliefs looks at what every client would answer if it were asked at this instant, paused or not.
func (r *run) checkBeliefs() {
	var all [maxTables]claim
	var lost *txn
	for _, t := range r.open {
		if len(t.granted) == 0 || !t.trusted() {
			continue
		}
		for i := range r.tables {
			if all[i].conflicts(t.believed[i]) {
				o := r.open[slices.IndexFunc(r.open, func(o *txn) bool { return o.trusted() && o.believed[i].conflicts(t.believed[i]) })]
				r.fail(Exclusion, "in table %d, %s has %v, and %s has %v", i, o, o.believed[i], t, t.believed[i])
			}
			all[i].add(t.believed[i])
		}
		if t.lost != "" {
			lost = t
		}
	}
	if lost != nil {
		r.fail(ToldFirst, "%s trusts its locks, but %s", lost, lost.lost)
	}
}
