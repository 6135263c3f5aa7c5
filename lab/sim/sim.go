// Package sim tries the production state machines against the contract, one seed at a time.
//
// A seed chooses a small cluster (package world), a workload on a few keys and a tiny budget, and some faults.
// An oracle watches every step. From the owners it takes only which locks and waiting calls each has, and the
// replacement that a call awaits; from the clients, until when each trusts its locks. What was asked and granted
// it learns as an application would, and it works out conflicts and wait-for edges by itself.
//
// A run ends at the first [Promise] that is broken, and its seed repeats it exactly:
//
//	rowlock-lab sim --seeds 100000    names each seed that breaks one
//	rowlock-lab sim --seed 42         prints every message and fault of that seed
//
// An oracle that cannot fail proves nothing. So testdata/planted holds bugs, each with the promise that it must be seen to break.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/lab/sim/meter"
	"rowlock/lab/sim/world"
)

// A Promise is one thing that the oracle checks.
type Promise string

// The promises, with the rules of the contract that make them.
const (
	Exclusion   Promise = "no two transactions believe in conflicting locks" // 1
	Whole       Promise = "a call that fails leaves nothing"                 // 2
	Picks       Promise = "LockAvailable takes the first keys that are free, and no others"
	SingleCall  Promise = "a transaction of one call is no victim, unless it coarsens" // 2
	OtherKeys   Promise = "a call in a long wait gives its other parts back"           // 4
	Visible     Promise = "the owners know of every wait of a holder"                  // 12
	Bound       Promise = "a transaction retains no more than its budget"              // 6, 9
	OnlyAsked   Promise = "a transaction holds only what it asked for, or its cover"   // 7 to 10
	Broken      Promise = "every cycle is broken in time"                              // 12
	OneVictim   Promise = "a cycle has one victim"                                     // 12
	RealCycle   Promise = "every victim was on a real cycle"                           // 13
	RightVictim Promise = "the victim is the weakest of its cycle"                     // 14
	Undo        Promise = "a victim keeps its locks for a moment, and no longer"       // 15
	Released    Promise = "nothing blocks after an acknowledged release"               // 16
	Justified   Promise = "nothing fails without a fault that justifies it"            // 17, 18
	ToldFirst   Promise = "a client knows before its locks are gone"                   // 15, 18, 19
	LossTold    Promise = "Release never succeeds after a lock was lost"               // 18
	DoubtEnds   Promise = "doubt ends with the client's lease"                         // 17
	Fences      Promise = "fences rise"                                                // 20
	Quiet       Promise = "who neither waits nor blocks costs no detection message"
	RightYield  Promise = "a transaction yields only when it may and must, and is told why"
	DueYield    Promise = "a yield that is due comes in time"
	CleanYield  Promise = "a call that yields waits no more"
	RetryWaits  Promise = "a retry holds nothing until its obstacle has gone, and then comes back"
	Admitted    Promise = "only newcomers wait outside, and only while holders wait"
	Surveyed    Promise = "a survey shows only what is there"
	Live        Promise = "every call ends once the faults stop"
	Clean       Promise = "nothing is left at the end"
	ShortSteps  Promise = "no step is as large as its input" // in a metered build
	NoPanic     Promise = "nothing panics"
)

// A Violation is the first promise that a seed saw broken.
type Violation struct {
	Seed    uint64
	At      time.Duration
	Promise Promise
	Detail  string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d, at %.6f s, broke %q: %s", v.Seed, v.At.Seconds(), v.Promise, v.Detail)
}

// A run is one seed's world, and all that the oracle knows of it.
type run struct {
	*world.World
	profile
	seed   uint64
	counts Counts

	txns    map[deadlock.TxnID]*txn
	open    []*txn // those that have not ended, or still have something at an owner
	lastSeq uint64
	closing map[*world.Client]bool
	workers []int // by client: how many are still at work

	slowRoute  *world.Fault
	lastReturn time.Duration // of a call that is no scan's

	views   []view // by shard
	scratch view
	version int // counts changes to the views
	graph   graph
	probed  []*txn // those that the present step sent detection messages to
	victims map[string]*txn
	keptOut map[*ask]time.Duration       // since when a call has been outside for no reason
	hidden  map[hiddenWait]time.Duration // since when
	kept    map[*call]time.Duration      // since when a call in a long wait has held someone up with a part
	grants  [maxTables][]grant
}

// From firstEagerSeed on, sweeps race the probes for every cycle. The workload is too small to call for many.
const firstEagerSeed = 1_000_000_000

// From firstNarrowSeed on, clients get so little credit that calls are held back all the time, as under overload.
const firstNarrowSeed = 2_000_000_000

// From firstSlicedSeed on, a step does so little that walks over edges, releases and announcements take many,
// as they do in a table with thousands of holders.
const firstSlicedSeed = 3_000_000_000

// From firstRestlessSeed on, owners also find that they read every request late. They say that they are overloaded.
const firstRestlessSeed = 4_000_000_000

// From firstManyOwnersSeed on, each node runs several owners behind its links, as one with several cores does.
// Half of these seeds are also of one of the kinds above.
const firstManyOwnersSeed = 5_000_000_000

// From firstUpheavalSeed on, a shard may move after any step, while requests overlap, memory is full and operators look on.
// Clients know nodes by several addresses. Each of these seeds is also of one of the kinds above.
const firstUpheavalSeed = 6_000_000_000

