//go:build unix && !race

// A world runs on one goroutine, so the race detector has nothing to find in these floods, and makes them take minutes.

package world

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// An overload has many clients offer one owner, at which a message costs 100 µs, a multiple of the 2,500 transactions
// a second that it can carry. Rings through that owner are planted all the while.
type overload struct {
	*bed
	slow, other      int // a table of that owner, and one of another
	done, refused    int
	aborted, dialled int
	rings            []time.Duration // from the closing call until a call has failed
	slowest          time.Duration   // from its beginning to the answer at the slow owner
	openRings        int
	onRefusal        func(error)
}

const overloadLasts = 6 * time.Second

// newCrowd connects that many clients to both owners.
func newCrowd(clients int) *overload {
	o := &overload{bed: newBed(1, time.Millisecond)}
	for len(o.Clients) < clients {
		o.AddClient(holder.DefaultLease).Host = o.Clients[0].Host // there are only 64 hosts
	}
	o.run(time.Second)
	o.Clients = o.Clients[:clients]
	o.slow, o.other = o.tableAt(o.Nodes[1]), o.tableAt(o.Nodes[2])
	for _, c := range o.Clients {
		o.transact(c, true)
	}
	o.run(time.Second)
	o.done = 0
	return o
}

// With later set, each transaction has locked a key at the other owner before it comes.
func newOverload(clients int, factor float64, later bool) *overload {
	o := newCrowd(clients)
	o.Nodes[1].Cost, o.dialled = 100*time.Microsecond, -o.World.dialled
	for range int(factor * 2500 * overloadLasts.Seconds()) {
		o.After(o.Between(0, overloadLasts), func() { o.transact(o.anyClient(), later) })
	}
	for i := range 50 {
		o.After(overloadLasts*time.Duration(i)/50, func() { o.plant(2+i%7, -10*(i+1)) })
	}
	o.run(overloadLasts)
	done := o.done
	o.run(3 * time.Second)
	o.done, o.dialled = done, o.dialled+o.World.dialled
	slices.Sort(o.rings)
	return o
}

func (o *overload) tableAt(n *Node) int { return n.Owner.Stats(n.Clock()).Shards[0].Shard }

func (o *overload) transact(c *Client, later bool) {
	t, key, began := o.begin(c), int(o.seq), o.Now
	come := func(error) {
		t.lock(o.slow, keyspace.Exclusive, key, func(err error) {
			o.slowest = max(o.slowest, o.Now-began)
			o.conclude(t, err)
		})
	}
	if later {
		t.lock(o.other, keyspace.Exclusive, key, come)
	} else {
		come(nil)
	}
}

func (o *overload) conclude(t *txn, err error) {
	t.release()
	switch {
	case err == nil:
		o.done++
	case errors.Is(err, holder.ErrUnavailable):
		o.refused++
		if o.onRefusal != nil {
			o.onRefusal(err)
		}
	default:
		o.aborted++
	}
}

// plant has every other member hold a key at the slow owner. One that is refused its first key tries again.
func (o *overload) plant(size, firstKey int) {
	members, missing, open := make([]*txn, size), size, true
	table := func(i int) int { return []int{o.slow, o.other}[i%size%2] }
	closeRing := func() {
		closed := o.Now
		o.openRings++
		for i, t := range members {
			t.lock(table(i+1), keyspace.Exclusive, firstKey-(i+1)%size, func(err error) {
				t.release()
				if err != nil && open {
					open, o.openRings = false, o.openRings-1
					o.rings = append(o.rings, o.Now-closed)
					if errors.Is(err, holder.ErrAborted) && !errors.Is(err, deadlock.Err) {
						o.aborted++
					}
				}
			})
		}
	}
	var take func(i int)
	take = func(i int) {
		members[i] = o.begin(o.anyClient())
		members[i].lock(table(i), keyspace.Exclusive, firstKey-i, func(err error) {
			if err != nil {
				members[i].release()
				o.After(20*time.Millisecond, func() { take(i) })
				return
			}
			missing--
			if missing == 0 {
				closeRing()
			}
		})
	}
	for i := range size {
		take(i)
	}
}

func (o *overload) share() float64 { return float64(o.done) / 2500 / overloadLasts.Seconds() }

