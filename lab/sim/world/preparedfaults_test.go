//go:build unix

package world

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

var (
	relaySeeds = flag.Uint64("relay-seeds", 60, "how many seeds TestAPreparedTransactionIsHandedOnWholeThroughFaults runs")
	relaySeed  = flag.Uint64("relay-seed", 0, "run only this one of them, with a trace")
)

// A relay is one prepared transaction that clients keep taking from each other and adding keys to, while all kinds of things fail.
// At most one node is in trouble at a time. It judges only by what clients are told.
type relay struct {
	*bed
	t       *testing.T
	holders []*txn   // those that have been handed the transaction
	keys    [][2]int // of tables, that any of those has been granted
	lastKey int
	over    bool
}

func TestAPreparedTransactionIsHandedOnWholeThroughFaults(t *testing.T) {
	playSeeds(t, *relaySeeds, *relaySeed, func(t *testing.T, seed uint64) { newRelay(t, seed).play() })
}

// playSeeds runs so many side by side, or only one unless that is 0.
func playSeeds(t *testing.T, seeds, only uint64, play func(*testing.T, uint64)) {
	for seed := uint64(1); seed <= max(seeds, only); seed++ {
		if only == 0 || seed == only {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				play(t, seed)
			})
		}
	}
}

func newRelay(t *testing.T, seed uint64) *relay {
	r, random := &relay{bed: new(bed), t: t}, rand.New(rand.NewPCG(seed, 0))
	config := Config{
		Nodes: 4, Shards: 64, Latency: time.Duration(1+random.IntN(10)) * time.Millisecond, Jitter: 5 * time.Millisecond, Memory: 1 << 30,
		Limits: func(keyspace.Table) held.Limits { return held.Limits{Budget: 10_000} },
	}
	if *relaySeed != 0 {
		config.Trace = os.Stdout
	}
	r.World = New(config, random, r)
	r.run(time.Second)
	r.nameStandbys()
	for range 9 {
		r.AddClient(holder.DefaultLease)
	}
	r.run(time.Second)
	return r
}

func (r *relay) play() {
	r.keys = [][2]int{{0, 1}, {1, 1}}
	r.lastKey = 1
	r.carryOn(r.prepared(r.Clients[1], "x", 0, 1))
	r.every(2*time.Second, r.attach)
	r.every(100*time.Millisecond, r.steal)
	r.every(time.Second, r.harmClient)
	for range 3 {
		r.run(r.Between(0, time.Second))
		r.harmNode()
		r.run(6 * time.Second)
	}
	r.over = true
	r.run(5 * time.Second)
	r.finish()
}

func (r *relay) every(most time.Duration, do func()) {
	r.After(r.Between(0, most), func() {
		if !r.over {
			do()
			r.every(most, do)
		}
	})
}

// someClient never returns the first, which is kept from harm.
func (r *relay) someClient() *Client { return r.Clients[1+r.Rand.IntN(len(r.Clients)-1)] }

func (r *relay) attach() {
	for range 1 + r.Rand.IntN(2) {
		t := r.begin(r.someClient())
		t.attach("x", func(err error) {
			switch {
			case err == nil:
				r.carryOn(t)
			case errors.Is(err, holder.ErrNotFound) || strings.Contains(err.Error(), "has lost its locks"):
				r.t.Errorf("at %v Attach got %v", r.Now, err)
			}
		})
	}
}

func (r *relay) carryOn(t *txn) {
	r.holders = append(r.holders, t)
	var more func()
	more = func() {
		r.lastKey++
		key := [2]int{r.Rand.IntN(64), r.lastKey}
		t.lock(key[0], keyspace.Exclusive, key[1], func(err error) {
			if err == nil && !r.over {
				r.keys = append(r.keys, key)
				t.client.After(r.Between(0, 300*time.Millisecond), more)
			}
		})
	}
	more()
}

func (r *relay) steal() {
	thief, c, key := r.begin(r.Clients[0]), new(holder.Call), r.keys[r.Rand.IntN(len(r.keys))]
	thief.start(c, c.SetLock(64, keyspace.Table(key[0]), keyspace.Exclusive, true, consecutive(key[1], 1)), func(err error) {
		if thief.release(); err == nil {
			r.t.Errorf("at %v another transaction was granted %v", r.Now, key)
		}
	})
}

func (r *relay) harmClient() {
	switch c, length := r.someClient(), r.Between(0, 2500*time.Millisecond); r.Rand.IntN(7) {
	case 0:
		r.Crash(&c.Process, r.Rand.IntN(2) == 0)
	case 1:
		r.Pause(&c.Process, length)
	case 2:
		r.Partition(c.Host, r.Nodes[r.Rand.IntN(len(r.Nodes))].Host, length)
	case 3:
		r.Stall(length)
	default:
		r.Cut(length)
	}
}

