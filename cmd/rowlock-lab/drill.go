package main

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"rowlock/lab/chaos"
)

func failoverCommand() *cobra.Command {
	var d chaos.Failover
	cmd := drillCommand(&d.Config, func(ctx context.Context) (verdict, error) { return d.Run(ctx) })
	cmd.Use, cmd.Short = "failover", "Kill or pause an owner at peak load, and time the recovery and the bystanders"
	cmd.Flags().BoolVar(&d.Pause, "pause", false, "pause it instead of killing it")
	cmd.Flags().BoolVar(&d.Leader, "leader", false, "pick the owner that also leads etcd")
	return cmd
}

func rollingCommand() *cobra.Command {
	var d chaos.Rolling
	cmd := drillCommand(&d.Config, func(ctx context.Context) (verdict, error) { return d.Run(ctx) })
	cmd.Use, cmd.Short = "rolling", "Restart every node in turn during a settlement, which must abort nothing"
	cmd.Flags().Int64Var(&d.Rows, "rows", 8_000_000, "of the settlement")
	return cmd
}

func zoneCommand() *cobra.Command {
	d := chaos.ZoneLoss{Config: chaos.Config{Nodes: 9}}
	cmd := drillCommand(&d.Config, func(ctx context.Context) (verdict, error) { return d.Run(ctx) })
	cmd.Use, cmd.Short = "zone", "Silence a whole zone at peak load, which must fail nobody under Run, and start no settlement over"
	f := cmd.Flags()
	f.IntVar(&d.Zones, "zones", 3, "zones")
	f.IntVar(&d.Settlements, "settlements", 20, "how many settlements run")
	f.Int64Var(&d.Rows, "rows", 500_000, "of each settlement")
	f.DurationVar(&d.Silence, "silence", 5*time.Second, "how long the zone is away")
	f.BoolVar(&d.Leader, "leader", false, "pick the zone of the node that leads etcd")
	return cmd
}

func drillCommand(cfg *chaos.Config, run func(context.Context) (verdict, error)) *cobra.Command {
	cmd := scriptCommand(cfg, run)
	f := cmd.Flags()
	f.IntVar(&cfg.Nodes, "nodes", cmp.Or(cfg.Nodes, 8), "node processes")
	f.Float64Var(&cfg.Rate, "rate", 40_000, "daytime transactions a second")
	f.Uint64Var(&cfg.Seed, "seed", 1, "of the traffic")
	return cmd
}
