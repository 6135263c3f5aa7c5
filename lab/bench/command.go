package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"rowlock/internal/flagvalue"
	"rowlock/lab/workload"
)

// Command returns the bench command for the systems that start starts. Peers get the very flags that rowlock does.
func Command(start Starter) *cobra.Command {
	var out output
	var profile string
	var child bool
	parent := &cobra.Command{
		Use:   "bench WORKLOAD",
		Short: "Measure a workload, and check what was granted",
		Long: `Measure a workload, on a cluster of its own or the one at --addr, and check what was granted.
It exits non-zero on a wrong answer. A workload only sets defaults, so its parts can be mixed:
"night --rings 5" plants deadlocks in a night. The last line is "headline: NAME VALUE".`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	parent.PersistentFlags().BoolVar(&out.json, "json", false, "print the raw result as JSON, in place of the table")
	parent.PersistentFlags().StringVar(&out.save, "save", "", "also write that JSON to this `file`")
	parent.PersistentFlags().StringVar(&profile, "cpu-profile", "", "write a profile of this generator to this `file`")
	parent.PersistentFlags().BoolVar(&child, childFlag, false, "")
	parent.PersistentFlags().Lookup(childFlag).Hidden = true
	for _, p := range presets {
		c := Defaults(p.name)
		cmd := &cobra.Command{Use: p.name, Short: p.about, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
			if child {
				return beChild(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout(), start)
			}
			if cmd.Flags().Changed("callers") && !cmd.Flags().Changed("rate") {
				c.Rate = 0
			}
			if cmd.Flags().Changed("stall") && !cmd.Flags().Changed("duration") {
				c.Duration += c.StallFor - Defaults(p.name).StallFor
			}
			if profile != "" {
				f, err := os.Create(profile)
				if err != nil {
					return err
				}
				defer f.Close()
				_ = pprof.StartCPUProfile(f) // fails only if one is running
				defer pprof.StopCPUProfile()
			}
			result, err := Run(cmd.Context(), c, start)
			return out.show(cmd, result, err)
		}}
		cmd.Flags().SortFlags = false
		c.clusterFlags(cmd.Flags())
		c.generatorFlags(cmd.Flags())
		c.workloadFlags(cmd.Flags())
		c.hotKeyFlags(cmd.Flags())
		c.ledgerFlags(cmd.Flags())
		if p.isRough() {
			c.roughFlags(cmd.Flags(), p.short.Pattern)
		}
		parent.AddCommand(cmd)
	}
	parent.AddCommand(&cobra.Command{
		Use: "merge FILE...", Short: "Combine the JSON of several generators of one run", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			result, err := Load(paths...)
			return out.show(cmd, result, err)
		},
	})
	return parent
}

type output struct {
	json bool
	save string
}

func (o output) show(cmd *cobra.Command, result *Result, err error) error {
	if err != nil {
		return err
	}
	raw, err := json.MarshalIndent(result, "", "  ")
	if err == nil && o.save != "" {
		err = os.WriteFile(o.save, raw, 0o644)
	}
	if o.json {
		fmt.Fprintf(cmd.OutOrStdout(), "%s\n", raw)
	} else {
		result.Print(cmd.OutOrStdout())
	}
	for _, violation := range result.Violations() {
		err = errors.Join(err, errors.New(violation))
	}
	return err
}

func (c *Config) clusterFlags(f *pflag.FlagSet) {
	f.StringSliceVar(&c.Addr, "addr", nil, "drive the running cluster at these `seeds`, and start none")
	f.IntVar(&c.Nodes, "nodes", c.Nodes, "nodes to start")
	f.IntVar(&c.Zones, "zones", 0, "zones to deal them out to; an owner's --fault then hits its whole zone")
	f.IntVar(&c.Shards, "shards", c.Shards, "shards of the cluster that it starts")
	f.IntVar(&c.Budget, "budget", c.Budget, "fixed budget of the cluster that it starts, or 0 for an adaptive one")
	f.Var((*flagvalue.Size)(&c.LockMemory), "lock-memory", "lock memory of each node that it starts")
	// --tls and --public-api gain nothing: they measure what those paths cost. They are off because the published figures are of plain
	// links. Turn them on to size a cluster that uses them (journal/earlier-runs-on-one-machine.md has the figures of TLS).
	f.BoolVar(&c.TLS, "tls", false, "start the cluster with mutual TLS")
	f.BoolVar(&c.PublicAPI, "public-api", false, "lock through the public API's stream, with each client at one node and no retries but after a yield")
	f.BoolVar(&c.Insist, "insist", false, "with either way to the public API, retry a refused transaction at once, for up to a second")
	f.BoolVar(&c.SingleRequests, "single-requests", false, "is --public-api with a gRPC request for each call, in place of the stream")
	f.StringVar(&c.Certs, "certs", "", "the `folder` of an admin's certificate for the cluster at --addr")
	f.IntVar(&c.Consoles, "consoles", 0, "make the requests of this many open consoles, each at another node")
	f.DurationVar(&c.RoundTrip, "round-trip", 0, "reach the nodes through a proxy that adds this to a round trip, and up to as much again")
	f.DurationVar(&c.Lease, "lease", 0, "set the cluster's lease first, as \"rowlock lease\" does")
	f.StringVar(&c.Policy, "policy", "", "set the coarsening policy of the settlements' tables: single-range or keep-gaps")
	f.BoolVar(&c.NoSpin, "no-spin", false, "start nodes with --spin 0")
	f.BoolVar(&c.NoClientSpin, "no-client-spin", false, "dial clients WithoutSpinning")
	f.StringVar(&c.ServerCores, "server-cores", "", "pin the nodes to these `cores`: 0-3 to share them, 0-1/2-3 to deal them out")
	f.StringVar(&c.GeneratorCores, "generator-cores", "", "pin this process to these `cores`")
	// --keep-awake took the p99 of the generator's lateness from 512-1,587 µs to 98-240 µs. It is off because it burns the cores, and
	// slows all else on a busy host. Turn it on to compare systems on idle virtual cores (journal/measuring-the-headline.md).
	f.BoolVar(&c.KeepAwake, "keep-awake", false, "spin on those cores while they are idle: a halted virtual core is slow to wake")
}

