package main

import (
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"rowlock/lab/demo"
)

func init() {
	var d demo.Demo
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a night on a new cluster, with a yield, a deadlock and a crash, and check every promise",
		Long: `Start a cluster on this machine and run a night on it: short transactions beside two large settlements.
In the middle, have a transaction yield, plant a deadlock and kill an owner.
Then judge all that the clients saw against each promise.
It exits 0 only if every promise held, and leaves nothing behind.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// Neither a closed pipe nor a closed terminal may end it before it has cleaned up.
			signal.Ignore(syscall.SIGPIPE)
			ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
			defer stop()
			return d.Run(ctx, cmd.OutOrStdout())
		},
	}
	cmd.Flags().DurationVar(&d.Duration, "duration", demo.FullNight, "length of the night; a shorter one settles fewer rows")
	cmd.Flags().Float64Var(&d.Rate, "rate", demo.DefaultRate(), "short transactions a second; the default goes by the number of cores")
	root.AddCommand(cmd)
}
