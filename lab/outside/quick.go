//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

// This file has the settings of the cluster's lease, and the faults that are aimed at the quick one.

// quickBelow is the shortest lease that is not quick, in milliseconds.
const quickBelow = 300

// leases returns the settings that a scenario's operator sets in turn.
func (sc *scenario) leases() []int64 {
	switch {
	case *leaseMode == "quick":
		return []int64{80 * ms}
	case *leaseMode == "swing":
		return []int64{80 * ms, 80 * ms, 3 * sec, 80 * ms, 500 * ms, 80 * ms, 270 * ms}
	case sc.swingLease:
		return []int64{300 * ms, 3 * sec}
	}
	return []int64{sc.lease}
}

// flutter disturbs one node after another for about a quick lease. That is too brief to cost a shard that has no standby.
func flutter(how string) func(*world) {
	return func(w *world) {
		w.fault(Fault{Name: how + " nodes for 30 to 200 ms, again and again", Brief: 500 * ms, Keeps: 102}, func() {
			w.streams(8*sec, func(r *rand.Rand) {
				h, d := pick(r, w.nodes...), 30*ms+r.Int64N(170*ms)
				w.logf("  %s %s for %d ms", how, h.name, d/ms)
				switch others := set(w.nodes...); how {
				case "pause":
					pause(d, h)
				case "cut off": // from the nodes only, so that it goes on serving its clients
					deaf, mute := fmt.Sprintf("ip saddr %s ip daddr %s drop", others, h.ip), fmt.Sprintf("ip saddr %s ip daddr %s drop", h.ip, others)
					w.cut(d, pick(r, deaf, mute, deaf+"\n"+mute))
				}
				w.locked(func() { w.rec.Minor++ })
				sleep(500*ms + r.Int64N(sec))
			})
		})
		sleep(8 * sec) // an owner that has been late asks for no quick lease for 10 s
	}
}

// noteQuick counts the scrapes that found an owner on a quick lease, since a run in which all fell back has not tried it.
func (w *world) noteQuick(page string) {
	if strings.Contains(page, "\nrowlock_quick_lease 1") {
		w.note(159, false, "")
	}
}

// maySuspect says whether a false suspicion may have ended a transaction, which needs no fault that the checker knows of.
// A setting counts until a later one is confirmed, and for 3 s more while owners learn of that.
func (t *Txn) maySuspect(end int64) bool {
	quick := false
	for _, a := range rec.Settings {
		if a.Name == "lease" && a.Write && a.T0 < end {
			quick = a.Value < quickBelow || quick && !(a.OK && a.T1+3*sec < t.began)
		}
	}
	suspected := end // it may have heard late, but then a call of its own was out
	if i := slices.IndexFunc(t.calls, func(c *Call) bool { return c.T1 >= end }); i >= 0 {
		suspected = min(end, t.calls[i].T0)
	}
	return quick && !t.mirroredBy(suspected) && t.mayHaveLostAnOwner(end)
}

// An epoch is one of a shard, as the fences of whole tables show it. It lasted at least from firstGranted until lastAsked.
type epoch struct{ firstGranted, lastAsked int64 }

// epochs has those of each shard by their numbers.
var epochs = sync.OnceValue(func() []map[int64]epoch {
	all := make([]map[int64]epoch, shards)
	for shard := range all {
		all[shard] = map[int64]epoch{}
	}
	for _, t := range txns {
		for _, c := range t.calls {
			if c.Err == "" && c.Op == "lock" && c.Reqs[0].Table < sharded {
				of, number := all[c.Reqs[0].Table%shards], c.Grants[0].Fence>>43
				of[number] = epoch{min(cmp.Or(of[number].firstGranted, never), c.T1), max(of[number].lastAsked, c.T0)}
			}
		}
	}
	return all
})

// mayHaveLostAnOwner is false if the fences show that each shard of t kept its epoch from when t began until end. Nobody was suspected then.
func (t *Txn) mayHaveLostAnOwner(end int64) bool {
	for shard, all := range epochs() {
		isHere := func(q Req) bool { return q.Table >= sharded || q.Table%shards == shard }
		uses := slices.ContainsFunc(t.callsOfAll(), func(c *Call) bool { return slices.ContainsFunc(c.Reqs, isHere) })
		lasted := func(e epoch) bool { return e.firstGranted < t.began && e.lastAsked > end }
		if (uses || t.Attached) && !slices.ContainsFunc(slices.Collect(maps.Values(all)), lasted) {
			return true
		}
	}
	return false
}
