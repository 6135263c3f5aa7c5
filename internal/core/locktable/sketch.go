package locktable

import (
	"math"
	"slices"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// A key that is named inside a range of its own transaction adds to its weight (rule 14), or a settlement would stop gaining any.
// To ask for it again must not (rule 1), but a range cannot tell a new key from an old one. So a holding keeps a sketch of fixed size:
// the smallest hashes of the keys that its ranges have taken in. Up to sketchSize keys it knows them all. Beyond that,
// how small the hashes are says how many distinct keys there have been, to about 3%.
//
// The sketch only caps the count, and with a margin of many times that error. So a job that names each key once is weighed exactly.
type sketch struct {
	hashes  []uint64 // ascending
	counted int64    // how many of its keys have added to the weight
}

const (
	sketchSize  = 1024
	sketchBytes = int64(unsafe.Sizeof(sketch{}))
)

func (k *sketch) cost() int64 {
	if k == nil {
		return 0
	}
	return sketchBytes + 8*int64(cap(k.hashes))
}

// distinct estimates how many keys have been added.
func (k *sketch) distinct() int64 {
	switch {
	case k == nil:
		return 0
	case len(k.hashes) < sketchSize:
		return int64(len(k.hashes))
	}
	const most = 1 << 50 // hashes can be forged
	share := (float64(k.hashes[sketchSize-1]) + 1) / math.MaxUint64
	return int64(min(max(sketchSize/share, sketchSize), most))
}

// count returns how many of so many keys, which have been added, may be new. They count from now on.
func (k *sketch) count(named int64) int64 {
	if k == nil {
		return 0
	}
	most := k.distinct()
	if most >= sketchSize {
		most += most / 4
	}
	named = max(min(named, most-k.counted), 0)
	k.counted += named
	return named
}

// addToSketch reports false if there is no memory for key. The sketch is the first thing to do without.
func (s *Shard) addToSketch(h *holding, key keyspace.Key) (added bool) {
	hash := keyspace.Mix(key.Hash()) // the keys of a sharded table that lie in one shard have some of their hash in common
	var hashes []uint64
	if h.sketch != nil {
		hashes = h.sketch.hashes
	}
	if len(hashes) == sketchSize && hash >= hashes[sketchSize-1] {
		return true
	}
	at, known := slices.BinarySearch(hashes, hash)
	switch {
	case known:
		return true
	case len(hashes) == sketchSize:
		hashes = hashes[:sketchSize-1]
	case len(hashes) == cap(hashes):
		if !s.growSketch(h, min(max(2*len(hashes), 4), sketchSize)) {
			return false
		}
		hashes = h.sketch.hashes
	}
	h.sketch.hashes = slices.Insert(hashes, at, hash)
	return true
}

func (s *Shard) growSketch(h *holding, room int) (grown bool) {
	growth := sketchBytes + 8*int64(room) - h.sketch.cost()
	if !s.admit(growth, mostEntries) {
		return false
	}
	if h.sketch == nil {
		h.sketch = new(sketch)
	}
	h.sketch.hashes = append(make([]uint64, 0, room), h.sketch.hashes...)
	s.used += growth
	return true
}

// noteInRange follows when a has named a key that h has only in a range.
func (s *Shard) noteInRange(h *holding, a *ask, key keyspace.Key) {
	if s.addToSketch(h, key) {
		a.inRange++
	} else {
		a.locked++
	}
}

// noteAbsorbed must come before a range takes the place of claims. Their keys have been counted.
// Under a raised budget they can be millions, too many for one step. Those that it leaves out may count once more.
func (s *Shard) noteAbsorbed(h *holding, lost []*claim) {
	before, left := h.sketch.distinct(), keyspace.DefaultBudget
	for _, c := range lost {
		if c.provisional() {
			continue // it may yet be taken back, with its weight
		}
		for i := 0; i < c.len() && left > 0; i, left = i+1, left-1 {
			s.addToSketch(h, c.key(i))
		}
	}
	if h.sketch != nil {
		h.sketch.counted += h.sketch.distinct() - before
	}
}

// restoreSketch leaves h without one if there is no memory for it. Its keys may then count once more.
func (s *Shard) restoreSketch(h *holding, saved savedHolding) error {
	hashes := saved.Sketch
	if len(hashes) > sketchSize || !slices.IsSorted(hashes) {
		return errSnapshot
	}
	if len(hashes) > 0 && s.growSketch(h, len(hashes)) {
		h.sketch.hashes, h.sketch.counted = append(h.sketch.hashes, hashes...), saved.Sketched
	}
	return nil
}
