package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"rowlock"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// The first page of docs/troubleshooting.md, by a blocker whose label would clear the operator's screen.
func TestFindTheBlockerAndEndIt(t *testing.T) {
	t.Parallel()
	t.Run("plain", func(t *testing.T) { findTheBlocker(t, false) })
	t.Run("TLS", func(t *testing.T) { findTheBlocker(t, true) })
}

// The commands go to n0, which has to ask n1, the owner of table 7.
func findTheBlocker(t *testing.T, secure bool) {
	t.Parallel()
	ctx := t.Context()
	cluster := localtest.Start(t, local.Config{Nodes: 2, Shards: 2, Budget: 2, TLS: secure})
	run := func(want string, args ...string) (match []string, err error) {
		t.Helper()
		cmd := exec.Command(localtest.Binary(t), args...)
		cmd.Env = append(os.Environ(), "ROWLOCK_ADDR="+cluster.Seeds()[0], "ROWLOCK_CERTS="+cluster.Certs("admin"))
		out, err := cmd.CombinedOutput()
		match = regexp.MustCompile(want).FindStringSubmatch(string(out))
		if match == nil || strings.Contains(string(out), "\x1b") {
			t.Fatalf("rowlock %s: want %q in:\n%s", args, want, out)
		}
		return match, err
	}
	client, err := rowlock.Dial(ctx, cluster.Seeds(), rowlock.WithLease(time.Minute), rowlock.WithCerts(cluster.Certs("client")))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	blocker := client.Begin(rowlock.WithLabel("job\x1b[2J"))
	if _, err := blocker.Lock(ctx, 7, rowlock.Exclusive, rowlock.Int(10), rowlock.Int(20), rowlock.Int(30)); err != nil {
		t.Fatal(err)
	}
	granted := make(chan error, 1)
	go func() {
		_, err := client.Begin(rowlock.WithLabel("payment")).Lock(ctx, 7, rowlock.Shared, rowlock.Int(15))
		granted <- err
	}()
	for count := "0"; count == "0"; {
		match, _ := run(`"total_waiting": (\d)`, "waits", "--json")
		count = match[1]
	}

	run(`7 +"ledger\\x1b\[2J"`, "table", "7", "--name", "ledger\x1b[2J")
	if key := filepath.Join(cluster.Certs("admin"), "tls.key"); secure {
		os.Chmod(key, 0o644)
		run(`warning: anyone on this machine can read the key`, "status")
		os.Chmod(key, 0o600)
	}
	chain, _ := run(`\n(\S+) +"job\\x1b\[2J" +1 .* ROOT: .*\n  \S+ +payment .* shared 15 in table 7 \(coarsened range\)`, "waits")
	run(`coarsened \[10, 30\]\n1 of 1 holdings`, "locks", "--table", "7", "--key", "15")
	run(`(?s)7 +\[10, 30\] +1 +\d +n1.*job\S+ +3 +2 `, "top")
	run("no deadlocks", "deadlocks")
	mixed := client.Begin()
	for i, mode := range []rowlock.Mode{rowlock.NoKeyUpdate, rowlock.KeyShare, rowlock.NoKeyUpdate, rowlock.Exclusive} {
		if _, err := mixed.Lock(ctx, 9, mode, rowlock.Int([]int64{1, 8, 5, 3}[i])); err != nil {
			t.Fatal(err)
		}
	}
	run(`coarsened no-key-update \[1, 5\]; 1 key-share, 1 exclusive: 3 8\n`, "locks", "--table", "9")
	if err := mixed.Release(ctx); err != nil {
		t.Fatal(err)
	}
	if secure {
		for _, args := range [][]string{{"locks"}, {"waits"}, {"top"}, {"deadlocks"}, {"kill", chain[1]}} {
			if _, err := run("^rowlock: this needs a certificate with the role admin.*\n$", append(args, "--certs", cluster.Certs("client"))...); err == nil {
				t.Errorf("a client's %s counts as a success", args[0])
			}
		}
	}
	time.Sleep(100 * time.Millisecond) // so that the wait is a long one
	run("^long waits that have ended: 0\n$", "waits", "--past", "1h")
	if _, err := run("its locks on n1 were gone", "kill", chain[1]); err != nil || <-granted != nil || !errors.Is(blocker.Err(), rowlock.ErrAborted) {
		t.Errorf("kill: %v; the blocker: %v", err, blocker.Err())
	}
	if _, err := run("no node knows", "kill", chain[1]); err == nil {
		t.Error("killing nothing counts as a success")
	}
	past := `\n\S+ +payment .* was granted shared 15 in table 7, on n1\n  ` + chain[1] + ` +"job\\x1b\[2J" .* held 15 \(coarsened range\)\n(?s:.*)ended: 1\n$`
	for _, filter := range [][]string{nil, {"--label", "pay"}, {"--label", "job"}, {"--txn", chain[1]}, {"--table", "7", "--key", "15"}} {
		run(past, append([]string{"waits", "--past", "1h"}, filter...)...)
	}
	for _, filter := range [][]string{{"--past", "1ms"}, {"--label", "rent"}, {"--table", "8"}, {"--key", "16"}, {"--older", "1h"}} {
		run("^long waits that have ended: 0\n$", append([]string{"waits", "--past", "1h"}, filter...)...)
	}
	run("^rowlock: --past must be above 0", "waits", "--past", "-1s")

	winner, victim := client.Begin(rowlock.WithLabel("rent"), rowlock.WithPriority(1)), client.Begin(rowlock.WithLabel("refund"))
	_, first := winner.Lock(ctx, 8, rowlock.Exclusive, rowlock.Int(1))
	_, second := victim.Lock(ctx, 9, rowlock.Exclusive, rowlock.Int(2))
	go winner.Lock(ctx, 9, rowlock.Exclusive, rowlock.Int(2))
	if _, err := victim.Lock(ctx, 8, rowlock.Exclusive, rowlock.Int(1)); first != nil || second != nil || !errors.Is(err, rowlock.ErrDeadlock) {
		t.Fatal(first, second, err)
	}
	run(`a cycle of 2, .*\n +victim +\S+ +refund +waited for exclusive 1 in table 8 .*\n +\S+ +rent `, "deadlocks")
	run("rowlock version ", "--version")
	run("complete .* rowlock", "completion", "bash")
}

