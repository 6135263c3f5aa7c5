package node_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// scratch is a local.Config.Args by which these nodes are never keepers.
func scratch(nodes ...int) func(int) []string {
	return func(i int) []string { return []string{"--scratch=" + strconv.FormatBool(slices.Contains(nodes, i))} }
}

func (c cluster) awaitKeepers(via int, want string) {
	c.Helper()
	c.eventually("the keepers are "+want, func() bool {
		s, _ := c.admin.Status(c.Context(), c.addr(via))
		var names []string
		for _, n := range s.Keepers.Nodes {
			names = append(names, n.Name)
		}
		slices.SortFunc(names, record.CompareNames)
		return !s.Keepers.Changing() && strings.Join(names, " ") == want
	})
}

// followAdvice is waitsFor, and then runs the command that the status gives once all the idle nodes answer.
func (c cluster) followAdvice(via int, text string, idle ...int) {
	c.Helper()
	c.waitsFor(via, text, idle...)
	var command []string
	c.eventually("the status gives a command", func() bool {
		s, _ := c.admin.Status(c.Context(), c.addr(via))
		command = regexp.MustCompile(`"rowlock (recover [\d.: ]+(--stopped [^"]+)?)"`).FindStringSubmatch(s.Problem)
		return command != nil && !slices.ContainsFunc(idle, func(i int) bool { return strings.Contains(command[2], c.addr(i)) })
	})
	c.command(strings.Fields(command[1])...)
}

func TestFourOldFoldersWaitForTheKeeperThatHasTheGoodOne(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 3})
	c.awaitKeepers(0, "n0 n1 n2 n3 n4")
	localtest.WantMistake(t, "give-up --addr "+c.addr(0)+" n4", "still answers")
	goBack := []func(){c.copyDisk(0), c.copyDisk(1), c.copyDisk(2), c.copyDisk(3)}
	c.wantCopiesToWait(goBack, "waiting for n4")
}

// wantCopiesToWait has five nodes save a setting and lose power. The first few return on their copies, before the rest.
func (c cluster) wantCopiesToWait(goBack []func(), why string) {
	c.Helper()
	wantKept := c.makeHistory(3)
	c.eventually("n4 has saved the setting", func() bool {
		saved, _ := os.ReadFile(filepath.Join(c.Nodes()[4].Dir, "node.json"))
		return strings.Contains(string(saved), `"budget": 70`)
	})
	c.kill(everyNode(5)...)
	for _, restore := range goBack {
		restore()
	}
	c.start(everyNode(len(goBack))...)
	c.waitsFor(0, why, 0, 1, 2)
	c.start(everyNode(5)[len(goBack):]...)
	wantKept()
}

func TestCopiesFromAPlannedStopWaitForTheKeepersThatStoppedFirst(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 3})
	c.term(4)
	c.term(3)
	c.awaitKeepers(0, "n0 n1 n2")
	if out, _ := exec.Command(localtest.Binary(t), "status", "--addr", c.addr(0)).Output(); !strings.Contains(string(out), `run "rowlock give-up n4"`) {
		t.Errorf("the status is %s", out)
	}
	goBack := []func(){c.copyDisk(0), c.copyDisk(1), c.copyDisk(2)}
	c.start(3, 4)
	c.awaitKeepers(0, "n0 n1 n2 n3 n4")
	c.wantCopiesToWait(goBack, "waiting for n3")
}

func TestACopyFromAClusterOfTwoWaitsForTheSecondNode(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Coordinators: 1, Shards: 3})
	goBack, third := c.copyDisk(0), c.newProcess()
	flags := []string{"--cluster", c.ClusterName(), "--name", "n2", "--capacity", "0", "--join", c.addr(0)}
	third.run(flags...)
	c.awaitKeepers(0, "n0 n1 n2")
	c.setBudget("7", 70)
	third.kill()
	c.kill(0, 1)
	goBack()
	c.start(0)
	c.waitsFor(0, "waiting for n1", 0)
	c.start(1)
	c.waitsFor(0, "waiting for n2", 0)
	third.run(flags...).awaitReady(3)
	if tables, err := c.admin.Tables(t.Context(), c.addr(0)); err != nil || tables["7"].Budget != 70 {
		t.Errorf("the settings are %v (%v)", tables, err)
	}
}

func TestAFullStartDoesNotWaitAtAKeepersFormerAddress(t *testing.T) {
	suite.KnownIssue(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 3})
	c.awaitKeepers(0, "n0 n1 n2 n3 n4")
	c.term(4)
	flags := []string{"--cluster", c.ClusterName(), "--name", "n4", "--dir", c.Nodes()[4].Dir}
	moved := c.newProcess().run(flags...)
	c.eventually("n0's folder has only the new address", func() bool {
		k := c.hello(c.addr(0)).Disk.Keepers
		return k.Has(moved.addr) && !record.Among(k.WithAbsent(), c.addr(4))
	})
	moved.kill()
	c.kill(everyNode(4)...)
	c.start(everyNode(4)...)
	moved.run(flags...).awaitReady(5)
}

