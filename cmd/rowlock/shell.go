package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"rowlock"
	"rowlock/internal/client/shell"
)

func init() {
	var addrs *addrList
	var certs *string
	cmd := &cobra.Command{
		Use:   "shell --addr ADDR",
		Short: "Take locks by hand",
		Long: "Take locks by hand. Open two, and make a deadlock.\n" +
			"From a pipe, it exits non-zero if any command failed. Its locks go when it ends.\n\n" + shell.Help,
		Example: `  printf 'lock 1 10 20\nsleep 1m\n' | rowlock shell`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := fromEnvironment(cmd.Flags(), "addr", "certs"); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), 5*time.Second)
			defer cancel()
			client, err := rowlock.Dial(ctx, *addrs, rowlock.WithCerts(*certs))
			if err != nil {
				return err
			}
			defer client.Close()
			return shell.Run(cmd.Context(), client, cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
	addrs, certs = addrFlag(cmd), certsFlag(cmd)
	root.AddCommand(cmd)
}
