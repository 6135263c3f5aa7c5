package main

import (
	"encoding/json"
	"net"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"rowlock"
	"rowlock/internal/folder"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// upProcess is a running "rowlock up".
type upProcess struct {
	*exec.Cmd
	t   *testing.T
	dir string
}

func startUp(t *testing.T, dir string, flags ...string) upProcess {
	up := upProcess{exec.Command(localtest.Binary(t), append([]string{"up", "--dir", dir}, flags...)...), t, dir}
	up.Stderr = t.Output()
	if err := up.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		up.Process.Signal(syscall.SIGTERM)
		up.Wait()
	})
	localtest.Eventually(t, "cluster.json is there", func() bool { return len(up.nodes()) > 0 })
	return up
}

func (up upProcess) nodes() []local.Node {
	var file struct{ Nodes []local.Node }
	if _, err := folder.Read(filepath.Join(up.dir, "cluster.json"), &file); err != nil {
		up.t.Fatal(err)
	}
	return file.Nodes
}

// ask runs a command against the first node.
func (up upProcess) ask(args ...string) string {
	up.t.Helper()
	out, err := exec.Command(up.Path, append(args, "--addr", up.nodes()[0].Addr)...).CombinedOutput()
	if err != nil {
		up.t.Fatalf("%v: %v: %s", args, err, out)
	}
	return string(out)
}

func listens(n local.Node) bool {
	conn, err := net.Dial("tcp", n.Addr)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func TestUpServesRestartsAndStops(t *testing.T) {
	t.Parallel()
	up := startUp(t, t.TempDir(), "--nodes", "3", "--shards", "8", "--budget", "50")
	if got, want := up.ask("owner", "--table", "10", "--json"), `{"shard": 2, "node": "n2", "epoch": 1}`+"\n"; got != want {
		t.Errorf("owner printed %q, want %q", got, want)
	}
	var s api.Status
	if err := json.Unmarshal([]byte(up.ask("status", "--json")), &s); err != nil || !s.Ready || s.Serving != 8 || s.Defaults.ExactLimit != 50 {
		t.Errorf("the status is %+v (%v)", s, err)
	}
	up.ask("table", "7", "--name", "accounts", "--policy", "keep-gaps", "--max-queue", "9", "--idle-limit", "90s")
	if got := strings.Join(strings.Fields(up.ask("table")), " "); !strings.Contains(got, "7 accounts 50 50 keep-gaps 9 1m30s default - 50 50 single-range - -") {
		t.Errorf("table printed %q", got)
	}
	up.ask("drain", "n1")
	if got := up.ask("status"); !strings.Contains(got, "draining") {
		t.Errorf("status printed %q", got)
	}

	old := up.nodes()
	syscall.Kill(old[2].PID, syscall.SIGKILL)
	localtest.Eventually(t, "n2 is back", func() bool { return up.nodes()[2].PID != old[2].PID && listens(old[2]) })

	up.Process.Signal(syscall.SIGINT)
	if err := up.Wait(); err != nil || listens(old[0]) || listens(old[2]) {
		t.Errorf("up ended with %v, or left a node running", err)
	}
}

func TestNodesDieWithUpAndABackupOutlivesThem(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends a child with its parent")
	}
	up := startUp(t, t.TempDir(), "--nodes", "1", "--shards", "4")
	backup := filepath.Join(t.TempDir(), "backup.json")
	up.ask("backup", backup)
	up.Process.Kill()
	localtest.Eventually(t, "the node is gone", func() bool { return !listens(up.nodes()[0]) })

	// The same backup, restored twice, never gives the same epochs.
	for _, epoch := range []string{"10002", "20002"} {
		dir := t.TempDir()
		if out, err := exec.Command(up.Path, "restore", backup, "--no-storage-keeps-fences", "--dir", filepath.Join(dir, "n0")).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		if got := startUp(t, dir, "--nodes", "1").ask("owner", "--table", "5"); !strings.Contains(got, "shard 1, which n0 owns in epoch "+epoch) {
			t.Errorf("owner printed %q", got)
		}
	}
}

// It is not parallel: a child that another test starts shares this process's claim on a folder for a moment.
func TestUpWithABudgetKeepsTheExactLimitThatWasSet(t *testing.T) {
	dir := t.TempDir()
	for _, step := range []struct{ budget, limit, want int }{{50, 80, 80}, {60, 0, 80}, {90, 0, 90}} {
		c := localtest.Start(t, local.Config{Dir: dir, Shards: 1, Budget: step.budget, ExactLimit: step.limit})
		tables, err := api.Client{}.Tables(t.Context(), c.Seeds()[0])
		if got := tables.Of("7"); err != nil || got.Budget != step.budget || got.ExactLimit != step.want {
			t.Errorf("after %+v the settings are %+v (%v)", step, got, err)
		}
		c.Stop()
	}
}

