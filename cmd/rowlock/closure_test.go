package main

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// An operator runs commands against one node.
type operator struct {
	t    *testing.T
	node local.Node
}

// run returns the standard output, once all that the command has printed matches want.
func (o operator) run(input, want string, args ...string) string {
	o.t.Helper()
	var stderr strings.Builder
	cmd := exec.Command(localtest.Binary(o.t), args...)
	cmd.Env, cmd.Stdin, cmd.Stderr = append(os.Environ(), "ROWLOCK_ADDR="+o.node.Addr), strings.NewReader(input), &stderr
	out, _ := cmd.Output()
	if all := string(out) + stderr.String(); !regexp.MustCompile(want).MatchString(all) {
		o.t.Fatalf("rowlock %s: want %q in:\n%s", args, want, all)
	}
	return strings.TrimSpace(string(out))
}

// post calls the public API in JSON, and returns the answer's fields.
func (o operator) post(method, body string, status int) (fields map[string]any) {
	o.t.Helper()
	resp, err := http.Post("http://"+o.node.HTTP+"/rowlock.v1.Locks/"+method, "application/json", strings.NewReader(body))
	if err != nil {
		o.t.Fatal(err)
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	if err := json.Unmarshal(text, &fields); err != nil || resp.StatusCode != status {
		o.t.Fatalf("%s %s: want the status %d, and got %d: %s", method, body, status, resp.StatusCode, text)
	}
	return fields
}

func TestCloseAndReopenAsCommands(t *testing.T) {
	t.Parallel()
	o := operator{t, localtest.Start(t, local.Config{Shards: 2}).Nodes()[0]}
	if name := o.run("", "stays open", "close", "--if-lost"); name != "" {
		t.Errorf("a healthy cluster has the closure %q", name)
	}
	name := o.run("", `run "rowlock reopen \w+"`, "close")
	o.run("", `NOT READY: the cluster is closed.*"rowlock reopen"`, "status")
	o.run("lock 7 1\n", "the cluster is closed", "shell")
	o.run("begin --recovery\nlock 7 1\n", "granted", "shell")
	o.run("", `the closure is not called "0123"`, "reopen", "0123")
	o.run("", "the cluster is open", "reopen", name)
	o.run("lock 7 1\n", "granted", "shell")
}

func TestCloseAndReopenThroughThePublicAPI(t *testing.T) {
	t.Parallel()
	o := operator{t, localtest.Start(t, local.Config{Shards: 2}).Nodes()[0]}
	lock := func(begin string, status int) map[string]any {
		t.Helper()
		txn := o.post("Begin", begin, http.StatusOK)["txn"].(string)
		defer o.post("Release", `{"txn": "`+txn+`"}`, http.StatusOK)
		return o.post("Lock", `{"txn": "`+txn+`", "table": 7, "mode": "EXCLUSIVE", "keys": [{"int": 1}]}`, status)
	}
	if closure := o.post("CloseCluster", `{"if_lost": true}`, http.StatusOK)["closure"]; closure != nil && closure != "" {
		t.Errorf("a healthy cluster has the closure %q", closure)
	}
	o.post("CloseCluster", `{"cluster": "another"}`, http.StatusBadRequest)
	closure := o.post("CloseCluster", `{}`, http.StatusOK)["closure"].(string)
	if refusal := lock(`{"lease_ms": 60000}`, http.StatusServiceUnavailable); !strings.Contains(refusal["message"].(string), "the cluster is closed") {
		t.Errorf("the refusal is %v", refusal)
	}
	lock(`{"lease_ms": 60000, "recovery": true}`, http.StatusOK)
	o.post("ReopenCluster", `{}`, http.StatusBadRequest)
	o.post("ReopenCluster", `{"closure": "0123"}`, http.StatusConflict)
	o.post("ReopenCluster", `{"closure": "`+closure+`"}`, http.StatusOK)
	lock(`{"lease_ms": 60000}`, http.StatusOK)
}

func TestRestoreStartsClosedWhenTold(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	mustRun(t, "restore", fileWith(t, goodBackup), "--no-storage-keeps-fences", "--closed", "--dir", dir+"/n0")
	o := operator{t, startUp(t, dir, "--nodes", "1").nodes()[0]}
	o.run("lock 7 1\n", "the cluster is closed", "shell")
	o.run("", "the cluster is open", "reopen", o.run("", "", "close"))
	o.run("lock 7 1\n", "granted", "shell")
}

func TestUpAfterAKillSaysWhatToTypeOnlyIfItHasLostPreparedLocks(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends a child with its parent")
	}
	dir := t.TempDir()
	// start returns what "up" has printed once cluster.json is there, and a function that kills it.
	start := func() (_ operator, printed string, kill func()) {
		out, err := os.Create(filepath.Join(t.TempDir(), "out"))
		if err != nil {
			t.Fatal(err)
		}
		defer out.Close()
		up := upProcess{exec.Command(localtest.Binary(t), "up", "--nodes", "3", "--shards", "4", "--dir", dir), t, dir}
		up.Stdout, up.Stderr = out, t.Output()
		if err := up.Start(); err != nil {
			t.Fatal(err)
		}
		kill = sync.OnceFunc(func() {
			up.Process.Kill()
			up.Wait()
			localtest.Eventually(t, "the nodes are gone", func() bool { return !slices.ContainsFunc(up.nodes(), listens) })
		})
		t.Cleanup(kill)
		localtest.Eventually(t, "up has spoken", func() bool {
			text, _ := os.ReadFile(out.Name())
			printed = string(text)
			return printed != ""
		})
		return operator{t, up.nodes()[0]}, printed, kill
	}
	o, _, kill := start()
	o.run("lock 7 1\n", "granted", "shell")
	kill()
	o, printed, kill := start()
	if strings.Contains(printed, "reopen") {
		t.Errorf("a cluster that has never prepared says %s", printed)
	}
	o.run("lock 7 1\nprepare xid\n", "prepared", "shell")
	kill()
	o, printed, kill = start()
	if o.run("attach xid\n", "attached", "shell"); strings.Contains(printed, "reopen") {
		t.Errorf("a cluster that has its logs says %s", printed)
	}
	kill()
	logs, _ := filepath.Glob(filepath.Join(dir, "*", "prepared.db"))
	for _, log := range logs {
		os.Remove(log)
	}
	o, printed, _ = start()
	typeAdvice(t, printed)
	o.run("lock 7 1\n", "granted", "shell")
}

