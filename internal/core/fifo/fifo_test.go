package fifo

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestDeleteAgreesWithSlices(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	list := dice.Perm(1000)
	for want := slices.Clone(list); len(want) > 0; {
		i := dice.IntN(len(want))
		list, want = Delete(list, i), slices.Delete(want, i, i+1)
		if !slices.Equal(list, want) {
			t.Fatalf("without element %d it is %v, want %v", i, list, want)
		}
	}
	if cap(list) > 2*long {
		t.Errorf("an empty list keeps room for %d", cap(list))
	}
}
