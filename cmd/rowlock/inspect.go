package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/node/api"
)

// inspectCommand adds a command that asks about the whole cluster, and returns the query that its flags fill in.
func inspectCommand[T interface{ LeftOut() api.Coverage }](cmd *cobra.Command,
	ask func(api.Client, context.Context, string, api.Query) (T, error), show func(io.Writer, T)) *api.Query {
	var q api.Query
	f := cmd.Flags()
	f.StringVar(&q.Table, "table", "", "only this `table`: 7, or s7 for a sharded one")
	f.StringVar(&q.Key, "key", "", "only this `key`, or ranges around it: a number, or text")
	f.StringSliceVar(&q.Txns, "txn", nil, "only the transactions with these `ids`")
	f.StringVar(&q.Label, "label", "", "only transactions with this `text` in their label")
	f.IntVar(&q.Limit, "limit", api.DefaultLimit, fmt.Sprintf("the most rows of each list, up to %d", api.MaxLimit))
	adminCommand(cmd, 30*time.Second, func(ctx context.Context, t target, _ []string) error {
		if err := positive(cmd, "limit"); err != nil {
			return err
		}
		answer, err := ask(t.Client, ctx, t.addr, q)
		if err != nil {
			return err
		} else if t.json {
			return printJSON(cmd, answer)
		}
		w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		show(w, answer)
		printLeftOut(w, answer.LeftOut())
		return w.Flush()
	})
	return &q
}

func printLeftOut(w io.Writer, c api.Coverage) {
	if len(c.Unanswered) > 0 {
		fmt.Fprintf(w, "INCOMPLETE: no answer from %s\n", strings.Join(c.Unanswered, ", "))
	}
	if len(c.Unfinished) > 0 {
		fmt.Fprintf(w, "INCOMPLETE: too busy to look at everything: %s\n", strings.Join(c.Unfinished, ", "))
	}
	if len(c.Moved) > 0 {
		fmt.Fprintf(w, "INCOMPLETE: shards were moving at %s\n", strings.Join(c.Moved, ", "))
	}
}

// label quotes what a client wrote unless it is plain, so that it cannot drive the terminal or forge a row.
func label(text string) string {
	switch quoted := strconv.Quote(text); {
	case text == "":
		return "-"
	case len(quoted) != len(text)+2 || strings.Contains(text, " "):
		return quoted
	}
	return text
}

// elapsed shows about three digits.
func elapsed(ms float64) string {
	d := time.Duration(ms * float64(time.Millisecond))
	unit := time.Microsecond
	for unit < time.Second && d >= 1000*unit {
		unit *= 10
	}
	return d.Round(unit).String()
}

func clientOf(t api.Txn) string {
	if t.Client == "" {
		return "disconnected"
	}
	return t.Client
}

// awaited says what a call waits for.
func awaited(w api.Wait) string {
	text := fmt.Sprintf("%s %s in table %s", w.Mode, w.Keys, w.Table)
	switch {
	case w.Gap:
		text += " (coarsened range)"
	case w.Queued:
		text += " (queued)"
	case w.Outside:
		text += " (awaiting admission)"
	}
	return text
}
