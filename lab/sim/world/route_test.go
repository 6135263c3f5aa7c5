//go:build unix

package world

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/lease"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// The way between the clients and the nodes becomes slow, and stays so: a round trip takes 0.42 s. Nothing is lost.
// A client that connects afterwards is served. One that was connected before must be served too.
func TestAClientIsStillServedOnceItsRouteHasBecomeSlow(t *testing.T) {
	t.Parallel()
	d := new(bed)
	d.World = New(Config{
		Nodes: 2, Shards: 64, Latency: 500 * time.Microsecond, Memory: 2 << 30,
		Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: 10_000} },
	}, rand.New(rand.NewPCG(1, 0)), d)
	defer d.Close()
	d.run(time.Second)
	early := d.AddClient(holder.DefaultLease)
	d.run(time.Second)
	first := d.begin(early)
	first.lock(0, keyspace.Exclusive, 0, func(error) {})
	d.run(time.Second)

	for range 60 { // each adds from 0 to 7 ms each way, so their sum is steady
		d.Slow(^(Etcd | d.Nodes[0].Host | d.Nodes[1].Host), d.Nodes[0].Host|d.Nodes[1].Host, 7*time.Millisecond, Forever)
	}
	late := d.AddClient(holder.DefaultLease)
	d.run(5 * time.Second)
	validate := new(holder.Call)
	validate.SetValidate()
	first.start(validate, nil, func(err error) {
		if err != nil {
			t.Errorf("Err is %v, and Validate returns: %v", early.Holder.Err(&first.Txn, early.Clock()), err)
		}
		first.release()
	})
	d.run(5 * time.Second)

	for i, c := range []*Client{late, early} {
		outcome, began, took := errors.New("it has not ended"), d.Now, time.Minute
		d.begin(c).lock(0, keyspace.Exclusive, 1+i, func(err error) { outcome, took = err, d.Now-began })
		d.run(time.Minute)
		t.Logf("a call for a free key, by the client that connected %s, after %v: %v", []string{"later", "earlier"}[i], took.Round(time.Millisecond), outcome)
		if outcome != nil {
			t.Fail()
		}
	}
}

// The owner answers every request, and takes a longer lease. Some clients connect before the route turns slow, and some after.
func TestEveryRoundTripThatTheLeasesAllowIsServed(t *testing.T) {
	t.Parallel()
	const table, asked = 3, 20
	for _, roundTrip := range []time.Duration{350 * time.Millisecond, 450 * time.Millisecond, 600 * time.Millisecond, 800 * time.Millisecond} {
		for _, later := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v/later=%t", roundTrip, later), func(t *testing.T) {
				d := newBed(1, time.Millisecond)
				client := d.Clients[0]
				if later {
					client = d.AddClient(holder.DefaultLease)
				}
				d.slowRoute(client, table, roundTrip, Forever)
				d.run(time.Second)
				granted, first := 0, (*txn)(nil)
				for key := range asked {
					x := d.begin(client)
					x.lock(table, keyspace.Exclusive, key, func(err error) {
						if granted = must(granted+1, err); first == nil {
							first = x
						} else {
							x.release()
						}
					})
					d.run(time.Second)
				}
				d.run(3 * time.Second)
				if granted < asked {
					t.Fatalf("%d of %d calls were granted", granted, asked)
				}
				validate, outcome := new(holder.Call), errors.New("it has not returned")
				validate.SetValidate()
				first.start(validate, nil, func(err error) { outcome = err })
				d.run(3 * time.Second)
				if outcome != nil {
					t.Errorf("Validate: %v", outcome)
				}
			})
		}
	}
}

