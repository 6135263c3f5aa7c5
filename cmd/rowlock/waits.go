package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"rowlock/internal/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "waits",
		Short: "Show who blocks whom, root first",
		Long: `Show the blocking chains, the worst first. Each begins with its root: the transaction that waits for nobody,
and so the one to look at, or to end with "rowlock kill". Filters choose waiting calls; their chains are
followed to the root wherever they lead.`,
		Example: `  rowlock waits --older 1s
  rowlock waits --label payments`,
	}
	q := inspectCommand(cmd, api.Client.Waits, printWaits)
	cmd.Flags().DurationVar(&q.Older, "older", 0, "only calls that have waited at least this long")
}

func printWaits(w io.Writer, waits api.Waits) {
	if len(waits.Links) > 0 {
		fmt.Fprintln(w, "TXN\tLABEL\tBLOCKS\tAGE\tSTATE")
	}
	var open []api.ChainEntry // the links above the present one
	closeTo := func(depth int) {
		for ; len(open) > depth; open = open[:len(open)-1] {
			if l := open[len(open)-1]; l.Omitted > 0 {
				fmt.Fprintf(w, "%s... %d more\t\t\t\t\n", indent(l.Depth+1), l.Omitted)
			}
		}
	}
	for _, l := range waits.Links {
		closeTo(l.Depth)
		open = append(open, l)
		fmt.Fprintf(w, "%s%s\t%s\t%d\t%s\t%s\n", indent(l.Depth), l.Txn.ID, label(l.Txn.Label), l.Behind, elapsed(l.Txn.AgeMs), state(l))
	}
	closeTo(0)
	if fmt.Fprintf(w, "waiting calls: %d", waits.TotalWaiting); waits.MoreChains > 0 {
		fmt.Fprintf(w, "; %d more chains are past the limit", waits.MoreChains)
	}
	fmt.Fprintln(w)
}

func indent(depth int) string { return strings.Repeat("  ", min(depth, 12)) }

func state(l api.ChainEntry) string {
	switch {
	case l.Repeat:
		return fmt.Sprintf("waited %s for %s; also listed above", elapsed(l.Wait.WaitedMs), awaited(*l.Wait))
	case l.Wait != nil:
		return fmt.Sprintf("waited %s for %s", elapsed(l.Wait.WaitedMs), awaited(*l.Wait))
	case l.Cycle:
		return "seems to be on a cycle, which will not last"
	}
	root := "ROOT"
	if l.Unsure {
		root = "PERHAPS A ROOT"
	}
	return fmt.Sprintf("%s: idle here for %s, client %s", root, elapsed(l.Txn.IdleMs), clientOf(l.Txn))
}
