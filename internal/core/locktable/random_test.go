//go:build !race

package locktable

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

// A world takes random steps in a shard, and holds it to the naive rules of rules_test.go after each.
type world struct {
	*rapid.T
	shape
	shard  *Shard
	limits held.Limits
	tables []keyspace.Table
	keys   []keyspace.Key // ascending
	modes  []keyspace.Mode
	txns   []*txn
	now    clock.Time
	dice   uint64
	log    strings.Builder

	seen           map[*Wait]*sighting
	ended, arrival *Wait  // the latest to end, and a stand-in for the request that is being served
	replaced       []lock // what the arrival's call had, if it is a repeat
}

type shape struct {
	keys, budget, txns int
	short              bool // its calls are small, and most transactions make one at a time
	tails, longQueues  bool
	memory             int64
}

type txn struct {
	*Branch
	calls     uint64
	open      []uint64
	savepoint uint64
	holds     bool // elsewhere
	wanted    bool
}

// A sighting is what an Observer and an owner have last been told of a wait.
type sighting struct {
	need    []lock
	ahead   *Wait
	holder  bool
	queuing Queuing
}

// A shard runs on one goroutine, so this is not built for the race detector, which would only make it ten times slower.
func TestRandomStepsKeepTheRules(t *testing.T) {
	for name, s := range map[string]shape{
		"tiny":         {keys: 6, budget: 3, txns: 5},
		"small":        {keys: 20, budget: 9, txns: 7},
		"runs":         {keys: 300, budget: 200, txns: 6},
		"hot":          {keys: 3, budget: 40, txns: 10, short: true},
		"chains":       {keys: 7, budget: 40, txns: 10, short: true},
		"hot tails":    {keys: 3, budget: 40, txns: 16, short: true, tails: true},
		"chained tail": {keys: 5, budget: 40, txns: 16, short: true, tails: true},
		"long queues":  {keys: 3, budget: 40, txns: 16, short: true, longQueues: true},
		"scarce":       {keys: 20, budget: 9, txns: 10, memory: 96 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			suite.Check(t, 1+30/s.keys, func(t *rapid.T) {
				seed, steps := draw(t)
				newWorld(t, s, seed).run(steps)
			})
		})
	}
}

func TestSameStepsGiveSameAnswers(t *testing.T) {
	suite.Check(t, 1, func(t *rapid.T) {
		seed, steps := draw(t)
		s := shape{keys: 20, budget: 9, txns: 10, memory: 96 << 10}
		first := newWorld(t, s, seed).run(steps)
		if first != newWorld(t, s, seed).run(steps) {
			t.Fatal("two runs differ")
		}
	})
}

// draw gives each step its own dice, so that a failure shrinks by losing steps.
func draw(t *rapid.T) (seed uint64, steps []uint32) {
	return rapid.Uint64().Draw(t, "world"), slices.Concat(rapid.SliceOfN(rapid.SliceOf(rapid.Uint32()), 20, 20).Draw(t, "steps")...)
}

// universe returns n keys or so, among them the smallest, the largest, and long ones that share a prefix.
func universe(n int, long bool) (keys []keyspace.Key) {
	keys = append(keys, keyspace.Int(math.MinInt64), keyspace.Int(math.MaxInt64))
	for i := range n - 2 {
		if keys = append(keys, keyspace.Int(int64(i*i))); long && i%3 > 0 {
			keys[len(keys)-1] = keyspace.Bytes(fmt.Appendf(nil, "accounts%d", i))
		}
	}
	if long {
		keys = append(keys, keyspace.Bytes(nil), keyspace.Bytes(bytes.Repeat([]byte{255}, keyspace.MaxKeyLen)))
	}
	keyspace.Sort(keys)
	return keys
}

