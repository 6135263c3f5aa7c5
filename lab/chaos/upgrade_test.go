package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/lab/check"
	"rowlock/lab/history"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/planted"
	"rowlock/lab/suite"
	"rowlock/lab/traffic"
)

// previousRelease is the commit that this tree must work beside. CONTRIBUTING.md says when to move it.
const previousRelease = "c8fe30e"

var upgradeFrom = flag.String("upgrade-from", previousRelease, "the commit to upgrade from, and to go back to")

const tree = "../.."

func output(t *testing.T, dir string, argv ...string) []byte {
	t.Helper()
	var complaint bytes.Buffer
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Dir, cmd.Stderr = dir, &complaint
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", argv, err, &complaint)
	}
	return out
}

// A release is the binaries of one commit: that of its nodes, and that which has its recorded client.
type release struct{ node, client string }

// buildCommit returns the binaries of a commit. It builds in the same folder each time, so that Go's cache serves the next.
func buildCommit(t *testing.T, commit string) release {
	id, err := exec.Command("git", "rev-parse", "--verify", commit+"^{commit}").Output()
	if err != nil {
		localtest.Missing(t, "this test needs a full clone, with commit "+commit)
	}
	dir := filepath.Join(filepath.Dir(localtest.Binary(t)), string(id[:12]))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	archive, bin := filepath.Join(t.TempDir(), "source.tar"), t.TempDir()
	output(t, tree, "git", "archive", "-o", archive, commit)
	output(t, dir, "tar", "-xf", archive)
	output(t, dir, "go", "build", "-buildvcs=false", "-o", bin, "./cmd/rowlock...")
	r := release{filepath.Join(bin, "rowlock"), filepath.Join(bin, "rowlock-lab")}
	if _, err := os.Stat(r.client); err != nil {
		r.client = r.node // the commit is from before the lab had a binary of its own
	}
	return r
}

// One node after another changes its binary, under a client of each release. Those two share their keys, and run all
// that "rowlock-lab chaos" does: settlements, deadlocks, yields, ranges and sharded tables. One checker judges both histories.
func TestARollingUpgradeAndItsReversalAbortNothing(t *testing.T) {
	suite.Long(t)
	if shallow, _ := exec.Command("git", "rev-parse", "--is-shallow-repository").Output(); string(shallow) != "false\n" {
		t.Skip("this copy has no history to build an earlier commit from")
	}
	t.Parallel()
	earlier, present := buildCommit(t, *upgradeFrom), release{localtest.Binary(t), localtest.Lab(t)}
	t.Run("upgrade", func(t *testing.T) { roll(t, earlier, present) })
	t.Run("reversal", func(t *testing.T) { roll(t, present, earlier) })
}

// n0 is the only coordinator, and starts from an old folder while n2, which knows better, is down. n1 is of release 0.1.0.
func TestASettingThatWasConfirmedThroughTheLastReleaseOutlivesALateNode(t *testing.T) {
	suite.KnownIssueByTiming(t)
	suite.Long(t)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	old := buildCommit(t, previousRelease).node
	c := localtest.Start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1, Wrap: func(i int, argv []string) []string {
		if i == 1 {
			argv[0] = old
		}
		return argv
	}})
	set := func(via int, table string, budget int) error {
		_, err := api.Client{}.SetTable(t.Context(), c.Seeds()[via], api.TableChange{Table: table, Budget: &budget})
		return err
	}
	budget := func(table string) int {
		tables, _ := api.Client{}.Tables(t.Context(), c.Seeds()[0])
		return tables[table].Budget
	}
	must(set(0, "7", 50))
	dir, saved := c.Nodes()[0].Dir, filepath.Join(t.TempDir(), "disk")
	must(errors.Join(c.Kill(1), c.Signal(0, syscall.SIGSTOP), os.CopyFS(saved, os.DirFS(dir)), c.Signal(0, syscall.SIGCONT)))
	must(errors.Join(set(0, "7", 70), set(0, "8", 8080)))
	localtest.Eventually(t, "n2 has saved the settings", func() bool {
		file, _ := os.ReadFile(filepath.Join(c.Nodes()[2].Dir, "node.json"))
		return regexp.MustCompile(`"budget": ?8080`).Match(file)
	})
	must(errors.Join(c.Kill(2), c.Kill(0), os.RemoveAll(dir), os.Rename(saved, dir), c.StartNode(0), c.StartNode(1)))
	localtest.Eventually(t, "n1 confirms the budget that the old folder has", func() bool { return set(1, "7", 50) == nil })

	must(c.StartNode(2))
	localtest.Eventually(t, "n2 has brought back what was lost", func() bool { return budget("8") == 8080 })
	if got := budget("7"); got != 50 {
		t.Errorf("the budget is %d, and 50 was confirmed last", got)
	}
}

