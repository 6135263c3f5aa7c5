package node_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rowlock/internal/api"
	"rowlock/internal/lab/local"
	"rowlock/internal/lab/local/localtest"
)

// latecomer starts a node of which no disk has heard.
func (c cluster) latecomer() (addr string, process *os.Process) {
	ports, claim, err := local.Reserve()
	c.must(err)
	cmd := exec.Command(localtest.Binary(c), "node", "--name", "late", "--dir", c.TempDir(), "--listen", ports.Addr, "--join", strings.Join(c.Seeds(), ","))
	log, err := os.Create(c.latecomersLog())
	c.must(err)
	defer log.Close()
	cmd.Stderr = log
	c.must(cmd.Start())
	c.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
		claim.Close()
	})
	return ports.Addr, cmd.Process
}

func (c cluster) latecomersLog() string {
	return filepath.Join(filepath.Dir(c.Nodes()[0].Log), "late.log")
}

func (c cluster) votes(addr string) bool {
	h, _ := c.admin.Hello(c.Context(), addr, api.Hello{Addr: addr})
	return h.Seat.Votes()
}

func (c cluster) says(via int, problem string) bool {
	s, _ := c.admin.Status(c.Context(), c.addr(via))
	return strings.Contains(s.Problem, problem)
}

func (c cluster) forget(via int, nodes ...string) {
	c.Helper()
	args := append([]string{"forget", "--addr", c.addr(via)}, nodes...)
	if out, err := exec.Command(localtest.Binary(c), args...).CombinedOutput(); err != nil {
		c.Fatalf("%v: %v: %s", args, err, out)
	}
}

// n2 is lost, and then a node joins. n0 comes back beside n2 with a disk from the moment of that loss, and
// the two see just what they would after a power cut. So the latecomer and n1, out of their reach, must be no quorum.
func TestAnOldDiskAndALatecomerMakeNoSecondCluster(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	c.must(errors.Join(c.Signal(0, syscall.SIGSTOP), c.Kill(2)))
	time.Sleep(100 * time.Millisecond)
	dir, old := c.Nodes()[0].Dir, filepath.Join(t.TempDir(), "old")
	c.must(errors.Join(os.CopyFS(old, os.DirFS(dir)), c.Signal(0, syscall.SIGCONT)))
	addr, late := c.latecomer()
	c.eventually("n2 is replaced, or cannot be", func() bool { return c.votes(addr) || c.says(1, "rowlock forget n2") })
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end) && !c.votes(addr); { // longer than a replacement waits
		time.Sleep(50 * time.Millisecond)
	}
	replaced, fences := c.votes(addr), c.fences(3)

	c.must(errors.Join(c.Kill(0), c.Signal(1, syscall.SIGSTOP), late.Signal(syscall.SIGSTOP)))
	c.must(errors.Join(os.RemoveAll(dir), os.Rename(old, dir), c.StartNode(0), c.StartNode(2)))
	c.eventually("n0 and n2 have a quorum", func() bool {
		_, err := c.admin.Backup(t.Context(), c.addr(0))
		return err == nil
	})
	if replaced {
		t.Fatal("n0 and n2 have a quorum, and n1 and the latecomer are another")
	}
	c.must(errors.Join(c.Signal(1, syscall.SIGCONT), late.Signal(syscall.SIGCONT)))
	c.status()
	c.fencesRose(fences)
}

// After a start from an old disk, a node that returns can tell of a roster that etcd has forgotten, with a higher revision than its own.
func TestARosterThatEtcdHasForgottenDoesNotStayOnDisks(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	greet := func(i int, h api.Hello) api.Hello {
		c.eventually("a node answers", func() bool {
			answer, err := c.admin.Hello(t.Context(), c.addr(i), h)
			if err == nil {
				h = answer
			}
			return err == nil
		})
		return h
	}
	forgotten := greet(0, api.Hello{Addr: c.addr(0)})
	forgotten.Roster.Revision += 1_000_000
	for i := range 3 {
		greet(i, forgotten)
	}
	c.eventually("every node has etcd's roster", func() bool {
		return !slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool {
			return greet(i, api.Hello{Addr: c.addr(i)}).Roster.Revision == forgotten.Roster.Revision
		})
	})
}

func TestALatecomerReplacesACoordinatorThatIsForgotten(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	c.must(c.Kill(2))
	addr, _ := c.latecomer()
	c.eventually("the status asks for it", func() bool { return c.says(0, "rowlock forget n2") })
	c.eventually("a log does", func() bool {
		n0, _ := os.ReadFile(c.Nodes()[0].Log)
		n1, _ := os.ReadFile(c.Nodes()[1].Log)
		late, _ := os.ReadFile(c.latecomersLog()) // after a stall it may be the controller
		return strings.Contains(string(n0)+string(n1)+string(late), "rowlock forget n2")
	})
	c.forget(1, "n2")
	if c.status(); !c.votes(addr) {
		t.Error("the cluster is ready, and the latecomer does not vote")
	}
}

func TestThreeOfFiveStartOnceTheOthersAreEmptyOrForgotten(t *testing.T) {
	t.Parallel()
	for name, wayOut := range map[string]func(cluster){
		"forgotten": func(c cluster) { c.forget(1, "n3", "n4") },
		"empty": func(c cluster) {
			c.must(errors.Join(os.RemoveAll(c.Nodes()[3].Dir), os.RemoveAll(c.Nodes()[4].Dir), c.StartNode(3), c.StartNode(4)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: 5, Shards: 5})
			fences := c.fences(5)
			c.must(errors.Join(c.Signal(0, syscall.SIGSTOP), c.Signal(1, syscall.SIGSTOP), c.Signal(2, syscall.SIGSTOP))) // so that nobody is removed
			for i := range 5 {
				c.must(c.Kill(i))
			}
			c.must(errors.Join(c.StartNode(0), c.StartNode(1), c.StartNode(2)))
			c.eventually("the status says whom they wait for", func() bool { return c.says(0, "all but one of n3, n4") })
			wayOut(c)
			c.status()
			c.fencesRose(fences)
		})
	}
}

func TestTheOnlyVoterStartsOnceTheOtherNodeIsForgotten(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 2})
	fences := c.fences(2)
	c.must(errors.Join(c.Kill(0), c.Kill(1), c.StartNode(0)))
	c.seat(0)
	c.forget(0, c.addr(1))
	c.fencesRose(fences)
}
