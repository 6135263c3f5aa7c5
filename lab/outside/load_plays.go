//go:build linux

package main

import (
	"cmp"
	"math/rand/v2"
	"sync"
)

// This file has the plays: scripts for several transactions, with one right outcome.

// plays puts on a play every 100 ms. All processes draw the same cast, and each acts its own parts.
func plays() {
	for n := (now()-me.Epoch)/(100*ms) + 1; running(); n++ {
		due := me.Epoch + n*100*ms
		if sleep(due - now()); now()-due > 300*ms {
			continue
		}
		r := rand.New(rand.NewPCG(me.Seed, uint64(n)))
		p := &play{n: n, z: 1<<60 + n<<16, size: 2 + r.IntN(7), tables: r.Perm(16), weights: r.Perm(8), byPriority: r.IntN(2) == 0, small: zoneTables + 1 + r.IntN(2)}
		p.kind = pick(r, "ring", "ring", "ring", "ring-range", "ring-gap", "ring-coarsen", "ring-upgrade", "ring-sharded", "ring-all", "chain", "self", "order", "yield", "aside")
		p.size = cmp.Or(map[string]int{"ring-upgrade": 2, "self": 2, "order": 3, "yield": 3, "aside": 3}[p.kind], p.size)
		for i := range p.size {
			if proc, delay := r.IntN(me.Procs), r.Int64N(100*ms); proc == me.Proc {
				working.Go(func() { p.act(i, delay) })
			}
		}
	}
}

type play struct {
	n, z            int64
	kind            string
	size, small     int
	tables, weights []int
	byPriority      bool
}

// meet waits until the whole cast has come this far, for the stage-th time.
func (p *play) meet(t *txn, stage int) bool {
	count := &shared.plays[p.n%4096]
	count.Add(1)
	for end := now() + 700*ms; count.Load() < int32(stage*p.size); sleep(2 * ms) {
		if now() > end {
			return false
		}
	}
	return !t.over.Load()
}

func (p *play) act(i int, delay int64) {
	s := Start{Kind: p.kind, Group: p.n, Members: p.size, MayYield: p.kind == "yield" && i == 1}
	if p.byPriority && !s.MayYield {
		s.Priority = p.weights[i] - 4
	}
	t := begin(s, i, nil)
	if t == nil {
		return
	}
	defer func() {
		if t.over.Load() && p.n%5 == 0 { // a victim that is slow to let go
			sleep(2100 * ms)
		}
		t.end()
	}()
	const wait = 12 * sec
	j := (i + 1) % p.size
	table := func(i int) int {
		switch {
		case p.kind == "ring-sharded":
			return freeSharded
		case p.kind == "ring-gap" && i == 0, p.kind == "ring-coarsen" && i == 1:
			return p.small
		}
		return ringTables + p.tables[i]
	}
	key := func(i int) int64 { return p.z + int64(i)*100 + 5 }
	around := func(i int) []int64 { return []int64{key(i) - 4, key(i) - 2, key(i) + 1, key(i) + 2, key(i) + 4} } // more than the small budget
	var ok bool
	switch {
	case p.kind == "ring-upgrade" || p.kind == "self":
		ok = t.lock(sec, table(0), S, key(0))
	case p.kind == "order": // 0 shares key 0, and 2 has key 2
		ok = i == 1 || t.lock(sec, table(i), map[int]int{0: S, 2: X}[i], key(i))
	case p.kind == "aside":
		ok = i != 0 || t.lockRange(sec, table(0), pick(newRand(), X, NKU), key(0), key(0)+9)
	case p.kind == "ring-range":
		ok = t.lockRange(sec, table(i), X, key(i)-3, key(i)+3)
	case p.kind == "ring-gap" && i == 0:
		ok = t.lock(sec, table(0), X, around(0)...)
	default:
		keys := []int64{key(i)}
		for k := range int64(p.weights[i] * 3) {
			if table(i) != p.small {
				keys = append(keys, key(i)+10+k)
			}
		}
		ok = t.lock(sec, table(i), X, keys...)
	}
	if !ok || !p.meet(t, 1) {
		return
	}
	switch p.kind {
	case "order": // 1 queues for key 0, 2 queues behind it although it could share, and 0 waits for 2
		sleep([]int64{60 * ms, 0, 30 * ms}[i])
		t.lock(wait, table([]int{2, 0, 0}[i]), []int{X, X, S}[i], key([]int{2, 0, 0}[i]))
		return
	case "yield": // 0 idles, 1 waits for it, and 2 for 1
		if i == 0 {
			t.hold(2500 * ms)
		} else if t.hold(delay) {
			t.lock(wait, table(i-1), X, key(i-1))
		}
		return
	case "aside": // 0 idles with a range, 1 waits for a key in it and one outside, and 2 wants only the latter
		if i == 0 {
			t.hold(1500 * ms)
		} else if i == 1 {
			t.lock(wait, table(0), X, key(0)+1, key(0)+10)
		} else if t.hold(delay) {
			t.lock(wait, table(0), X, key(0)+10)
		}
		return
	}
	switch t.hold(delay); {
	case (p.kind == "chain" || p.kind == "self") && i == 0:
		t.hold(400 * ms)
	case p.kind == "self":
		var calls sync.WaitGroup
		calls.Go(func() { t.lock(wait, table(0), X, key(0)) })
		calls.Go(func() { t.lock(wait, table(0), NKU, key(0), key(0)+1) })
		calls.Go(func() { t.lockRange(wait, table(0), X, key(0)-1, key(0)+1) })
		calls.Wait()
	case p.kind == "ring-upgrade":
		t.lock(wait, table(0), X, key(0))
	case p.kind == "ring-coarsen" && i == 0:
		t.lock(wait, table(1), X, around(1)...)
	case p.kind == "ring-all":
		t.do(Ask{Op: "all", Patience: wait, Reqs: []Req{{Table: table(j), Mode: X, Keys: []int64{key(j)}}, {Table: freeSharded, Mode: X, Keys: []int64{key(i) + 50, key(i) + 51}},
			{Table: ringTables + p.tables[8+i], Mode: S, Keys: []int64{p.z}}}})
	default:
		if me.Wrong && p.n%20 == 0 { // wait as if nobody looked for the cycle
			call := t.ask(Ask{Op: "lock", Reqs: []Req{{Table: table(j), Mode: X, Keys: []int64{key(j)}}}})
			t.hold(2500 * ms)
			t.answer(call, Result{Err: "timeout"})
			return
		}
		t.lock(wait, table(j), pick(newRand(), X, NKU, S, INC), key(j))
	}
}
