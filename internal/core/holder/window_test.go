package holder

import (
	"testing"

	"rowlock/internal/core/admission"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

func TestCallsThatWaitForAStandbyKeepNobodyInTheLobby(t *testing.T) {
	r, control := newRig(t), admission.New(shards, admission.DefaultMaxOpen)
	for range admission.Window {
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
