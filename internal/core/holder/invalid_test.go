package holder

import (
	"strings"
	"testing"

	"rowlock/internal/net/wire"
)

func TestAnUndoThatIsRefusedAbortsOnlyItsTransaction(t *testing.T) {
	r := newRig(t)
	txn, bystander := r.holding(0), r.holding(1)
	unlock := r.start(txn, func(c *Call) { _ = c.SetUnlock(shards, 0, 1, intKeys(1, 1)) })
	r.answer(r.want("undo 0")[0], &wire.Reply{Status: wire.Status_INVALID, Weight: 1})
	r.wantOutcome(unlock, ErrAborted)
	r.pass(undoGrace+TickEvery, true)
	r.want("release 0")
	r.wantErr(bystander, nil)
}

func TestARequestThatIsTooLongNeverLeavesAndAbortsOnlyItsTransaction(t *testing.T) {
	r := newRig(t)
	txn, bystander := r.begin(), r.holding(1)
	txn.Label = strings.Repeat("x", wire.MaxRequest)
	lock := r.lock(txn, 0)
	r.confirm(r.want("undo 0")...)
	r.wantOutcome(lock, ErrAborted)
	r.wantErr(bystander, nil)
}
