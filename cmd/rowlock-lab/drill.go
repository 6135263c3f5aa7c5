package main

import (
	"context"

	"github.com/spf13/cobra"

	"rowlock/lab/drill"
)

func failoverCommand() *cobra.Command {
	var d drill.Failover
	cmd := drillCommand(&d.Config, func(ctx context.Context) (verdict, error) { return d.Run(ctx) })
	cmd.Use, cmd.Short = "failover", "Kill or pause an owner at peak load, and time the recovery and the bystanders"
	cmd.Flags().BoolVar(&d.Pause, "pause", false, "pause it instead of killing it")
	cmd.Flags().BoolVar(&d.Leader, "leader", false, "pick the owner that also leads etcd")
	return cmd
}

func rollingCommand() *cobra.Command {
	var d drill.Rolling
	cmd := drillCommand(&d.Config, func(ctx context.Context) (verdict, error) { return d.Run(ctx) })
	cmd.Use, cmd.Short = "rolling", "Restart every node in turn during a settlement, which must abort nothing"
	cmd.Flags().Int64Var(&d.Rows, "rows", 8_000_000, "of the settlement")
	return cmd
}

func drillCommand(cfg *drill.Config, run func(context.Context) (verdict, error)) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		return inScratch(cmd, &cfg.Dir, asJSON, func(rowlock string) (verdict, error) {
			cfg.Binary = rowlock
			return run(cmd.Context())
		})
	}}
	f := cmd.Flags()
	f.IntVar(&cfg.Nodes, "nodes", 8, "node processes")
	f.Float64Var(&cfg.Rate, "rate", 40_000, "daytime transactions a second")
	f.Uint64Var(&cfg.Seed, "seed", 1, "of the traffic")
	f.StringVar(&cfg.Dir, "dir", "", "keep the nodes' folders, their logs and the history in this new folder")
	f.BoolVar(&asJSON, "json", false, "print JSON")
	rowlockFlag(cmd)
	return cmd
}
