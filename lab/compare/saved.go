package compare

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"rowlock/lab/bench"
)

// Rounds are what a suite measured.
type Rounds []figures

// figures are a round's, by "trial/system/figure".
type figures map[string]bench.Number

func (f figures) get(name string) float64 {
	if value, ok := f[name]; ok {
		return float64(value)
	}
	return math.NaN()
}

func (t trial) figures() []string { return strings.Fields(t.shown + " stolen_cores") }

// saved is figures, and those that are only for plots.
func (t trial) saved() []string {
	names := t.figures()
	for i := range t.seconds {
		names = append(names, figuresOfSecond(i)...)
	}
	return names
}

// Save writes a row of CSV for each run.
func (s Suite) Save(w io.Writer, rounds Rounds) error {
	header := []string{"trial", "system", "round"}
	for _, t := range s.trials {
		for _, name := range t.saved() {
			if !slices.Contains(header, name) {
				header = append(header, name)
			}
		}
	}
	rows := [][]string{header}
	for _, t := range s.trials {
		for _, system := range rounds.systems(t) {
			for i, round := range rounds {
				row := append([]string{t.name, system, fmt.Sprint(i + 1)}, make([]string, len(header)-3)...)
				for _, name := range t.saved() {
					if value, ok := round[t.name+"/"+system+"/"+name]; ok {
						row[slices.Index(header, name)] = value.String()
					}
				}
				rows = append(rows, row)
			}
		}
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// Load reads what Save wrote.
func Load(r io.Reader) (rounds Rounds, err error) {
	rows, err := csv.NewReader(r).ReadAll()
	if err != nil || len(rows) == 0 || len(rows[0]) < 3 {
		return nil, errors.Join(errors.New("not a suite's saved figures"), err)
	}
	for _, row := range rows[1:] {
		round, err := strconv.Atoi(row[2])
		if err != nil || round < 1 || round > len(rows) {
			return nil, fmt.Errorf("bad round %q", row[2])
		}
		for len(rounds) < round {
			rounds = append(rounds, figures{})
		}
		for i, cell := range row[3:] {
			if value, err := strconv.ParseFloat(cell, 64); err == nil {
				rounds[round-1][row[0]+"/"+row[1]+"/"+rows[0][3+i]] = bench.Number(value)
			} else if cell != "" {
				return nil, err
			}
		}
	}
	return rounds, nil
}

// systems returns those of t's that gave a figure in some round.
func (rounds Rounds) systems(t trial) []string {
	return slices.DeleteFunc(strings.Fields(t.systems), func(system string) bool {
		return !slices.ContainsFunc(rounds, func(f figures) bool {
			return slices.ContainsFunc(t.figures(), func(name string) bool { return !math.IsNaN(f.get(t.name + "/" + system + "/" + name)) })
		})
	})
}
