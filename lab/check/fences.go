package check

import (
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// A fenceCache remembers each key's highest fences after their transactions have finished. A key takes the slot that
// its hash picks, so the cache forgets cold keys; forgetting can hide a violation but never invents one.
type fenceCache struct {
	slots  []fenceSlot
	shared []pastGrant // the highest in a sharing mode: beside each slot, since few keys have one
	swaps  int
	warmth uint64
}

// maxFenceSlots takes 29 MB. The cache starts small, for short histories.
const maxFenceSlots = 1 << 18

// A fenceSlot fills one cache line.
type fenceSlot struct {
	hash      uint64
	written   pastGrant // the highest in a writing mode
	hasShared bool
}

type pastGrant struct {
	fence int64
	at    history.Instant
	txn   history.TxnID
	mode  keyspace.Mode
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
func (f *fenceCache) swap(hash uint64, grant *pastGrant, compare func(*pastGrant)) {
	f.swaps++
	if f.swaps > len(f.slots)/4 && len(f.slots) < maxFenceSlots {
		f.grow()
	}
	i := hash & uint64(len(f.slots)-1)
	slot, shared := &f.slots[i], &f.shared[i]
	if slot.hash != hash {
		slot.hash, slot.written.fence, slot.hasShared = hash, 0, false
	}
	if slot.hasShared && conflict(grant.mode, shared.mode) && shared.txn != grant.txn {
		compare(shared)
	}
	if slot.written.fence != 0 && conflict(grant.mode, slot.written.mode) && slot.written.txn != grant.txn {
		compare(&slot.written)
	}
	if grant.mode.Writes() && grant.fence > slot.written.fence {
		slot.written = *grant
	} else if !grant.mode.Writes() && (!slot.hasShared || grant.fence > shared.fence) {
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
