package deadlock_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

var seeds = flag.Int("seeds", 300, "how many random runs")

// A graph is the naive one: who waits for whom, from every need and every lock.
type graph map[[2]deadlock.TxnID]bool

func inTheWay(need []held.Claim, l held.Lock) bool {
	return slices.ContainsFunc(need, func(c held.Claim) bool {
		return c.Mode.Conflicts(l.Mode) && (c.Form != held.Keys && c.Range.Overlaps(l.Keys) || slices.ContainsFunc(c.Keys, l.Keys.Contains))
	})
}

// graph leaves out the edges to a victim in the shard of its verdict.
func (r *rig) graph() graph {
	g := graph{}
	for _, s := range r.shards {
		for _, waiter := range s.branches {
			for w := range waiter.Waits {
				need := w.Need()
				for _, b := range s.branches {
					if h := b.Held.Holding(w.Holding.Table.ID); h != nil && b != waiter && !b.Doomed() {
						for l := range h.Locks {
							if inTheWay(need, l) {
								g[[2]deadlock.TxnID{waiter.ID, b.ID}] = true
							}
						}
					}
				}
			}
		}
	}
	return g
}

func (g graph) hasCycle() bool {
	for pruned := true; pruned; {
		pruned = false
		waiting := map[deadlock.TxnID]bool{}
		for e := range g {
			waiting[e[0]] = true
		}
		for e := range g {
			if !waiting[e[1]] {
				delete(g, e)
				pruned = true
			}
		}
	}
	return len(g) > 0
}

func (g graph) has(cycle []deadlock.Wait) bool {
	return !slices.ContainsFunc(cycle, func(w deadlock.Wait) bool { return !g[[2]deadlock.TxnID{w.Waiter, w.Holder}] })
}

// A randomRun has clients do anything at any time, while links lag, stall and break.
type randomRun struct {
	*rig
	*rand.Rand
	live     []*txn
	recalled []func()
	graphs   []graph // after each step
	times    []clock.Time
}

func newRandomRun(t *testing.T, seed int) *randomRun {
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	r := &randomRun{Rand: random, rig: newRig(t, setup{
		shards: 1 + random.IntN(3), searchers: 1 + random.IntN(3), budget: []int{3, 1000}[random.IntN(2)], slice: []int{1, 3, 0}[random.IntN(3)],
	})}
	r.onStep = func() { r.graphs, r.times = append(r.graphs, r.graph()), append(r.times, r.now) }
	r.onVerdict = r.judge
	r.onRecall = func(t *txn, call uint64) {
		if r.IntN(2) == 0 {
			r.recalled = append(r.recalled, func() { r.undo(t, call, call) })
		}
	}
	for range 3 + r.IntN(6) {
		r.live = append(r.live, r.begin())
	}
	return r
}

func (r *randomRun) begin() *txn {
	t := r.rig.begin()
	t.priority, t.weight, t.holds = int64(r.IntN(8)/7), int64(r.IntN(3)), r.IntN(2) == 0
	return t
}

func (r *randomRun) judge(victim *txn) {
	cycle := victim.cycle.Cycle
	for i, w := range cycle {
		member := r.txns[w.Waiter.Seq]
		if w.Holder != cycle[(i+1)%len(cycle)].Waiter || cycle[0].Waiter != victim.id || len(cycle) < 2 {
			r.t.Fatalf("%v is no cycle from %v", victim.cycle, victim.id)
		}
		if cmp.Or(cmp.Compare(member.priority, victim.priority), cmp.Compare(member.weight, victim.weight), victim.id.Compare(member.id)) < 0 {
			r.t.Fatalf("%v is weaker than the victim of %v", member.id, victim.cycle)
		}
	}
	for i := len(r.graphs) - 1; i >= 0; i-- {
		if r.graphs[i].has(cycle) {
			return
		}
		if r.now.Sub(r.times[i]) >= wire.PinLife {
			break
		}
	}
	r.t.Fatalf("a false victim: %v", victim.cycle)
}