// With fewer modes, more calls meet in the same one.
var modeMixes = func() [][]keyspace.Mode {
	const k, s, i, n, x = keyspace.KeyShare, keyspace.Shared, keyspace.Increment, keyspace.NoKeyUpdate, keyspace.Exclusive
	return [][]keyspace.Mode{{s, s, x, x, x}, {s, s, x, x, x}, {k, s, n, x}, {k, s, n, n, x, x}, {k, k, n, n, x}, {n, x}, {s, i, i}, {k, s, i, i, n, x}}
}()

func newWorld(t *rapid.T, s shape, seed uint64) *world {
	w := &world{T: t, shape: s, dice: seed, tables: []keyspace.Table{7}, now: clock.Time(time.Hour), seen: map[*Wait]*sighting{}}
	w.keys, w.modes = universe(s.keys, w.oneIn(2) && !s.short), modeMixes[w.number(len(modeMixes))]
	w.drawLimits()
	switch w.number(10) {
	case 0:
		w.tables = []keyspace.Table{keyspace.Sharded(7), keyspace.Sharded(8)}
	case 1:
		w.tables = append(w.tables, 8)
	}
	c := Config{Done: w.done, Queuing: w.queuing, Wanted: w.noteWanted, Observer: w, Silent: neverSilent, Bounds: Bounds{Passes: uint8(1 + w.number(4)), Lead: uint8(1 + seed%3)}}
	c.RecallPart = func(*Branch, uint64, bool) {}
	c.Held = held.Config{Memory: held.NewMemory(cmp.Or(s.memory, 1<<30)), Limits: func(keyspace.Table) held.Limits { return w.limits }, Seed: seed}
	if w.oneIn(2) {
		c.Bounds.Permits, c.Bounds.Few = 1+w.number(6), 1+w.number(3)
	}
	if s.tails || w.oneIn(3) {
		c.Bounds.Front = 1 + w.number(3)
	}
	w.shard = NewShard(c)
	w.note("tables %v, %+v, %+v", w.tables, w.limits, c.Bounds)
	w.txns = make([]*txn, s.txns)
	return w
}

func (w *world) drawLimits() {
	w.limits = held.Limits{Budget: w.budget - w.number(w.budget/2+2), KeepGaps: w.oneIn(4)}
	if w.oneIn(3) {
		w.limits.ExactLimit = w.limits.Budget + w.number(w.budget)
	}
}

func (w *world) note(format string, args ...any) {
	w.Logf(format, args...)
	fmt.Fprintf(&w.log, format+"\n", args...)
}

// Fatalf shows the tables first.
func (w *world) Fatalf(format string, args ...any) {
	for _, id := range w.tables {
		for _, h := range w.holdings(id) {
			w.Logf("%s is %v and holds %v", BranchOf(h).Label, BranchOf(h).said, locksOf(h))
			for _, v := range holdingOf(h).waits {
				w.Logf("  %s%s in place %d at %v, band %x, scope %v, reserves %v of %v", name(v), describeQueuing(v), v.place, v.key, v.band, []any{v.scope.extent, v.scope.span, v.scope.seal}, reserved(v), locksIn(v.need))
			}
		}
	}
	w.T.Fatalf(format, args...)
}

func (w *world) number(n int) int {
	w.dice += 0x9e3779b97f4a7c15
	return int(keyspace.Mix(w.dice) % uint64(n))
}

func (w *world) oneIn(n int) bool { return w.number(n) == n-1 }

func (w *world) run(steps []uint32) (log string) {
	for _, dice := range steps {
		w.dice, w.now = w.shard.config.Held.Seed+uint64(dice)<<32, w.now+clock.Time(w.number(2))*1000
		if i := w.number(len(w.txns)); w.txns[i] != nil || w.begin(i) {
			w.step(i, w.txns[i])
		}
		w.checkAlways()
		if !w.oneIn(5) {
			w.sleep(0)
			w.checkQuiet()
		}
	}
	w.finish()
	return w.log.String()
}

