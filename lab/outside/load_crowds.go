//go:build linux

package main

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"rowlock"
)

// This file has the loads of many transactions at once, and those that go with one scenario.

// queues has a stream of short holders in each of several tables, and one transaction that could starve under it.
func queues() {
	keys := func(lo, n int64) (v []int64) {
		for k := range n {
			v = append(v, lo+k)
		}
		return v
	}
	for i, q := range []struct {
		kind           string
		stream, victim func(r *rand.Rand) Ask
	}{
		{"writer-among-readers",
			func(r *rand.Rand) Ask { return Ask{Op: "lock", Reqs: []Req{{Mode: pick(r, S, KS), Keys: keys(0, 1)}}} },
			func(r *rand.Rand) Ask { return Ask{Op: "lock", Reqs: []Req{{Mode: X, Keys: keys(0, 1)}}} }},
		{"reader-among-increments",
			func(r *rand.Rand) Ask { return Ask{Op: "lock", Reqs: []Req{{Mode: INC, Keys: keys(0, 1)}}} },
			func(r *rand.Rand) Ask { return Ask{Op: "lock", Reqs: []Req{{Mode: pick(r, S, X), Keys: keys(0, 1)}}} }},
		{"writer-among-phases",
			func(r *rand.Rand) Ask {
				return Ask{Op: "lock", Reqs: []Req{{Mode: pick(r, INC, INC, INC, S, S, NKU), Keys: keys(0, 1)}}}
			},
			func(r *rand.Rand) Ask { return Ask{Op: "lock", Reqs: []Req{{Mode: pick(r, NKU, X), Keys: keys(0, 1)}}} }},
		{"many-keys",
			func(r *rand.Rand) Ask { return Ask{Op: "lock", Reqs: []Req{{Mode: X, Keys: keys(r.Int64N(10), 1)}}} },
			func(r *rand.Rand) Ask { return Ask{Op: "lock", Reqs: []Req{{Mode: X, Keys: keys(0, 10)}}} }},
		{"range-over-keys",
			func(r *rand.Rand) Ask { return Ask{Op: "lock", Reqs: []Req{{Mode: X, Keys: keys(r.Int64N(100), 2)}}} },
			func(r *rand.Rand) Ask { return Ask{Op: "range", Reqs: []Req{{Mode: X, Lo: 0, Hi: 200}}} }},
		{"range-over-ranges",
			func(r *rand.Rand) Ask {
				lo := r.Int64N(20) * 10
				return Ask{Op: "range", Reqs: []Req{{Mode: X, Lo: lo, Hi: lo + 5}}}
			},
			func(r *rand.Rand) Ask { return Ask{Op: "range", Reqs: []Req{{Mode: X, Lo: 0, Hi: 200}}} }},
		{"keys-over-ranges",
			func(r *rand.Rand) Ask {
				lo := r.Int64N(4) * 10
				return Ask{Op: "range", Reqs: []Req{{Mode: S, Lo: lo, Hi: lo + 5}}}
			},
			func(r *rand.Rand) Ask { return Ask{Op: "lock", Reqs: []Req{{Mode: X, Keys: []int64{1, 11, 21, 31}}}} }},
		{"one-key",
			func(r *rand.Rand) Ask { return Ask{Op: "lock", Reqs: []Req{{Mode: X, Keys: keys(0, 1)}}} },
			func(r *rand.Rand) Ask { return Ask{Op: "lock", Reqs: []Req{{Mode: X, Keys: keys(0, 1)}}} }},
		{"all-over-shards",
			func(r *rand.Rand) Ask {
				return Ask{Op: "lock", Reqs: []Req{{Table: freeSharded, Mode: X, Keys: keys(1000+r.Int64N(8), 1)}}}
			},
			func(r *rand.Rand) Ask {
				return Ask{Op: "lock", Reqs: []Req{{Table: freeSharded, Mode: X, Keys: keys(1000, 8)}}}
			}},
		{"table-over-shards",
			func(r *rand.Rand) Ask {
				return Ask{Op: "lock", Reqs: []Req{{Table: sharded + 5, Mode: X, Keys: keys(r.Int64N(1000), 3)}}}
			},
			func(r *rand.Rand) Ask {
				return Ask{Op: "table", Reqs: []Req{{Table: sharded + 5, Mode: X, Lo: math.MinInt64, Hi: math.MaxInt64}}}
			}},
	} {
		run := func(r *rand.Rand, kind string, a Ask, holder bool, hold int64) {
			if t := begin(Start{Kind: kind}, r.IntN(2), nil); t != nil {
				a.Patience, a.Reqs[0].Table = 8*sec, cmp.Or(a.Reqs[0].Table, queueTables+i)
				if (!holder || t.lock(sec, queueTables+15, X, zone())) && t.do(a).Err == "" {
					t.hold(hold)
				}
				t.end()
			}
		}
		if !me.HTTP {
			workers(3, func(r *rand.Rand) {
				hold := 5*ms + r.Int64N(10*ms)
				if q.kind == "one-key" {
					hold = 0
					sleep(2 * ms)
				}
				run(r, "stream", q.stream(r), r.IntN(4) > 0, hold)
			})
		}
		if me.Proc == i%me.Procs {
			workers(1, func(r *rand.Rand) { sleep(300 * ms); run(r, "patient:"+q.kind, q.victim(r), r.IntN(2) == 0, 0) })
		}
	}
}

