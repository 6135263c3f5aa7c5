package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/lab/sim/world"
)

// A profile is what a seed has chosen to try. Each leaves out some of what it could do, since one thing
// often hides another: timeouts open cycles, and crashes clear away what has leaked.
type profile struct {
	cluster        world.Config
	tables         []table
	clients        int
	perClient      int // transactions at once
	length         time.Duration
	think          time.Duration
	operations     []operation     // with repeats, to draw from
	modes          []keyspace.Mode // likewise
	faults         int
	ambushes       int
	commitAmbushes int

	overlap, timeouts, anyLease, kills, moves, yields bool

	upheaval
	lasting
}

type table struct {
	id     keyspace.Table
	keys   []keyspace.Key
	limits locktable.Limits
}

const ampleMemory = 1 << 30

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func newProfile(random *rand.Rand) profile {
	const ms = time.Millisecond
	p := profile{
		cluster: world.Config{
			Nodes: 2 + random.IntN(3), Shards: 1 + random.IntN(5),
			Latency: oneOf(random, ms/20, ms/2, 2*ms), Jitter: oneOf(random, ms/20, ms, 5*ms),
			Memory: oneOf[int64](random, 24<<10, ampleMemory, ampleMemory, ampleMemory, ampleMemory, ampleMemory, ampleMemory),
		},
		clients: 2 + random.IntN(3), perClient: 1 + random.IntN(3),
		think:  oneOf(random, 3*ms, 30*ms, 150*ms),
		faults: oneOf(random, 0, 1, 1, 2, 4, 8),

		overlap: random.IntN(3) > 0, timeouts: random.IntN(2) == 0, anyLease: random.IntN(2) == 0,
		kills: random.IntN(5) == 0, moves: random.IntN(2) == 0,
	}
	if random.IntN(3) == 0 {
		p.ambushes = 1 + random.IntN(4)
	}
	if p.anyLease && p.faults > 0 {
		p.commitAmbushes = random.IntN(3)
	}
	// Holders pass a call until it is overdue, so it is mostly overdue calls that make cycles of queue order.
	p.cluster.Bounds.Passes = oneOf[uint8](random, 0, 1, 1, 2)
	p.yields = random.IntN(2) == 0
	if random.IntN(3) == 0 {
		p.cluster.Bounds.Permits, p.cluster.Bounds.Few = 1+random.IntN(3), 1+random.IntN(2)
	}
	if random.IntN(25) == 0 {
		p.perClient = 6 // enough for a waiter to have many blockers
	}
	p.length = warmUp + min(4*time.Second, 500*ms+50*p.think)
	for i := range 1 + random.IntN(maxTables) {
		p.tables = append(p.tables, newTable(random, i))
	}
	p.cluster.Limits = func(t keyspace.Table) locktable.Limits { return p.tables[placeOf(t)].limits }
	p.operations = []operation{lock, lock, lock, lock}
	for _, op := range []operation{lockRange, tryLock, lockAvailable, rollback, validate, idle, unlock, lockAll} {
		if random.IntN(2) == 0 {
			p.operations = append(p.operations, op)
		}
	}
	switch random.IntN(8) {
	case 0:
		p.operations = append(p.operations, lockTable)
	case 1:
		p.operations = append(p.operations, lockAll, lockAll, lockAll, lockAll, lockAll, lockAll)
	}
	const k, s, n, x = keyspace.KeyShare, keyspace.Shared, keyspace.NoKeyUpdate, keyspace.Exclusive
	p.modes = oneOf(random, []keyspace.Mode{s, x, x}, []keyspace.Mode{s, x, x}, []keyspace.Mode{k, s, n, n, x, x}, []keyspace.Mode{k, n, n, x})
	return p
}

func newTable(random *rand.Rand, place int) table {
	t := table{id: keyspace.Table(place), keys: shortKeys[1 : 1+oneOf(random, 2, 6, 12, 40)]}
	t.limits = locktable.Limits{Budget: 1 + random.IntN(5), KeepGaps: random.IntN(4) == 0}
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

func (p *profile) String() string {
	s := fmt.Sprintf("%d nodes, %d shards, %v+%v one way, %d bytes of lock memory; %d clients with %d transactions each",
		p.cluster.Nodes, p.cluster.Shards, p.cluster.Latency, p.cluster.Jitter, p.cluster.Memory, p.clients, p.perClient)
	s += fmt.Sprintf("; modes %v; bounds %+v", p.modes, p.cluster.Bounds)
	if p.upheaval != (upheaval{}) {
		s += fmt.Sprintf("; %+v", p.upheaval)
	}
	if p.lasting != (lasting{}) {
		s += fmt.Sprintf("; %+v", p.lasting)
	}
	for _, t := range p.tables {
		s += fmt.Sprintf("; table %s has %d keys and %+v", t.id, len(t.keys), t.limits)
	}
	return s
}
