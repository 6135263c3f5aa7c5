package node_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/folder"
	"rowlock/internal/net/wire"
	"rowlock/internal/node"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/proxy"
	"rowlock/lab/suite"
)

func TestACoordinatorWithItsOwnAnOldOrAnEmptyDiskCatchesUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	id, fences := c.status().Cluster, c.fences(3)
	goBack := c.saveDisk(0)
	c.status()
	held, _ := c.hold(c.dial(), rowlock.Table(3+c.awaitEven().Nodes[1].Shards[0]))
	c.setBudget("7", 70)
	for _, damage := range []func(){func() {}, goBack, func() { c.must(os.RemoveAll(c.Nodes()[0].Dir)) }} {
		c.must(c.Kill(0))
		damage()
		c.must(c.StartNode(0))
		if s := c.status(); s.Cluster != id || !s.Nodes[0].Coordinator {
			t.Fatalf("the status is %+v", s)
		}
		c.wantBudget(0, "7", 70)
		fences = c.fencesRose(fences)
	}
	c.must(held.Validate(t.Context()))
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

func TestAPowerLossOfEveryMachineNeedsNoOperator(t *testing.T) {
	for _, nodes := range []int{1, 2, 3, 5, 7} {
		t.Run(itoa(nodes), func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: nodes, Shards: 7})
			id, client := c.status().Cluster, c.dial()
			held, _ := c.hold(client, 8)
			wantKept := c.makeHistory(7)
			c.kill(everyNode(nodes)...)
			c.start(everyNode(nodes)...)
			wantKept()
			c.hold(client, 8)
			if got := c.status().Cluster; got != id || held.Err() == nil {
				t.Errorf("cluster %s became %s, and the lost lock has the error %v", id, got, held.Err())
			}
		})
	}
}

// Neither the node that kept running nor its clients know yet that etcd is gone, so the new group must outwait their leases.
func TestANewGroupGrantsNothingThatAnOldOwnerStillMay(t *testing.T) {
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 4, Shards: 4, Args: scratch(3)})
	table := rowlock.Table(c.status().Nodes[3].Shards[0])
	held, fence := c.hold(c.dial(), table)
	defer network.apart([]int{3}, []int{0, 1, 2})()
	c.kill(0, 1, 2)
	c.start(0, 1, 2)
	if _, next := c.hold(c.dialVia(0, 1, 2), table); held.Err() == nil || next <= fence {
		t.Errorf("the key has a new holder with fence %#x, and the old one (%#x) has the error %v", next, fence, held.Err())
	}
}

func TestEveryFullStopSkipsEpochs(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	// n2 goes through both in one process.
	for range 2 {
		before := slices.Max(c.fences(3)) >> wire.FenceCountBits
		c.kill(0, 1)
		c.start(0, 1)
		c.status()
		if after := slices.Min(c.fences(3)) >> wire.FenceCountBits; after <= before+record.EpochMargin {
			t.Errorf("the epochs went from at most %d to %d", before, after)
		}
	}
}

// Each drain raises a shard's epoch, and there are more of them than the margin covers.
func TestFencesRiseOverAnOldDiskThatIsMoreThanTheMarginBehind(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 1})
	goBack := c.saveDisk(0)
	c.status()
	c.kill(2)
	for c.owner(0, 0).Node == "n2" {
		time.Sleep(50 * time.Millisecond)
	}
	for from := c.owner(0, 0).Epoch; c.owner(0, 0).Epoch < from+record.EpochMargin+10; {
		owner := c.addr(index(c.owner(0, 0).Node))
		c.must(errors.Join(c.admin.Drain(t.Context(), owner, api.Drain{}), c.admin.Drain(t.Context(), owner, api.Drain{Undo: true})))
	}
	fences := c.fences(1)
	c.kill(0, 1)
	goBack()
	c.start(0, 2)
	c.waitsFor(0, "n1", 0, 2)
	c.start(1)
	c.fencesRose(fences)
}

