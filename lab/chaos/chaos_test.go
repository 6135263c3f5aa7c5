//go:build linux

package chaos

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
	"rowlock/lab/check"
	"rowlock/lab/history"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
	"rowlock/lab/traffic"
	"rowlock/lab/workload"
)

// Each test runs a cluster and its clients, and this one process carries the proxies of all. Ten at once starved it under the race detector.
func TestMain(m *testing.M) {
	flag.Set("test.parallel", strconv.Itoa(min(3, runtime.GOMAXPROCS(0))))
	m.Run()
}

// quietKinds leave every process running, and most of the network whole.
var quietKinds = []string{"slow-disks", "stall-disks", "stall-etcd", "lose-packets", "dead-port"}

// preparedKinds stop so much of the cluster, for so long, that a short run says little on the other promises.
var preparedKinds = []string{"isolate-holders", "kill-holders", "kill-coordinators", "cut-power", "lose-logs", "stop-cluster", "close-cluster"}

// keptIfFailed returns a folder for a run. The same seed does not give the same history twice, so one that broke a promise must not be lost.
func keptIfFailed(t *testing.T) string {
	dir, err := os.MkdirTemp("", "rowlock-chaos-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the run is kept in %s: see rowlock-lab check --events", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

func TestPromisesHoldUnderQuietFaults(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	r, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Lab: localtest.Lab(t), Dir: keptIfFailed(t), Seed: 1, Live: io.Discard, Kinds: quietKinds,
		Nodes: 4, Clients: 2, Shards: 16, Rate: 400, Faults: 12, Gap: time.Second, Stalls: 2 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Log(r)
	if !r.Held() {
		t.Fail()
	}
}

// Other packages' tests run beside this one, on as few as two cores, and stall it more than its history shows.
func TestPromisesHoldUnderFaults(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	r, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Lab: localtest.Lab(t), Dir: keptIfFailed(t), Seed: 1, Live: io.Discard,
		Kinds: slices.DeleteFunc(Kinds(), func(k string) bool {
			return k == "sick-node" || slices.Contains(quietKinds, k) || slices.Contains(preparedKinds, k)
		}),
		Nodes: 5, Clients: 2, Shards: 16, Rate: 400, Faults: 12, Gap: time.Second, Stalls: 2 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	if !r.Held() {
		t.Fatal(r)
	}
	for promise, v := range r.Report.Verdicts {
		// This plan pauses no client, so every holder may well have let go before its lock went to another.
		if v.Evidence == 0 && check.Promise(promise) != check.LossReported {
			t.Errorf("the run says nothing on %q:\n%v", v.Promise, r)
		}
	}
}

// The kinds take turns: several clusters of five that start together starve a small machine until leases lapse.
func TestPreparedLocksGoToNoRival(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for _, kind := range preparedKinds {
		t.Run(kind, func(t *testing.T) {
			r, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Lab: localtest.Lab(t), Dir: keptIfFailed(t), Seed: 1, Live: io.Discard, Kinds: []string{kind},
				Nodes: 5, Clients: 2, Shards: 16, Rate: 200, Faults: 2, Gap: 3 * time.Second, Stalls: 2 * time.Second})
			if err != nil {
				t.Fatal(err)
			}
			evidence := r.Report.Verdicts[check.KeptPrepared].Evidence
			t.Logf("%d prepared transactions, and %d recoveries", evidence, r.Recoveries)
			if !r.Held() || evidence == 0 {
				t.Fatal(r)
			}
		})
	}
}

// The last fault of this plan pauses a client for 2.2 s, so its locks go to the other while it still has them in hand.
func TestAPausedClientIsToldOfItsLostLocks(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	r, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Lab: localtest.Lab(t), Dir: keptIfFailed(t), Seed: 1, Live: io.Discard, Kinds: []string{"pause-client"},
		Nodes: 3, Clients: 2, Shards: 16, Rate: 400, Faults: 4, Gap: 2 * time.Second, Stalls: 2 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	evidence := r.Report.Verdicts[check.LossReported].Evidence
	t.Logf("%d holders were overtaken", evidence)
	if !r.Held() || evidence == 0 {
		t.Fatal(r)
	}
}

