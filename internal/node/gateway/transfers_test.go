package gateway_test

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// A reliance is a stretch of time in which a program took a lock to be its own.
type reliance struct{ fence, from, until int64 }

// tellers are running copies of transfers.js or Transfers.java.
type tellers struct {
	mu     sync.Mutex
	relied map[int][]reliance // by account
	said   []map[string]int   // by process: how often it printed each other line
}

func (all *tellers) follow(process int, output io.Reader) {
	for lines := bufio.NewScanner(output); lines.Scan(); {
		var account int
		var r reliance
		all.mu.Lock()
		if _, err := fmt.Sscanf(lines.Text(), "held %d %d %d %d", &account, &r.fence, &r.from, &r.until); err == nil {
			all.relied[account] = append(all.relied[account], r)
		} else {
			all.said[process][lines.Text()]++
		}
		all.mu.Unlock()
	}
}

func (all *tellers) count(process int, line string) int {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.said[process][line]
}

// awaitProgress returns once each process has finished more transfers than it can have had under way.
func (all *tellers) awaitProgress(t *testing.T, when string) {
	t.Helper()
	defer func(began time.Time) { t.Logf("%s, that took %v", when, time.Since(began)) }(time.Now())
	for process := range all.said {
		for want, ctx := all.count(process, "done")+20, soon(t); all.count(process, "done") < want; time.Sleep(10 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("process %d is stuck %s", process, when)
			}
		}
	}
}

// transfersCarryOn runs two copies of a program while their owner and their nodes fail.
func transfersCarryOn(t *testing.T, transfers func(args ...string) *exec.Cmd) {
	cluster := localtest.Start(t, local.Config{Nodes: 5, Coordinators: 1, Shards: 8, TLS: true, Args: func(i int) []string {
		return []string{"--capacity", []string{"0", "0", "0", "1", "1"}[i]} // n0 coordinates, n1 and n2 take calls, n3 and n4 own
	}})
	nodes := cluster.Nodes()
	all := &tellers{relied: map[int][]reliance{}, said: []map[string]int{{}, {}}}
	var running sync.WaitGroup
	var inputs []io.Closer
	var commands []*exec.Cmd
	for process := range all.said {
		cmd := transfers("7", nodes[1+process].HTTP, nodes[2-process].HTTP, nodes[0].HTTP)
		cmd.Env = append(os.Environ(), "ROWLOCK_CERTS="+cluster.Certs("client"), "NODE_NO_WARNINGS=1")
		inputs, commands = append(inputs, must(cmd.StdinPipe())(t)), append(commands, cmd)
		output := must(cmd.StdoutPipe())(t)
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		running.Go(func() { all.follow(process, output) })
	}
	all.awaitProgress(t, "before any fault")
	owner := must(must(api.NewClient(cluster.Certs("admin")))(t).Owner(soon(t), nodes[0].Addr, "7"))(t).Node
	cluster.Kill(slices.IndexFunc(nodes, func(n local.Node) bool { return n.Name == owner }))
	all.awaitProgress(t, "after the owner was killed")
	aborted := all.count(0, "retry aborted") + all.count(1, "retry aborted") + all.count(0, "unconfirmed") + all.count(1, "unconfirmed")
	cluster.Kill(1)
	all.awaitProgress(t, "after a node that took calls was killed")
	cluster.Signal(2, syscall.SIGSTOP)
	all.awaitProgress(t, "after the other was paused")
	for _, input := range inputs {
		input.Close()
	}
	running.Wait()
	for _, cmd := range commands {
		if err := cmd.Wait(); err != nil {
			t.Error(err)
		}
	}

	t.Log(all.said)
	if aborted == 0 {
		t.Error("the owner's death cost no transaction its locks")
	}
	for account, list := range all.relied {
		slices.SortFunc(list, func(a, b reliance) int { return cmp.Compare(a.from, b.from) })
		for i, r := range list[1:] {
			if before := list[i]; r.from <= before.until || r.fence <= before.fence {
				t.Errorf("account %d was relied on as %+v, and then as %+v", account, before, r)
			}
		}
	}
}