// wide makes fifty LockAlls of a thousand parts at once, on keys that nobody else wants.
func wide(r *rand.Rand) {
	var all sync.WaitGroup
	for range 50 {
		all.Go(func() {
			if t := begin(Start{Kind: "wide"}, 0, nil); t != nil {
				a, z := Ask{Op: "all", Patience: 20 * sec}, zone()
				for i := range 1000 {
					a.Reqs = append(a.Reqs, Req{Table: wideTables + i, Mode: X, Keys: []int64{z}})
				}
				t.do(a)
				t.end()
			}
		})
	}
	all.Wait()
	sleep(2 * sec)
}

// flood is not recorded: it locks keys of its own as fast as it can.
func flood(r *rand.Rand) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	t, z := clients[1].Begin(), zone()
	if _, err := t.Lock(ctx, goTable(wideTables+16*r.IntN(2)), rowlock.Exclusive, rowlock.Int(z), rowlock.Int(z+1), rowlock.Int(z+2)); err != nil {
		sleep(10 * ms)
	}
	t.Release(ctx)
}

// hog is not recorded: it fills lock memory with shared keys of its own.
func hog(r *rand.Rand) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	t, z, table := clients[1].Begin(), zone(), goTable(wideTables+r.IntN(3))
	for i := int64(0); i < 9000; i += 100 {
		var keys []rowlock.Key
		for k := range int64(100) {
			keys = append(keys, rowlock.Bytes(append(intBytes(z+i+k), make([]byte, 100)...)))
		}
		if _, err := t.Lock(ctx, table, rowlock.Shared, keys...); err != nil {
			break
		}
		sleep(5 * ms)
	}
	for end := now() + r.Int64N(4*sec); now() < end && running(); {
		sleep(50 * ms)
	}
	t.Release(context.Background())
}

// jam is one of too many transactions that lock hot keys in any order.
func jam(r *rand.Rand) {
	zipf := rand.NewZipf(r, 1.1, 5, 2000)
	tables := []int{dayTables + 14, dayTables + 14, dayTables + 15, daySharded}
	t := begin(Start{Kind: "jam", MayYield: r.IntN(2) == 0}, r.IntN(2), nil)
	f := fuzzer{r: r, t: t, tables: tables, key: func(int) int64 { return int64(zipf.Uint64()) }, narrow: true}
	for n := 1 + r.IntN(5); n > 0 && !t.over.Load(); n-- {
		f.step(50*ms, 8*sec, 8*sec, 0)
	}
	t.validate()
	t.end()
	sleep(r.Int64N(50 * ms))
}

