package node_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/folder"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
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
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 6, Coordinators: 3, Shards: 6})
	check := c.occupy(6)
	for i := range 3 {
		c.move(i, i, 3+i)
	}
	c.wantCoordinators("n3 n4 n5")
	check()

	// The new ones start again without those of the old that have been given up.
	c.setBudget("7", 70)
	c.term(0)
	c.term(1)
	c.command("give-up", "--addr", c.addr(3), "n0", "n1")
	c.kill(2, 3, 4, 5)
	c.start(2, 3, 4, 5)
	c.status()
	c.wantBudget(3, "7", 70)
}

// n0's old disk says that it may start alone, and n1 is out of its reach. So no command may have made n1 a coordinator.
func TestAnOldDiskOfTheOnlyCoordinatorStartsNoSecondCluster(t *testing.T) {
	suite.Long(t)
	for name, try := range map[string]func(cluster) error{
		"a move": func(c cluster) error {
			_, err := c.admin.MoveCoordinator(c.Context(), c.addr(0), api.MoveCoordinator{From: "n0", To: c.addr(1)})
			return err
		},
		"a recovery": func(c cluster) error {
			c.kill(0)
			c.empty(0)
			c.start(0)
			c.waitsFor(0, "are empty", 0)
			_, err := c.admin.Recover(c.Context(), c.addr(1), api.Recover{Coordinators: []string{c.addr(1)}, SkipEpochs: 10_000})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, network := startBehindProxies(t, local.Config{Nodes: 2, Shards: 2})
			c.setBudget("7", 70)
			c.term(1)
			c.command("give-up", "--addr", c.addr(0), "n1")
			goBack := c.copyDisk(0)
			c.start(1)
			c.awaitEven()
			wantKept := c.makeHistory(2)
			if err := try(c); err == nil {
				c.status()
			} else if !strings.Contains(err.Error(), "only coordinator") {
				t.Fatal(err)
			}
			heal := network.apart([]int{0}, []int{1})
			c.kill(0)
			goBack()
			c.start(0)
			c.hold(c.dialVia(0), 2)
			if s, err := c.admin.Status(t.Context(), c.addr(1)); err != nil || s.Quorum {
				t.Fatalf("n0 grants by itself, and n1 has the status %+v (%v)", s, err)
			}
			heal()
			wantKept()
		})
	}
}

func TestTheOnlyCoordinatorIsRecoveredAtItsOwnAddress(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 2})
	fences := c.fences(2)
	c.kill(0)
	c.empty(0)
	c.start(0)
	c.waitsFor(0, "are empty", 0)
	c.command("recover", c.addr(0))
	c.fencesRose(fences)
}

// They are enough to start the old cluster, and none of them took part in the recovery. Only their seeds know of it.
func TestStoppedCoordinatorsThatAllReturnFollowTheRecovery(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(itoa(size), func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: size + 1, Coordinators: size, Shards: 4})
			fences := c.fences(4)
			c.kill(everyNode(size)...)
			c.command("recover", c.addr(size), "--stopped", strings.Join(c.Seeds()[:size], ","))
			id := c.status().Cluster
			before, _ := os.ReadFile(c.Nodes()[0].Log)
			c.start(everyNode(size)...)
			// To ask for a status would make the node ask around.
			c.eventually("n0 joins "+id, func() bool {
				log, _ := os.ReadFile(c.Nodes()[0].Log)
				since := string(log[len(before):])
				if strings.Contains(since, "starting etcd afresh") {
					t.Fatalf("n0 has started the cluster that %s replaced", id)
				}
				return strings.Contains(since, "msg=joined")
			})
			c.wantCoordinators("n" + itoa(size))
			c.fencesRose(fences)
		})
	}
}

