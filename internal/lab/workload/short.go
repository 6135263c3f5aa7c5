package workload

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/keyspace"
)

// DaytimeKeys is how many keys of each table, from 0 up, short transactions draw from.
// Settlements lie directly above them, and rings and accounts below.
const DaytimeKeys = 10_000_000

// Short is a stream of short transactions. Each takes 1 to 30 rows in a few tables,
// one call a table in table order, holds them, and releases.
type Short struct {
	Rate    float64 // a second, open loop
	Callers int     // instead, if Rate is zero: closed loop, with this many in each generator

	Tables               int // numbered from 0, the busiest first
	MinTables, MaxTables int // of one transaction
	MaxKeys              int // likewise; 0 for 30
	TableSkew, KeySkew   float64
	Sharded              bool
	SharedCalls          float64 // the share of calls that are shared
	Hold, LockTimeout    time.Duration

	// A share Inside of the transactions begin with a key in the span of one of Beside.
	Inside float64
	Beside []Settlement
}

// Day is Tallyhall's daytime traffic.
func Day(rate float64, tables int) Short {
	return Short{Rate: rate, Tables: tables, MinTables: 1, MaxTables: 3, TableSkew: 0.8, KeySkew: 0.6,
		SharedCalls: 0.05, Hold: time.Millisecond}
}

// Night is the main job: daytime traffic beside settlements, which one transaction in 1,000 runs into.
func Night(rate float64, tables int, settlements ...Settlement) Workload {
	day := Day(rate, tables)
	day.Inside = 0.001
	return day.With(settlements...)
}

// Uniform takes its keys evenly from two of 64 tables, as fast as it can.
func Uniform(callers int) Short {
	return Short{Callers: callers, Tables: 64, MinTables: 2, MaxTables: 2}
}

// Hot is Uniform with tables and keys drawn from Zipf 0.99.
func Hot(callers int) Short {
	s := Uniform(callers)
	s.TableSkew, s.KeySkew = 0.99, 0.99
	return s
}

// With runs s beside settlements.
func (s Short) With(settlements ...Settlement) Workload {
	s.Beside = settlements
	all := Together{s}
	for _, settlement := range settlements {
		all = append(all, settlement)
	}
	return all
}

// Run implements Workload.
func (s Short) Run(ctx context.Context, env *Env) {
	g := &shortGenerator{s, env, env.stream(Bystander), newZipf(int64(s.Tables), s.TableSkew), newZipf(DaytimeKeys, s.KeySkew)}
	if s.Rate > 0 {
		env.openLoop(ctx, Bystander, s.Rate, g.run)
	} else {
		env.closedLoop(ctx, s.Callers, g.run)
	}
}

type shortGenerator struct {
	Short
	env          *Env
	stream       uint64
	tables, keys zipf
}

type call struct {
	table keyspace.Table
	mode  keyspace.Mode
	keys  []keyspace.Key
}

func (g *shortGenerator) run(ctx context.Context, n uint64, due clock.Time) {
	o := Outcome{Class: Bystander, Due: due, Begun: clock.Now()}
	r, calls := dice(g.stream, n), make([]call, 0, 4)
	if len(g.Beside) > 0 && r.Float64() < g.Inside {
		// A call of its own, so that it waits holding nothing that a bystander could want.
		var first call
		first, o.Class = g.Beside[r.IntN(len(g.Beside))].inside(r, g.env, due)
		calls = append(calls, first)
	}
	calls = g.draw(r, calls)

	txn := g.env.client(n).Begin(Options{Class: o.Class, LockTimeout: g.LockTimeout})
	for i, c := range calls {
		var grant Grant
		o.Calls++
		if grant, o.Err = txn.Lock(ctx, c.table, c.mode, c.keys); o.Err != nil {
			break
		}
		o.Keys += len(c.keys)
		o.Waited = o.Waited || grant.Waited > 0 && (i == 0 || o.Class == Bystander)
	}
	o.Acquired = clock.Now()
	if o.Err == nil {
		time.Sleep(g.Hold)
	}
	_ = g.env.finish(ctx, txn, o)
}

// draw appends one transaction's calls.
func (g *shortGenerator) draw(r *rand.Rand, calls []call) []call {
	keys := make([]keyspace.Key, 1+r.IntN(cmp.Or(g.MaxKeys, 30)))
	count := min(g.MinTables+r.IntN(g.MaxTables-g.MinTables+1), g.Tables, len(keys))
	tables := make([]int64, 0, 4)
	for len(tables) < count {
		if t := g.tables.draw(r); !slices.Contains(tables, t) {
			tables = append(tables, t)
		}
	}
	slices.Sort(tables)
	for i, t := range tables {
		c := call{keyspace.Table(t), keyspace.Exclusive, keys[len(keys)*i/count : len(keys)*(i+1)/count]}
		for j := range c.keys {
			const scatter = 6_180_339 // coprime to DaytimeKeys, so each rank has a key of its own
			c.keys[j] = keyspace.Int((g.keys.draw(r) + t + 1) * scatter % DaytimeKeys)
		}
		slices.SortFunc(c.keys, keyspace.Key.Compare)
		c.keys = slices.Compact(c.keys)
		if r.Float64() < g.SharedCalls {
			c.mode = keyspace.Shared
		}
		if g.Sharded {
			c.table = keyspace.Sharded(uint64(t))
		}
		calls = append(calls, c)
	}
	return calls
}
