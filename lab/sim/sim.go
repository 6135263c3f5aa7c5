// Package sim tries the production state machines against the contract, one seed at a time.
//
// A seed chooses a small cluster (package world), a workload on a few keys and a tiny budget, and some faults.
// An oracle watches every step. From the owners it takes which records and waits each has, the replacement that a wait needs, and how often
// that has stepped aside; from the clients, until when each trusts its locks. What was asked and granted it learns as an application would.
// It works out conflicts, bounds, weights and cycles by itself.
//
//	what a seed does    profile.go, workload.go, reuse.go, lasting.go, faults.go, holders.go, closure.go
//	what the oracle sees    view.go, graph.go
//	what it judges    belief.go, outcome.go, victims.go, cycles.go, queues.go, passes.go, yields.go, lease.go, copies.go, mirrors.go, prepared.go, surveys.go
//	what a fault may cost    excuses.go
//	which open bug a failure shows    causes.go
//
// A run ends at the first [Promise] that is broken for no known [Cause], and its seed repeats it exactly:
//
//	rowlock-lab sim --seeds 100000    names each seed that breaks one
//	rowlock-lab sim --seed 42         prints every message and fault of that seed
//
// The seeds from 1,000,000,000 on are rich in faults that strike a cycle. Those from 2,000,000,000 on lose an owner together with a waiter's client.
// Those from 3,000,000,000 on prepare most transactions, and lose the holders of their locks.
//
// An oracle that cannot fail proves nothing. So testdata/planted holds bugs, each with the promise that it must be seen to break.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/sim/meter"
	"rowlock/lab/sim/world"
)

// A Promise is one thing that the oracle checks.
type Promise string

// The promises, with the rules of the contract that make them.
const (
	Exclusion   Promise = "no two transactions have conflicting locks"                  // 1
	Whole       Promise = "a call that fails leaves nothing"                            // 2
	Parts       Promise = "a part makes no victim while its client can give it back"    // 2
	OtherKeys   Promise = "a call in a long wait holds up nobody who wants other keys"  // 4, 10
	FewPasses   Promise = "the oldest call at a key is passed only so often"            // 4
	Admitted    Promise = "only newcomers wait outside, and only while holders wait"    // 4
	WonRace     Promise = "a cancelled call succeeds if its grant won the race"         // 5
	Bound       Promise = "a transaction retains no more than its budget"               // 6, 9
	OnlyAsked   Promise = "a transaction holds only what it asked for, or its cover"    // 7 to 10, 25
	Visible     Promise = "the owners know of every wait of a holder"                   // 12
	Broken      Promise = "every cycle is broken in time"                               // 12
	OneVictim   Promise = "a cycle has one victim"                                      // 12
	RealCycle   Promise = "every victim was on a real cycle"                            // 13
	RightVictim Promise = "the victim is the weakest of its cycle"                      // 14
	Weight      Promise = "a call weighs what its transaction holds"                    // 14
	Undo        Promise = "a victim keeps its locks for a moment, and no longer"        // 15
	Released    Promise = "nothing blocks after an acknowledged release"                // 16
	Justified   Promise = "nothing fails without a reason"                              // 17, 18
	DoubtEnds   Promise = "doubt ends with the client's lease"                          // 17
	ToldFirst   Promise = "a client knows before its locks are gone"                    // 15, 18, 19
	LossTold    Promise = "Release never succeeds after a lock was lost"                // 18
	Fences      Promise = "fences rise"                                                 // 20
	RightYield  Promise = "a transaction yields only when it may and must, and is told" // 22, 24
	DueYield    Promise = "a yield that is due comes in time"                           // 22
	RetryWaits  Promise = "a retry holds nothing until its obstacle has gone"           // 23
	IdleLimit   Promise = "the idle limit ends those who idle in others' way, and no others"
	Picks       Promise = "LockAvailable takes the first keys that are free, and no others"
	OwnKeys     Promise = "an Unlock frees only the keys that it names"
	Quiet       Promise = "who neither waits nor blocks costs no detection message"
	Copied      Promise = "a copy of a shard has just what its owner has"
	Survives    Promise = "a mirrored transaction outlives its owner"
	Kept        Promise = "a prepared transaction keeps its locks for whoever attaches it"
	Claimed     Promise = "a shard whose prepared locks survive serves again"
	Closed      Promise = "a closed cluster grants to a recovery, and to nobody else"
	NoRevival   Promise = "no transaction that has ended comes back"
	Unmirrored  Promise = "a short transaction waits for no standby"
	Surveyed    Promise = "a survey shows only what is there"
	Live        Promise = "every call ends once the faults stop"
	Clean       Promise = "nothing is left at the end"
	ShortSteps  Promise = "no step is as large as its input" // in a metered build
	NoPanic     Promise = "nothing panics"
)

