package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"rowlock/internal/clock"
	"rowlock/lab/check"
	"rowlock/lab/history"
)

var errBroken = errors.New("a promise was broken")

func init() {
	var asJSON, events, list, follow bool
	var stalls, from, to time.Duration
	cmd := &cobra.Command{
		Use:   "check PATH...",
		Short: "Judge a recorded history against each promise",
		Long: "Reads the history files of one run, given by name or by folder, and prints a verdict on each promise\n" +
			"with how much evidence it rests on. Give it every client's file: a wait for a client that was left out\n" +
			"looks like a wait for nobody. Exits 0 only if no promise was broken.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			// The heap of a calm history is small and turns over fast. These pages are never touched, and make collections rare.
			ballast := make([]byte, 128<<20)
			defer runtime.KeepAlive(ballast)
			config, window := check.Config{Stalls: stalls, From: clock.Time(from)}, history.Window{From: clock.Time(from), To: clock.Time(to)}
			if !events && from != 0 {
				window.From = window.From.Add(-check.RunUp)
			}
			config.List = lister(cmd, list)
			merge, err := openHistory(cmd, follow, window, paths)
			if err != nil {
				return err
			}
			if events {
				return printEvents(cmd.OutOrStdout(), merge)
			}
			report, err := check.Run(cmd.Context(), merge, config)
			if err != nil {
				return err
			}
			return printVerdict(cmd, asJSON, report)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().DurationVar(&stalls, "stalls", 0, "how much longer than 2 s a deadlock may stand because of faults that the history does not record")
	cmd.Flags().BoolVar(&events, "events", false, "print every event instead, to look into a violation")
	cmd.Flags().BoolVar(&follow, "follow", false, "keep reading as this machine writes the files, until standard input ends")
	cmd.Flags().BoolVar(&list, "list", false, "also print to standard error a line on every violation, and on how each cycle of over 2 s ended")
	cmd.Flags().DurationVar(&from, "from", 0, "look only from this time on, as events show it. No verdict: a wait for a transaction begun 20 s earlier looks wrong")
	cmd.Flags().DurationVar(&to, "to", 0, "look only until this time")
	cmd.MarkFlagsMutuallyExclusive("follow", "from")
	cmd.MarkFlagsMutuallyExclusive("follow", "to")
	root.AddCommand(cmd)
}

// lister returns a checker's List.
func lister(cmd *cobra.Command, wanted bool) func(string) {
	if !wanted {
		return nil
	}
	return func(line string) { fmt.Fprintln(cmd.ErrOrStderr(), line) }
}

func openHistory(cmd *cobra.Command, follow bool, window history.Window, paths []string) (*history.Merge, error) {
	if !follow {
		return history.OpenWindow(window, paths...)
	}
	running, stop := context.WithCancel(cmd.Context())
	go func() {
		defer stop()
		_, _ = io.Copy(io.Discard, cmd.InOrStdin())
	}()
	return history.Follow(running, paths...)
}

func printEvents(to io.Writer, merge *history.Merge) error {
	defer merge.Close()
	out := bufio.NewWriter(to)
	for {
		e, err := merge.Next()
		if e == nil {
			return errors.Join(err, out.Flush())
		}
		if _, err := fmt.Fprintln(out, e); err != nil {
			return err
		}
	}
}

type verdict interface{ Held() bool }

func printVerdict(cmd *cobra.Command, asJSON bool, v verdict) (err error) {
	if asJSON {
		enc := json.NewEncoder(cmd.OutOrStdout())
		enc.SetIndent("", "  ")
		err = enc.Encode(v)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), v)
	}
	if err == nil && !v.Held() {
		return errBroken
	}
	return err
}
