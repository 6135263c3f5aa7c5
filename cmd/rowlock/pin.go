package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

func init() {
	cmd := &cobra.Command{
		Use:   "pin --addr ADDR",
		Short: "Print the SQL that lets this cluster's grants write to a database of pgfence",
		Long: `A database of pgfence accepts the grants of only one cluster: that of its first stamp. A restored cluster has a new id,
and so has one whose recovery was forced. Once the old cluster has stopped for good, move the pin of each database, as the role that installed pgfence:

    psql DATABASE -c "$(rowlock pin --addr ADDR)"

The statement reads every guarded table, and holds up pgfence's reads and writes meanwhile. It changes nothing unless this cluster's
fences are above all that are stored. From then on the old cluster's grants are refused.`,
	}
	adminCommand(cmd, 10*time.Second, func(ctx context.Context, t target, _ []string) error {
		s, err := t.Status(ctx, t.addr)
		if err != nil {
			return err
		} else if s.LowestFence == 0 {
			return fmt.Errorf("the cluster has not placed all its shards, so try again when it is ready: %s", s.Problem)
		}
		id := strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace(s.Cluster)
		sql := fmt.Sprintf("select rowlock_move_pin(E'%s', %d);", id, s.LowestFence)
		if t.json {
			return printJSON(cmd, map[string]string{"sql": sql})
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), sql)
		return err
	})
}