// churn dials a client for a transaction or two, and closes it, often with locks held or awaited.
func churn(r *rand.Rand) {
	sleep(50 * ms)
	c, err := dial(pick(r, me.Seeds...), pick(r, me.Seeds...))
	if err != nil {
		return
	}
	t := (&txn{Start: Start{Kind: "churn", Lease: me.Lease}, began: now()}).adopt(c.Begin())
	defer open.Delete(t)
	done := make(chan int)
	go func() {
		defer close(done)
		for i := 0; i < 4 && t.lock(0, ringTables+r.IntN(12), X, -2); i++ {
		}
	}()
	sleep(rand.N(30 * ms))
	release := t.ask(Ask{Op: "release"})
	c.Close()
	t.answer(release, Result{Err: "lost", Msg: "released by Run"})
	note(61, t.b.(*goTxn).t.Err() == nil, "Err of %s was nil after Close", t.ID)
	<-done
}

// twins has a transaction name keys twice, in one mode, among readers of those keys and their neighbours. It waits for the shard to move, and lets go.
// Writers then try the keys that the other readers still hold.
func twins(r *rand.Rand) {
	z, table, n := zone(), pick(r, twinTables, twinTables+1, twinTables+2, twinTables+3, freeSharded), pick[int64](r, 10, 100, 300, 500)
	keys := func(lo, hi, step int64) []int64 { return Req{Lo: z + lo, Hi: z + min(hi, n-1), Step: step}.list() }
	var leaving, staying []*txn
	read := func(among *[]*txn, lo, step int64) {
		for width := pick[int64](r, 50, 100, 500); lo < n; lo += width {
			if t := begin(Start{Kind: "reader"}, r.IntN(2), nil); t != nil {
				t.lock(5*sec, table, pick(r, S, KS), keys(lo, lo+width-1, step)...)
				*among = append(*among, t)
			}
		}
	}
	t := begin(Start{Kind: "twin"}, 0, nil)
	if t == nil {
		return
	}
	mode := pick(r, S, S, KS, NKU, X)
	if mode < NKU {
		read(&leaving, 0, 1)
	} else if r.IntN(2) == 0 && table < sharded {
		t.lockRange(5*sec, table, X, z+1000, z+1001)
	}
	step, sp := pick[int64](r, 2, 4, 10), t.savepoint()
	first, second := Req{Table: table, Mode: mode, Keys: keys(0, n, step)}, Req{Table: table, Mode: mode, Keys: keys(r.Int64N(2)*step, n+1, step)}
	if second.Keys == nil {
		second = first
	}
	if r.IntN(4) > 0 {
		t.do(Ask{Op: "all", Reqs: []Req{first, second, first}[:pick(r, 2, 2, 3)], Patience: 5 * sec})
	} else { // two calls at once, of which one spans shards
		var calls sync.WaitGroup
		calls.Go(func() {
			t.do(Ask{Op: "all", Reqs: []Req{first, {Table: pulseTables + int(z>>16%16), Mode: X, Keys: []int64{z}}}, Patience: 5 * sec})
		})
		t.do(Ask{Op: "lock", Reqs: []Req{second}, Patience: 5 * sec})
		calls.Wait()
	}
	epoch := func(t *txn) int64 { // a fence jumps when its shard has moved
		if res := t.do(Ask{Op: "lock", Reqs: []Req{{Table: table, Mode: KS, Keys: []int64{z + 2000}}}, Patience: 5 * sec}); res.Err == "" {
			return res.Grants[0].Fence >> 43
		}
		return -1
	}
	was := epoch(t)
	read(&staying, 1, 2)
	for end, is := now()+r.Int64N(4*sec), was; is == was && now() < end && running(); sleep(50 * ms) {
		if p := begin(Start{Kind: "probe"}, 1, nil); p != nil {
			is = epoch(p)
			p.end()
		}
	}
	probe := func() {
		if p := begin(Start{Kind: "probe"}, 1, nil); p != nil {
			for i := 0; i < 8 && !p.over.Load(); i++ {
				p.do(Ask{Op: "try", Reqs: []Req{{Table: table, Mode: X, Keys: []int64{z + r.Int64N(n)}}}, Patience: 5 * sec})
			}
			if !p.over.Load() {
				p.do(Ask{Op: "avail", N: int(n), Reqs: []Req{{Table: table, Mode: X, Keys: keys(0, n, 1)}}, Patience: 5 * sec})
			}
			p.end()
		}
	}
	finish := func(all ...*txn) {
		for _, t := range all {
			t.validate()
			t.end()
		}
	}
	early := r.IntN(len(leaving) + 1)
	finish(leaving[:early]...)
	if p := r.IntN(4); p == 0 && !t.over.Load() {
		t.do(Ask{Op: "unlock", N: sp, Reqs: []Req{{Table: table, Keys: second.Keys[r.IntN(len(second.Keys)):]}}, Patience: 5 * sec})
		probe()
	} else if p == 1 && !t.over.Load() {
		t.do(Ask{Op: "rollback", N: sp, Patience: 5 * sec})
		probe()
	}
	finish(append(leaving[early:], t)...)
	probe()
	finish(staying...)
	probe()
}