// joinOnly gives every node the first n as its seeds, as the documents advise for the coordinators.
func joinOnly(n int) func(int, []string) []string {
	return func(_ int, argv []string) []string {
		i := slices.Index(argv, "--join") + 1
		seeds := strings.Split(argv[i], ",")
		argv[i] = strings.Join(seeds[:min(n, len(seeds))], ",")
		return argv
	}
}

// outrunMargin moves the only shard until its epoch is beyond what a new raft group skips.
func (c cluster) outrunMargin() {
	c.Helper()
	for c.owner(0, 0).Epoch < record.EpochMargin+10 {
		owner := c.addr(index(c.owner(0, 0).Node))
		c.must(errors.Join(c.admin.Drain(c.Context(), owner, api.Drain{}), c.admin.Drain(c.Context(), owner, api.Drain{Undo: true})))
	}
}

// n0 is the only coordinator, and comes back with an old folder. n1 has run all the while, and n0 does not know of it.
func TestAnOldFolderCatchesUpFromARunningNode(t *testing.T) {
	suite.Long(t)
	for name, prepare := range map[string]func(cluster){
		"that has saved it all": func(cluster) {},
		"whose disk is full": func(c cluster) {
			c.eventually("a folder is in the file's way", func() bool { return os.Mkdir(filepath.Join(c.Nodes()[1].Dir, "node.json.new"), 0o700) == nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: 2, Shards: 1, Wrap: joinOnly(1)})
			goBack := c.copyDisk(0)
			prepare(c)
			c.setBudget("7", 70)
			c.outrunMargin()
			old := c.dial()
			txn, fence := c.hold(old, 0)
			c.must(txn.Release(t.Context()))

			c.kill(0)
			goBack()
			c.start(0)
			if _, next := c.hold(c.dialVia(0), 0); next <= fence {
				t.Errorf("the fence went from %#x to %#x", fence, next)
			}
			c.status()
			c.wantBudget(0, "7", 70)
			c.hold(old, 1)
		})
	}
}

// startWithoutTheNodeThatKnowsBetter has n0 start from an old folder, and serve, before n1 is back. No start waits for a scratch node.
// It returns a client from before, and the last fence that this had.
func startWithoutTheNodeThatKnowsBetter(t *testing.T, restarts bool) (c cluster, old *rowlock.Client, fence int64) {
	c = start(t, local.Config{Nodes: 2, Args: scratch(1), Shards: 1})
	goBack := c.copyDisk(0)
	c.setBudget("7", 70)
	c.outrunMargin()
	old = c.dial()
	txn, fence := c.hold(old, 0)
	c.must(txn.Release(t.Context()))

	c.must(c.Signal(1, syscall.SIGSTOP))
	c.kill(0)
	goBack()
	c.start(0)
	c.hold(c.dialVia(0), 2)
	if restarts {
		c.kill(1)
		c.start(1)
	} else {
		c.must(c.Signal(1, syscall.SIGCONT))
	}
	return c, old, fence
}

func TestEpochsRiseAboveThoseOfANodeThatTurnsUpLate(t *testing.T) {
	suite.Long(t)
	for name, restarts := range map[string]bool{"from a pause": false, "with its folder": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, old, fence := startWithoutTheNodeThatKnowsBetter(t, restarts)
			if _, next := c.hold(old, 0); next <= fence {
				t.Errorf("the fence went from %#x to %#x", fence, next)
			}
			c.hold(c.dialVia(1), 1)
		})
	}
}

func TestSettingsComeBackWithANodeThatTurnsUpLate(t *testing.T) {
	suite.Long(t)
	for name, restarts := range map[string]bool{"from a pause": false, "with its folder": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, old, _ := startWithoutTheNodeThatKnowsBetter(t, restarts)
			c.hold(old, 0)
			c.awaitBudget("7", 70)
		})
	}
}

