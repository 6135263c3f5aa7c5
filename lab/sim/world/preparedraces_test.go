//go:build unix

package world

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

var (
	contestSeeds = flag.Uint64("contest-seeds", 300, "how many seeds TestPrepareAttachReleaseAndKillAnswerTrulyInAnyOrder runs")
	contestSeed  = flag.Uint64("contest-seed", 0, "run only this one of them, with a trace")
)

// A contest is one transaction's Prepare, and other clients' Attaches, with their Releases, perhaps a kill, and faults.
// Each event comes within a few round trips of another, and some connections stand still for a moment.
type contest struct {
	*bed
	t       *testing.T
	tables  []int
	first   *txn
	holders []*txn // whose Prepare or Attach has returned nil
	ending  bool   // a Release that may free the locks has been called, or a kill
	killed  bool
	named   bool // the home has answered the Prepare
}

func TestPrepareAttachReleaseAndKillAnswerTrulyInAnyOrder(t *testing.T) {
	playSeeds(t, *contestSeeds, *contestSeed, func(t *testing.T, seed uint64) { newContest(t, seed).play() })
}

func newContest(t *testing.T, seed uint64) *contest {
	c := &contest{bed: new(bed), t: t}
	config := Config{
		Nodes: 4, Shards: 64, Latency: time.Millisecond, Jitter: time.Millisecond, Memory: 1 << 30,
		Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: 10_000} },
	}
	if *contestSeed != 0 {
		config.Trace = os.Stdout
	}
	c.World = New(config, rand.New(rand.NewPCG(seed, 0)), c)
	for range 3 {
		c.AddClient(holder.DefaultLease)
	}
	c.run(time.Second)
	c.nameStandbys()
	return c
}

func (c *contest) play() {
	home := wire.Home("x", 64)
	c.tables, c.first = []int{home, (home + 1) % 64, (home + 2) % 64}, c.begin(c.Clients[0])
	for _, table := range c.tables {
		c.take(c.first, table, 1)
		for _, client := range c.Clients {
			c.take(c.begin(client), table, -int(client.Host))
		}
	}
	c.soon(func() { c.first.prepare("x", func(err error) { c.returned(c.first, err) }) })
	c.soon(func() { c.attach(c.Clients[1]) })
	moment := []time.Duration{0, wire.MaxTrust, 2 * wire.MaxTrust}
	c.After(moment[c.Rand.IntN(3)], func() { c.soon(func() { c.attach(c.Clients[2]) }) })
	c.After(moment[c.Rand.IntN(3)], func() { c.soon(c.harm) })
	c.run(5 * time.Second)
	if c.killed && c.stillHeld() > 0 {
		c.t.Errorf("%d locks have outlasted the kill", c.stillHeld())
	}
	if len(c.holders) > 0 && !c.ending {
		last := c.begin(c.AddClient(holder.DefaultLease))
		c.run(2 * time.Second)
		if err := c.outcomeOf(last.attach, "x"); err != nil || c.stillHeld() < len(c.tables) {
			c.t.Errorf("nobody has released it, but it has %d locks, and Attach gets %v", c.stillHeld(), err)
		}
	}
}

// holdSome has about half of the ways to and from a client stand still for a moment.
func (c *contest) holdSome(client *Client) {
	for _, k := range c.conns {
		for _, way := range []*pipe{&k.up, &k.down} {
			if k.client == client && c.OneIn(2) {
				way.held = c.Now + c.Between(0, 100*time.Millisecond)
			}
		}
	}
}

func (c *contest) soon(do func()) { c.After(c.Between(0, 10*time.Millisecond), do) }

func (c *contest) stillHeld() (locks int) {
	for _, table := range c.tables {
		locks += c.entries(c.first, table)
	}
	return locks
}

func (c *contest) attach(client *Client) {
	t := c.begin(client)
	c.soon(func() { c.holdSome(client) })
	t.attach("x", func(err error) { c.returned(t, err) })
}

// returned follows a Prepare or an Attach. Half of those that succeed release, some in a break during which another client attaches.
func (c *contest) returned(t *txn, err error) {
	if c.Logf("%s is told %v", t.client.Name, err); err != nil {
		return
	}
	if c.holders = append(c.holders, t); c.OneIn(2) {
		return
	}
	if c.OneIn(2) {
		c.breakLinks(t.client, 100*time.Millisecond)
		c.attach(c.Clients[c.Rand.IntN(3)])
	}
	c.soon(func() { c.release(t) })
}

