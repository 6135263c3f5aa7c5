package main

import (
	"time"

	"github.com/spf13/cobra"

	"rowlock/lab/powercut"
)

func init() {
	var cfg powercut.Config
	cmd := &cobra.Command{
		Use:   "power-cut --addr SEEDS",
		Short: "Prepare payments while you cut a cluster's power, and check what comes back",
		Long: "Run it on a machine that keeps its power. When it says so, cut that of every node, and start them again.\n" +
			"Exits 0 only if every prepared payment came back, no released one did, and fences rose.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg.Out = cmd.OutOrStdout()
			return powercut.Run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&cfg.Seeds, "addr", nil, "the addresses of some nodes")
	f.StringVar(&cfg.Certs, "certs", "", "a client's certificates, if the cluster has TLS")
	f.IntVar(&cfg.Cuts, "cuts", 1, "how many power cuts to check")
	f.IntVar(&cfg.Workers, "workers", 32, "how many payments are under way at once")
	f.DurationVar(&cfg.Wait, "wait", time.Minute, "how long the cluster may take to be back")
	cmd.MarkFlagRequired("addr")
	root.AddCommand(cmd)
}