// After several disks have gone back, a node can tell of a raft group that the coordinators have forgotten, with a higher generation
// than their own. If that stayed on their disks, nothing would count as saved any more.
func TestACheckpointThatEtcdHasForgottenDoesNotStayOnDisks(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Shards: 4})
	path := func(i int) string { return filepath.Join(c.Nodes()[i].Dir, "node.json") }
	read := func(i int) (d membership.Disk) {
		_, err := folder.Read(path(i), &d)
		c.must(err)
		return d
	}
	c.kill(3)
	forgotten := read(3)
	forgotten.Cluster.Group, forgotten.Cluster.Generation = "forgotten", 1000
	// n3 cannot write its folder, so it goes on telling of that.
	c.must(errors.Join(folder.Write(path(3), forgotten), os.Mkdir(path(3)+".new", 0o700)))
	c.start(3)
	c.status()
	for i := range 3 {
		// The command is refused, but only once the node has asked around.
		localtest.WantMistake(t, "recover --addr "+c.addr(i)+" "+c.addr(3), "needs no recovery")
	}
	c.setBudget("7", 70)
	c.eventually("every coordinator has etcd's checkpoint", func() bool {
		return !slices.ContainsFunc(everyNode(3), func(i int) bool { return read(i).Tables["7"].Budget != 70 })
	})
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

// moveToAStalledNode begins to move n0's fixed seat to n3.
func moveToAStalledNode(t *testing.T, nodes int) cluster {
	c := start(t, local.Config{Nodes: nodes, Coordinators: 3, Shards: 4})
	c.awaitEven()
	c.stallDisk(c.Nodes()[3].Dir) // so the first move stays under way
	go c.admin.MoveCoordinator(t.Context(), c.addr(1), api.MoveCoordinator{From: "n0", To: c.addr(3)})
	c.eventually("the move has begun", func() bool {
		s, _ := c.admin.Status(t.Context(), c.addr(1))
		return s.Coordinators.Moving()
	})
	return c
}

func TestAMoveDoesNotTakeAnotherToTheSameNodeForItsOwn(t *testing.T) {
	t.Parallel()
	c := moveToAStalledNode(t, 4)
	for _, from := range []string{"n2", "nobody"} {
		localtest.WantMistake(t, "move-coordinator --addr "+c.addr(1)+" "+from+" "+c.addr(3), "n3 is still taking the place of n0")
	}
	for _, from := range []string{"n0", c.addr(0)} { // the same move, asked for again, waits
		localtest.WantMistake(t, "move-coordinator --timeout 300ms --addr "+c.addr(1)+" "+from+" "+c.addr(3), "deadline exceeded")
	}
	localtest.WantMistake(t, "move-coordinator --timeout 300ms --addr "+c.addr(1)+" n0 "+c.addr(3), "or name another node instead")
	localtest.WantMistake(t, "move-coordinator --addr "+c.addr(1)+" n2 "+c.addr(3), "reach all its ports. If they are fixed, you can instead move the seat from n3")
}

func TestAFixedSeatWhoseMoveCannotFinishCanGoToAnotherNode(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := moveToAStalledNode(t, 5)
	_, err := c.admin.MoveCoordinator(t.Context(), c.addr(1), api.MoveCoordinator{From: "n0", To: c.addr(4)})
	c.must(err)
}

func TestAFixedSeatsMoveThatIsTakenBackDoesNotSeemToSucceed(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Coordinators: 3, Shards: 4})
	c.awaitEven()
	c.stallDisk(c.Nodes()[3].Dir)
	first := make(chan error, 1)
	go func() {
		_, err := c.admin.MoveCoordinator(t.Context(), c.addr(1), api.MoveCoordinator{From: "n0", To: c.addr(3)})
		first <- err
	}()
	c.eventually("the move has begun", func() bool { return c.hello(c.addr(1)).Disk.Coordinators.Moving() })
	list, err := c.admin.MoveCoordinator(t.Context(), c.addr(1), api.MoveCoordinator{From: "n3", To: c.addr(0)})
	if c.must(err); !list.Has(c.addr(0)) || list.Has(c.addr(3)) {
		t.Errorf("the coordinators are %v", list.Nodes)
	}
	if <-first == nil {
		t.Error("the move to n3 has succeeded too")
	}
}