// This seed gives its clients leases of 0.5, 1.5 and 1.7 s, and pauses the last for 2.4 s.
func TestPromisesHoldWithOptionsDrawnAtRandom(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	r, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Lab: localtest.Lab(t), Dir: keptIfFailed(t), Seed: 78, Live: io.Discard, Kinds: []string{"pause-client", "partition-client"},
		Nodes: 3, Clients: 3, Shards: 16, Rate: 400, Faults: 4, Gap: 2 * time.Second, Stalls: 2 * time.Second, Varied: true})
	if err != nil {
		t.Fatal(err)
	}
	if !r.Held() || r.Report.Verdicts[check.LossReported].Evidence == 0 {
		t.Fatal(r)
	}
}

func TestTheSeedFixesThePlan(t *testing.T) {
	plan := func(seed uint64) (faults []string, end time.Duration) {
		steps, err := Config{Seed: seed, Nodes: 7, Clients: 3, Faults: 1000, Gap: 1800 * ms}.plan()
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range steps {
			faults, end = append(faults, fmt.Sprint(s.name, s.at, s.length, s.node, s.client, s.dice.Int())), s.at
		}
		return faults, end
	}
	one, end := plan(1)
	again, _ := plan(1)
	other, _ := plan(2)
	if !reflect.DeepEqual(one, again) || reflect.DeepEqual(one, other) || (end-30*time.Minute).Abs() > 2*time.Minute {
		t.Errorf("1,000 faults take %v, and begin %v, %v, %v", end, one[0], again[0], other[0])
	}
}

// Two clusters that know nothing of each other are the bluntest double grant: each client is served correctly.
// The recorders share no clock but the reference, as on separate machines.
func TestADoubleGrantIsCaughtByRemoteClocks(t *testing.T) {
	t.Parallel()
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	go history.ServeTime(server)
	dir := t.TempDir()
	var parts []traffic.Client
	for part, cluster := range []*local.Cluster{localtest.Start(t, local.Config{Shards: 4}), localtest.Start(t, local.Config{Shards: 4})} {
		conn, err := net.Dial("udp", server.LocalAddr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		share := traffic.Client{Seeds: cluster.Seeds(), Part: part, Parts: 2, Rate: 100, Duration: 2 * time.Second,
			Path: filepath.Join(dir, fmt.Sprint(part, history.Suffix))}
		if share.Reference, err = history.Remote(conn, 10*time.Second); err != nil {
			t.Fatal(err)
		}
		if err := traffic.Prepare(t.Context(), "", share.Seeds[0], share.Settings()); err != nil {
			t.Fatal(err)
		}
		parts = append(parts, share)
	}
	// Only now, so that a cluster that is slow to prepare does not miss the other's two seconds.
	var recorders sync.WaitGroup
	for _, share := range parts {
		recorders.Go(func() {
			if err := share.Record(t.Context(), io.Discard); err != nil {
				t.Error(err)
			}
		})
	}
	recorders.Wait()
	merge, err := history.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	if report, err := check.Run(t.Context(), merge, check.Config{}); err != nil || report.Verdicts[check.Exclusion].Violations == 0 {
		t.Fatal(report, err)
	}
}

// The holder looks at nothing until a rival has its key, so the history has to show the loss across a change of owner.
func TestALockLostWithItsOwnerIsReportedAndTheHistoryShowsIt(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			cluster, dir := localtest.Start(t, local.Config{Nodes: 3, Shards: 3}), t.TempDir()
			owner, err := api.Client{}.Owner(ctx, cluster.Seeds()[0], "2")
			must(err)
			out, err := history.Create(filepath.Join(dir, "c"+history.Suffix), traffic.Client{}.Settings(), history.ThisMachine())
			must(err)
			client, err := rowlock.Dial(ctx, cluster.Seeds())
			must(err)
			recorder := history.NewRecorder(client, out)
			lock := func() workload.Txn {
				txn := recorder.Begin(workload.Options{})
				_, err := txn.Lock(ctx, 2, keyspace.Exclusive, []keyspace.Key{keyspace.Int(1)})
				must(err)
				return txn
			}

			holder := lock()
			must(cluster.Signal(slices.IndexFunc(cluster.Nodes(), func(n local.Node) bool { return n.Name == owner.Node }), signal))
			rival := lock()
			for _, err := range []error{holder.Err(), holder.Validate(ctx), holder.Release(ctx)} {
				if !errors.Is(err, rowlock.ErrAborted) {
					t.Errorf("the holder was told %v", err)
				}
			}
			must(errors.Join(rival.Release(ctx), recorder.Close(), out.Close()))

			merge, err := history.Open(dir)
			must(err)
			if report, err := check.Run(ctx, merge, check.Config{}); err != nil || !report.Held() || report.Verdicts[check.LossReported].Evidence == 0 {
				t.Fatal(report, err)
			}
		})
	}
}