// Release 0.1.0 counts the leases from when it has a snapshot, and here its answer to that takes longer than one of them.
func TestAHeavyMoveToTheLastReleaseGrantsNoKeyTwice(t *testing.T) {
	moveSlowlyToTheLastRelease(t, func(c *local.Cluster) { _ = api.Client{}.Drain(t.Context(), c.Seeds()[0], api.Drain{}) })
}

func TestAStopAbortsNobodyThoughItsHeavyShardGoesToTheLastRelease(t *testing.T) {
	suite.KnownIssueByTiming(t)
	if err := moveSlowlyToTheLastRelease(t, func(c *local.Cluster) { _ = stopGently(t.Context(), c, 0) }).Err(); err != nil {
		t.Error(err)
	}
}

// moveSlowlyToTheLastRelease returns a transaction that held a key throughout, and fails the test if another did too.
func moveSlowlyToTheLastRelease(t *testing.T, move func(*local.Cluster)) *rowlock.Txn {
	suite.Long(t)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const lease = time.Second
	old, ctx, staged := buildCommit(t, previousRelease).node, t.Context(), make(chan struct{}, 1)
	var slow atomic.Bool
	c := localtest.Start(t, local.Config{Nodes: 3, Coordinators: 3, Shards: 1, Budget: 10_000_000,
		Wrap: func(i int, argv []string) []string {
			if i == 1 {
				argv[0] = old
			}
			return argv
		},
		Front: func(i int, ports local.Ports) (_ local.Ports, err error) {
			if i == 1 {
				ports.Addr, err = holdAnswersToSnapshots(t, ports.Addr, func() {
					if slow.Swap(false) {
						time.Sleep(lease * 5 / 4)
						staged <- struct{}{}
					}
				})
			}
			return ports, err
		}})
	must(api.Client{}.Drain(ctx, c.Seeds()[1], api.Drain{}))
	must(api.Client{}.Drain(ctx, c.Seeds()[2], api.Drain{}))
	lock := func(lease time.Duration, keys ...rowlock.Key) *rowlock.Txn {
		client, err := rowlock.Dial(ctx, c.Seeds()[:1], rowlock.WithLease(lease))
		must(err)
		t.Cleanup(func() { client.Close() })
		txn := client.Begin()
		_, err = txn.Lock(ctx, 0, rowlock.Exclusive, keys...)
		must(err)
		return txn
	}
	var ballast []rowlock.Key
	for key := range int64(800_000) {
		ballast = append(ballast, rowlock.Int(2*key))
	}
	rival, holder := lock(time.Minute, ballast...), lock(lease, rowlock.Int(-1))
	slow.Store(true)
	must(api.Client{}.Drain(ctx, c.Seeds()[1], api.Drain{Undo: true}))
	go move(c)
	select {
	case <-staged:
	case <-time.After(time.Minute):
		t.Fatal("the shard was not sent")
	}
	for end := time.Now().Add(2 * lease); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		_, refusal := rival.TryLock(ctx, 0, rowlock.Exclusive, rowlock.Int(-1))
		if until, err := holder.HeldUntil(); refusal == nil && err == nil && until.After(time.Now()) {
			t.Fatal("the key has been granted to another while its holder trusts it")
		}
	}
	return holder
}

