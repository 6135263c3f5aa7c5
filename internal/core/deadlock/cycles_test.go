package deadlock_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/deadlock/edges"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// soon is time enough for a holder's wait to be reported to the first searcher.
const soon = 2 * edges.ReportAfter

// holders begins n transactions, each with a key of its own: the nth in shard n, as far as there are shards.
func (r *rig) holders(n int) (txns []*txn) {
	for i := range n {
		txns = append(txns, r.begin())
		r.lock(txns[i], i%len(r.shards), write(i))
	}
	return txns
}

// waitFor has t ask for the key of the nth of the holders.
func (r *rig) waitFor(t *txn, n int) { r.lock(t, n%len(r.shards), write(n)) }

func (r *rig) ring(txns []*txn) {
	for i, t := range txns {
		r.waitFor(t, (i+1)%len(txns))
	}
}

func TestTheWeakestMemberIsTheOnlyVictim(t *testing.T) {
	for name, c := range map[string]struct {
		priorities, weights [3]int64
		victim              int
	}{
		"youngest":        {victim: 2},
		"lightest":        {weights: [3]int64{2, 1, 2}, victim: 1},
		"lowest priority": {priorities: [3]int64{-1, 0, 0}, weights: [3]int64{9, 1, 2}, victim: 0},
	} {
		for shards := 1; shards <= 3; shards++ {
			t.Run(fmt.Sprint(name, "/shards=", shards), func(t *testing.T) {
				r := newRig(t, setup{shards: shards, searchers: 3})
				var txns []*txn
				for i := range 3 {
					txns = append(txns, r.begin())
					txns[i].priority, txns[i].weight = c.priorities[i], c.weights[i]
					r.lock(txns[i], i%shards, write(i))
				}
				r.ring(txns)
				r.now = r.now.Add(edges.SpreadAfter) // so that all searchers find it at once
				verdicts := 0
				r.onVerdict = func(*txn) { verdicts++ }
				r.run(wire.CycleBound)
				if r.wantVictims(txns[c.victim]); verdicts != 1 {
					t.Errorf("%d verdicts", verdicts)
				}
				r.finish()
			})
		}
	}
}

func TestAVictimIsShownItsCycle(t *testing.T) {
	r := newRig(t, setup{shards: 2})
	a, b, long := r.begin(), r.begin(), bytes.Repeat([]byte{'k'}, 200)
	r.lock(a, 0, span(keyspace.Shared, 1, 9))
	r.lock(b, 1, locktable.Request{Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Bytes(long)}})
	r.lock(a, 1, locktable.Request{Mode: keyspace.KeyShare, Keys: []keyspace.Key{keyspace.Bytes(long)}})
	r.lock(b, 0, write(0, 5))
	r.run(soon)
	r.wantVictims(b)
	five, short := keyspace.Int(5), keyspace.Bytes(long[:64])
	want := &deadlock.Error{Length: 2, Cycle: []deadlock.Wait{
		{Waiter: b.id, Holder: a.id, Label: "test", Mode: keyspace.Exclusive, Keys: keyspace.Range{Lo: five, Hi: five}},
		{Waiter: a.id, Holder: b.id, Label: "test", Mode: keyspace.KeyShare, Keys: keyspace.Range{Lo: short, Hi: short}},
	}}
	if b.cycle.Length != 2 || b.cycle.Cycle[0] != want.Cycle[0] || b.cycle.Cycle[1] != want.Cycle[1] {
		t.Errorf("got %v, want %v", b.cycle, want)
	}
}

func TestARingOfThousandsHasOneVictim(t *testing.T) {
	for _, shards := range []int{1, 16} {
		r := newRig(t, setup{shards: shards})
		txns := r.holders(3000)
		r.ring(txns)
		r.run(soon)
		r.wantVictims(txns[2999])
		if e := txns[2999].cycle; e.Length != 3000 || len(e.Cycle) != 100 || e.Cycle[99].Holder != txns[99].id {
			t.Errorf("the victim is shown %d waits of %d", len(e.Cycle), e.Length)
		}
		r.finish()
	}
}

func TestUpgrades(t *testing.T) {
	for _, upgraders := range []int{1, 2, 50} {
		t.Run(fmt.Sprint(upgraders, " of 60 sharers"), func(t *testing.T) {
			r := newRig(t, setup{})
			for range 60 {
				r.lock(r.begin(), 0, share(1))
			}
			for _, t := range r.txns[:upgraders] {
				r.lock(t, 0, write(1))
			}
			r.run(time.Second)
			r.wantVictims(r.txns[1:upgraders]...)
			r.finish()
		})
	}
}