// From firstLastingSeed on, trouble may last for as long as the work does: a route stays slow, a connection stays dead, and scans
// never cease. There are up to 64 shards. Each of these seeds is also of one of the kinds above, and one in three is an upheaval.
const firstLastingSeed = 7_000_000_000

// From firstCrowdedSeed on, calls that span shards meet a crowd of transactions of two statements, which in one seed of three
// goes on for as long as the work does. Calls step aside at their first cycle. Each of these seeds is also of one of the kinds above.
const firstCrowdedSeed = 8_000_000_000

// vary makes a cluster of the seed's kind.
func vary(c *world.Config, seed uint64) {
	c.Bounds.Burst = int(seed / 3 % 2) // no seed would reach the real bound
	if seed >= firstUpheavalSeed {
		c.Bounds.LaterRanges = uint8(seed % 3) // hardly a seed would reach the real bound
		seed = []uint64{0, 0, firstEagerSeed, firstNarrowSeed, firstSlicedSeed, firstRestlessSeed, firstManyOwnersSeed}[seed%7] + seed/7%1_000_000
	}
	if seed >= firstManyOwnersSeed {
		c.Owners = 2 + int(seed%3)
		seed = []uint64{0, 0, 0, 0, firstEagerSeed, firstNarrowSeed, firstSlicedSeed, firstRestlessSeed}[seed%8] + seed/8%1000
	}
	c.EagerSweeps = seed >= firstEagerSeed && seed < firstNarrowSeed
	if seed >= firstRestlessSeed {
		c.MostCredit, c.Lateness = int(seed%3), 20*time.Millisecond
	} else if seed >= firstSlicedSeed {
		c.Slice, c.EagerSweeps = 1+int(seed%4), seed%5 == 0
	} else if seed >= firstNarrowSeed {
		c.MostCredit = 1 + int(seed%2)
	}
}

// Run plays one seed, and writes what happens to trace unless that is nil.
func Run(seed uint64, trace io.Writer) (counts Counts, violation *Violation) {
	random := rand.New(rand.NewPCG(seed, 0))
	r := &run{seed: seed, profile: newProfile(random), txns: map[deadlock.TxnID]*txn{}, victims: map[string]*txn{}}
	r.cluster.Trace, r.closing = trace, map[*world.Client]bool{}
	vary(&r.cluster, seed)
	if seed >= firstUpheavalSeed && (seed < firstLastingSeed || random.IntN(3) == 0) {
		r.addUpheaval(random)
	}
	if seed >= firstLastingSeed && (seed < firstCrowdedSeed || random.IntN(4) == 0) {
		r.addLasting(random)
	}
	if seed >= firstCrowdedSeed {
		r.addCrowd(random)
	}
	r.views = make([]view, r.cluster.Shards)
	r.World = world.New(r.cluster, random, r)
	defer func() {
		switch p := recover().(type) {
		case nil:
		case *Violation:
			violation = p
		case *meter.LongStep:
			violation = &Violation{seed, r.Now, ShortSteps, p.Error()}
		default:
			violation = &Violation{seed, r.Now, NoPanic, fmt.Sprintf("%v\n%s", p, debug.Stack())}
		}
		counts = r.total()
		if violation == nil {
			r.Close()
		}
	}()
	r.Logf("seed %d: %s", seed, &r.profile)
	r.play()
	return
}

func (r *run) fail(promise Promise, format string, args ...any) {
	panic(&Violation{r.seed, r.Now, promise, fmt.Sprintf(format, args...)})
}

const (
	warmUp = 300 * time.Millisecond // for the nodes to join
	// patience is how long after the last fault the work may take to finish.
	patience   = 30 * time.Second
	auditEvery = 50 * time.Millisecond
	maxSteps   = 5_000_000
)

func (r *run) play() {
	r.After(warmUp, func() {
		for range r.clients {
			r.addClient()
		}
	})
	r.planFaults()
	for audited := r.Now; ; r.Step() {
		if r.Steps > maxSteps {
			r.fail(Live, "still busy after %d steps", r.Steps)
		}
		if r.Now-audited < auditEvery {
			continue
		}
		audited = r.Now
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

// leftOver names something that should be gone at the end, if there is any.
func (r *run) leftOver() (_ Promise, what string) {
	for i, c := range r.Clients {
		switch {
		case c.Dead:
		case r.workers[i] > 0:
			return Live, fmt.Sprintf("%s is still at work; open: %v", c.Name, r.open)
		case (r.scans || r.crowd > 0) && r.atWork(): // they go on for so long
		case c.Holder.Open() > 0 || !c.Holder.Idle():
			return Clean, fmt.Sprintf("%s is not idle, and has %d transactions", c.Name, c.Holder.Open())
		}
	}
	served := 0
	for _, n := range r.Nodes {
		s := n.Owner.Stats(n.Clock())
		served += len(s.Shards)
		if s.Txns > 0 || s.Waiters > 0 || s.Memory != 0 {
			return Clean, fmt.Sprintf("%s has %d records, %d waiters and %d bytes", n.Name, s.Txns, s.Waiters, s.Memory)
		}
	}
	if served != r.Shards {
		return Live, fmt.Sprintf("%d of %d shards are served", served, r.Shards)
	}
	return "", ""
}
