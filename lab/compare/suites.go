package compare

import (
	"fmt"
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
	shown               string         // the figures to report
	seconds             int            // for a plot, the p99 of each of so many is saved too
	callers             map[string]int // in a closed loop, the number that suited each system best in the suite "tuning"
	peak                string         // the trial whose rate is given as --peak
	cores               pinning

	// These run on a cluster of so many nodes.
	processes int // generators
	idle      int // in place of a bench command, client processes that each hold a lock
	nodes     int
}

const (
	brief = " --duration 3s --warmup 1s"

	latency    = "bystander_p50_us bystander_p99_us bystander_p999_us worst_second_p99_us lateness_p99_us server_cpu_per_txn_us client_cpu_per_txn_us failed"
	failover   = "elsewhere_p99_us elsewhere_before_p99_us elsewhere_worst_second_p99_us elsewhere_percent bystander_p99_us slowest_txn_us stall_s rows_settled failed"
	throughput = "txn_per_s server_cpu_per_txn_us client_cpu_per_txn_us failed"
	bulk       = "lock_s release_us server_rss_growth_mib"
	rings      = "ring_max_us rings rings_with_one_victim"
	payments   = "bystander_p99_us day_bystander_p99_us bystander_failed fees_per_s"
)

var (
	oneCore     = pinning{servers: 1, generators: 10}
	fourCores   = pinning{servers: 4, generators: 16}
	oneAndRest  = pinning{servers: 1, generators: 28}
	fourAndRest = pinning{servers: 4, generators: 28}
	fourApart   = pinning{servers: 4, generators: 28, oneEach: true}
)

// Standard are the suites that give the figures of docs/performance.md.
var Standard = []Suite{
	nightSuite(), roughNightSuite(), bulkSuite(),
	{"rows", slices.Concat(
		series("coarsened", "rowlock", "bulk --nodes 1 --rows", "peak_lock_memory_mib lock_s", 1000, 10_000, 100_000, 8e6, 100e6),
		series("exact", "rowlock", "bulk --nodes 1 --budget 8000000 --rows", "peak_lock_memory_mib lock_s", 1000, 10_000, 100_000, 1e6, 8e6)), nil},
	// PostgreSQL's real row locks are no lock service. They show when none is needed.
	{"bulk-peers", []trial{{name: "bulk", systems: "redis postgres-advisory postgres-rows", args: "bulk", shown: bulk + " server_heap_growth_kib"}}, nil},
	nodeSuite(), uniformSuite(), hotSuite(), streamSuite(),
	{"idle", []trial{{name: "idle", systems: "rowlock previous", idle: 1000, nodes: 1, cores: fourAndRest, shown: "client_cores"}},
		[]target{overPrevious("idle", "client_cores").most(0.25)}},
	deadlocksSuite(), overloadSuite(), accountsSuite(), queuesSuite(), jamsSuite(), callersSuite(), largeStepSuite(),
}

// Others help to choose settings.
var Others = []Suite{
	tuningSuite(), shardedSuite(), shapesSuite(),
	{"costs", []trial{
		{name: "plain", systems: "rowlock", args: "night --no-day" + brief, shown: latency},
		{name: "tls", systems: "rowlock", args: "night --no-day --tls" + brief, shown: latency},
		{name: "console", systems: "rowlock", args: "night --no-day --consoles 1" + brief, shown: latency},
	}, nil},
	{"budget", series("budget", "rowlock", "night --no-day"+brief+" --budget", "bystander_p99_us peak_lock_memory_mib blocked_by_gap_percent failed",
		100, 1000, 10_000, 100_000, 1_000_000), nil},
	{"load", series("rate", "rowlock echo", "night --no-day"+brief+" --rate", "txn_per_s bystander_p50_us bystander_p99_us lateness_p99_us client_cores failed",
		10_000, 20_000, 40_000, 80_000, 120_000), nil},
}

// Suites are all that can be run.
var Suites = slices.Concat(Standard, Others)