// A Violation is the first promise that a seed saw broken for no known cause, or else the first of all.
type Violation struct {
	Seed    uint64
	At      time.Duration
	Promise Promise
	Detail  string
	Cause   Cause // empty if it is unknown
}

func (v *Violation) Error() string {
	cause := "an unknown cause"
	if v.Cause != "" {
		cause = fmt.Sprintf("the known cause %q", v.Cause)
	}
	return fmt.Sprintf("seed %d, at %.6f s, broke %q for %s: %s", v.Seed, v.At.Seconds(), v.Promise, cause, v.Detail)
}

// A run is one seed's world, and all that the oracle knows of it.
type run struct {
	*world.World
	profile
	callPool
	closures
	seed     uint64
	counts   Counts
	requests int        // that the clients have sent
	known    *Violation // the first that had a known cause

	txns       []*txn // by sequence number, from 1
	open       []*txn // those that have not ended, or still have something at an owner
	closing    map[*world.Client]bool
	greeted    map[*world.Client]time.Duration // when each last began a session
	mayCoarsen map[lockID]*call                // the parts of calls that have several
	toldLeft   map[*world.Client]uint64        // the shards that each has been told have left, and has not asked since
	workers    []int                           // by client: how many are still at work

	slowRoute  *world.Fault
	lastReturn time.Duration // of a call that is no scan's

	views   []view // by shard
	scratch sight
	locks   []held.Lock // of one holding, while it is read
	version int         // counts changes to the views

	passed   map[*ask]*passing
	places   map[*ask]place
	victims  map[string]*txn // by the calls of their cycles
	verdicts []verdict       // whose locks are still there
	killing  *txn            // in the present step
	fences   [maxTables][64][keyspace.NumModes]fence

	// What audits remember.
	audited   time.Duration
	needs     map[need]time.Duration // since when each has stood
	outages   []outage
	suspected map[suspicion]*suspect
}

// Run plays one seed, and writes what happens to trace unless that is nil.
func Run(seed uint64, trace io.Writer) (counts Counts, violation *Violation) {
	random := rand.New(rand.NewPCG(seed, 0))
	r := &run{
		seed: seed, profile: newProfile(seed, random),
		closing: map[*world.Client]bool{}, mayCoarsen: map[lockID]*call{}, greeted: map[*world.Client]time.Duration{},
		toldLeft: map[*world.Client]uint64{}, passed: map[*ask]*passing{}, places: map[*ask]place{}, victims: map[string]*txn{}, suspected: map[suspicion]*suspect{},
	}
	switch seed / firstRichSeed {
	case 0:
	case 1:
		r.enrich(random)
	case 3:
		r.prepareOften(random)
	default:
		r.enrich(random)
		r.narrow(random)
	}
	r.drawQuickLease(seed)
	r.cluster.Trace, r.views = trace, make([]view, r.cluster.Shards)
	r.World = world.New(r.cluster, random, r)
	r.OnReport, r.OnOrder, r.OnDelivery = r.reported, r.ordered, r.delivered
	defer func() {
		switch p := recover().(type) {
		case nil:
			r.addOwnersCounts(&r.counts) // after a panic a shard's mutex may be held
			r.Close()
			violation = r.known
		case *Violation:
			violation = p
		case *meter.LongStep:
			violation = &Violation{Seed: seed, At: r.Now, Promise: ShortSteps, Detail: p.Error()}
		default:
			violation = &Violation{Seed: seed, At: r.Now, Promise: NoPanic, Detail: fmt.Sprintf("%v\n%s", p, debug.Stack())}
		}
		counts = r.total()
		counts.Restored = r.Restored
	}()
	r.Logf("seed %d: %s", seed, &r.profile)
	r.play()
	return
}

