// Package check judges a history against the promises, from the clients' view alone.
//
// It raises no false alarm, however clients pause and however far their clocks differ, because it keeps two
// estimates of what a transaction holds and uses each only on its safe side:
//
//	        Ask     Answer            last nil from Err or Validate    Release returns nil
//	certain          |====================================|
//	possible |------------------------------------------------------------------|
//
// Unlock ends a key's certain hold when it is called, and its possible hold when it returns nil.
//
// Two certain holds must not conflict, and a cycle of certain holds must not last. A call that waited must have had a
// possible hold in its way, and a victim a cycle of them.
//
// A Checker does no I/O and reads no clock. It remembers the transactions that are running, a few seconds of those
// that waited, and a cache of fences of fixed size.
package check

import (
	"cmp"
	"math"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/agenda"
	"rowlock/lab/history"
)

const (
	never = clock.Time(math.MaxInt64)

	// linger is how long a transaction may be in the way after its Release failed or its process died:
	// a lease, and the longest that a fault keeps its last messages under way.
	linger = 20 * time.Second
)

// Config is what the cluster was set to, and what is wanted of the checker.
type Config struct {
	history.Settings
	// Stalls is added to the 2 s that a cycle may stand, for faults that the history does not record.
	Stalls time.Duration
	// Moves is set if shards were handed over meanwhile. That is no fault, and excuses no wait. But a shard that moves is
	// away for a moment, which is a reason to yield.
	Moves bool
	// From is set if the events begin only RunUp before it. Earlier violations are then not counted.
	From clock.Time
	// List, if set, is given a line on each violation and each excused cycle, as it is found.
	List func(line string)
}

// RunUp is how much of a history is needed to judge what follows. An older transaction is not seen,
// so a wait for it looks like a wait for nobody.
const RunUp = linger

// A Checker is given the events of a history in order of At.Earliest. It keeps them, and never changes them.
type Checker struct {
	config Config
	report Report
	now    clock.Time

	finished bool

	txns   map[history.TxnID]*txn // those that can still block someone
	tables map[keyspace.Table]*table
	keys   keyIndex
	stuck  []*txn // those that have lately counted on their locks while a call was open
	fences fenceCache
	stalls stalls
	pulses pulses
	gates  gates
	causes causes // only of a strict history

	withdrawals withdrawals
	recoveries  recoveries
	noEtcd      map[int]clock.Time // by shard: when its owner was last seen without etcd

	agenda                 agenda.Agenda[clock.Time, func()] // judgements that wait for every event that could come before some instant
	retired                []*txn                            // those whose waits are still remembered, oldest first
	searches               int
	nextScan, nextStranded clock.Time
	blind                  []period // when a source whose last calls were lost may have been in anyone's way

	scratch struct {
		hashes []uint64
		near   []*claim
	}
}

type period struct{ from, to clock.Time }

func (p period) length() time.Duration { return p.to.Sub(p.from) }

func (p period) overlaps(o period) bool { return p.from <= o.to && o.from <= p.to }

// New returns a Checker that has seen nothing.
func New(config Config) *Checker {
	config.Shards = cmp.Or(config.Shards, keyspace.DefaultShards)
	return &Checker{
		config: config,
		report: newReport(config.Strict),
		pulses: pulses{},
		causes: causes{load: newLoad()},
		gates:  newGates(config.Shards),
		txns:   map[history.TxnID]*txn{},
		tables: map[keyspace.Table]*table{},

		withdrawals: withdrawals{},
		recoveries:  recoveries{ended: map[history.TxnID]clock.Time{}, actsFor: map[history.TxnID]history.TxnID{}},
		noEtcd:      map[int]clock.Time{},
	}
}

// Add takes the next event.
func (c *Checker) Add(e *history.Event) {
	c.advance(e.At.Earliest)
	c.report.count(e)
	c.gates.note(e)
	t := c.txns[e.Txn]
	if c.recoveries.note(e) || t != nil && !c.notePhase(t, e) {
		return
	}
	if c.config.Strict {
		c.seekCause(t, e)
	}
	switch {
	case e.Kind == history.Ask:
		c.ask(t, e)
	case e.Kind == history.Stall || e.Kind == history.Unstall:
		c.stalls.note(e)
	case e.Kind == history.NoEtcd:
		for _, shard := range e.More().Shards {
			c.noEtcd[shard] = e.At.Latest
		}
	case e.Kind == history.End:
		c.pulses.note(e)
		c.endSource(e)
	case e.Kind == history.Tick:
		c.pulses.note(e)
	case t != nil: // or else it has asked for nothing
		c.addOf(t, e)
	}
}

// addOf takes an event of a transaction that is running.
func (c *Checker) addOf(t *txn, e *history.Event) {
	c.checkFinal(t, e)
	switch {
	case e.Kind == history.Answer:
		c.answer(t, e)
	case e.Kind == history.Checked || e.Kind == history.Verified:
		c.believe(t, e)
	case e.Kind == history.Unlock && e.More().Rollback:
		c.rollBack(t, e)
	case e.Kind == history.Unlocked && e.More().Rollback && e.Outcome == history.OK:
		c.rolledBack(t, e)
	case e.Kind == history.Unlock:
		c.unlock(t, e)
	case e.Kind == history.Unlocked && e.Outcome == history.OK:
		c.unlocked(t, e)
	case e.Kind == history.Release:
		t.release = cmp.Or(t.release, e)
	case e.Kind == history.Released:
		c.released(t, e)
	}
	if e.Outcome == history.Deadlock && e.Kind != history.Unlocked { // which does not record the cycle
		c.judgeVictim(t, e)
	}
}

// Finish makes the judgements that were still open, and returns the verdicts. Nothing may be added after it.
func (c *Checker) Finish() *Report {
	for _, t := range c.txns {
		for _, call := range t.open {
			c.judgeWait(call)
		}
	}
	c.finished = true
	c.advance(never)
	c.judgeAccusations()
	return &c.report
}

func (c *Checker) advance(now clock.Time) {
	for c.agenda.DueBefore(now) {
		_, judge := c.agenda.Pop()
		judge()
	}
	c.now = now
	if now >= c.nextScan && now != never {
		c.nextScan = now.Add(scanEvery)
		c.findStandingCycles()
		c.findStranded()
		c.findLateYields()
		c.forgetWaits()
		c.withdrawals.forget(now)
	}
}

func (c *Checker) endSource(e *history.Event) {
	until := e.At.Latest.Add(linger)
	if e.Outcome != history.OK {
		// It may have run on for as long as a kernel keeps pages unwritten.
		c.blind = append(c.blind, period{e.At.Earliest, until.Add(35 * time.Second)})
	}
	for _, t := range c.txns {
		if t.source == e.Source {
			for _, call := range t.open {
				c.judgeWait(call)
			}
			t.open, t.orphaned = nil, t.open
			c.retireAfter(t, until)
		}
	}
}

// isBlind reports whether calls that were never recorded may have been made during p.
func (c *Checker) isBlind(p period) bool {
	for _, b := range c.blind {
		if b.overlaps(p) {
			return true
		}
	}
	return false
}