func nightSuite() Suite {
	const night, shown = "night --no-day --duration 12s", latency + " peak_lock_memory_mib"
	return Suite{"night", []trial{
		{name: "night", systems: "rowlock previous baseline", args: night, shown: shown},
		{name: "no-spin", systems: "rowlock", args: night + " --no-spin --no-client-spin", shown: shown},
	}, []target{
		overPrevious("night", "bystander_p99_us").most(0.5),
		overPrevious("night", "server_cpu_per_txn_us").most(2.0 / 3),
		overPrevious("night", "client_cpu_per_txn_us").most(2.0 / 3),
		ours("night", "failed"),
	}}
}

// The previous version's rough night is easier, since it kills a node that has no settlement.
func roughNightSuite() Suite {
	s := Suite{Name: "rough-night", trials: []trial{
		{name: "kill", systems: "rowlock previous", args: "rough-night --duration 10s", seconds: 10, shown: failover},
		{name: "pause", systems: "rowlock", args: "rough-night --duration 10s --fault pause", shown: failover},
	}, targets: []target{ours("kill", "stall_s").most(0.6), ours("pause", "stall_s").most(0.9), overPrevious("kill", "elsewhere_p99_us").most(1)}}
	for _, t := range s.trials {
		s.targets = append(s.targets, ours(t.name, "elsewhere_worst_second_p99_us").per(t.name, "elsewhere_before_p99_us").most(5), ours(t.name, "failed"))
	}
	return s
}

func bulkSuite() Suite {
	return Suite{"bulk", []trial{
		{name: "alone", systems: "rowlock previous baseline", args: "bulk --nodes 1", shown: bulk},
		{name: "mirrored", systems: "rowlock", args: "bulk --nodes 3", shown: bulk},
	}, []target{ours("mirrored", "lock_s").per("alone", "lock_s").most(1.5)}}
}

func nodeSuite() Suite {
	const node = "uniform --nodes 1 --callers 2048" + brief
	return Suite{"node", []trial{
		{name: "one-core", systems: "rowlock previous", args: node, cores: oneCore, shown: throughput},
		{name: "200-clients", systems: "rowlock previous", args: node + " --clients 200", cores: fourAndRest, shown: throughput},
		{name: "one-table", systems: "rowlock previous", args: node + " --tables 1", cores: pinning{servers: 4, generators: 10}, shown: throughput},
	}, []target{
		overPrevious("one-core", "txn_per_s").least(4), overPrevious("one-core", "client_cpu_per_txn_us").most(0.5),
		overPrevious("200-clients", "txn_per_s").least(3), overPrevious("one-table", "txn_per_s").least(6),
	}}
}

func uniformSuite() Suite {
	return Suite{"uniform", []trial{
		{name: "uniform", systems: "rowlock previous baseline redis postgres-advisory", args: "uniform --callers 2048" + brief, cores: fourApart, shown: throughput,
			callers: map[string]int{"rowlock": 4096, "postgres-advisory": 32}},
		{name: "processes", systems: "rowlock", args: "uniform --clients 1 --callers 768" + brief, processes: 7, nodes: 4, cores: fourApart, shown: throughput},
	}, []target{
		{what: "from one process, txn/s over Redis's", figure: "uniform/rowlock/txn_per_s", over: "uniform/redis/txn_per_s", atLeast: 8},
		{what: "from seven", figure: "processes/rowlock/txn_per_s", over: "uniform/redis/txn_per_s", atLeast: 10},
	}}
}

func hotSuite() Suite {
	const peers = "hot/redis/txn_per_s hot/postgres-advisory/txn_per_s"
	return Suite{"hot", []trial{
		{name: "hot", systems: "rowlock previous redis postgres-advisory", args: "hot --callers 128" + brief, cores: fourCores, shown: throughput},
		{name: "lock-all", systems: "rowlock previous", args: "hot --lock-all --callers 128" + brief, cores: fourCores, shown: throughput},
	}, []target{
		{what: "txn/s over the best peer's", figure: "hot/rowlock/txn_per_s", over: peers, atLeast: 2},
		{what: "the same with LockAll", figure: "lock-all/rowlock/txn_per_s", over: peers, atLeast: 2.5},
	}}
}

