package check

import "rowlock/internal/core/keyspace"

// A keyIndex finds who has claimed a key. Nearly every key has one claimant, and costs one slot and no allocation.
//
// It is a hash table with linear probing. Its slots hold no pointers, so the collector passes over them,
// and unlike a map it shrinks after a backlog.
type keyIndex struct {
	slots  []slot
	count  int
	calls  registry[call]
	crowds registry[crowd]
	warmth uint32
}

// A slot names the nth key of a call, or a crowd.
type slot struct {
	hash uint32
	id   uint32 // zero if the slot is free
	nth  int32
}

const crowded = -1 // as a slot's nth

// hashOf does not use Key.Hash, which is the same for key 0 and for key 9 followed by zeros.
func hashOf(table keyspace.Table, key keyspace.Key) uint64 {
	const seed = 0x243f6a8885a308d3 // any that is not the head of a likely key
	return keyspace.Mix(keyspace.Mix(key.Fold(seed)) + uint64(table))
}

// warm reads the slots that are about to be used. Side by side, their cache misses overlap.
func (x *keyIndex) warm(hashes []uint64) {
	for _, hash := range hashes {
		x.warmth += x.slots[hash&uint64(len(x.slots)-1)].id
	}
}

// reserve makes room for n more keys. Only it moves every slot.
func (x *keyIndex) reserve(n int) {
	size := max(len(x.slots), 64)
	for size < 3*(x.count+n) {
		size *= 2
	}
	for size > max(1<<17, 32*(x.count+n)) {
		size /= 2
	}
	if size == len(x.slots) {
		return
	}
	old, mask := x.slots, uint32(size-1)
	x.slots = make([]slot, size)
	for _, s := range old {
		if s.id != 0 {
			i := s.hash & mask
			for x.slots[i].id != 0 {
				i = (i + 1) & mask
			}
			x.slots[i] = s
		}
	}
}

// add gives the nth key of k a slot, or else returns the one that the key has already.
func (x *keyIndex) add(k *call, nth int, hash uint32) (taken *slot) {
	mask := uint32(len(x.slots) - 1)
	for i := hash & mask; ; i = (i + 1) & mask {
		s := &x.slots[i]
		if s.id == 0 {
			*s = slot{hash, k.id, int32(nth)}
			x.count++
			return nil
		}
		if s.hash == hash && x.names(s, k.table, k.ask.Keys[nth]) {
			return s
		}
	}
}

func (x *keyIndex) names(s *slot, tb *table, key keyspace.Key) bool {
	if s.nth == crowded {
		g := x.crowds.all[s.id]
		return g.table == tb && g.key == key
	}
	k := x.calls.all[s.id]
	return k.table == tb && k.ask.Keys[s.nth] == key
}

// remove frees a slot, and moves back those that had to step over it.
func (x *keyIndex) remove(s slot) {
	slots, mask := x.slots, uint32(len(x.slots)-1)
	free := s.hash & mask
	for slots[free] != s {
		free = (free + 1) & mask
	}
	for i := (free + 1) & mask; slots[i].id != 0; i = (i + 1) & mask {
		if (i-slots[i].hash)&mask >= (i-free)&mask {
			slots[free], free = slots[i], i
		}
	}
	slots[free] = slot{}
	x.count--
}

// A registry numbers things from 1, and uses the numbers again.
type registry[T any] struct {
	all  []*T
	free []uint32
}

func (r *registry[T]) add(item *T) (id uint32) {
	if last := len(r.free) - 1; last >= 0 {
		id, r.free = r.free[last], r.free[:last]
		r.all[id] = item
		return id
	}
	if r.all == nil {
		r.all = []*T{nil}
	}
	r.all = append(r.all, item)
	return uint32(len(r.all) - 1)
}

func (r *registry[T]) remove(id uint32) { r.all[id], r.free = nil, append(r.free, id) }