// n1 saves the new group's checkpoint over its own, and then ends because its name is taken, before it has told anyone what it knew.
// A folder's epoch lags, so the one that n1 has saved is below the new group's, while the last that it saw is above.
func TestANodeThatTurnsUpLateForgetsNothingIfItEndsBeforeItHasJoined(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	var mistaken atomic.Bool
	c := start(t, local.Config{Nodes: 2, Shards: 1, Args: func(i int) []string {
		if mistaken.Load() {
			return append(scratch(1)(i), "--name", "n0")
		}
		return scratch(1)(i)
	}})
	goBack := c.copyDisk(0)
	c.setBudget("7", 70)
	c.awaitSavedBudget(1, 70)
	c.outrunMargin()
	highest := c.owner(0, 0).Epoch
	c.kill(0, 1)
	goBack()
	c.start(0)
	c.hold(c.dialVia(0), 2)

	mistaken.Store(true)
	c.start(1)
	c.eventually("the node has ended", func() bool { return !c.Running(1) })
	mistaken.Store(false)
	c.start(1)
	c.eventually("the shard's epoch is above those that were lost", func() bool { return c.owner(0, 0).Epoch > highest })
	c.awaitBudget("7", 70)
}

// The node has told the cluster the very epoch that it last saw. Its folder only has a bound, which is higher.
func TestARestartOfANodeThatOnceTurnedUpLateAbortsNobody(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, old, _ := startWithoutTheNodeThatKnowsBetter(t, false)
	c.hold(old, 0)
	c.awaitBudget("7", 70)
	c.must(c.admin.Drain(t.Context(), c.addr(1), api.Drain{}))
	txn, _ := c.hold(c.dialVia(0), 1)
	c.term(1)
	c.start(1)
	c.must(c.WaitReady(t.Context()))
	c.must(c.admin.Drain(t.Context(), c.addr(0), api.Drain{})) // a controller starts shards again before it moves any
	if err := txn.Validate(t.Context()); err != nil {
		t.Error(err)
	}
}

// n2 is down before the setting is made, and n1 is out of reach while the cluster is recovered from n2's folder.
func TestSettingsComeBackWithANodeThatMissedARecovery(t *testing.T) {
	suite.Long(t)
	for name, restarts := range map[string]bool{"from a pause": false, "with its folder": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1, Args: scratch(1, 2)})
			c.kill(2)
			c.setBudget("9", 12345)
			c.awaitSavedBudget(1, 12345)
			c.must(c.Signal(1, syscall.SIGSTOP))
			c.kill(0)
			c.empty(0)
			c.start(0, 2)
			c.waitsFor(0, "are empty", 0)
			c.command("recover", c.addr(0))
			c.hold(c.dialVia(0), 0)
			if restarts {
				c.kill(1)
				c.start(1)
			} else {
				c.must(c.Signal(1, syscall.SIGCONT))
			}
			c.awaitBudget("9", 12345)
		})
	}
}

// awaitSavedBudget waits until some table has that budget in node i's folder.
func (c cluster) awaitSavedBudget(i, budget int) {
	c.Helper()
	c.eventually("the node has saved the setting", func() bool {
		saved, _ := os.ReadFile(filepath.Join(c.Nodes()[i].Dir, "node.json"))
		return regexp.MustCompile(`"budget": ?` + itoa(budget)).Match(saved)
	})
}

func (c cluster) awaitBudget(table string, budget int) {
	c.Helper()
	c.eventually("the setting is back", func() bool {
		tables, _ := c.admin.Tables(c.Context(), c.addr(0))
		return tables[table].Budget == budget
	})
}

// The node is away for two raft groups. Table 1 is changed on its side only, table 2 is cleared there, and the others are set on both sides.
func TestANodeThatTurnsUpLateOverwritesNoSettingThatWasMadeMeanwhile(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 1, Args: scratch(1)})
	for table := range 5 {
		c.setBudget(itoa(1+table), 10)
	}
	goBack := c.copyDisk(0)
	for table, budget := range []int{70, 0, 70, 70, 70} {
		c.setBudget(itoa(1+table), budget)
	}
	c.setBudget("9", 12345)
	c.awaitSavedBudget(1, 12345)
	c.kill(0, 1)
	goBack()
	c.start(0)
	c.hold(c.dialVia(0), 0)
	c.setBudget("3", 80)
	c.setBudget("4", 0)
	c.setBudget("5", 10) // as it already is
	c.kill(0)
	c.start(0)
	c.hold(c.dialVia(0), 1)

	c.start(1)
	c.awaitBudget("9", 12345)
	for table, budget := range []int{70, keyspace.LeastBudget, 80, keyspace.LeastBudget, 10} {
		c.wantBudget(0, itoa(1+table), budget)
	}
}

