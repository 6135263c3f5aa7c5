package compare

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// A Suite is some trials, and the targets that they are judged by. It needs no other suite.
type Suite struct {
	Name    string
	trials  []trial
	targets []target
}

// A trial is one bench command, run on each of its systems in turn.
type trial struct {
	name, systems, args string
	shown               string // the figures to report
	seconds             int    // for a plot, the p99 of each of so many is saved too
	callers             []int  // a closed loop: each system gets the number that suits it best
	oneCore             bool   // the servers get only the first of their cores
	coreEach            bool   // each server gets one of them
	// If load is set, the trial runs in an open loop at that multiple of the highest of these rates.
	load   float64
	loadOf string
}

// A target bounds a figure, or its ratio to the best of some others in the same round.
// Figures are named "trial/system/figure".
type target struct {
	what, figure, over string
	atMost, atLeast    float64 // with neither, the figure must be zero
}

const (
	// The main job is measured as anyone would run it, on all the cores.
	unpinned = " --server-cores= --generator-cores= --keep-awake=false"

	latency    = "bystander_p50_us bystander_p99_us bystander_p999_us worst_second_p99_us lateness_p99_us call_p50_us call_p99_us in_owner_p50_us in_owner_p99_us server_cpu_per_txn_us client_cpu_per_txn_us failed"
	throughput = "txn_per_s bystander_p99_us server_cores server_cpu_per_txn_us client_cores failed"
	bulk       = "lock_s release_us entries_retained server_cpu_s server_rss_growth_mib client_rss_growth_mib"
	rings      = "rings rings_with_one_victim ring_p99_us ring_max_us"
	transfers  = "transfer_p99_us transfer_deadlocks transfer_most_retries probes bystander_p99_us failed"
)

