package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "locks",
		Short: "Show who holds what, oldest first, and who waits for it",
		Example: `  rowlock locks --table 7 --key 42
  rowlock locks --older 1m`,
	}
	q := inspectCommand(cmd, api.Client.Locks, printLocks)
	cmd.Flags().DurationVar(&q.Older, "older", 0, "only holders and waiting calls of at least this age")
	cmd.Flags().BoolVar(&q.Largest, "largest", false, "list the largest first")
}

func printLocks(w io.Writer, l api.Locks) {
	if len(l.Held) > 0 {
		fmt.Fprintln(w, "TXN\tLABEL\tAGE\tIDLE HERE\tNODE\tTABLE\tHOLDS")
	}
	for _, h := range l.Held {
		if h.Shards > 1 {
			h.Node = fmt.Sprint(h.Shards, " shards")
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", h.Txn.ID, label(h.Txn.Label), elapsed(h.Txn.AgeMs), elapsed(h.Txn.IdleMs), h.Node, h.Table, holds(h))
	}
	fmt.Fprintf(w, "%d of %d holdings\n", len(l.Held), l.TotalHeld)
	for _, h := range l.Held {
		if c := h.Coarsening; c != nil {
			fmt.Fprintf(w, "%s was coarsened in table %s %s ago, because %s; calls that wait for it: %d\n", h.Txn.ID, h.Table, elapsed(c.AgoMs), c.Because, c.Waiting)
		}
	}
	if len(l.Waiting) == 0 {
		return
	}
	fmt.Fprintln(w, "\nWAITING TXN\tLABEL\tWAITED\tBLOCKER\tWAITS FOR")
	for _, c := range l.Waiting {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", c.Waiter.ID, label(c.Waiter.Label), elapsed(c.WaitedMs), cmp.Or(c.Blocker.ID, "-"), awaited(c))
	}
	fmt.Fprintf(w, "%d of %d waiting calls\n", len(l.Waiting), l.TotalWaiting)
}

func holds(h api.Holding) string {
	const shown = 4
	var parts []string
	for _, r := range h.Ranges[:min(len(h.Ranges), shown)] {
		kind := r.Mode
		if r.Coarsened {
			kind = strings.TrimSuffix("coarsened "+r.Mode, " exclusive")
		}
		parts = append(parts, fmt.Sprintf("%s %s", kind, r.Range))
	}
	exact, mode := exactKeys(h)
	if more := (h.Entries-exact)/2 - len(parts); more > 0 {
		parts = append(parts, fmt.Sprintf("%d more ranges", more))
	}
	if exact > 0 {
		for _, k := range h.Sample[:min(len(h.Sample), shown)] {
			mode += " " + k.Text
		}
		if exact > shown {
			mode += fmt.Sprintf(" and %s more", humanize.Comma(int64(exact-shown)))
		}
		parts = append(parts, mode)
	}
	return strings.Join(parts, "; ")
}

// exactKeys counts them, and names their mode or, if they have several, how many are in each.
func exactKeys(h api.Holding) (total int, modes string) {
	var counts []string
	for i, n := range [keyspace.NumModes]int{h.KeyShare, h.Shared, h.Increment, h.NoKeyUpdate, h.Exclusive} {
		if n > 0 {
			total, modes, counts = total+n, keyspace.Modes[i].String(), append(counts, fmt.Sprint(n, " ", keyspace.Modes[i]))
		}
	}
	if len(counts) > 1 {
		modes = strings.Join(counts, ", ") + ":"
	}
	return total, modes
}
