package node_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"rowlock"
	"rowlock/internal/api"
	"rowlock/internal/lab/local"
	"rowlock/internal/lab/local/localtest"
	"rowlock/internal/wire"
)

func (c cluster) move(via, from, to int) {
	c.Helper()
	c.command("move-coordinator", "--addr", c.addr(via), "n"+itoa(from), c.addr(to))
}

func (c cluster) wantCoordinators(want string) {
	c.Helper()
	var named, voting []string
	s := c.status()
	for _, n := range s.Nodes {
		if s.Coordinators.Has(n.Addr) {
			named = append(named, n.Name)
		}
		if n.Coordinator {
			voting = append(voting, n.Name)
		}
	}
	if strings.Join(named, " ") != want || strings.Join(voting, " ") != want {
		c.Errorf("%v are named and %v vote, want %s", named, voting, want)
	}
}

// copyDisk copies the folder of a node that keeps running, and returns a function that puts the copy in its place.
func (c cluster) copyDisk(i int) (restore func()) {
	c.Helper()
	dir, saved := c.Nodes()[i].Dir, filepath.Join(c.TempDir(), "disk")
	c.must(errors.Join(c.Signal(i, syscall.SIGSTOP), os.CopyFS(saved, os.DirFS(dir)), c.Signal(i, syscall.SIGCONT)))
	return func() { c.must(errors.Join(os.RemoveAll(dir), os.Rename(saved, dir))) }
}

func TestMovingEveryCoordinatorAbortsNobody(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(itoa(size), func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: 2 * size, Coordinators: size, Shards: 6})
			check := c.occupy(6)
			for i := range size {
				c.move(i, i, size+i)
			}
			c.wantCoordinators(map[int]string{1: "n1", 3: "n3 n4 n5"}[size])
			check()

			// The new ones start again without the old.
			c.setBudget("7", 70)
			c.kill(everyNode(2 * size)...)
			c.start(everyNode(2 * size)[size:]...)
			c.status()
			c.wantBudget(size, "7", 70)
		})
	}
}

func TestACoordinatorThatIsGoneIsMovedWithOneCommand(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Shards: 4})
	fences := c.fences(4)
	c.kill(0)
	c.move(1, 0, 3)
	c.wantCoordinators("n1 n2 n3")
	// Of the first three coordinators only one is left.
	c.kill(1)
	c.fencesRose(fences)
	c.start(0, 1)
	c.wantCoordinators("n1 n2 n3")
}

// n2 is moved to n3 and never hears of it. With n0's old disk it is a majority of the coordinators that both remember,
// while n1 and n3 are a majority of the present ones, and serve beyond a partition.
func TestAnOldDiskAndAMovedCoordinatorStartNoSecondCluster(t *testing.T) {
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 4, Shards: 4})
	goBack := c.copyDisk(0)
	c.kill(2)
	c.move(1, 2, 3)
	c.status()
	wantKept := c.makeHistory(4)
	heal := network.apart([]int{0, 2}, []int{1, 3})
	c.kill(0)
	goBack()
	c.start(0, 2)
	c.waitsFor(0, "waiting for n1", 0, 2)
	c.hold(c.dialVia(1, 3), 4)
	heal()
	wantKept()
	c.wantCoordinators("n0 n1 n3")
}

func TestTwoBadDisksAndAPartitionStartNoSecondCluster(t *testing.T) {
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 5, Shards: 5})
	goBack := c.copyDisk(0)
	wantKept := c.makeHistory(5)
	heal := network.apart([]int{0, 1}, []int{2, 3, 4})
	c.kill(0, 1)
	goBack()
	c.empty(1)
	c.start(0, 1)
	c.waitsFor(0, "all but one of n2", 0, 1)
	c.hold(c.dialVia(2, 3, 4), 5)
	heal()
	wantKept()
}

// Every disk is old, which nobody can detect. There is still only one cluster, and fences rest on the margin.
func TestAllDisksGoingBackTogetherLookLikeAPowerLoss(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	goBack := []func(){c.copyDisk(0), c.copyDisk(1), c.copyDisk(2)}
	c.must(c.admin.Drain(t.Context(), c.addr(0), api.Drain{}))
	fences := c.fences(3)
	c.kill(0, 1, 2)
	for _, restore := range goBack {
		restore()
	}
	c.start(0, 1, 2)
	c.fencesRose(fences)
}

func TestTwoEmptyDisksOfThreeWaitForRecovery(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	wantKept := c.makeHistory(3)
	c.kill(0, 1, 2)
	c.empty(0, 1)
	c.start(0, 1, 2)
	c.waitsFor(0, "are empty", 0, 1, 2)
	localtest.WantMistake(t, "init "+strings.Join(c.Seeds(), " "), "founded only once")
	c.command(append([]string{"recover"}, c.Seeds()...)...)
	wantKept()
}

func TestRecoveryMakesANewIDThatNodesAndClientsFollow(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 6, Coordinators: 3, Shards: 6})
	old, client := c.status().Cluster, c.dial()
	table := rowlock.Table(6 + c.status().Nodes[5].Shards[0])
	held, fence := c.hold(client, table)
	wantKept := c.makeHistory(6)
	c.kill(1, 2)
	c.eventually("the status asks for it", func() bool {
		s, _ := c.admin.Status(t.Context(), c.addr(5))
		return strings.Contains(s.Problem, "waiting for n1") && strings.Contains(s.Problem, "rowlock recover")
	})
	named := []string{"recover", c.addr(0), c.addr(3), c.addr(4)}
	localtest.WantMistake(t, strings.Join(named, " ")+" --stopped n1", "n2 does not answer")
	above := int64(50_000) << wire.FenceCountBits
	c.command(append(named, "--stopped", "n1,n2", "--above-fence", itoa(int(above)))...)

	_, next := c.hold(client, table)
	if err := held.Release(t.Context()); !errors.Is(err, rowlock.ErrAborted) || next <= max(fence, above) {
		t.Errorf("the old holder of fence %#x releases with %v, and the next fence is %#x", fence, err, next)
	}
	// The two that were given up come back with their folders, and are a majority of the old coordinators.
	c.start(1, 2)
	wantKept()
	c.wantCoordinators("n0 n3 n4")
	if s := c.status(); s.Cluster == old || len(s.Nodes) != 6 {
		t.Errorf("cluster %s became %+v", old, s)
	}
}

func TestANodeHoldsEtcdsPortsBeforeItIsACoordinator(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Shards: 4})
	if l, err := net.Listen("tcp", c.Nodes()[3].Listen.Peer); err == nil {
		l.Close()
		t.Error("the peer port of a node that is no coordinator was free")
	}
}
