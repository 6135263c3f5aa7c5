package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"rowlock/internal/node/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "prepared",
		Short: "List the prepared transactions, the oldest first",
		Long: `List the prepared transactions, the oldest first. Their locks outlive their clients, and stay until a client
attaches and releases them, or until "rowlock kill NAME".`,
	}
	q := inspectCommand(cmd, askPrepared, printPrepared)
	cmd.Flags().StringVar(&q.Name, "name", "", "only the transaction with this `name`")
	cmd.Flags().DurationVar(&q.Older, "older", 0, "only those that were prepared at least this long ago")
	cmd.Flags().Lookup("table").Hidden, cmd.Flags().Lookup("key").Hidden = true, true
}

func askPrepared(c api.Client, ctx context.Context, addr string, q api.Query) (api.Prepared, error) {
	if q.Table != "" || q.Key != "" {
		return api.Prepared{}, errors.New(`prepared takes no --table or --key: "rowlock locks" shows who holds those`)
	}
	return c.Prepared(ctx, addr, q)
}

func printPrepared(w io.Writer, list api.Prepared) {
	if len(list.Txns) == 0 {
		fmt.Fprintln(w, "no prepared transactions")
		return
	}
	yesNo := map[bool]string{true: "yes", false: "no"}
	fmt.Fprintln(w, "NAME\tTXN\tLABEL\tAGE\tSHARDS\tKEYS\tATTACHED\tBLOCKS OTHERS")
	for _, t := range list.Txns {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\n", label(t.Name), t.ID, label(t.Label), elapsed(t.AgeMs), t.Shards, t.Locked, yesNo[t.Attached], yesNo[t.Blocks])
	}
	if list.More {
		fmt.Fprintln(w, "... and more: raise --limit")
	}
}