func TestAHubIsTheOnlyVictimUnlessItIsTheStrongest(t *testing.T) {
	for _, shards := range []int{1, 2} {
		r := newRig(t, setup{shards: shards})
		hub, spokes := r.begin(), []*txn{}
		hub.weight = 1
		r.lock(hub, 0, write(0))
		for i := range 20 {
			spokes = append(spokes, r.begin())
			spokes[i].weight = int64(i / 19 * 2)
			r.lock(spokes[i], shards-1, share(1))
			r.lock(spokes[i], 0, write(0))
		}
		r.run(soon)
		r.lock(hub, shards-1, write(1))
		r.run(soon)
		r.wantVictims(hub)
	}
}

// tangle has each of n holders wait for some others, at random.
func (r *rig) tangle(n, waits int) []*txn {
	txns, random := r.holders(n), rand.New(rand.NewPCG(1, 2))
	for _, t := range txns {
		for range waits {
			r.waitFor(t, random.IntN(n))
		}
	}
	return txns
}

func TestATangleOfFailedClientsIsCutWithinOnePatience(t *testing.T) {
	r := newRig(t, setup{shards: 4})
	r.tangle(150, 3)
	if r.run(wire.Patience + soon); r.graph().hasCycle() {
		t.Error("a cycle stands")
	}
	r.finish()
}

func TestACycleThroughTheOrderOfAQueueHasNoVictim(t *testing.T) {
	r := newRig(t, setup{shards: 2})
	sharer, writer, later := r.begin(), r.begin(), r.begin()
	r.lock(sharer, 0, share(1))
	r.lock(later, 1, write(2))
	r.lock(writer, 0, share(1))
	r.lock(writer, 0, write(1)) // a holder would pass anything but an upgrade
	if r.lock(later, 0, share(1)) {
		t.Fatal("a sharer has passed the writer at once")
	}
	r.lock(sharer, 1, write(2))
	r.run(soon)
	if r.wantVictims(); len(r.waits(later)) > 0 || r.passes != 1 {
		t.Errorf("after %d passes it has %d waits", r.passes, len(r.waits(later)))
	}
}

func TestAPartIsRecalledAndOnlyThenCountsAsHeld(t *testing.T) {
	for shards := 1; shards <= 2; shards++ {
		r := newRig(t, setup{shards: shards})
		other, spanning, second := r.begin(), r.begin(), write(2)
		second.Table = 1
		r.lock(other, shards-1, second)
		r.lock(spanning, 0, write(1))
		r.part(spanning, shards-1, second)
		r.lock(other, 0, write(1))
		r.run(wire.Patience)
		if r.wantVictims(); r.recalls != 1 {
			t.Errorf("%d recalls", r.recalls)
		}
		r.run(wire.Patience / 2)
		r.wantVictims(spanning)
	}
}

func TestAScanThatRenewsItsKeysHidesNoCycle(t *testing.T) {
	many := make([]int, 1000)
	for i := range many {
		many[i] = i
	}
	for name, wanted := range map[string]locktable.Request{
		"range": span(keyspace.Exclusive, 0, 999), "keys": write(many[:200]...), "many keys": write(many...),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, setup{shards: 2})
			waiter, scan := r.begin(), r.begin()
			r.lock(waiter, 1, write(0))
			r.lock(scan, 0, share(0))
			r.lock(waiter, 0, wanted)
			r.lock(scan, 1, write(0))
			for k := 1; k < 20 && scan.cycle == nil; k++ { // a row for each message
				if !r.lock(scan, 0, share(k)) {
					t.Fatal("the scan has stopped")
				}
				r.undo(scan, 1, scan.call, k-1)
				r.now = r.now.Add(time.Millisecond)
				r.exchange()
			}
			r.wantVictims(scan)
		})
	}
}

// B waits for A just while its shard is asked, and A for B just while the other is. So every single look finds its hop standing.
func TestHopsThatNeverStandTogetherMakeNoVictim(t *testing.T) {
	r := newRig(t, setup{shards: 2})
	txns, idle := []*txn{r.begin(), r.begin()}, r.begin()
	for shard, t := range txns {
		r.lock(idle, shard, share(1))
		r.lock(t, shard, share(2))
	}
	for shard := range txns {
		r.lock(txns[1-shard], shard, write(1, 2))
	}
	r.now = r.now.Add(soon)
	r.exchange()
	asked := 0
	r.undo(txns[0], 1, 9, 2)
	r.undo(txns[1], 1, 9, 2)
	for range 3 {
		for shard, l := range r.links {
			if r.searchers[0].Work(r.now); len(l.orders) > 0 {
				asked++
				r.lock(txns[shard], shard, share(2))
				r.deliverOrder(l)
				r.undo(txns[shard], 1, 9, 2)
				r.deliverReport(l)
			}
		}
	}
	if r.wantVictims(); asked < 3 {
		t.Errorf("the trial ended after %d orders", asked)
	}
}