func (c *Config) generatorFlags(f *pflag.FlagSet) {
	f.DurationVar(&c.Duration, "duration", c.Duration, "how long to measure")
	f.DurationVar(&c.Warmup, "warmup", c.Warmup, "unmeasured short transactions before that")
	f.DurationVar(&c.Ramp, "ramp", 0, "the warm-up begins at a tenth of --rate, and has all of it after this long")
	f.Uint64Var(&c.Seed, "seed", 0, "repeat a run (default: a new seed)")
	f.IntVar(&c.Clients, "clients", c.Clients, "separate clients in this generator, each with its own links")
	f.IntVar(&c.Processes, "processes", c.Processes, "divide this generator into so many processes, each with --clients and --callers of its own")
	f.Func("generator", "be generator `I/N`, counted from 0; rates are shared out among the N", func(s string) error {
		_, err := fmt.Sscanf(s, "%d/%d", &c.Generator, &c.Of)
		return err
	})
	f.Func("start-at", "start measuring at this `time`, in Unix seconds; the warm-up comes before it", func(s string) error {
		seconds, err := strconv.ParseFloat(s, 64)
		c.StartAt = time.UnixMicro(int64(seconds * 1e6))
		return err
	})
}

func (c *Config) workloadFlags(f *pflag.FlagSet) {
	f.Float64Var(&c.Rate, "rate", c.Rate, "short transactions a second: Poisson, open loop")
	f.IntVar(&c.Callers, "callers", c.Callers, "with no --rate, a closed loop of this many callers in each generator")
	f.IntVar(&c.Tables, "tables", c.Tables, "tables of the short transactions")
	f.IntVar(&c.Keys, "keys", c.Keys, "the most keys in one short transaction (default 30)")
	f.Float64Var(&c.TableSkew, "table-skew", c.TableSkew, "the exponent of the Zipf distribution of their tables; with 0 all are equally busy")
	f.Float64Var(&c.KeySkew, "key-skew", c.KeySkew, "the same for their keys; with 0 no key is hot")
	f.IntVar(&c.Partitions, "partitions", 0, "lock each table as this many range partitions, which are tables of their own")
	// The switches from here on choose another workload, and are off so that a benchmark's name means one workload. Turn one on if
	// your application works that way. rowlock.Sharded says what sharding gains. With --lock-all, "hot" did 1.97 times Redis's rate
	// (both in journal/earlier-runs-on-one-machine.md). journal/fewer-frames.md has the figures of --validate and --trust-lease, and
	// journal/four-modes.md is about --no-key-update.
	f.BoolVar(&c.Sharded, "sharded", c.Sharded, "make those tables sharded")
	f.DurationVar(&c.Hold, "hold", c.Hold, "how long a short transaction keeps its locks")
	f.DurationVar(&c.LockTimeout, "lock-timeout", c.LockTimeout, "fail a short transaction's call after this long")
	f.BoolVar(&c.LockAll, "lock-all", false, "short transactions make one call, by LockAll, and not one for each table; only the Go client has it")
	f.BoolVar(&c.ValidateFirst, "validate", c.ValidateFirst, "short transactions call Validate before they hold their locks")
	f.DurationVar(&c.TrustLease, "trust-lease", 0, "with --validate: ask no owner if HeldUntil is at least this far ahead")
	f.BoolVar(&c.ReleaseLater, "release-later", false, "short transactions end with ReleaseLater, and so go by Begin")
	f.IntVar(&c.Open, "open", 0, "idle transactions that hold 15 keys each throughout")

	f.Int64SliceVar(&c.Rows, "rows", c.Rows, "rows of each settlement, in the busiest tables")
	f.IntVar(&c.CallSize, "call-size", c.CallSize, "keys in each call of a settlement")
	f.BoolVar(&c.Shuffled, "shuffled", false, "give those keys in no order, for the client to sort")
	f.StringVar(&c.Scatter, "scatter", c.Scatter, fmt.Sprint("give every row a random key of this `kind`: one of ", workload.KeyKinds))
	f.StringVar(&c.Shape, "shape", c.Shape, fmt.Sprint("how a settlement's rows lie: one of ", workload.Shapes))
	f.BoolVar(&c.NoKeyUpdate, "no-key-update", false, "settle in mode NoKeyUpdate, and not Exclusive")
	f.Float64Var(&c.KeyChecks, "key-checks", 0, "share of short transactions whose first call is for a settled row in mode KeyShare (open loop only)")
	f.Float64Var(&c.Inside, "inside", c.Inside, "share of short transactions that begin inside a settlement's span (open loop only)")
	f.BoolVar(&c.NoDay, "no-day", c.NoDay, "do not repeat the run without its settlements, or a convoy without its waiters")
	f.IntVar(&c.Herd, "herd", c.Herd, "calls that wait behind one range")

	f.Float64Var(&c.Rings, "rings", c.Rings, "planted deadlocks a second")
	f.Func("ring-size", "members of a ring, `N` or MIN-MAX (default 2-8)", func(s string) error {
		if !strings.Contains(s, "-") {
			s += "-" + s
		}
		_, err := fmt.Sscanf(s, "%d-%d", &c.RingMin, &c.RingMax)
		return err
	})
	f.DurationVar(&c.Stagger, "stagger", c.Stagger, "a ring closes up to this long after its other waits; 0 forms it all at once")
	f.Float64Var(&c.Transfers, "transfers", c.Transfers, "bank transfers a second")
	f.IntVar(&c.Accounts, "accounts", c.Accounts, "accounts that transfers draw from")

	if c.Workload == "large-step" {
		f.StringVar(&c.Case, "case", c.Case, fmt.Sprint("the large request: one of ", stepCaseNames()))
		f.Float64Var(&c.Scale, "scale", c.Scale, "multiply the case's holders, calls, keys and clients by this")
	}
}

