// Command rowlock runs lock nodes, and the tools that operate, measure and test them.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// Each command lives in a file of its own, whose init adds it to root.
var root = &cobra.Command{
	Use:                "rowlock",
	Short:              "A distributed row lock manager that keeps huge transactions small",
	Version:            version(),
	SilenceErrors:      true,
	SilenceUsage:       true,
	DisableSuggestions: true,
}

func main() {
	// The first signal ends the command's context; a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "rowlock:", strings.ReplaceAll(strings.TrimSpace(err.Error()), "\n", "; "))
		os.Exit(1)
	}
}
