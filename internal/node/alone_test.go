package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"rowlock/internal/api"
	"rowlock/internal/lab/local"
	"rowlock/internal/placement/record"
)

// seat asks node i what it has of an etcd member, without telling it of any other node.
func (c cluster) seat(i int) (seat record.Seat) {
	c.Helper()
	c.eventually("a node answers", func() bool {
		h, err := c.admin.Hello(c.Context(), c.addr(i), api.Hello{Addr: c.addr(i)})
		seat = h.Seat
		return err == nil
	})
	return seat
}

// The only coordinator hands its job to the other node, and comes back with a disk from before that.
// It cannot tell a node that is down from one that serves beyond a partition.
func TestAnOldDiskOfTheOnlyVoterStartsNoSecondCluster(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 2})
	goBack := c.saveDisk(0)
	c.status()
	c.must(c.admin.Drain(t.Context(), c.addr(0), api.Drain{}))
	c.eventually("n0 has left etcd", func() bool { return c.seat(0).ID == 0 })
	wantKept := c.makeHistory(2)
	c.must(c.Kill(0))
	c.must(c.Kill(1))
	goBack()

	c.must(c.StartNode(0))
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if seat := c.seat(0); seat.Running {
			t.Fatalf("n0 runs etcd by itself: %+v", seat)
		}
	}
	c.must(c.StartNode(1))
	wantKept()
}

func TestEveryStartFromADiskSkipsEpochs(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	highest := func() (epoch uint64) {
		c.eventually("the map is read", func() bool {
			b, err := c.admin.Backup(t.Context(), c.addr(0))
			epoch = b.Epoch
			return err == nil
		})
		return epoch
	}
	// n0 and n1 start from their disks, and remove n2.
	for i := range 3 {
		c.must(c.Kill(2 - i))
	}
	c.must(c.StartNode(0))
	c.must(c.StartNode(1))
	c.eventually("epochs are skipped", func() bool { return highest() > 100 })
	c.eventually("two voters are left", func() bool { return len(c.seat(0).Voters) == 2 })
	c.fences(3)
	before := highest()

	// n0 goes on alone: a second start in the same process.
	c.must(c.Kill(1))
	c.must(os.RemoveAll(filepath.Join(c.Nodes()[1].Dir, "etcd")))
	c.must(c.StartNode(1))
	c.must(c.StartNode(2))
	c.status()
	c.fences(3)
	if after := highest(); after <= before+100 {
		t.Errorf("the highest epoch went from %d to %d", before, after)
	}
}
