//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/lease"
)

func newQuickBed(seed uint64) *bed {
	d := newBed(seed, time.Millisecond)
	d.quicken(seed)
	return d
}

func (d *bed) quicken(seed uint64) {
	d.SetLease(lease.Min)
	d.nameStandbys()
	d.run(time.Duration(seed) * 7 * time.Millisecond) // another point between two renewals
}

// awayFor returns how long a new transaction of c waits for a key of shard 0.
func (d *bed) awayFor(c *Client) time.Duration {
	began := d.Now
	d.take(d.begin(c), 0, -7)
	return d.Now - began
}

func TestUnderAQuickLeaseLostShardsAreBackInTime(t *testing.T) {
	t.Parallel()
	kill := func(d *bed, n *Node) { d.Crash(&n.Process, false) }
	pause := func(d *bed, n *Node) { d.Pause(&n.Process, time.Minute) }
	for name, c := range map[string]struct {
		fail    func(*bed, *Node)
		oneLink bool
		within  time.Duration
	}{
		"kill":            {kill, false, 100 * time.Millisecond},
		"pause":           {pause, false, 120 * time.Millisecond},
		"kill, one link":  {kill, true, 100 * time.Millisecond},
		"pause, one link": {pause, true, 120 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				d := newBed(seed, time.Millisecond)
				client := d.Clients[2]
				if c.oneLink {
					client = d.clientOfOnly(0) // it is idle from before the lease is quick
				}
				d.quicken(seed)
				settlement := d.settle(0)
				c.fail(d, d.etcd.shards[0].owner.node)
				if away := d.awayFor(client); away > c.within || settlement.Cause() != nil {
					t.Errorf("seed %d: the shard was away for %v, and the settlement has ended with %v", seed, away, settlement.Cause())
				}
			}
		})
	}
}

// The standby takes no new connection at the failover, as if a thousand handshakes were ahead of it.
func TestAClientConnectsToAStandbyAheadOnlyUnderAQuickLease(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		quick   bool
		trouble func(d *bed, client *Client, standby *Node)
	}{
		"quick":                 {true, func(*bed, *Client, *Node) {}},
		"its connections broke": {true, func(d *bed, client *Client, _ *Node) { d.sever(client) }},
		"the idle connection died unseen": {true, func(d *bed, client *Client, standby *Node) {
			for _, k := range d.conns {
				if k.client == client && k.node == standby {
					k.up.held, k.down.held = Forever, Forever
				}
			}
		}},
		"the default lease": {false, func(*bed, *Client, *Node) {}},
		"the default lease, renewed late": {false, func(d *bed, client *Client, _ *Node) {
			owner := d.etcd.shards[0].owner.node
			d.Partition(owner.Host, ^(owner.Host | client.Host), 380*time.Millisecond)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			d := newBed(1, time.Millisecond)
			if d.nameStandbys(); c.quick {
				d.quicken(1)
			}
			client := d.clientOfOnly(0)
			owner, standby := d.etcd.shards[0].owner.node, d.etcd.incarnations[d.etcd.shards[0].Standby].node
			work := func(length time.Duration) {
				for end := d.Now + length; d.Now < end; d.run(50 * time.Millisecond) {
					txn := d.begin(client)
					d.take(txn, 0, 1)
					txn.release()
				}
			}
			work(2 * time.Second)
			c.trouble(d, client, standby)
			work(25 * time.Second)
			standby.refusesUntil = d.Now + 2*time.Second
			d.Crash(&owner.Process, false)
			if away := d.awayFor(client); c.quick && away > 100*time.Millisecond || !c.quick && away < 2*time.Second {
				t.Errorf("the shard was away for %v", away)
			}
		})
	}
}

// clientOfOnly returns a client whose one connection leads to a shard's owner.
func (d *bed) clientOfOnly(shard int) *Client {
	c := d.AddClient(holder.DefaultLease, d.etcd.shards[shard].owner.node.Name)
	d.run(100 * time.Millisecond)
	t := d.begin(c)
	d.take(t, shard, -8)
	t.release()
	d.run(10 * time.Millisecond)
	return c
}