// tuningSuite shows how many callers suit each system.
func tuningSuite() Suite {
	return Suite{Name: "tuning", trials: slices.Concat(
		pinned(fourApart, series("uniform", "postgres-advisory", "uniform"+brief+" --callers", "txn_per_s", 16, 32, 64, 128)),
		pinned(fourApart, series("uniform", "rowlock previous redis", "uniform"+brief+" --callers", "txn_per_s", 512, 2048, 4096, 8192)),
		pinned(fourCores, series("hot", "rowlock previous redis postgres-advisory", "hot"+brief+" --callers", "txn_per_s", 32, 128, 256, 512)))}
}

func pinned(cores pinning, trials []trial) []trial {
	for i := range trials {
		trials[i].cores = cores
	}
	return trials
}

func streamSuite() Suite {
	s := Suite{Name: "stream"}
	for _, load := range [][2]string{{"4", " --clients 4 --callers 512"}, {"200", " --clients 200 --callers 400"}} {
		args, direct, stream := "uniform --nodes 1"+load[1]+brief, "go-"+load[0], "stream-"+load[0]
		s.trials = append(s.trials, trial{name: direct, systems: "rowlock", args: args, cores: oneCore, shown: throughput},
			trial{name: stream, systems: "rowlock", args: args + " --public-api", cores: oneCore, shown: throughput})
		s.targets = append(s.targets, ours(stream, "txn_per_s").per(direct, "txn_per_s").least(0.2))
	}
	return s
}

func deadlocksSuite() Suite {
	return Suite{"deadlocks", []trial{
		{name: "rings", systems: "rowlock previous", args: "rings" + brief, shown: rings},
		{name: "ring-1000", systems: "rowlock previous", args: "rings --ring-size 1000 --rings 2 --stagger 0 --duration 4s --warmup 1s", shown: rings},
		{name: "herd", systems: "rowlock previous", args: "herd --rings 20 --duration 5s --warmup 1s", shown: rings + " herd_stall_us bystander_p99_us failed"},
	}, []target{
		ours("rings", "ring_max_us").most(2e6), ours("ring-1000", "ring_max_us").most(2e6), ours("herd", "ring_max_us").most(2e6),
		overPrevious("rings", "ring_max_us").most(1), overPrevious("herd", "ring_max_us").most(1), overPrevious("herd", "herd_stall_us").most(1),
	}}
}

// overloadSuite gives the node one core, so that it is the server and not the generators that is overloaded.
func overloadSuite() Suite {
	s := Suite{Name: "overload", trials: []trial{
		{name: "stall", systems: "rowlock", args: "stall --load 0.7 --fault-at 2s --duration 13s --warmup 1s", shown: "p99_back_s pile_gone_s peak_per_s before_p99_us failed"},
		{name: "peak", systems: "rowlock", args: "uniform --clients 1 --open 100" + brief, processes: 7, nodes: 1, cores: oneAndRest, shown: "txn_per_s"},
	}, targets: []target{ours("stall", "p99_back_s").most(3)}}
	for _, t := range series("surge", "rowlock", "surge --warmup 1s --fault-at 1s --stall 5s --duration 9s --surge", "surge_done_percent p99_back_s client_peak_rss_mib reaped", 2, 5) {
		t.peak, t.processes, t.nodes, t.cores = "peak", 7, 1, oneAndRest
		s.trials, s.targets = append(s.trials, t), append(s.targets, ours(t.name, "surge_done_percent").least(90), ours(t.name, "reaped"))
	}
	return s
}

