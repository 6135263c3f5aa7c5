package main

import (
	"github.com/spf13/cobra"

	"rowlock/internal/lab/demo"
)

func init() {
	var d demo.Demo
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a night on a new cluster, with a deadlock and a crash, and check every promise",
		Long: `Start a cluster on this machine and run a night on it: short transactions beside two large settlements.
In the middle, plant a deadlock and kill an owner. Then judge all that the clients saw against each promise.
It exits 0 only if every promise held, and leaves nothing behind.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return d.Run(cmd.Context(), cmd.OutOrStdout()) },
	}
	cmd.Flags().DurationVar(&d.Duration, "duration", demo.FullNight, "length of the night; a shorter one settles fewer rows")
	cmd.Flags().Float64Var(&d.Rate, "rate", demo.DefaultRate(), "short transactions a second; the default goes by the number of cores")
	root.AddCommand(cmd)
}