// Suites are all that can be run. The first Standard of them give the figures of docs/performance.md.
var Suites = []Suite{
	{"night", []trial{
		{name: "night", systems: "rowlock first baseline echo", args: "night --no-day --duration 15s" + unpinned, shown: latency + " peak_lock_memory_mib server_peak_rss_mib"},
		{name: "day", systems: "rowlock", args: "day --duration 15s" + unpinned, shown: latency},
	}, []target{
		{what: "p99 over the day's", figure: "night/rowlock/bystander_p99_us", over: "day/rowlock/bystander_p99_us", atMost: 1.25},
		{what: "p99 over the echo's", figure: "night/rowlock/bystander_p99_us", over: "night/echo/bystander_p99_us", atMost: 2},
		{what: "p99 over the first version's", figure: "night/rowlock/bystander_p99_us", over: "night/first/bystander_p99_us", atMost: 1},
		{what: "server CPU over the first version's", figure: "night/rowlock/server_cpu_per_txn_us", over: "night/first/server_cpu_per_txn_us", atMost: 1},
		{what: "worst second over p99", figure: "night/rowlock/worst_second_p99_us", over: "night/rowlock/bystander_p99_us", atMost: 3},
		{what: "failed transactions", figure: "night/rowlock/failed"},
	}},
	{"rough-night", []trial{
		{name: "rough-night", systems: "rowlock first baseline", args: "rough-night --duration 20s" + unpinned, seconds: 20,
			shown: "elsewhere_p99_us elsewhere_worst_second_p99_us elsewhere_failed elsewhere_percent bystander_p99_us worst_second_p99_us stall_s yields_per_1000 bystander_failed failed"},
	}, []target{
		{what: "failed transactions", figure: "rough-night/rowlock/failed"},
	}},
	{"convoy", []trial{
		{name: "convoy", systems: "rowlock first baseline", args: "convoy --no-day --fault-at 3s --stall 12s --duration 17s" + unpinned,
			shown: "during_p99_us before_p99_us after_worst_second_p99_us waiters waiters_done_s bystander_failed waiter_failed"},
	}, []target{
		{what: "p99 while the waiters wait, over that before", figure: "convoy/rowlock/during_p99_us", over: "convoy/rowlock/before_p99_us", atMost: 2},
		{what: "failed bystanders", figure: "convoy/rowlock/bystander_failed"},
	}},
	callersSuite("callers", "deep"),
	{"uniform", []trial{
		{name: "uniform", systems: "rowlock first baseline echo redis postgres-advisory", args: "uniform", shown: throughput, callers: []int{128, 512, 2048}},
		{name: "one-client", systems: "rowlock first", args: "uniform --clients 1", shown: throughput, callers: []int{512, 2048}},
	}, []target{
		{what: "txn/s from four clients over Redis's", figure: "uniform/rowlock/txn_per_s", over: "uniform/redis/txn_per_s", atLeast: 6},
		{what: "from one", figure: "one-client/rowlock/txn_per_s", over: "uniform/redis/txn_per_s", atLeast: 6},
		{what: "server CPU over Redis's", figure: "uniform/rowlock/server_cpu_per_txn_us", over: "uniform/redis/server_cpu_per_txn_us", atMost: 1.0 / 6},
	}},
	{"hot", []trial{
		{name: "hot", systems: "rowlock first baseline redis postgres-advisory", args: "hot", shown: throughput, callers: []int{8, 32, 128}},
		{name: "hot-lock-all", systems: "rowlock", args: "hot --lock-all", shown: throughput, callers: []int{8, 32, 128}},
		{name: "hot-same-load", systems: "rowlock redis postgres-advisory", args: "hot", shown: latency, load: 0.5, loadOf: "hot/redis hot/postgres-advisory"},
	}, []target{
		{what: "txn/s over the best peer's", figure: "hot/rowlock/txn_per_s", over: "hot/redis/txn_per_s hot/postgres-advisory/txn_per_s", atLeast: 1.5},
		{what: "with LockAll, txn/s over the best peer's", figure: "hot-lock-all/rowlock/txn_per_s", over: "hot/redis/txn_per_s hot/postgres-advisory/txn_per_s", atLeast: 2},
		{what: "p99 over the best peer's, at half of its peak", figure: "hot-same-load/rowlock/bystander_p99_us",
			over: "hot-same-load/redis/bystander_p99_us hot-same-load/postgres-advisory/bystander_p99_us", atMost: 1},
	}},
	{"cores", []trial{
		{name: "one-core", systems: "rowlock first", args: "uniform --nodes 1 --clients 200 --callers 3200", shown: throughput, oneCore: true},
		{name: "all-cores", systems: "rowlock first", args: "uniform --nodes 1 --clients 200 --callers 3200", shown: throughput},
	}, []target{
		{what: "one node's txn/s on the servers' cores over that on one", figure: "all-cores/rowlock/txn_per_s", over: "one-core/rowlock/txn_per_s", atLeast: 3},
	}},
	{"overload", []trial{ // on one core, so that it is the server and not the generator that is overloaded
		{name: "peak", systems: "rowlock", args: "uniform --nodes 1", shown: throughput, oneCore: true},
		{name: "overload", systems: "rowlock", args: "uniform --nodes 1 --rings 5", shown: throughput + " lateness_p99_us refused reaped " + rings,
			oneCore: true, load: 2, loadOf: "peak/rowlock"},
	}, []target{
		{what: "txn/s over the peak", figure: "overload/rowlock/txn_per_s", over: "peak/rowlock/txn_per_s", atLeast: 0.9},
		{what: "leases lost", figure: "overload/rowlock/reaped"},
		{what: "slowest ring, µs", figure: "overload/rowlock/ring_max_us", atMost: 2e6},
	}},
	{"deadlocks", []trial{
		{name: "rings", systems: "rowlock", args: "rings --transfers 2000 --accounts 10000", shown: rings + " " + transfers},
		{name: "bank", systems: "rowlock", args: "bank --rings 20", shown: transfers + " " + rings}, // its hottest account is close to saturated
		{name: "ring-1000", systems: "rowlock", args: "rings --ring-size 1000 --rings 0.5 --stagger 0", shown: rings + " probes bystander_p99_us"},
		{name: "herd-alone", systems: "rowlock", args: "herd --rate 0", shown: "herd_cpu_percent probes peak_lock_memory_mib failed"},
		{name: "herd", systems: "rowlock", args: "herd --rings 20", shown: "herd_stall_us lateness_max_us bystander_p99_us failed " + rings},
	}, []target{
		{what: "p99 of rings of 2 to 8, µs", figure: "rings/rowlock/ring_p99_us", atMost: 50e3},
		{what: "slowest of them, µs", figure: "rings/rowlock/ring_max_us", atMost: 2e6},
		{what: "slowest of them beside the bank, µs", figure: "bank/rowlock/ring_max_us", atMost: 2e6},
		{what: "slowest ring of 1,000, µs", figure: "ring-1000/rowlock/ring_max_us", atMost: 2e6},
		{what: "CPU for 50,000 waiters, % of a core", figure: "herd-alone/rowlock/herd_cpu_percent", atMost: 5},
		{what: "slowest ring beside them, µs", figure: "herd/rowlock/ring_max_us", atMost: 2e6},
	}},
	{"memory", []trial{
		{name: "8M", systems: "rowlock first baseline", args: "bulk --nodes 1", shown: bulk + " peak_lock_memory_mib server_peak_rss_mib"},
		{name: "100M", systems: "rowlock", args: "bulk --nodes 1 --rows 100000000", shown: bulk + " peak_lock_memory_mib server_peak_rss_mib"},
		{name: "exact", systems: "rowlock first baseline", args: "bulk --nodes 1 --budget 8000000", shown: bulk + " heap_per_key_bytes rss_per_key_bytes"},
	}, []target{
		{what: "owner's RSS growth for 8M, MiB", figure: "8M/rowlock/server_rss_growth_mib", atMost: 32},
		{what: "client's RSS growth for 8M, MiB", figure: "8M/rowlock/client_rss_growth_mib", atMost: 32},
		{what: "lock memory for 100M over 8M", figure: "100M/rowlock/peak_lock_memory_mib", over: "8M/rowlock/peak_lock_memory_mib", atMost: 1.1},
		{what: "owner's RSS for 100M over 8M", figure: "100M/rowlock/server_peak_rss_mib", over: "8M/rowlock/server_peak_rss_mib", atMost: 1.1},
		{what: "live heap an exact key, bytes", figure: "exact/rowlock/heap_per_key_bytes", atMost: 64},
		{what: "RSS an exact key, bytes", figure: "exact/rowlock/rss_per_key_bytes", atMost: 100},
	}},
	{"rows", slices.Concat(
		series("coarsened", "rowlock", "bulk --nodes 1 --rows", "peak_lock_memory_mib server_rss_growth_mib", 1000, 10_000, 100_000, 1e6, 8e6, 100e6),
		series("exact", "rowlock", "bulk --nodes 1 --budget 8000000 --rows", "peak_lock_memory_mib server_rss_growth_mib", 1000, 10_000, 100_000, 1e6, 8e6)), nil},
	{"bulk", []trial{
		{name: "bulk", systems: "rowlock redis postgres-advisory", args: "bulk --nodes 1", shown: bulk},
	}, []target{
		{what: "time to lock over the best lock service's", figure: "bulk/rowlock/lock_s", over: "bulk/redis/lock_s bulk/postgres-advisory/lock_s", atMost: 0.1},
		{what: "time to release over the best lock service's", figure: "bulk/rowlock/release_us", over: "bulk/redis/release_us bulk/postgres-advisory/release_us", atMost: 0.001},
	}},
	// PostgreSQL's real row locks are no lock service, so there is no target to beat. They show when none is needed.
	{"real-rows", []trial{
		{name: "calls-of-1000", systems: "rowlock postgres-rows", args: "bulk --nodes 1", shown: bulk + " server_heap_growth_kib"},
		{name: "one-call", systems: "rowlock postgres-rows", args: "bulk --nodes 1 --call-size 8000000", shown: bulk + " server_heap_growth_kib"},
	}, nil},

	{"one-table", []trial{
		{name: "one-table", systems: "rowlock echo", args: "night --no-day --nodes 1 --tables 1 --clients 200", shown: throughput, callers: []int{100, 200, 800, 3200}},
		// The hottest key is in one transaction of 100, which bounds the rate of anything that locks it. Here none is hot.
		{name: "even-keys", systems: "rowlock echo", args: "uniform --rows 8000000 --no-day --hold 1ms --nodes 1 --tables 1 --clients 200", shown: throughput, callers: []int{800, 3200}},
	}, []target{
		{what: "txn/s over the echo's", figure: "one-table/rowlock/txn_per_s", over: "one-table/echo/txn_per_s", atLeast: 0.8},
		{what: "txn/s", figure: "one-table/rowlock/txn_per_s", atLeast: 40_000},
		{what: "with even keys, txn/s over the echo's", figure: "even-keys/rowlock/txn_per_s", over: "even-keys/echo/txn_per_s", atLeast: 0.8},
	}},
	{"thin", []trial{
		{name: "thin", systems: "rowlock baseline echo", args: "day --nodes 1 --clients 200 --rate 7000", shown: latency},
	}, []target{
		{what: "server CPU over the echo's", figure: "thin/rowlock/server_cpu_per_txn_us", over: "thin/echo/server_cpu_per_txn_us", atMost: 1.3},
		{what: "failed transactions", figure: "thin/rowlock/failed"},
	}},
	{"open", []trial{
		{name: "open-1000", systems: "rowlock", args: "day --open 1000", shown: latency},
		{name: "open-100000", systems: "rowlock", args: "day --open 100000", shown: latency},
	}, []target{
		{what: "server CPU with 100,000 over 1,000", figure: "open-100000/rowlock/server_cpu_per_txn_us", over: "open-1000/rowlock/server_cpu_per_txn_us", atMost: 1.5},
		{what: "client CPU with 100,000 over 1,000", figure: "open-100000/rowlock/client_cpu_per_txn_us", over: "open-1000/rowlock/client_cpu_per_txn_us", atMost: 1.5},
		{what: "failed transactions with 1,000", figure: "open-1000/rowlock/failed"},
		{what: "failed transactions with 100,000", figure: "open-100000/rowlock/failed"},
	}},
	{"call-sizes", []trial{
		{name: "8M-by-10", systems: "rowlock", args: "bulk --nodes 1 --call-size 10", shown: bulk},
		{name: "8M-at-once", systems: "rowlock", args: "bulk --nodes 1 --call-size 8000000", shown: bulk},
	}, nil},
	shardedSuite(),
	shapesSuite(),
	{"costs", []trial{
		{name: "plain", systems: "rowlock", args: "night --no-day", shown: latency},
		{name: "tls", systems: "rowlock", args: "night --no-day --tls", shown: latency},
		{name: "console", systems: "rowlock", args: "night --no-day --consoles 1", shown: latency},
	}, nil},
	{"budget", series("budget", "rowlock", "night --no-day --budget", "bystander_p99_us bystander_p999_us peak_lock_memory_mib blocked_by_gap_percent server_cpu_per_txn_us failed",
		100, 1000, 10_000, 100_000, 1_000_000), nil},
	{"load", series("rate", "rowlock echo", "night --no-day --rate", "txn_per_s bystander_p50_us bystander_p99_us lateness_p99_us client_cores failed",
		10_000, 20_000, 40_000, 80_000, 120_000), nil},
	callersSuite("skewed-callers", "skewed"),
}