func (o *overload) String() string {
	return fmt.Sprintf("%d refused, %d aborted, %d new connections; %d rings unbroken, and the slowest of %d took %v",
		o.refused, o.aborted, o.dialled, o.openRings, len(o.rings), slices.Max(append(o.rings, 0)))
}

func TestAnOverloadedOwnerKeepsItsLeasesAndBreaksCycles(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, clients := range []int{4, 200} {
		for _, later := range []bool{false, true} {
			for _, factor := range []float64{1.2, 2, 4} {
				t.Run(fmt.Sprintf("clients=%d/later=%t/factor=%v", clients, later, factor), func(t *testing.T) {
					o := newOverload(clients, factor, later)
					if o.aborted > 0 || o.dialled > 0 || o.openRings > 0 || len(o.rings) < 10 || slices.Max(o.rings) > 2*time.Second || o.share() < 0.8 ||
						o.slowest > 3*time.Second || o.refused == 0 {
						t.Fail()
					}
					t.Logf("%.2f of its capacity done, the slowest in %v; %v", o.share(), o.slowest, o)
				})
			}
		}
	}
}

// The weaker's link is overloaded, and its lease is long. It stops hearing just as the cycle closes.
func TestACycleEndsThoughItsVictimHasJustStoppedHearingOnAnOverloadedLink(t *testing.T) {
	t.Parallel()
	o := newCrowd(4)
	patient := o.AddClient(30 * time.Second)
	o.run(time.Second)
	a, b := o.begin(patient), o.begin(o.Clients[1])
	b.Priority = 1
	o.take(a, o.other, -1)
	o.take(a, o.slow, -2)
	o.take(b, o.slow, -1)
	a.lock(o.slow, keyspace.Exclusive, -1, ignore)
	o.run(50 * time.Millisecond)
	o.Nodes[1].Cost = 100 * time.Microsecond
	for range 3 * 2500 * 2 {
		o.After(o.Between(0, time.Second), func() { o.transact(patient, false) })
	}
	o.run(time.Second)

	o.Deafen(o.Nodes[1].Host, patient.Host, 10*time.Second)
	ended := false
	b.lock(o.other, keyspace.Exclusive, -1, func(error) { ended = true })
	if o.run(wire.CycleBound + time.Second); !ended && a.Cause() == nil {
		t.Error("no member has been told, and the other still waits")
	}
}

// Rule 13. A's call returns at once, but its withdrawal is held up for 0.4 s. Until the owner has heard it, the call counts as waiting.
func TestAnOverloadedOwnerCountsAWithdrawnCallOnlyUntilItHasHeard(t *testing.T) {
	t.Parallel()
	for name, heard := range map[string]bool{"before": false, "after": true} {
		t.Run(name, func(t *testing.T) {
			o := newCrowd(4)
			a, b := o.begin(o.Clients[0]), o.begin(o.Clients[1])
			o.take(a, o.other, -1)
			o.take(b, o.slow, -1)
			rollback, returned := new(holder.Call), false
			rollback.SetRollback(a.Savepoint())
			a.lock(o.slow, keyspace.Exclusive, -1, func(error) { returned = true })
			o.run(50 * time.Millisecond)
			o.Nodes[1].Cost = 100 * time.Microsecond
			for range 3 * 2500 * 2 {
				o.After(o.Between(0, 2*time.Second), func() { o.transact(o.anyClient(), false) })
			}
			if o.run(time.Second); returned {
				t.Fatal("the overload has failed A's call")
			}

			o.Deafen(a.client.Host, o.Nodes[1].Host, 400*time.Millisecond)
			for a.start(rollback, nil, ignore); !returned; {
				o.Step()
			}
			if heard {
				o.run(900 * time.Millisecond) // TCP may take as long again to recover
			}
			outcome := errors.New("it has not returned")
			b.lock(o.other, keyspace.Exclusive, -1, func(err error) { outcome = err })
			o.run(2 * time.Second)
			a.release()
			if o.run(2 * time.Second); outcome != nil && (heard || !errors.Is(outcome, deadlock.Err)) {
				t.Errorf("A's call returned before B's began, yet B is told: %v", outcome)
			}
		})
	}
}
