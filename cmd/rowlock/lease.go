package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/cluster/record"
	"rowlock/internal/core/lease"
	"rowlock/internal/node/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "lease --addr ADDR [DURATION]",
		Short: "Show or change how long an owner is trusted",
		Long: fmt.Sprintf(`Show the cluster's lease, or set it on a live cluster, from %v to %v. 0 goes back to the default, %v.
A dead owner's shards are away for about this long, and HeldUntil is never further ahead than what is left of it.
A lease under %v is quick: a lost owner is replaced in about 0.1 s under %[1]v. Use that only if all your storage checks fences.`,
			lease.Min, lease.Max, lease.Default, lease.QuickBelow),
		Example: "  rowlock lease 80ms\n  rowlock lease 1s",
		Args:    cobra.MaximumNArgs(1),
	}
	adminCommand(cmd, 10*time.Second, func(ctx context.Context, t target, args []string) error {
		tables, err := readOrChangeLease(ctx, t, args)
		if err != nil {
			return err
		} else if t.json {
			return printJSON(cmd, map[string]any{"lease_ms": tables.Lease().Milliseconds()})
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), tables.Lease())
		return err
	})
}

func readOrChangeLease(ctx context.Context, t target, args []string) (record.Tables, error) {
	if len(args) == 0 {
		return t.Tables(ctx, t.addr)
	}
	d, err := time.ParseDuration(args[0])
	if err != nil {
		return nil, err
	} else if d != 0 && (d < lease.Min || d > lease.Max) { // before it is rounded, perhaps to 0
		return nil, fmt.Errorf("the lease is from %v to %v, not %v", lease.Min, lease.Max, d)
	}
	return t.SetTable(ctx, t.addr, api.TableChange{Table: record.Default, LeaseMs: new(d.Milliseconds())})
}
