package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/sim/world"
)

// A profile is what a seed has chosen to try. Any seed can choose anything. But each leaves out much of what it could do,
// since one thing often hides another: timeouts open cycles, and crashes clear away what has leaked.
type profile struct {
	cluster world.Config
	tables  []table
	work
	trouble
	lasting
}

type table struct {
	id     keyspace.Table
	keys   []keyspace.Key
	limits held.Limits // the lowest that it ever has
	raises []int       // above those, by each change of the settings
	in     []keySet    // by shard: the keys that lie there
}

type work struct {
	clients, perClient int // and transactions at once
	length, think      time.Duration
	operations         []operation     // with repeats, to draw from
	modes              []keyspace.Mode // likewise
	durableOdds        int             // one transaction in so many asks to be mirrored, or none

	repeats                             bool // requests often name the keys of the one before, in its mode
	overlap, timeouts, anyLease, yields bool
}

// The counts of trouble are of what is left to come.
type trouble struct {
	faults, searchFaults, moves, kills, hangups      int
	ambushes, commitAmbushes, orderAmbushes, detours int
	suddenMoves, moveOdds                            int // each comes straight after a step of the shard's owner, of one in so many
	standbyFaults, standbyAmbushes                   int
	losses                                           int // of an owner, with a client that waits there
	holderAmbushes, relapses                         int // the latter of an owner that has no standby yet
	leaseChanges, hiccups                            int
	surveys                                          bool
}

const ampleMemory = 1 << 30

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// rarely returns one of the choices once in so many times, and otherwise zero.
func rarely[T any](random *rand.Rand, times int, choices ...T) (choice T) {
	if random.IntN(times) == 0 {
		choice = oneOf(random, choices...)
	}
	return choice
}

func newProfile(seed uint64, random *rand.Rand) profile {
	p := profile{cluster: newCluster(random), work: newWork(random)}
	// Packing changes no answer. It has dice of its own, so that a seed can be compared with and without it.
	p.cluster.PackAbove = rarely(rand.New(rand.NewPCG(seed, 1)), 2, 1, 1, 2, 4)
	p.cluster.Commit = oneOf(rand.New(rand.NewPCG(seed, 2)), 0, 200*time.Microsecond, 2*ms, 10*ms)
	for i := range 1 + random.IntN(maxTables) {
		p.tables = append(p.tables, newTable(random, i))
	}
	if p.cluster.Standbys && random.IntN(4) == 0 {
		p.operations = append(p.operations, prepare, prepare)
	}
	if p.cluster.IdleLimit > 0 {
		p.operations = append(p.operations, idle)
	}
	p.addTrouble(random)
	if random.IntN(6) == 0 {
		p.addLasting(random)
	}
	if random.IntN(8) == 0 {
		p.addCrowd(random)
	}
	phases := rand.New(rand.NewPCG(seed, 4))
	if p.cluster.Bounds.Lead = oneOf[uint8](phases, 0, 1, 2, 3); phases.IntN(25) == 0 {
		p.addAccount(phases)
	}
	p.adapt(rand.New(rand.NewPCG(seed, 0xada)))
	for i := range p.tables {
		p.tables[i].divide(p.cluster.Shards)
	}
	p.cluster.Limits = p.presentLimits()
	return p
}

func newCluster(random *rand.Rand) world.Config {
	c := world.Config{
		Nodes: 2 + random.IntN(3), Shards: 1 + random.IntN(5), Memory: ampleMemory, Aliases: random.IntN(4) == 0,
		Latency: oneOf(random, ms/20, ms/2, 2*ms), Jitter: oneOf(random, ms/20, ms, 5*ms),
		Slice: rarely(random, 4, 1, 2, 3, 4), MostCredit: rarely(random, 6, 1, 2, 3000),
		Standbys: random.IntN(5) > 0, Zones: rarely(random, 3, 2, 3),
		Lateness: rarely(random, 12, 25*ms), IdleLimit: rarely(random, 8, 300*ms, time.Second),
	}
	if random.IntN(6) == 0 {
		c.Memory = oneOf[int64](random, 16, 24, 48, 96) << 10
	}
	// Holders pass a call until it is overdue, so it is mostly overdue calls that make cycles of queue order.
	c.Bounds.Passes, c.Bounds.Front = oneOf[uint8](random, 0, 1, 1, 2), rarely(random, 4, 1, 2, 3)
	if random.IntN(3) == 0 {
		c.Bounds.Permits, c.Bounds.Few = 1+random.IntN(3), 1+random.IntN(2)
	}
	return c
}

func newWork(random *rand.Rand) work {
	w := work{
		clients: 2 + random.IntN(3), perClient: 1 + random.IntN(3), think: oneOf(random, 3*ms, 30*ms, 150*ms),
		overlap: random.IntN(3) > 0, timeouts: random.IntN(2) == 0, anyLease: random.IntN(2) == 0, yields: random.IntN(2) == 0,
		operations: []operation{lock, lock, lock, lock}, durableOdds: oneOf(random, 0, 1, 2, 5),
	}
	w.length = warmUp + min(4*time.Second, 500*ms+50*w.think)
	if random.IntN(25) == 0 {
		w.perClient = 6 // enough for a waiter to have many blockers
	}
	for _, op := range []operation{lockRange, tryLock, lockAvailable, rollback, validate, idle, unlock, lockAll} {
		if random.IntN(2) == 0 {
			w.operations = append(w.operations, op)
		}
	}
	switch random.IntN(8) {
	case 0:
		w.operations = append(w.operations, lockTable)
	case 1:
		w.operations = append(w.operations, lockAll, lockAll, lockAll, lockAll, lockAll, lockAll)
	case 2, 3:
		w.repeats, w.overlap, w.operations = true, true, append(w.operations, lockAll, lockAll, lockAll, unlock)
	}
	const k, s, i, n, x = keyspace.KeyShare, keyspace.Shared, keyspace.Increment, keyspace.NoKeyUpdate, keyspace.Exclusive
	w.modes = oneOf(random, [][]keyspace.Mode{
		{s, x, x}, {s, x, x}, {k, s, n, n, x, x}, {k, n, n, x}, {s, x, x}, {s, i, i, x}, {k, s, i, n, x}, {k, n, n, x},
	}...)
	return w
}

