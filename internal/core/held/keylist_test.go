package held

import (
	"math/rand/v2"
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
)

func TestAListFindsAllItsCommonKeysWhateverTheSizes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(span int64) (keys []keyspace.Key) {
		lengths := [][]int{{8}, {7, 8, 9}, {9}}[random.IntN(3)]
		for range 1 + random.IntN(1<<random.IntN(8)) {
			keys = append(keys, keyspace.Bytes(append(keyspace.Int(random.Int64N(span)).Append(nil), 0)[:lengths[random.IntN(len(lengths))]]))
		}
		keyspace.Sort(keys)
		return slices.Compact(keys)
	}
	for range 5000 {
		span := int64(2) << random.IntN(14)
		own, keys := draw(span), draw(span)
		var l keyList
		var want []int
		for i, k := range keys {
			if slices.Contains(own, k) {
				want = append(want, i)
			}
		}
		if l.set(own); !slices.Equal(slices.Collect(l.common(keys)), want) {
			t.Fatalf("of %v, %v has those at %v", keys, own, want)
		}
	}
}