// The holder is cut off until a rival has its key, and releases before it can have heard of that. Up to 3df8beb it was told nil.
func TestALockLostUnderALongerLeaseIsReportedAndTheHistoryShowsIt(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, dir := localtest.Start(t, local.Config{Shards: 1}), t.TempDir()
	out, err := history.Create(filepath.Join(dir, "c"+history.Suffix), traffic.Client{}.Settings(), history.ThisMachine())
	must(err)
	var recorders []*history.Recorder
	lock := func(options ...rowlock.Option) workload.Txn {
		client, err := rowlock.Dial(ctx, cluster.Seeds(), options...)
		must(err)
		recorders = append(recorders, history.NewRecorder(client, out))
		txn := recorders[len(recorders)-1].Begin(workload.Options{})
		_, err = txn.Lock(ctx, 0, keyspace.Exclusive, []keyspace.Key{keyspace.Int(1)})
		must(err)
		return txn
	}

	var cut atomic.Bool
	holder := lock(rowlock.WithLease(2*time.Second), rowlock.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return cuttable{conn, &cut}, err
	}))
	cut.Store(true)
	rival := lock()
	time.AfterFunc(100*ms, func() { cut.Store(false) })
	_ = holder.Release(ctx) // the checker is to judge it
	must(errors.Join(rival.Release(ctx), recorders[0].Close(), recorders[1].Close(), out.Close()))

	merge, err := history.Open(dir)
	must(err)
	if report, err := check.Run(ctx, merge, check.Config{}); err != nil || !report.Held() || report.Verdicts[check.LossReported].Evidence == 0 {
		t.Fatal(report, err)
	}
}

type cuttable struct {
	net.Conn
	cut *atomic.Bool
}

func (c cuttable) Write(b []byte) (int, error) {
	if c.cut.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}

// Only the promises that no delay can break are wanted here, since the other tests take this one's cores. `rowlock-lab chaos audit` wants them all.
func TestAnAuditFindsNoWrongAnswer(t *testing.T) {
	t.Parallel()
	r, err := Audit{Config: Config{Binary: localtest.Binary(t), Lab: localtest.Lab(t), Dir: keptIfFailed(t), Seed: 1, Nodes: 1, Rate: 200, Kinds: []string{"none"}},
		Duration: time.Second}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, promise := range []check.Promise{check.Exclusion, check.Bound, check.Smallest, check.Fences} {
		if v := r.Report.Verdicts[promise]; v.Violations > 0 || v.Evidence == 0 {
			t.Errorf("%q is broken, or was not tested:\n%v", v.Promise, r)
		}
	}
}

// The same under faults, and through the public API too. Under the race detector the nodes have it as well, and a race in one fails the run.
// It runs by itself, so that those slow nodes take no time from the tests that hold the system to its limits.
func TestAnAuditUnderFaultsFindsNoWrongAnswerNorCrash(t *testing.T) {
	suite.Long(t)
	r, err := Audit{Config: Config{Binary: localtest.RacingBinary(t), Lab: localtest.Lab(t), Dir: keptIfFailed(t), Seed: 1, Nodes: 3, Rate: 150,
		Kinds: []string{"drain", "term-node", "kill-node", "short-cut", "pause-client"}}, Duration: 25 * time.Second, API: true}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Log(r)
	for _, promise := range []check.Promise{check.Exclusion, check.Bound, check.Smallest, check.Fences} {
		if v := r.Report.Verdicts[promise]; v.Violations > 0 || v.Evidence == 0 {
			t.Errorf("%q is broken, or was not tested", v.Promise)
		}
	}
	if len(r.Faults) == 0 || slices.ContainsFunc(r.Problems, func(p string) bool { return strings.Contains(p, endedByItself) }) {
		t.Error("there was no fault, or a node has crashed")
	}
}

func TestAnAuditLeavesNoTransactionInAnyClient(t *testing.T) {
	suite.Long(t)
	r, err := Audit{Config: Config{Binary: localtest.Binary(t), Lab: localtest.Lab(t), Dir: keptIfFailed(t), Seed: 1, Nodes: 1, Rate: 200, Kinds: []string{"none"}},
		Duration: 3 * time.Second, Crowds: true}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if t.Log(r); slices.ContainsFunc(r.Problems, func(p string) bool { return strings.Contains(p, neverReleased) || strings.Contains(p, endedByItself) }) {
		t.Error(r.Problems)
	}
}