func (r *run) fail(promise Promise, format string, args ...any) {
	panic(&Violation{Seed: r.seed, At: r.Now, Promise: promise, Detail: fmt.Sprintf(format, args...)})
}

const (
	ms     = time.Millisecond
	warmUp = 300 * ms // for the nodes to join
	// patience is how long after the last fault the work may take to finish.
	patience   = 30 * time.Second
	auditEvery = 50 * ms
	maxSteps   = 5_000_000
)

func (r *run) play() {
	r.After(warmUp, func() {
		for range r.clients {
			r.addClient()
		}
	})
	r.planFaults()
	for ; ; r.Step() {
		if r.Steps > maxSteps {
			r.fail(Live, "still busy after %d steps", r.Steps)
		}
		if r.Now-r.audited < auditEvery {
			continue
		}
		r.audit()
		if r.Now < r.length || r.disturbed(r.Now, world.Everyone) {
			continue
		}
		promise, what := r.leftOver()
		if what == "" {
			r.auditFailovers()
			return
		}
		if r.Now > r.length+patience && !r.disturbed(r.Now-patience, world.Everyone) {
			r.fail(promise, "%s", what)
		}
	}
}

// audit checks what is a matter of time.
func (r *run) audit() {
	r.auditCycles()
	r.auditVictims()
	r.auditFailedCalls()
	r.auditQueues()
	r.auditParts()
	r.auditGates()
	r.auditYields()
	r.auditIdlers()
	r.auditDoubt()
	r.auditMirrors()
	r.auditPrepared()
	r.auditClosure()
	r.auditLostShards()
	r.auditShortCalls()
	r.auditSlowRoute()
	for what, s := range r.suspected {
		if s.last != r.Now {
			delete(r.suspected, what)
		}
	}
	r.audited = r.Now
}

// A suspicion is something that would break a promise if it lasted.
type suspicion struct {
	promise Promise
	of      any
}

type suspect struct{ first, last time.Duration }

// lasts notes what the present audit has found, and reports whether every audit has for longer than the bound.
func (r *run) lasts(promise Promise, of any, bound time.Duration) bool {
	s := r.suspected[suspicion{promise, of}]
	if s == nil {
		s = &suspect{first: r.Now}
		r.suspected[suspicion{promise, of}] = s
	}
	s.last = r.Now
	return r.Now-s.first > bound
}

// leftOver names something that should be gone at the end, if there is any.
func (r *run) leftOver() (_ Promise, what string) {
	for i, c := range r.Clients {
		switch {
		case c.Dead:
		case r.workers[i] > 0:
			return Live, fmt.Sprintf("%s is still at work; open: %v", c.Name, r.open)
		case (r.scans || r.crowd > 0) && r.atWork(): // they go on for so long
		case c.Holder.Open() > 0 || !c.Holder.Idle() || c.Holder.Busy():
			return Clean, fmt.Sprintf("%s is not idle, and has %d transactions", c.Name, c.Holder.Open())
		}
	}
	for _, t := range r.txns {
		if len(t.calls) > 0 && !t.client.Dead {
			return Clean, fmt.Sprintf("%s has not returned", t.calls[0])
		}
	}
	if r.mayRefuse {
		return Live, "the cluster has not been closed and reopened"
	}
	served := 0
	for _, n := range r.Nodes {
		s := n.Owner.Stats(n.Clock())
		served += len(s.Shards)
		if s.Txns > 0 || s.Waiters > 0 || s.Memory != 0 {
			return Clean, fmt.Sprintf("%s has %d branches, %d waiters and %d bytes", n.Name, s.Txns, s.Waiters, s.Memory)
		}
		if load := n.Load(); load.Lasting != 0 || load.Uncoarsenable != 0 {
			return Clean, fmt.Sprintf("%s has no locks, but a load of %+v", n.Name, load)
		}
	}
	if served != r.Shards {
		return Live, fmt.Sprintf("%d of %d shards are served", served, r.Shards)
	}
	return "", ""
}
