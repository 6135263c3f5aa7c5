package locktable

import (
	"testing"

	"rowlock/internal/net/wire"
)

// Waits are used again, and a count needs nothing.
func TestAShadowThatIsCastAfterACountNeedsItsKeys(t *testing.T) {
	r := newRig(t, 100, 1<<20, Bounds{})
	count, carried := r.request(exclusive, ints(1)...), r.request(exclusive, ints(2, 3)...)
	count.Manner, count.Room, carried.Manner = wire.Manner_PEEK, wire.Room_COUNT, wire.Manner_SHADOW
	r.Lock(r.Begin(), &count, r.clock)
	b, needed := r.Begin(), 0
	r.CastShadow(b, []Request{carried}, r.clock)
	for w := range b.Waits {
		needed += countKeys(w.Need())
	}
	if needed != 2 {
		t.Errorf("it needs %d keys", needed)
	}
}
