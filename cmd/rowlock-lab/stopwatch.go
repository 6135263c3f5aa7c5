package main

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"rowlock/lab/chaos"
)

func stopwatchCommand() *cobra.Command {
	var s chaos.Stopwatch
	var since int64
	var faults []int64
	var limit time.Duration
	cmd := &cobra.Command{
		Use:   "stopwatch --addr ADDR",
		Short: "Time how long a cluster takes until every shard grants, from its founding and from each fault that comes from outside",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s.Since = time.Unix(cmp.Or(since, time.Now().Unix()), 0)
			for _, at := range faults {
				s.Faults = append(s.Faults, time.Unix(at, 0))
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), limit)
			defer cancel()
			return s.Run(ctx, cmd.OutOrStdout())
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&s.Seeds, "addr", nil, "host:port of some nodes")
	f.StringVar(&s.Certs, "certs", "", "the folder of a client's certificate")
	f.Int64Var(&since, "since", 0, "when the cluster is founded, in Unix seconds (default: now)")
	f.Int64SliceVar(&faults, "fault-at", nil, "when owners are lost, in Unix seconds; each fault must strike within 0.15 s of that")
	f.DurationVar(&limit, "timeout", 2*time.Minute, "when to give up")
	cobra.CheckErr(cmd.MarkFlagRequired("addr"))
	return cmd
}
