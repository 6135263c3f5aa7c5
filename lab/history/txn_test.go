package history

import (
	"context"
	"sync/atomic"
	"testing"

	"rowlock"
)

// A lateDoubter is a transaction that is trusted at the first look, and in doubt at the second. Its call lasts until then.
type lateDoubter struct {
	Backend
	looks   atomic.Int32
	doubted chan struct{}
}

func (d *lateDoubter) Do(ctx context.Context, _ Call) (Grant, error) {
	select {
	case <-d.doubted:
		return Grant{}, nil
	case <-ctx.Done():
		return Grant{}, ctx.Err()
	}
}

func (d *lateDoubter) Err() error {
	if d.looks.Add(1) == 1 {
		return nil
	}
	close(d.doubted)
	return rowlock.ErrUnavailable
}

// The checker would otherwise take the call for one that was passed over.
func TestABystanderIsCheckedForADoubtThatBeginsLateInItsCall(t *testing.T) {
	t.Parallel()
	w, _ := write(t, 0)
	defer w.Close()
	txn := &Txn{recorder: &Recorder{out: w}, backend: &lateDoubter{doubted: make(chan struct{})}, bystander: true, calls: 1}
	ctx, cancel := context.WithTimeout(t.Context(), 20*slowCall)
	defer cancel()
	if _, err := txn.Do(ctx, Call{}); err != nil {
		t.Error("nobody looked a second time:", err)
	}
}
