package deadlock_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/deadlock/edges"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func TestACallThatBecomesFirmIsNotCutByItsEarlierWeight(t *testing.T) {
	for step, shards := range map[wire.Order_Step]int{wire.Order_CUT_WHOLE: 1, wire.Order_CHECK: 2, wire.Order_CONFIRM: 2} {
		t.Run(fmt.Sprint("before ", step), func(t *testing.T) {
			r := newRig(t, setup{shards: shards})
			large, small, scan, nextScan := r.begin(), r.begin(), r.begin(), r.begin()
			large.weight, small.weight = 1, 2
			r.lock(large, shards-1, write(100))
			r.lock(scan, 0, span(keyspace.Shared, 1, 2))
			wanted := write(1, 50)
			wanted.Retreats, wanted.PartsWeight = wire.RetreatsForRanges, 10
			r.lock(large, 0, wanted)
			r.run(time.Millisecond)
			r.lock(small, 0, write(50))
			r.lock(small, shards-1, write(100))
			for range 10 {
				if slices.ContainsFunc(r.links[0].orders, func(o *wire.Order) bool { return o.Step == step }) {
					break
				}
				r.carry()
				r.now = r.now.Add(edges.ReportAfter)
				r.work()
			}
			passing := span(keyspace.Shared, 1, 2)
			passing.Passes = true
			r.lock(nextScan, 0, passing)
			r.release(scan)
			r.work()
			if n := r.waits(large)[0].Retreats(); n <= wire.RetreatsForRanges || len(r.links[0].orders) == 0 {
				t.Fatalf("%d retreats, with the orders %v under way", n, r.links[0].orders)
			}
			r.run(wire.Patience)
			r.wantVictims(small)
			r.finish()
		})
	}
}