// Two of three disks take no more writes, and then the third goes back.
func TestNothingThatAMajorityHasNotSavedIsReliedOn(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 1})
	fences, goBack := c.fences(1), c.copyDisk(0)
	obstacles := []string{filepath.Join(c.Nodes()[1].Dir, "node.json.new"), filepath.Join(c.Nodes()[2].Dir, "node.json.new")}
	for _, path := range obstacles {
		c.eventually("a folder is in the file's way", func() bool { return os.Mkdir(path, 0o700) == nil })
	}
	if _, err := c.admin.SetTable(t.Context(), c.addr(0), api.TableChange{Table: "7", Budget: new(70)}); err == nil {
		t.Error("a setting was acknowledged")
	}
	// The shard changes hands until its new owner will not open it. No drain uses the last fifth of the margin, but failovers go past its end.
	for client, serves := c.dial(), true; serves && c.owner(0, 0).Epoch < record.EpochMargin+10; {
		before := c.owner(0, 0)
		if i := index(before.Node); before.Epoch < record.EpochMargin*4/5 {
			c.must(errors.Join(c.admin.Drain(t.Context(), c.addr(i), api.Drain{}), c.admin.Drain(t.Context(), c.addr(i), api.Drain{Undo: true})))
		} else {
			c.must(c.Signal(i, syscall.SIGSTOP))
			c.eventually("the shard has failed over", func() bool { return c.owner((i+1)%3, 0).Epoch > before.Epoch })
			c.must(c.Signal(i, syscall.SIGCONT))
		}
		txn := client.Begin(rowlock.WithLockTimeout(5 * time.Second))
		grant, err := txn.Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(2))
		serves = err == nil
		if serves {
			fences[0] = grant.Fence
			c.must(txn.Release(t.Context()))
		} else if epoch := c.owner(0, 0).Epoch; epoch <= record.EpochMargin {
			t.Fatalf("the shard stopped serving at epoch %d, within the margin: %v", epoch, err)
		}
	}
	if last := fences[0] >> wire.FenceCountBits; last != record.EpochMargin {
		t.Errorf("the last grant was in epoch %d, and the margin ends at %d", last, record.EpochMargin)
	}
	c.kill(0, 1, 2)
	goBack()
	c.must(errors.Join(os.Remove(obstacles[0]), os.Remove(obstacles[1])))
	c.start(0, 1, 2)
	c.fencesRose(fences)
}

func TestFiveCoordinatorsThatHaveLostTwoKeepServing(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Shards: 5})
	held, _ := c.hold(c.dial(), rowlock.Table(5+c.status().Nodes[4].Shards[0]))
	fences := c.fences(5)
	c.kill(0, 1)
	fences = c.fencesRose(fences)
	_, err := c.admin.SetTable(t.Context(), c.addr(2), api.TableChange{Table: "7", Budget: new(70)})
	c.must(err)

	c.empty(0, 1)
	c.start(0, 1)
	c.status()
	c.wantBudget(0, "7", 70)
	c.fencesRose(fences)
	c.must(held.Validate(t.Context()))
}

func TestThreeOfFiveWaitForTheOtherKeepers(t *testing.T) {
	suite.Long(t)
	for name, wayOut := range map[string]func(cluster){
		"with their disks": func(c cluster) { c.start(3, 4) },
		"and an empty one is not enough": func(c cluster) {
			c.empty(3)
			c.start(3)
			c.waitsFor(0, "waiting for n4", 0, 1, 2)
			c.start(4)
		},
		"both empty, and recovered": func(c cluster) {
			c.empty(3, 4)
			c.start(3, 4)
			c.waitsFor(0, "are empty", 0, 1, 2)
			c.command(append([]string{"recover"}, c.Seeds()...)...)
		},
		"recovered": func(c cluster) {
			c.command("recover", c.addr(0), c.addr(1), c.addr(2), "--stopped", "n3,n4")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: 5, Shards: 5})
			fences := c.fences(5)
			c.kill(everyNode(5)...)
			c.start(0, 1, 2)
			c.waitsFor(0, "waiting for n3", 0, 1, 2)
			wayOut(c)
			c.fencesRose(fences)
		})
	}
}

