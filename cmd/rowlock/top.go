package main

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rowlock/internal/node/api"
)

func init() {
	cmd := &cobra.Command{Use: "top", Short: "Show the most contended keys and the largest transactions"}
	inspectCommand(cmd, api.Client.Top, printTop)
}

func printTop(w io.Writer, top api.Top) {
	fmt.Fprintln(w, "TABLE\tKEY OR RANGE\tWAITING\tWAITS IN 10s\tNODE")
	for _, k := range top.Keys {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\n", k.Table, k.Keys, k.Waiting, k.Recent, k.Node)
	}
	fmt.Fprintln(w, "\nTXN\tLABEL\tKEYS LOCKED\tRETAINED\tMEMORY\tAGE\tTABLE\tCLIENT")
	for _, t := range top.Txns {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", t.Txn.ID, label(t.Txn.Label), humanize.Comma(t.Locked), humanize.Comma(int64(t.Entries)),
			humanize.IBytes(uint64(t.Bytes)), elapsed(t.Txn.AgeMs), t.Table, clientOf(t.Txn))
	}
}