// holdAnswersToSnapshots returns the address of a proxy for a node, which calls hold before it passes such an answer on.
func holdAnswersToSnapshots(t *testing.T, addr string, hold func()) (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	t.Cleanup(func() { l.Close() })
	pass := func(to, from net.Conn, see func([]byte)) {
		defer to.Close()
		for buf := make([]byte, 64<<10); ; {
			n, err := from.Read(buf)
			see(buf[:n])
			if _, unsent := to.Write(buf[:n]); err != nil || unsent != nil {
				return
			}
		}
	}
	go func() {
		for caller, err := l.Accept(); err == nil; caller, err = l.Accept() {
			node, err := net.Dial("tcp", addr)
			if err != nil {
				caller.Close()
				continue
			}
			var asked atomic.Bool
			go pass(node, caller, func(b []byte) { asked.CompareAndSwap(false, bytes.Contains(b, []byte("POST /v1/handover/stage"))) })
			go pass(caller, node, func([]byte) {
				if asked.Swap(false) {
					hold()
				}
			})
		}
	}()
	return l.Addr().String(), nil
}

func fourNodes(t *testing.T) local.Config {
	t.Parallel()
	return local.Config{Binary: localtest.Binary(t), Nodes: 4, Shards: 16}
}

// eachMix is how long the clients run on each mix of the two releases.
const eachMix = 2500 * time.Millisecond

func roll(t *testing.T, from, to release) {
	cfg, binary := fourNodes(t), from.node
	cfg.Wrap = func(_ int, argv []string) []string { return append([]string{binary}, argv[1:]...) }
	cluster, histories := localtest.Start(t, cfg), keptIfFailed(t)
	if err := traffic.Prepare(t.Context(), api.Client{}, cluster.Seeds()[0], traffic.Client{}.Settings()); err != nil {
		t.Fatal(err)
	}
	wantKept := lockEveryShard(t, cluster)
	var clients sync.WaitGroup
	defer clients.Wait()
	ends := time.Now().Add(time.Duration(cfg.Nodes+2) * eachMix)
	for part, binary := range []string{from.client, to.client} {
		clients.Go(func() {
			record(t, binary, "--addr", strings.Join(cluster.Seeds(), ","), "--out", filepath.Join(histories, fmt.Sprint(part, history.Suffix)),
				"--part", fmt.Sprint(part), "--parts", "2", "--shards", fmt.Sprint(cfg.Shards), "--duration", time.Until(ends).String())
		})
	}
	binary = to.node
	for i := range cfg.Nodes {
		time.Sleep(min(eachMix, time.Until(ends)/time.Duration(cfg.Nodes+1-i)))
		if err := restartGently(t.Context(), cluster, i); err != nil {
			t.Fatalf("restarting node %d: %v", i, err)
		}
		t.Logf("node %d has changed, with %v of the load to go", i, time.Until(ends).Round(time.Millisecond))
	}
	clients.Wait()
	wantKept()
	merge, err := history.Open(histories)
	if err != nil {
		t.Fatal(err)
	}
	report, err := check.Run(t.Context(), merge, check.Config{Moves: true, OldOwners: true})
	t.Log(report)
	if err != nil || !report.Held() || report.Verdicts[check.RealVictim].Evidence == 0 {
		t.Error("the promises did not hold, or were not tested", err)
	}
}

// record runs a binary's own client, which must commit transactions and lose none to the cluster.
func record(t *testing.T, binary string, args ...string) {
	cmd := exec.CommandContext(t.Context(), binary, append([]string{"chaos", "record", "--prepared", "--varied", "--rate", "1000"}, args...)...)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	committed, failed := 0, map[string]int{}
	for line := range bytes.Lines(out) {
		var p traffic.Progress
		err = errors.Join(err, json.Unmarshal(line, &p))
		committed += p.Committed
		for cause, n := range p.Failed {
			failed[cause] += n
		}
	}
	t.Logf("%s committed %d short transactions, and these failed: %v", binary, committed, failed)
	for _, own := range []history.Outcome{history.Timeout, history.Yield, history.Deadlock} { // some draw a lock timeout of 1 ms
		delete(failed, own.String())
	}
	if err != nil || committed == 0 || len(failed) > 0 {
		t.Error("the client failed", err)
	}
}