// ask delivers the next order of a trial to one shard, and its answer.
func (r *rig) ask(shard int, want wire.Order_Step) {
	r.t.Helper()
	l := r.links[shard]
	if r.searchers[0].Work(r.now); len(l.orders) == 0 || l.orders[0].Step != want {
		r.t.Fatalf("shard %d has the orders %v, want %v", shard, l.orders, want)
	}
	r.deliverOrder(l)
	r.deliverReport(l)
}

func TestAHopThatEndsBetweenTheChecksMakesNoVictim(t *testing.T) {
	r := newRig(t, setup{shards: 2})
	txns := r.holders(2)
	r.ring(txns)
	r.now = r.now.Add(soon)
	r.exchange()
	r.ask(0, wire.Order_CHECK)
	r.withdraw(txns[1])
	r.ask(1, wire.Order_CHECK)
	r.run(time.Second)
	r.wantVictims()
}

// The victim's key lies only in the range that the waiter would coarsen into, and for a while that need not coarsen.
func TestAWaitThatShrinksAndGrowsBreaksItsPin(t *testing.T) {
	r := newRig(t, setup{shards: 2, budget: 3})
	idle, waiter, inGap := r.begin(), r.begin(), r.begin()
	r.lock(idle, 0, write(9))
	r.lock(inGap, 0, write(5))
	r.lock(waiter, 1, write(1))
	r.lock(waiter, 0, write(1, 2, 3))
	r.lock(waiter, 0, write(9))
	r.lock(inGap, 1, write(1))
	r.now = r.now.Add(soon)
	r.exchange()
	r.ask(0, wire.Order_CHECK)
	r.undo(waiter, 1, 9, 3)
	r.ask(1, wire.Order_CHECK)
	r.ask(1, wire.Order_CONFIRM)
	r.withdraw(inGap)
	r.lock(waiter, 0, write(3))
	r.ask(0, wire.Order_CUT)
	r.wantVictims()
}

func TestASilentOwnerHidesNoOtherCycleOfTheSameVictim(t *testing.T) {
	r := newRig(t, setup{shards: 3})
	txns := r.holders(3)
	victim := txns[2]
	r.waitFor(victim, 0)
	r.run(soon)
	r.links[0].stalled = true
	r.waitFor(txns[0], 2)
	r.run(soon)
	r.waitFor(victim, 1)
	r.waitFor(txns[1], 2)
	r.run(wire.PinLife + soon)
	if r.wantVictims(victim); victim.cycle.Cycle[0].Holder != txns[1].id {
		t.Errorf("the verdict is for %v", victim.cycle)
	}
	r.finish()
}

func TestAVerdictThatComesLateIsDropped(t *testing.T) {
	r := newRig(t, setup{shards: 2})
	txns := r.holders(2)
	r.ring(txns)
	r.now = r.now.Add(soon)
	for target := r.links[1]; len(target.orders) == 0 || target.orders[0].Step != wire.Order_CUT; r.work() {
		r.exchange()
	}
	r.withdraw(txns[1])
	r.now = r.now.Add(wire.PinLife)
	r.deliverOrder(r.links[1])
	r.wantVictims()
}

func TestACycleIsFoundThoughTheOwnersDifferOnTheFirstSearcher(t *testing.T) {
	r := newRig(t, setup{shards: 2, searchers: 2})
	for _, l := range r.links {
		l.out.SetFirst(l.shard == l.searcher)
	}
	txns := r.holders(2)
	r.ring(txns)
	r.run(edges.SpreadAfter - soon)
	r.wantVictims()
	r.run(2 * soon)
	r.wantVictims(txns[1])
}

func TestACycleIsFoundWithMemoryFull(t *testing.T) {
	r := newRig(t, setup{shards: 2, memory: 1 << 20})
	txns := r.holders(2)
	r.ring(txns)
	for k := 2; r.lock(r.begin(), 0, write(k)); k++ {
	}
	r.run(soon)
	r.wantVictims(txns[1])
	r.finish()
}