func (w *world) begin(i int) bool {
	b := w.shard.Begin()
	if b != nil {
		w.txns[i] = &txn{Branch: b}
		b.Data, b.Label = w.txns[i], string(rune('A'+i))
	}
	return b != nil
}

func (w *world) step(i int, t *txn) {
	waits := slices.Collect(t.Waits)
	switch n := w.number(50); {
	case t.Doomed() || n < 6:
		w.release(i)
	case n < 30 && w.short && len(t.open) > 0 && !w.oneIn(8):
	case n < 33:
		w.lock(t)
	case n < 35 && len(t.open) > 0:
		call := t.open[w.number(len(t.open))]
		w.undo(t, call, call, nil)
	case n < 36:
		t.savepoint = t.calls + 1
	case n < 37:
		w.undo(t, max(t.savepoint, 1), math.MaxUint64, nil)
	case n < 38 && len(t.open) == 0:
		w.undo(t, max(t.savepoint, 1), math.MaxUint64, w.someKeys())
	case n < 39 && len(waits) > 0:
		w.note("%s passes", name(waits[0]))
		w.shard.Pass(waits[0])
	case n < 40:
		t.open = slices.DeleteFunc(t.open, func(call uint64) bool {
			return !slices.ContainsFunc(waits, func(v *Wait) bool { return v.Call == call })
		})
	case n < 41 && w.oneIn(3):
		w.note("%s is doomed", t.Label)
		w.shard.Doom(t.Branch, w.now)
	case n < 41 && w.oneIn(2):
		w.drawLimits()
		w.note("the limits become %+v", w.limits)
		w.shard.NoteLimits()
	case n < 46:
		p, call := wire.Progress(w.number(7)), uint64(w.number(int(t.calls)+2))
		w.note("%s is %v in call %d", t.Label, p, call)
		t.wanted = false
		w.shard.SetProgress(t.Branch, p, call, w.now)
	default:
		d := []time.Duration{time.Millisecond, gateTick, 6 * gateTick, wire.LongAfter, time.Second}[w.number(5)]
		w.note("%v pass", d)
		w.sleep(d)
	}
}

func (w *world) sleep(d time.Duration) {
	until := w.now.Add(d)
	for due, slices := w.shard.Due(), 0; due != 0 && due <= until; due, slices = w.shard.Due(), slices+1 {
		if w.now = max(w.now, due); slices > 10_000 {
			w.Fatal("the work never ends")
		}
		w.shard.Work(w.now)
	}
	w.now = until
}

func (w *world) release(i int) {
	w.note("%s releases", w.txns[i].Label)
	w.shard.Release(w.txns[i].Branch, w.now)
	w.txns[i] = nil
}

func (w *world) undo(t *txn, first, last uint64, keys []keyspace.Key) {
	w.note("%s undoes calls %d to %d %v", t.Label, first, last, keys)
	w.shard.Withdraw(t.Branch, nil, first, last, w.now, func(v *Wait) { v.Blocks(nil, 2) })
	for _, h := range t.Held.Holdings() {
		w.shard.Undo(h, first, last, keys, w.now)
	}
	t.open = slices.DeleteFunc(t.open, func(call uint64) bool { return first <= call && call <= last })
}

func (w *world) someKeys() (keys []keyspace.Key) {
	lo := w.number(len(w.keys))
	hi := min(lo+w.number(len(w.keys)), len(w.keys)-1)
	for k, stride := lo, 1+w.number(1+w.number(len(w.keys))/(1+w.number(40))+w.number(4)); k <= hi && (!w.short || len(keys) < 2); k += stride {
		keys = append(keys, w.keys[k])
	}
	return keys
}

var someManners = slices.Concat(slices.Repeat([]wire.Manner{wire.Manner_WAIT}, 20),
	[]wire.Manner{wire.Manner_NO_WAIT, wire.Manner_NO_WAIT, wire.Manner_TRY, wire.Manner_TRY, wire.Manner_SHADOW, wire.Manner_AWAIT, wire.Manner_PEEK})

