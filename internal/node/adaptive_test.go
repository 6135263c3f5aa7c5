package node_test

import (
	"errors"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/workload"
)

func scatteredKey(row int64) rowlock.Key {
	return workload.Scatter{Kind: workload.Bytes16}.Key(rowlock.Int(row))
}

// scatter locks so many random keys, a thousand at a time, and returns the last grant.
func (c cluster) scatter(txn *rowlock.Txn, table rowlock.Table, mode rowlock.Mode, from, rows int64) (grant rowlock.Grant, err error) {
	keys := make([]rowlock.Key, 1000)
	for row := from; row < from+rows && err == nil; row += 1000 {
		for i := range keys {
			keys[i] = scatteredKey(row + int64(i))
		}
		grant, err = txn.Lock(c.Context(), table, mode, keys...)
	}
	return grant, err
}

func TestAScatteredSettlementBlocksOnlyItsRowsAndOutlivesItsOwner(t *testing.T) {
	t.Parallel()
	t.Run("a whole table under an adaptive budget", func(t *testing.T) { settleThroughFailover(t, 0, true) })
	t.Run("a sharded table at the defaults", func(t *testing.T) { settleThroughFailover(t, rowlock.Sharded(0), false) })
}

func settleThroughFailover(t *testing.T, table rowlock.Table, adaptive bool) {
	t.Parallel()
	const rows = 50_000
	cfg := besideCoordinator(3)
	cfg.Budget, cfg.Adaptive = 0, adaptive
	c := start(t, cfg)
	client := c.dial()
	settlement := client.Begin()
	_, err := c.scatter(settlement, table, rowlock.Exclusive, 0, rows)
	c.must(err)
	owner, _ := c.protected(0, 0)
	for shard := 1; table.IsSharded() && shard < client.Shards(); shard++ {
		c.protected(0, rowlock.Table(shard))
	}
	_, err = c.scatter(settlement, table, rowlock.Exclusive, rows, 1000) // its answer says that the standby has all
	c.must(err)
	c.kill(owner)
	grant, err := c.scatter(settlement, table, rowlock.Exclusive, rows+1000, 1000)
	if err != nil || grant.Entries != rows+2000 || grant.Budget != keyspace.MostBudget {
		t.Fatalf("after the failover it is granted %+v, %v", grant, err)
	}
	for row := int64(0); row < 2*rows; row += 997 {
		rival := client.Begin()
		grant, err := rival.TryLock(c.Context(), table, rowlock.Exclusive, scatteredKey(row))
		if held := row < rows+2000; held && !errors.Is(err, rowlock.ErrConflict) || !held && (err != nil || grant.Budget != keyspace.MostBudget) {
			t.Fatalf("row %d gives %+v, %v", row, grant, err)
		}
		c.must(rival.Release(c.Context()))
	}
}

