package locktable

import (
	"fmt"
	"testing"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// To work out a replacement takes a look at every key of its transaction. It also allocates, which is how these tests count it.

func accounts(step, from, to int) (keys []keyspace.Key) {
	for n := from; n < to; n += step {
		keys = append(keys, keyspace.Bytes(fmt.Appendf(nil, "accounts/%012d", n)))
	}
	return keys
}

// readAndUpdate has a transaction read the first n accounts with even numbers, and update the upper half.
func (r *rig) readAndUpdate(n int) *Branch {
	b := r.lockAs(Granted, r.request(shared, accounts(2, 0, 2*n)...))
	r.want(Granted, r.lock(b, exclusive, accounts(2, n, 2*n)...))
	return b
}

func TestAPickAtTheBudgetPlansNoReplacementForEachCandidate(t *testing.T) {
	const rows, candidates = keyspace.LeastBudget - 2, 1500
	for _, keepGaps := range []bool{false, true} {
		r, queue := newRig(t, keyspace.LeastBudget, 1<<30, withoutGates), accounts(1, 100_000, 100_000+candidates)
		r.limits.KeepGaps = keepGaps
		worker := r.readAndUpdate(rows)
		scan := asRange(r.request(shared, queue[0], queue[candidates-1]))
		r.want(Granted, r.Lock(worker, &scan, r.clock))
		r.open(Granted, accounts(2, rows+1, 2*rows)...)
		allocations := testing.AllocsPerRun(1, func() {
			pick := inManner(wire.Manner_NO_WAIT, r.request(exclusive, queue...))
			pick.Shape, pick.Limit = wire.Shape_PICK, candidates
			if res := r.Lock(worker, &pick, r.clock); res.Outcome != Granted || len(res.Picked) > 0 {
				t.Fatalf("the pick has outcome %d, and takes %d keys", res.Outcome, len(res.Picked))
			}
		})
		if allocations > 2*candidates {
			t.Errorf("keeping gaps: %v: the pick allocates %v times", keepGaps, allocations)
		}
	}
}

func TestAReplacementIsNotPlannedForEachCheckOfAnEdge(t *testing.T) {
	const rows = keyspace.LeastBudget
	for name, c := range map[string]struct {
		manner   wire.Manner
		keepGaps bool
	}{
		"a wait":       {wire.Manner_WAIT, false},
		"a shadow":     {wire.Manner_SHADOW, false},
		"keeping gaps": {wire.Manner_WAIT, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, rows, 1<<30, withoutGates)
			r.limits.KeepGaps = c.keepGaps
			job := r.readAndUpdate(rows)
			var last *Branch
			for _, gap := range accounts(2, rows+1, rows+3990) {
				last = r.open(Granted, gap)
			}
			req := inManner(c.manner, asHolder(r.request(exclusive, accounts(1, 2*rows, 2*rows+1)...)))
			res := r.Lock(job, &req, r.clock)
			r.want(Waiting, res)
			stopped := 0
			count := func(*held.Claim, held.Lock) bool { stopped++; return false }
			allocations := testing.AllocsPerRun(9, func() { res.Wait.StoppedBy(last.Held.Holding(1), count) })
			if allocations > 0 || stopped != 10 {
				t.Errorf("%d of 10 checks find the edge, and each allocates %v times", stopped, allocations)
			}
		})
	}
}

func TestAReplacementIsNotPlannedForEachHolderThatLeavesItsWay(t *testing.T) {
	const rows, holders = keyspace.LeastBudget, 40
	for _, keepGaps := range []bool{false, true} {
		r := newRig(t, rows, 1<<30, withoutGates)
		r.limits.KeepGaps = keepGaps
		job, wanted := r.readAndUpdate(rows), accounts(2, 2*rows, 2*(rows+holders))
		var inTheWay []*Branch
		for _, key := range wanted {
			inTheWay = append(inTheWay, r.open(Granted, key))
		}
		r.sleep(wire.LongAfter)
		req := asHolder(r.request(exclusive, wanted...))
		res := r.Lock(job, &req, r.clock)
		r.want(Waiting, res)
		plans := 0
		for range inTheWay {
			r.plan.Need = nil
			r.finish(res.Wait.cause.branch)
			if r.drain(); r.plan.Need != nil {
				plans++
			}
		}
		if plans != 1 || !job.coarsened {
			t.Errorf("keeping gaps: %v: it was planned %d times, and granted: %v", keepGaps, plans, job.coarsened)
		}
	}
}
