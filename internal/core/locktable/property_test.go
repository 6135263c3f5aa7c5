//go:build !race

package locktable

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/suite"
)

// A world drives a shard and the model side by side.
type world struct {
	*rapid.T
	shard    *Shard
	config   Config
	limits   Limits
	table    keyspace.Table
	keys     []keyspace.Key // ascending: the model's key i is keys[i]
	txns     []*mtxn
	waiting  []*mcall // oldest first
	passives []*mcall
	rare     bool            // calls are passive if the table is sharded, and wake queues if not
	short    bool            // its calls are small, and most transactions make one at a time
	modes    []keyspace.Mode // those that calls are drawn from
	calls    uint64
	dice     uint64
	quiet    bool // Work has nothing to do
	stamps   map[sighting]uint32
	lapsed   map[sighting]bool

	begun   uint64
	grants  int
	ledgers [ways]ledger
}

// universe returns n keys or so, among them the smallest, the largest, and long ones that share a prefix.
func universe(n int, long bool) (keys []keyspace.Key) {
	keys = append(keys, keyspace.Int(math.MinInt64), keyspace.Int(math.MaxInt64))
	for i := range n - 2 {
		if long && i%3 > 0 {
			keys = append(keys, keyspace.Bytes(fmt.Appendf(nil, "accounts%d", i)))
		} else {
			keys = append(keys, keyspace.Int(int64(i*i)))
		}
	}
	if long {
		keys = append(keys, keyspace.Bytes(nil), keyspace.Bytes(bytes.Repeat([]byte{255}, keyspace.MaxKeyLen)))
	}
	return sorted(keys)
}

// A shard runs on one goroutine, so this is not built for the race detector, which would only make it ten times slower.
func TestAgreesWithTheModel(t *testing.T) {
	suite.Long(t)
	for name, size := range map[string]struct{ keys, budget int }{"tiny": {6, 3}, "small": {20, 9}, "runs": {300, 200}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			suite.Check(t, 1+60/size.keys, func(t *rapid.T) { newWorld(t, size.keys, size.budget).run() })
		})
	}
}

func TestPassiveCallsAndWakeQueuesAgreeWithTheModel(t *testing.T) {
	for _, table := range []keyspace.Table{7, keyspace.Sharded(7)} {
		suite.Check(t, 3, func(t *rapid.T) {
			w := newWorld(t, 12, 8)
			w.table, w.rare = table, true
			w.run()
		})
	}
}

// Calls for one key or two, and little else, are what forms queues, companions and jams.
func TestQueuesAgreeWithTheModel(t *testing.T) {
	for name, keys := range map[string]int{"hot": 3, "chains": 7} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			suite.Check(t, 10, func(t *rapid.T) {
				w := newWorld(t, keys, 40)
				for w.short = true; len(w.txns) < 10; {
					w.addTxn()
				}
				w.run()
			})
		})
	}
}

// No other world has a queue long enough for a tail.
func TestTailsAgreeWithTheModel(t *testing.T) {
	for name, keys := range map[string]int{"hot": 3, "chains": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			suite.Check(t, 10, func(t *rapid.T) {
				w := newWorld(t, keys, 40)
				w.config.Bounds.Front, w.shard.crowd = 1+w.number(2), 0
				w.shard.Reconfigure(w.config)
				for w.short = true; len(w.txns) < 16; {
					w.addTxn()
				}
				w.run()
			})
		})
	}
}

// No other world lasts long enough for a call to be starved.
func TestStarvedCallsAgreeWithTheModel(t *testing.T) {
	suite.Check(t, 10, func(t *rapid.T) {
		w := newWorld(t, 8, 6)
		w.config.Bounds.LaterRanges = uint8(1 + w.number(2))
		w.shard.Reconfigure(w.config)
		w.run()
	})
}

// With fewer modes, more calls meet in the same one.
var modeMixes = func() [][]keyspace.Mode {
	const k, s, n, x = keyspace.KeyShare, keyspace.Shared, keyspace.NoKeyUpdate, keyspace.Exclusive
	return [][]keyspace.Mode{{s, s, x, x, x}, {s, s, x, x, x}, {k, s, n, x}, {k, s, n, n, x, x}, {k, k, n, n, x}, {n, x}}
}()

