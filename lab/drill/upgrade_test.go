package drill

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/net/wire"
	"rowlock/lab/bench"
	"rowlock/lab/local/localtest"
	"rowlock/lab/workload"
)

// previousRelease is the commit that this tree must work beside. CONTRIBUTING.md says when to move it.
const previousRelease = ""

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

// buildCommit returns the binary of a commit. It builds in the same folder each time, so that Go's cache serves the next.
func buildCommit(t *testing.T, commit string) string {
	id, err := exec.Command("git", "rev-parse", "--verify", commit+"^{commit}").Output()
	if err != nil {
		localtest.Missing(t, "this test needs a full clone, with commit "+commit)
	}
	dir := filepath.Join(filepath.Dir(localtest.Binary(t)), string(id[:12]))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	archive, binary := filepath.Join(t.TempDir(), "source.tar"), filepath.Join(t.TempDir(), "rowlock")
	output(t, tree, "git", "archive", "-o", archive, commit)
	output(t, dir, "tar", "-xf", archive)
	output(t, dir, "go", "build", "-buildvcs=false", "-o", binary, "./cmd/rowlock")
	return binary
}

// Every node changes its binary during one settlement, under this tree's client, whose history is checked, and under the earlier one's.
func TestARollingUpgradeAndItsReversalAbortNothing(t *testing.T) {
	if *upgradeFrom == "" {
		t.Skip("no release has been made yet; -upgrade-from names a commit")
	}
	t.Parallel()
	earlier, present := buildCommit(t, *upgradeFrom), localtest.Binary(t)
	for name, binaries := range map[string][2]string{"upgrade": {earlier, present}, "reversal": {present, earlier}} {
		t.Run(name, func(t *testing.T) {
			cfg := config(t, 4)
			starts := make([]int, cfg.Nodes)
			cfg.Wrap = func(i int, argv []string) []string {
				argv[0] = binaries[min(starts[i], 1)]
				starts[i]++
				return argv
			}
			r, err := Rolling{Config: cfg, Rows: 1_000_000, Beside: func(seeds []string) func() { return startClients(t, earlier, seeds) }}.Run(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			if t.Log(r); !r.Held() || r.Settled != 1_000_000 {
				t.Fail()
			}
		})
	}
}

// startClients has a binary's own client do short transactions and break deadlocks, from a second before it returns.
func startClients(t *testing.T, binary string, seeds []string) (wait func()) {
	var out bytes.Buffer
	cmd := exec.CommandContext(t.Context(), binary, "bench", "uniform", "--addr", strings.Join(seeds, ","), "--json",
		"--warmup", "0s", "--duration", "2500ms", "--rate", "500", "--rings", "10")
	cmd.Stdout, cmd.Stderr = &out, t.Output()
	started := cmd.Start()
	time.Sleep(time.Second)
	return func() {
		var r bench.Result
		if err := errors.Join(started, cmd.Wait(), json.Unmarshal(out.Bytes(), &r)); err != nil || len(r.Violations()) > 0 {
			t.Errorf("the earlier client: %v %v", err, r.Violations())
		}
		for class, tally := range r.Classes {
			if len(tally.Failures) > 0 {
				t.Errorf("the earlier client's transactions of class %s failed: %v", class, tally.Errors)
			}
		}
		committed, rings := r.Of(workload.Bystander).InTime, r.Of(workload.Ring).InTime
		if t.Logf("the earlier client committed %d transactions, and had %d deadlocks broken", committed, rings); committed == 0 || rings == 0 {
			t.Fail()
		}
	}
}

// buildSpeaking returns this tree's binary as a later release would be that speaks other versions.
func buildSpeaking(t *testing.T, v wire.Versions) string {
	path, _ := filepath.Abs(tree + "/internal/net/wire/version.go")
	source, err := os.ReadFile(path)
	source = regexp.MustCompile(`OldestVersion += \d+\s+Version += \d+`).ReplaceAll(source, fmt.Appendf(nil, "OldestVersion = %d; Version = %d", v.Oldest, v.Newest))
	dir := t.TempDir()
	overlay := fmt.Appendf(nil, `{"Replace": {%q: %q}}`, path, dir+"/version.go")
	if err != nil || os.WriteFile(dir+"/version.go", source, 0o600) != nil || os.WriteFile(dir+"/overlay.json", overlay, 0o600) != nil {
		t.Fatal("cannot write the overlay", err)
	}
	output(t, tree, "go", "build", "-buildvcs=false", "-overlay", dir+"/overlay.json", "-o", dir+"/rowlock", "./cmd/rowlock")
	return dir + "/rowlock"
}

// An operator skips a release, on an owner and then on a coordinator.
func TestAnUnknownVersionGetsOneErrorAndCostsNoLock(t *testing.T) {
	cfg, unknown := config(t, 4).Config, wire.Versions{Oldest: wire.Version + 1, Newest: wire.Version + 2}
	future, binary := buildSpeaking(t, unknown), cfg.Binary
	cfg.Wrap = func(_ int, argv []string) []string { return append([]string{binary}, argv[1:]...) }
	cluster := localtest.Start(t, cfg)
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	wantOneError := func(who string, out []byte) {
		_, said, _ := strings.Cut(string(out), "rowlock: ")
		if t.Logf("%s: %s", who, said); strings.Count(said, "\n") != 1 || !strings.Contains(said, "version "+unknown.String()) || !strings.Contains(said, "version "+wire.Spoken.String()) {
			t.Errorf("%s does not name both versions in one line:\n%s", who, out)
		}
	}
	client, err := rowlock.Dial(ctx, cluster.Seeds())
	must(err)
	defer client.Close()
	txn := client.Begin()
	for table := range cfg.Shards {
		_, err := txn.Lock(ctx, rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1))
		must(err)
	}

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
		case <-time.After(patience):
			t.Fatalf("%s is still running", node.Name)
		}
		log, err := os.ReadFile(node.Log)
		must(err)
		wantOneError(node.Name, log)
		binary = cfg.Binary
		must(cluster.StartNode(i))
		must(cluster.WaitReady(ctx))
	}
	must(txn.Validate(ctx))
}
