package owner

import (
	"testing"
	"time"

	"rowlock/internal/net/wire"
)

// Whoever hands the owner a request reads no other link meanwhile, whatever its shard.
func TestAReleaseOfManyWaitsIsNotFinishedByItsLinksReader(t *testing.T) {
	r := newRig(t, Config{})
	holder, waiter := r.connect(1), r.connect(2)
	holder.ok(lockOf(1, 1, span(0, 1000)...))
	for key := range int64(1000) {
		waiter.waits(lockOf(1, uint64(1+key), key))
	}
	waiter.noWork = true
	id := waiter.send(releaseOf(1))
	if waiter.answer(id) != nil {
		t.Error("all 1,000 waits were withdrawn before the next request could be read")
	}
	r.pass(10*time.Millisecond, holder, waiter)
	if answer := waiter.answer(id); answer == nil || answer.Status != wire.Status_OK {
		t.Fatalf("the answer is %v", answer)
	}
	holder.ok(releaseOf(1))
	r.wantNothingLeft(holder, waiter)
}
