package main

import (
	"encoding/json"

	"github.com/spf13/cobra"
)

// printJSON writes v as the output of a command run with --json.
func printJSON(cmd *cobra.Command, v any) error {
	enc := json.NewEncoder(cmd.OutOrStdout())
	enc.SetIndent("", "  ")
	return enc.Encode(v)
}