// A grant that is older than its trust when it arrives is of no use, and the next would be no better. Trust counts from when the
// owner read the request, so on a connection that was made while the route was fast it need cover only the way back.
func TestACallFailsIfNoTrustCoversTheWayBack(t *testing.T) {
	t.Parallel()
	const table = 3
	slowDowns := map[string]func(*bed, *Client, time.Duration){
		"at once": func(d *bed, client *Client, roundTrip time.Duration) {
			d.slowRoute(client, table, roundTrip, Forever)
			d.run(10 * time.Second)
		},
		// The replies never cease for long enough to seem a silence.
		"by degrees": func(d *bed, client *Client, roundTrip time.Duration) {
			d.begin(client).lock(table, keyspace.Exclusive, 0, ignore) // which keeps the link in use
			for range 20 {
				d.Reroute(client.Host, d.etcd.shards[table].owner.node.Host, roundTrip/20)
				d.run(100 * time.Millisecond)
			}
		},
	}
	for name, slowDown := range slowDowns {
		for _, c := range []struct {
			lease, roundTrip time.Duration
			covered          bool
		}{
			{500 * time.Millisecond, 650 * time.Millisecond, true},
			{500 * time.Millisecond, 1300 * time.Millisecond, false},
			{holder.DefaultLease, 1400 * time.Millisecond, true},
			{holder.DefaultLease, 2500 * time.Millisecond, false},
			{time.Minute, 2500 * time.Millisecond, false},
		} {
			t.Run(fmt.Sprintf("%s/lease=%v/%v", name, c.lease, c.roundTrip), func(t *testing.T) {
				d := newBed(1, time.Millisecond)
				client := d.AddClient(c.lease)
				d.run(time.Second)
				d.take(d.begin(client), table, 0)
				slowDown(d, client, c.roundTrip)
				x, outcome, trusted := d.begin(client), errors.New("it has not returned"), false
				x.lock(table, keyspace.Exclusive, 1, func(err error) { outcome, trusted = err, err == nil && x.Trusted(client.Clock()) })
				d.run(30 * time.Second)
				tooFar := errors.Is(outcome, holder.ErrUnavailable) && strings.Contains(outcome.Error(), "round trip")
				if !tooFar && !(c.covered && trusted) {
					t.Errorf("the call ended with %v; its grant was trusted: %t", outcome, trusted)
				}
			})
		}
	}
}

// A link that wakes from idleness hears nothing for a round trip. That is no deafness, and must not come out of its lease.
func TestALinkThatWakesOverASlowRouteKeepsItsLease(t *testing.T) {
	t.Parallel()
	const table, roundTrip = 3, 750 * time.Millisecond
	for idle := 3 * time.Second; idle < 4*time.Second; idle += 100 * time.Millisecond {
		d := newBed(1, time.Millisecond)
		client, owner := d.AddClient(holder.DefaultLease), d.etcd.shards[table].owner.node
		d.SetLease(lease.Max)
		d.Reroute(client.Host, owner.Host, roundTrip)
		first := d.begin(client)
		d.run(time.Second)
		first.lock(table, keyspace.Exclusive, 0, func(error) { first.release() })
		d.run(5*time.Second + idle)

		// It asks the way to a shard that is away, and then for a lock.
		d.Pause(&d.etcd.shards[table+1].owner.node.Process, time.Second)
		d.begin(client).lock(table+1, keyspace.Exclusive, 0, func(error) {})
		d.run(idle - 3*time.Second)
		x, outcome := d.begin(client), errors.New("it has not returned")
		x.lock(table, keyspace.Exclusive, 1, func(err error) { outcome = err })
		d.run(5 * time.Second)
		if err := errors.Join(outcome, x.Cause()); err != nil {
			t.Errorf("after %v: %v", idle, err)
		}
	}
}

// A link that is in use has renewals under way, so it needs no round trip to tell that it is deaf. Its client is granted a key
// and never hears of it, so only its deadline as a victim, or its lease, can end the cycle.
func TestACycleThroughADeafClientEndsInTimeOverASlowRoute(t *testing.T) {
	t.Parallel()
	const table = 3
	for _, roundTrip := range []time.Duration{450 * time.Millisecond, 750 * time.Millisecond} {
		for phase := time.Duration(0); phase < wire.RenewEvery; phase += wire.RenewEvery / 2 {
			d := newBed(1, time.Millisecond)
			client, owner := d.AddClient(holder.DefaultLease), d.etcd.shards[table].owner.node
			d.Reroute(client.Host, owner.Host, roundTrip)
			d.run(2 * time.Second)
			d.begin(client).lock(table, keyspace.Exclusive, 0, ignore) // which keeps the link in use
			deaf, other, granted := d.begin(client), d.begin(d.Clients[0]), false
			d.take(other, table, 2)
			d.run(5*time.Second + phase)

			d.Deafen(owner.Host, client.Host, time.Minute)
			deaf.lock(table, keyspace.Exclusive, 1, ignore)
			deaf.lock(table, keyspace.Exclusive, 2, ignore)
			d.run(roundTrip/2 + 10*time.Millisecond)
			other.lock(table, keyspace.Exclusive, 1, func(err error) { granted = err == nil })
			if d.run(wire.CycleBound); !granted {
				t.Errorf("with round trips of %v, the cycle still stands", roundTrip)
			}
		}
	}
}