func (p *profile) addTrouble(random *rand.Rand) {
	p.trouble = trouble{
		faults: oneOf(random, 0, 1, 1, 2, 4, 8), searchFaults: rarely(random, 4, 1, 1, 4), ambushes: rarely(random, 3, 1, 2, 3, 4),
		moves: rarely(random, 2, 1, 2, 3, 4), suddenMoves: rarely(random, 4, 4, 16, 48), moveOdds: oneOf(random, 10, 50, 200),
		kills: rarely(random, 5, 3), hangups: rarely(random, 8, 4, 20),
		orderAmbushes: rarely(random, 4, 1, 1, 2, 4), surveys: random.IntN(4) == 0,
	}
	if p.cluster.Standbys {
		p.standbyFaults, p.standbyAmbushes = rarely(random, 3, 1, 1, 3), rarely(random, 3, 1, 1, 2, 6)
	}
	if slices.Contains(p.operations, prepare) {
		p.holderAmbushes, p.cluster.MarkKept = oneOf(random, 0, 1, 1, 2, 4), rarely(random, 2, 5*ms, 50*ms, 500*ms)
	}
	if p.anyLease && p.faults > 0 {
		p.commitAmbushes = random.IntN(3)
	}
	if p.cluster.Aliases {
		p.detours = random.IntN(4)
	}
}

const firstRichSeed = 1_000_000_000

// enrich makes late cycles about five times as likely.
func (p *profile) enrich(random *rand.Rand) {
	p.crowd, p.hotKey, p.scans, p.surveys = 0, false, false, false
	p.cluster.Standbys, p.anyLease, p.timeouts = true, random.IntN(4) > 0, random.IntN(5) == 0
	p.durableOdds, p.think = oneOf(random, 1, 2, 2, 5), 30*ms
	p.length = warmUp + oneOf(random, 900*ms, 1500*ms, 2000*ms)
	p.orderAmbushes, p.standbyFaults, p.faults = oneOf(random, 1, 2, 4), oneOf(random, 0, 1, 1, 3), oneOf(random, 0, 1, 2, 4, 8)
}

// narrow leaves little but one such loss, and leases that end no cycle in time.
func (p *profile) narrow(random *rand.Rand) {
	p.trouble = trouble{losses: 1, faults: rarely(random, 3, 1, 2), moves: rarely(random, 4, 1, 3), searchFaults: rarely(random, 6, 1)}
	p.lasting, p.anyLease, p.timeouts, p.length = lasting{}, true, random.IntN(2) == 0, warmUp+1500*ms
}

// prepareOften is for the rules of marks.
func (p *profile) prepareOften(random *rand.Rand) {
	p.crowd, p.hotKey, p.scans, p.surveys = 0, false, false, false
	p.cluster.Standbys, p.cluster.MarkKept = true, rarely(random, 2, 5*ms, 50*ms, 500*ms)
	p.operations = append(p.operations, slices.Repeat([]operation{prepare}, len(p.operations)/2)...)
	p.holderAmbushes, p.relapses, p.faults = oneOf(random, 1, 2, 4, 6), oneOf(random, 0, 1, 2, 4), oneOf(random, 0, 0, 1, 2)
}

func newTable(random *rand.Rand, place int) table {
	t := table{id: keyspace.Table(place), keys: shortKeys[1 : 1+oneOf(random, 2, 6, 12, 40)]}
	t.limits = held.Limits{Budget: 1 + random.IntN(5), KeepGaps: random.IntN(4) == 0}
	if t.limits.KeepGaps {
		t.limits.Budget += 3
	}
	if random.IntN(12) == 0 {
		t.keys, t.limits.Budget = longKeys[1:49], oneOf(random, 4, 20, 40)
	}
	t.limits.ExactLimit = t.limits.Budget + oneOf(random, 0, 0, 3, 30)
	if random.IntN(5) == 0 {
		t.id = keyspace.Sharded(uint64(place))
	}
	return t
}

// divide puts the numbers that are no keys of t where its first key is.
func (t *table) divide(shards int) {
	t.in = make([]keySet, shards)
	t.in[t.id.ShardOf(t.keys[0], shards)] = ^setOf(t.keys)
	for _, k := range t.keys {
		t.in[t.id.ShardOf(k, shards)] |= 1 << numberOf(k)
	}
}

func (p *profile) String() string {
	c := &p.cluster
	s := fmt.Sprintf("%d nodes, %d shards, %v+%v one way, %d bytes of lock memory, slices of %d, packing above %d, credit %d, lateness %v, idle limit %v, bounds %+v",
		c.Nodes, c.Shards, c.Latency, c.Jitter, c.Memory, c.Slice, c.PackAbove, c.MostCredit, c.Lateness, c.IdleLimit, c.Bounds)
	if c.Lease != 0 {
		s += fmt.Sprintf(", a lease of %v", c.Lease)
	}
	s += fmt.Sprintf("; %d clients with %d transactions each; %+v; %+v", p.clients, p.perClient, p.trouble, p.lasting)
	for _, t := range p.tables {
		s += fmt.Sprintf("; table %s has %d keys and %+v", t.id, len(t.keys), t.limits)
	}
	return s
}