func newWorld(t *rapid.T, keys, budget int) *world {
	w := &world{T: t, table: 7, quiet: true, stamps: map[sighting]uint32{}, lapsed: map[sighting]bool{}}
	w.dice = rapid.Uint64().Draw(t, "world")
	w.keys = universe(keys, w.oneIn(2))
	w.limits = Limits{Budget: budget - w.number(budget/2+2), KeepGaps: w.oneIn(4)}
	if w.oneIn(3) {
		w.limits.ExactLimit = w.limits.Budget + w.number(budget)
	}
	w.modes = modeMixes[w.number(len(modeMixes))]
	if w.oneIn(10) {
		w.table = keyspace.Sharded(7)
	}
	w.config = Config{Memory: NewMemory(1 << 30), Limits: func(keyspace.Table) Limits { return w.limits }, Done: w.done, Seed: w.dice}
	w.config.Slice = w.number(4) // 0 is the usual one, which nothing here fills
	w.config.Queuing, w.config.Wanted = w.queuing, w.wanted
	w.config.Bounds = Bounds{Passes: uint8(1 + w.number(4)), Permits: mostPermits, Few: 8}
	if w.oneIn(2) {
		w.config.Bounds.Permits, w.config.Bounds.Few = 1+w.number(6), 1+w.number(3)
	}
	w.shard = NewShard(w.config)
	if w.oneIn(3) {
		w.shard.crowd = w.number(3) // so that a handful of calls make one
	}
	w.Logf("table %v, %+v, %+v", w.table, w.limits, w.config.Bounds)
	for range 2 + w.number(6) {
		w.addTxn()
	}
	return w
}

func (w *world) addTxn() {
	t := &mtxn{name: len(w.txns)}
	w.txns = append(w.txns, t)
	w.begin(t)
}

func (w *world) number(n int) int {
	w.dice += 0x9e3779b97f4a7c15
	return int(keyspace.Mix(w.dice) % uint64(n))
}

func (w *world) oneIn(n int) bool { return w.number(n) == n-1 }

func (w *world) begin(t *mtxn) {
	w.begun++
	*t = mtxn{name: t.name, real: w.shard.Begin()}
	t.real.Data, t.real.ID = t, TxnID{Seq: w.begun}
}

func (w *world) run() {
	// Each step has its own dice, so that a failure shrinks by losing steps.
	for _, dice := range slices.Concat(rapid.SliceOfN(rapid.SliceOf(rapid.Uint32()), 10, 10).Draw(w.T, "steps")...) {
		w.dice = w.config.Seed + uint64(dice)<<32
		t := w.txns[w.number(len(w.txns))]
		w.openLedger()
		switch n := w.number(48); {
		case n < 22 && w.short && len(t.calls) > 0:
		case n < 6 && w.rare && w.table.IsSharded():
			w.keepPassive(t)
		case n < 26:
			w.lock(t)
		case n < 28:
			w.lockAvailable(t)
		case n < 33:
			w.release(t)
			w.begin(t)
		case n < 35 && len(t.calls) > 0:
			w.withdraw(t.calls[w.number(len(t.calls))])
		case n < 37 && w.oneIn(2):
			w.unlock(t, uint32(w.number(2)))
		case n < 37:
			w.rollback(t, uint32(w.number(2)))
		case n < 38 && len(t.calls) > 0:
			w.Logf("call %d passes", t.calls[0].id)
			t.calls[0].passes = true
			w.shard.Pass(t.real, t.calls[0].id)
		case n < 39:
			w.Logf("txn %d forks", t.name)
			t.holder = true
			t.real.Fork()
		case n < 40:
			w.move()
		case n < 46:
			w.setState(t, [...]State{Running, Running, Blocked, BlockedDeep, BlockedDeep, Yielding, Stuck, StuckDeep, Long, Long}[w.number(10)])
		case n < 47:
			w.tick()
		default:
			w.idle()
		}
		w.noteCrowd()
		w.noteObstacles()
		w.quiet = false
		if w.shard.HasWakeQueue() && !w.oneIn(4) {
			for w.shard.LetGo(w.number(2)); w.shard.Work(); {
			}
			w.noteObstacles()
		} else if !w.oneIn(5) {
			w.work()
			w.noteObstacles()
			w.checkQueue()
			w.checkOutside()
			w.checkEdges()
		}
		w.checkHeld()
		w.checkGate()
		w.checkChains()
	}
	w.openLedger()
	for _, t := range w.txns {
		w.release(t)
	}
	w.work()
	if used := w.config.Memory.Used(); used != 0 || len(w.shard.tables) > 0 {
		w.Fatalf("%d bytes and %d tables are left", used, len(w.shard.tables))
	}
	w.checkGate()
}

