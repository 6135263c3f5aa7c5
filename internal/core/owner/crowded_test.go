package owner

import (
	"testing"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// The first few edges fit, and the others are found only in later steps.
func TestAWaitWithNoRoomForItsManyHoldersIsRefusedAndNotReportedForEver(t *testing.T) {
	const sharers = 200
	memory := held.NewMemory(2 << 20)
	r := newRig(t, Config{Memory: memory, Slice: 8})
	p := r.connect(1)
	for txn := range uint64(sharers) {
		p.ok(with(lockOf(1+txn, 1, 1), func(q *wire.Request) { q.Mode = uint32(keyspace.Shared) }))
	}
	call := p.waits(lockOf(sharers+1, 1, 1))
	memory.Reserve(memory.Left())
	for range 1000 {
		r.now = r.now.Add(ms / 2)
		r.Work(r.now)
	}
	if answer := p.answer(call); answer.GetStatus() != wire.Status_OVER_MEMORY {
		t.Errorf("its answer is %v", answer)
	}
}
