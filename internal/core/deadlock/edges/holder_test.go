package edges

import (
	"math/rand/v2"
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
)

func TestManyKeysBlockTheClaimsThatEachWouldAlone(t *testing.T) {
	var keys []keyspace.Key
	for i := range int64(5000) {
		keys = append(keys, keyspace.Int(2*i))
	}
	random := rand.New(rand.NewPCG(1, 0))
	for _, claims := range []uint64{20, 200, 2000} {
		var r Reporter
		x := index{points: map[uint64]int{}}
		for number := range claims {
			lo := random.Int64N(10_100) - 50
			span := keyspace.Range{Lo: keyspace.Int(lo), Hi: keyspace.Int(lo + random.Int64N(2)*random.Int64N(100))}
			x.insert(&claim{piece: piece{span: span, mode: keyspace.Shared}, number: number})
		}
		var got, want []uint64
		r.eachBlocked(&x, keyspace.Exclusive, keys, func(c *claim) { got = append(got, c.number) })
		for one := range slices.Chunk(keys, 1) {
			r.eachBlocked(&x, keyspace.Exclusive, one, func(c *claim) { want = append(want, c.number) })
		}
		if len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("among %d claims there are %d visits, and %d for the keys one by one", claims, len(got), len(want))
		}
	}
}
