//go:build unix && !race

package world

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// A convoy is postings that lock one of 1,000 accounts and append to a journal. One in 20 needs a row of an obstacle instead.
type convoy struct {
	*bed
	journal         int
	bystanders      []time.Duration // how long each took to get its locks
	waiting, yields int
	returns         []time.Duration // when each waiter had its locks at last
}

const accounts, postingsPerSecond = 0, 5000

func newConvoy() *convoy { return &convoy{bed: newBed(1, 400*time.Microsecond), journal: 1} }

// post does what Run does.
func (c *convoy) post(client *Client, earlier *txn, table, row int, then func()) {
	t := c.begin(client)
	t.MayYield = true
	if earlier != nil {
		t.Retry(&earlier.Txn)
	}
	again := func(err error) {
		if errors.Is(err, holder.ErrYield) {
			c.yields++
		}
		t.release()
		c.post(client, t, table, row, then)
	}
	t.lock(accounts, keyspace.Exclusive, c.Rand.IntN(1000), func(err error) {
		if err != nil {
			again(err)
			return
		}
		t.lock(table, keyspace.Exclusive, row, func(err error) {
			if err != nil {
				again(err)
				return
			}
			c.After(time.Millisecond, t.release)
			then()
		})
	})
}

// runWith has postings come for so long, of which one in 20 needs a row from 0 up in the given table, unless that is 0.
func (c *convoy) runWith(length time.Duration, obstructed int) (p99 time.Duration) {
	c.bystanders = nil
	for range int(postingsPerSecond * length.Seconds()) {
		c.After(c.Between(0, length), func() {
			began := c.Now
			if obstructed != 0 && c.OneIn(20) {
				c.waiting++
				c.post(c.Clients[1+c.Rand.IntN(15)], nil, obstructed, c.Rand.IntN(900), func() { c.waiting, c.returns = c.waiting-1, append(c.returns, c.Now) })
				return
			}
			c.post(c.Clients[1+c.Rand.IntN(15)], nil, c.journal, 1e9+int(c.seq), func() { c.bystanders = append(c.bystanders, c.Now-began) })
		})
	}
	c.run(length + 10*time.Millisecond)
	slices.Sort(c.bystanders)
	if len(c.bystanders) < int(0.94*postingsPerSecond*length.Seconds()) {
		return length
	}
	return c.bystanders[len(c.bystanders)*99/100]
}

func (c *convoy) holdRows(table int, rows int64) *txn {
	t, s := c.begin(c.Clients[0]), statement{table: keyspace.Table(table), mode: keyspace.Exclusive}
	for row := range rows {
		s.keys = append(s.keys, keyspace.Int(row))
	}
	t.run([]statement{s}, func(err error) { must(0, err) })
	return t
}

func TestBystandersDoNotFeelALongWait(t *testing.T) {
	t.Parallel()
	// Each sets up an obstacle, and returns its table and how to end it.
	for name, obstruct := range map[string]func(*convoy) (int, func()){
		"a settlement":   func(c *convoy) (int, func()) { return c.journal, c.holdRows(c.journal, 20_000).release },
		"an idle holder": func(c *convoy) (int, func()) { return c.journal, c.holdRows(c.journal, 900).release },
		"a chain": func(c *convoy) (int, func()) {
			root := c.holdRows(2, 20_000)
			for table := 3; table <= 6; table++ {
				link := c.holdRows(table, 900)
				c.After(50*time.Millisecond, func() { link.lock(table-1, keyspace.Exclusive, 0, func(error) { link.release() }) })
			}
			return 6, root.release
		},
		// Its owners last heard that it stood in a queue that was moving.
		"a paused client": func(c *convoy) (int, func()) {
			client := c.AddClient(time.Minute)
			c.run(time.Second)
			paused, ahead := c.begin(client), c.holdRows(2, 1)
			s := statement{table: keyspace.Table(c.journal), mode: keyspace.Exclusive}
			for row := range int64(900) {
				s.keys = append(s.keys, keyspace.Int(row))
			}
			c.run(10 * time.Millisecond)
			paused.run([]statement{s, {table: 2, mode: keyspace.Exclusive, keys: s.keys[:1]}}, func(error) { paused.release() })
			c.run(10 * time.Millisecond)
			c.Pause(&client.Process, 3500*time.Millisecond)
			ahead.release()
			return c.journal, func() {}
		},
		"a shard that is away": func(c *convoy) (int, func()) {
			c.slowFailovers()
			c.Crash(&c.Nodes[7].Process, false)
			return 7, func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newConvoy()
			calm := c.runWith(time.Second, 0)
			if c.yields > 0 {
				t.Errorf("%d yielded, with nothing long to wait for", c.yields)
			}
			table, end := obstruct(c)
			c.run(400 * time.Millisecond)
			lasts := 2 * time.Second
			if name == "a paused client" { // rule 12.6
				lasts = time.Second
			}
			// A bystander that meets a waiter's account waits two round trips for it, where it would wait for its millisecond.
			if p99 := c.runWith(lasts, table); p99 > calm+time.Millisecond || c.yields < 150*int(lasts.Seconds()) {
				t.Errorf("the p99 was %v, and is %v with %d yields", calm, p99, c.yields)
			}
			yields := c.yields
			end()
			c.run(4 * time.Second)
			if c.waiting > 0 || c.yields > yields+yields/10 {
				t.Errorf("%d still wait; %d had yielded, and then %d more", c.waiting, yields, c.yields-yields)
			}
		})
	}
}

func TestThoseThatHaveYieldedCostNoWorkAndComeBackAtAPace(t *testing.T) {
	t.Parallel()
	c := newConvoy()
	idle := -c.Steps
	c.run(time.Second)
	idle += c.Steps // mostly the nodes' leases
	settlement := c.holdRows(c.journal, 20_000)
	c.run(100 * time.Millisecond)
	for row := range 8000 {
		c.After(c.Between(0, 2*time.Second), func() {
			c.post(c.Clients[1+row%15], nil, c.journal, row, func() { c.returns = append(c.returns, c.Now) })
		})
	}
	c.runWith(4*time.Second, 0)
	node := c.Nodes[c.journal%len(c.Nodes)]
	steps := c.Steps
	c.run(time.Second)
	// Clocks tick and leases are renewed, whatever the number. Each retry has a branch and a wait at the owner, as any waiter does.
	if stats := node.Owner.Stats(node.Clock()); c.yields < 7990 || c.Steps-steps-idle > 1750 || stats.Memory > 8000*3112 {
		t.Errorf("%d have yielded; a second takes %d steps, and the owner has %d bytes", c.yields, c.Steps-steps, stats.Memory)
	}
	released := c.Now
	settlement.release()
	c.run(2 * time.Second)
	if n := len(c.returns); n < 8000 || c.returns[n/2]-released < 400*time.Millisecond || c.returns[n-1]-released > 1100*time.Millisecond {
		t.Errorf("%d came back, half after %v and the last after %v", n, c.returns[n/2]-released, c.returns[n-1]-released)
	}
}