func (w *world) setState(t *mtxn, st State) {
	w.Logf("txn %d is %v (%d)", t.name, st, st)
	if !t.coarsened && st != t.state {
		t.state, t.wanted = st, false
	}
	w.noteState(t)
	w.shard.SetState(t.real, st)
}

func (w *world) work() {
	for w.shard.LetGo(math.MaxInt); w.shard.Work(); {
	}
	w.quiet = true
}

// keepPassive makes a passive call, or withdraws one that t has.
func (w *world) keepPassive(t *mtxn) {
	if i := slices.IndexFunc(w.passives, func(c *mcall) bool { return c.txn == t }); i >= 0 && w.oneIn(2) {
		w.withdraw(w.passives[i])
		return
	}
	c, r := w.newCall(t)
	r.Passive = true
	w.Logf("txn %d call %d is passive for %v", t.name, c.id, c.asked)
	w.noteRequest(t, &r)
	if res := w.shard.Lock(t.real, &r); res.Status == Waiting {
		w.passives = append(w.passives, c)
	} else {
		w.refused(c, res)
	}
	clear(r.Keys)
}

// noteRequest makes t a holder if it has another call out, or says that it holds locks elsewhere.
func (w *world) noteRequest(t *mtxn, r *Request) {
	r.Holder = w.oneIn(4)
	passives := slices.ContainsFunc(w.passives, func(c *mcall) bool { return c.txn == t })
	t.holder = t.holder || r.Holder || len(t.calls) > 0 || passives
}

func (w *world) refused(passive *mcall, r Result) {
	if r.Status != OverLimit || !w.verdict(passive).overLimit {
		w.Fatalf("call %d, passive, was answered: %+v", passive.id, r)
	}
}

func (w *world) newCall(t *mtxn) (*mcall, Request) {
	w.calls++
	c := &mcall{txn: t, id: w.calls, arrived: w.grants, aged: w.grants, level: uint32(max(w.number(6)-3, 0))}
	r := Request{ID: c.id, Table: w.table, Mode: w.modes[w.number(len(w.modes))], Level: c.level}
	lo := w.number(len(w.keys))
	hi := min(lo+w.number(len(w.keys)), len(w.keys)-1)
	r.IsRange = w.oneIn(5) && (!w.short || w.oneIn(4)) && !w.table.IsSharded()
	if r.IsRange {
		hi = lo + (hi-lo)/(1+w.number(3))
		r.Range, c.asked = keyspace.Range{Lo: w.keys[lo], Hi: w.keys[hi]}, mlocks{{lo, hi, r.Mode, c.level, explicitRange}}
		return c, r
	}
	for k, stride := lo, 1+w.number(1+w.number(len(w.keys))/(1+w.number(40))+w.number(4)); k <= hi && (!w.short || len(r.Keys) < 2); k += stride {
		r.Keys, c.asked = append(r.Keys, w.keys[k]), append(c.asked, mlock{k, k, r.Mode, c.level, exactKeys})
	}
	return c, r
}

