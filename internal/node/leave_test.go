package node_test

import (
	"syscall"
	"testing"
	"time"

	"rowlock/lab/local"
	"rowlock/lab/suite"
)

// withoutCapacity is a local.Config.Args under which the first nodes own no shard.
func withoutCapacity(first int) func(int) []string {
	return func(i int) []string {
		if i < first {
			return []string{"--capacity", "0"}
		}
		return nil
	}
}

// stopBesideADeadCoordinator tells n2 to stop while n0 is dead, and sees that it stays for longer than any other wait of a stop.
func (c cluster) stopBesideADeadCoordinator() (ended <-chan struct{}) {
	c.Helper()
	c.kill(0)
	ended = c.Ended(2)
	c.must(c.Signal(2, syscall.SIGTERM))
	select {
	case <-ended:
		c.Fatal("n2 has ended the quorum")
	case <-time.After(12 * time.Second):
	}
	return ended
}

func TestAStoppingCoordinatorKeepsTheQuorum(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	awaitEnd := func(c cluster, ended <-chan struct{}) {
		c.eventually("n2 has ended", func() bool {
			select {
			case <-ended:
				return true
			default:
				return false
			}
		})
	}
	cfg := local.Config{Nodes: 5, Coordinators: 3, Shards: 4, Args: withoutCapacity(3)}
	t.Run("until the dead one is back", func(t *testing.T) {
		t.Parallel()
		c := start(t, cfg)
		check := c.occupy(4)
		ended := c.stopBesideADeadCoordinator()
		c.start(0)
		awaitEnd(c, ended)
		check()
	})
	t.Run("until the clients have gone", func(t *testing.T) {
		t.Parallel()
		c := start(t, cfg)
		client := c.dial()
		txn, _ := c.hold(client, 0)
		ended := c.stopBesideADeadCoordinator()
		c.must(txn.Release(t.Context()))
		c.must(client.Close())
		awaitEnd(c, ended)
	})
}