// Until n4 returns, all is as if its folder had been moved.
func TestCopiesWaitForAKeeperWhoseFolderWasCopiedToAnotherAddress(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 3})
	c.awaitKeepers(0, "n0 n1 n2 n3 n4")
	c.term(4)
	dir, twin := c.TempDir(), c.newProcess()
	flags := []string{"--cluster", c.ClusterName(), "--name", "n5", "--capacity", "0", "--dir", dir}
	c.must(os.CopyFS(dir, os.DirFS(c.Nodes()[4].Dir)))
	twin.run(flags...)
	c.eventually("n0's folder has the new keeper", func() bool {
		k := c.hello(c.addr(0)).Disk.Keepers
		return k.Has(twin.addr) && !k.Changing()
	})
	last := c.copyDisk(3)
	goBack := []func(){c.copyDisk(0), c.copyDisk(1), c.copyDisk(2), func() { last(); twin.run(flags...) }}
	twin.kill()
	c.start(4)
	c.wantCopiesToWait(goBack, "n4 ("+c.addr(4)+")")
}

func TestAnOnlyCoordinatorThatReturnsEmptyStartsBesideKeepersThatHaveKeptRunning(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 3})
	wantKept := c.makeHistory(3)
	c.kill(0)
	c.empty(0)
	c.start(0)
	wantKept()
}

func TestAFullStartGoesOnBesideAKeeperWhoseWritesHang(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 3})
	wantKept := c.makeHistory(3)
	c.kill(everyNode(5)...)
	c.must(os.RemoveAll(filepath.Join(c.Nodes()[4].Dir, "node.json.new")))
	c.stallDisk(c.Nodes()[4].Dir)
	c.start(everyNode(5)...)
	wantKept()
}

// As on Kubernetes, where the owners come back with empty folders.
func TestAFullStartDoesNotWaitForScratchNodes(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 6, Coordinators: 3, Shards: 3, Args: scratch(3, 4, 5)})
	c.awaitKeepers(0, "n0 n1 n2")
	localtest.WantMistake(t, "move-coordinator --addr "+c.addr(0)+" n0 "+c.addr(3), "without --scratch")
	wantKept := c.makeHistory(3)
	c.kill(everyNode(6)...)
	c.empty(3, 4, 5)
	c.start(0, 1, 2, 3)
	wantKept()
}

// The keepers that are no coordinators are all that is left of the setting.
func TestTheKeepersStartAClusterWhoseCoordinatorsHaveLostTheirFolders(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 8, Coordinators: 3, Shards: 3})
	id, wantKept := c.status().Cluster, c.makeHistory(3)
	c.kill(everyNode(8)...)
	c.empty(0, 1, 2)
	c.start(everyNode(8)...)
	if wantKept(); c.status().Cluster != id {
		t.Errorf("the cluster %s became %s", id, c.status().Cluster)
	}
}

func TestNoSettingIsConfirmedWithoutAMajorityOfTheKeepers(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1})
	c.kill(1, 2)
	localtest.WantMistake(t, "table --addr "+c.addr(0)+" 7 --budget 70", "a majority of the keepers have not saved")
	if s, err := c.admin.Status(t.Context(), c.addr(0)); err != nil || s.Ready || !strings.Contains(s.Problem, "too few keepers run") {
		t.Errorf("the status is %+v (%v)", s, err)
	}
	c.start(1)
	c.status()
	c.setBudget("7", 70)
}

// No change can be saved, so each keeps its turn for as long as a call may take.
func TestANodeMakesOnlyAFewChangesOfSettingsAtOnce(t *testing.T) {
	t.Parallel()
	const changes = 32
	c := start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1})
	c.kill(1, 2)
	errs := make([]error, changes)
	var script sync.WaitGroup
	for table := range changes {
		script.Go(func() {
			_, errs[table] = c.admin.SetTable(t.Context(), c.addr(0), api.TableChange{Table: itoa(table), Budget: new(70)})
		})
	}
	script.Wait()
	tables, err := c.admin.Tables(t.Context(), c.addr(0))
	c.must(err)
	refused := 0
	for table, err := range errs {
		if err != nil && strings.Contains(err.Error(), "was not made") {
			if refused++; tables[itoa(table)].Budget != 0 {
				t.Errorf("table %d was changed, though its call said: %v", table, err)
			}
		}
	}
	if refused < changes/2 {
		t.Errorf("only %d of %d changes were refused", refused, changes)
	}
}