// moveFromASilentCoordinator begins to move n0, whose machine has lost its power, to n3. It returns once n3 votes.
func moveFromASilentCoordinator(t *testing.T) cluster {
	c := start(t, local.Config{Nodes: 4, Coordinators: 3, Shards: 4})
	c.must(c.Signal(0, syscall.SIGSTOP))
	c.eventually("n0 has been replaced", func() bool { return c.owner(1, 0).Node != "n0" })
	go c.admin.MoveCoordinator(t.Context(), c.addr(1), api.MoveCoordinator{From: "n0", To: c.addr(3)})
	for end := time.Now().Add(patience); !c.logged(3, "now votes"); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("n3 never voted")
		}
	}
	return c
}

func (c cluster) wantMoveToFinish(via int) {
	c.Helper()
	var s api.Status
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		if s, _ = c.admin.Status(c.Context(), c.addr(via)); s.Quorum && !s.Coordinators.Moving() {
			return
		}
	}
	c.Errorf("all the present coordinators run with their folders, and after 30 s the status says: %s", s.Problem)
}

func TestAMoveFromADeadCoordinatorFinishesAfterItsTargetRestarts(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := moveFromASilentCoordinator(t)
	c.kill(3, 0)
	c.start(3)
	c.wantMoveToFinish(3)
}

func TestAMoveFromADeadCoordinatorFinishesAfterAFullStop(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := moveFromASilentCoordinator(t)
	c.kill(3, 2, 1, 0)
	c.empty(0)
	c.start(0, 1, 2, 3)
	c.wantMoveToFinish(3)
}

// A full start waits for every keeper, so it takes an operator's word that n0 has stopped.
func TestAMoveFromACoordinatorThatStaysDeadFinishesAfterAFullStopAndARecovery(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := moveFromASilentCoordinator(t)
	c.kill(3, 2, 1, 0)
	c.start(1, 2, 3)
	c.waitsFor(1, "n0", 1, 2, 3)
	c.command("recover", c.addr(1), c.addr(2), c.addr(3), "--stopped", "n0")
	c.wantMoveToFinish(3)
	c.hold(c.dialVia(3), 0)
}

// n0 has been dead for a while. n1 restarts with its own folder, and n2 runs throughout.
func TestTwoOfThreeCoordinatorsServeAgainAfterOneOfThemRestarts(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for name, stop := range map[string]func(cluster){
		"SIGTERM": func(c cluster) { c.term(1) },
		"SIGKILL": func(c cluster) { c.kill(1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: 4, Coordinators: 3, Heal: true, Shards: 4})
			c.kill(0)
			time.Sleep(15 * time.Second) // time for the others to draw any conclusion
			_, fence := c.hold(c.dialVia(2), 0)
			stop(c)
			c.start(1)
			time.Sleep(5 * time.Second)

			ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
			defer cancel()
			var grant rowlock.Grant
			client, err := rowlock.Dial(ctx, c.Seeds()[1:])
			if err == nil {
				defer client.Close()
				grant, err = client.Begin().Lock(ctx, 0, rowlock.Exclusive, rowlock.Int(2))
			}
			if s, _ := c.admin.Status(t.Context(), c.addr(2)); err != nil || !s.Quorum {
				t.Fatalf("30 s after the restart a lock gets %v, and the status says: %s", err, s.Problem)
			} else if grant.Fence <= fence {
				t.Errorf("the fence went from %#x to %#x", fence, grant.Fence)
			}
		})
	}
}

// n2 is cut off for a while, and n1 is lost before it returns. A majority runs.
func TestTwoOfThreeSaveAChangeAfterOneOfAPairIsLost(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 3, Shards: 3})
	heal := network.apart([]int{2}, []int{0, 1})
	time.Sleep(15 * time.Second) // time for the others to draw any conclusion
	c.kill(1)
	heal()
	c.hold(c.dialVia(0, 2), 0)
	c.eventually("n0 and n2 save a change", func() bool {
		_, err := c.admin.SetTable(t.Context(), c.addr(0), api.TableChange{Table: "7", Budget: new(70)})
		return err == nil
	})
}

