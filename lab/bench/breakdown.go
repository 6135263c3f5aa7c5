package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/workload"
)

// A Breakdown says where the time of the bystanders that got their locks went. Element i has those that took about 2^(i/bandsPerDoubling) µs.
type Breakdown []Band

const bandsPerDoubling = 16 // so a band is 4% wide

// A Band sums up some transactions.
type Band struct {
	Count  int64         `json:"count,omitempty"`
	Calls  int64         `json:"calls,omitempty"`
	Took   time.Duration `json:"took_ns,omitempty"`
	Late   time.Duration `json:"late_ns,omitempty"`   // the part of Took before the generator began them
	Queued time.Duration `json:"queued_ns,omitempty"` // the part that they stood in owners' queues

	SlowestIn map[keyspace.Table]int64 `json:"slowest_in,omitempty"` // how many had their longest call in each table
}

func (b *Band) add(o Band) {
	b.Count, b.Calls, b.Took, b.Late, b.Queued = b.Count+o.Count, b.Calls+o.Calls, b.Took+o.Took, b.Late+o.Late, b.Queued+o.Queued
	if b.SlowestIn == nil {
		b.SlowestIn = map[keyspace.Table]int64{}
	}
	addCounts(b.SlowestIn, o.SlowestIn)
}

func (bd *Breakdown) record(o *workload.Outcome) {
	took := o.Acquired.Sub(o.Due)
	b := element((*[]Band)(bd), int(bandsPerDoubling*math.Log2(float64(max(took.Microseconds(), 1)))))
	b.add(Band{Count: 1, Calls: int64(o.Calls), Took: took, Late: o.Begun.Sub(o.Due), Queued: o.Queued})
	b.SlowestIn[o.SlowestIn]++
}

func (bd *Breakdown) merge(other Breakdown) {
	for i, b := range other {
		element((*[]Band)(bd), i).add(b)
	}
}

// between sums the bands whose middle transaction lies between two quantiles.
func (bd Breakdown) between(from, until float64) (sum Band) {
	var all, before int64
	for _, b := range bd {
		all += b.Count
	}
	for _, b := range bd {
		if q := (float64(before) + float64(b.Count)/2) / float64(all); from <= q && q < until {
			sum.add(b)
		}
		before += b.Count
	}
	return sum
}

// print shows means. What is neither lateness nor a queue is the client, the network and the nodes, and any attempt that was repeated.
func (bd Breakdown) print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "bystanders\tcalls\ttook\tbegun late\tqueued\tunder way\tlongest call in table\t")
	for _, part := range []struct {
		name        string
		from, until float64
	}{{"quickest 90%", 0, 0.9}, {"next 9%", 0.9, 0.99}, {"slowest 1%", 0.99, 1}} {
		b := bd.between(part.from, part.until)
		if b.Count == 0 {
			continue
		}
		fmt.Fprintf(table, "%s\t%.1f\t", part.name, float64(b.Calls)/float64(b.Count))
		for _, sum := range []time.Duration{b.Took, b.Late, b.Queued, max(b.Took-b.Late-b.Queued, 0)} {
			fmt.Fprintf(table, "%s\t", Latency(float64(sum.Microseconds()/b.Count)))
		}
		fmt.Fprintf(table, "%s\t\n", b.commonestTables(3))
	}
	table.Flush()
	fmt.Fprintln(w)
}

func (b Band) commonestTables(n int) string {
	tables := slices.SortedFunc(maps.Keys(b.SlowestIn), func(x, y keyspace.Table) int {
		return cmp.Or(cmp.Compare(b.SlowestIn[y], b.SlowestIn[x]), cmp.Compare(x, y))
	})
	var shares []string
	for _, t := range tables[:min(n, len(tables))] {
		shares = append(shares, fmt.Sprintf("%v: %d%%", t, 100*b.SlowestIn[t]/b.Count))
	}
	return strings.Join(shares, ", ")
}
