package check

import (
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// A fenceCache remembers each key's highest fences after their transactions have finished. A key takes the slot that
// its hash picks, so the cache forgets cold keys; forgetting can hide a violation but never invents one.
type fenceCache struct {
	slots  []fenceSlot
	shared []pastGrant // beside each slot, since few keys have one
	swaps  int
	warmth uint64
}

// maxFenceSlots takes 27 MB. The cache starts small, for short histories.
const maxFenceSlots = 1 << 18

// A fenceSlot fills one cache line.
type fenceSlot struct {
	hash      uint64
	exclusive pastGrant
	hasShared bool
	_         [8]byte
}

type pastGrant struct {
	fence int64
	at    history.Instant
	txn   history.TxnID
}

// warm is as in keyIndex.
func (f *fenceCache) warm(hashes []uint64) {
	if len(f.slots) > 0 {
		for _, hash := range hashes {
			f.warmth += f.slots[hash&uint64(len(f.slots)-1)].hash
		}
	}
}

// swap remembers the grant of a key, and passes the remembered grants that conflict with it to compare.
func (f *fenceCache) swap(hash uint64, mode keyspace.Mode, grant *pastGrant, compare func(*pastGrant)) {
	if f.swaps++; f.swaps > len(f.slots)/4 && len(f.slots) < maxFenceSlots {
		f.grow()
	}
	i := hash & uint64(len(f.slots)-1)
	slot, shared := &f.slots[i], &f.shared[i]
	if slot.hash != hash {
		slot.hash, slot.exclusive.fence, slot.hasShared = hash, 0, false
	}
	if slot.hasShared && mode == keyspace.Exclusive && shared.txn != grant.txn {
		compare(shared)
	}
	if slot.exclusive.fence != 0 && slot.exclusive.txn != grant.txn {
		compare(&slot.exclusive)
	}
	if mode == keyspace.Exclusive && grant.fence > slot.exclusive.fence {
		slot.exclusive = *grant
	} else if mode == keyspace.Shared && (!slot.hasShared || grant.fence > shared.fence) {
		*shared, slot.hasShared = *grant, true
	}
}

func (f *fenceCache) grow() {
	slots, shared, size := f.slots, f.shared, min(max(64, 4*len(f.slots)), maxFenceSlots)
	f.slots, f.shared = make([]fenceSlot, size), make([]pastGrant, size)
	for old, slot := range slots {
		if i := slot.hash & uint64(size-1); slot.hash != 0 {
			f.slots[i], f.shared[i] = slot, shared[old]
		}
	}
}