// accountsSuite takes what the account can carry from the second half of "deadlines", where eight callers keep it busy.
func accountsSuite() Suite {
	const short = " --nodes 1 --duration 6s --warmup 1s"
	s := Suite{Name: "accounts", trials: slices.Concat(
		series("fee", "rowlock", "fee"+short+" --fees", payments, 4000), series("merchants", "rowlock", "merchants"+short+" --fees", payments, 1200, 4000))}
	for _, t := range s.trials {
		s.targets = append(s.targets, ours(t.name, "bystander_p99_us").per(t.name, "day_bystander_p99_us").most(2), ours(t.name, "bystander_failed"),
			ours(t.name, "fees_per_s").per("deadlines", "day_fees_per_s").least(0.9))
	}
	s.trials = append(s.trials, trial{name: "deadlines", systems: "rowlock", args: "deadlines --nodes 1" + brief, shown: "fees_per_s day_fees_per_s"})
	s.targets = append(s.targets, ours("deadlines", "fees_per_s").per("deadlines", "day_fees_per_s").least(0.8))
	return s
}

func queuesSuite() Suite {
	return Suite{"queues", append(series("jobs", "rowlock", "jobs"+brief+" --callers", "txn_per_s", 4, 64, 256),
		trial{name: "pile", systems: "rowlock", args: "pile --nodes 4 --warmup 1s --fault-at 2s --duration 16s", shown: "pile pile_gone_s pile_served_per_s failed bystander_failed_deadlock"}),
		[]target{ours("jobs-64", "txn_per_s").per("jobs-4", "txn_per_s").least(1), ours("jobs-256", "txn_per_s").per("jobs-64", "txn_per_s").least(1)}}
}

func jamsSuite() Suite {
	return Suite{"jams", []trial{
		{name: "convoy", systems: "rowlock previous", args: "convoy --no-day --warmup 1s --fault-at 2s --stall 6s --duration 10s",
			shown: "during_p99_us before_p99_us waiters_done_s failed"},
		{name: "skewed", systems: "rowlock previous", args: "skewed --fault idle --warmup 1s --fault-at 2s --duration 12s", shown: "after_p99_us before_p99_us pile_gone_s failed"},
	}, []target{overPrevious("convoy", "during_p99_us").most(1), overPrevious("skewed", "after_p99_us").most(1)}}
}

// callersSuite adds callers to traffic that can jam. The rate is that of a run's second half, since a jam takes time to form.
func callersSuite() Suite {
	s := Suite{Name: "callers", trials: series("deep", "rowlock previous", "deep --duration 5s --warmup 500ms --callers", "second_half_txn_per_s failed", 100, 1000, 10_000)}
	for _, t := range s.trials {
		s.targets = append(s.targets, overPrevious(t.name, "second_half_txn_per_s").least(1))
	}
	return s
}

func largeStepSuite() Suite {
	s := Suite{Name: "large-step"}
	for name := range strings.FieldsSeq("ranges replacement shared-row release") {
		s.trials = append(s.trials, trial{name: name, systems: "rowlock previous", args: "large-step --duration 2s --case " + name, shown: "longest_wait_us longest_wait_before_us"})
		s.targets = append(s.targets, overPrevious(name, "longest_wait_us").most(1))
	}
	return s
}

// series returns a trial for each value of the flag that args ends in.
func series(name, systems, args, shown string, values ...int) (trials []trial) {
	for _, v := range values {
		trials = append(trials, trial{name: fmt.Sprint(name, "-", v), systems: systems, args: fmt.Sprint(args, " ", v), shown: shown})
	}
	return trials
}

// shardedSuite finds where sharding a table starts to pay. Its keys are drawn evenly, since no sharding helps a hot key.
func shardedSuite() Suite {
	s := Suite{Name: "sharded"}
	for _, load := range [][2]string{{"10000", "--keys 1 --rate 10000"}, {"30000", "--keys 1 --rate 30000"}, {"50000", "--keys 1 --rate 50000"},
		{"peak", "--keys 1 --callers 400"}, {"peak-30-keys", "--callers 400"}} {
		args := "uniform --tables 1 --clients 200 " + load[1] + brief
		s.trials = append(s.trials,
			trial{name: "whole-" + load[0], systems: "rowlock", args: args, shown: throughput, cores: fourApart},
			trial{name: "sharded-" + load[0], systems: "rowlock", args: args + " --sharded", shown: throughput, cores: fourApart})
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
				trial{name: shape + "-" + policy, systems: "rowlock", args: "night --no-day --rate 10000 --inside 0.01 " + args + brief,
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
