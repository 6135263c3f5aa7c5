package bench_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"rowlock/lab/bench"
	"rowlock/lab/echo"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/proxy"
	"rowlock/lab/suite"
)

// run runs the bench command, and returns what it printed and the result that it saved.
func run(t *testing.T, start bench.Starter, args string) (string, *bench.Result, error) {
	var out bytes.Buffer
	cmd, path := bench.Command(start), filepath.Join(t.TempDir(), "result.json")
	cmd.SilenceUsage, cmd.SilenceErrors = true, true
	cmd.SetOut(&out)
	cmd.SetArgs(append(strings.Fields(args), "--save", path))
	err := cmd.ExecuteContext(t.Context())
	result, _ := bench.Load(path)
	return out.String(), result, err
}

func TestWorkloadsOnACluster(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Nodes: 2, Budget: 500})
	flags := " --duration 1s --warmup 0 --seed 1 --addr " + cluster.Seeds()[0]
	for _, c := range []struct {
		args string
		want map[string][2]bench.Number // the least and the most
	}{
		{"night --rate 1000 --rows 80000,30000 --inside 0.05", map[string][2]bench.Number{
			"rows_settled": {110_000, 110_000}, "entries_retained": {2, 502}, "blocked_by_gap_percent": {0.1, 5}, "day_failed": {0, 0}}},
		{"night --partitions 4 --lock-all --rate 300 --rows 20000 --no-day", map[string][2]bench.Number{"rows_settled": {20_000, 20_000}, "entries_retained": {2, 502}}},
		{"night --public-api --rate 200 --rows 5000 --no-day", map[string][2]bench.Number{"rows_settled": {5000, 5000}}},
		{"night --single-requests --rate 200 --rows 5000 --no-day", map[string][2]bench.Number{"rows_settled": {5000, 5000}}},
		{"ledger --rate 500 --rows 20000,10000 --inside 0.05 --no-day --floors 200ms", map[string][2]bench.Number{
			"rows_settled": {30_000, 30_000}, "entries_retained": {10_000, 10_000}, "generator_cpu_per_txn_us": {1, 1e6}}},
		{"rings --rate 500 --ring-size 2-40", map[string][2]bench.Number{"rings_with_one_victim": {5, 40}}},
		// On a fast machine transfers deadlock only if two queue behind a third. This seed has five such bursts, and seed 1 only one.
		{"bank --rate 0 --transfers 100 --accounts 2 --seed 1250909", map[string][2]bench.Number{"transfer_deadlocks": {1, 1e6}}},
		{"herd --rate 100 --herd 1000", map[string][2]bench.Number{"herd_stall_us": {1, 15e6}}},
		{"hot --callers 8 --sharded --tables 1 --open 100", map[string][2]bench.Number{"txn_per_s": {1, 1e7}}},
		{"large-step --case release --scale 0.05", map[string][2]bench.Number{"aborted": {0, 0}, "large_request_us": {1, 15e6}}},
		{"fee --rate 100 --fees 100 --fee-call with --deadline 14s", map[string][2]bench.Number{"fee_failed": {0, 0}, "day_failed": {0, 0}}},
		{"sale --rate 100 --fees 400 --rush 200ms --items 2 --patience 20ms --by-deadline --own-clients", map[string][2]bench.Number{"fee_failed": {0, 0}}},
		{"account --rate 100 --credits 300 --debits 30 --reads 20 --fee-call by-class", map[string][2]bench.Number{"failed": {0, 0}, "debit_p99_us": {1, 10e6}, "day_account_p99_us": {1, 10e6}}},
		{"merchants --rate 100 --fee-callers 20 --merchants 10 --deadline 14s", map[string][2]bench.Number{"fee_failed": {0, 0}}},
		{"jobs --callers 4", map[string][2]bench.Number{"bystander_p50_us": {1, 15e6}}},
		{"bulk --rows 100000 --call-size 10", map[string][2]bench.Number{"entries_retained": {500, 502}}},
	} {
		workload, own, _ := strings.Cut(c.args, " ")
		t.Run(workload, func(t *testing.T) {
			out, result, err := run(t, bench.Rowlock(""), workload+flags+" "+own)
			if err != nil || !regexp.MustCompile(`\nheadline: [a-z0-9_]+ [0-9.]+\n$`).MatchString(out) {
				t.Fatalf("%v\n%s", err, out)
			}
			c.want["conflicts"] = [2]bench.Number{}
			if result.Bulk == nil {
				c.want["failed"] = [2]bench.Number{}
			}
			for name, want := range c.want {
				if got, ok := result.Figure(name); !ok || got < want[0] || got > want[1] {
					t.Errorf("%s is %v, want %v to %v\n%s", name, got, want[0], want[1], out)
				}
			}
		})
	}
}

