package holder

import (
	"math/rand/v2"
	"testing"
)

func TestANumberedAgreesWithAMap(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, spread := range []uint64{4, 100, 4 * mostSlots} {
		var n numbered[uint64]
		model := map[uint64]*uint64{}
		for i := range uint64(100_000) {
			key := i/4 + r.Uint64N(spread)
			switch value := n.get(key); {
			case value != model[key] || n.len != len(model):
				t.Fatalf("key %d has %v, want %v; %d keys, want %d", key, value, model[key], n.len, len(model))
			case value == nil && r.IntN(2) == 0:
				model[key] = &key
				n.put(key, &key)
			default:
				delete(model, key)
				n.remove(key)
			}
		}
		for key := range n.all {
			if model[*key] != key {
				t.Fatalf("key %d is listed, or listed twice", *key)
			}
			delete(model, *key)
		}
		if len(model) > 0 {
			t.Errorf("%d keys are not listed", len(model))
		}
	}
}