func (w *world) lock(t *mtxn) {
	c, r := w.newCall(t)
	r.NoWait = w.oneIn(10)
	w.noteRequest(t, &r)
	w.Logf("txn %d call %d asks %v, nowait %v, holder %v", t.name, c.id, c.asked, r.NoWait, t.holder)
	if r.NoWait && w.shard.HasWakeQueue() {
		w.shard.MakeWay(t.real, &r)
	}
	w.noteFolded(c)
	c.upgraded = c.asked.conflict(t.held.where(func(l mlock) bool { return l.mode < r.Mode }))
	atGate := !t.holder && !r.NoWait && !w.verdict(c).overLimit
	closed := [ways]bool{w.closed(tableGate), w.closed(hotGate)}
	if atGate {
		t.exempt = w.onlyInDebt()
	}
	keys, res := r.Keys, Result{Status: Staged}
	for ; res.Status == Staged; r.Part++ {
		n := len(keys)
		if n > 1 && w.oneIn(4) {
			n = 1 + w.number(n-1)
		}
		r.Keys, keys, r.More = slices.Clone(keys[:n]), keys[n:], n < len(keys)
		res = w.shard.Lock(t.real, &r)
		clear(r.Keys) // they were only borrowed
	}
	keptOut := atGate && !t.exempt && closed[t.way()]
	if res.Status == Waiting && !r.NoWait {
		t.calls, w.waiting = append(t.calls, c), append(w.waiting, c)
		c.among, c.seen = len(w.waiting)+len(w.passives), c.real()
		if c.outside() != keptOut {
			w.Fatalf("call %d should be outside: %v", c.id, keptOut)
		}
		if t.holder {
			w.queuing(t.real, c.id)
		}
		return
	}
	if keptOut && res.Status != OverLimit {
		w.Fatalf("call %d got through a closed gate", c.id)
	}
	w.answered(c, res)
}

func (w *world) noteFolded(c *mcall) {
	fresh := c.asked.unsatisfiedBy(c.txn.held)
	if len(fresh) > w.limits.Budget && len(fresh.writing()) > 0 && !w.table.IsSharded() {
		c.folded = fresh
		if !w.limits.KeepGaps && len(fresh) > 2 {
			inner := fresh[1 : len(fresh)-1].hull()
			inner.level, inner.kind = c.level, explicitRange
			c.folded = mlocks{fresh[0], inner, fresh[len(fresh)-1]}
		}
	}
}

func (w *world) lockAvailable(t *mtxn) {
	c, r := w.newCall(t)
	if r.IsRange {
		return
	}
	w.noteRequest(t, &r)
	slices.Reverse(r.Keys)
	slices.Reverse(c.asked)
	limit, all := 1+w.number(len(r.Keys)), c.asked
	picked, res := w.shard.LockAvailable(t.real, &r, limit)
	w.Logf("txn %d skips through %v for %d: %v %v", t.name, all, limit, picked, res.Status)
	if res.Status == OverLimit {
		return
	}
	c.asked = nil
	if res.Status != Granted || len(picked) > limit || !slices.IsSorted(picked) {
		w.Fatalf("picked %v: %v", picked, res.Status)
	}
	for i, l := range all {
		if slices.Contains(picked, i) {
			c.asked = append(c.asked, l)
		} else if fits := t.held.entries()+limit <= w.limits.Budget; fits && len(c.asked) < limit && w.quiet && !w.justified(c, mlocks{l}) {
			w.Fatalf("%v was skipped for no reason", l)
		}
	}
	w.noteFolded(c)
	w.answered(c, res)
}

func (w *world) done(real *Txn, id uint64, r Result) {
	t := real.Data.(*mtxn)
	if i := slices.IndexFunc(w.passives, func(c *mcall) bool { return c.id == id }); i >= 0 {
		w.refused(w.passives[i], r)
		w.forget(w.passives[i])
		return
	}
	c := t.calls[slices.IndexFunc(t.calls, func(c *mcall) bool { return c.id == id })]
	w.answered(c, r)
	w.forget(c)
}