// Each part of the call takes a round trip. An owner that let the lease end in between would never get to answer it.
func TestACallInPartsFailsIfNoLeaseCoversItsRoundTrip(t *testing.T) {
	t.Parallel()
	const table = 3
	d := newBed(1, time.Millisecond)
	client := d.AddClient(500 * time.Millisecond)
	d.Reroute(client.Host, d.etcd.shards[table].owner.node.Host, 600*time.Millisecond)
	d.run(time.Second)
	keys := make([]keyspace.Key, 40)
	for i := range keys {
		keys[i] = keyspace.Bytes(bytes.Repeat([]byte{byte(i)}, keyspace.MaxKeyLen))
	}
	c, outcome := new(holder.Call), errors.New("it has not returned")
	d.begin(client).start(c, c.SetLock(64, table, keyspace.Exclusive, false, keys), func(err error) { outcome = err })
	d.run(time.Minute)
	if !errors.Is(outcome, holder.ErrUnavailable) {
		t.Error(outcome)
	}
}

// The lease covers a round trip, but not the wait for the next renewal too. So the trust in each owner lapses again and again,
// and a call needs all its owners to be trusted at one instant.
func TestACallAtManyOwnersEndsThoughTheirTrustKeepsLapsing(t *testing.T) {
	t.Parallel()
	for roundTrip := 440 * time.Millisecond; roundTrip <= 480*time.Millisecond; roundTrip += 10 * time.Millisecond {
		for _, spread := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond} {
			d := newBed(1, time.Millisecond)
			client := d.AddClient(500 * time.Millisecond)
			for i, n := range d.Nodes {
				d.Reroute(client.Host, n.Host, roundTrip-time.Duration(i)*spread/16)
			}
			d.run(3 * time.Second)
			for table := range 8 { // so that only some owners are in use, and their renewals are out of step
				d.begin(client).lock(table, keyspace.Exclusive, 0, func(error) {})
				d.run(11 * time.Millisecond)
			}
			d.run(3 * time.Second)
			c, outcome := new(holder.Call), errors.New("it has not returned")
			d.begin(client).start(c, c.SetTable(64, keyspace.Sharded(0), keyspace.Shared), func(err error) { outcome = err })
			d.run(30 * time.Second)
			if outcome != nil && !errors.Is(outcome, holder.ErrUnavailable) {
				t.Errorf("with round trips of %v, less up to %v: %v", roundTrip, spread, outcome)
			}
		}
	}
}

// A LockAll has been granted its key nearby, and its part far away waits for credit to be asked for again. The holder of that
// part's key then wants the nearby one. One of them must get on within three round trips for each.
func TestACycleIsSeenThroughAPartThatWaitsForCredit(t *testing.T) {
	t.Parallel()
	const near, far, calls, roundTrip = 2, 3, 8, 400 * time.Millisecond
	d := newBed(1, time.Millisecond)
	d.MostCredit = 1
	client := d.AddClient(holder.DefaultLease)
	d.Reroute(client.Host, d.etcd.shards[far].owner.node.Host, roundTrip)
	d.run(3 * time.Second)
	idle, late := d.begin(d.Clients[0]), calls
	for key := range calls {
		d.take(idle, near, key)
		x, c := d.begin(client), new(holder.Call)
		d.take(x, near, 100+key)
		keys := []keyspace.Key{keyspace.Int(int64(key))}
		requests := []holder.Request{{Table: near, Mode: keyspace.Exclusive, Keys: keys}, {Table: far, Mode: keyspace.Exclusive, Keys: keys}}
		x.start(c, c.SetLockAll(64, requests), func(error) { x.release() })
		d.run(3 * time.Second)
	}
	var rivals []*txn
	for key := range calls {
		rivals = append(rivals, d.begin(d.Clients[1]))
		d.take(rivals[key], far, key)
	}
	d.run(3 * time.Second)
	var load func()
	load = func() {
		x := d.begin(client)
		x.lock(near, keyspace.Shared, 1000, func(error) {
			x.lock(far, keyspace.Shared, 1000, func(error) {
				x.release()
				load()
			})
		})
	}
	load()
	load()
	d.run(time.Second)
	idle.release()
	d.run(100 * time.Millisecond)
	for key, x := range rivals {
		x.lock(near, keyspace.Exclusive, key, func(error) {
			late--
			x.release()
		})
	}
	d.run(500*time.Millisecond + 6*roundTrip)
	if late > 0 {
		t.Errorf("%d of %d cycles still stand", late, calls)
	}
}

