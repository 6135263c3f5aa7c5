package fifo

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestDeleteAgreesWithSlices(t *testing.T) {
	list := rand.Perm(1000)
	for want := slices.Clone(list); len(want) > 0; {
		i := rand.N(len(want))
		if list, want = Delete(list, i), slices.Delete(want, i, i+1); !slices.Equal(list, want) {
			t.Fatalf("without element %d it is %v, want %v", i, list, want)
		}
	}
	if cap(list) > 2*long {
		t.Errorf("an empty list keeps room for %d", cap(list))
	}
}