// answered checks the end of a call against the model, and applies it.
func (w *world) answered(c *mcall, r Result) {
	w.Logf("call %d: %+v", c.id, r)
	var cover mlocks
	if w.limits.KeepGaps && r.Coarsened {
		cover = w.locksInCover(w.shard.scratch.plan.cut.cover)
	}
	v := c.judge(w.limits, w.table.IsSharded(), cover)
	switch {
	case r.Status == OverLimit && len(c.asked.unsatisfiedBy(c.txn.held)) == 0:
		w.Fatal("it is refused what its transaction holds")
	case r.Status == OverLimit && (v.overLimit || w.limits.KeepGaps && v.coarsens):
	case r.Status == Conflict && (!w.quiet || w.justified(c, v.need) || w.limits.KeepGaps && v.overLimit):
	case r.Status == Granted && !v.overLimit && r.Coarsened == v.coarsens && r.Entries == v.after.entries():
		w.checkTurn(c, v.need)
		w.checkCover(append(slices.Clone(c.txn.held), c.asked...), v.after, cover)
		w.noteGrant(c, v)
		c.txn.held, c.txn.owed = v.after, append(c.txn.owed, c.asked...)
		w.noteObstacles()
	default:
		w.Fatalf("the model expects %+v", v)
	}
}

func (w *world) noteGrant(c *mcall, v verdict) {
	t := c.txn
	if len(v.need) == 0 {
		return
	}
	w.grants++
	for _, o := range w.waiting {
		if o.txn != t && o.id < c.id && v.need.where(askedFor).conflict(w.verdict(o).need) {
			o.laterRanges++
		}
	}
	if t.firstGrant == 0 {
		t.firstGrant = w.grants
	}
	if !t.holder {
		t.holder, t.owesPermit = true, !t.exempt
		if t.owesPermit {
			w.ledgers[t.way()].earn(-1)
		}
	}
	if v.coarsens && !t.coarsened {
		t.coarsened, t.state, t.wanted = true, Long, t.wanted && t.state == Long
	}
	t.held = v.after
	w.noteState(t)
}

func (w *world) forget(c *mcall) {
	if slices.Contains(w.passives, c) {
		w.passives = without(w.passives, c)
		return
	}
	c.txn.calls, w.waiting = without(c.txn.calls, c), without(w.waiting, c)
}

func (w *world) withdraw(c *mcall) {
	w.Logf("call %d is withdrawn", c.id)
	w.forget(c)
	if !w.shard.Withdraw(c.txn.real, c.id) || w.shard.Withdraw(c.txn.real, c.id) {
		w.Fatal("a call must be withdrawn exactly once")
	}
}

func (w *world) rollback(t *mtxn, level uint32) {
	w.Logf("txn %d rolls back to %d", t.name, level)
	for _, c := range slices.Concat(t.calls, w.passives) {
		if c.txn == t && c.level > level {
			w.withdraw(c)
		}
	}
	for w.shard.Rollback(t.real, level) {
	}
	stays := func(l mlock) bool { return l.level <= level }
	t.held, t.owed = t.held.where(stays), t.owed.where(stays)
}

// unlock names some of the keys, held or not. Those that lie in a range stay held, but only as that range is.
func (w *world) unlock(t *mtxn, level uint32) {
	for _, c := range slices.Concat(t.calls, w.passives) {
		if c.txn == t {
			w.withdraw(c)
		}
	}
	var keys []keyspace.Key
	var named mlocks
	for k, odds := 0, 1+w.number(6); k < len(w.keys); k++ {
		if w.oneIn(odds) {
			keys, named = append(keys, w.keys[k]), append(named, mlock{lo: k, hi: k})
		}
	}
	w.Logf("txn %d unlocks %v back to %d", t.name, named, level)
	stays := func(l mlock) bool { return l.level <= level || l.kind != exactKeys || !named.have(l.lo) }
	had := len(t.held)
	t.held, t.owed = t.held.where(stays), t.owed.where(stays)
	if freed := w.shard.Unlock(t.real, w.table, keys, level); freed != (len(t.held) < had) {
		w.Fatalf("the unlock freed something: %v", freed)
	}
}