// The parts of a call were given back while another transaction had their keys, and are now free. Asked for one after another,
// they would take a round trip each, and a cycle through the first of them can get no victim until the call has returned.
func TestACycleThroughACallThatIsFetchingItsPartsEndsInTime(t *testing.T) {
	t.Parallel()
	const table, roundTrip = 3, 100 * time.Millisecond
	d := newBed(1, time.Millisecond)
	client := d.AddClient(holder.DefaultLease)
	for _, n := range d.Nodes {
		d.Reroute(client.Host, n.Host, roundTrip)
	}
	d.run(time.Second)
	lockKeys := func(x *txn, then func(error)) {
		c := new(holder.Call)
		x.start(c, c.SetLock(64, keyspace.Sharded(0), keyspace.Exclusive, false, consecutive(0, 200)), then)
	}
	first, far, near, ended := d.begin(d.Clients[0]), d.begin(client), d.begin(d.Clients[1]), false
	ends := func(error) { ended = true }
	warm := d.begin(client)
	lockKeys(warm, func(error) { warm.release() })
	d.take(near, table, 1)
	d.run(2 * time.Second)
	far.lock(table, keyspace.Exclusive, 1, ends)
	lockKeys(first, ignore)
	lockKeys(far, ignore)
	d.run(roundTrip * 3 / 4)
	first.release()
	d.run(3 * roundTrip)
	lockKeys(near, ends)
	if d.run(wire.CycleBound); !ended {
		t.Error("the cycle still stands")
	}
}

// Each connection fences the other, and its client may see the old one end before the new one is welcomed.
func TestAClientSettlesOnOneOfTwoAddressesOfANode(t *testing.T) {
	t.Parallel()
	const table = 3
	for seed := range uint64(4) {
		roundTrip := []time.Duration{time.Millisecond, 400 * time.Millisecond}[seed%2]
		d := newBed(seed, time.Millisecond)
		client, owner := d.AddClient(holder.DefaultLease), d.etcd.shards[table].owner.node
		d.Reroute(client.Host, owner.Host, roundTrip)
		d.run(2 * time.Second)
		x := d.begin(client)
		x.lock(table, keyspace.Exclusive, 1, ignore)
		d.run(3 * time.Second)
		before := len(d.conns)
		(*env)(client).Dial(owner.alias())
		d.run(5 * time.Second)
		if made := len(d.conns) - before; made != 1 || x.Cause() != nil {
			t.Errorf("with round trips of %v it has connected %d times, and its transaction has ended with %v", roundTrip, made, x.Cause())
		}
	}
}

// Had the client gone on expecting late replies, it would wait too long before it replaced a connection that has died.
func TestADeadConnectionIsNoticedAsSoonAsEverOnceTheRouteIsFastAgain(t *testing.T) {
	t.Parallel()
	const table = 3
	d := newBed(1, time.Millisecond)
	x := d.begin(d.AddClient(5 * time.Second))
	d.run(time.Second)
	d.take(x, table, 1)
	d.slowRoute(x.client, table, 800*time.Millisecond, 10*time.Second)
	d.run(12 * time.Second)
	dialled := d.dialled
	d.connection(x.client, d.etcd.shards[table].owner.node).down.held = Forever
	d.run(900 * time.Millisecond)
	if d.dialled == dialled {
		t.Error("no new connection has been made")
	}
}