func TestAWaitWhoseEdgesDoNotFitIsRefused(t *testing.T) {
	r := newRig(t, setup{memory: 4 << 20})
	r.holders(200)
	for i, t := range r.txns {
		r.lock(t, 0, span(keyspace.Shared, -i, 200))
	}
	r.run(time.Second)
	if r.refused == 0 || r.graph().hasCycle() || r.memory.Left() < 0 {
		t.Errorf("%d waits were refused, and %d bytes are left for short transactions", r.refused, r.memory.Left())
	}
	r.finish()
}

// Rule 11.2 of the contract.
func TestShortTransactionsWaitAndDeadlockThoughOthersEdgesFillMemory(t *testing.T) {
	r := newRig(t, setup{memory: 4 << 20})
	r.holders(200)
	for i := range 200 {
		r.lock(r.begin(), 0, span(keyspace.Shared, -i, 200-i))
		r.run(soon)
	}
	r.run(time.Second)
	refused, a, b := r.refused, r.begin(), r.begin()
	r.lock(a, 0, write(1000))
	r.lock(b, 0, write(1001))
	r.lock(a, 0, write(1001))
	r.lock(b, 0, write(1000))
	if r.run(time.Second); refused == 0 || r.refused > refused || len(r.victims) != 1 {
		t.Errorf("%d waits for ranges were refused, and %d of short transactions; there are %d victims", refused, r.refused-refused, len(r.victims))
	}
	r.finish()
}

func TestStandingWaitersCostNothingAndAHandOverOneEdge(t *testing.T) {
	r := newRig(t, setup{})
	for range 500 {
		r.lock(r.begin(), 0, write(1))
	}
	r.run(time.Second)
	sent, followed := r.sent, r.searchers[0].Counts().Followed
	if r.run(time.Minute); r.sent != sent || r.searchers[0].Counts().Followed != followed || r.shards[0].reporter.Due() != 0 {
		t.Errorf("standing waiters have cost %d changes", r.sent-sent)
	}
	r.release(r.txns[0])
	if r.run(time.Second); r.sent-sent > 6 { // the holder's edge goes, as do the first wait's and the one behind that, and one comes
		t.Errorf("a hand-over has cost %d changes", r.sent-sent)
	}
}

func TestAStalledFeedKeepsNothingOfWhatCameAndWent(t *testing.T) {
	r := newRig(t, setup{})
	txns := r.holders(2)
	r.links[0].stalled = true
	for range 1000 {
		r.waitFor(txns[0], 1)
		r.run(soon)
		r.withdraw(txns[0])
	}
	r.ring(txns)
	r.run(soon)
	r.links[0].stalled = false
	r.run(0)
	if r.wantVictims(txns[1]); r.sent > 12 {
		t.Errorf("it has sent %d changes", r.sent)
	}
}

func TestABurstOfWaitsThatKeepChangingHidesNoCycle(t *testing.T) {
	r := newRig(t, setup{shards: 2, slice: 4})
	txns, burst := r.holders(3), r.begin()
	for range 50 {
		r.waitFor(burst, 2)
	}
	r.run(time.Second)
	r.ring(txns[:2])
	for range 100 { // far more changes than the shard has slices for
		for _, w := range r.waits(burst) {
			r.shards[0].reporter.WaitChanged(w)
		}
		r.now = r.now.Add(time.Millisecond)
		r.work()
		r.carry()
	}
	r.wantVictims(txns[1])
}

func TestAHerdIsLeftOutThroughABreakButHidesNoCycle(t *testing.T) {
	r := newRig(t, setup{shards: 2, slice: 2})
	settlement := r.begin()
	r.lock(settlement, 0, span(keyspace.Exclusive, 0, 100))
	for k := range 100 {
		newcomer := r.begin()
		newcomer.holds = false
		r.lock(newcomer, 0, write(k))
	}
	r.run(time.Second)
	r.lastHeard, r.disconnected = r.now, true
	last := r.txns[100]
	r.lock(last, 1, write(1))
	r.lock(settlement, 1, write(1))
	if r.run(wire.LongestBreak + wire.RenewEvery); r.sent >= 100 {
		t.Errorf("the break has cost %d changes", r.sent)
	}
	r.run(2 * wire.RenewEvery)
	r.wantVictims(last)
	r.finish()
}

