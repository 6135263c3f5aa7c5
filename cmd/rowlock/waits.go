package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/node/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "waits",
		Short: "Show who blocks whom, root first",
		Long: `Show the blocking chains, the worst first. Each begins with its root: the transaction that waits for nobody,
and so the one to look at, or to end with "rowlock kill". Filters choose waiting calls; their chains are
followed to the root wherever they lead.

Then come the calls that wait to be admitted to a table, and the transactions that have lately yielded.

With --past, show the waits of 100 ms or more that have ended, the longest first, and each holder's share
of them. There --txn and --label choose a waiter or a holder. The nodes keep these in memory, and only the latest.`,
		Example: `  rowlock waits --older 1s
  rowlock waits --label payments
  rowlock waits --past 8h --label settlement`,
	}
	q := inspectCommand(cmd, api.Client.Waits, printWaits)
	cmd.Flags().DurationVar(&q.Older, "older", 0, "only calls that have waited at least this long")
	cmd.Flags().DurationVar(&q.Past, "past", 0, "show the long waits that have ended within this time, and not the present ones")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flag("past").Changed && q.Past <= 0 {
			return fmt.Errorf("--past must be above 0, not %v", q.Past)
		}
		return nil
	}
}

func printWaits(w io.Writer, waits api.Waits) {
	if waits.Past != nil {
		printPast(w, *waits.Past)
		return
	}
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
		if l.Yielded > 0 && !l.Repeat {
			fmt.Fprintf(w, "%s... %d yielded\t\t\t\twaiting for it to go, and holding nothing\n", indent(l.Depth+1), l.Yielded)
		}
	}
	closeTo(0)
	fmt.Fprintf(w, "waiting calls: %d", waits.TotalWaiting)
	if waits.MoreChains > 0 {
		fmt.Fprintf(w, "; %d more chains are past the limit", waits.MoreChains)
	}
	fmt.Fprintln(w)
	printOutside(w, waits)
	printYields(w, waits.Yields)
}

func printPast(w io.Writer, past api.Past) {
	if len(past.Waits) > 0 {
		fmt.Fprintln(w, "TXN\tLABEL\tTIME\tENDED\tWHAT")
	}
	for _, wait := range past.Waits {
		outcome := "was not granted"
		if wait.Granted {
			outcome = "was granted"
		} else if wait.Yielded {
			outcome = "had yielded, and waited for"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s %s %s in table %s, on %s\n", wait.Waiter, label(wait.Label), elapsed(wait.WaitedMs),
			wait.Ended.Local().Format(time.DateTime), outcome, wait.Mode, wait.Keys, wait.Table, wait.Node)
		rest := wait.WaitedMs
		for _, share := range wait.Shares {
			what := fmt.Sprintf("held %s", share.Keys)
			if share.Queued {
				what = fmt.Sprintf("was in the way of the queue for %s", share.Keys)
			}
			if share.Gap {
				what += " (coarsened range)"
			}
			fmt.Fprintf(w, "  %s\t%s\t%s\t\t%s\n", share.Holder, label(share.Label), elapsed(share.Ms), what)
			rest -= share.Ms
		}
		if rest > wait.WaitedMs/20 {
			fmt.Fprintf(w, "  the rest\t\t%s\t\tbrief holders, a queue, or a jammed table\n", elapsed(rest))
		}
	}
	fmt.Fprintf(w, "long waits that have ended: %d\n", past.Total)
	if past.Partial {
		fmt.Fprintln(w, "INCOMPLETE: there were more long waits in that time than the nodes keep")
	}
}

func printOutside(w io.Writer, waits api.Waits) {
	if waits.TotalOutside == 0 {
		return
	}
	fmt.Fprintln(w, "\nAWAITING ADMISSION\tLABEL\tNODE\tSTATE")
	for _, c := range waits.Outside {
		fmt.Fprintf(w, "%s\t%s\t%s\twaited %s to be admitted to table %s\n", c.Waiter.ID, label(c.Waiter.Label), c.Node, elapsed(c.WaitedMs), c.Table)
	}
	fmt.Fprintf(w, "calls awaiting admission: %d. They hold up nobody; \"rowlock status\" says whether a table is jammed\n", waits.TotalOutside)
}

func printYields(w io.Writer, yields []api.Yield) {
	if len(yields) > 0 {
		fmt.Fprintln(w, "\nYIELDED\tLABEL\tAGO\tIT WAITED FOR\tIT HELD UP")
	}
	for _, y := range yields {
		obstacle := fmt.Sprintf("%s, at %s in table %s", y.Stuck.Holder, y.Stuck.Keys, y.Stuck.Table)
		if y.Stuck.Holder == "" {
			obstacle = fmt.Sprintf("shard %d, which did not answer", y.Shard)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s %s, at %s in table %s\n", y.Stuck.Waiter, label(y.Stuck.Label), elapsed(y.AgoMs),
			obstacle, y.HeldUp.Waiter, label(y.HeldUp.Label), y.HeldUp.Keys, y.HeldUp.Table)
	}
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
