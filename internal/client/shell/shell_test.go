package shell_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// A session is a running "rowlock shell".
type session struct {
	*testing.T
	cmd *exec.Cmd
	in  io.WriteCloser
	out *bufio.Scanner
}

func open(t *testing.T, addr string) session {
	s := session{T: t, cmd: exec.CommandContext(t.Context(), localtest.Binary(t), "shell", "--addr", addr)}
	s.in, _ = s.cmd.StdinPipe()
	out, _ := s.cmd.StdoutPipe()
	s.out = bufio.NewScanner(out)
	if err := s.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	return s
}

// say types a command, if there is one, and expects a line for each pattern. A slow grant may say that it is waiting.
func (s session) say(command string, patterns ...string) {
	s.Helper()
	fmt.Fprintln(s.in, command)
	for _, pattern := range patterns {
		for s.out.Scan() && s.out.Text() == "waiting..." && !strings.HasPrefix(pattern, "waiting") {
		}
		if !regexp.MustCompile("^" + pattern).MatchString(s.out.Text()) {
			s.Fatalf("after %q: got %q, want %q", command, s.out.Text(), pattern)
		}
	}
}

func (s session) end(wantFailure bool) {
	s.Helper()
	s.in.Close()
	if err := s.cmd.Wait(); errors.As(err, new(*exec.ExitError)) != wantFailure {
		s.Errorf("the shell ended with %v", err)
	}
}

func TestTwoShells(t *testing.T) {
	addr := localtest.Start(t, local.Config{Shards: 2, Budget: 100}).Seeds()[0]
	a, b := open(t, addr), open(t, addr)

	a.say("begin settlement", "began")
	a.say("lock 1 1000..1100 2000", `granted: fence \d+, entries 2, range \[1000, 2000\]`)
	b.say("try 1 1500", "began", "error: lock not available")
	b.say(`lock 2 alice`, "granted")
	a.say(`share 2 "alice"`, "waiting")
	b.say("lock 1 1500", "deadlock of 2", `.*exclusive 1500 in table 1`, `.*"settlement".*shared "alice" in table 2`, "released")
	a.say("", "granted after")

	a.say("savepoint", "savepoint 1")
	a.say("range 3 5 9 shared", "granted")
	b.say("share 3 7", "began", "granted")
	b.say("lock 3 7", "waiting")
	a.say("rollback", "rolled back")
	b.say("", "granted after")
	a.say("validate", "every lock")

	for _, slip := range []string{"lock", "lock x 1", "lock 1 9..1", "lock 1 0..9000000000", "range 1 5", "range 1 9 5", "rollback", "begin", "sleep", "unlock"} {
		b.say(slip, "error: ")
	}
	b.say("lock 1 1500", "waiting")
	a.end(false)
	b.say("", "granted after")
	b.say("release", "released")
	b.end(true)
}

func TestPrefixesAndRangesThatDoNotWait(t *testing.T) {
	addr := localtest.Start(t, local.Config{Shards: 2}).Seeds()[0]
	a, b := open(t, addr), open(t, addr)

	a.say("begin reindex", "began")
	a.say("prefix 1 smith", `granted: .*range prefix "smith"`)
	b.say("try-range shared 1 smithson z", "began", `error: lock not available: .*"smithson" in table 1 is blocked by .*"reindex"`)
	b.say("try-range 1 smiti z", "granted")
	b.say("prefix s1 a", `granted: .*range prefix "a"`)
	for _, slip := range []string{"prefix 1", "prefix 1 a b", "try-range 1 5", "try-range 1 9 5"} {
		b.say(slip, "error: ")
	}
	a.end(false)
	b.end(true)
}

func TestModesAndUnlock(t *testing.T) {
	addr := localtest.Start(t, local.Config{Shards: 2, Budget: 100}).Seeds()[0]
	a, b := open(t, addr), open(t, addr)

	a.say("lock no-key-update 1 1000..1100", "began", `granted: .*range \[1000, 1100\] no-key-update`)
	b.say("try key-share 1 1050", "began", "granted")
	a.say("lock increment 4 1", "granted")
	b.say("try increment 4 1", "granted")
	a.say("try shared 4 1", "error: lock not available")
	b.say("range shared 1 1100 1200", "waiting")
	a.say("lock update 1 5", `error: "update" is not a mode: want one of \[key-share`)
	a.say("unlock 1 5", "error: there is no savepoint")
	a.say("savepoint", "savepoint 1")
	a.say("lock 2 5 6", "granted")
	a.say("unlock 2 5", "unlocked")
	a.say("lock 2 6", "granted: .*entries 1")
	a.end(true)
	b.say("", "granted after")
	b.end(false)
}

func TestAShellLocksSeveralTablesAndAWholeOne(t *testing.T) {
	addr := localtest.Start(t, local.Config{Shards: 2}).Seeds()[0]
	a, b, c := open(t, addr), open(t, addr), open(t, addr)

	a.say("table shared s2", "began", "granted")
	b.say("all 1 42 and shared s2 1..20", "began", "granted.*entries 1", "granted.*entries 20")
	c.say("try 1 42", "began", "error: lock not available")
	b.say("release", "released")
	b.say("all 1 42 and s2 1..20", "began", "waiting")
	c.say("lock 1 42", "granted") // a call that waits for a range keeps nothing else
	c.say("release", "released")
	a.end(false)
	b.say("", "granted", "granted")
	b.end(false)
	for _, slip := range []string{"all", "all 1", "all 1 2 and", "all and 1 2", "table", "table 1 2"} {
		c.say(slip, "error: ")
	}
	c.end(true)
}

func TestAShellYieldsAndRetries(t *testing.T) {
	addr := localtest.Start(t, local.Config{Shards: 2}).Seeds()[0]
	settlement, refund, payment := open(t, addr), open(t, addr), open(t, addr)

	settlement.say("lock 7 2500", "began", "granted")
	refund.say("retry", "error: ")
	refund.say("begin --yield refund", "began")
	refund.say("lock 8 42", "granted")
	refund.say("lock 7 2500", "waiting")
	payment.say("begin payment", "began")
	payment.say("lock 8 42", "waiting")
	refund.say("", "this transaction is to yield", `.*"refund".* 2500 in table 7`, `.*"payment".* 42 in table 8`)
	refund.say("retry", "released", "began")
	payment.say("", "granted after")
	payment.end(false)
	refund.say("lock 8 42", "waiting") // although that key is free
	settlement.end(false)
	refund.say("", "granted")
	refund.end(true)
}
