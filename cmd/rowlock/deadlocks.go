package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/node/api"
)

func init() {
	cmd := &cobra.Command{Use: "deadlocks", Short: "Show the latest deadlocks, each with its cycle and its victim"}
	inspectCommand(cmd, api.Client.Deadlocks, printDeadlocks)
}

func printDeadlocks(w io.Writer, list api.Deadlocks) {
	const shown = 10
	if len(list.Deadlocks) == 0 {
		fmt.Fprintln(w, "no deadlocks")
	}
	for _, d := range list.Deadlocks {
		fmt.Fprintf(w, "%s (%s ago): a cycle of %d, broken on %s\n", d.At.Local().Format(time.DateTime), elapsed(d.AgoMs), d.Length, d.Node)
		role := "victim"
		steps := d.Cycle[:min(len(d.Cycle), shown)]
		for _, s := range steps {
			fmt.Fprintf(w, "  %s\t%s\t%s\twaited for %s %s in table %s\theld by %s\n", role, s.Waiter, label(s.Label), s.Mode, s.Keys, s.Table, s.Holder)
			role = ""
		}
		if more := d.Length - len(steps); more > 0 {
			fmt.Fprintf(w, "  ... %d more\n", more)
		}
	}
}