// It is a round of reboots, each long enough for the others to notice. The next begins as soon as the last node votes again.
func TestOneOfAPairThatStopsByChoiceLeavesTheOtherFreeToSave(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 1})
	c.must(c.admin.Drain(t.Context(), c.addr(1), api.Drain{})) // so that it has nothing to hand over
	c.term(2)
	time.Sleep(15 * time.Second) // time for the others to draw any conclusion
	c.start(2)
	c.awaitVotes(2)
	c.term(1)
	c.hold(c.dialVia(0, 2), 0)
	c.eventually("n0 and n2 save a change", func() bool {
		_, err := c.admin.SetTable(t.Context(), c.addr(0), api.TableChange{Table: "7", Budget: new(70)})
		return err == nil
	})
}

// n3 was the last to become a coordinator, and is the one that runs throughout.
// Two keepers of four cannot tell what the others have saved.
func TestTwoOfThreeWaitForAKeeperAfterACrashBesideTheLastNewcomer(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Coordinators: 3, Heal: true, Shards: 4})
	c.move(2, 0, 3)
	c.status()
	c.kill(0, 2)
	time.Sleep(15 * time.Second) // time for the others to draw any conclusion
	c.kill(1)
	c.start(1)
	time.Sleep(15 * time.Second)
	c.waitsFor(1, "n2", 1)
	c.start(0, 2)
	c.hold(c.dialVia(3), 0)
}

func TestThreeOfFiveCoordinatorsServeAgainAfterOneOfThemRestarts(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Coordinators: 5, Heal: true, Shards: 5})
	c.kill(3, 4)
	time.Sleep(15 * time.Second) // time for the others to draw any conclusion
	c.kill(1)
	c.start(1)
	time.Sleep(15 * time.Second)
	if s, _ := c.admin.Status(t.Context(), c.addr(0)); !s.Quorum {
		t.Fatalf("15 s after the restart the status says: %s", s.Problem)
	}
}

// n0 and n2 see what they would if n3 and n4 had died, and n1 had then crashed. To go on would lose a setting that was confirmed.
func TestThreeOfFiveKeepersWaitAfterOneOfThemCrashes(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 5, Coordinators: 5, Shards: 5})
	goBack := c.copyDisk(1)
	heal := network.apart([]int{0, 2}, []int{1, 3, 4})
	c.eventually("n1, n3 and n4 save a change", func() bool {
		_, err := c.admin.SetTable(t.Context(), c.addr(1), api.TableChange{Table: "7", Budget: new(70)})
		return err == nil
	})
	c.kill(1, 3, 4)
	goBack()
	heal()
	c.start(1)
	time.Sleep(15 * time.Second) // time for the three to draw any conclusion
	c.waitsFor(1, "n3", 1)
	c.start(3, 4)
	c.awaitVotes(0, 1)
	c.hold(c.dialVia(0), 0)
	c.wantBudget(0, "7", 70)
}

// No seat changes here. The restarted folder is old, and may cost nothing that was saved.
func TestFixedCoordinatorsServeAgainAfterARestartBesideADeadMinority(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	crash := func(c cluster, i int) { c.kill(i) }
	for name, s := range map[string]struct {
		nodes, seats int
		stop         func(cluster, int)
	}{
		"one of three stops":                    {3, 3, cluster.term},
		"one of five stops":                     {5, 5, cluster.term},
		"one of three crashes, beside a keeper": {4, 3, crash},
		"one of five crashes, beside a keeper":  {6, 5, crash},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: s.nodes, Coordinators: s.seats, Shards: 4})
			goBack := c.copyDisk(1)
			c.awaitKeepers(0, "n0 n1 n2 n3 n4 n5"[:3*s.nodes-1])
			for i := s.seats/2 + 1; i < s.seats; i++ {
				c.kill(i)
			}
			c.setBudget("7", 70)
			fences := c.fences(4)
			s.stop(c, 1)
			goBack()
			c.start(1)
			c.awaitVotes(1)
			c.fencesRose(fences)
			c.wantBudget(0, "7", 70)
		})
	}
}