func (r *randomRun) request() (req locktable.Request) {
	mode, k := keyspace.Modes[r.IntN(keyspace.NumModes)], r.IntN(6)
	switch n := r.IntN(60); {
	case n == 0: // enough for runs
		many := []int{k}
		for i := range 300 {
			many = append(many, 10+i)
		}
		req = keys(mode, many...)
	case n < 10:
		req = span(mode, k, k+r.IntN(4))
	case n < 25:
		req = keys(mode, k, k+1+r.IntN(3))
	default:
		req = keys(mode, k)
	}
	if req.Table = keyspace.Table(r.IntN(8) / 7); r.IntN(30) == 0 {
		req.Manner = wire.Manner_SHADOW
	}
	return req
}

func (r *randomRun) act() {
	i := r.IntN(len(r.live))
	t, shard := r.live[i], r.IntN(len(r.rig.shards))
	switch n := r.IntN(20); {
	case n == 0, t.cycle != nil && n < 10:
		r.release(t)
		r.live[i] = r.begin()
	case t.call > 0 && n < 3:
		r.undo(t, 1+r.Uint64N(t.call), t.call)
	case n < 5:
		r.undo(t, 1, t.call, r.IntN(6))
	case n == 5:
		r.withdraw(t)
	case len(r.waits(t)) > 0 && n > 8:
	case r.lock(t, shard, r.request()) && r.IntN(3) == 0:
		req := r.request()
		req.Table += 2
		r.part(t, r.IntN(len(r.rig.shards)), req)
		r.lock(r.live[r.IntN(len(r.live))], shard, r.request())
	}
}

func (r *randomRun) step() {
	l := r.links[r.IntN(len(r.links))]
	switch n := r.IntN(1000); {
	case n < 80:
		r.act()
	case n < 82:
		r.reconnect(l)
	case n < 84:
		l.out.SetFirst(r.IntN(2) == 0)
	case n == 84:
		r.lastHeard = cmp.Or(r.lastHeard, r.now)
	case n < 87:
		r.now = r.now.Add(time.Duration(r.IntN(300)) * time.Millisecond)
	case n < 170:
		r.now = r.now.Add(time.Duration(r.IntN(2000)) * time.Microsecond)
	case n < 180 && len(r.recalled) > 0:
		r.recalled[0]()
		r.recalled = r.recalled[1:]
	case n < 350:
		r.work()
	case l.ready && n < 550:
		r.pull(l)
	case len(l.reports) > 0 && n < 800:
		r.deliverReport(l)
	case len(l.orders) > 0:
		r.deliverOrder(l)
	}
}

// drain lets each transaction end as soon as it can. So one that is left is on a cycle, be it only through the order of a queue.
func (r *randomRun) drain() {
	for len(r.live) > 0 {
		r.run(time.Second)
		before := len(r.live)
		r.live = slices.DeleteFunc(r.live, func(t *txn) bool {
			if t.cycle == nil && slices.ContainsFunc(r.waits(t), func(w *locktable.Wait) bool { return w.Manner == wire.Manner_WAIT }) {
				return false
			}
			r.release(t)
			return true
		})
		if len(r.live) == before {
			r.t.Fatalf("%d transactions wait for ever, with the edges %v", before, r.graph())
		}
	}
}

func TestEveryVictimWasOnACycleAndEveryCycleEnds(t *testing.T) {
	var victims, recalls, passes int
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRandomRun(t, seed)
			for range 3 {
				for range 1000 {
					r.step()
				}
				// No client has done anything about a verdict.
				if r.run(wire.CycleBound - wire.VictimGrace); r.graph().hasCycle() {
					t.Fatalf("a cycle stands among %v", r.graph())
				}
			}
			r.drain()
			r.finish()
			victims, recalls, passes = victims+len(r.victims), recalls+r.recalls, passes+r.passes
		})
	}
	if t.Logf("%d victims, %d recalls, %d passes", victims, recalls, passes); min(victims, recalls, passes) == 0 {
		t.Error("the runs have not used every remedy")
	}
}
