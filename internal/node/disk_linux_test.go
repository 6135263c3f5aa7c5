package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"rowlock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// limitFiles stands in for a full disk, and needs no privileges: node i can write no file beyond that size.
// Its log is a file too, and so has a gap.
func (c cluster) limitFiles(i int, size uint64) (lift func()) {
	c.Helper()
	set := func(size uint64) {
		c.must(unix.Prlimit(c.Nodes()[i].PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
	}
	set(size)
	return func() { set(unix.RLIM_INFINITY) }
}

// awaitUnwritable writes again and again, until coordinator i has given up its vote and says why.
func (c cluster) awaitUnwritable(i int, write func()) {
	c.Helper()
	c.eventually("the coordinator says that it cannot write", func() bool {
		if !c.Running(i) {
			c.Fatalf("n%d has ended by itself", i)
		}
		write()
		h, _ := c.admin.Hello(c.Context(), c.addr(i), api.Greeting{})
		return strings.Contains(h.Waiting, "cannot write to the data folder")
	})
}

func TestAFullDiskCostsACoordinatorOnlyItsVote(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	wantKept := c.holdEverywhere(3)
	budget := 70
	// With the first size its checkpoint fails too. A leader and a follower fail in different places.
	for size, role := range map[uint64]func(api.NodeStatus) bool{0: leads, 4096: func(n api.NodeStatus) bool { return !n.Leader }} {
		i := index(c.find(role).Name)
		lift := c.limitFiles(i, size)
		c.awaitUnwritable(i, func() {
			budget++
			_, _ = c.admin.SetTable(t.Context(), c.addr((i+1)%3), api.TableChange{Table: "7", Budget: &budget}) // it may meet an election
		})
		c.setBudget("7", 70)
		lift()
		c.status() // every coordinator votes
	}
	wantKept()
}

// The first limit lets the log's file be made only in part.
func TestAFullDiskCostsNoPreparedTransaction(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	client, names := c.dialVia(0), []string(nil)
	prepareEverywhere := func() {
		txn, name := client.Begin(), fmt.Sprint("xid-", len(names))
		for table := range rowlock.Table(3) {
			_, err := txn.Lock(t.Context(), table, rowlock.Exclusive, rowlock.Int(int64(len(names))))
			c.must(err)
		}
		c.must(txn.Prepare(t.Context(), name))
		names = append(names, name)
	}
	for _, size := range []uint64{8192, 4096} {
		lift := c.limitFiles(1, size)
		c.eventually("the status names the disk", func() bool {
			prepareEverywhere()
			status, _ := c.admin.Status(t.Context(), c.addr(0))
			return strings.Contains(status.Risk, "n1 cannot write its log")
		})
		if size == 8192 {
			lift()
			c.eventually("the disk works again", func() bool { return c.status().Risk == "" })
			time.Sleep(12 * time.Second) // until its shards have tried it
		}
	}
	c.must(c.KillAll())
	for i := range 3 {
		c.must(c.StartNode(i))
	}
	c.status()
	for _, name := range names {
		_, err := client.Attach(t.Context(), name)
		c.must(err)
	}
}

// startWithASmallDisk returns three nodes, of which n1 has a file system of its own. The test sees that at seen, and can remount it.
func startWithASmallDisk(t *testing.T) (c cluster, seen string, remount func(options string)) {
	dir := t.TempDir()
	disk := filepath.Join(dir, "n1")
	if err := os.Mkdir(disk, 0o700); err != nil {
		t.Fatal(err)
	}
	// The disk is mounted only for a process that keeps it, whose namespaces the node enters.
	keeper := exec.CommandContext(t.Context(), localtest.Tool(t, "unshare", "util-linux"), "--map-root-user", "--mount",
		"sh", "-c", `mount -t tmpfs -o size=48m disk "$0" && echo mounted && exec cat`, disk)
	nsenter := localtest.Tool(t, "nsenter", "util-linux")
	in, _ := keeper.StdinPipe()
	out, _ := keeper.StdoutPipe()
	if err := keeper.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { in.Close(); keeper.Wait() })
	enter := []string{nsenter, "--target", itoa(keeper.Process.Pid), "--user", "--mount", "--preserve-credentials"}
	seen = fmt.Sprintf("/proc/%d/root%s", keeper.Process.Pid, disk)
	if n, _ := out.Read(make([]byte, 8)); n == 0 || exec.Command(enter[0], append(enter[1:], "true")...).Run() != nil || unix.Access(seen, unix.W_OK) != nil {
		t.Skip("this machine lets no test mount a small file system") // no package can mend that, so it is not localtest.Missing
	}
	c = start(t, local.Config{Dir: dir, Nodes: 3, Shards: 3, Wrap: func(i int, argv []string) []string {
		if i == 1 {
			return slices.Concat(enter, argv)
		}
		return argv
	}})
	return c, seen, func(options string) {
		c.eventually("the disk is remounted", func() bool { // it can stay busy for some milliseconds after its node has ended
			out, err := exec.Command(enter[0], slices.Concat(enter[1:], []string{"mount", "-o", "remount,bind," + options, disk})...).CombinedOutput()
			if err != nil {
				t.Logf("%v: %s", err, out)
			}
			return err == nil
		})
	}
}

func TestTheOthersStartBesideACoordinatorWhoseDiskIsReadOnly(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, _, remount := startWithASmallDisk(t)
	fences := c.fences(3)
	c.kill(0, 1, 2)
	remount("ro")
	c.start(0, 1, 2)
	c.awaitUnwritable(1, func() {})
	c.fencesRose(fences)
	remount("rw")
	c.status() // every coordinator votes
}

// This disk is really full, at first when the coordinator starts, and then while it votes.
func TestACoordinatorVotesAgainOnceItsDiskHasRoom(t *testing.T) {
	t.Parallel()
	c, seen, _ := startWithASmallDisk(t)
	ballast, err := os.Create(filepath.Join(seen, "ballast"))
	c.must(err)
	defer ballast.Close()
	fill := func() {
		for err = nil; err == nil; {
			_, err = ballast.Write(make([]byte, 64<<10))
		}
		if !errors.Is(err, unix.ENOSPC) {
			t.Fatal(err)
		}
	}
	free := func() {
		c.must(ballast.Truncate(0))
		_, err := ballast.Seek(0, 0)
		c.must(err)
		c.status() // every coordinator votes
	}

	c.kill(1)
	c.must(os.RemoveAll(filepath.Join(seen, "etcd")))
	fill()
	c.start(1)
	c.awaitUnwritable(1, func() {})
	c.eventually("n1 owns a shard", func() bool {
		s, _ := c.admin.Status(t.Context(), c.addr(0))
		return slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == "n1" && len(n.Shards) > 0 })
	})
	c.fences(3)
	free()

	c.awaitEven()
	wantKept := c.holdEverywhere(3)
	etcd := etcdtest.Store(t, c.Nodes()[0].Listen.Etcd)
	c.awaitUnwritable(1, func() {
		fill() // also the room that its member has given back
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = etcd.Do(ctx, clientv3.OpPut("ballast", strings.Repeat("x", 100<<10))) // it may meet an election
	})
	c.setBudget("7", 70)
	free()
	wantKept()
}

func TestAnOwnerWithAFullDiskFollowsTheCoordinatorsWhenTheyMove(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 7, Coordinators: 3, Shards: 7})
	c.awaitEven()
	wantKept := c.holdEverywhere(7)
	c.limitFiles(6, 0)
	for from := range 3 {
		c.move(from, from, from+3)
	}
	budget := 70
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err := c.admin.SetTable(ctx, c.addr(3), api.TableChange{Table: "7", Budget: &budget})
	c.must(err)
	c.eventually("n6 has heard of the setting", func() bool {
		tables, _ := c.admin.Tables(ctx, c.addr(6))
		return tables.Of("7").Budget == budget
	})
	wantKept()
}
