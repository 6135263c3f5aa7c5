package gateway_test

import (
	"bufio"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"rowlock"
	"rowlock/internal/node/api"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// The guide's shell session is run as it is printed, and must print what its comments say.
func TestTheGuidesCurlSession(t *testing.T) {
	t.Parallel()
	localtest.Tool(t, "curl", "curl")
	guide := string(must(os.ReadFile("../../../docs/api.md"))(t))
	script := regexp.MustCompile("(?s)```sh\n(call\\(\\).*?)```").FindStringSubmatch(guide)[1]
	var want strings.Builder
	for line := range strings.Lines(script) {
		if printed, ok := strings.CutPrefix(line, "#> "); ok {
			want.WriteString(printed)
		}
	}
	sh := exec.CommandContext(soon(t), "sh", "-c", script)
	sh.Env = append(os.Environ(), "HTTP="+shared.Nodes()[0].HTTP)
	got := string(must(sh.CombinedOutput())(t))
	varying := regexp.MustCompile(` |,? ?"(fence|trustMs|waitedMs|budget)": ?"?\d+"?|"cluster": ?"[^"]+|[0-9a-f]{16}-\d+|"value":.*`)
	if varying.ReplaceAllString(got, "") != varying.ReplaceAllString(want.String(), "") {
		t.Fatalf("it printed:\n%s", got)
	}
}

const typeScript = "../../../clients/typescript"

var buildLibrary = sync.OnceValues(exec.Command("npm", "run", "--prefix", typeScript, "build").CombinedOutput)

// nodeCommand runs one of the TypeScript library's programs.
func nodeCommand(t *testing.T, args ...string) *exec.Cmd {
	localtest.Tool(t, "npm", "nodejs npm")
	if _, err := os.Stat(typeScript + "/node_modules/typescript"); err != nil {
		localtest.Missing(t, "Node's libraries are not installed: npm ci --prefix clients/typescript")
	}
	if out, err := buildLibrary(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	cmd := exec.CommandContext(t.Context(), "node", args...)
	cmd.Dir, cmd.Stderr = typeScript+"/dist/programs", t.Output()
	return cmd
}

func TestNodeReadsTheCycleOfADeadlock(t *testing.T) {
	t.Parallel()
	locks := shared.Nodes()[1].HTTP
	got := string(must(nodeCommand(t, "deadlock.js", locks).Output())(t))
	if want := "refund is the victim: refund waits for key 1, rent waits for key 2\nrent may commit\n"; got != want {
		t.Fatalf("it printed:\n%s", got)
	}
}

func TestNodeYieldsAndRetries(t *testing.T) {
	t.Parallel()
	got := string(must(nodeCommand(t, "yield.js", shared.Nodes()[1].HTTP).Output())(t))
	if want := "refund yields: it waits for entry 500, and holds up payment\npayment may commit\nsettlement ends\nrefund may commit\n"; got != want {
		t.Fatalf("it printed:\n%s", got)
	}
}

// A holder is a running hold.js.
type holder struct {
	*os.Process
	lines *bufio.Scanner
}

// hold returns once the first key is held.
func hold(t *testing.T, addr string, table uint64, keys ...string) holder {
	cmd := nodeCommand(t, append([]string{"hold.js", addr, strconv.FormatUint(table, 10)}, keys...)...)
	lines := bufio.NewScanner(must(cmd.StdoutPipe())(t))
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	if !lines.Scan() {
		t.Fatal("hold.js got no lock")
	}
	return holder{cmd.Process, lines}
}

func (h holder) trustedUntil(t *testing.T) time.Time {
	h.lines.Scan()
	return must(time.Parse("trusted until "+time.RFC3339, h.lines.Text()))(t)
}

func wantWithin2s(t *testing.T, fault, granted time.Time) {
	t.Helper()
	if took := granted.Sub(fault); took < 0 || took > 2*time.Second {
		t.Fatalf("the rival was granted the key %v after the fault", took)
	}
	t.Logf("the rival was granted the key %v after the fault", granted.Sub(fault))
}

// The caller is the victim and cannot be told, unless its wait has already gone with its connection.
func TestACycleWithAKilledOrPausedCallerEnds(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			table, other := newTable(), native(t, shared).Begin(rowlock.WithPriority(1))
			must(other.Lock(soon(t), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(2)))(t)
			caller := hold(t, shared.Nodes()[0].HTTP, table, "1", "2")
			time.Sleep(300 * time.Millisecond)
			fault := time.Now()
			caller.Signal(signal)
			wantWithin2s(t, fault, rival(t, other, table, 1)())
		})
	}
}

func TestAPausedCallerKnowsAtOnceThatItMayHaveLostItsLocks(t *testing.T) {
	t.Parallel()
	table := newTable()
	caller := hold(t, shared.Nodes()[0].HTTP, table, "1")
	waiting := rival(t, native(t, shared).Begin(), table, 1)
	time.Sleep(2 * time.Second) // longer than a lease
	fault := time.Now()
	caller.Signal(syscall.SIGSTOP)
	granted := waiting()
	caller.Signal(syscall.SIGCONT)
	wantWithin2s(t, fault, granted)
	wantAfterTrust(t, granted, caller.trustedUntil(t))
}

func TestTheCallerOfALostGatewayStopsTrustingFirst(t *testing.T) {
	t.Parallel()
	nodeCommand(t) // skip before starting a cluster
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			const lost = 3
			cluster := localtest.Start(t, local.Config{Nodes: 4, Shards: 8})
			node, table := cluster.Nodes()[lost], uint64(0)
			for must(api.Client{}.Owner(soon(t), node.Addr, strconv.FormatUint(table, 10)))(t).Node == node.Name {
				table++
			}
			locks, caller := locksAt(t, node.HTTP), hold(t, node.HTTP, table, "1")
			txn := begin(t, locks, minute)
			must(locks.Lock(soon(t), exclusive(txn, table, 2)))(t)
			waiting := rival(t, native(t, cluster).Begin(), table, 1)
			time.Sleep(300 * time.Millisecond)

			fault := time.Now()
			cluster.Signal(lost, signal)
			granted := waiting()
			if signal != syscall.SIGTERM { // that one serves on while it hands over its shards
				wantWithin2s(t, fault, granted)
			}
			wantAfterTrust(t, granted, caller.trustedUntil(t))

			if signal == syscall.SIGSTOP {
				cluster.Signal(lost, syscall.SIGCONT)
			} else if <-cluster.Ended(lost); cluster.StartNode(lost) != nil || cluster.WaitReady(t.Context()) != nil {
				t.Fatal("the node did not come back")
			}
			locks = locksAt(t, node.HTTP)
			wantCode(t, second(locks.Validate(soon(t), &pb.ValidateRequest{Txn: txn})), connect.CodeAborted)
			wantCode(t, second(locks.Lock(soon(t), exclusive(txn, table, 2))), connect.CodeAborted)
			must(locks.Lock(soon(t), exclusive(begin(t, locks, minute), table, 2)))(t)
		})
	}
}
