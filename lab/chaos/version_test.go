package chaos

import (
	"bytes"
	"context"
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
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/planted"
	"rowlock/lab/suite"
)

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

// An operator starts a release of another protocol without a full stop, on an owner and then on a coordinator.
func TestAnUnknownVersionGetsOneErrorAndCostsNoLock(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	cfg := local.Config{Binary: localtest.Binary(t), Nodes: 4, Shards: 16}
	unknown := wire.Versions{Oldest: wire.Version + 1, Newest: wire.Version + 2}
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
