package holder

import (
	"testing"

	"rowlock/internal/core/admission"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func TestCallsThatWaitForAStandbyKeepNobodyInTheLobby(t *testing.T) {
	r, control := newRig(t), admission.New(shards, admission.DefaultMaxOpen, admission.DefaultBurst)
	for range admission.MostWindow {
		txn := r.begin()
		txn.Durable = true
		r.start(txn, func(c *Call) {
			_ = c.SetLock(shards, 0, keyspace.Shared, true, []keyspace.Key{keyspace.Int(1)})
			c.Ticket = control.Enter(0)
		})
		r.want("no_wait 0")
	}
	r.reply(&wire.Reply{Kind: wire.Kind_PONG}) // as an owner sends when its answers must wait
	if control.Arrive(0, new(admission.Ticket)) != nil {
		t.Error("a new transaction must wait for the standby too")
	}
}

// The first answer of a batch echoes every request that the owner has read, also those whose answers follow it.
func TestAnAnswerGivesAwayNoOtherCallsPlace(t *testing.T) {
	r, control := newRig(t), admission.New(shards, admission.DefaultMaxOpen, admission.DefaultBurst)
	var asked []*wire.Request
	for range 3 {
		r.start(r.begin(), func(c *Call) {
			_ = c.SetLock(shards, 0, keyspace.Exclusive, false, []keyspace.Key{keyspace.Int(1)})
			c.Ticket = control.Enter(0)
		})
		asked = append(asked, r.want("wait 0")...)
	}
	r.grant(asked[:2]...)
	if control.Pending() != 3 {
		t.Errorf("%d calls are pending, though no caller has run", control.Pending())
	}
	r.clock++
	if r.reply(&wire.Reply{Kind: wire.Kind_ROUTES}); control.Pending() != 2 {
		t.Errorf("%d calls are pending, though a later reply has shown that the third waits", control.Pending())
	}
}
