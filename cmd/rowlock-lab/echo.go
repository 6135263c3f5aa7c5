package main

import (
	"cmp"
	"context"
	"errors"
	"net"

	"github.com/spf13/cobra"

	"rowlock/lab/echo"
)

func serveEchoCommand() *cobra.Command {
	var s echo.Server
	var listen string
	cmd := &cobra.Command{
		Use:   "serve-echo",
		Short: `Be one bare echo, for "compare echo --addr" on other machines`,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			l, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			context.AfterFunc(cmd.Context(), func() { l.Close() })
			s.Self = cmp.Or(s.Self, listen)
			if len(s.Owners) == 0 {
				s.Owners = []string{s.Self}
			}
			if err := s.Serve(l); !errors.Is(err, net.ErrClosed) {
				return err
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:7400", "`address` to listen on")
	cmd.Flags().StringVar(&s.Self, "advertise", "", "its `address` in --owners (default: --listen)")
	cmd.Flags().StringSliceVar(&s.Owners, "owners", nil, "`addresses` that the shards are dealt out to, in turn (default: itself)")
	cmd.Flags().IntVar(&s.Shards, "shards", 64, "number of shards")
	return cmd
}