// A node without a lease welcomes a client, and says so. That connection then dies without a word, as when the node loses power.
// Nothing is bound to it, so the client has no lease to renew there, and does not ask it for routes.
func TestAClientNoticesADeadConnectionToANodeThatHadNoLease(t *testing.T) {
	t.Parallel()
	const table = 3
	d := newBed(1, time.Millisecond)
	client, node := d.Clients[0], d.etcd.shards[table].owner.node
	d.LoseQuorum(6 * time.Second) // so that the node is not replaced
	d.Partition(node.Host, Everyone&^(client.Host|node.Host), 4*time.Second)
	d.run(2 * time.Second)
	outcome := errors.New("it has not returned")
	d.begin(client).lock(table, keyspace.Exclusive, 1, func(err error) { outcome = err })
	d.run(time.Second)
	if node.Leased() {
		t.Fatal("the scene has gone wrong: the node has a lease")
	}
	for _, k := range d.conns {
		if k.client == client && k.node == node {
			k.up.held, k.down.held = Forever, Forever
		}
	}
	d.run(10 * time.Second)
	if outcome != nil {
		t.Errorf("long after the node was well again: %v", outcome)
	}
}

// Two calls for the same two keys have waited for long, and the keys come free at about the same time. Each call can then be granted
// what the other waits for. If both give that back, they have only changed places. One after the other they need about ten round trips.
func TestTwoCallsDoNotKeepGivingWayToEachOther(t *testing.T) {
	t.Parallel()
	const roundTrip, mostRoundTrips = 150 * time.Millisecond, 30
	tables, keys := []int{2, 3}, []keyspace.Key{keyspace.Int(1)}
	for seed := range uint64(144) {
		repeats, firstFree, gap := []uint64{seed % 3, seed / 3 % 3}, seed/9%2, roundTrip*time.Duration(seed/18)/4
		d := newBed(seed, time.Millisecond)
		clients := []*Client{d.AddClient(holder.DefaultLease), d.AddClient(holder.DefaultLease)}
		for _, client := range clients {
			for _, n := range d.Nodes {
				d.Reroute(client.Host, n.Host, roundTrip)
			}
		}
		d.run(3 * time.Second)
		var callers, idle []*txn
		var requests []holder.Request
		for i, table := range tables {
			callers, idle = append(callers, d.begin(clients[i])), append(idle, d.begin(d.Clients[0]))
			callers[i].lock(tables[0], keyspace.Exclusive, 10+i, ignore)
			callers[i].lock(tables[1], keyspace.Exclusive, 10+i, ignore)
			d.take(idle[i], table, 1)
			requests = append(requests, holder.Request{Table: keyspace.Table(table), Mode: keyspace.Exclusive, Keys: keys})
		}
		d.run(3 * time.Second)
		out := len(callers)
		for i, x := range callers {
			c := new(holder.Call)
			x.start(c, c.SetLockAll(64, slices.Concat(requests, slices.Repeat(requests[:1], int(repeats[i])))), func(err error) {
				out -= must(1, err)
				x.release()
			})
			d.run(2 * time.Second)
		}
		idle[firstFree].release()
		d.run(gap)
		idle[1-firstFree].release()
		if d.run(mostRoundTrips * roundTrip); out > 0 {
			t.Fatalf("seed %d: %d calls are still out after %d round trips, though nobody else wants their keys", seed, out, mostRoundTrips)
		}
	}
}

// Rule 17. A new connection needs several round trips, and the default lease has half a second to spare.
func TestABreakOnALongRouteLosesNothing(t *testing.T) {
	suite.KnownIssue(t)
	t.Parallel()
	breakOnARoute(t, 200*time.Millisecond, 900*time.Millisecond)
}

func TestAStretchedLeaseOutlastsABreakOnARouteAcrossAContinent(t *testing.T) {
	t.Parallel()
	breakOnARoute(t, 130*time.Millisecond, 990*time.Millisecond)
}

func breakOnARoute(t *testing.T, roundTrip, length time.Duration) {
	const table = 3
	for seed := uint64(1); seed <= 8; seed++ {
		d := newBed(seed, time.Millisecond)
		x := d.begin(d.Clients[0])
		d.take(x, table, 1)
		d.slowRoute(x.client, table, roundTrip, Forever)
		phase := time.Duration(seed-1) * wire.RenewEvery / 8
		if d.run(5*time.Second + phase); x.Cause() != nil {
			t.Fatalf("the scene has gone wrong: %v", x.Cause())
		}
		d.Partition(x.client.Host, d.etcd.shards[table].owner.node.Host, length)
		if d.run(5 * time.Second); x.Cause() != nil {
			t.Errorf("seed %d: %v", seed, x.Cause())
		}
	}
}