func TestAJamAndAYieldAreShown(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Nodes: 2, Shards: 2})
	await := func(want string, args ...string) {
		t.Helper()
		for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			out, _ := exec.Command(localtest.Binary(t), append(args, "--addr", cluster.Seeds()[0])...).CombinedOutput()
			if regexp.MustCompile(want).Match(out) && !strings.Contains(string(out), "\x1b") {
				t.Logf("rowlock %s:\n%s", args, out)
				return
			} else if time.Since(start) > 30*time.Second {
				t.Fatalf("rowlock %s: want %q in:\n%s", args, want, out)
			}
		}
	}
	client, err := rowlock.Dial(t.Context(), cluster.Seeds(), rowlock.WithLease(time.Minute))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	stop := localtest.Jam(t, client, 7)
	await(`(?s)^[^\n]*: JAMMED: table 7 .*\nJAMMED TABLE.*\n7 +n1 +1 +[\d.]+s +[1-9]\d* +[1-9]\S+ +[1-9]\d* of \d+\n`, "status")
	await(`crowd +n1 +waited \S+ to be admitted to table 7\ncalls awaiting admission: [1-9]`, "waits")
	await(`crowd +\S+ +- +exclusive \d+ in table 7 \(awaiting admission\)`, "locks", "--limit", "1000")
	stop()
	await(`^[^\n]*: ready\n`, "status")

	settlement := client.Begin(rowlock.WithLabel("settlement"))
	if _, err := settlement.Lock(t.Context(), 7, rowlock.Exclusive, rowlock.Int(2500)); err != nil {
		t.Fatal(err)
	}
	localtest.Yield(t.Context(), t, client, "job\x1b[2J", 8, 7, rowlock.Int(42), rowlock.Int(2500))
	await(`(?s)settlement +0 .* ROOT: [^\n]*\n +\.\.\. 1 yielded .*"job\\x1b\[2J" +\S+ +`+settlement.ID().String()+
		`, at 2500 in table 7 +\S+ payment, at 42 in table 8\n`, "waits")
}