// lockEveryShard begins a transaction with a lock in each shard, on a key that nobody else wants.
func lockEveryShard(t *testing.T, cluster *local.Cluster) (wantKept func()) {
	client, err := rowlock.Dial(t.Context(), cluster.Seeds())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	txn := client.Begin(rowlock.WithLockTimeout(recovery))
	for shard := range client.Shards() {
		if _, err := txn.Lock(t.Context(), rowlock.Table(1<<50+shard), rowlock.Exclusive, rowlock.Int(1)); err != nil {
			t.Fatal(err)
		}
	}
	return func() {
		if err := txn.Validate(t.Context()); err != nil {
			t.Errorf("a transaction with a lock in every shard has lost one: %v", err)
		}
	}
}

// buildSpeaking returns this tree's binary as a later release would be that speaks other versions.
func buildSpeaking(t *testing.T, v wire.Versions) string {
	path, _ := filepath.Abs(tree + "/internal/net/wire/version.go")
	source, err := os.ReadFile(path)
	source = regexp.MustCompile(`OldestVersion += \d+\s+Version += \d+`).ReplaceAll(source, fmt.Appendf(nil, "OldestVersion = %d; Version = %d", v.Oldest, v.Newest))
	if err != nil {
		t.Fatal(err)
	}
	dir, overlay := t.TempDir(), planted.Overlay(t, map[string]string{path: string(source)})
	output(t, tree, "go", "build", "-buildvcs=false", "-overlay", overlay, "-o", dir, "./cmd/rowlock")
	return dir + "/rowlock"
}

// An operator skips a release, on an owner and then on a coordinator.
func TestAnUnknownVersionGetsOneErrorAndCostsNoLock(t *testing.T) {
	suite.Long(t)
	cfg, unknown := fourNodes(t), wire.Versions{Oldest: wire.Version + 1, Newest: wire.Version + 2}
	future, binary := buildSpeaking(t, unknown), cfg.Binary
	cfg.Wrap = func(_ int, argv []string) []string { return append([]string{binary}, argv[1:]...) }
	cluster := localtest.Start(t, cfg)
	ctx, cancel := context.WithTimeout(t.Context(), 2*recovery)
	defer cancel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	wantOneError := func(who string, out []byte) {
		_, said, _ := strings.Cut(string(out), "rowlock: ")
		t.Logf("%s: %s", who, said)
		if strings.Count(said, "\n") != 1 || !strings.Contains(said, "version "+unknown.String()) || !strings.Contains(said, "version "+wire.Spoken.String()) {
			t.Errorf("%s does not name both versions in one line:\n%s", who, out)
		}
	}
	wantKept := lockEveryShard(t, cluster)

	for _, command := range []string{"status", "shell"} { // the admin interface, and the link
		out, _ := exec.CommandContext(ctx, future, command, "--addr", cluster.Seeds()[1]).CombinedOutput()
		wantOneError(command, out)
	}
	for _, i := range []int{3, 0} {
		node, ended := cluster.Nodes()[i], cluster.Ended(i)
		must(cluster.Signal(i, syscall.SIGTERM))
		<-ended
		must(os.Truncate(node.Log, 0))
		binary = future
		must(cluster.StartNode(i))
		select {
		case <-cluster.Ended(i):
		case <-time.After(recovery):
			t.Fatalf("%s is still running", node.Name)
		}
		log, err := os.ReadFile(node.Log)
		must(err)
		wantOneError(node.Name, log)
		binary = cfg.Binary
		must(cluster.StartNode(i))
		must(cluster.WaitReady(ctx))
	}
	wantKept()
}
