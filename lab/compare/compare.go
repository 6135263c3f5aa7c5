// Package compare runs rowlock, its earlier versions and its peers in turn, on the same cores and the same work, and
// compares them with the targets.
//
// Each run has fresh processes. Machines drift, so the systems take turns within a round, share the round's seed, and are
// compared only within it.
package compare

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"rowlock/lab/bench"
	"rowlock/lab/cores"
)

// A Comparison is one sitting.
type Comparison struct {
	Commands map[string][]string // for each system, the command that takes bench's arguments; the others are left out
	Rounds   int
	Cores    cores.Set
	Extra    []string // more arguments for every bench command
	Progress io.Writer
}

// Run runs a suite. It carries on after a run that fails or gives a wrong
// answer, and returns those errors. A missed target is no error.
func (c *Comparison) Run(ctx context.Context, s Suite) (rounds Rounds, failures error) {
	for range c.Rounds {
		round, seed := figures{}, fmt.Sprint("--seed=", 1+uint64(rand.Uint32()))
		for _, t := range s.trials {
			for _, system := range c.systems(t) {
				name, begun := t.name+"/"+system, time.Now()
				got, err := c.plan(t, system, seed, round).measure(ctx)
				if ctx.Err() != nil {
					return rounds, ctx.Err()
				} else if err != nil {
					failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
				}
				for figure, value := range got {
					round[name+"/"+figure] = value
				}
				line := fmt.Sprintf("%s %.0fs", name, time.Since(begun).Seconds())
				for _, figure := range t.saved() {
					line += fmt.Sprintf(" %s=%s", figure, number(got.get(figure)))
				}
				fmt.Fprintln(c.Progress, line)
			}
		}
		rounds = append(rounds, round)
	}
	return rounds, failures
}

func (c *Comparison) systems(t trial) []string {
	return slices.DeleteFunc(strings.Fields(t.systems), func(system string) bool { return c.Commands[system] == nil })
}

// A run is one trial on one system.
type run struct {
	trial
	command, argv       []string // the system's, and the whole command line
	servers, generators cores.Set
}

func (c *Comparison) plan(t trial, system, seed string, round figures) run {
	r := run{trial: t, command: c.Commands[system]}
	r.servers, r.generators = t.cores.of(c.Cores)
	r.argv = slices.Concat(r.command, strings.Fields(t.args), []string{seed})
	if callers, ok := t.callers[system]; ok {
		r.argv = append(r.argv, fmt.Sprint("--callers=", callers))
	}
	if t.peak != "" {
		r.argv = append(r.argv, fmt.Sprintf("--peak=%.0f", round[t.peak+"/"+system+"/txn_per_s"]))
	}
	r.argv = append(r.argv, c.Extra...) // the last of a flag counts
	return r
}

// A pinning gives the servers the first cores, and the generators the last. With none, both share all.
type pinning struct {
	servers, generators int
	oneEach             bool // each server gets one of those cores
}

// of gives the servers at most half of a small machine.
func (p pinning) of(all cores.Set) (servers, generators cores.Set) {
	n := min(p.servers, len(all)/2)
	return all[:n], all[max(n, len(all)-p.generators):]
}

// measure returns the run's figures, which it has even after a wrong answer.
func (r run) measure(ctx context.Context) (figures, error) {
	switch {
	case r.idle > 0:
		return r.onCluster(ctx, r.holdIdly)
	case r.processes > 0:
		return r.onCluster(ctx, r.generateApart)
	}
	servers := r.servers.String()
	if r.cores.oneEach {
		servers = strings.ReplaceAll(servers, ",", "/")
	}
	return r.figuresOf(ctx, append(r.argv, "--server-cores="+servers, "--generator-cores="+r.generators.String()))
}

func (r run) figuresOf(ctx context.Context, argv []string) (figures, error) {
	raw, err := output(ctx, append(argv, "--json"))
	var result rawResult
	if len(raw) > 0 {
		err = errors.Join(err, json.Unmarshal(raw, &result))
	}
	result.addSeconds(r.seconds)
	return result.Figures, err
}

// output runs a command. Its error is what the command complained of.
func output(ctx context.Context, argv []string) ([]byte, error) {
	var complaint strings.Builder
	cmd := interruptible(ctx, argv...)
	cmd.Stderr = &complaint
	raw, err := cmd.Output()
	if err != nil {
		err = errors.New(cmp.Or(strings.TrimSpace(complaint.String()), err.Error()))
	}
	return raw, err
}

// interruptible lets a command stop its own servers when ctx ends.
func interruptible(ctx context.Context, argv ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	return cmd
}

// A rawResult is the part of a bench.Result that every version has.
type rawResult struct {
	Figures            figures
	Seconds, Elsewhere []bench.Histogram
}

// addSeconds makes figures of the p99 in each of the first so many seconds.
func (r *rawResult) addSeconds(seconds int) {
	for i, all := range r.Seconds[:min(seconds, len(r.Seconds))] {
		var elsewhere bench.Histogram
		perSecond := (len(r.Elsewhere) + len(r.Seconds) - 1) / len(r.Seconds)
		for _, h := range r.Elsewhere[min(i*perSecond, len(r.Elsewhere)):min((i+1)*perSecond, len(r.Elsewhere))] {
			elsewhere.Merge(h)
		}
		names := figuresOfSecond(i)
		r.Figures[names[0]], r.Figures[names[1]] = bench.Number(all.Micros(0.99)), bench.Number(elsewhere.Micros(0.99))
	}
}

func figuresOfSecond(i int) []string {
	return []string{fmt.Sprint("p99_us_", i), fmt.Sprint("elsewhere_p99_us_", i)}
}
