package spare

import (
	"slices"
	"testing"
)

func TestASliceHasTheCapacityThatTheHeapWouldGiveIt(t *testing.T) {
	var spare Slices[string]
	for n := 0; n < 2*mostBytes/16; n += 1 + n/100 {
		got, want := spare.Get(n), slices.Grow([]string(nil), n)
		if len(got) != 0 || cap(got) != cap(want) {
			t.Fatalf("for %d elements it has %d, and room for %d in place of %d", n, len(got), cap(got), cap(want))
		}
		spare.Put(got)
	}
}

func TestASliceIsUsedAgain(t *testing.T) {
	var spare Slices[byte]
	if allocations := testing.AllocsPerRun(1000, func() { spare.Put(spare.Get(2000)) }); allocations > 0 {
		t.Errorf("each use allocates %v times", allocations)
	}
}
