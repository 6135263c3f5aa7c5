//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
)

// This file has the load and the checks of settlements under an adaptive budget. They have too many keys for a claim each.
// Instead another client keeps sweeping over all their keys and gaps, a batch at a time.

const (
	scatterBatch   = 2000
	adaptiveBudget = 16_000_000
)

// scatter locks up to 200,000 keys, keeps them through some faults, and may give some back before it ends.
func scatter(r *rand.Rand) {
	t := begin(Start{Kind: "scatter"}, 0, nil)
	first := Req{Table: pick(r, adaptiveTables+r.IntN(4), adaptiveSharded), Mode: pick(r, X, NKU), Lo: zone() << 8, Step: pick[int64](r, 1, 3, 7, 61)}
	var batches []Req
	sweep := func(op string, q Req) {
		if q.Mode = pick(r, X, NKU, S, INC); op == "try" { // one range over the batch
			q.Step = 0
		}
		p := begin(Start{Kind: "sweep", Of: t.ID}, 1, nil)
		p.do(Ask{Op: op, N: scatterBatch, Reqs: []Req{q}, Patience: 5 * sec})
		p.end()
		sleep(20*ms + me.Rest)
	}
	next := 0
	watch := func(d int64) {
		for end := now() + d; now() < end && running(); next++ {
			q := batches[next%len(batches)]
			if sweep("avail", q); r.IntN(8) == 0 {
				sweep("try", q)
			} else if q.Step > 1 && r.IntN(8) == 0 {
				q.Lo, q.Hi = q.Lo+1, q.Hi+1
				sweep("avail", q)
			}
		}
	}
	savepoint, size := 0, 8+r.IntN(pick(r, 20, 93))
	pace, cheats := pick(r, 20*ms, 600*ms), cheat(2) // a slow one meets faults while it grows
	if cheats {
		size = 8
	}
	for i := range size {
		if i == size/2+3 {
			savepoint = t.savepoint()
		}
		q := first
		q.Lo += int64(i) * scatterBatch * q.Step
		q.Hi = q.Lo + (scatterBatch-1)*q.Step
		if !running() || t.do(Ask{Op: "lock", Reqs: []Req{q}, Patience: 20 * sec}).Err != "" {
			break
		}
		if batches = append(batches, q); i%4 == 0 {
			watch(r.Int64N(pace))
		}
	}
	if len(batches) == size {
		if cheats {
			t.b.do(t, 0, Ask{Op: "release"})
			t.deaf = true
		}
		if watch(r.Int64N(4 * sec)); r.IntN(3) == 0 {
			t.do(Ask{Op: "rollback", N: savepoint, Patience: 10 * sec})
		} else if r.IntN(2) == 0 {
			t.do(Ask{Op: "unlock", N: savepoint, Reqs: batches[size-1:], Patience: 10 * sec})
		}
		watch(r.Int64N(4 * sec))
	}
	t.validate()
	if t.end(); batches != nil {
		watch(300 * ms)
	}
}

func (t *Txn) isScattered() bool { return t.Kind == "scatter" || t.Kind == "sweep" }

func checkScattered() {
	sweeps := map[string][]*Txn{}
	for _, t := range txns {
		if t.Kind == "sweep" && len(t.calls) > 0 {
			sweeps[t.Of] = append(sweeps[t.Of], t)
		}
	}
	for _, t := range txns {
		if t.Kind != "scatter" {
			continue
		}
		checkAdaptiveGrants(t)
		left := map[int64]bool{} // the batches in which an earlier sweep may have left locks
		for _, p := range sweeps[t.ID] {
			c := p.calls[0]
			b := t.calls[slices.IndexFunc(t.calls, func(b *Call) bool { return b.locks() && b.Reqs[0].Hi >= c.Reqs[0].Lo })]
			if c.Err == "" || c.Err == "conflict" {
				checkSweep(c, b, left[b.Reqs[0].Lo])
			}
			left[b.Reqs[0].Lo] = left[b.Reqs[0].Lo] || p.release == nil || p.release.Err != ""
		}
	}
}

// checkAdaptiveGrants judges rule 6.4: scattered keys stay exact while there is memory, and a run of integers is coarsened as under a budget of 10,000.
func checkAdaptiveGrants(t *Txn) {
	exact := 0
	var ranges []Span
	for _, c := range t.calls {
		if !c.locks() || rec.Scenario == "memory" {
			continue
		}
		verdict.judge(28, c.Err == "limit", "a settlement was refused under an adaptive budget", c, t)
		if c.Err != "" {
			return
		}
		q, g := c.Reqs[0], c.Grants[0]
		isRun := q.Step == 1 && q.Table < sharded
		if exact += scatterBatch; isRun && exact > 10000 {
			exact, ranges = 0, []Span{{t.calls[0].Reqs[0].Lo, q.Hi, q.Mode}}
		}
		want := exact + 2*len(ranges)
		verdict.judge(164, !slices.Equal(g.Ranges, ranges) || g.Entries != want, "other entries than the rule gives", "want ", want, " and ", ranges, " in ", c, t)
		verdict.judge(164, !isRun && g.Budget != adaptiveBudget, "another budget", g.Budget, " in ", c, t)
	}
}

// checkSweep judges a sweep over the keys of the settlement's call b, or over the gaps between them.
func checkSweep(c, b *Call, othersLeft bool) {
	t, held, gone, why, mayBeRange := b.t, int64(0), never, 0, false
	for _, v := range t.vouches {
		held = max(held, v.until)
	}
	for _, o := range t.calls {
		if o.locks() && o.T0 < c.T1 {
			mayBeRange = mayBeRange || o.Err != "" && rec.Scenario == "memory" || o.Err == "" && o.Grants[0].Ranges != nil
		}
		if o.Op == "validate" && o.Err == "" {
			held = max(held, o.T0)
		}
	}
	for _, o := range slices.Backward(t.calls) {
		undoes := o.Op == "rollback" && o.N < b.n || o.Op == "unlock" && o.Reqs[0].Lo == b.Reqs[0].Lo
		if undoes || o.Op == "release" {
			held = min(held, o.T0)
		}
		if o.Err == "" && o.Op == "release" {
			gone, why = o.T1, 45
		} else if o.Err == "" && undoes && !mayBeRange {
			gone, why = o.T1, 34
		}
	}
	gotAny := c.Err == "" && (c.Op == "try" || len(c.Taken) > 0)
	gotAll := c.Err == "" && (c.Op == "try" || len(c.Taken) == scatterBatch)
	isGap := c.Reqs[0].Lo != b.Reqs[0].Lo
	isCut := c.Err == "" && c.Grants[0].Truncated && rec.Scenario == "memory"
	evidence := []any{"it took ", len(c.Taken), " keys in ", c, "\n    after ", b, during{b.T0, c.T1}, t}
	switch {
	case !isGap && c.T1 < held:
		verdict.judge(163, gotAny, "a rival got a settlement's keys", evidence...)
	case othersLeft || isCut:
	case isGap && !mayBeRange:
		verdict.judge(164, !gotAll, "the gaps between exact keys were not free", evidence...)
	case c.T0 > gone:
		verdict.judge(why, !gotAll, "a settlement's keys were not free", evidence...)
	}
	if gotAny && !isGap && b.Reqs[0].Table < sharded {
		verdict.judge(62, c.Grants[0].Fence <= b.Grants[0].Fence, "a fence did not rise after a settlement", evidence...)
	}
}