// n2 is moved to n3 and never hears of it. With n0's old disk it is a majority of the coordinators that both remember,
// while n1 and n3 are a majority of the present ones, and serve beyond a partition.
func TestAnOldDiskAndAMovedCoordinatorStartNoSecondCluster(t *testing.T) {
	suite.Long(t)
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

// n0 dies, and is moved to n3. n1 is moved to n4, and its folder is emptied. Later n0 is mended, and n2 comes back with an old folder,
// while these three cannot reach n3 and n4.
func TestAnEmptiedFormerCoordinatorAndAnOldDiskStartNoSecondCluster(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 5})
	goBack := c.copyDisk(2)
	c.kill(0)
	c.move(1, 0, 3)
	c.move(2, 1, 4)
	c.wantCoordinators("n2 n3 n4")
	c.command("table", "--addr", c.addr(3), "7", "--budget", "70")
	held, _ := c.hold(c.dialVia(3, 4), rowlock.Table(c.find(func(n api.NodeStatus) bool { return n.Name == "n3" }).Shards[0]))

	heal := network.apart([]int{0, 1, 2}, []int{3, 4})
	c.kill(1, 2)
	c.empty(1)
	goBack()
	c.start(0, 1, 2)
	c.waitsFor(0, "keeper", 0, 1, 2)
	heal()
	c.wantCoordinators("n2 n3 n4")
	c.wantBudget(0, "7", 70)
	c.must(held.Validate(t.Context()))
}

// The same after two more moves. Every seed answers, for the first newcomers have been replaced and emptied in their turn.
func TestEmptiedSeedsHelpToStartNoSecondCluster(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 7, Coordinators: 3, Shards: 7, Wrap: joinOnly(5)})
	goBack := c.copyDisk(2)
	c.kill(0)
	for _, move := range [][2]int{{0, 3}, {1, 4}, {3, 5}, {4, 6}} {
		c.move(2, move[0], move[1])
	}
	c.wantCoordinators("n2 n5 n6")

	heal := network.apart(everyNode(5), []int{5, 6})
	c.kill(1, 2, 3, 4)
	c.empty(1, 3, 4)
	goBack()
	c.start(3, 4, 0, 1, 2)
	c.waitsFor(0, "keeper", 0, 1, 2)
	heal()
	c.wantCoordinators("n2 n5 n6")
}

// startWithThreeKeepers has three coordinators, and keeps the other nodes from being keepers until lasting is called, which restarts them.
func startWithThreeKeepers(t *testing.T, nodes int) (c cluster, network proxies, lasting func()) {
	var lasts atomic.Bool
	c, network = startBehindProxies(t, local.Config{Nodes: nodes, Coordinators: 3, Shards: 6, Wrap: joinOnly(3),
		Args: func(i int) []string { return []string{"--scratch=" + strconv.FormatBool(i >= 3 && !lasts.Load())} }})
	return c, network, func() {
		lasts.Store(true)
		c.kill(everyNode(nodes)[3:]...)
		c.start(everyNode(nodes)[3:]...)
		c.status()
	}
}

// startFormerCoordinators moves that many coordinators. It then starts the first three nodes behind a partition, with their folders
// from before, and with no seed but one another. The key that is held is in the real cluster.
// If they were then the only keepers, that is more old folders than the cluster can tell from a power loss.
func startFormerCoordinators(t *testing.T, moves int, onlyKeepers bool) (c cluster, held *rowlock.Txn, table rowlock.Table, heal func()) {
	var network proxies
	lasting := func() {}
	if onlyKeepers {
		c, network, lasting = startWithThreeKeepers(t, 3+moves)
	} else {
		c, network = startBehindProxies(t, local.Config{Nodes: 3 + moves, Coordinators: 3, Shards: 6, Wrap: joinOnly(3)})
	}
	goBack := []func(){c.copyDisk(0), c.copyDisk(1), c.copyDisk(2)}
	lasting()
	for i := range moves {
		c.move(2, i, 3+i)
		c.status()
	}
	c.setBudget("7", 70)
	c.wantBudget(3, "7", 70) // or it may have been saved only in folders that are about to go back
	table = rowlock.Table(c.awaitEven().Nodes[3].Shards[0])
	held, _ = c.hold(c.dialVia(3), table)
	heal = network.apart(everyNode(3), everyNode(3 + moves)[3:])
	c.kill(0, 1, 2)
	for _, restore := range goBack {
		restore()
	}
	c.start(0, 1, 2)
	return c, held, table, heal
}

