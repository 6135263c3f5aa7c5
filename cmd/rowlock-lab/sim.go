package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"rowlock/lab/sim"
)

func init() {
	var seed, first uint64
	var seeds, parallel int
	cmd := &cobra.Command{
		Use:   "sim",
		Short: "Try the protocol against its promises in a deterministic simulator",
		Long: "Runs the production owners and clients in virtual time, under faults chosen by each seed, while an oracle\n" +
			"checks every step. With --seed it replays one seed and prints all that happens in it.\n" +
			"Failures are counted by their causes, so that a new bug stands out from the known ones.\n" +
			"Exits 0 only if no promise was broken, for whatever cause.",
		Example: "  rowlock-lab sim --seeds 100000\n  rowlock-lab sim --seed 42 | less",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("seed") {
				return replay(cmd.OutOrStdout(), seed)
			}
			if seeds < 1 || parallel < 1 {
				return errors.New("--seeds and --parallel must be at least 1")
			}
			debug.SetGCPercent(2000) // a seed's heap is tiny, and collecting it often keeps the cores from working
			debug.SetMemoryLimit(2 << 30)
			began := time.Now()
			counts, violations := sim.Sweep(cmd.Context(), first, seeds, parallel, cmd.OutOrStdout())
			fmt.Fprintf(cmd.OutOrStdout(), "%s\n%d violations, in %v\n%s\n", counts, len(violations), time.Since(began).Round(time.Millisecond), sim.Tally(violations))
			if len(violations) > 0 {
				unknown := slices.IndexFunc(violations, func(v *sim.Violation) bool { return v.Cause == "" })
				return fmt.Errorf("%w; to see how, run rowlock-lab sim --seed %d", errBroken, violations[max(unknown, 0)].Seed)
			}
			return cmd.Context().Err()
		},
	}
	cmd.Flags().IntVar(&seeds, "seeds", 1000, "how many seeds to try")
	cmd.Flags().Uint64Var(&first, "first", 1, "the first of them")
	cmd.Flags().IntVar(&parallel, "parallel", runtime.GOMAXPROCS(0), "how many to try at a time")
	cmd.Flags().Uint64Var(&seed, "seed", 0, "replay this one seed, with a trace")
	cmd.MarkFlagsMutuallyExclusive("seed", "seeds")
	cmd.MarkFlagsMutuallyExclusive("seed", "first")
	root.AddCommand(cmd)
}

func replay(out io.Writer, seed uint64) error {
	trace := bufio.NewWriter(out)
	counts, violation := sim.Run(seed, trace)
	if violation != nil {
		fmt.Fprintln(trace, violation)
		return errors.Join(errBroken, trace.Flush())
	}
	fmt.Fprintln(trace, counts)
	return trace.Flush()
}