func (w *world) newRequest(t *txn) Request {
	r := Request{Table: w.tables[w.number(len(w.tables))], Mode: w.modes[w.number(len(w.modes))], Keys: w.someKeys(), Began: w.now}
	if len(t.open) > 0 && w.oneIn(4) {
		r.Call = t.open[w.number(len(t.open))]
	} else {
		t.calls++
		r.Call, t.open = t.calls, append(t.open, t.calls)
	}
	if w.oneIn(6) {
		r.Began, r.Retreats = w.now-clock.Time(w.number(20_000)), []int{0, 0, 3, 4, 16, 17}[w.number(6)]
	}
	if t.savepoint <= r.Call {
		r.Savepoint = t.savepoint
	}
	r.ID, r.Floor, r.Manner, r.ExactOnly, r.Passes = r.Call, t.open[0], someManners[w.number(len(someManners))], w.oneIn(20), w.oneIn(40)
	if r.Manner == wire.Manner_AWAIT {
		r.Awaits = cmp.Or(w.txns[w.number(len(w.txns))], t).Branch
	}
	if w.longQueues {
		w.hasQueued(t, &r)
	}
	t.holds = t.holds || w.oneIn(6)
	r.Holder = t.holds || t.Held.Weight() > 0 || len(t.open) > 1
	r.OnlyHere = r.Holder && !t.holds && len(t.open) == 1
	if !r.Holder && w.oneIn(8) {
		r.Holder, r.EmptyHanded = true, true
	}
	switch {
	case w.oneIn(5) && (!w.short || w.oneIn(4)):
		r.Shape, r.Keys = wire.Shape_RANGE, []keyspace.Key{r.Keys[0], r.Keys[w.number(len(r.Keys))]}
	case r.Manner == wire.Manner_NO_WAIT && w.oneIn(2):
		r.Shape, r.Limit = wire.Shape_PICK, 1+w.number(len(r.Keys))
		slices.Reverse(r.Keys)
	}
	return r
}

// hasQueued makes r likely to find a queue long, or to be too late for it.
func (w *world) hasQueued(t *txn, r *Request) {
	t.holds, r.QueuedBefore = t.holds || w.oneIn(2), time.Duration(w.number(2))*wire.LongAfter
	if w.oneIn(3) {
		r.Deadline = w.now.Add(time.Duration(1+w.number(200)) * time.Millisecond)
	}
	if w.oneIn(5) {
		r.Manner, r.Awaits, r.AwaitsTurn, r.Keys = wire.Manner_AWAIT, nil, true, r.Keys[:1]
	}
}

func (w *world) lock(t *txn) {
	r := w.newRequest(t)
	quiet, keys, res := w.quiet(), r.Keys, Result{Outcome: Staged}
	var asked []lock
	if h := t.Held.Holding(r.Table); h != nil {
		w.replaced = where(locksOf(h), func(l lock) bool { return l.Call == r.Call })
	}
	defer func() { w.replaced = nil }()
	for ; res.Outcome == Staged; r.Frame++ {
		n := len(keys)
		if n > 1 && r.Shape == wire.Shape_KEYS && w.oneIn(4) {
			n = 1 + w.number(n-1)
		}
		if r.Frame > 0 && w.oneIn(2) {
			r.Mode = w.modes[w.number(len(w.modes))]
		}
		r.Keys, keys, r.More = slices.Clone(keys[:n]), keys[n:], n < len(keys)
		w.note("%s%d %v %v %v %v in %v: %+v", t.Label, r.Call, r.Manner, r.Shape, r.Mode, r.Keys, r.Table, []any{r.standing(), r.Retreats, r.Passes, r.Began - w.now})
		asked = append(asked, locksAsked(&r)...)
		w.arrival = &Wait{Branch: t.Branch, Call: r.Call, Began: r.Began, serial: math.MaxUint64, passes: r.Passes, standing: r.standing()}
		if t.waits > 0 {
			w.arrival.standing = holder
		}
		res = w.shard.Lock(t.Branch, &r, w.now)
		w.arrival = nil
		clear(r.Keys) // they were only borrowed
	}
	w.note("%s%d: outcome %d %v, picked %v", t.Label, r.Call, res.Outcome, res.Why, res.Picked)
	w.checkAnswer(t, &r, asked, res, quiet)
	if res.Outcome == Waiting && res.Wait.hasEdges() {
		w.seen[res.Wait].queuing = res.Wait.Queuing()
	} else if res.Outcome != Waiting && !w.oneIn(4) {
		t.returned(r.Call)
	}
}

