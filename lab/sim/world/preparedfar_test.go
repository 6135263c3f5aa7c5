//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// No lease ends a prepared transaction's doubt, so its calls must give up by themselves. They do not take turns to wait.
func TestAPreparedCallFailsIfEveryAnswerIsOlderThanItsTrust(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	far := d.Clients[0]
	x := d.prepared(far, "x", 0)
	const slowFor = 30 * time.Second
	d.note(SlowRoute, far.Host, Everyone, slowFor).Extra = time.Second
	d.run(5 * time.Second)
	outcomes := make([]error, 8)
	for i := range outcomes {
		outcomes[i] = errStillOut
		x.lock(0, keyspace.Exclusive, 2+i, func(err error) { outcomes[i] = err })
	}
	d.run(15 * time.Second)
	for i, outcome := range outcomes {
		if !errors.Is(outcome, holder.ErrUnavailable) {
			t.Errorf("call %d has ended with %v", i, outcome)
		}
	}
	if d.run(slowFor); d.canTake(0, keyspace.Int(1)) || !d.canTake(0, keyspace.Int(2)) {
		t.Error("the transaction does not have just what it had before the call")
	}
	if !x.Trusted(far.Clock()) {
		t.Errorf("it has not recovered with its route: %v", x.Cause())
	}
}

func TestAPreparedTransactionIsReleasedThoughEveryAnswerIsOlderThanItsTrust(t *testing.T) {
	t.Parallel()
	d := newBedWithStandbys()
	far := d.Clients[0]
	x := d.prepared(far, "x", 0)
	d.note(SlowRoute, far.Host, Everyone, time.Minute).Extra = time.Second
	d.run(5 * time.Second)
	release := new(holder.Call)
	release.SetRelease()
	release.Called = far.Clock()
	x.start(release, nil, func(error) {})
	if d.run(10 * time.Second); !d.canTake(0, keyspace.Int(1)) {
		t.Error("its key is not free")
	}
}