// The fifth is the old group's leader, and wakes when the others have started another.
func TestFourOfFiveStartWithoutTheFifthByTheCommandThatTheStatusGives(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Shards: 5})
	leader, wantKept, fences := index(c.find(leads).Name), c.makeHistory(5), c.fences(5)
	others := slices.Delete(everyNode(5), leader, leader+1)
	c.must(c.Signal(leader, syscall.SIGSTOP))
	c.kill(others...)
	c.start(others...)
	c.followAdvice(others[0], "waiting for n"+itoa(leader)+" ("+c.addr(leader)+"):", others...)
	c.fencesRose(fences)
	c.must(c.Signal(leader, syscall.SIGCONT))
	wantKept()
	if !c.Running(leader) {
		t.Error("the old leader has ended")
	}
}

func TestTheOnlyCoordinatorStartsWithoutTheOtherNodeOnAnOperatorsWord(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 2})
	fences := c.fences(2)
	c.kill(0, 1)
	c.start(0)
	c.followAdvice(0, "waiting for n1", 0)
	c.fencesRose(fences)

	c.command("give-up", "--addr", c.addr(0), "n1")
	fences = c.fences(2)
	c.kill(0)
	c.start(0)
	c.fencesRose(fences)
}

func TestANodeWithAFullDiskStillServes(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 2})
	c.kill(1)
	c.setBudget("7", 70)
	c.must(os.Mkdir(filepath.Join(c.Nodes()[1].Dir, "node.json.new"), 0o700))
	c.start(1)
	c.eventually("n1 is ready", func() bool { return c.admin.Ready(t.Context(), c.addr(1)) == nil })
}

// After a full stop all the coordinators are back with their folders, but one of them cannot write. The first makes the plan.
func TestTheOtherCoordinatorsStartBesideOneWithAFullDisk(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for name, test := range map[string]struct{ nodes, full int }{"first of three": {3, 0}, "last of three": {3, 2}, "first of five": {5, 0}, "last of five": {5, 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: test.nodes, Shards: 3})
			wantKept := c.makeHistory(3)
			c.kill(everyNode(test.nodes)...)
			obstacle := filepath.Join(c.Nodes()[test.full].Dir, "node.json.new")
			c.must(os.RemoveAll(obstacle))
			c.must(os.Mkdir(obstacle, 0o700))
			c.start(test.full)
			c.eventually("it answers", func() bool { _, err := c.admin.Status(t.Context(), c.addr(test.full)); return err == nil })
			c.start(everyNode(test.nodes)...)
			c.eventually("the others have a quorum", func() bool {
				s, _ := c.admin.Status(t.Context(), c.addr(1))
				return s.Quorum
			})
			c.fences(3)
			c.must(os.Remove(obstacle))
			wantKept()
		})
	}
}

