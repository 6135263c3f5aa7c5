package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// awaitSeats waits until no move is under way, and every coordinator votes and is as wanted, by its number.
func (c cluster) awaitSeats(via int, what string, wanted func(seats []int) bool) (seats []int) {
	c.Helper()
	c.eventually(what, func() bool {
		h, err := c.admin.Hello(c.Context(), c.addr(via), api.Greeting{})
		list := h.Latest().Coordinators
		seats = nil
		for _, n := range list.Nodes {
			seats = append(seats, index(n.Name))
		}
		slices.Sort(seats)
		return err == nil && !list.Moving() && wanted(seats)
	})
	c.awaitVotes(seats...)
	return seats
}

func exactly(nodes ...int) func([]int) bool {
	return func(seats []int) bool { return slices.Equal(seats, nodes) }
}

func fiveWithout(nodes ...int) func([]int) bool {
	return func(seats []int) bool {
		return len(seats) == 5 && !slices.ContainsFunc(seats, func(i int) bool { return slices.Contains(nodes, i) })
	}
}

func TestTheLossOfThreeCoordinatorsInTurnAbortsOnlyTheirOwnHolders(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 9, Coordinators: 3, Heal: true, Shards: 9})
	c.command("lease", "--addr", c.addr(0), "3s") // so that a machine that is short of CPU aborts nobody
	c.awaitSeats(8, "three seats have grown to five", fiveWithout())
	client, holders := c.dialVia(8), map[int]*rowlock.Txn{}
	for _, n := range c.awaitEven().Nodes[3:] {
		holders[index(n.Name)], _ = c.hold(client, rowlock.Table(n.Shards[0]))
	}
	for i := range 3 {
		c.kill(i)
		c.awaitSeats(8, "the dead are replaced", fiveWithout(everyNode(i+1)...))
	}
	c.start(0, 1, 2)
	c.awaitSeats(8, "the named have their seats again", func(seats []int) bool { return len(seats) == 5 && seats[2] == 2 })
	for i, txn := range holders {
		if err := txn.Validate(t.Context()); err != nil {
			t.Errorf("the holder at n%d: %v", i, err)
		}
	}
}

func TestFixedCoordinatorsAreReplacedOnlyOnceAnOperatorAllowsIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 6, Coordinators: 3, Heal: true, Shards: 3, Args: scratch(4, 5)})
	c.command("coordinators", "--addr", c.addr(1), "fixed")
	c.kill(everyNode(6)...)
	c.start(everyNode(6)...)
	c.status()
	c.kill(0)
	time.Sleep(6 * time.Second) // twice what a dead coordinator is given
	var s api.Status
	c.eventually("the status warns", func() bool {
		s, _ = c.admin.Status(t.Context(), c.addr(1))
		return strings.Contains(s.Risk, "one more loss")
	})
	if !s.Coordinators.Has(c.addr(0)) {
		t.Fatalf("the coordinators have become %v", s.Coordinators.Nodes)
	}
	c.command("coordinators", "--addr", c.addr(1), "auto")
	c.awaitSeats(1, "the only other node with a lasting folder has the seat", exactly(1, 2, 3))
}

func TestAMoveChangesWhichCoordinatorsAClusterPrefers(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 6, Shards: 3})
	c.move(1, 0, 5)
	c.wantCoordinators("n1 n2 n3 n4 n5")
	localtest.WantMistake(t, "move-coordinator --addr "+c.addr(1)+" n1 "+c.addr(2), "n2 is a coordinator already")
	c.kill(1)
	c.awaitSeats(2, "the last choice stands in", exactly(0, 2, 3, 4, 5))
	c.move(2, 1, 0)
	if s := c.status(); s.Seating.Names(c.addr(1)) || !s.Seating.Names(c.addr(0)) {
		t.Errorf("the cluster prefers %v", s.Seating.Named)
	}
}

