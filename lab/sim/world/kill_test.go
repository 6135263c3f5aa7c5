//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// A client with a long lease is paused through a kill, for longer than the owner's patience.
// As it wakes, two of its other transactions close a cycle at that owner.
func TestAClientThatMissedAKillCarriesOnAtOnce(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	client := d.AddClient(time.Minute)
	d.run(time.Second)
	killed, pair := d.begin(client), []*txn{d.begin(client), d.begin(client)}
	for key, txn := range append(pair, killed) {
		txn.lock(0, keyspace.Exclusive, key, func(error) {})
	}
	d.run(10 * time.Millisecond)
	d.Pause(&client.Process, 2500*time.Millisecond)
	for _, n := range d.Nodes {
		n.After(0, func() { n.Owner.Kill(deadlock.TxnID{Client: client.Holder.ID(), Seq: killed.Seq}, "stuck", n.Clock()) })
	}
	d.run(2510 * time.Millisecond)

	var outcomes []error
	for key, txn := range pair {
		txn.lock(0, keyspace.Exclusive, 1-key, func(err error) {
			outcomes = append(outcomes, err)
			txn.release()
		})
	}
	d.run(50 * time.Millisecond)
	if len(outcomes) != 2 || !errors.Is(outcomes[0], deadlock.Err) || outcomes[1] != nil {
		t.Errorf("the pair's calls ended with %v", outcomes)
	}
	if err := client.Holder.Err(&killed.Txn, client.Clock()); !errors.Is(err, holder.ErrAborted) {
		t.Errorf("the killed transaction's Err is %v", err)
	}
}

// An operator kills a deadlock's victim. Its client says that it knows, and is then paused. The owner takes the locks
// and grants them to another. When the client wakes, Release is the first thing that it does.
func TestAVictimWhoseLocksWereTakenIsNotToldNil(t *testing.T) {
	t.Parallel()
	d := newBed(1, time.Millisecond)
	client := d.AddClient(5 * time.Second)
	d.run(time.Second)
	other := d.begin(d.Clients[0])
	victim := d.begin(client) // the younger
	other.lock(0, keyspace.Exclusive, 1, func(error) {})
	victim.lock(0, keyspace.Exclusive, 2, func(error) {})
	d.run(10 * time.Millisecond)
	var verdict error
	var granted time.Duration
	other.lock(0, keyspace.Exclusive, 2, func(err error) {
		if err == nil {
			granted = d.Now
		}
	})
	victim.lock(0, keyspace.Exclusive, 1, func(err error) { verdict = err })
	d.run(10 * time.Millisecond)
	if !errors.Is(verdict, deadlock.Err) {
		t.Fatalf("the scene has gone wrong: the victim's call ended with %v", verdict)
	}
	for _, n := range d.Nodes {
		n.After(0, func() { n.Owner.Kill(deadlock.TxnID{Client: client.Holder.ID(), Seq: victim.Seq}, "stuck", n.Clock()) })
	}
	d.run(700 * time.Millisecond)
	const pause = 1650 * time.Millisecond
	d.Pause(&client.Process, pause)

	release, asked, returned := new(holder.Call), time.Duration(0), false
	release.SetRelease()
	release.Data = func() { returned = true }
	client.After(pause, func() {
		asked = d.Now
		client.Holder.Start(&victim.Txn, release, client.Clock())
	})
	d.run(pause + time.Second)
	if !returned {
		t.Fatal("Release has not returned")
	}
	if granted != 0 && granted < asked && release.Err == nil {
		t.Errorf("Release returned nil, but another transaction had been granted the key %v before it was called", asked-granted)
	}
}

// The client is paused under a long lease, so only the kill frees its key.
func TestAKillTakesNoLongerThoughItsShardMoves(t *testing.T) {
	t.Parallel()
	for _, copying := range []time.Duration{0, 300 * time.Millisecond, 6 * time.Second} {
		for after := time.Duration(0); after < wire.VictimGrace; after += 190 * time.Millisecond {
			d := newBed(1, time.Millisecond)
			client := d.AddClient(time.Minute)
			d.run(time.Second)
			tables, killed, granted := d.apart(2), d.begin(client), false
			d.take(killed, tables[0], 1)
			d.Pause(&client.Process, 30*time.Second)
			from, to := d.etcd.shards[tables[0]].owner.node, d.etcd.shards[tables[1]].owner.node
			from.After(0, func() {
				from.Owner.Kill(deadlock.TxnID{Client: client.Holder.ID(), Seq: killed.Seq}, "stuck", from.Clock())
			})
			d.begin(d.Clients[0]).lock(tables[0], keyspace.Exclusive, 1, func(err error) { granted = must(true, err) })
			d.After(after, func() { d.MoveSlowly(copying, tables[0], to, func(_, _ *Node) {}) })
			if d.run(wire.VictimGrace + 100*time.Millisecond); !granted {
				t.Errorf("with a move of %v that began after %v, the key is still held", copying, after)
			}
			if d.run(copying + time.Second); d.etcd.shards[tables[0]].owner.node != to {
				t.Fatal("the shard has not moved")
			}
		}
	}
}

// The shard is frozen until etcd has taken the write that hands it over.
func TestAKillTakesNoLongerThoughItsShardIsLongFrozen(t *testing.T) {
	suite.KnownIssue(t)
	t.Parallel()
	for _, when := range []string{"before", "after"} {
		d := newBed(1, time.Millisecond)
		client := d.AddClient(time.Minute)
		d.run(time.Second)
		tables, killed := d.apart(2), d.begin(client)
		d.take(killed, tables[0], 1)
		d.Pause(&client.Process, 30*time.Second)
		from, to := d.etcd.shards[tables[0]].owner.node, d.etcd.shards[tables[1]].owner.node
		var began, granted time.Duration
		var kill func()
		kill = func() { // as the command does
			for _, n := range []*Node{from, to} {
				n.After(0, func() { n.Owner.Kill(deadlock.TxnID{Client: client.Holder.ID(), Seq: killed.Seq}, "stuck", n.Clock()) })
			}
			d.After(wire.LongAfter, kill)
		}
		d.begin(d.Clients[0]).lock(tables[0], keyspace.Exclusive, 1, func(err error) { granted = must(d.Now, err) })
		if when == "before" {
			began = d.Now
			kill()
			d.run(300 * time.Millisecond)
		}
		for d.Move(tables[0], to, func(_, _ *Node) {}); d.etcd.moves[tables[0]] == nil; {
			d.Step()
		}
		if d.LoseQuorum(1500 * time.Millisecond); began == 0 {
			began = d.Now
			kill()
		}
		if d.run(5 * time.Second); granted == 0 || granted-began > wire.VictimGrace+wire.LongAfter {
			t.Errorf("a kill %s the freeze took %v", when, granted-began)
		}
	}
}