// typeAdvice runs the command that a text advises.
func typeAdvice(t *testing.T, text string) {
	t.Helper()
	advice := regexp.MustCompile(`rowlock reopen .*?\)`).FindString(text)
	shell := exec.Command("sh", "-c", strings.ReplaceAll(advice, "rowlock ", localtest.Binary(t)+" "))
	if out, err := shell.CombinedOutput(); err != nil || advice == "" {
		t.Fatalf("the advice in %q fails with %v: %s", text, err, out)
	}
}

func TestABackupOfAClusterThatHasPreparedStartsClosed(t *testing.T) {
	t.Parallel()
	o := operator{t, localtest.Start(t, local.Config{Shards: 2}).Nodes()[0]}
	if backup := o.run("", "", "backup"); strings.Contains(backup, "closed") {
		t.Errorf("before any Prepare, the backup is %s", backup)
	}
	o.run("lock 7 1\nprepare xid\nrelease\n", "released", "shell")
	dir := t.TempDir()
	o.run("", "will start closed", "restore", fileWith(t, o.run("", "", "backup")), "--no-storage-keeps-fences", "--dir", dir+"/n0")
	operator{t, startUp(t, dir, "--nodes", "1").nodes()[0]}.run("lock 7 1\n", "the cluster is closed", "shell")
}

func TestUpResumesOpenIfItStoppedWithoutPreparedLocks(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	dir := t.TempDir()
	up := startUp(t, dir, "--shards", "4")
	operator{t, up.nodes()[0]}.run("lock 7 1\nprepare xid\nrelease\n", "released", "shell")
	up.Process.Signal(syscall.SIGTERM)
	up.Wait()
	// One look at the status is not enough, since a shard that is being moved does not serve for a moment.
	up = startUp(t, dir)
	localtest.Eventually(t, "the cluster is ready with no recovery", func() bool { return !strings.Contains(up.ask("status"), "NOT READY") })
	operator{t, up.nodes()[0]}.run("lock 7 1\n", "granted", "shell")
}