// Standard is how many of Suites run when none is named.
const Standard = 14

// series returns a trial for each value of the flag that args ends in.
func series(name, systems, args, shown string, values ...int) (trials []trial) {
	for _, v := range values {
		trials = append(trials, trial{name: fmt.Sprint(name, "-", v), systems: systems, args: fmt.Sprint(args, " ", v), shown: shown})
	}
	return trials
}

// callersSuite adds callers to traffic that can jam. The rate must never fall a fifth below its best so far.
// It is taken over the second half of a run, since a jam takes time to form.
func callersSuite(name, workload string) Suite {
	const rate = "/rowlock/second_half_txn_per_s"
	s := Suite{Name: name, trials: series(workload, "rowlock first baseline", workload+unpinned+" --duration 10s --warmup 500ms --callers",
		"second_half_txn_per_s txn_per_s longest_call_us failed", 100, 1000, 10_000, 100_000)}
	fewer := s.trials[0].name + rate
	for _, t := range s.trials[1:] {
		s.targets = append(s.targets, target{what: t.name + ": txn/s over the best with fewer callers", figure: t.name + rate, over: fewer, atLeast: 0.8})
		fewer += " " + t.name + rate
	}
	return s
}

// shardedSuite finds where sharding a table starts to pay. Its keys are drawn evenly, since no sharding helps a hot key.
func shardedSuite() Suite {
	s := Suite{Name: "sharded"}
	for _, load := range [][2]string{{"10000", "--keys 1 --rate 10000"}, {"30000", "--keys 1 --rate 30000"}, {"50000", "--keys 1 --rate 50000"},
		{"peak", "--keys 1 --callers 400"}, {"peak-30-keys", "--callers 400"}} {
		args := "uniform --tables 1 --clients 200 " + load[1]
		s.trials = append(s.trials,
			trial{name: "whole-" + load[0], systems: "rowlock", args: args, shown: throughput, coreEach: true},
			trial{name: "sharded-" + load[0], systems: "rowlock", args: args + " --sharded", shown: throughput, coreEach: true})
	}
	return s
}

