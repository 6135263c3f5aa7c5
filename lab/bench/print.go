package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"rowlock/lab/workload"
)

// Print shows r to a person. Its last line, for programs, is "headline: NAME VALUE".
func (r *Result) Print(w io.Writer) {
	c := r.Config
	fmt.Fprintf(w, "%s on %s: seed %d, %d of %d generators, %d clients each\n\n", c.Workload, r.System, c.Seed, len(r.Generators), c.Of, c.Clients)
	if len(r.Ticks) > 0 {
		r.printSeconds(w)
	}
	if len(r.Classes) > 0 {
		r.printClasses(w)
	}
	if len(r.Breakdown) > 0 {
		r.Breakdown.print(w)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, f := range r.Figures() {
		fmt.Fprintf(table, "%s\t%v\n", f.Name, f.Value)
	}
	table.Flush()
	fmt.Fprintln(w)
	for _, violation := range r.Violations() {
		fmt.Fprintln(w, "VIOLATION:", violation)
	}
	name := presetNamed(c.Workload).headline
	if _, ok := r.Figure(name); !ok {
		name = "bystander_p99_us" // the flags have taken away what the workload is about
	}
	if c.Rate == 0 && c.Callers > 0 {
		name = "txn_per_s" // a closed loop's latency follows from its callers
	} else if c.Rate == 0 && c.Herd > 0 {
		name = "herd_cpu_percent"
	}
	if value, ok := r.Figure(name); ok {
		fmt.Fprintln(w, "headline:", name, value)
	}
}

// printSeconds has the times to acquire of the bystanders that were due in each second, and counts those that ended in it.
func (r *Result) printSeconds(w io.Writer) {
	if s := r.Stall; s != nil {
		fmt.Fprintf(w, "the stall lasted from %.2f to %.2f s\n", s.Start.Seconds(), s.End.Seconds())
		if s.Victim != "" {
			fmt.Fprintf(w, "%s lost shards %v\n", s.Victim, s.LostShards)
		}
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "second\tdue\tp50\tp99\tcompleted\tfailed\topen at its end\t")
	var sum Flow
	for i, h := range r.Seconds {
		f := r.flow(time.Duration(i)*time.Second, time.Duration(i+1)*time.Second)
		sum.add(f)
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%d\t%d\t%d\t\n", i, f.Due, Latency(h.Micros(0.5)), Latency(h.Micros(0.99)), f.Completed, f.Failed, sum.open())
	}
	table.Flush()
	fmt.Fprintln(w)
}

func (r *Result) printClasses(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "time to acquire\tcount\tfailed\twaited\tp50\tp99\tp99.9\tmax\t")
	classes := slices.Sorted(maps.Keys(r.Classes))
	for _, class := range classes {
		t := r.Classes[class]
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t", class, t.Acquire.Count(), t.Acquire.Failed, t.Waited)
		for _, q := range []float64{0.5, 0.99, 0.999, 1} {
			fmt.Fprintf(table, "%s\t", Latency(t.Acquire.Micros(q)))
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	for _, class := range classes {
		for text, n := range r.Classes[class].Errors {
			fmt.Fprintf(w, "%s, %d times: %s\n", class, n, text)
		}
	}
	rings := r.tally(workload.Ring).Victims
	for _, victims := range slices.Sorted(maps.Keys(rings)) {
		fmt.Fprintf(w, "rings with %d victim(s): %d\n", victims, rings[victims])
	}
	fmt.Fprintln(w)
}

// Latency shows microseconds in the unit that suits them.
func Latency(micros float64) string {
	switch {
	case micros > float64(2*longest/time.Microsecond):
		return "inf"
	case micros >= 1e6:
		return Number(micros/1e6).String() + " s"
	case micros >= 1e3:
		return Number(micros/1e3).String() + " ms"
	}
	return Number(micros).String() + " µs"
}