func TestADamagedFolderCountsAsEmpty(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	wantKept := c.makeHistory(3)
	c.kill(0, 1, 2)
	c.must(os.WriteFile(filepath.Join(c.Nodes()[1].Dir, "node.json"), []byte(`{"cluster": {"id`), 0o600))
	c.start(0, 1, 2)
	c.followAdvice(0, "are empty", 0, 1, 2)
	wantKept()
	if copies, _ := filepath.Glob(filepath.Join(c.Nodes()[1].Dir, "node.json.damaged-*")); len(copies) != 1 {
		t.Errorf("the file may have been another program's, and its copies are %q", copies)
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
	suite.Long(t)
	t.Parallel()
	etcd := etcdtest.Start(t)
	c := start(t, local.Config{Nodes: 3, Shards: 3, Etcd: "http://" + etcd})
	fences := c.fences(3)
	controller := index(c.find(func(n api.NodeStatus) bool { return n.Controller }).Name)
	c.must(c.Kill(controller))
	c.must(c.Kill((controller + 1) % 3))
	c.fencesRose(fences)
	if s := c.status(); len(s.Nodes) != 1 || s.Nodes[0].Coordinator {
		t.Errorf("the status is %+v", s)
	}
}

// As many tables have settings as may, and the coordinators are 20 to 40 ms apart. The cluster works. Then every machine loses power.
func TestAClusterWithManySettingsStartsAgainAfterAFullStop(t *testing.T) {
	suite.Long(t)
	dir, b := t.TempDir(), record.Backup{Shards: 3, Tables: record.Tables{}}
	for table := range record.MaxTables {
		b.Tables[itoa(table)] = record.Settings{Budget: 20_000}
	}
	if err := node.Restore(filepath.Join(dir, "n0"), b); err != nil { // the quick way to make that many
		t.Fatal(err)
	}
	c, network := startBehindProxies(t, local.Config{Dir: dir, Nodes: 3})
	all := []string{"n0", "n1", "n2"}
	network.Add(proxy.Fault{From: all, To: all, Delay: 10 * time.Millisecond})
	wantKept := c.makeHistory(3)
	c.kill(0, 1, 2)
	c.start(0, 1, 2)
	started := time.Now()
	c.eventually("there is a quorum", func() bool { s, _ := c.admin.Status(t.Context(), c.addr(0)); return s.Quorum })
	if took := time.Since(started); took > 45*time.Second {
		t.Errorf("the quorum took %v", took)
	}
	wantKept()
	c.wantBudget(1, itoa(record.MaxTables-1), 20_000)

	oneMore := api.TableChange{Table: itoa(record.MaxTables), Budget: new(70)}
	if _, err := c.admin.SetTable(t.Context(), c.addr(0), oneMore); err == nil || !strings.Contains(err.Error(), "at most") {
		t.Errorf("one table more: got %v, want it refused", err)
	}
	c.setBudget("8", 0)
	c.setBudget(oneMore.Table, 70)
}

// Release 0.1.0 had no limit, so its clusters and its backups may have this many.
func TestAClusterFarOverTheLimitOfSettingsStarts(t *testing.T) {
	suite.Long(t)
	dir, b := t.TempDir(), record.Backup{Shards: 3, Tables: record.Tables{}}
	for table := range 30 * record.MaxTables {
		b.Tables[itoa(table)] = record.Settings{Budget: 20_000}
	}
	if err := node.Restore(filepath.Join(dir, "n0"), b); err != nil {
		t.Fatal(err)
	}
	c := start(t, local.Config{Dir: dir, Nodes: 3})
	wantKept := c.makeHistory(3)
	c.kill(0, 1, 2)
	c.start(0, 1, 2)
	wantKept()

	c.setBudget("8", 0)
	b.Tables["7"] = record.Settings{Budget: 70}
	delete(b.Tables, "8")
	c.kill(0, 1, 2)
	for i := range 3 {
		unpackFolder(t, filepath.Join(dir, "n"+itoa(i)))
	}
	c.start(0, 1, 2)
	wantKept()
	if got, err := c.admin.Tables(t.Context(), c.addr(1)); err != nil || !maps.Equal(got, b.Tables) {
		t.Errorf("the settings of %d tables are not those of the backup's %d: %v", len(got), len(b.Tables), err)
	}
	keys := make([]rowlock.Key, 15_000) // more than the default budget, and less than the tables' own
	for i := range keys {
		keys[i] = rowlock.Int(int64(i))
	}
	for table, coarsens := range map[rowlock.Table]bool{8: true, 299_999: false, 300_000: true} {
		if g, err := c.dial().Begin().Lock(t.Context(), table, rowlock.Exclusive, keys...); err != nil || coarsens != (len(g.Ranges) > 0) {
			t.Errorf("table %v: got the ranges %v: %v", table, g.Ranges, err)
		}
	}
}

// unpackFolder gives a folder its settings as release 0.1.0 wrote them.
func unpackFolder(t *testing.T, dir string) {
	var d membership.Disk
	path := filepath.Join(dir, "node.json")
	_, err := folder.Read(path, &d)
	if err == nil {
		d.Tables, err = d.Tables.Unpacked()
	}
	if err = errors.Join(err, folder.Write(path, d)); err != nil {
		t.Fatal(err)
	}
}
