package main

import (
	"cmp"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/peak"
	"rowlock/lab/workload"
)

func init() {
	cmd := &cobra.Command{
		Use:   "peak",
		Short: "Run the ledger's peak day from several machines, and judge it",
		Long: "Start `rowlock-lab chaos clock --gather DIR` on a machine that stays up, and `peak run` on each generator's. Make the faults\n" +
			"from outside. Then run `peak report` beside the clock. Nobody else may use the cluster meanwhile.",
	}
	cmd.AddCommand(peakRunCommand(), peakReportCommand())
	root.AddCommand(cmd)
}

func peakRunCommand() *cobra.Command {
	var g peak.Generator
	var clockAddr string
	var start int64
	cmd := &cobra.Command{
		Use:   "run --addr ADDR --start-at SECONDS --dir DIR",
		Short: "Run one generator's share of the day, and record it",
		Long:  "Rates and counts are for all generators together, which differ only in --part, --zone and --dir.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			g.Start = time.Unix(start, 0)
			if g.Reference, err = reference(clockAddr); err != nil {
				return err
			}
			if err := g.Run(cmd.Context()); err != nil || clockAddr == "" {
				return err
			}
			return g.Send(cmd.Context(), clockAddr)
		},
		PreRun: collectRarely,
	}
	f, day := cmd.Flags(), workload.Day(150_000, 64)
	f.StringSliceVar(&g.Seeds, "addr", nil, "host:port of some nodes, in every zone")
	f.StringVar(&g.Certs, "certs", "", "the folder of a client's certificate")
	f.StringVar(&g.Dir, "dir", "", "the folder for its history and its tally")
	f.StringVar(&clockAddr, "clock", "", "host:port of the reference clock, to which it sends those at the end (default: all generators are on this machine)")
	f.Int64Var(&start, "start-at", 0, "when the day begins, in Unix seconds; leave time to connect before the warm-up")
	f.DurationVar(&g.WarmUp, "warmup", 5*time.Second, "before the day, at a quarter of the rate")
	f.DurationVar(&g.Duration, "duration", time.Minute, "how long to begin transactions")
	f.Uint64Var(&g.Seed, "seed", 1, "of the traffic")
	f.IntVar(&g.Part, "part", 0, "which generator this is, from 0")
	f.IntVar(&g.Parts, "parts", 1, "how many generators there are")
	f.StringVar(&g.Zone, "zone", "", "the zone that it is in")
	f.IntVar(&g.Clients, "clients", 1000, "clients, each with its own connections")
	f.Float64Var(&g.Rate, "rate", day.Rate, "short transactions a second")
	f.IntVar(&g.Tables, "tables", day.Tables, "their tables")
	f.Float64Var(&g.TableSkew, "table-skew", day.TableSkew, "the Zipf exponent of their tables")
	f.Float64Var(&g.KeySkew, "key-skew", day.KeySkew, "and of their keys")
	f.BoolVar(&g.LockAll, "lock-all", false, "each makes one LockAll, and not a call for each table")
	f.IntVar(&g.Settlements, "settlements", 20, "settlements, in the busiest tables; number N runs on generator N modulo --parts")
	f.Int64Var(&g.Rows, "rows", 3_000_000, "of each")
	f.Float64Var(&g.Fees, "fees", 1000, "payments a second that also lock the hot account; the report says how many it carried")
	f.Float64Var(&g.Rings, "rings", 20, "planted deadlocks a second")
	f.IntVar(&g.Budget, "budget", keyspace.LeastBudget, "the cluster's budget")
	cobra.CheckErr(cmp.Or(cmd.MarkFlagRequired("addr"), cmd.MarkFlagRequired("dir"), cmd.MarkFlagRequired("start-at")))
	return cmd
}

// collectRarely is for commands whose heap is small and turns over fast.
func collectRarely(*cobra.Command, []string) { debug.SetGCPercent(300) }

func peakReportCommand() *cobra.Command {
	var faults peak.Faults
	var asJSON, list, noCheck bool
	var slow time.Duration
	cmd := &cobra.Command{
		Use:   "report DIR",
		Short: "Add up the generators' tallies, and check their histories as one",
		Long:  "Exits 0 only if every line of the verdict says yes.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if faults.SilentZone != "" && faults.Until <= faults.From {
				return errors.New("--until must be after --from")
			}
			report, err := peak.Merge(args[0], faults)
			if err != nil {
				return err
			}
			if !asJSON {
				fmt.Fprint(cmd.OutOrStdout(), report.Timeline())
				if err := report.Explain(cmd.Context(), cmd.OutOrStdout(), args[0], slow); err != nil {
					return err
				}
			}
			if !noCheck {
				if report.History, err = faults.Check(cmd.Context(), args[0], lister(cmd, list)); err != nil {
					return err
				}
			}
			return printVerdict(cmd, asJSON, report)
		},
		PreRun: collectRarely,
	}
	f := cmd.Flags()
	f.BoolVar(&faults.Restarts, "restarts", false, "nodes were restarted gently during the day")
	f.StringVar(&faults.SilentZone, "silent", "", "the `zone` that was paused or cut off, with its generators")
	f.DurationVar(&faults.From, "from", 0, "how far into the day that began, at the earliest")
	f.DurationVar(&faults.Until, "until", 0, "and ended, at the latest")
	f.DurationVar(&slow, "explain", 3*time.Second, "say what held up the bystanders that failed, or took longer than this (at least 100ms)")
	f.BoolVar(&noCheck, "no-check", false, "leave out the check of the history, which takes minutes")
	f.BoolVar(&list, "list", false, "as for check")
	f.BoolVar(&asJSON, "json", false, "print JSON")
	cmd.MarkFlagsRequiredTogether("silent", "from", "until")
	return cmd
}