// The second cluster has the higher generation. After one move the real one has lost its quorum, and after three they share no node.
func TestASecondClusterGivesWayOnceItMeetsTheRealOne(t *testing.T) {
	suite.Long(t)
	for moves, want := range map[int]string{1: "n1 n2 n3", 2: "n2 n3 n4", 3: "n3 n4 n5"} {
		t.Run(itoa(moves), func(t *testing.T) {
			t.Parallel()
			c, _, table, heal := startFormerCoordinators(t, moves, true)
			second, fence := c.hold(c.dialVia(0), table)
			if moves == 2 {
				c.kill(4) // it asks its seeds as it starts, and they are the second cluster
				heal()
				c.start(4)
			} else {
				heal()
			}
			c.eventually("the second cluster has given way", func() bool {
				return second.Err() != nil && !slices.ContainsFunc(everyNode(3), func(i int) bool { return !c.logged(i, "gives way") })
			})
			c.wantCoordinators(want)
			for via := range c.Nodes() {
				c.wantBudget(via, "7", 70)
			}
			c.eventually("fences are above the second cluster's", func() bool {
				txn, next := c.hold(c.dialVia(0), table+6)
				txn.Release(t.Context())
				return next > fence
			})
		})
	}
}

func TestSeveralOldDisksFromBeforeTwoMovesStartNoSecondCluster(t *testing.T) {
	t.Parallel()
	c, held, _, heal := startFormerCoordinators(t, 2, false)
	c.waitsFor(0, "a silent keeper", 0, 1, 2)
	c.must(held.Validate(t.Context()))
	heal()
	c.wantCoordinators("n2 n3 n4")
	c.wantBudget(0, "7", 70)
}

// n3 has taken the place of n0, and has been left alone with n1. Old folders then start a group by the list from before, which n3 is not on.
// n1 restarts on n3's side of the partition. n0 and n2 go on serving, so n3 must not vouch for a plan with n1.
func TestOldDisksFromBeforeOneMoveAndAPairMakeNoSecondCluster(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, network, lasting := startWithThreeKeepers(t, 4)
	goBack := []func(){c.copyDisk(0), c.copyDisk(1), c.copyDisk(2)}
	lasting()
	c.move(2, 0, 3)
	c.status()
	c.kill(0, 2)
	time.Sleep(15 * time.Second) // time for the others to draw any conclusion
	network.apart([]int{0, 2}, []int{3})
	heal := network.apart([]int{1}, []int{3})
	c.kill(1)
	for _, restore := range goBack {
		restore()
	}
	c.start(0, 1, 2)
	c.hold(c.dialVia(0), 0)

	c.kill(1)
	network.apart([]int{0, 2}, []int{1})
	heal()
	held, _ := c.hold(c.dialVia(0, 2), 6)
	c.start(1)
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if s, _ := c.admin.Status(t.Context(), c.addr(3)); s.Quorum {
			c.hold(c.dialVia(3), 6)
			t.Fatalf("n3 has granted the key as well, and its first holder's check says: %v", held.Validate(t.Context()))
		}
	}
}

// n3 has taken the place of n0 while n2 was down. n0 is emptied and n1's folder goes back, so none of the three knows of the move.
func TestOneOldFolderAndACoordinatorThatMissedTheMoveStartNothing(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 4, Coordinators: 3, Shards: 6, Wrap: joinOnly(3)})
	goBack := c.copyDisk(1)
	c.kill(2)
	c.move(1, 0, 3)
	heal := network.apart(everyNode(3), []int{3})
	c.kill(0, 1)
	c.empty(0)
	goBack()
	c.start(0, 1, 2)
	c.waitsFor(0, "waiting for n3", 0, 1, 2)
	heal()
	c.wantCoordinators("n1 n2 n3")
}