func (r *relay) harmNode() {
	switch n, length := r.Nodes[r.Rand.IntN(len(r.Nodes))], r.Between(0, 2*time.Second); r.Rand.IntN(4) {
	case 0:
		r.Restart(n, r.Rand.IntN(2) == 0, length)
	case 1:
		r.Pause(&n.Process, length)
	case 2:
		r.Partition(n.Host, ^n.Host, length)
	default:
		for range 16 {
			r.Move(r.Rand.IntN(64), n, func(_, _ *Node) {})
		}
	}
}

func (r *relay) ClientStepped(*Client) {
	trusting := 0
	for _, t := range r.holders {
		if t.Trusted(t.client.Clock()) {
			trusting++
		}
	}
	if trusting > 1 {
		r.t.Fatalf("at %v, %d clients trust the locks", r.Now, trusting)
	}
}

// finish attaches until nothing is left, since a client that was overtaken can have left an empty branch.
func (r *relay) finish() {
	last := r.begin(r.Clients[0])
	if err := r.outcomeOf(last.attach, "x"); err != nil || last.Locked() < int64(len(r.keys)) {
		r.t.Fatalf("the last Attach got %d keys of %d, and %v", last.Locked(), len(r.keys), err)
	}
	last.release()
	for left := true; left; {
		r.run(2 * time.Second)
		left = r.hasBranches()
		if err := r.outcomeOf(r.begin(r.Clients[0]).attach, "x"); !errors.Is(err, holder.ErrNotFound) || r.Now > 2*time.Minute {
			r.t.Fatalf("after the release Attach got %v, and branches are left: %t", err, left)
		}
	}
}

func (r *relay) hasBranches() (has bool) {
	for _, n := range r.Nodes {
		for shard := range 64 {
			n.Owner.Txns(shard, func(*locktable.Branch) { has = true })
		}
	}
	return has
}

func TestAVictimKeepsItsLocksNoLongerForAKilledAttachOfItsClient(t *testing.T) {
	d := newBedWithStandbys()
	tables, c := d.apart(1), d.Clients[1]
	earlier, later, victim := d.prepared(d.Clients[0], "night", tables[0]), d.begin(c), d.begin(c)
	d.take(victim, tables[0], 2)
	later.attach("night", func(error) { later.release() })
	d.run(20 * time.Millisecond)
	killAt(earlier.PreparedID(), d.Nodes...)
	d.run(20 * time.Millisecond)
	d.Pause(&c.Process, time.Minute)
	d.WearOut(tables[0])
	d.run(50 * time.Millisecond)
	killAt(deadlock.TxnID{Client: c.Holder.ID(), Seq: victim.Seq}, d.Nodes...)
	if d.run(wire.VictimGrace); d.entries(victim, tables[0]) > 0 {
		t.Error("its lock has outlasted its grace")
	}
}

func TestAReleaseOfPreparedLocksReportsNoLossAfterALongSilence(t *testing.T) {
	const silence = 2 * wire.LongestDoubt
	for name, fault := range map[string]func(*bed, *Client){
		"a pause": func(d *bed, c *Client) { d.Pause(&c.Process, silence) },
		"a cut":   func(d *bed, c *Client) { d.Partition(c.Host, ^c.Host, silence) },
	} {
		d := newBedWithStandbys()
		tables := d.apart(2)
		prepared := d.prepared(d.Clients[0], "a", tables...)
		fault(d, prepared.client)
		d.run(time.Second)
		c, outcome := new(holder.Call), errors.New("nothing")
		c.SetRelease()
		prepared.start(c, nil, func(err error) { outcome = err })
		if d.run(silence + 10*time.Second); outcome != nil || d.freeOf(tables) != 2 {
			t.Errorf("after %s, Release has returned %v", name, outcome)
		}
	}
}

func TestAnAttachThatRetriesAYieldHidesNoCycle(t *testing.T) {
	d := newBedWithStandbys()
	tables, long, yielder := d.apart(3), d.begin(d.Clients[1]), d.begin(d.Clients[2])
	d.prepared(d.Clients[0], "a", tables[0])
	d.take(long, tables[1], 1)
	yielder.MayYield = true
	d.take(yielder, tables[2], 1)
	d.begin(d.Clients[3]).lock(tables[2], keyspace.Exclusive, 1, ignore)
	yielder.lock(tables[1], keyspace.Exclusive, 1, func(error) { yielder.release() })
	d.run(time.Second)
	attached := d.begin(yielder.client)
	if attached.Retry(&yielder.Txn); !attached.Awaits() {
		t.Fatal("the earlier attempt has not yielded")
	}
	must(0, d.outcomeOf(attached.attach, "a"))
	attached.lock(tables[1], keyspace.Exclusive, 1, ignore)
	d.wantCycleEnded(t, long, tables[0], 1)
}
