//go:build linux

package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// This file has the random calls.

// A fuzzer makes random calls of every kind on a few tables with small budgets.
type fuzzer struct {
	r          *rand.Rand
	t          *txn
	tables     []int
	key        func(table int) int64
	whole      bool // it may lock whole tables
	narrow     bool // its ranges are short
	savepoints []int
	asked      []Req
}

func (f *fuzzer) req() Req {
	q := Req{Table: pick(f.r, f.tables...), Mode: pick(f.r, X, X, X, NKU, NKU, S, INC, KS)}
	for range 1 + f.r.IntN(1+f.r.IntN(6)) {
		q.Keys = append(q.Keys, f.key(q.Table))
	}
	f.asked = append(f.asked, q)
	return q
}

func (f *fuzzer) lockAsk(waits ...int64) Ask {
	r, a := f.r, Ask{Op: "lock", Reqs: []Req{f.req()}, Patience: pick(f.r, waits...)}
	switch p, q := r.IntN(100), &a.Reqs[0]; {
	case p < 15:
		a.Op, a.Patience = "try", 5*sec
	case p < 30:
		a.Op, a.N, a.Patience = "avail", 1+r.IntN(5), 5*sec
		q.Keys = append(slices.Clone(q.Keys), f.key(q.Table), f.key(q.Table))
	case p < 55:
		for a.Op = "all"; len(a.Reqs) < 2 || r.IntN(3) == 0; {
			a.Reqs = append(a.Reqs, f.req())
		}
		if again := pick(r, a.Reqs...); r.IntN(3) == 0 { // the same keys twice, in the same mode
			again.Keys = again.Keys[r.IntN(len(again.Keys)):]
			a.Reqs = append(a.Reqs, again)
		}
	case p < 62:
		lo, hi := q.Keys[0], f.key(q.Table)
		if f.narrow {
			hi = lo + r.Int64N(4)
		}
		a.Op, q.Lo, q.Hi, q.Keys = "range", min(lo, hi), max(lo, hi), nil
		if !me.HTTP && r.IntN(4) == 0 {
			a.Op, a.Patience = "try", 5*sec
		}
	case p == 62 && f.whole && r.IntN(4) == 0:
		a.Op, q.Keys = "table", nil
		q.Lo, q.Hi = wholeRange(q.Table)
	}
	return a
}

func (f *fuzzer) step(waits ...int64) {
	r, t := f.r, f.t
	switch p := r.IntN(100); {
	case p < 14:
		if sp := t.savepoint(); !t.over.Load() {
			f.savepoints = append(f.savepoints, sp)
		}
	case p < 24 && f.savepoints != nil:
		f.savepoints = f.savepoints[:1+r.IntN(len(f.savepoints))]
		t.do(Ask{Op: "rollback", N: f.savepoints[len(f.savepoints)-1], Patience: 5 * sec})
	case p < 34 && f.savepoints != nil && f.asked != nil:
		q := pick(r, f.asked...)
		t.do(Ask{Op: "unlock", N: pick(r, f.savepoints...), Reqs: []Req{{Table: q.Table, Keys: q.Keys[:1+r.IntN(len(q.Keys))]}}, Patience: 5 * sec})
	case p < 37: // a rollback that overtakes a call
		sp, a, done := t.savepoint(), f.lockAsk(waits...), make(chan Result)
		if t.over.Load() {
			return
		}
		go func() { done <- t.do(a) }()
		sleep(r.Int64N(2 * ms))
		t.do(Ask{Op: "rollback", N: sp, Patience: 5 * sec})
		<-done
	case p < 41:
		var calls sync.WaitGroup
		for range 2 + r.IntN(2) {
			a := f.lockAsk(waits...)
			calls.Go(func() { t.do(a) })
		}
		calls.Wait()
	default:
		a := f.lockAsk(waits...)
		a.ByLockTimeout = !me.HTTP && a.Patience != 0 && r.IntN(4) == 0
		t.do(a)
	}
}

// fuzzShared meets the other processes on about a hundred keys.
func fuzzShared(r *rand.Rand) {
	t := begin(Start{Kind: "fuzz", MayYield: r.IntN(3) == 0, Priority: pick(r, 0, 0, 0, 0, 1, -1)}, r.IntN(2), nil)
	if t == nil {
		return
	}
	f, centre := fuzzer{r: r, t: t, whole: true}, r.IntN(len(allOddKeys))
	for range 1 + r.IntN(3) {
		if f.tables = append(f.tables, fuzzTables+r.IntN(8)); r.IntN(8) == 0 {
			f.tables = append(f.tables, fuzzSharded)
		} else if r.IntN(5) == 0 {
			f.tables[0] = swingTables + r.IntN(2)
		}
	}
	f.key = func(table int) int64 {
		if !byteTable(table) && r.IntN(300) == 0 {
			return pick[int64](r, math.MinInt64+1, math.MaxInt64-1, -1)
		}
		return int64(min(max(centre+r.IntN(25)-12, 0), len(allOddKeys)-1))
	}
	for n := 1 + r.IntN(10); n > 0 && !t.over.Load(); n-- {
		f.step(1+r.Int64N(3*ms), 20*ms, 300*ms, 8*sec, 8*sec, 0)
	}
	if t.hold(r.Int64N(3 * ms)); r.IntN(2) == 0 || t.over.Load() {
		t.validate()
	}
	t.end()
	sleep(r.Int64N(20 * ms))
}

// fuzzZone has keys to itself, and a blocker that it knows of. After its steps another client tries those keys.
func fuzzZone(r *rand.Rand) {
	z, width := zone(), int64(20)
	tables := []int{zoneTables + r.IntN(8), pick(r, zoneTables+r.IntN(8), zoneSharded)}
	if r.IntN(2) == 0 {
		z += r.Int64N(int64(len(oddKeys)) - width)
	}
	key := func(int) int64 { return z + r.Int64N(width) }
	probe := func() {
		p := begin(Start{Kind: "probe"}, 1, nil)
		if p == nil {
			return
		}
		table := pick(r, tables...)
		q := Req{Table: table, Mode: pick(r, X, X, NKU, S, INC, KS)}
		for _, i := range r.Perm(int(width)) {
			q.Keys = append(q.Keys, z+int64(i))
		}
		if r.IntN(2) == 0 {
			q.Keys = q.Keys[:min(settingOf(table).budget, 1+r.IntN(2))]
			p.do(Ask{Op: "try", Reqs: []Req{q}, Patience: 5 * sec})
		} else {
			p.do(Ask{Op: "avail", N: settingOf(table).budget, Reqs: []Req{q}, Patience: 5 * sec})
		}
		p.end()
	}
	if b := begin(Start{Kind: "blocker"}, r.IntN(2), nil); b != nil {
		if r.IntN(3) > 0 {
			b.lock(5*sec, pick(r, tables...), r.IntN(5), key(0))
		}
		defer b.end()
	}
	t := begin(Start{Kind: "zone"}, 0, nil)
	if t == nil {
		return
	}
	f := fuzzer{r: r, t: t, tables: tables, key: key}
	for n := 1 + r.IntN(14); n > 0 && !t.over.Load(); n-- {
		f.step(1+r.Int64N(ms), 3*ms, 10*ms, 20*ms)
		probe()
		sleep(2 * ms)
	}
	t.validate()
	t.end()
	probe()
}
