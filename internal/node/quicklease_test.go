package node_test

import (
	"errors"
	"syscall"
	"testing"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
)

func TestASuspectLosesItsShardsAndKeepsItsIncarnation(t *testing.T) {
	c := start(t, local.Config{Nodes: 4, Shards: 4})
	client := c.dial()
	prepared := client.Begin()
	_, err := prepared.Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(2))
	c.must(errors.Join(err, prepared.Prepare(t.Context(), "p")))
	c.command("lease", "--addr", c.addr(0), "80ms")
	var owner int
	var before api.Status
	c.eventually("the owner's lease is quick", func() bool {
		before = c.status()
		owner, _ = c.protected(0, 0)
		return !c.gaugeIsZero(owner, "quick_lease")
	})
	short, fence := c.hold(client, 0)

	c.must(c.Signal(owner, syscall.SIGSTOP))
	_, next := c.hold(client, 0)
	c.must(c.Signal(owner, syscall.SIGCONT))
	if short.Err() == nil || next <= fence {
		t.Errorf("the key has a new holder with fence %#x, and the old one (%#x) has the error %v", next, fence, short.Err())
	}
	c.must(prepared.Validate(t.Context()))
	c.eventually("it counts a false suspicion", func() bool { return !c.gaugeIsZero(owner, "false_suspicions_total") })
	if after := c.awaitEven(); after.Nodes[owner].Stats.Incarnation != before.Nodes[owner].Stats.Incarnation {
		t.Error("the suspect was ended, as under the default lease")
	}
	c.must(prepared.Release(t.Context()))
}