func TestAHerdIsLeftOutButHidesNoCycle(t *testing.T) {
	for name, silent := range map[string]bool{"its client is heard": false, "its client falls silent": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, setup{shards: 2, slice: 2})
			settlement := r.begin()
			r.lock(settlement, 0, span(keyspace.Exclusive, 0, 100))
			for k := range 100 {
				newcomer := r.begin()
				newcomer.holds = false
				r.lock(newcomer, 0, write(k))
				r.run(time.Millisecond)
			}
			if r.run(time.Second); r.sent > 3*8 {
				t.Errorf("the herd has cost %d changes", r.sent)
			}
			for _, t := range r.txns[1:50] {
				r.release(t)
			}
			if r.run(time.Second); r.sent > 2*3*8 {
				t.Errorf("with half of it gone, the herd has cost %d changes", r.sent)
			}
			if silent {
				r.lastHeard = r.now
			}
			last := r.txns[100]
			r.lock(last, 1, write(1))
			r.lock(settlement, 1, write(1))
			r.run(2 * wire.RenewEvery)
			r.wantVictims(last)
			r.finish()
		})
	}
}

func TestARepeatWhoseLastFrameNeverComesHidesNoCycle(t *testing.T) {
	r := newRig(t, setup{shards: 2})
	txns := r.holders(2)
	shadow, firstFrame := write(1), write(1)
	shadow.Manner, firstFrame.More = wire.Manner_SHADOW, true
	r.lock(txns[0], 1, shadow)
	r.part(txns[0], 1, firstFrame)
	r.waitFor(txns[1], 0)
	r.run(soon)
	r.wantVictims(txns[1])
	r.finish()
}

func TestWritersUnderManyReadersRangesShareTheirEdges(t *testing.T) {
	const readers, writers = 2000, 200
	for name, spanOf := range map[string]func(i int) locktable.Request{
		"equal":   func(int) locktable.Request { return span(keyspace.Shared, 0, writers) },
		"sliding": func(i int) locktable.Request { return span(keyspace.Shared, i-readers, i+writers) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, setup{shards: 2})
			for i := range readers {
				r.lock(r.begin(), 0, spanOf(i))
			}
			for k := range writers {
				writer := r.begin()
				r.lock(writer, 1, write(k))
				r.lock(writer, 0, write((k*77+100)%writers))
			}
			r.run(time.Second)
			if n := r.searchers[0].Counts().Edges; n > 10*readers {
				t.Errorf("there are %d edges", n)
			}
			r.lock(r.txns[readers/2], 1, write(writers-1))
			r.run(soon)
			r.wantVictims(r.txns[readers+writers-1])
			r.finish()
		})
	}
}

// Each key lies under another set of ranges, and on average under half of them.
func TestWritersAmongTheEndsOfReadersRangesShareMostEdges(t *testing.T) {
	const readers, writers = 1000, 500
	for name, keyOf := range map[string]func(int) int{
		"ascending":  func(i int) int { return 4 * i },
		"descending": func(i int) int { return 4 * (writers - 1 - i) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, setup{shards: 2})
			for i := range readers {
				r.lock(r.begin(), 0, span(keyspace.Shared, i, i+readers))
			}
			for i := range writers {
				writer := r.begin()
				r.lock(writer, 1, write(i))
				r.lock(writer, 0, write(keyOf(i)))
			}
			r.run(time.Second)
			if n := r.searchers[0].Counts().Edges; n > readers*writers/8 {
				t.Errorf("there are %d edges", n)
			}
			r.lock(r.txns[readers/2], 1, write(writers/2))
			r.run(soon)
			r.wantVictims(r.txns[readers+writers/2])
			r.finish()
		})
	}
}

// Edges that grow with the product of the two fill a searcher at somewhat over 10,000 of each, which would take a test a gigabyte.
// The bound leaves room for n log n.
func TestEdgesDoNotGrowWithWritersTimesTheRangesThatEndAmongThem(t *testing.T) {
	suite.KnownIssue(t)
	suite.Long(t)
	edgesOf := func(n int) int {
		r := newRig(t, setup{shards: 2})
		for i := range n {
			r.lock(r.begin(), 0, span(keyspace.Shared, i, i+n))
		}
		for i := range n {
			writer := r.begin()
			r.lock(writer, 1, write(i))
			r.lock(writer, 0, write(2*i))
		}
		r.run(time.Second)
		return r.searchers[0].Counts().Edges
	}
	if few, many := edgesOf(500), edgesOf(2000); many > 5*few {
		t.Errorf("500 of each have %d edges, and four times as many have %d", few, many)
	}
}
