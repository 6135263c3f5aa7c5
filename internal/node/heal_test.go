package node_test

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"rowlock/internal/api"
	"rowlock/internal/lab/local"
	"rowlock/internal/lab/local/localtest"
	"rowlock/internal/node"
	"rowlock/internal/placement/etcdtest"
	"rowlock/internal/wire"
)

func TestACoordinatorWithAnOldOrEmptyDiskCatchesUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	id, fences := c.status().Cluster, c.fences(3)
	goBack := c.saveDisk(0)
	c.status()
	c.setBudget("7", 70)
	for _, damage := range []func(){goBack, func() { c.must(os.RemoveAll(c.Nodes()[0].Dir)) }} {
		c.must(c.Kill(0))
		damage()
		c.must(c.StartNode(0))
		if s := c.status(); s.Cluster != id || !s.Nodes[0].Coordinator {
			t.Fatalf("the status is %+v", s)
		}
		c.wantBudget(0, "7", 70)
		fences = c.fencesRose(fences)
	}
}

func TestAFullRestartKeepsSettingsAndFencesEvenWithAnOldDisk(t *testing.T) {
	t.Parallel()
	cfg := local.Config{Nodes: 3, Shards: 3, Dir: t.TempDir()}
	c := start(t, cfg)
	goBack := c.saveDisk(0)
	c.status()
	// Only n0 and n1 have this write, so n0's old disk and n2's would make a quorum without it.
	c.must(c.Kill(2))
	c.setBudget("7", 70)
	fences, seeds := c.fences(2), c.Seeds()
	c.Stop()
	goBack()

	c = start(t, cfg)
	c.wantBudget(0, "7", 70)
	c.fencesRose(fences)
	if c.addr(2) != seeds[2] {
		t.Errorf("n2 moved from %s to %s", seeds[2], c.addr(2))
	}
}

func TestACoordinatorThatIsGoneIsReplaced(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Shards: 4})
	fences := c.fences(4)
	c.must(c.Kill(0))
	if s := c.status(); len(s.Nodes) != 3 || !s.Nodes[2].Coordinator {
		t.Fatalf("the status is %+v", s)
	}
	// Of the first three coordinators only one is left.
	c.must(c.Kill(1))
	c.fencesRose(fences)
}

func TestAChosenCoordinatorThatCannotTakeItsSeatSaysWhyAndIsPassedOver(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Shards: 4})
	var spare local.Node
	c.eventually("the spare's peer port is taken", func() bool {
		spare = c.Nodes()[index(c.find(func(n api.NodeStatus) bool { return !n.Coordinator }).Name)]
		taken, err := net.Listen("tcp", spare.Listen.Peer)
		if err == nil {
			t.Cleanup(func() { taken.Close() })
		}
		return err == nil
	})
	leaving := c.find(func(n api.NodeStatus) bool { return n.Name != spare.Name })
	c.eventually("a coordinator is drained", func() bool { return c.admin.Drain(t.Context(), leaving.Addr, api.Drain{}) == nil })
	why := regexp.MustCompile("not yet as the roster says.*why=")
	c.eventually("the spare says why it has no seat", func() bool {
		log, _ := os.ReadFile(spare.Log)
		return why.Match(log)
	})
	c.eventually("there is another to choose", func() bool { return c.admin.Drain(t.Context(), leaving.Addr, api.Drain{Undo: true}) == nil })
	c.status()
}

func TestAFounderWithAnEmptyDiskFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	binary, dir := localtest.Binary(t), t.TempDir()
	var addrs []string
	for range 3 {
		ports, claim, err := local.Reserve()
		if err != nil {
			t.Fatal(err)
		}
		defer claim.Close()
		addrs = append(addrs, ports.Addr)
	}
	c := cluster{TB: t}
	run := func(i int, flags ...string) (kill func()) {
		cmd := exec.Command(binary, append([]string{"node", "--shards", "3", "--dir", filepath.Join(dir, itoa(i)), "--listen", addrs[i]}, flags...)...)
		cmd.Stderr = t.Output()
		c.must(cmd.Start())
		kill = func() {
			cmd.Process.Kill()
			cmd.Wait()
		}
		t.Cleanup(kill)
		return kill
	}
	whole := func() (s api.Status) {
		c.eventually("three coordinators are ready", func() bool {
			s, _ = c.admin.Status(t.Context(), addrs[0])
			return s.Ready && len(s.Nodes) == 3 && s.Nodes[0].Coordinator && s.Nodes[1].Coordinator && s.Nodes[2].Coordinator
		})
		return s
	}
	killFounder, killB, killC := run(0, "--expect", "3"), run(1, "--join", addrs[0]), run(2, "--join", addrs[0])
	id := whole().Cluster

	// Everything stops, and the founder comes back first, with nobody to tell it of the cluster.
	killFounder()
	killB()
	killC()
	c.must(os.RemoveAll(filepath.Join(dir, "0")))
	run(0, "--expect", "3")
	time.Sleep(2 * time.Second)
	run(1, "--join", addrs[0])
	run(2, "--join", addrs[0])
	if got := whole().Cluster; got != id {
		t.Fatalf("cluster %s became %s", id, got)
	}
}

