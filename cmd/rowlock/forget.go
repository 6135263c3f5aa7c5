package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "forget --addr ADDR NODE...",
		Short: "Say that silent coordinators are gone for good",
		Long: `Promise that these nodes, by name or address, are stopped and will never start with their data folders again.
A node that joined after a coordinator fell silent may then replace it, and a bare majority that waits for them starts.
Use it only when "rowlock status" or the log asks for it. If the promise is false, two clusters may grant the same locks.
Without a quorum, --addr must be one of the coordinators that are left, and first make sure that no other part of the cluster serves.`,
		Args: cobra.MinimumNArgs(1),
	}
	adminCommand(cmd, time.Minute, func(ctx context.Context, t target, args []string) error {
		if err := t.Forget(ctx, t.addr, api.Forget{Nodes: args}); err != nil {
			return err
		} else if t.json {
			return printJSON(cmd, map[string]any{"forgotten": args})
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "the cluster no longer waits for", strings.Join(args, ", "))
		return err
	})
}
