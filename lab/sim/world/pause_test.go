//go:build unix

package world

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// The client is paused just after it has sent a rollback or an unlock, for longer than 2 s but well within its lease.
// Both return nil. Rule 25 says that the freed keys no longer count.
func TestKeysFreedDuringAPauseNoLongerCount(t *testing.T) {
	t.Parallel()
	const limit = 100
	table := keyspace.Sharded(1)
	var first, second []keyspace.Key
	for n := int64(0); len(first) < limit || len(second) < 1; n++ {
		if k := keyspace.Int(n); table.ShardOf(k, 64) == 0 {
			second = append(second[:0], k)
		} else if len(first) < limit {
			first = append(first, k)
		}
	}
	for _, how := range []string{"RollbackTo", "Unlock"} {
		t.Run(how, func(t *testing.T) {
			d := new(bed)
			d.World = New(Config{
				Nodes: 2, Shards: 64, Latency: 500 * time.Microsecond, Memory: 2 << 30,
				Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: limit, ExactLimit: limit} },
			}, rand.New(rand.NewPCG(1, 0)), d)
			defer d.Close()
			d.run(time.Second)
			client := d.AddClient(30 * time.Second)
			d.run(time.Second)
			x := d.begin(client)
			do := func(c *holder.Call, invalid error, wait time.Duration) error {
				outcome := errors.New("the call has not ended")
				x.start(c, invalid, func(err error) { outcome = err })
				d.run(wait)
				return outcome
			}

			start, c := x.Savepoint(), new(holder.Call)
			if err := do(c, c.SetLock(64, table, keyspace.Exclusive, false, first), time.Second); err != nil {
				t.Fatal(err)
			}
			c = new(holder.Call)
			c.SetRollback(start)
			if how == "Unlock" {
				must(0, c.SetUnlock(64, table, start, first))
			}
			d.After(100*time.Microsecond, func() { d.Pause(&client.Process, 2500*time.Millisecond) })
			if err := do(c, nil, 4*time.Second); err != nil {
				t.Fatal(err)
			}

			c = new(holder.Call)
			if err := do(c, c.SetLock(64, table, keyspace.Exclusive, false, second), time.Second); err != nil {
				t.Errorf("%s has freed all %d keys and returned nil, and a Lock of one key gets: %v", how, limit, err)
			}
		})
	}
}

// Rule 22 lets a call yield only if it is stuck behind something long. This one asks for a free key, at an owner that answers
// within a millisecond. All that happens is that its own client pauses for 0.3 s, which rule 17 says costs no transaction.
func TestNobodyYieldsToAShardThatHasAnswered(t *testing.T) {
	t.Parallel()
	const tries = 20 // the client reads its two connections in either order
	var yields []error
	d := newBed(1, time.Millisecond)
	tables := d.apart(2)
	for key := 1; key <= tries; key++ {
		x, waiter := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		x.MayYield = true
		d.take(x, tables[0], key)
		waiter.lock(tables[0], keyspace.Exclusive, key, ignore)
		x.lock(tables[1], keyspace.Exclusive, key, func(err error) {
			if errors.Is(err, holder.ErrYield) {
				yields = append(yields, err)
			}
		})
		d.After(100*time.Microsecond, func() { d.Pause(&x.client.Process, 300*time.Millisecond) })
		d.run(time.Second)
		x.release()
		waiter.release()
		d.run(time.Second)
	}
	if len(yields) > 0 {
		t.Errorf("%d of %d calls for a free key yielded. The first: %v", len(yields), tries, yields[0])
	}
}

// newPair has tables 0 and 1 on different nodes, and two clients that are connected to both.
func newPair(seed uint64) *bed {
	d := new(bed)
	d.World = New(Config{
		Nodes: 2, Shards: 64, Latency: 500 * time.Microsecond, Memory: 2 << 30,
		Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: 10_000} },
	}, rand.New(rand.NewPCG(seed, 0)), d)
	d.run(time.Second)
	d.AddClient(holder.DefaultLease)
	d.AddClient(holder.DefaultLease)
	d.run(time.Second)
	for _, c := range d.Clients {
		for table := range 2 {
			t := d.begin(c)
			t.lock(table, keyspace.Shared, 0, func(error) { t.release() })
		}
	}
	d.run(time.Second)
	return d
}

// A transaction holds a key that another wants, and asks a shard that is well for a key that is free.
// Then its own client stands still, or is slow to read. Rule 22 allows a yield only behind something long,
// and rule 17 says that a pause of up to a second costs no transaction.
func TestAClientThatIsBehindDoesNotYieldToALiveShard(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"paused", "slow to read"} {
		t.Run(how, func(t *testing.T) {
			yields, example := 0, error(nil)
			const seeds = 20 // which socket is read first is chance
			for seed := range uint64(seeds) {
				d := newPair(seed)
				mine, other := d.Clients[0], d.Clients[1]
				x := d.begin(mine)
				x.MayYield = true
				x.lock(0, keyspace.Exclusive, 1, func(error) {})
				busy := d.begin(mine)
				busy.lock(1, keyspace.Exclusive, 99, func(error) {})
				d.run(5 * time.Millisecond)
				d.After(150*time.Millisecond, func() { d.begin(other).lock(0, keyspace.Exclusive, 1, func(error) {}) })

				if how == "paused" {
					d.After(100*time.Microsecond, func() { d.Pause(&mine.Process, 250*time.Millisecond) })
				} else {
					mine.Cost = 250 * time.Microsecond // for each reply, so these take it a quarter of a second
					for key := range 1000 {
						busy.lock(1, keyspace.Exclusive, 100+key, func(error) {})
					}
				}
				outcome := errors.New("the call has not ended")
				x.lock(1, keyspace.Exclusive, 7, func(err error) { outcome = err })
				d.run(2 * time.Second)
				if outcome != nil {
					yields, example = yields+1, outcome
				}
				d.Close()
			}
			if yields > 0 {
				t.Errorf("with %d seeds of %d a call for a free key failed: %v", yields, seeds, example)
			}
		})
	}
}