func TestScatteredNightBlocksOnlyItsOwnRows(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Nodes: 2, Adaptive: true})
	for _, c := range []struct {
		args string
		rows bench.Number
	}{{"--scatter int", 40_000}, {"--scatter 16 --call-size 10", 2000}, {"--scatter 36 --call-size 1", 200}} {
		out, result, err := run(t, bench.Rowlock(""), fmt.Sprintf("scattered %s --rows %v --rate 500 --inside 0.05 --no-day --duration 1s --warmup 0 --seed 1 --addr %s",
			c.args, c.rows, cluster.Seeds()[0]))
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		for name, want := range map[string]bench.Number{"entries_retained": c.rows, "blocked_by_gap_percent": 0, "failed": 0} {
			if got, ok := result.Figure(name); !ok || got != want {
				t.Errorf("%s: %s is %v, want %v\n%s", c.args, name, got, want, out)
			}
		}
	}
}

// These say nothing of how well the cluster copes, which is for the benchmark to show.
func TestRoughWorkloadsOnClustersOfTheirOwn(t *testing.T) {
	suite.Long(t)
	const convoy = "convoy --rate 300 --one-in 10 --rows 20000 --no-day "
	for args, want := range map[string]string{ // figures that must be above zero, and finite
		"skewed --rate 300 --fault idle --private --rows 20000 --one-in 10": "stall_s waiters longest_call_us",
		"skewed --callers 20 --fault cut --sharded --round-trip 2ms":        "stall_s txn_per_s elsewhere_percent",
		"surge --callers 1 --load 0.05 --surge 0.1":                         "peak_per_s surge_done_percent",
		"client-stall --rate 300":                                           "stall_s pile",
		"overload --callers 1 --load 0.05 --surge 0.1":                      "peak_per_s surge_done_percent",
		"stall --rate 300":                                                  "stall_s pile",
		"deep --rate 100 --fault pause --open 100":                          "stall_s pile",
		"skewed --rate 300 --fault outside --will-lose 0,1":                 "stall_s elsewhere_percent elsewhere_worst_half_second_p99_us",
		"rough-night --rate 300 --rows 20000,10000 --one-in 10":             "stall_s waiters elsewhere_percent rows_settled",
		"rough-night --rate 300 --rows 20000 --zones 3 --fault pause":       "stall_s elsewhere_percent rows_settled",
		convoy + "--waiting-call range --no-day=false":                      "waiters waiters_done_s no_waiters_during_p50_us",
		convoy + "--obstacle idle --chain 2 --by-begin all --lull 200ms":    "waiters waiters_done_s",
		convoy + "--obstacle paused --waiting-call keys --by-begin waiters": "waiters waiters_done_s",
		convoy + "--obstacle shard --fault cut":                             "waiters waiter_p99_us stall_s",
	} {
		t.Run(args, func(t *testing.T) {
			if !proxy.Supported {
				t.Skip("the proxy works only on Linux")
			}
			out, result, err := run(t, bench.Rowlock(localtest.Binary(t)), args+" --nodes 4 --fault-at 1s --stall 1s --duration 2500ms --warmup 0 --seed 1")
			if err != nil || !strings.Contains(out, "\nheadline: ") {
				t.Fatalf("%v\n%s", err, out)
			}
			for name := range strings.FieldsSeq(want) {
				if got, _ := result.Figure(name); got <= 0 || math.IsInf(float64(got), 0) {
					t.Errorf("%s is %v\n%s", name, got, out)
				}
			}
			if _, ok := result.Figure("yields_per_1000"); !ok {
				t.Errorf("yields were not counted\n%s", out)
			}
			if p50, _ := result.Figure("bystander_p50_us"); float64(p50) < float64(result.Config.RoundTrip.Microseconds()) {
				t.Errorf("a median of %v µs is less than the round trip", p50)
			}
		})
	}
}