func TestTheLeastLockMemoryServesOverTLSInAFolderOfAnyName(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Dir: filepath.Join(t.TempDir(), "a%zz#b?c"), Nodes: 3, Shards: 3, TLS: true, LockMemory: 1 << 20})
	client, err := rowlock.Dial(t.Context(), c.Seeds(), rowlock.WithCerts(c.Certs("client")))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for table := range rowlock.Table(3) {
		if _, err := client.Begin(rowlock.WithLockTimeout(localtest.Patience)).Lock(t.Context(), table, rowlock.Exclusive, rowlock.Int(1)); err != nil {
			t.Error(err)
		}
	}
}

func TestAMistakeGetsOneClearLine(t *testing.T) {
	t.Parallel()
	live, stopped := localtest.Start(t, local.Config{}).Nodes()[0], localtest.Start(t, local.Config{})
	stopped.Stop()
	foreign := stopped.Nodes()[0]
	free, claim, err := local.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	defer claim.Close()
	earlier := t.TempDir()
	if err := folder.Write(filepath.Join(earlier, "node.json"), map[string]string{"cluster": "ABC"}); err != nil {
		t.Fatal(err)
	}
	others := t.TempDir()
	if err := folder.Write(filepath.Join(others, "node.json"), map[string]string{"run_list": "web"}); err != nil {
		t.Fatal(err)
	}
	for line, want := range map[string]string{
		"node --cluster x --listen FREE --dir " + others:                  "is not a file of rowlock's",
		"node --cluster x --listen FREE --dir " + earlier:                 "is not a data folder that can be read",
		"up --dir NEW --wrong":                                            "unknown flag: --wrong",
		"up --dir NEW --nodes 0":                                          "--nodes must be above 0",
		"up --dir NEW --shards 5000":                                      "1 to 4096 shards",
		"up --dir NEW --lock-memory lots":                                 "want a size",
		"up --dir NEW --budget 9 --exact-limit 3":                         "cannot be below the budget",
		"up --dir " + filepath.Dir(live.Dir):                              "in use by another rowlock process",
		"up --nodes 1 --shards 3 --dir " + filepath.Dir(foreign.Dir):      "has 64 shards, not 3",
		"node --single --dir NEW --listen " + live.Addr:                   "address already in use",
		"node --single --dir NEW --listen 0.0.0.0:7400":                   "--advertise",
		"node --single --dir /dev/null/x --listen FREE":                   "cannot write to the folder",
		"node --single --listen FREE --dir " + live.Dir:                   "in use by another rowlock process",
		"node --cluster x --listen FREE --join LIVE --dir " + foreign.Dir: "data folder of another cluster",
		"node --cluster x --dir NEW --listen FREE --join LIVE --shards 3": "rowlock init",
		"node --dir NEW --listen FREE --cluster x/y":                      "or a whole ID",
		"node --dir NEW --listen FREE --single --scratch":                 "leave out --scratch",
		"node --dir NEW --listen FREE --join LIVE":                        "--cluster",
		"node --dir NEW --listen FREE --join LIVE --single":               "not both",
		"owner --addr FREE --table 1":                                     "no answer from",
		"owner --addr LIVE --table x":                                     "is not a table",
		"table --addr LIVE 7 --policy wide":                               "single-range or keep-gaps",
		"lease --addr LIVE 500us":                                         "the lease is from",
		"lease --addr LIVE -- -500us":                                     "the lease is from",
		"demo --rate NaN":                                                 "--rate positive",
		"demo --rate Inf":                                                 "--rate positive",
		"node --single --dir NEW --listen FREE --lock-memory 2048":        "at least 1 MiB",
		"drain --addr LIVE":                                               "no other node can take its shards",
		"init LIVE":                                                       "founded only once",
		"init LIVE FREE":                                                  "one, three or five",
		"init LIVE LIVE LIVE":                                             "named twice",
		"recover LIVE":                                                    "needs no recovery",
		"move-coordinator --addr LIVE n0 FREE":                            "no answer from",
		"move-coordinator --addr LIVE n0 LIVE":                            "a coordinator already",
		"move-coordinator --addr LIVE n9 LIVE":                            "not a coordinator",
		"restore --dir NEW " + filepath.Join(live.Dir, "node.json"):       "not a rowlock backup",
	} {
		localtest.WantMistake(t, strings.NewReplacer("NEW", t.TempDir(), "FREE", free.Addr, "LIVE", live.Addr).Replace(line), want)
	}
}
