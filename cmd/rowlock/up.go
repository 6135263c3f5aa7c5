package main

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"rowlock/internal/flagvalue"
	"rowlock/internal/node"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
)

func init() {
	var cfg local.Config
	var noRestart bool
	memory := flagvalue.Size(node.DefaultLockMemory)
	cmd := &cobra.Command{
		Use:   "up --nodes N --dir DIR",
		Short: "Run a cluster of node processes on this machine",
		Long: `Start node processes on free loopback ports, restart any that ends, and stop them all on SIGINT or SIGTERM.
Once every shard serves, DIR/cluster.json lists them. A folder that was used before resumes its cluster.
Prepared transactions come back with it. If their folders have lost some, it waits for their recovery, and says what to type.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := positive(cmd, "nodes", "zones", "shards", "budget", "exact-limit"); err != nil {
				return err
			}
			cfg.Restart, cfg.LockMemory = !noRestart, int64(memory)
			cfg.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			ctx := cmd.Context()
			c, err := local.Start(ctx, cfg)
			if err != nil {
				if ctx.Err() != nil {
					return nil
				}
				return err
			}
			defer c.Stop()
			admin, _ := api.NewClient(c.Certs("admin")) // the cluster has just been started with it
			first, scheme := c.Nodes()[0], "http"
			if cfg.TLS {
				scheme = "https"
				fmt.Fprintf(cmd.OutOrStdout(), "present --certs %s, or %s\n", c.Certs("admin"), c.Certs("client"))
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%d nodes serve; they are listed in %s\nseed %s, HTTP %s://%s\n%s",
				cfg.Nodes, filepath.Join(cfg.Dir, "cluster.json"), first.Addr, scheme, first.HTTP, recoveryAdvice(ctx, c, admin))
			<-ctx.Done()
			admin.ClearMarks(context.WithoutCancel(ctx), c.Seeds()) // Stop kills the nodes
			return nil
		},
	}
	f := cmd.Flags()
	f.IntVar(&cfg.Nodes, "nodes", 3, "how many nodes")
	f.IntVar(&cfg.Zones, "zones", 0, "how many zones: node i is in the zone named z(i mod N) (default: no zones)")
	f.StringVar(&cfg.Dir, "dir", "", "the folder for cluster.json, and the nodes' data and logs")
	f.Var(&memory, "lock-memory", "the most memory that each node spends on locks")
	// --no-restart shows how the cluster does without a node. It is off so that a trial cluster heals by itself; turn it on to
	// practise a failure that lasts. There is nothing to measure, and it has no journal entry.
	f.BoolVar(&noRestart, "no-restart", false, "leave a node down once it has ended")
	// --tls is a node's --certs, whose comment has the figures. It is off so that a first program needs no certificate. Turn it on to
	// try roles, or a client as it will run in production (journal/trust-model.md).
	f.BoolVar(&cfg.TLS, "tls", false, "use mutual TLS, with a CA and certificates that it makes in DIR/certs")
	clusterFlags(cmd, &cfg.Shards, &cfg.Budget, &cfg.ExactLimit, &cfg.Adaptive)
	cmd.MarkFlagRequired("dir")
	root.AddCommand(cmd)
}

// recoveryAdvice says what to type if the cluster was killed while it had prepared locks, or is closed. Otherwise it is empty.
func recoveryAdvice(ctx context.Context, c *local.Cluster, admin api.Client) string {
	flags := "--addr " + c.Seeds()[0]
	if certs := c.Certs("admin"); certs != "" {
		flags += " --certs " + certs
	}
	if s, err := admin.Quorum(ctx, c.Seeds()[0]); err != nil || !s.Closed && len(s.Lost) == 0 {
		return ""
	}
	return fmt.Sprintf("\n%s\n\n    rowlock reopen %s $(rowlock close %[2]s)\n\n", api.RecoveryOnOneMachine, flags)
}
