//go:build unix && !race

package world

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// A program has one client, and uses its calls again as the driver does.
type program struct {
	*bed
	client *Client
	pool   []*holder.Call
	open   int
}

// do withdraws the call after the timeout, unless that is 0.
func (p *program) do(x *txn, set func(*holder.Call), timeout time.Duration, then func()) {
	c, out := new(holder.Call), true
	if n := len(p.pool) - 1; n >= 0 {
		c, p.pool[n], p.pool = p.pool[n], nil, p.pool[:n]
	}
	set(c)
	x.start(c, nil, func(error) {
		c.Trim()
		c.Data, out, p.pool = nil, false, append(p.pool, c)
		then()
	})
	if timeout > 0 {
		p.client.After(timeout, func() {
			if out {
				p.client.Holder.Withdraw(c, p.client.Clock())
			}
		})
	}
}

// statements makes so many of one or two concurrent calls, some on sharded tables, under short timeouts. Then it releases.
func (p *program) statements(x *txn, left int) {
	if left == 0 {
		p.do(x, (*holder.Call).SetRelease, 0, func() { p.open-- })
		return
	}
	out := 1 + p.Rand.IntN(2)
	for range out {
		table, keys := keyspace.Table(p.Rand.IntN(8)), []keyspace.Key{keyspace.Int(-p.Rand.Int64N(300))}
		if p.OneIn(4) {
			table = keyspace.Sharded(p.Rand.Uint64N(8))
		}
		for range 1 + p.Rand.IntN(10) {
			keys = append(keys, keyspace.Int(p.Rand.Int64()))
		}
		lock := func(c *holder.Call) { must(0, c.SetLock(p.Shards, table, keyspace.Exclusive, false, keys)) }
		p.do(x, lock, 50*time.Microsecond<<p.Rand.IntN(10), func() {
			if out--; out == 0 {
				p.statements(x, left-1)
			}
		})
	}
}

// The program keeps its first 100 transactions, as it would a settlement or an earlier attempt. All later ones must be collected.
func TestAnOldTransactionKeepsNoLaterOnesInMemory(t *testing.T) {
	suite.Long(t)
	const keep = 100
	// Credit is short, so that some calls time out before they have left. It is their branches that are never used again.
	p := &program{bed: new(bed)}
	p.World = New(Config{
		Nodes: 1, Shards: 64, MostCredit: 16, Latency: 100 * time.Microsecond, Jitter: 200 * time.Microsecond, Memory: 2 << 30,
		Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: 10_000} },
	}, rand.New(rand.NewPCG(1, 0)), p.bed)
	defer p.Close()
	p.run(time.Second)
	p.client = p.AddClient(holder.DefaultLease)
	p.run(time.Second)
	var kept []*txn
	var alive []weak.Pointer[txn]
	var counts []int
	for begun, round := 0, 1; round <= 4; round++ {
		for begun < 25_000*round {
			for range 1 << p.Rand.IntN(9) {
				x := p.begin(p.client)
				if begun++; begun <= keep {
					kept = append(kept, x)
				} else {
					alive = append(alive, weak.Make(x))
				}
				p.open++
				p.statements(x, 1+p.Rand.IntN(3))
			}
			for p.open > 0 {
				p.Step()
			}
			if p.OneIn(2) {
				p.pool = nil // as after a collection
			}
		}
		p.run(time.Second)
		p.pool = nil
		runtime.GC()
		alive = slices.DeleteFunc(alive, func(x weak.Pointer[txn]) bool { return x.Value() == nil })
		counts = append(counts, len(alive))
	}
	t.Logf("released transactions that are still in memory, after each 25,000: %v", counts)
	if grown := counts[3] - counts[0]; grown > 600 {
		t.Errorf("%d more released transactions are in memory after 100,000 than after 25,000", grown)
	}
	runtime.KeepAlive(kept)
}
