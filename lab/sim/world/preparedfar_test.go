//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// No lease ends a prepared transaction's doubt, so its call must give up by itself.
func TestAPreparedCallFailsIfEveryAnswerIsOlderThanItsTrust(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	far := d.Clients[0]
	x := d.prepared(far, "x", 0)
	const slowFor = 30 * time.Second
	d.note(SlowRoute, far.Host, Everyone, slowFor).Extra = time.Second
	d.run(5 * time.Second)
	outcome := errors.New("no answer")
	x.lock(0, keyspace.Exclusive, 2, func(err error) { outcome = err })
	if d.run(15 * time.Second); !errors.Is(outcome, holder.ErrUnavailable) {
		t.Errorf("the call has ended with %v", outcome)
	}
	if d.run(slowFor); d.canTake(0, keyspace.Int(1)) || !d.canTake(0, keyspace.Int(2)) {
		t.Error("the transaction does not have just what it had before the call")
	}
	if !x.Trusted(far.Clock()) {
		t.Errorf("it has not recovered with its route: %v", x.Cause())
	}
}
