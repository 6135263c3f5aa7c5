// Package compare runs rowlock and its peers in turn, on the same cores and the same work, and
// compares them with the targets.
//
// Each run is a fresh process of a bench command, which starts its own servers. Machines drift, so
// the systems take turns within a round, share the round's seed, and are compared only within it.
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
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rowlock/lab/bench"
	"rowlock/lab/cores"
)

// A Comparison is one sitting.
type Comparison struct {
	Commands       map[string][]string // for each system, the command that takes bench's arguments; the others are left out
	Rounds         int
	Duration       time.Duration
	ServerCores    string
	GeneratorCores string
	KeepAwake      bool
	Extra          []string // more arguments for every run
	Dir            string   // gets each run's raw result
	Progress       io.Writer

	callers map[string]int // by "trial/system"
}

// Run runs a suite. It carries on after a run that fails or gives a wrong
// answer, and returns those errors. A missed target is no error.
func (c *Comparison) Run(ctx context.Context, s Suite) (rounds Rounds, failures error) {
	c.callers = map[string]int{}
	for i := range c.Rounds {
		round, seed := figures{}, fmt.Sprint("--seed=", 1+uint64(rand.Uint32()))
		for _, t := range s.trials {
			for _, system := range c.systems(t) {
				name := t.name + "/" + system
				args := append(c.loadArgs(ctx, t, system, round), seed)
				got, err := c.bench(ctx, t, system, fmt.Sprint("round", i+1), args...)
				if ctx.Err() != nil {
					return rounds, ctx.Err()
				} else if err != nil {
					failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
				}
				for figure, value := range got {
					round[name+"/"+figure] = value
				}
				if len(t.callers) > 0 {
					round[name+"/callers"] = bench.Number(c.callers[name])
				}
			}
		}
		rounds = append(rounds, round)
	}
	return rounds, failures
}

func (c *Comparison) systems(t trial) []string {
	return slices.DeleteFunc(strings.Fields(t.systems), func(system string) bool { return c.Commands[system] == nil })
}

// loadArgs returns the flags that set a trial's load, where that depends on a measurement.
func (c *Comparison) loadArgs(ctx context.Context, t trial, system string, round figures) []string {
	if t.load > 0 {
		rate := 1.0
		for name := range strings.FieldsSeq(t.loadOf) {
			rate = max(rate, t.load*float64(round[name+"/txn_per_s"]))
		}
		// A peer lets in as many transactions at once as suited it in the closed loop.
		return []string{fmt.Sprintf("--rate=%.0f", rate), fmt.Sprint("--callers=", c.callers[strings.Fields(t.args)[0]+"/"+system])}
	}
	if len(t.callers) == 0 {
		return nil
	}
	name := t.name + "/" + system
	if c.callers[name] == 0 {
		c.callers[name] = c.bestCallers(ctx, t, system)
	}
	return []string{fmt.Sprint("--callers=", c.callers[name])}
}

// bestCallers tries more and more callers, briefly, until the rate has clearly fallen.
func (c *Comparison) bestCallers(ctx context.Context, t trial, system string) int {
	best, bestRate := t.callers[0], bench.Number(0)
	for _, n := range t.callers {
		got, _ := c.bench(ctx, t, system, fmt.Sprint("callers", n), fmt.Sprint("--callers=", n), "--warmup=1s", fmt.Sprint("--duration=", min(c.Duration, 2*time.Second)))
		if rate := got["txn_per_s"]; rate > bestRate {
			best, bestRate = n, rate
		} else if rate < 0.9*bestRate {
			break
		}
	}
	return best
}

// bench runs one command and returns its figures, which it has even after a wrong answer.
func (c *Comparison) bench(ctx context.Context, t trial, system, label string, more ...string) (figures, error) {
	servers, path := c.ServerCores, filepath.Join(c.Dir, fmt.Sprintf("%s.%s.%s.json", t.name, system, label))
	if sets, _ := cores.Parse(servers); t.oneCore && len(sets) > 0 {
		servers = fmt.Sprint(sets[0][0])
	} else if t.coreEach {
		servers = strings.ReplaceAll(cores.Union(sets).String(), ",", "/")
	}
	// The last of a flag counts, so a trial can have a duration of its own.
	args := strings.Fields(t.args)
	argv := slices.Concat(c.Commands[system], args[:1], []string{"--json", "--server-cores=" + servers, "--generator-cores=" + c.GeneratorCores,
		fmt.Sprint("--keep-awake=", c.KeepAwake), fmt.Sprint("--duration=", c.Duration)}, args[1:], c.Extra, more)
	var complaint strings.Builder
	cmd, begun := exec.CommandContext(ctx, argv[0], argv[1:]...), time.Now()
	cmd.Stderr, cmd.Cancel = &complaint, func() error { return cmd.Process.Signal(os.Interrupt) }
	raw, err := cmd.Output()
	if err != nil {
		err = errors.New(cmp.Or(strings.TrimSpace(complaint.String()), err.Error()))
	}
	var result rawResult
	if len(raw) > 0 {
		err = errors.Join(err, json.Unmarshal(raw, &result), os.WriteFile(path, raw, 0o644))
	}
	result.addSeconds(t.seconds)
	outcome := fmt.Sprint(err)
	if first := strings.Fields(t.shown)[0]; err == nil {
		outcome = fmt.Sprint(first, " ", number(result.Figures.get(first)))
	}
	fmt.Fprintf(c.Progress, "%4.0f s  %s on %s, %s: %s\n", time.Since(begun).Seconds(), t.name, system, label, outcome)
	return result.Figures, err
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