func (c cluster) awaitVotes(nodes ...int) {
	c.Helper()
	for _, i := range nodes {
		c.eventually("n"+itoa(i)+" votes", func() bool {
			h, _ := c.admin.Hello(c.Context(), c.addr(i), api.Greeting{})
			return h.Serves()
		})
	}
}

func TestTwoBadDisksAndAPartitionStartNoSecondCluster(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 5, Shards: 5})
	goBack := c.copyDisk(0)
	wantKept := c.makeHistory(5)
	heal := network.apart([]int{0, 1}, []int{2, 3, 4})
	c.kill(0, 1)
	goBack()
	c.empty(1)
	c.start(0, 1)
	c.waitsFor(0, "waiting for n2", 0, 1)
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
	suite.Long(t)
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

func TestAForcedRecoveryMakesANewIDThatNodesAndClientsFollow(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 6, Coordinators: 3, Shards: 6, Args: scratch(5)})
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
	localtest.WantMistake(t, strings.Join(named, " ")+" --stopped n1", "may still serve at n2")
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

// The coordinators are lost, and the operator recovers the cluster on a node that has run all the while, with every setting in force.
func TestRecoveryKeepsTheSettingsThatARunningNodeHasInForce(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Coordinators: 3, Shards: 4})
	c.setBudget("7", 70)
	c.command("lease", "--addr", c.addr(0), "2s")
	c.wantBudget(3, "7", 70)
	time.Sleep(2 * time.Second) // ample for any disk

	c.kill(0, 1, 2)
	c.command("recover", c.addr(3), "--stopped", "n0,n1,n2")
	c.status()
	c.wantBudget(3, "7", 70)
	tables, err := c.admin.Tables(t.Context(), c.addr(3))
	c.must(err)
	if tables.Lease() != 2*time.Second {
		t.Errorf("the lease went from 2s to %v", tables.Lease())
	}
}

// Each names another coordinator. The old ones are silent, so both commands finish asking around at about one instant.
func TestOfTwoRecoveriesAtOnceOnlyOneTakesEffect(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 5})
	fences := c.fences(5)
	for i := range 3 {
		c.must(c.Signal(i, syscall.SIGSTOP))
	}
	var commands sync.WaitGroup
	var founded [2]api.Founded
	var errs [2]error
	for i := range 2 {
		commands.Go(func() {
			founded[i], errs[i] = c.admin.Recover(t.Context(), c.addr(3+i),
				api.Recover{Coordinators: []string{c.addr(3 + i)}, Stopped: []string{"n0", "n1", "n2"}, SkipEpochs: 1000})
		})
	}
	commands.Wait()
	c.kill(0, 1, 2)
	if (errs[0] == nil) == (errs[1] == nil) {
		t.Fatalf("the commands founded %+v, with the errors %v", founded, errs)
	}
	if s := c.status(); s.Cluster != founded[0].Cluster+founded[1].Cluster || len(s.Nodes) != 2 {
		t.Errorf("the commands founded %+v, and the status is %+v", founded, s)
	}
	c.fencesRose(fences)
}

// stallDisk makes the next write of a folder wait: to open a named pipe for writing waits for a reader.
func (c cluster) stallDisk(dir string) {
	c.eventually("a pipe is in the file's way", func() bool { return syscall.Mkfifo(filepath.Join(dir, "node.json.new"), 0o600) == nil })
}

func TestAHandOverCountsOnAKeeperThatIsNoCoordinator(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for name, pause := range map[string]bool{"two are dead": false, "two are silent": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 4})
			c.awaitKeepers(0, "n0 n1 n2 n3 n4")
			c.setBudget("7", 70)
			fences := c.fences(4)
			if pause {
				c.must(c.Signal(2, syscall.SIGSTOP))
				c.must(c.Signal(4, syscall.SIGSTOP))
				defer c.kill(2, 4)
			} else {
				c.kill(2, 4)
			}
			c.term(1)
			c.start(1)
			c.awaitVotes(1)
			c.fencesRose(fences)
			c.wantBudget(0, "7", 70)
		})
	}
}
