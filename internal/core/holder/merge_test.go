package holder

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
)

func TestAMergeListsWhatOneCallForAllItsKeysWould(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		shards, width := 1+dice.IntN(8), []int{1, 8, 900}[dice.IntN(3)]
		fill := func(c *Call, keys []keyspace.Key) {
			if err := c.SetLock(shards, keyspace.Sharded(1), keyspace.Shared, false, keys); err != nil {
				t.Fatal(err)
			}
		}
		var m merge
		var all []keyspace.Key
		c := new(Call) // used again, so the merge must have kept its own copies
		for range dice.IntN(5) {
			keys := make([]keyspace.Key, dice.IntN(100))
			for i := range keys {
				keys[i] = keyspace.Bytes(fmt.Appendf(nil, "%0*d", width, dice.IntN(200)))
			}
			fill(c, keys)
			m.add(c, keyspace.Sharded(1))
			all = append(all, keys...)
		}
		fill(c, all)
		for shard := range shards {
			if want := slices.ContainsFunc(c.parts, func(p part) bool { return p.shard == shard }); m.visits(shard) != want {
				t.Fatalf("visits(%d) should be %v", shard, want)
			}
		}
		for i, want := range c.chunks {
			if shard, keys := m.take(); shard != want.shard || !slices.Equal(keyspace.Pack(nil, keys), c.packedKeys(i)) {
				t.Fatalf("chunk %d has %d keys of shard %d, want %+v", i, len(keys), shard, want)
			}
		}
		if len(m) > 0 {
			t.Fatal("keys are left over")
		}
	}
}
