// Command plot draws the SVG files in docs/figures from the figures saved there. Run it from the repository's root.
package main

import (
	"encoding/csv"
	"errors"
	"log"
	"os"
	"strconv"
	"strings"
)

// A row is one line of a CSV file, by the names of its columns.
type row map[string]string

func (r row) number(column string) float64 {
	f, err := strconv.ParseFloat(r[column], 64)
	if err != nil {
		log.Fatalf("%s in %v: %v", column, r, err)
	}
	return f
}

// trial splits the name of a trial such as "rate-40000".
func (r row) trial() (name string, value float64) {
	name, r["value"], _ = strings.Cut(r["trial"], "-")
	return name, r.number("value")
}

// Each plot draws NAME.svg from NAME.csv, if there is one.
var plots = []struct {
	name string
	chart
	add func(*chart, row)
}{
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
	{"callers", chart{title: "Completed rate against callers, before and after", x: axis{label: "callers", log: true}, y: axis{label: "thousands of transactions a second"}},
		func(c *chart, r row) {
			workload, callers := r.trial()
			when := map[string]string{"baseline": "before", "rowlock": "after"}[r["system"]]
			c.add(workload+", "+when, callers, r.number("second_half_txn_per_s")/1000)
		}},
	{"failover", chart{title: "Bystanders while an owner is killed", x: axis{label: "seconds after the kill"}, y: axis{label: "ms to acquire", log: true}},
		func(c *chart, r row) {
			c.add("p99", r.number("begun_at_s"), r.number("p99_ms"))
			c.add("p50", r.number("begun_at_s"), r.number("p50_ms"))
		}},
	{"scaling", chart{title: "Throughput by owner machines", x: axis{label: "owners"}, y: axis{label: "thousands of transactions a second"}},
		func(c *chart, r row) { c.add(r["traffic"], r.number("owners"), r.number("txn_per_s")/1000) }},
}

func main() {
	for _, p := range plots {
		path := "docs/figures/" + p.name
		rows, err := read(path + ".csv")
		if errors.Is(err, os.ErrNotExist) {
			log.Print(err)
			continue
		} else if err != nil {
			log.Fatal(err)
		}
		for _, r := range rows {
			p.add(&p.chart, r)
		}
		if err := os.WriteFile(path+".svg", p.svg(), 0o644); err != nil {
			log.Fatal(err)
		}
	}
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
