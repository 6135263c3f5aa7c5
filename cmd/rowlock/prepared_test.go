package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

func TestPreparedTransactionsOutliveTheShellAndAreListedAndKilledByName(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 1, Shards: 2})
	run := func(input, want string, args ...string) {
		t.Helper()
		cmd := exec.Command(localtest.Binary(t), args...)
		cmd.Env, cmd.Stdin = append(os.Environ(), "ROWLOCK_ADDR="+cluster.Seeds()[0]), strings.NewReader(input)
		if out, _ := cmd.CombinedOutput(); !regexp.MustCompile(want).Match(out) || strings.Contains(string(out), "\x1b") {
			t.Fatalf("rowlock %s: want %q in:\n%s", args, want, out)
		}
	}
	run("begin payout\nlock 7 1 2\nlock 8 1\nprepare xid-1\n", `prepared \S+ as "xid-1"`, "shell")
	run("lock 7 3\nprepare xid\x1b[2J\n", "prepared", "shell")
	run("", `xid-1 +\S+ +payout +\S+ +2 +3 +no +no\n"xid\\x1b\[2J"`, "prepared")
	run("", "nor the name of a prepared one", "kill", "xid-3")
	run("", "killed xid-1", "kill", "xid-1")
	run("attach xid-1\ntry 7 1\ntry 7 3\n", "(?s)no such prepared transaction.*granted.*not available", "shell")
	run("attach xid\x1b[2J\nrelease\ntry 7 3\n", "(?s)attached.*released.*granted", "shell")
	run("lock 7 4\nprepare 0123456789abcdef-1\n", "prepared", "shell")
	run("", "no node knows", "kill", "0123456789abcdef-2")
	run("", "killed 0123456789abcdef-1", "kill", "0123456789abcdef-1")
	run("", "no prepared transactions", "prepared")
}