// It fails if any change is refused, as it is once it has waited 6 s for its turn.
func BenchmarkSettingsBesideSilentKeepers(b *testing.B) {
	c := start(b, local.Config{Nodes: 5, Coordinators: 3, Shards: 1})
	c.awaitKeepers(0, "n0 n1 n2 n3 n4")
	c.must(c.Signal(3, syscall.SIGSTOP))
	c.must(c.Signal(4, syscall.SIGSTOP))
	defer c.kill(3, 4)
	for budget := 70; b.Loop(); budget++ {
		var script sync.WaitGroup
		for table := range 200 {
			script.Go(func() {
				if _, err := c.admin.SetTable(b.Context(), c.addr(0), api.TableChange{Table: itoa(table), Budget: &budget}); err != nil {
					b.Errorf("table %d: %v", table, err)
				}
			})
		}
		script.Wait()
	}
}

func TestAClusterThatShrinksNodeByNodeStillStartsAfterAFullStop(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 7, Coordinators: 3, Shards: 3})
	wantKept := c.makeHistory(3)
	for i := 3; i < 7; i++ {
		c.term(i)
	}
	c.awaitKeepers(0, "n0 n1 n2 n6") // the last is expected back for a minute
	c.command("give-up", "--addr", c.addr(0), "n3", "n4", "n5", "n6")
	c.kill(0, 1, 2)
	c.start(0, 1, 2)
	wantKept()
}

// n0 has missed its replacement. Its folder and two old ones would be all the keepers.
func TestOneOfThreeKeepersIsReplacedOnlyOnceItIsGivenUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	c.kill(0)
	p := c.newProcess().run("--cluster", c.ClusterName(), "--name", "n3", "--join", c.addr(1))
	giveUp := "give-up --addr " + c.addr(1) + " "
	localtest.WantMistake(t, giveUp+"n0", "move-coordinator")
	c.eventually("n3 has joined", func() bool { return c.admin.Ready(t.Context(), p.addr) == nil })
	out, err := exec.Command(localtest.Binary(t), "move-coordinator", "--addr", c.addr(1), "n0", p.addr).CombinedOutput()
	if err != nil || !strings.Contains(string(out), `run "rowlock give-up n0"`) {
		t.Errorf("the move said %s (%v)", out, err)
	}
	c.awaitKeepers(1, "n0 n1 n2")
	localtest.WantMistake(t, giveUp+"n9", "is not a keeper")
	c.command(strings.Fields(giveUp + "n0")...)
	c.awaitKeepers(1, "n1 n2 n3")

	p.kill()
	c.kill(1, 2)
	c.start(1, 2)
	p.run("--cluster", c.ClusterName(), "--name", "n3", "--join", c.addr(1)).awaitReady(3)
}

func TestGivingUpOneOfThreeKeepersReturnsOnlyOnceAStartCanDoWithoutIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1})
	fences := c.fences(1)
	c.kill(2)
	k, err := c.admin.GiveUp(t.Context(), c.addr(0), api.GiveUp{Keepers: []string{"n2"}})
	if c.kill(0, 1); err != nil || k.Has(c.addr(2)) {
		t.Fatalf("the keepers are %+v (%v)", k, err)
	}
	c.start(0, 1)
	c.fencesRose(fences)
}

func TestANodeThatIsGivenAWholeIDBelongsToNoOther(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 1})
	id, p := c.status().Cluster, c.newProcess()
	p.run("--cluster", c.ClusterName()+"/AAAAAAAAAAAA", "--join", c.addr(0)).awaitComplaint("belongs to another cluster")
	p.kill()
	c.awaitAnswers(p.run("--cluster", id).addr)
	localtest.WantMistake(t, "init "+p.addr, "was started for the cluster "+id)
	p.kill()
	p.run("--cluster", id, "--scratch", "--join", c.addr(0)+","+c.addr(1)).awaitReady(3)

	c.lose(0)
	next := c.recoverVia(1, onto(c.addr(1), "n0"))
	c.eventually("the node has ended, and says why", func() bool {
		log, _ := os.ReadFile(p.log)
		return strings.Contains(string(log), "start it with the new one as --cluster")
	})
	p.kill()
	p.run("--cluster", next.Cluster).awaitReady(2)
}

// Its only live seed comes after a comma and a space.
func TestANodeThatMissedAForcedRecoveryTakesTheNewID(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Shards: 1})
	p := c.newProcess().run("--cluster", c.status().Cluster, "--scratch", "--join", c.addr(0))
	p.awaitReady(3)
	p.kill()
	c.lose(0)
	next := c.recoverVia(1, onto(c.addr(1), "n0"))
	p.run("--cluster", next.Cluster, "--scratch", "--join", c.addr(0)+", "+c.addr(1)).awaitReady(2)
}
