package held

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Few hashes, which differ in few bits, so that buckets fill and cells are shared.
func TestFilterMissesNoGrantAndEndsEmpty(t *testing.T) {
	type grant struct {
		hashes    []uint64
		kind      int
		positions [3]uint32
	}
	f, random := newFilter(2*ways), rand.New(rand.NewPCG(1, 2))
	hash := func() uint64 { return random.Uint64() & (3<<56 | 1<<(2*slotBits) | 1<<40 | ways) }
	var grants [12]grant
	remove := func(slot int) {
		f.remove(uint16(slot), grants[slot].positions[:len(grants[slot].hashes)])
		grants[slot].hashes = nil
	}
	refused := 0
	for range 20_000 {
		slot := random.IntN(len(grants))
		remove(slot)
		g := grant{hashes: []uint64{hash(), hash(), hash()}[:1+random.IntN(3)], kind: random.IntN(2)}
		if f.add(uint16(slot), g.hashes, g.kind, modeSet(random.IntN(2)), g.positions[:]) {
			grants[slot] = g
		} else {
			refused++
		}
		for slot, g := range grants {
			for _, h := range g.hashes {
				found, count := f.find(h, 1<<g.kind)
				must(t, count > 1 || count == 1 && int(found) == slot, "slot %d has %x, and the filter says %d of %d", slot, h, found, count)
			}
		}
	}
	for slot := range grants {
		remove(slot)
	}
	must(t, slices.Max(f.tags) == 0 && 1000 < refused && refused < 19_000, "%d were refused, and these tags are left: %v", refused, f.tags)
}