// crowd keeps 600 transactions open in one shard, of which the oldest 200 wait for the youngest.
func crowd(r *rand.Rand) {
	z, table := zone(), crowdTables+me.Proc
	var all []*txn
	for i := int64(0); i < 600 && running(); i++ {
		all = append(all, begin(Start{Kind: "crowd"}, 0, nil))
		all[i].lock(5*sec, table, X, z+i)
	}
	var done sync.WaitGroup
	end := now() + sec + r.Int64N(3*sec)
	for i, t := range all {
		done.Go(func() {
			if i < len(all)/3 && !t.over.Load() {
				t.lock(20*sec, table, X, z+int64(len(all)-1-i))
			}
			sleep(end - now())
			t.validate()
			t.end()
		})
	}
	done.Wait()
}

const pulsePatience = 4 * sec

// pulse takes a key that nobody else wants, which must work however slow the route is.
func pulse(r *rand.Rand) {
	if t := begin(Start{Kind: "pulse"}, r.IntN(2), nil); t != nil {
		if t.lock(pulsePatience, pulseTables+r.IntN(16), X, zone()) {
			t.validate()
		}
		t.end()
	}
}

// actTwoRoads is the clients' side of twoRoads. c0 and c2 make first calls through the balancer, and c1 then asks for the same keys.
func actTwoRoads(*rand.Rand) {
	at := shared.scene.at.Load()
	if sleep(20 * ms); at < now() {
		return
	}
	c, table := clients[0], pulseTables+int(shared.scene.shard.Load())
	if me.Proc != 1 {
		var err error
		n := shared.scene.node.Load()
		if c, err = dial(me.Seeds[n], me.Nodes[n]+":7400"); err != nil {
			return
		}
		defer c.Close()
	}
	var all sync.WaitGroup
	for i := range int64(20) {
		due := at + 20*ms + i*5*ms
		if me.Proc == 1 {
			due = at + 900*ms
		} else if int(i%2) != me.Proc/2 {
			continue
		}
		all.Go(func() {
			sleep(due - now())
			t := (&txn{Start: Start{Kind: "roads", Lease: me.Lease}, began: now()}).adopt(c.Begin(rowlock.WithYield(false)))
			if t.lock(10*sec, table, X, -at-i) {
				t.hold(max(at+4500*ms-now(), 100*ms))
			}
			t.end()
		})
	}
	all.Wait()
}