func (c *Config) roughFlags(f *pflag.FlagSet, pattern workload.Pattern) {
	f.StringVar(&c.ByBegin, "by-begin", c.ByBegin, "which short transactions run once by Begin, and not through Run: all, waiters or none")
	f.IntVar(&c.OneIn, "one-in", c.OneIn, "with --rows, one transaction in `N` needs a settled row as its last step; 0 for none")
	f.BoolVar(&c.Private, "private", false, "begin each transaction with a lock that nobody else wants")
	f.StringVar(&c.Fault, "fault", c.Fault, "kill, pause or cut off an owner (kill, pause, cut), hold the hottest keys (idle) or every tenth (settle), "+
		"pause most coordinators (quorum), stall a client (client), add load (surge), or leave it to you (outside)")
	c.Shares.flags(f)
	f.IntSliceVar(&c.WillLose, "will-lose", nil, "with --fault outside, the `shards` whose owners you will make fail at --fault-at")
	f.BoolVar(&c.FailLeader, "fail-leader", false, "the owner that fails is etcd's leader, which is otherwise spared")
	f.DurationVar(&c.FaultAt, "fault-at", c.FaultAt, "when the fault or the waiting begins; 0 for halfway")
	f.DurationVar(&c.StallFor, "stall", c.StallFor, "how long it lasts, unless an owner is killed; the default --duration changes by as much")
	switch pattern {
	case workload.SkewedCalls:
		f.IntVar(&c.HotTables, "hot-tables", c.HotTables, "tables that share about 15% of the calls; 0 spreads them evenly")
	case workload.PostingCalls:
		f.StringVar(&c.Obstacle, "obstacle", c.Obstacle,
			"what is waited for: a settlement, an idle transaction, a paused client, or a shard that --fault takes away (settlement, idle, paused, shard)")
		f.IntVar(&c.Chain, "chain", 0, "transactions that may not yield, in a chain between the obstacle and its waiters")
		f.StringVar(&c.WaitingCall, "waiting-call", c.WaitingCall, fmt.Sprint("what a waiter asks for: one of ", workload.CallKinds))
		f.DurationVar(&c.Lull, "lull", 0, "begin nothing for this long before the release, to see what the waiters alone cost")
	case "":
		f.BoolVar(&c.AnyOrder, "any-order", c.AnyOrder, "lock the tables in any order")
	}
}
