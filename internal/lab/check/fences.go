package check

import (
	"rowlock/internal/keyspace"
	"rowlock/internal/lab/history"
)

// A fenceCache remembers each key's highest fences after their transactions have finished. A key takes the slot that
// its hash picks, so the cache forgets cold keys; forgetting can hide a violation but never invents one.
type fenceCache struct {
	slots []fenceSlot
	swaps int
}

// maxFenceSlots takes 23 MB. The cache starts small because a simulator makes one for every seed.
const maxFenceSlots = 1 << 18

type fenceSlot struct {
	hash uint64
	last [2]pastGrant // shared, exclusive
}

type pastGrant struct {
	fence int64
	at    history.Instant
	txn   history.TxnID
}

// swap remembers cl's grant, and passes the remembered grants that conflict with it to compare.
func (f *fenceCache) swap(cl *claim, compare func(*call)) {
	if f.swaps++; f.swaps > len(f.slots)/4 && len(f.slots) < maxFenceSlots {
		f.grow()
	}
	hash := cl.hash
	slot := &f.slots[hash%uint64(len(f.slots))]
	if slot.hash != hash {
		*slot = fenceSlot{hash: hash}
	}
	for i, past := range slot.last {
		if mode := keyspace.Shared + keyspace.Mode(i); past.fence != 0 && past.txn != cl.txn.id && mode.Conflicts(cl.mode) {
			compare(&call{answer: &history.Event{Kind: history.Answer, At: past.at, Txn: past.txn, Fence: past.fence}})
		}
	}
	if last := &slot.last[cl.mode-keyspace.Shared]; cl.answer.Fence > last.fence {
		*last = pastGrant{cl.answer.Fence, cl.answer.At, cl.txn.id}
	}
}

func (f *fenceCache) grow() {
	old := f.slots
	f.slots = make([]fenceSlot, min(max(64, 4*len(old)), maxFenceSlots))
	for _, slot := range old {
		if slot.hash != 0 {
			f.slots[slot.hash%uint64(len(f.slots))] = slot
		}
	}
}
