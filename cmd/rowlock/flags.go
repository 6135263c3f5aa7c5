package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/node"
	"rowlock/internal/node/api"
)

const defaultAddr = node.DefaultAddr

// clusterFlags adds the flags that describe a new cluster. Those left out stay zero.
func clusterFlags(cmd *cobra.Command, shards, budget, exactLimit *int, adaptive *bool) {
	f := cmd.Flags()
	f.IntVar(shards, "shards", 0, fmt.Sprintf("a new cluster's number of shards (default %d)", keyspace.DefaultShards))
	f.IntVar(budget, "budget", 0, fmt.Sprintf("a new cluster's fixed budget: the keys that a transaction keeps exact in one table (default %d)", keyspace.LeastBudget))
	// It is off by default: record.Settings says what it gains and costs, and when to use it (journal/adaptive-budget.md).
	f.BoolVar(adaptive, "adaptive", false, "give a new cluster an adaptive budget, which keeps scattered keys exact while there is memory")
	cmd.MarkFlagsMutuallyExclusive("budget", "adaptive")
	f.IntVar(exactLimit, "exact-limit", 0, "a new cluster's cap on keys that cannot be coarsened (default: the budget)")
}

// positive checks those of the named flags that were given.
func positive(cmd *cobra.Command, names ...string) error {
	for _, name := range names {
		f := cmd.Flag(name)
		if n, _ := strconv.ParseFloat(f.Value.String(), 64); f.Changed && n <= 0 {
			return fmt.Errorf("--%s must be above 0, not %s", name, f.Value)
		}
	}
	return nil
}

func certsFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("certs", "", "the `folder` of the certificate to present, if the cluster has TLS (or $ROWLOCK_CERTS)")
}

// A target is the node that a command talks to.
type target struct {
	api.Client
	addrs *addrList
	addr  string // the one of those that was chosen
	json  bool
}

// adminCommand adds to root a command that talks to a running node, and gives up after timeout.
func adminCommand(cmd *cobra.Command, timeout time.Duration, run func(ctx context.Context, t target, args []string) error) {
	var t target
	certs := certsFlag(cmd)
	t.addrs = addrFlag(cmd)
	cmd.Flags().BoolVar(&t.json, "json", false, "print JSON")
	cmd.Flags().DurationVar(&timeout, "timeout", timeout, "how long to wait for the answer")
	if cmd.Args == nil {
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if err := fromEnvironment(cmd.Flags(), "addr", "certs"); err != nil {
			return err
		}
		warnIfExposed(cmd, *certs)
		if t.Client, err = api.NewClient(*certs); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
		defer cancel()
		t.addr = t.addrs.choose(ctx, t.Client)
		return run(ctx, t, args)
	}
	root.AddCommand(cmd)
}
