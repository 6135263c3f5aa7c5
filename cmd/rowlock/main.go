// Command rowlock runs lock nodes, and the tools that operate and measure them. The tools that test them are in rowlock-lab.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"rowlock/internal/flagvalue"
	"rowlock/internal/node"
)

// Each command lives in a file of its own, whose init adds it to root.
var root = &cobra.Command{
	Use:                "rowlock",
	Short:              "A distributed row lock manager that keeps huge transactions small",
	Version:            node.Version(),
	SilenceErrors:      true,
	SilenceUsage:       true,
	DisableSuggestions: true,
}

// groups are the headings of the help, each with its commands.
var groups = []struct{ title, commands string }{
	{"Try it on this machine:", "demo up shell bench"},
	{"Run a cluster:", "node init coordinators certs table lease drain"},
	{"See what it is doing:", "status owner locks waits deadlocks top prepared"},
	{"Repair it:", "kill close reopen move-coordinator recover backup restore pin"},
}

func groupCommands() {
	for _, g := range groups {
		root.AddGroup(&cobra.Group{ID: g.title, Title: g.title})
		for _, cmd := range root.Commands() {
			if slices.Contains(strings.Fields(g.commands), cmd.Name()) {
				cmd.GroupID = g.title
			}
		}
	}
}

func main() {
	groupCommands()
	flagvalue.IgnorePadding(root)
	// The first signal ends the command's context; a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "rowlock:", strings.ReplaceAll(strings.TrimSpace(err.Error()), "\n", "; "))
		os.Exit(1)
	}
}