// impostor starts an echo, which locks nothing, and passes it off as a lock service.
func impostor(t *testing.T) bench.Starter {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	addr := l.Addr().String()
	go echo.Server{Self: addr, Owners: []string{addr}, Shards: 64}.Serve(l)
	return func(context.Context, bench.Config) (*bench.System, error) {
		return &bench.System{Name: "impostor", Connect: bench.Dial([]string{addr}), Stop: func() {},
			Usage: func(context.Context, bool) bench.Usage { return bench.Usage{} }}, nil
	}
}

func TestAServerThatLocksNothingIsCaught(t *testing.T) {
	start := impostor(t)
	for args, want := range map[string]string{
		"hot --hold 5ms":      "exclusion was broken",
		"bulk --rows 5000":    "should be held",
		"rings --rate 0":      "had 0 victims",
		"day --rate 1 --nope": "unknown flag",
		"day --generator 2/2": "from 0 to N-1",

		"hot --hold 5ms --partitions 4":                                         "exclusion was broken",
		"scattered --rate 0 --rows 1000":                                        "while a settlement held them",
		"ledger --rate 1 --floors 0 --no-day --rows 10,1000":                    "while a settlement held them",
		"skewed --callers 200":                                                  "exclusion was broken",
		"deep --callers 200":                                                    "exclusion was broken",
		"rough-night --fault= --callers 200 --tables 1 --rows 1000 --hold 20ms": "exclusion was broken",
		"rough-night --duration 2s":                                             "only an owner of rowlock",
		"convoy --stall 1m":                                                     "must outlast",
		"convoy --rate 1000 --one-in 5 --rows 1000 --no-day --fault-at 1s --stall 2s --duration 3100ms": "before the obstacle was released",
	} {
		workload, own, _ := strings.Cut(args, " ")
		if out, _, err := run(t, start, workload+" --duration 500ms --warmup 0 --seed 1 "+own); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s returned %v, want %q\n%s", args, err, want, out)
		}
	}
}

func TestGeneratorsShareARunAndMerge(t *testing.T) {
	start, at := impostor(t), time.Now().Add(3*time.Second)
	var results [2]*bench.Result
	var wg sync.WaitGroup
	for i := range results {
		wg.Go(func() {
			_, results[i], _ = run(t, start, fmt.Sprintf("night --no-day --rows 3000,2000 --rate 1000 --duration 2s --warmup 0 --seed 1 --addr any --generator %d/2 --start-at %d", i, at.Unix()+1))
		})
	}
	wg.Wait()
	save := func(r *bench.Result) string {
		path := filepath.Join(t.TempDir(), "part.json")
		if raw, err := json.Marshal(r); r == nil || err != nil || os.WriteFile(path, raw, 0o600) != nil {
			t.Fatalf("no result to save: %v", err)
		}
		return path
	}
	first, second := save(results[0]), save(results[1])
	merged, err := bench.Load(second, first)
	if err != nil {
		t.Fatal(err)
	}
	rows, _ := merged.Figure("rows_settled")
	if n := merged.Seconds[0].Count() + merged.Seconds[1].Count(); n < 1800 || n > 2200 || rows != 5000 || len(merged.Server) == 0 {
		t.Errorf("together they ran %d bystanders and settled %v rows, want about 2000, and 5000", n, rows)
	}
	if _, err := bench.Load(first, first); err == nil {
		t.Error("one generator was counted twice")
	}
	results[1].Config.Seed++
	if _, err := bench.Load(first, save(results[1])); err == nil {
		t.Error("two different runs were merged")
	}
}
