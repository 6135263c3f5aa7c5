package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func init() {
	cmd := &cobra.Command{Use: "owner --addr ADDR --table N", Short: "Show which node owns a table, and which is its standby"}
	table := cmd.Flags().String("table", "", "the table's `number`")
	cmd.MarkFlagRequired("table")
	adminCommand(cmd, 5*time.Second, func(ctx context.Context, t target, _ []string) error {
		o, err := t.Owner(ctx, t.addr, *table)
		if err != nil {
			return err
		}
		if t.json {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), `{"shard": %d, "node": %s, "epoch": %d}`+"\n", o.Shard, quoteJSON(o.Node), o.Epoch)
		} else {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "table %s is in shard %d, which %s owns in epoch %d\nstandby: %s\n",
				*table, o.Shard, o.Node, o.Epoch, cmp.Or(o.Standby, "(none)"))
		}
		return err
	})
}

func quoteJSON(s string) []byte {
	quoted, _ := json.Marshal(s)
	return quoted
}