// The client knows the shard's next owner only once the present one names it. The last two routes are the longest that are served.
func TestAPlannedMoveAbortsNoFarClientThatHasNoConnectionToTheNextOwner(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) { moveFromFarClient(t, roundTrip, false) })
		t.Run(roundTrip.String()+", just after its first lock", func(t *testing.T) { moveFromFarClient(t, roundTrip, true) })
	}
	for _, roundTrip := range []time.Duration{700 * time.Millisecond, 750 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) { moveFromFarClient(t, roundTrip, false) })
	}
}

// The client has used the next owner, and its connection there is open but idle.
func TestAPlannedMoveAbortsNoFarClientThatIsConnectedToTheNextOwner(t *testing.T) {
	t.Parallel()
	d, shard := newBed(1, time.Millisecond), keyspace.Table(3).Shard(64)
	from, to, c := d.etcd.shards[shard].owner.node, d.etcd.shards[4].owner.node, d.AddClient(holder.DefaultLease)
	d.Reroute(c.Host, from.Host|to.Host, 750*time.Millisecond)
	d.run(3 * time.Second)
	a, earlier := d.begin(c), d.begin(c)
	d.take(a, 3, 1)
	d.take(earlier, 4, 1)
	earlier.release()
	d.run(3 * time.Second)
	connected := slices.ContainsFunc(d.conns, func(k *conn) bool { return k.client == c && k.node == to })
	if from == to || !connected || a.Cause() != nil {
		t.Fatalf("the scene has gone wrong: connected is %t, and the holder has ended with %v", connected, a.Cause())
	}
	d.Move(shard, to, func(_, _ *Node) {})
	if d.run(5 * time.Second); d.etcd.shards[shard].owner.node != to || a.Cause() != nil {
		t.Errorf("the shard is at %s, and the holder has ended with %v", d.etcd.shards[shard].owner.node.Name, a.Cause())
	}
}

func moveFromFarClient(t *testing.T, roundTrip time.Duration, late bool) {
	d, shard := newBed(1, time.Millisecond), keyspace.Table(3).Shard(64)
	from, c := d.etcd.shards[shard].owner.node, d.AddClient(holder.DefaultLease)
	d.Reroute(c.Host, from.Host, roundTrip)
	d.run(3 * time.Second)
	a := d.begin(c)
	if !late {
		d.take(a, 3, 1)
	}
	d.run(3 * time.Second)
	to := d.Nodes[slices.IndexFunc(d.Nodes, func(n *Node) bool { return n != from && !c.reached[n] })]
	d.Reroute(c.Host, to.Host, roundTrip)
	if late {
		d.take(a, 3, 1)
	}
	if a.Cause() != nil {
		t.Fatalf("at a round trip of %v the holder has ended before the move, with %v", roundTrip, a.Cause())
	}
	d.Move(shard, to, func(_, _ *Node) {})
	if d.run(5 * time.Second); d.etcd.shards[shard].owner.node != to || a.Cause() != nil {
		t.Errorf("at a round trip of %v the shard is at %s, and the holder has ended with %v", roundTrip, d.etcd.shards[shard].owner.node.Name, a.Cause())
	}
}

// Rule 17.8. Its lease is shorter than a round trip, so no answer can be trusted.
func TestDoubtEndsInTimeThoughManyOwnersAnswerTooLate(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	d.Jitter = time.Millisecond
	x, tables := d.begin(d.AddClient(wire.MinLease)), d.apart(12)
	x.Durable = true
	d.run(time.Second)
	for _, table := range tables {
		d.take(x, table, 1)
	}
	for range 7 { // in one step it would cost the lease
		d.Reroute(x.client.Host, ^x.client.Host, 100*time.Millisecond)
		d.run(3 * time.Second)
	}
	if d.run(10 * time.Second); x.Cause() != nil {
		t.Fatal(x.Cause())
	}
	outcome := x.outcomeOf(tables[0], 2)
	if d.run(wire.LongestDoubt + 2*time.Second); *outcome == errStillOut {
		t.Error("its call has not returned")
	}
}