// returned closes a call, unless it waits in another table.
func (t *txn) returned(call uint64) {
	for v := range t.Waits {
		if v.Call == call {
			return
		}
	}
	t.open = slices.DeleteFunc(t.open, func(open uint64) bool { return open == call })
}

func name(v *Wait) string { return fmt.Sprint(v.Branch.Label, v.Call) }

func (w *world) done(v *Wait, res Result) {
	w.note("%s is done: outcome %d %v", name(v), res.Outcome, res.Why)
	if w.seen[v] != nil || res.Outcome == Waiting || res.Outcome == Conflict || res.Why == held.OverMemory && w.memory == 0 {
		w.Fatalf("%s has ended with %+v", name(v), res)
	}
	v.Branch.Data.(*txn).returned(v.Call)
}

func (w *world) queuing(v *Wait) { w.seen[v].queuing = v.Queuing() }

func (w *world) noteWanted(holder *Branch, by Block) {
	t := holder.Data.(*txn)
	if t.wanted || holder.said != wire.Progress_YIELDING || by.Blocker != holder || by.Waiter == holder {
		w.Fatalf("%s is told that it is wanted: %+v", t.Label, by)
	}
	t.wanted = true
}

func (w *world) WaitBegan(v *Wait) {
	if w.seen[v] != nil {
		w.Fatalf("%s has begun twice", name(v))
	}
	w.seen[v] = &sighting{}
	w.WaitChanged(v)
}

func (w *world) WaitChanged(v *Wait) {
	s := w.seen[v]
	s.need, s.ahead, s.holder = locksIn(v.Need()), v.Ahead(), v.Holder()
}

func (w *world) WaitEnded(v *Wait) {
	if w.seen[v] == nil {
		w.Fatalf("%s has ended twice", name(v))
	}
	delete(w.seen, v)
	w.ended = v
}

func (w *world) Lost(b *Branch) {
	if b.Held.Weight() == 0 {
		b.Data.(*txn).wanted = false
	}
}

func (w *world) Released(*Branch) {}

// finish ends the transactions that do not wait, and only if there are none a member of a deadlock. So every other wait must be granted.
func (w *world) finish() {
	for slices.ContainsFunc(w.txns, func(t *txn) bool { return t != nil }) {
		w.sleep(2 * longestSpread)
		w.checkQuiet()
		i := slices.IndexFunc(w.txns, func(t *txn) bool { return t != nil && !t.isHeldUp() })
		if i < 0 {
			i = slices.IndexFunc(w.txns, func(t *txn) bool { return t != nil && t.Held.Weight() > 0 })
		}
		if i < 0 {
			w.Fatal("calls wait, though nobody holds anything")
		}
		w.release(i)
	}
	w.sleep(0)
	if s := w.shard; s.store.Bytes() != 0 || s.waiting+s.outside+s.closedGates+len(s.timers)+len(w.seen) != 0 || !s.active.Empty() {
		w.Fatalf("%d bytes and %d waits are left", s.store.Bytes(), s.waiting)
	}
	w.checkGates()
}

func (t *txn) isHeldUp() bool {
	return slices.ContainsFunc(slices.Collect(t.Waits), func(v *Wait) bool { return v.place != shadow && v.place != outside })
}
