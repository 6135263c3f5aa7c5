package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/cluster/record"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "table --addr ADDR [TABLE]",
		Short: "Show or change table settings on a live cluster",
		Long: `Show the settings in force, or change those of one TABLE: 7, s7 (sharded), or "default" for the whole cluster.
A value of 0 or "" goes back to the default. Lowering a limit takes no lock away.`,
		Example: "  rowlock table 7 --name accounts --budget 50000 --policy keep-gaps",
		Args:    cobra.MaximumNArgs(1),
	}
	f := cmd.Flags()
	name := f.String("name", "", "a name for people")
	budget := f.Int("budget", 0, "a fixed budget: the keys that a transaction keeps exact")
	adaptive := f.Bool("adaptive", false, "have an adaptive budget, which keeps scattered keys exact while there is memory")
	cmd.MarkFlagsMutuallyExclusive("budget", "adaptive")
	limit := f.Int("exact-limit", 0, "the cap on keys that cannot be coarsened; never below the budget")
	// keep-gaps is off by default: record.KeepGaps says what it gains and costs, and when to use it (journal/keeping-gaps.md).
	policy := f.String("policy", "", "how to coarsen: "+record.SingleRange+" or "+record.KeepGaps)
	// These are off by default too: see record.Settings.
	maxQueue := f.Int("max-queue", 0, "fail a call with ErrLimit if this many already wait for its key")
	idleLimit := f.Duration("idle-limit", 0, "end a transaction that makes no call for this long while others wait for it")
	adminCommand(cmd, 10*time.Second, func(ctx context.Context, t target, args []string) error {
		change := api.TableChange{Name: given(cmd, "name", name), Budget: given(cmd, "budget", budget),
			ExactLimit: given(cmd, "exact-limit", limit), Policy: given(cmd, "policy", policy), MaxQueue: given(cmd, "max-queue", maxQueue)}
		if change.Adaptive = given(cmd, "adaptive", adaptive); *adaptive {
			change.Budget = new(0)
		}
		if cmd.Flags().Changed("idle-limit") {
			// It is rounded away from 0, which would clear the limit.
			change.IdleLimitMs = new(cmp.Or(idleLimit.Milliseconds(), int64(cmp.Compare(*idleLimit, 0))))
		}
		tables, err := readOrChange(ctx, t, args, change)
		if err != nil {
			return err
		} else if t.json {
			return printJSON(cmd, tables)
		}
		w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(w, "TABLE\tNAME\tBUDGET\tEXACT LIMIT\tPOLICY\tMAX QUEUE\tIDLE LIMIT")
		for _, table := range slices.SortedFunc(maps.Keys(tables), record.CompareNames) {
			s := tables[table]
			fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\t%s\t%s\n", table, label(s.Name), budgetOf(s), s.ExactLimit, s.Policy, limitOrNone(s.MaxQueue), limitOrNone(s.IdleLimit()))
		}
		return w.Flush()
	})
}

func budgetOf(s record.Settings) string {
	if s.Adaptive {
		return "adaptive"
	}
	return fmt.Sprint(s.Budget)
}

func limitOrNone[T int | time.Duration](n T) string {
	if n == 0 {
		return "-"
	}
	return fmt.Sprint(n)
}

func given[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}

// readOrChange returns the settings in force for the table in args, or for all that have any.
func readOrChange(ctx context.Context, t target, args []string, change api.TableChange) (made record.Tables, err error) {
	if len(args) == 1 && args[0] != record.Default {
		table, err := keyspace.ParseTable(args[0])
		if err != nil {
			return nil, err
		}
		args = []string{table.String()}
	}
	switch {
	case change == api.TableChange{}:
		made, err = t.Tables(ctx, t.addr)
	case len(args) == 0:
		err = errors.New(`name the table to change, or "default"`)
	default:
		change.Table = args[0]
		made, err = t.SetTable(ctx, t.addr, change)
	}
	if len(args) == 0 {
		args = append(slices.Collect(maps.Keys(made)), record.Default)
	}
	inForce := record.Tables{}
	for _, table := range args {
		inForce[table] = made.Of(table)
	}
	return inForce, err
}
