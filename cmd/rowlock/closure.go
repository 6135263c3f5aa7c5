package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/clock"
	"rowlock/internal/node/api"
)

func init() {
	var r api.Close
	cmd := &cobra.Command{
		Use:   "close --addr ADDR",
		Short: "Close the cluster, so that databases can lock their undecided rows again",
		Long: `Close the cluster to all transactions but those of a recovery, and print the name of that closure.
Shards that have lost their owner and their standby begin empty. Their prepared locks are given up, even if a silent node still has them.

Then have every database lock and prepare its undecided transactions again, and run "rowlock reopen" with the name.
Take the name before the recovery begins: it changes if more locks are lost meanwhile.`,
		Example: "  name=$(rowlock close) && ./recover-databases && rowlock reopen $name",
	}
	// --if-lost is for a script that runs at every start. It is off because an operator who types the command has read "rowlock status",
	// and knows whether a silent node will return. It has no figure (journal/closing-the-cluster.md).
	cmd.Flags().BoolVar(&r.IfLost, "if-lost", false, "print nothing and stay open unless prepared locks are lost, and wait up to a minute for silent nodes that may have them")
	adminCommand(cmd, 90*time.Second, func(ctx context.Context, t target, _ []string) error {
		var closure api.Closure
		err := untilDone(ctx, cmd, func() (err error) {
			closure, err = t.Close(ctx, t.addr, r)
			return err
		})
		switch {
		case err != nil:
			return err
		case t.json:
			return printJSON(cmd, closure)
		case closure.Name == "":
			_, err = fmt.Fprintln(cmd.ErrOrStderr(), "no prepared locks are lost, and the cluster stays open")
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "the cluster is closed; once every database has recovered, run \"rowlock reopen %s\"\n", closure.Name)
		_, err = fmt.Fprintln(cmd.OutOrStdout(), closure.Name)
		return err
	})
}

func init() {
	cmd := &cobra.Command{
		Use:   "reopen NAME --addr ADDR",
		Short: "Open a closed cluster, once every database has recovered",
		Long: `State that every database has locked and prepared its undecided transactions again, or has decided them, since "rowlock close" printed NAME.
Any other transaction can then lock the rows that were left out.`,
		Args: cobra.ExactArgs(1),
	}
	adminCommand(cmd, 30*time.Second, func(ctx context.Context, t target, args []string) error {
		closure := api.Closure{Name: args[0]}
		if err := untilDone(ctx, cmd, func() error { return t.Reopen(ctx, t.addr, closure) }); err != nil {
			return err
		} else if t.json {
			return printJSON(cmd, closure)
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "the cluster is open")
		return err
	})
}

// untilDone repeats a request for as long as its node says that it waits for something, and shows what that is.
func untilDone(ctx context.Context, cmd *cobra.Command, ask func() error) error {
	for {
		err := ask()
		if waits, ok := errors.AsType[*api.Error](err); !ok || waits.Status != http.StatusServiceUnavailable || clock.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
		fmt.Fprintln(cmd.ErrOrStderr(), err)
	}
}

// closedFlag is for a record that may be older than the cluster's first Prepare. It is off because a cluster that never prepares
// would wait for a recovery that nobody runs. It has no figure (journal/closing-the-cluster.md).
func closedFlag(cmd *cobra.Command, closed *bool) {
	cmd.Flags().BoolVar(closed, "closed", false, "start closed, so that databases can lock their undecided rows again, even if the record shows no prepared locks")
}
