package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowlock/lab/bench"
	"rowlock/lab/compare"
	"rowlock/lab/cores"
	"rowlock/lab/peer"
)

var peers = map[string]bench.Starter{"echo": peer.Echo(self, "compare", "serve-echo"), "redis": peer.Redis,
	"postgres-advisory": peer.PostgresAdvisory, "postgres-rows": peer.PostgresRows}

func init() {
	cmd := compareCommand()
	cmd.AddCommand(serveEchoCommand(), reportCommand())
	for name, start := range peers {
		one := bench.Command(start)
		one.Use, one.Short = name+" WORKLOAD", "Run one workload of rowlock bench on "+name
		cmd.AddCommand(one)
	}
	root.AddCommand(cmd)
}

func compareCommand() *cobra.Command {
	var names []string
	for _, s := range compare.Suites {
		names = append(names, s.Name)
	}
	var baseline, first string
	var skip []string
	c := compare.Comparison{Progress: os.Stderr}
	cmd := &cobra.Command{
		Use:   "compare [SUITE...]",
		Short: "Run rowlock and its peers in turn, and compare them with the targets",
		Long: "Run rowlock and its peers in turn, and compare them with the targets. It fails on a wrong answer, not on a missed target.\n" +
			"Suites run by default: " + strings.Join(names[:compare.Standard], " ") + "\nOthers: " + strings.Join(names[compare.Standard:], " "),
		ValidArgs: names, Args: cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, chosen []string) error {
			if len(chosen) == 0 {
				chosen = names[:compare.Standard]
			}
			rowlock, remove, err := findRowlock(cmd)
			if err != nil {
				return err
			}
			defer remove()
			c.Commands = commands(map[string]string{"rowlock": rowlock, "baseline": baseline, "first": first}, skip)
			return runSuites(cmd.Context(), &c, chosen)
		},
	}
	servers, generator := splitCores(cores.Allowed())
	f := cmd.Flags()
	rowlockFlag(cmd)
	f.StringVar(&baseline, "baseline", "", "the baseline's `binary`, to run beside it")
	f.StringVar(&first, "first", "", "the first version's `binary`, or any other earlier one, to run beside it")
	f.StringSliceVar(&skip, "skip", nil, "`systems` to leave out, such as postgres-advisory")
	f.IntVar(&c.Rounds, "rounds", 3, "runs of each system")
	f.DurationVar(&c.Duration, "duration", 3*time.Second, "length of each run that has none of its own")
	f.StringVar(&c.ServerCores, "server-cores", servers, "as for rowlock bench")
	f.StringVar(&c.GeneratorCores, "generator-cores", generator, "as for rowlock bench")
	f.BoolVar(&c.KeepAwake, "keep-awake", servers != "", "as for rowlock bench")
	f.StringArrayVar(&c.Extra, "with", nil, "one more `flag` for every run, such as --with=--nodes=1")
	f.StringVar(&c.Dir, "out", "compare-results", "`folder` for each run's raw result, each suite's figures, the tables and the plots")
	return cmd
}

func commands(binaries map[string]string, skip []string) map[string][]string {
	all := map[string][]string{}
	for name, binary := range binaries {
		if binary != "" {
			all[name] = []string{binary, "bench"}
		}
	}
	for name := range peers {
		all[name] = []string{self, "compare", name}
	}
	for _, name := range skip {
		delete(all, name)
	}
	return all
}

func runSuites(ctx context.Context, c *compare.Comparison, chosen []string) (failures error) {
	if c.Rounds < 1 {
		return errors.New("--rounds must be positive")
	}
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return err
	}
	for _, s := range compare.Suites {
		if slices.Contains(chosen, s.Name) && ctx.Err() == nil {
			rounds, err := c.Run(ctx, s)
			fmt.Printf("\n== %s: %d rounds, servers on cores %s, generator on %s, kept awake: %v\n",
				s.Name, c.Rounds, c.ServerCores, c.GeneratorCores, c.KeepAwake)
			s.Report(os.Stdout, rounds)
			var saved bytes.Buffer
			failures = errors.Join(failures, err, s.Save(&saved, rounds), os.WriteFile(filepath.Join(c.Dir, s.Name+".csv"), saved.Bytes(), 0o644))
		}
	}
	_, err := compare.Redraw(c.Dir)
	return errors.Join(failures, err)
}

func reportCommand() *cobra.Command {
	return &cobra.Command{
		Use: "report FOLDER", Short: "Redraw the tables and plots of saved figures, such as docs/figures", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			tables, err := compare.Redraw(args[0])
			fmt.Printf("%s", tables)
			return err
		},
	}
}

// splitCores gives the servers four cores, or half of a small machine, and the generator up to sixteen of the rest.
func splitCores(all cores.Set) (servers, generator string) {
	if len(all) < 2 {
		return "", ""
	}
	n := min(4, len(all)/2)
	return all[:n].String(), all[n:min(n+16, len(all))].String()
}