func TestSettlementsThatWouldFillLockMemoryAreCoarsenedAndFinish(t *testing.T) {
	t.Parallel()
	const settlements, rows, memory = 6, 150_000, 16 << 20 // exact, they would take 18 MiB
	c := start(t, local.Config{Nodes: 2, Coordinators: 1, Shards: 1, Adaptive: true, LockMemory: memory})
	c.protected(0, 0)
	client := c.dial()
	grants := make([]rowlock.Grant, settlements)
	var all sync.WaitGroup
	for i := range grants {
		all.Go(func() {
			var err error
			if grants[i], err = c.scatter(client.Begin(), rowlock.Table(i), rowlock.Exclusive, 0, rows); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	exact := 0
	for _, g := range grants {
		if g.Entries == rows {
			exact++
		}
	}
	if exact == 0 || exact == settlements {
		t.Errorf("%d of them are exact", exact)
	}
	for _, n := range c.status().Nodes {
		if n.Stats.PeakMemory > memory*78/100 || n.Stats.Memory < memory/100 {
			t.Errorf("%s uses %d bytes, and has used %d", n.Name, n.Stats.Memory, n.Stats.PeakMemory)
		}
	}
}

func TestAWriterIsCoarsenedForItsStandbysSakeAndOperatorsAreTold(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Coordinators: 1, Shards: 2, Adaptive: true, Args: func(i int) []string {
		return []string{"--lock-memory", []string{"1GiB", "8MiB"}[i]}
	}})
	c.awaitEven()
	table := rowlock.Table(index(c.owner(0, 0).Node)) // that of node 0
	c.protected(0, table)
	client := c.dial()
	settlement := client.Begin(rowlock.WithLabel("tonight"))
	var grant rowlock.Grant
	for row := int64(0); len(grant.Ranges) == 0; row += 1000 {
		var err error
		if grant, err = c.scatter(settlement, table, rowlock.Exclusive, row, 1000); err != nil || row > 400_000 {
			t.Fatalf("at row %d: %v", row, err)
		}
	}
	if grant.Budget != keyspace.LeastBudget {
		t.Errorf("the budget was %d", grant.Budget)
	}
	go client.Begin().Lock(c.Context(), table, rowlock.Exclusive, scatteredKey(-1))
	c.eventually("the node says why, and who waits", func() bool {
		locks, err := c.admin.Locks(c.Context(), c.addr(0), api.Query{Table: table.String()})
		c.must(err)
		log, _ := os.ReadFile(c.Nodes()[0].Log)
		told := locks.Held[0].Coarsening
		return told.Cause == "memory" && told.Waiting == 1 && strings.Contains(string(log), "label=tonight table="+table.String()+" cause=memory budget=10000")
	})
}

func TestLargeReadersGetAQuarterOfLockMemory(t *testing.T) {
	t.Parallel()
	const memory = 8 << 20
	c := start(t, local.Config{Shards: 4, Adaptive: true, LockMemory: memory})
	client := c.dial()
	for table, mode := range map[rowlock.Table]rowlock.Mode{0: rowlock.Shared, rowlock.Sharded(0): rowlock.Exclusive} {
		hog := client.Begin()
		if _, err := c.scatter(hog, table, mode, 0, 1_000_000); !errors.Is(err, rowlock.ErrLimit) || !strings.Contains(err.Error(), "a quarter") {
			t.Fatalf("table %s: %v", table, err)
		}
		if used := c.status().Nodes[0].Stats.Memory; used < memory/5 || used > memory*27/100 {
			t.Errorf("table %s has %d bytes", table, used)
		}
		c.must(hog.Release(c.Context()))
		c.eventually("it is freed", func() bool { return c.status().Nodes[0].Stats.Memory < memory/100 })
	}
}

// BenchmarkFirstCopy locks scattered keys as fast as it can, kills the standby, and waits for the next. With few keys, that is the time to notice the loss.
func BenchmarkFirstCopy(b *testing.B) {
	for name, rows := range map[string]workload.Scatter{
		"few": {Kind: workload.AnyInts, Rows: 20_000},
		"int": {Kind: workload.TenthInts, Rows: 8_000_000},
		"16":  {Kind: workload.Bytes16, Rows: 8_000_000},
		"36":  {Kind: workload.Text36, Rows: 8_000_000},
	} {
		b.Run(name, func(b *testing.B) {
			cfg := besideCoordinator(3)
			cfg.Budget, cfg.Adaptive, cfg.LockMemory = 0, true, 2<<30
			c := start(b, cfg)
			txn, keys := c.dial().Begin(), make([]rowlock.Key, 1000)
			var locking time.Duration
			for row := int64(0); row < rows.Rows; row += int64(len(keys)) {
				for i := range keys {
					keys[i] = rows.Key(rowlock.Int(row + int64(i)))
				}
				began := time.Now()
				_, err := txn.Lock(c.Context(), 0, rowlock.Exclusive, keys...)
				c.must(err)
				locking += time.Since(began)
			}
			_, standby := c.protected(0, 0)
			began := time.Now()
			c.kill(standby)
			c.protected(0, 0, standby)
			b.ReportMetric(time.Since(began).Seconds(), "s-to-standby")
			b.ReportMetric(float64(rows.Rows)/locking.Seconds(), "rows/s")
			c.must(txn.Validate(c.Context()))
		})
	}
}
