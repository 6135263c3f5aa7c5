package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/node/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "kill TXN",
		Short: "End a transaction, and wait until its locks are gone",
		Long: `End a transaction, given its id or the name under which it is prepared. Its client is told first, and has at most 0.8 s to undo its work.
Then the locks go, even if the client is paused or will not let go. Its other transactions carry on.
If an owner fails meanwhile, the command waits until its shards are served again, since the client may trust its locks until then.`,
		Args: cobra.ExactArgs(1),
	}
	reason := cmd.Flags().String("reason", "", "the `text` that its client finds in the error")
	adminCommand(cmd, 30*time.Second, func(ctx context.Context, t target, args []string) error {
		k, err := t.Kill(ctx, t.addr, api.Kill{Txn: args[0], Reason: *reason})
		if err != nil {
			return err
		}
		if t.json {
			err = printJSON(cmd, k)
		} else if len(k.Found) > 0 && len(k.Remaining)+len(k.Unanswered) == 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "killed %s: its locks on %s were gone after %s\n", args[0], strings.Join(k.Found, ", "), elapsed(k.TookMs))
		}
		switch {
		case len(k.Remaining) > 0:
			return fmt.Errorf("%s still has locks on %s", args[0], strings.Join(k.Remaining, ", "))
		case len(k.Unanswered) > 0:
			return fmt.Errorf("no answer from %s, where %s may still have locks", strings.Join(k.Unanswered, ", "), args[0])
		case len(k.Found) == 0:
			return fmt.Errorf("no node knows %s: it may have ended", args[0])
		}
		return err
	})
}
