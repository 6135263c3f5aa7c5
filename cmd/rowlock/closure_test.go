package main

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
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
