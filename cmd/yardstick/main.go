// Command yardstick measures rowlock against a bare echo, Redis, PostgreSQL's advisory and row locks, and an earlier rowlock.
package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"rowlock/lab/bench"
	"rowlock/lab/cores"
	"rowlock/lab/peer"
	"rowlock/lab/yardstick"
)

var self, _ = os.Executable() // if it is unknown, running it fails

var peers = map[string]bench.Starter{"echo": peer.Echo(self, "serve-echo"), "redis": peer.Redis,
	"postgres-advisory": peer.PostgresAdvisory, "postgres-rows": peer.PostgresRows}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	root := compareCommand()
	root.AddCommand(serveEchoCommand(), reportCommand())
	for name, start := range peers {
		cmd := bench.Command(start)
		cmd.Use, cmd.Short = name+" WORKLOAD", "Run one workload of rowlock bench on "+name
		root.AddCommand(cmd)
	}
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "yardstick:", err)
		os.Exit(1)
	}
}

func compareCommand() *cobra.Command {
	var names []string
	for _, s := range yardstick.Suites {
		names = append(names, s.Name)
	}
	var rowlock, baseline string
	var skip []string
	c := yardstick.Comparison{Progress: os.Stderr}
	cmd := &cobra.Command{
		Use:   "yardstick [SUITE...]",
		Short: "Run rowlock and its peers in turn, and compare them with the targets",
		Long: "Run rowlock and its peers in turn, and compare them with the targets. It fails on a wrong answer, not on a missed target.\n" +
			"Suites run by default: " + strings.Join(names[:yardstick.Standard], " ") + "\nOthers: " + strings.Join(names[yardstick.Standard:], " "),
		ValidArgs: names, Args: cobra.OnlyValidArgs, SilenceErrors: true, SilenceUsage: true,
		RunE: func(cmd *cobra.Command, chosen []string) error {
			if len(chosen) == 0 {
				chosen = names[:yardstick.Standard]
			}
			if rowlock == "" {
				rowlock = filepath.Join(os.TempDir(), fmt.Sprint("rowlock-yardstick-", os.Getpid()))
				defer os.Remove(rowlock)
				if out, err := exec.CommandContext(cmd.Context(), "go", "build", "-o", rowlock, "rowlock/cmd/rowlock").CombinedOutput(); err != nil {
					return fmt.Errorf("building rowlock (or give --rowlock): %w: %s", err, out)
				}
			}
			c.Commands = commands(rowlock, baseline, skip)
			return compare(cmd.Context(), &c, chosen)
		},
	}
	servers, generator := splitCores(cores.Allowed())
	f := cmd.Flags()
	f.StringVar(&rowlock, "rowlock", "", "the `binary` to measure (default: build it from this source tree)")
	f.StringVar(&baseline, "baseline", "", "an earlier rowlock `binary` to run beside it")
	f.StringSliceVar(&skip, "skip", nil, "`systems` to leave out, such as postgres-advisory")
	f.IntVar(&c.Rounds, "rounds", 3, "runs of each system")
	f.DurationVar(&c.Duration, "duration", 10*time.Second, "length of each run")
	f.StringVar(&c.ServerCores, "server-cores", servers, "as for rowlock bench")
	f.StringVar(&c.GeneratorCores, "generator-cores", generator, "as for rowlock bench")
	f.BoolVar(&c.KeepAwake, "keep-awake", servers != "", "as for rowlock bench")
	f.StringArrayVar(&c.Extra, "with", nil, "one more `flag` for every run, such as --with=--nodes=1")
	f.StringVar(&c.Dir, "out", "yardstick-results", "`folder` for each run's raw result and each suite's figures")
	return cmd
}

func commands(rowlock, baseline string, skip []string) map[string][]string {
	all := map[string][]string{"rowlock": {rowlock, "bench"}}
	if baseline != "" {
		all["baseline"] = []string{baseline, "bench"}
	}
	for name := range peers {
		all[name] = []string{self, name}
	}
	for _, name := range skip {
		delete(all, name)
	}
	return all
}

func compare(ctx context.Context, c *yardstick.Comparison, chosen []string) (failures error) {
	if c.Rounds < 1 {
		return errors.New("--rounds must be positive")
	}
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return err
	}
	for _, s := range yardstick.Suites {
		if slices.Contains(chosen, s.Name) && ctx.Err() == nil {
			rounds, err := c.Run(ctx, s)
			fmt.Printf("\n== %s: %d rounds of %v, servers on cores %s, generator on %s, kept awake: %v\n",
				s.Name, c.Rounds, c.Duration, c.ServerCores, c.GeneratorCores, c.KeepAwake)
			s.Report(os.Stdout, rounds)
			var saved bytes.Buffer
			failures = errors.Join(failures, err, s.Save(&saved, rounds), os.WriteFile(filepath.Join(c.Dir, s.Name+".csv"), saved.Bytes(), 0o644))
		}
	}
	return failures
}

func reportCommand() *cobra.Command {
	return &cobra.Command{
		Use: "report FOLDER", Short: "Compare saved figures, such as docs/figures, with the targets", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			for _, s := range yardstick.Suites {
				saved, err := os.ReadFile(filepath.Join(args[0], s.Name+".csv"))
				if errors.Is(err, os.ErrNotExist) {
					continue
				}
				rounds, errLoad := yardstick.Load(bytes.NewReader(saved))
				if err = cmp.Or(err, errLoad); err != nil {
					return fmt.Errorf("%s: %w", s.Name, err)
				}
				fmt.Printf("\n== %s: %d rounds\n", s.Name, len(rounds))
				s.Report(os.Stdout, rounds)
			}
			return nil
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