func (c *contest) release(t *txn) {
	call := new(holder.Call)
	call.SetRelease()
	c.ending = c.ending || t.Cause() == nil
	t.start(call, nil, func(err error) {
		if c.Logf("%s has released with %v", t.client.Name, err); err == nil && c.stillHeld() > 0 {
			c.t.Errorf("at %v Release has returned nil, and %d locks stay", c.Now, c.stillHeld())
		}
	})
}

func (c *contest) harm() {
	client, table := c.Clients[c.Rand.IntN(3)], c.tables[c.Rand.IntN(len(c.tables))]
	switch c.Rand.IntN(7) {
	case 0:
		c.ending, c.killed = true, true
		killAt(deadlock.TxnID{Client: c.first.client.Holder.ID(), Seq: c.first.Seq}, c.Nodes...)
	case 1:
		c.Crash(&client.Process, c.OneIn(2))
	case 2:
		c.breakLinks(client, c.Between(0, time.Second))
	case 3:
		c.Crash(&c.etcd.shards[table].owner.node.Process, c.OneIn(2))
	case 4:
		c.Move(table, c.Nodes[c.Rand.IntN(len(c.Nodes))], func(_, _ *Node) {})
	}
}

// ClientStepped requires that at most one client trusts the locks, and only while they are all there.
func (c *contest) ClientStepped(*Client) {
	if c.first != nil && c.first.Mirrored() && !c.named {
		c.named = true
		if c.holdSome(c.first.client); c.OneIn(2) {
			c.attach(c.Clients[2])
		}
	}
	trusting := 0
	for _, t := range c.holders {
		if !t.client.Dead && t.Trusted(t.client.Clock()) {
			trusting++
		}
	}
	if trusting > 1 || trusting == 1 && c.stillHeld() < len(c.tables) {
		c.t.Fatalf("at %v, %d clients trust the locks, of which %d are left", c.Now, trusting, c.stillHeld())
	}
}

// breakLinks ends the connections of a client with all that is under way there, and lets it make no new ones for so long.
func (d *bed) breakLinks(c *Client, length time.Duration) {
	d.Partition(c.Host, ^c.Host, length)
	d.sever(c)
}

// Rule 27.1. The Attach reaches the second shard before the Prepare does, and the news of it is slow to reach the preparer.
func TestAPrepareThatAnAttachOvertakesFailsOrKeepsItsLocks(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, early := range map[string]bool{"it finds the home": false, "it searches all shards": true} {
		d, home := newBedWithStandbys(), wire.Home("x", 64)
		tables := []int{home, (home + 1) % 64}
		a, b := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		for table := range 64 {
			d.take(d.begin(b.client), table, 2) // so that it is connected
		}
		d.take(a, tables[0], 1)
		d.take(a, tables[1], 1)
		homeOwner := d.etcd.shards[home].owner.node
		if early { // the home does not know the name yet
			d.connection(b.client, homeOwner).down.held = d.Now + 50*ms
			b.attach("x", ignore)
			d.After(51*ms+ms/2, func() { d.connection(b.client, homeOwner).up.held = d.Now + 100*ms })
			d.run(5 * ms)
		}
		d.connection(a.client, d.etcd.shards[tables[1]].owner.node).up.held = d.Now + 70*ms
		_, outcome := a.launch(func(c *holder.Call) error { return c.SetPrepare("x") })
		for !a.Mirrored() {
			d.Step()
		}
		if !early {
			d.connection(a.client, homeOwner).down.held = d.Now + 150*ms
			b.attach("x", ignore)
		}
		if d.run(3 * time.Second); *outcome == nil && d.freeOf(tables) > 0 {
			t.Errorf("%s: Prepare has returned nil, and a key is free", name)
		}
	}
}

// Rule 16.1. The kill's verdict is still on its way when the client releases.
func TestAReleaseThatCrossesAKillFreesAnAttachedTransactionsLocks(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	a, b := d.prepared(d.Clients[0], "x", 1), d.begin(d.Clients[1])
	must(0, d.outcomeOf(b.attach, "x"))
	killAt(a.PreparedID(), d.Nodes...)
	_, outcome := b.launch(func(c *holder.Call) error {
		c.SetRelease()
		return nil
	})
	if d.run(50 * time.Millisecond); *outcome != nil || d.entries(a, 1) > 0 {
		t.Errorf("Release got %v, and %d locks stay", *outcome, d.entries(a, 1))
	}
}