func TestARestoredClusterKeepsSettingsAndFencesRise(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 4})
	c.setBudget("7", 70)
	backup, err := c.admin.Backup(t.Context(), c.addr(1))
	c.must(err)
	c.must(c.admin.Drain(t.Context(), c.addr(1), api.Drain{})) // epochs rise after the backup
	fences := c.fences(4)
	c.Stop()

	dir := t.TempDir()
	backup, err = backup.Skip(10, 0)
	c.must(err)
	c.must(node.Restore(filepath.Join(dir, "n0"), backup))
	restored := time.Now()
	c = start(t, local.Config{Dir: dir})
	if took := time.Since(restored); took < wire.MaxTrust {
		t.Errorf("it served after %v, when clients of the old cluster could still trust their locks", took)
	}
	c.wantBudget(0, "7", 70)
	c.fencesRose(fences)
	if shards := c.status().Shards; shards != 4 {
		t.Errorf("it has %d shards", shards)
	}
}

func TestWithAnExternalEtcdOneNodeOfThreeIsEnough(t *testing.T) {
	t.Parallel()
	etcd := etcdtest.Start(t)
	c := start(t, local.Config{Nodes: 3, Shards: 3, Args: func(int) []string { return []string{"--etcd", "http://" + etcd} }})
	fences := c.fences(3)
	controller := index(c.find(func(n api.NodeStatus) bool { return n.Controller }).Name)
	c.must(c.Kill(controller))
	c.must(c.Kill((controller + 1) % 3))
	c.fencesRose(fences)
	if s := c.status(); len(s.Nodes) != 1 || s.Nodes[0].Coordinator {
		t.Errorf("the status is %+v", s)
	}
}

// n2 is replaced by n3 and never hears of it. With n0's old disk it is a majority of the voters that both remember,
// and they cannot tell whether n1 and n3 are down, or are a majority of the present ones beyond a partition.
func TestAnOldDiskAndAReplacedVoterStartNoSecondCluster(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Shards: 4})
	c.status()
	c.must(c.Signal(0, syscall.SIGSTOP)) // a restart would give it a new member, of which n2 would hear
	time.Sleep(100 * time.Millisecond)
	dir, old := c.Nodes()[0].Dir, filepath.Join(t.TempDir(), "old")
	c.must(os.CopyFS(old, os.DirFS(dir)))
	c.must(c.Signal(0, syscall.SIGCONT))
	c.must(c.Kill(2))
	c.eventually("n3 votes", func() bool { return c.seat(3).Votes() })
	c.status()
	wantKept := c.makeHistory(4)
	for _, i := range []int{0, 1, 3} {
		c.must(c.Kill(i))
	}
	c.must(errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(old)), c.StartNode(0), c.StartNode(2)))
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if c.seat(0).Running || c.seat(2).Running {
			t.Fatal("etcd runs on the old voters")
		}
	}
	c.must(errors.Join(c.StartNode(1), c.StartNode(3)))
	wantKept()
}

// One silent node is no majority of anything.
func TestFourNodesStartAgainWithoutOneOfTheirVoters(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Shards: 4})
	fences := c.fences(4)
	gone := index(c.find(func(n api.NodeStatus) bool { return n.Coordinator && n.Name != "n0" }).Name)
	for i := range 4 {
		c.must(c.Kill(i))
	}
	for i := range 4 {
		if i != gone {
			c.must(c.StartNode(i))
		}
	}
	c.status()
	c.fencesRose(fences)
}