// shapesSuite has one short transaction in 100 begin inside a span, to have enough of them to count.
func shapesSuite() Suite {
	s := Suite{Name: "shapes"}
	for _, shape := range []string{"dense", "clustered", "outlier", "scattered"} {
		for _, policy := range []string{"single-range", "keep-gaps"} {
			args := fmt.Sprintf("--shape %s --policy %s", shape, policy)
			s.trials = append(s.trials,
				trial{name: shape + "-" + policy, systems: "rowlock", args: "night --no-day --warmup 1s --rate 10000 --inside 0.01 " + args,
					shown: "blocked_by_gap_percent bystander_p99_us entries_retained settlement_call_p50_us failed"},
				trial{name: shape + "-" + policy + "-alone", systems: "rowlock", args: "bulk --nodes 1 " + args, shown: "lock_s server_cpu_s"})
		}
		if shape == "clustered" || shape == "outlier" {
			s.targets = append(s.targets, target{what: shape + ": blocked by a gap, keep-gaps over single-range", atMost: 0.01,
				figure: shape + "-keep-gaps/rowlock/blocked_by_gap_percent", over: shape + "-single-range/rowlock/blocked_by_gap_percent"})
		}
	}
	return s
}

// measure returns t's figure or ratio in one round, or NaN if something that it needs was not run.
func (t target) measure(round figures) float64 {
	if t.over == "" {
		return round.get(t.figure)
	}
	var others []float64
	for name := range strings.FieldsSeq(t.over) {
		others = append(others, round.get(name))
	}
	if t.atLeast > 0 {
		return round.get(t.figure) / slices.Max(others)
	}
	return round.get(t.figure) / slices.Min(others)
}

func (t target) verdict(value float64) (bound, verdict string) {
	bound, met := fmt.Sprint("at most ", number(t.atMost)), value <= t.atMost
	if t.atLeast > 0 {
		bound, met = fmt.Sprint("at least ", number(t.atLeast)), value >= t.atLeast
	}
	switch {
	case math.IsNaN(value):
		return bound, "not measured"
	case met:
		return bound, "met"
	}
	return bound, "MISSED"
}