func (w *world) release(t *mtxn) {
	w.Logf("txn %d releases", t.name)
	for len(t.calls) > 0 {
		w.forget(t.calls[0])
	}
	w.passives = slices.DeleteFunc(w.passives, func(c *mcall) bool { return c.txn == t })
	if w.rare {
		w.shard.Gather(t.real, t.name%2 == 0)
	}
	ledger := &w.ledgers[t.way()]
	w.shard.Release(t.real)
	t.held = nil
	if t.owesPermit && t.wasDeep && slices.ContainsFunc(w.waiting, (*mcall).outside) {
		ledger.permits = max(ledger.permits-deepPenalty, -mostDebt)
	} else if t.owesPermit {
		ledger.earn(2)
	} else if t.keepsPermit {
		ledger.earn(1)
	}
	for s := range w.stamps {
		if s.blocker == t {
			delete(w.stamps, s)
			delete(w.lapsed, s)
		}
	}
}

func (w *world) move() {
	w.Logf("the shard moves")
	type standing struct {
		outside             bool
		passed, longHolders uint8
	}
	standingOf := func(c *mcall) standing {
		return standing{c.outside() && !c.txn.holder, c.real().passed, c.real().longHolders}
	}
	hadStops, stood, hadLittle := map[*mcall]bool{}, map[*mcall]standing{}, map[*mcall]bool{}
	for _, c := range w.waiting {
		hadStops[c], stood[c] = c.real().stops != nil, standingOf(c)
		hadLittle[c] = c.real().scope.confined || len(c.real().keys) == 1
	}
	old, state := w.shard.Export()
	shard, txns, err := Import(w.config, state)
	if err != nil {
		w.Fatal(err)
	}
	for i, t := range txns {
		t.Data = old[i].Data
		m := t.Data.(*mtxn)
		m.exempt = false
		m.real, m.owesPermit, m.keepsPermit, m.wanted = t, false, false, true // a new owner asks who waits
	}
	shard.crowd = w.shard.crowd
	w.shard.Close()
	w.shard = shard
	w.openLedger() // permits do not move
	for _, c := range w.waiting {
		c.aged, c.told, c.seen = w.grants, nil, c.real()
		if standingOf(c) != stood[c] {
			w.Fatalf("call %d stood %+v, and after the move %+v", c.id, stood[c], standingOf(c))
		}
		if c.real().inTail != nil && hadLittle[c] {
			w.checkTail(c) // its leader keeps its one key for it, or it had no claim to all of them
		} else if stops := c.txn.real.call(c.id).stops; stops != nil && !hadStops[c] {
			w.Fatalf("call %d reserved all that it needs, and after the move only %v", c.id, stops)
		}
	}
}

func (w *world) mlock(r keyspace.Range, mode keyspace.Mode, level uint32, k kind) mlock {
	return mlock{below(w.keys, r.Lo), below(w.keys, r.Hi), mode, level, k}
}

func (w *world) locksInCover(c cover) (locks mlocks) {
	for _, r := range c {
		for _, span := range r.ranges {
			locks = append(locks, w.mlock(span, r.mode, 0, coarseRange))
		}
	}
	return locks
}

// locksOf reads what a transaction really holds.
func (w *world) locksOf(t *mtxn) (locks mlocks) {
	if h := t.real.find(w.table); h != nil {
		for _, m := range h.claims {
			c := m.value
			if c.kind != exactKeys {
				locks = append(locks, w.mlock(c.span, c.mode, c.level, c.kind))
			}
			for _, k := range c.appendKeys(nil) {
				locks = append(locks, w.mlock(only(k), c.mode, c.level, exactKeys))
			}
		}
	}
	return locks
}

func (ls mlocks) canonical() mlocks {
	return slices.SortedFunc(slices.Values(ls), func(a, b mlock) int {
		return cmp.Or(a.lo-b.lo, a.hi-b.hi, int(a.mode)-int(b.mode), int(a.level)-int(b.level), int(a.kind)-int(b.kind))
	})
}
