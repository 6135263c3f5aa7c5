package locktable

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"rowlock/internal/core/keyspace"
)

// The model's worlds are too small to split a segment or an inner node. Here the
// indexes grow to 60,000 keys and shrink again, and are compared with a map.
func TestLargeIndexesFindEveryKey(t *testing.T) {
	for name, key := range map[string]func(int64) keyspace.Key{"words": keyspace.Int, "long": longKey} {
		t.Run(name, func(t *testing.T) {
			const space = 200_000
			r := newRig(t, 10_000, 1<<30)
			var readers [space]int
			held := map[*Txn][]int64{}
			var txns []*Txn
			for step := 0; step < 3000 || len(txns) > 0; step++ {
				if step < 3000 && (len(txns) == 0 || step%4 > 0) {
					txn, from := r.Begin(), r.rand.Int64N(space-10_000)
					var keys []keyspace.Key
					for i, stride := int64(0), 1+r.rand.Int64N(100); i < int64(step%80); i++ {
						keys, held[txn] = append(keys, key(from+i*stride)), append(held[txn], from+i*stride)
						readers[from+i*stride]++
					}
					r.want(Granted, r.lock(txn, keyspace.Shared, keys...))
					txns = append(txns, txn)
				} else {
					i := r.rand.IntN(len(txns))
					for _, k := range held[txns[i]] {
						readers[k]--
					}
					delete(held, txns[i])
					r.Release(txns[i])
					txns = slices.Delete(txns, i, i+1)
				}
				lo := r.rand.Int64N(space - 10)
				hi, probe := lo, Request{Table: 1, Mode: keyspace.Exclusive, NoWait: true, Keys: []keyspace.Key{key(lo)}}
				if step > 2000 && step%2 == 0 { // ranges come late, and move keys from the hash table to the tree
					hi = lo + 4
					probe.Keys, probe.IsRange, probe.Range = nil, true, keyspace.Range{Lo: key(lo), Hi: key(hi)}
				}
				want, txn := Granted, r.Begin()
				if slices.Max(readers[lo:hi+1]) > 0 {
					want = Conflict
				}
				r.want(want, r.Lock(txn, &probe))
				r.Release(txn)
				r.Work()
				if step%100 == 0 {
					r.drain()
				}
			}
			r.drain()
			if r.memory.Used() != 0 {
				t.Fatalf("%d bytes are left", r.memory.Used())
			}
		})
	}
}

func TestABrokenIndexPanicsAndTakesNobodysEntry(t *testing.T) {
	for name, breakIt := range map[string]func(r *rig, key, run, span *claim){
		"a key is removed twice":   func(_ *rig, key, _, _ *claim) { key.index.removeKey(key, 0); key.index.removeKey(key, 0) },
		"a key is added twice":     func(r *rig, key, _, _ *claim) { r.copyKeys(key, keysEvery(1, 1, 1), 0) },
		"a claim lacks the key":    func(r *rig, key, _, _ *claim) { r.thin(key, keysEvery(1, 3, 3)) },
		"a run lacks the key":      func(r *rig, _, run, _ *claim) { r.thin(run, keysEvery(1, 100, 101)) },
		"a range is removed twice": func(_ *rig, _, _, span *claim) { span.index.ranges.remove(span).remove(span) },
		"a slot is another's":      func(_ *rig, key, run, _ *claim) { key.holding.claims.remove(&run.slot) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1000, 1<<30)
			r.limits.KeepGaps = true // so that the keys are in the tree
			txns := []*Txn{r.Begin(), r.Begin(), r.Begin()}
			r.want(Granted, r.lock(txns[0], keyspace.Shared, keysEvery(1, 1, 2)...))
			r.want(Granted, r.lock(txns[1], keyspace.Shared, keysEvery(2, 100, 400)...))
			r.want(Granted, r.lockRange(txns[2], keyspace.Shared, 500, 600))
			claimOf := func(i int) *claim { return txns[i].find(1).claims[0].value }
			defer func() {
				if p := recover(); !strings.HasPrefix(fmt.Sprint(p), brokenIndex) {
					t.Errorf("the panic was %v", p)
				}
			}()
			breakIt(r, claimOf(0), claimOf(1), claimOf(2))
		})
	}
}
