package workload

import (
	"math/rand/v2"
	"slices"
	"time"

	"rowlock/internal/core/keyspace"
)

// A Pattern says which keys a short transaction asks for, and in which calls. The zero Pattern is the one that Short describes.
type Pattern string

// The other patterns. The functions Skewed, Deep and Postings describe them.
const (
	SkewedCalls  Pattern = "skewed"
	DeepCalls    Pattern = "deep"
	PostingCalls Pattern = "posting"
)

const (
	// JournalTable is the table that postings append to. Their accounts are in the two tables before it.
	JournalTable keyspace.Table = 2

	privateTable    = 63      // for first locks that nobody else wants
	firstPrivateKey = 1 << 41 // above every other workload's keys
)

// Skewed is traffic that jams. A call has 1 to 30 keys, mostly few, from a steep Zipf over a million, and a fifth of the calls
// are shared. A fifth of the transactions make a second call, in any table. Tables 0 and 1 get about 15% of the calls.
func Skewed(rate float64) Short {
	return Short{Pattern: SkewedCalls, Rate: rate, Tables: 64, HotTables: 2, SharedCalls: 0.2, Hold: 4 * time.Millisecond, LockTimeout: 10 * time.Second}
}

// Deep is transactions that hold much while they wait: five calls of one or two keys, on eight tables of 1,000 keys, in any order.
func Deep(callers int) Short {
	return Short{Pattern: DeepCalls, Callers: callers, Tables: 8, SharedCalls: 0.2, Hold: 4 * time.Millisecond, LockTimeout: 10 * time.Second}
}

// Postings lock 1 to 4 accounts in each of two tables, from Zipf 0.7 over 20 million, and then append to a third.
func Postings(rate float64) Short {
	return Short{Pattern: PostingCalls, Rate: rate, Tables: 3, Hold: time.Millisecond, LockTimeout: 5 * time.Second}
}

var postingAccounts = newZipf(20_000_000, 0.7)

func (g *shortGenerator) drawSkewed(r *rand.Rand, calls []call) []call {
	// Those that make two calls go to the hot tables more often, as in the trials where the jam was first seen.
	count, hotShare := 1, 0.08
	if r.IntN(5) == 0 {
		count, hotShare = 2, 0.26
	}
	ranks := rand.NewZipf(r, 1.1, 10, 1_000_000)
	for range count {
		table := g.HotTables + r.IntN(g.Tables-g.HotTables)
		if g.HotTables > 0 && r.Float64() < hotShare {
			table = r.IntN(g.HotTables)
		}
		calls = append(calls, g.newCall(r, table, 1+r.IntN(1+r.IntN(30)), func() int64 { return int64(ranks.Uint64()) }))
	}
	return calls
}

func (g *shortGenerator) drawDeep(r *rand.Rand, calls []call) []call {
	for range 5 {
		calls = append(calls, g.newCall(r, r.IntN(g.Tables), 1+r.IntN(2), func() int64 { return r.Int64N(1000) }))
	}
	return calls
}

func (g *shortGenerator) drawPosting(r *rand.Rand, n uint64, calls []call) []call {
	for table := range int(JournalTable) {
		calls = append(calls, g.newCall(r, table, 1+r.IntN(4), func() int64 { return postingAccounts.draw(r) }))
	}
	last := g.private(JournalTable, n)
	if g.Obstacle != nil && g.Obstacle.WaitingCall != OneKey && r.IntN(50) == 0 {
		// The waiting calls want these rows too. One that reserved them while it waited would show in the p99.
		last.keys[0] = g.Obstacle.freeRow(r)
	}
	return append(calls, last)
}

// newCall draws the mode of a call, and up to size keys.
func (g *shortGenerator) newCall(r *rand.Rand, table, size int, key func() int64) call {
	c := call{g.Table(table), keyspace.Exclusive, make([]keyspace.Key, size)}
	for i := range c.keys {
		c.keys[i] = keyspace.Int(key())
	}
	c.keys = sortedSet(c.keys)
	if r.Float64() < g.SharedCalls {
		c.mode = keyspace.Shared
	}
	return c
}

// private returns a call for a key that only this generator's transaction n wants.
func (g *shortGenerator) private(table keyspace.Table, n uint64) call {
	key := firstPrivateKey + int64(n)*int64(g.env.parts()) + int64(g.env.Part)
	return call{table, keyspace.Exclusive, []keyspace.Key{keyspace.Int(key)}}
}

// Table returns the table of that number, whole or sharded.
func (s Short) Table(number int) keyspace.Table {
	if s.Sharded {
		return keyspace.Sharded(uint64(number))
	}
	return keyspace.Table(number)
}

// Hottest returns one of the busiest tables of Skewed or Deep, and 100 keys there that no others are more in demand than.
func (s Short) Hottest(number int) (keyspace.Table, []keyspace.Key) {
	keys := make([]keyspace.Key, 100)
	for rank := range keys {
		keys[rank] = keyspace.Int(int64(rank))
	}
	return s.Table(number), keys
}

func sortedSet(keys []keyspace.Key) []keyspace.Key {
	slices.SortFunc(keys, keyspace.Key.Compare)
	return slices.Compact(keys)
}
