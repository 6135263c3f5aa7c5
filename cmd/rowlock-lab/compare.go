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
	cmd.AddCommand(serveEchoCommand(), reportCommand(), besideEchoCommand())
	for name, start := range peers {
		one := bench.Command(start)
		one.Use, one.Short = name+" WORKLOAD", "Run one workload of rowlock bench on "+name
		cmd.AddCommand(one)
	}
	root.AddCommand(cmd)
}

// besideEchoCommand is rowlock bench with an echo for --floors, which the operator's binary does not have.
func besideEchoCommand() *cobra.Command {
	var cmd *cobra.Command
	cmd = bench.Command(func(ctx context.Context, c bench.Config) (sys *bench.System, err error) {
		binary, remove := "", func() {}
		if len(c.Addr) == 0 {
			if binary, remove, err = findRowlock(cmd); err != nil {
				return nil, err
			}
		}
		if sys, err = bench.Rowlock(binary)(ctx, c); err != nil {
			remove()
			return nil, err
		}
		stop := sys.Stop
		sys.Echo, sys.Stop = peers["echo"], func() {
			stop()
			remove()
		}
		return sys, nil
	})
	cmd.Use, cmd.Short = "rowlock WORKLOAD", "Run one workload of rowlock bench, and for --floors repeat it on echoes that it starts"
	rowlockFlag(cmd)
	cmd.PersistentFlags().AddFlag(cmd.Flag("rowlock"))
	return cmd
}

func compareCommand() *cobra.Command {
	var names []string
	for _, s := range compare.Suites {
		names = append(names, s.Name)
	}
	var baseline, previous, dir string
	var skip []string
	c := compare.Comparison{Cores: cores.Allowed(), Progress: os.Stderr}
	cmd := &cobra.Command{
		Use:   "compare [SUITE...]",
		Short: "Run rowlock and its peers in turn, and compare them with the targets",
		Long: "Run rowlock and its peers in turn, and compare them with the targets. It fails on a wrong answer, not on a missed target.\n" +
			"The suites are laid out for 32 cores. They use those that this process may, so taskset can confine them.\n" +
			"Suites run by default: " + strings.Join(names[:len(compare.Standard)], " ") + "\nOthers: " + strings.Join(names[len(compare.Standard):], " "),
		ValidArgs: names, Args: cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, chosen []string) error {
			if len(chosen) == 0 {
				chosen = names[:len(compare.Standard)]
			}
			rowlock, remove, err := findRowlock(cmd)
			if err != nil {
				return err
			}
			defer remove()
			c.Commands = commands(map[string]string{"rowlock": rowlock, "baseline": baseline, "previous": previous}, skip)
			return runSuites(cmd.Context(), &c, chosen, dir)
		},
	}
	f := cmd.Flags()
	rowlockFlag(cmd)
	f.StringVar(&baseline, "baseline", "", "the `binary` of e2effa3, to run beside it")
	f.StringVar(&previous, "previous", "", "the `binary` of ae9974d2, or of any other earlier version, to run beside it")
	f.StringSliceVar(&skip, "skip", nil, "`systems` to leave out, such as postgres-advisory")
	f.IntVar(&c.Rounds, "rounds", 3, "runs of each system")
	f.StringArrayVar(&c.Extra, "with", nil, "one more `flag` for every run, such as --with=--nodes=1")
	f.StringVar(&dir, "out", "compare-results", "`folder` for each run's figures, the tables and the plots")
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

func runSuites(ctx context.Context, c *compare.Comparison, chosen []string, dir string) (failures error) {
	if c.Rounds < 1 {
		return errors.New("--rounds must be positive")
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, s := range compare.Suites {
		if slices.Contains(chosen, s.Name) && ctx.Err() == nil {
			rounds, err := c.Run(ctx, s)
			fmt.Printf("\n== %s: %d rounds\n", s.Name, c.Rounds)
			s.Report(os.Stdout, rounds)
			var saved bytes.Buffer
			failures = errors.Join(failures, err, s.Save(&saved, rounds), os.WriteFile(filepath.Join(dir, s.Name+".csv"), saved.Bytes(), 0o644))
		}
	}
	_, err := compare.Redraw(dir)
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
