package compare

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"rowlock/lab/bench"
	"rowlock/lab/plot"
)

// Redraw draws the plots of all the suites that are saved in dir, and gathers their reports there in tables.txt, which it returns.
func Redraw(dir string) ([]byte, error) {
	var tables bytes.Buffer
	for _, s := range Suites {
		saved, err := os.ReadFile(filepath.Join(dir, s.Name+".csv"))
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		rounds, errLoad := Load(bytes.NewReader(saved))
		if err := cmp.Or(err, errLoad); err != nil {
			return nil, fmt.Errorf("%s: %w", s.Name, err)
		}
		fmt.Fprintf(&tables, "\n== %s: medians of %d rounds, with their range\n", s.Name, len(rounds))
		s.Report(&tables, rounds)
	}
	return tables.Bytes(), errors.Join(os.WriteFile(filepath.Join(dir, "tables.txt"), tables.Bytes(), 0o644), plot.Draw(dir))
}

// Report shows each figure and target as its median over the rounds, and their range.
func (s Suite) Report(w io.Writer, rounds Rounds) {
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	defer table.Flush()
	for _, t := range s.trials {
		systems := rounds.systems(t)
		fmt.Fprintf(table, "\n%s: %s\n", t.name, t.describe())
		for _, system := range systems {
			fmt.Fprintf(table, "\t%s", system)
		}
		for _, figure := range t.figures() {
			fmt.Fprintf(table, "\n  %s", figure)
			for _, system := range systems {
				_, text := spread(rounds, func(f figures) float64 { return f.get(t.name + "/" + system + "/" + figure) })
				fmt.Fprintf(table, "\t%s", text)
			}
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table)
	for _, t := range s.targets {
		median, text := spread(rounds, t.measure)
		bound, verdict := t.verdict(median)
		fmt.Fprintf(table, "target %s: %s\t%s\t%s\t%s\n", s.Name, t.what, text, bound, verdict)
	}
}

// describe says enough to repeat a trial by hand.
func (t trial) describe() string {
	text := "bench " + t.args
	if t.idle > 0 {
		text = fmt.Sprintf("%d shells that each hold a lock, at up --nodes %d", t.idle, t.nodes)
	} else if t.processes > 0 {
		text += fmt.Sprintf("; in %d processes, at up --nodes %d", t.processes, t.nodes)
	}
	if t.cores != (pinning{}) {
		text += fmt.Sprintf("; cores: %d for servers, %d for clients", t.cores.servers, t.cores.generators)
	}
	if t.cores.oneEach {
		text += "; a core for each server"
	}
	for _, system := range slices.Sorted(maps.Keys(t.callers)) {
		text += fmt.Sprintf("; %s with --callers %d", system, t.callers[system])
	}
	return text
}

// spread returns NaN unless every round has a value: the round that failed may have been the worst.
func spread(rounds []figures, value func(figures) float64) (median float64, text string) {
	var values []float64
	for _, round := range rounds {
		values = append(values, value(round))
	}
	if len(values) == 0 || slices.ContainsFunc(values, math.IsNaN) {
		return math.NaN(), "-"
	}
	slices.Sort(values)
	n := len(values)
	median = (values[(n-1)/2] + values[n/2]) / 2
	if values[0] == values[n-1] {
		return median, number(median)
	}
	return median, fmt.Sprintf("%s (%s to %s)", number(median), number(values[0]), number(values[n-1]))
}

func number(f float64) string { return bench.Number(f).String() }