func TestAFalseSuspicionCostsOnlyShortTransactions(t *testing.T) {
	t.Parallel()
	promotions := 0
	for pause := 50 * time.Millisecond; pause < 200*time.Millisecond; pause += 12 * time.Millisecond {
		d := newQuickBed(1)
		settlement, prepared, in := d.settle(0), d.prepared(d.Clients[3], "p", 0), d.etcd.shards[0].owner
		d.Pause(&in.node.Process, pause)
		if away := d.awayFor(d.Clients[2]); away > 200*time.Millisecond {
			t.Errorf("after a pause of %v the shard was away for %v", pause, away)
		}
		d.run(3 * time.Second)
		if settlement.Cause() != nil || prepared.Cause() != nil || d.canTake(0, keyspace.Int(1)) || d.canTake(0, keyspace.Int(1000)) || in.ended {
			t.Errorf("after a pause of %v: the settlement has %v, the prepared %v, and the incarnation has ended: %t", pause, settlement.Cause(), prepared.Cause(), in.ended)
		}
		promotions += d.failovers()
	}
	if promotions == 0 {
		t.Error("nobody was suspected")
	}
}

func TestUnderAQuickLeaseAnIdleHolderIsNeverInDoubt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		roundTrip time.Duration
		quick     bool
	}{"near": {time.Millisecond, true}, "15 ms away": {15 * time.Millisecond, true}, "60 ms away": {60 * time.Millisecond, false}} {
		t.Run(name, func(t *testing.T) {
			d := newQuickBed(1)
			client, owner := d.AddClient(holder.DefaultLease), d.etcd.shards[0].owner.node
			d.Reroute(client.Host, ^client.Host, c.roundTrip)
			d.run(time.Second)
			idle := d.begin(client)
			d.take(idle, 0, 1)
			d.run(time.Second)
			for end := d.Now + 12*time.Second; d.Now < end; d.run(3 * time.Millisecond) {
				if !idle.Trusted(client.Clock()) || owner.grantee.Quick() != c.quick {
					t.Fatalf("at %v it is trusted: %t, and the owner's lease is quick: %t", d.Now, idle.Trusted(client.Clock()), owner.grantee.Quick())
				}
			}
		})
	}
}

func TestAClientsPauseDoesNotEndAQuickLease(t *testing.T) {
	t.Parallel()
	d := newQuickBed(1)
	client := d.Clients[2]
	for key := range 10 {
		d.begin(client).lock(0, keyspace.Exclusive, key, ignore)
	}
	d.run(100 * time.Microsecond)
	d.Pause(&client.Process, 150*time.Millisecond)
	if d.run(time.Second); !d.etcd.shards[0].owner.node.grantee.Quick() {
		t.Error("the owner has fallen back")
	}
}

func TestASlowWelcomeDoesNotEndAQuickLease(t *testing.T) {
	t.Parallel()
	d := newQuickBed(1)
	owner := d.etcd.shards[0].owner.node
	for key := range 8 {
		client := d.AddClient(holder.DefaultLease, owner.Name)
		d.run(time.Duration(key) * 400 * time.Microsecond) // some HELLO is under way
		d.Pause(&client.Process, 30*time.Millisecond)
		d.run(50 * time.Millisecond)
		d.take(d.begin(client), 0, key)
	}
	if d.run(time.Second); !owner.grantee.Quick() {
		t.Error("the owner has fallen back")
	}
}

func TestALapseOfAQuickLeaseSendsNoClientAway(t *testing.T) {
	t.Parallel()
	d := newQuickBed(1)
	short := d.begin(d.Clients[2])
	d.take(short, 0, 1)
	for _, c := range d.etcd.running {
		d.Pause(&c.Process, 600*time.Millisecond)
	}
	if d.run(2 * time.Second); d.refusals+d.failovers() > 0 || short.Cause() != nil {
		t.Errorf("%d refusals and %d failovers; the transaction has ended with %v", d.refusals, d.failovers(), short.Cause())
	}
}
