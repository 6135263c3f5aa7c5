// Package plot draws the figures that benchmarks have saved as CSV.
package plot

import (
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// A row is one line of a CSV file, by the names of its columns.
type row map[string]string

// number returns NaN for a figure that the run did not give.
func (r row) number(column string) float64 {
	f, err := strconv.ParseFloat(r[column], 64)
	if err != nil {
		return math.NaN()
	}
	return f
}

// trial splits the name of a trial such as "rate-40000".
func (r row) trial() (name string, value float64) {
	name, r["value"], _ = strings.Cut(r["trial"], "-")
	return name, r.number("value")
}

// versions names the systems that are rowlock at some time.
var versions = map[string]string{"rowlock": "now", "previous": "ae9974d2"}

const spared = "now, those who need no lost shard"

// Each plot draws NAME.svg from NAME.csv, if there is one.
var plots = []struct {
	name string
	chart
	add func(*chart, row)
}{
	{"rough-night", chart{title: "Bystanders on a rough night, with an owner killed halfway", x: axis{label: "seconds"},
		y: axis{label: "p99 of the time to acquire locks, ms", log: true}, names: []string{versions["rowlock"], versions["previous"], spared}}, addSeconds},
	{"load", chart{title: "Bystanders during a night, by load", x: axis{label: "thousands of transactions a second"}, y: axis{label: "ms to acquire", log: true}},
		func(c *chart, r row) {
			_, rate := r.trial()
			c.add(r["system"]+" p99", rate/1000, r.number("bystander_p99_us")/1000)
			c.add(r["system"]+" p50", rate/1000, r.number("bystander_p50_us")/1000)
		}},
	{"rows", chart{title: "Lock memory of one transaction", x: axis{label: "rows locked", log: true}, y: axis{label: "MiB", log: true}},
		func(c *chart, r row) {
			name, rows := r.trial()
			c.add(name, rows, r.number("peak_lock_memory_mib"))
		}},
	{"callers", chart{title: "Completed rate against callers, on traffic that can jam", x: axis{label: "callers", log: true}, y: axis{label: "thousands of transactions a second"}},
		func(c *chart, r row) {
			_, callers := r.trial()
			c.add(versions[r["system"]], callers, r.number("second_half_txn_per_s")/1000)
		}},
}

// addSeconds puts each second's p99 at its middle.
func addSeconds(c *chart, r row) {
	for second := 0; r[fmt.Sprint("p99_us_", second)] != ""; second++ {
		c.add(versions[r["system"]], float64(second)+0.5, r.number(fmt.Sprint("p99_us_", second))/1000)
		if r["system"] == "rowlock" {
			c.add(spared, float64(second)+0.5, r.number(fmt.Sprint("elsewhere_p99_us_", second))/1000)
		}
	}
}

// Draw draws every plot for which dir has figures.
func Draw(dir string) (failures error) {
	for _, p := range plots {
		path := filepath.Join(dir, p.name)
		rows, err := read(path + ".csv")
		for _, r := range rows {
			p.add(&p.chart, r)
		}
		if err == nil && len(p.y.values) > 0 {
			err = os.WriteFile(path+".svg", p.svg(), 0o644)
		}
		if !errors.Is(err, os.ErrNotExist) {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

func read(path string) (rows []row, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	lines, err := csv.NewReader(f).ReadAll()
	for i := 1; i < len(lines); i++ {
		r := row{}
		for j, name := range lines[0] {
			r[name] = lines[i][j]
		}
		rows = append(rows, r)
	}
	return rows, err
}
