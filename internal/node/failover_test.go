package node_test

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
)

func TestLosingTheLeaderAbortsOnlyItsOwnTransactions(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: 3, Shards: 6})
			leader, client := c.find(leads), c.dial()
			victim := index(leader.Name)
			other := c.status().Nodes[(victim+1)%3]
			doomed, fence := c.hold(client, rowlock.Table(leader.Shards[0]))
			bystander, _ := c.hold(client, rowlock.Table(other.Shards[0]))

			c.must(c.Signal(victim, signal))
			_, next := c.hold(client, rowlock.Table(leader.Shards[0]))
			if doomed.Err() == nil || next <= fence {
				t.Errorf("the key has a new holder with fence %#x, and the old one (%#x) has the error %v", next, fence, doomed.Err())
			}

			// Waking, the old leader finds every lease long overdue.
			c.Signal(victim, syscall.SIGCONT)
			c.must(c.StartNode(victim))
			after := c.awaitEven()
			c.must(bystander.Validate(t.Context()))
			if err := doomed.Validate(t.Context()); !errors.Is(err, rowlock.ErrAborted) {
				t.Errorf("the lost transaction validates with %v", err)
			}
			if after.Nodes[victim].Stats.Incarnation == leader.Stats.Incarnation {
				t.Error("the lost node kept its incarnation")
			}
			if after.Nodes[index(other.Name)].Stats.Incarnation != other.Stats.Incarnation {
				t.Error("a healthy node lost its incarnation")
			}
		})
	}
}

func TestANodeThatRestartsInsideItsLeaseNeverServesItsOldEpoch(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Shards: 2, Restart: true})
	client := c.dial()
	old, fence := c.hold(client, 0)
	c.must(c.Kill(0))
	if _, next := c.hold(client, 0); next>>wire.FenceCountBits <= fence>>wire.FenceCountBits || old.Err() == nil {
		t.Errorf("fence %#x followed %#x, whose holder has the error %v", next, fence, old.Err())
	}
}

func TestWithoutAQuorumNothingIsGrantedUntilItIsBack(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	client, table := c.dial(), rowlock.Table(c.status().Nodes[2].Shards[0])
	before := c.fences(3)
	c.must(c.Kill(0))
	c.must(c.Kill(1))

	var s api.Status
	c.eventually("the lease has run out", func() bool {
		s, _ = c.admin.Status(t.Context(), c.addr(2))
		return len(s.Nodes) == 3 && s.Nodes[2].Stats != nil && s.Nodes[2].Stats.LeaseMs == 0
	})
	if s.Quorum || s.Ready || !strings.Contains(s.Problem, "no quorum") || strings.Join(s.Unanswered, " ") != "n0 n1" {
		t.Errorf("the status is %+v", s)
	}
	if c.admin.Ready(t.Context(), c.addr(2)) == nil {
		t.Error("the node says that it is ready")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := client.Begin().Lock(ctx, table, rowlock.Exclusive, rowlock.Int(2)); err == nil {
		t.Error("granted without a lease")
	}

	// One of the two is gone for good, and the disk of the other may be old. A new machine takes the lost one's address.
	c.must(c.StartNode(1))
	c.waitsFor(1, "n0", 1, 2)
	c.empty(0)
	c.start(0)
	c.followAdvice(1, "are empty", 0, 1, 2)
	c.fencesRose(before)
}