func TestFiveSeatsShrinkToThreeAsNodesStopOneByOne(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 7, Coordinators: 3, Heal: true, Shards: 3})
	c.awaitSeats(0, "three seats have grown to five", fiveWithout())
	wantKept := c.makeHistory(3)
	for i := 3; i < 7; i++ {
		c.term(i)
	}
	c.command("give-up", "--addr", c.addr(0), "n3", "n4", "n5", "n6") // which refuses a coordinator
	c.kill(0, 1, 2)
	c.start(0, 1, 2)
	wantKept()
}

func TestFiveNodesShrinkToFourOnceTheFifthSeatIsMovedAway(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Coordinators: 5, Heal: true, Shards: 3})
	wantKept := c.makeHistory(3)
	c.term(4)
	c.command("move-coordinator", "--addr", c.addr(0), "n4", c.addr(3), "--stopped", "n4")
	c.status()
	c.kill(0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	wantKept()
}

func TestSeatsSpreadOutAgainWhenASilentZoneIsBack(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 9, Coordinators: 3, Heal: true, Zones: 3, Shards: 3})
	spread := func(seats []int) bool {
		var inZone [3]int
		for _, i := range seats {
			inZone[i%3]++
		}
		return len(seats) == record.MostSeats && slices.Max(inZone[:]) == 2
	}
	seats := c.awaitSeats(0, "five seats are spread", spread)
	z := seats[3] % 3 // it has two of them
	zone, other := []int{z, z + 3, z + 6}, (z+1)%3
	for _, i := range zone {
		c.must(c.Signal(i, syscall.SIGSTOP))
	}
	c.awaitSeats(other, "the other zones have all five", fiveWithout(zone...))
	for _, i := range zone {
		c.must(c.Signal(i, syscall.SIGCONT))
	}
	c.awaitSeats(other, "they are spread again", spread)
}

func TestTheGrantorsBesideAnExternalEtcdAreInDifferentZones(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	etcd := etcdtest.Start(t)
	c := start(t, local.Config{Nodes: 9, Zones: 3, Shards: 3, Etcd: etcd})
	view := placement.NewView(etcdtest.Store(t, etcd), 3)
	c.eventually("each zone has one", func() bool {
		m, _ := view.Refresh(t.Context())
		zones := map[int]bool{}
		for _, n := range m.Chosen.Nodes {
			zones[index(n.Name)%3] = true
		}
		return len(zones) == 3
	})
}

// BenchmarkReplace reports how long it takes until five vote again, when the first coordinator of nine nodes is lost, or the first two.
func BenchmarkReplace(b *testing.B) {
	for name, fault := range map[string]struct {
		signal syscall.Signal
		count  int
	}{"kill": {syscall.SIGKILL, 1}, "pause": {syscall.SIGSTOP, 1}, "pause-two": {syscall.SIGSTOP, 2}} {
		b.Run(name, func(b *testing.B) {
			c := start(b, local.Config{Nodes: 9})
			var seconds []float64
			for b.Loop() {
				victims, began := everyNode(fault.count), time.Now()
				for _, i := range victims {
					c.must(c.Signal(i, fault.signal))
				}
				c.awaitSeats(4, "they are replaced", fiveWithout(victims...))
				seconds = append(seconds, time.Since(began).Seconds())
				for _, i := range victims {
					_ = c.Kill(i) // it may be dead
				}
				c.start(victims...)
				c.awaitSeats(4, "they are back", exactly(everyNode(5)...))
			}
			reportTimes(b, seconds)
		})
	}
}

func TestAMoveToANodeThatCannotWriteIsRefusedAndHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 1})
	c.eventually("a folder is in the file's way", func() bool { return os.Mkdir(filepath.Join(c.Nodes()[3].Dir, "node.json.new"), 0o700) == nil })
	c.setBudget("7", 70)
	c.eventually("n3 has failed to save that", func() bool { return c.hello(c.addr(3)).Heard != nil })
	localtest.WantMistake(t, "move-coordinator --timeout 30s --addr "+c.addr(0)+" n2 "+c.addr(3), "n3 cannot write")
	c.move(0, 2, 4)
}