// isNamedAt reports whether a node has a prepared branch.
func isNamedAt(n *Node) (is bool) {
	n.Owner.Prepared(n.Clock(), func(owner.Prepared) { is = true })
	return is
}

// Rules 27.1 and 27.7. The answer by which the home gives the name is lost in a break, so the request is repeated.
// If that made a second home, an Attach that had taken the first could still free the locks.
func TestAPrepareFailsIfAnAttachHasEndedItsHomeDuringABreak(t *testing.T) {
	t.Parallel()
	for keys := range 2 {
		d, home := newBedWithStandbys(), wire.Home("x", 64)
		a, b, n := d.begin(d.Clients[0]), d.begin(d.Clients[1]), d.etcd.shards[home].owner.node
		if keys > 0 {
			d.take(a, (home+1)%64, 1)
		}
		_, outcome := a.launch(func(c *holder.Call) error { return c.SetPrepare("x") })
		for !isNamedAt(n) {
			d.Step()
		}
		d.breakLinks(a.client, 1100*time.Millisecond)
		if d.outcomeOf(b.attach, "x") == nil {
			b.release()
		}
		if d.run(3 * time.Second); !errors.Is(*outcome, holder.ErrAborted) || isNamedAt(n) {
			t.Errorf("with %d keys Prepare got %v, and the home has the name: %t", keys, *outcome, isNamedAt(n))
		}
	}
}

func TestAPrepareWithNoKeyInItsHomeOutlastsAFaultAtAnyMoment(t *testing.T) {
	t.Parallel()
	home := wire.Home("x", 64)
	for name, fault := range map[string]func(*bed){
		"a break":    func(d *bed) { d.breakLinks(d.Clients[0], 300*time.Millisecond) },
		"a failover": func(d *bed) { d.Crash(&d.etcd.shards[home].owner.node.Process, true) },
		"a move":     func(d *bed) { d.Move(home, d.etcd.shards[(home+1)%64].owner.node, func(_, _ *Node) {}) },
	} {
		for after := range 16 {
			d := newBedWithStandbys()
			d.After(time.Duration(after)*time.Millisecond, func() { fault(d) })
			if err := d.outcomeOf(d.begin(d.Clients[0]).prepare, "x"); err != nil {
				t.Errorf("with %s after %d ms: %v", name, after, err)
			}
		}
	}
}

// Rule 27.6. The home's standby never hears of the release, and is then promoted.
func TestATransactionThatAttachHasNotFoundStaysGone(t *testing.T) {
	t.Parallel()
	for _, fails := range []bool{true, false} {
		d, home := newBedWithStandbys(), wire.Home("x", 64)
		a, shard := d.prepared(d.Clients[0], "x", home), d.etcd.shards[home]
		n, standby := shard.owner.node, d.etcd.incarnations[shard.Standby].node
		d.Partition(n.Host, standby.Host, 200*time.Millisecond)
		a.release()
		d.run(10 * time.Millisecond)
		if d.Crash(&a.client.Process, false); fails {
			d.After(150*time.Millisecond, func() { d.Crash(&n.Process, false) })
		}
		first := d.outcomeOf(d.begin(d.Clients[1]).attach, "x")
		d.run(3 * time.Second)
		if second := d.outcomeOf(d.begin(d.Clients[2]).attach, "x"); first != nil && (second == nil || !errors.Is(first, holder.ErrNotFound)) {
			t.Errorf("the owner fails: %t; one Attach got %v, and the next %v", fails, first, second)
		}
	}
}

