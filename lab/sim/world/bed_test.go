//go:build unix

package world

import (
	"errors"
	"math/rand/v2"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/lease"
	"rowlock/internal/net/wire"
)

// A bed is 16 nodes with 64 shards, 16 clients, and a count of what detection costs them.
type bed struct {
	*World
	messages, bytes int
	waits, locks    int
	refusals        int
	longestRequest  int
	seq             uint64
	broken          []time.Duration // from each ring's closing call to a victim's error
	onVerdict       func(*Node, *Client)
}

func newBed(seed uint64, roundTrip time.Duration) *bed {
	return newBedWithIdleLimit(seed, roundTrip, 0)
}

func newBedWithIdleLimit(seed uint64, roundTrip, idleLimit time.Duration) *bed {
	d := new(bed)
	d.World = New(Config{
		Nodes: 16, Shards: 64, Latency: roundTrip / 2, Memory: 2 << 30, IdleLimit: idleLimit,
		Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: 10_000} },
	}, rand.New(rand.NewPCG(seed, 0)), d)
	d.OnOrder = func(_ *Node, o *wire.Order) { d.messages, d.bytes = d.messages+1, d.bytes+o.SizeVT() }
	d.OnReport = func(_ *Node, r *wire.Report) { d.messages, d.bytes = d.messages+1, d.bytes+r.SizeVT() }
	d.run(time.Second)
	for range 16 {
		d.AddClient(holder.DefaultLease)
	}
	d.run(time.Second)
	for _, c := range d.Clients {
		for table := range 64 {
			t := d.begin(c)
			t.lock(table, keyspace.Shared, 0, func(error) { t.release() })
		}
	}
	d.run(time.Second)
	return d
}

// newSmallBed has no clients yet, and a budget that a test will not meet.
func newSmallBed(config Config) *bed {
	d := new(bed)
	config.Latency, config.Memory = time.Millisecond/2, 1<<30
	config.Limits = func(keyspace.Table) held.Limits { return held.Limits{Budget: 10_000} }
	d.World = New(config, rand.New(rand.NewPCG(1, 0)), d)
	d.run(time.Second)
	return d
}

func (d *bed) run(length time.Duration) {
	for end := d.Now + length; d.Now < end; {
		d.Step()
	}
}

// runUntil panics if done is still false after a simulated minute.
func (d *bed) runUntil(done func() bool) {
	for end := d.Now + time.Minute; !done(); d.Step() {
		if d.Now > end {
			panic("what the test waits for has not happened")
		}
	}
}

// slowFailovers sets the longest lease, so that a lost owner's shards are away for seconds.
func (d *bed) slowFailovers() {
	d.SetLease(lease.Max)
	d.run(time.Second)
}

func (d *bed) Requested(_ *Client, r *wire.Request) {
	d.longestRequest = max(d.longestRequest, r.SizeVT())
	if r.Op == wire.Op_LOCK {
		d.locks++
	}
}

func (d *bed) Replied(n *Node, c *Client, r *wire.Reply) {
	if r.Kind == wire.Kind_VICTIM && d.onVerdict != nil {
		d.onVerdict(n, c)
	}
	if r.Kind == wire.Kind_REFUSED {
		d.refusals++
	}
	if r.WaitedNs > 0 {
		d.waits++
	}
}

func (d *bed) Finished(c *holder.Call) { c.Data.(func())() }
func (*bed) Ended(*holder.Txn)         {}
func (*bed) Opened(*Node, int)         {}
func (*bed) NodeStepped(*Node)         {}
func (*bed) ClientStepped(*Client)     {}

type txn struct {
	holder.Txn
	client *Client
}

func (d *bed) begin(c *Client) *txn {
	d.seq++
	return &txn{holder.Txn{Seq: d.seq, Born: int64(d.seq)}, c}
}

func (d *bed) anyClient() *Client { return d.Clients[d.Rand.IntN(len(d.Clients))] }

func (t *txn) start(c *holder.Call, invalid error, then func(error)) {
	must(0, invalid)
	c.Data = func() { t.client.After(0, func() { then(c.Err) }) }
	t.client.After(0, func() { t.client.Holder.Start(&t.Txn, c, t.client.Clock()) })
}

func (t *txn) lock(table int, mode keyspace.Mode, key int, then func(error)) {
	c := new(holder.Call)
	t.start(c, c.SetLock(64, keyspace.Table(table), mode, false, []keyspace.Key{keyspace.Int(int64(key))}), then)
}

func (t *txn) release() {
	c := new(holder.Call)
	c.SetRelease()
	t.start(c, nil, func(error) {})
}

// ring has n transactions take a key each. Once all have, it calls closing, and each asks for the next one's.
func (d *bed) ring(n int, closing func(members []*txn, tables []int)) {
	members, tables, held := make([]*txn, n), make([]int, n), 0
	closeRing := func() {
		closing(members, tables)
		closed := d.Now
		for i, t := range members {
			t.lock(tables[(i+1)%n], keyspace.Exclusive, 0, func(err error) {
				t.release()
				if errors.Is(err, deadlock.Err) || errors.Is(err, holder.ErrUnavailable) {
					d.broken = append(d.broken, d.Now-closed)
				}
			})
		}
	}
	for i := range members {
		members[i] = d.begin(d.anyClient())
		tables[i] = 64*int(d.seq) + d.Rand.IntN(64)
		members[i].lock(tables[i], keyspace.Exclusive, 0, func(error) {
			held++
			if held == n {
				closeRing()
			}
		})
	}
}

func atOnce([]*txn, []int) {}

func (d *bed) sever(c *Client) {
	for _, k := range d.conns {
		if k.client == c {
			k.up.sever(0)
			k.down.sever(0)
		}
	}
}