// The first client's requests are held up from some moment of its Attach, which it then gives up.
func TestAnAttachThatWasGivenUpLeavesTheTransactionToItsRepeat(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 6*time.Millisecond; after += time.Millisecond / 2 {
		d, home := newBedWithStandbys(), wire.Home("x", 64)
		d.prepared(d.Clients[0], "x", home)
		first, repeat := d.begin(d.Clients[1]), d.begin(d.Clients[2])
		d.take(d.begin(first.client), home, 2) // so that it is connected
		call, _ := first.launch(func(c *holder.Call) error { return c.SetAttach("x") })
		d.run(after)
		d.Deafen(first.client.Host, ^first.client.Host, 300*time.Millisecond)
		d.run(100 * time.Millisecond)
		first.client.Holder.Withdraw(call, first.client.Clock())
		first.client.Holder.Leave(&first.Txn, holder.ErrWithdrawn, first.client.Clock())
		first.release()
		err := d.outcomeOf(repeat.attach, "x")
		if d.run(time.Second); err != nil || repeat.Cause() != nil {
			t.Errorf("held up after %v: the repeat got %v, and has ended with %v", after, err, repeat.Cause())
		}
	}
}

// Rule 27.8. The promoted standby has the branch as it was before Prepare, so only its first client can end it.
func TestAPrepareThatAFailoverUndoesLeavesNoLocksThoughAnAttachOvertookIt(t *testing.T) {
	for _, reachesOwner := range []bool{true, false} {
		d := newBedWithStandbys()
		first := d.begin(d.AddClient(time.Hour))
		d.run(time.Second)
		table := 0
		for d.etcd.shards[table].owner == d.etcd.shards[wire.Home("x", 64)].owner {
			table++
		}
		owner, heir := d.etcd.shards[table].owner.node, d.begin(d.Clients[0])
		first.Durable = true
		d.take(first, table, 1)
		d.Partition(owner.Host, d.etcd.incarnations[d.etcd.shards[table].Standby].node.Host, time.Minute)
		if !reachesOwner {
			d.Partition(owner.Host, heir.client.Host, time.Minute)
		}
		first.prepare("x", ignore)
		d.run(20 * time.Millisecond)
		heir.attach("x", ignore)
		d.run(20 * time.Millisecond)
		first.release()
		d.run(20 * time.Millisecond)
		d.Crash(&owner.Process, false)
		if d.run(20 * time.Second); d.freeOf([]int{table}) == 0 {
			t.Errorf("the key is still held; the Attach reached the first owner: %t", reachesOwner)
		}
	}
}

// The answer to a RELEASE that leaves a prepared branch waits for the standby. The end of that branch must not take the answer with it.
func TestAReleaseReturnsThoughTheBranchThatItHasLeftIsKilledBehindASilentStandby(t *testing.T) {
	d := newBedWithStandbys()
	first := d.begin(d.AddClient(time.Hour))
	d.run(time.Second)
	table := 0
	for d.etcd.shards[table].owner == d.etcd.shards[wire.Home("x", 64)].owner {
		table++
	}
	owner := d.etcd.shards[table].owner.node
	first.Durable = true
	d.take(first, table, 1)
	d.LoseQuorum(4 * time.Second)
	d.Partition(owner.Host, d.etcd.incarnations[d.etcd.shards[table].Standby].node.Host, 4*time.Second)
	first.prepare("x", ignore)
	d.run(20 * time.Millisecond)
	d.begin(d.Clients[0]).attach("x", ignore)
	d.run(20 * time.Millisecond)
	release, returned := new(holder.Call), false
	release.SetRelease()
	first.start(release, nil, func(error) { returned = true })
	if d.run(20 * time.Millisecond); returned {
		t.Fatal("Release has not waited for the standby")
	}
	killAt(deadlock.TxnID{Client: first.client.Holder.ID(), Seq: first.Seq}, owner)
	if d.run(20 * time.Second); !returned {
		t.Error("Release has not returned")
	}
	if d.freeOf([]int{table}) == 0 {
		t.Error("the key is still held")
	}
}

// Each Attach comes before the one ahead of it has waited out the first client's trust. If that wait began anew each time, none would end.
func TestAttachesThatOvertakeOneAnotherEnd(t *testing.T) {
	t.Parallel()
	d, home := newBedWithStandbys(), wire.Home("x", 64)
	d.prepared(d.Clients[0], "x", home, (home+1)%64)
	attached := 0
	for turn := range 6 {
		_, err := d.begin(d.Clients[1+turn%2]).launch(func(c *holder.Call) error { return c.SetAttach("x") })
		if d.run(wire.MaxTrust / 2); *err == nil {
			attached++
		}
	}
	if attached == 0 {
		t.Error("no Attach has succeeded")
	}
}
