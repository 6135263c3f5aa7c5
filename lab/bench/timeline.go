package bench

import (
	"maps"
	"math"
	"slices"
	"time"

	"rowlock/lab/workload"
)

// tick is fine enough to time the draining of a pile that takes a tenth of a second.
const tick = 10 * time.Millisecond

// halfSecond is about as long as a failover, so a longer step would hide what that does to others.
const halfSecond = 500 * time.Millisecond

// A Flow counts the bystanders that were due in some stretch of time, and those that ended in it.
type Flow struct {
	Due       int64 `json:"due,omitempty"`
	Completed int64 `json:"completed,omitempty"`
	Failed    int64 `json:"failed,omitempty"`
}

func (f *Flow) add(o Flow) { *f = Flow{f.Due + o.Due, f.Completed + o.Completed, f.Failed + o.Failed} }

func (f Flow) open() int64 { return f.Due - f.Completed - f.Failed }

// within returns the part of a series, with one element for each step, that lies between two times.
func within[T any](series []T, step, from, to time.Duration) []T {
	end := min(int(to/step), len(series))
	return series[min(int(from/step), end):end]
}

func (r *Result) flow(from, to time.Duration) (sum Flow) {
	for _, f := range within(r.Ticks, tick, from, to) {
		sum.add(f)
	}
	return sum
}

func (r *Result) completedPerSecond(from, to time.Duration) float64 {
	from, to = from.Truncate(tick), to.Truncate(tick)
	return float64(r.flow(from, to).Completed) / (to - from).Seconds()
}

// dueBetween returns the times to acquire of the bystanders that were due between two times, each rounded down to a second.
func (r *Result) dueBetween(from, to time.Duration) Histogram {
	return merged(within(r.Seconds, time.Second, from, to))
}

func merged(histograms []Histogram) (all Histogram) {
	for _, h := range histograms {
		all.Merge(h)
	}
	return all
}

// troubleFigures are for the workloads that are meant to go wrong.
func (r *Result) troubleFigures(fs *figures) {
	b, duration := r.tally(workload.Bystander), r.Config.Duration
	fs.add("second_half_txn_per_s", r.completedPerSecond(duration/2, duration))
	fs.add("longest_call_us", float64(b.LongestCall.Microseconds()))
	fs.add("slowest_txn_us", b.Acquire.Micros(1))
	fs.addCounts("bystander", b)
	if waiters := r.tally(workload.Waiter); begun(waiters) > 0 {
		fs.add("waiters", float64(begun(waiters)))
		fs.add("waiter_p50_us", waiters.Acquire.Micros(0.5))
		fs.add("waiter_p99_us", waiters.Acquire.Micros(0.99))
		fs.addCounts("waiter", waiters)
	}
	if r.Stall == nil {
		return
	}
	if len(r.Stall.LostShards) > 0 {
		elsewhere := merged(r.Elsewhere)
		fs.add("elsewhere_percent", 100*float64(elsewhere.Count())/float64(begun(b)))
		fs.add("elsewhere_p50_us", elsewhere.Micros(0.5))
		fs.add("elsewhere_p99_us", elsewhere.Micros(0.99))
		var seconds []Histogram
		for halves := range slices.Chunk(r.Elsewhere, 2) {
			seconds = append(seconds, merged(halves))
		}
		before := merged(within(r.Elsewhere, halfSecond, 0, r.Stall.Start))
		fs.add("elsewhere_before_p99_us", before.Micros(0.99))
		fs.add("elsewhere_worst_second_p99_us", worst(seconds, 0.99))
		fs.add("elsewhere_worst_half_second_p99_us", worst(within(r.Elsewhere, halfSecond, r.Stall.Start, duration), 0.99))
		fs.add("elsewhere_failed", float64(elsewhere.Failed))
	}
	r.peakFigures(fs)
	fs.add("stall_s", (r.Stall.End - r.Stall.Start).Seconds())
	over := r.Stall.End.Round(time.Second) // times to acquire are kept by the second
	for i, edges := range [][2]time.Duration{{0, r.Stall.Start}, {r.Stall.Start, over}, {over, duration + time.Second}} {
		when, h := []string{"before", "during", "after"}[i], r.dueBetween(edges[0], edges[1])
		fs.add(when+"_p50_us", h.Micros(0.5))
		fs.add(when+"_p99_us", h.Micros(0.99))
	}
	fs.add("after_worst_second_p99_us", worst(within(r.Seconds, time.Second, over, duration+time.Second), 0.99))
	if r.Config.Obstacle != "" {
		r.convoyFigures(fs)
	} else if r.Config.Rate > 0 {
		r.pileFigures(fs)
		fs.add("p99_back_s", r.p99Back())
	}
}

// addCounts adds a class's failures and retries, by cause.
func (fs *figures) addCounts(class string, t *Tally) {
	for i, counts := range []map[workload.Cause]int64{t.Failures, t.Retries} {
		name, total := class+[]string{"_failed", "_retries"}[i], int64(0)
		for _, n := range counts {
			total += n
		}
		fs.add(name, float64(total))
		for _, cause := range slices.Sorted(maps.Keys(counts)) {
			fs.add(name+"_"+string(cause), float64(counts[cause]))
		}
	}
}

// pileFigures describe the bystanders that piled up during the stall. That pile is gone once at most twice as many
// are open as ever were before the stall. It is served at the rate at which transactions complete until then, new ones included.
func (r *Result) pileFigures(fs *figures) {
	var sum Flow
	var usual int64
	for _, f := range within(r.Ticks, tick, 0, r.Stall.Start) {
		sum.add(f)
		usual = max(usual, sum.open())
	}
	// The probe that ends a stall can hear of the last shard after the others have, so the pile is taken at its highest.
	pile := r.flow(0, r.Stall.End)
	highest := pile.open()
	for _, f := range within(r.Ticks, tick, r.Stall.Start, r.Stall.End) {
		sum.add(f)
		highest = max(highest, sum.open())
	}
	sum = pile
	fs.add("pile", float64(highest))
	at, goneAfter := r.Stall.End, math.Inf(1)
	for ; sum.open() > 2*usual && at < r.Config.Duration; at += tick {
		sum.add(r.flow(at, at+tick))
	}
	if at < r.Config.Duration {
		goneAfter = (at - r.Stall.End).Seconds()
	}
	if at > r.Stall.End {
		fs.add("pile_served_per_s", r.completedPerSecond(r.Stall.End, at))
	}
	fs.add("pile_gone_s", goneAfter)
}

// p99Back returns the seconds from the stall's end until the p99 is within twice what it was before the stall:
// in the second that begins then, in the next one, and over all the rest of the run.
func (r *Result) p99Back() float64 {
	limit, end := 2*r.dueBetween(0, r.Stall.Start).Micros(0.99), r.Config.Duration
	isBack := func(from, to time.Duration) bool {
		p99 := r.dueBetween(from, to).Micros(0.99)
		return p99 <= limit && !math.IsInf(p99, 0)
	}
	for at := r.Stall.End.Truncate(time.Second); at+2*time.Second <= end; at += time.Second {
		if isBack(at, at+time.Second) && isBack(at+time.Second, at+2*time.Second) && isBack(at, end) {
			return max(at-r.Stall.End, 0).Seconds()
		}
	}
	return math.Inf(1)
}

func (r *Result) convoyFigures(fs *figures) {
	if waiters := r.tally(workload.Waiter); waiters.Acquire.Failed > 0 {
		fs.add("waiters_done_s", math.Inf(1))
	} else if begun(waiters) > 0 {
		// A killed owner's shards can be back while waiters are still arriving.
		fs.add("waiters_done_s", (waiters.LastReleased - max(r.Stall.End, r.Stall.Start+r.Config.StallFor)).Seconds())
	}
	for i, samples := range [][]Usage{r.Stall.Server, r.Stall.Client} {
		if first, last, ok := span(samples); ok {
			fs.add([]string{"during_server_cores", "during_client_cores"}[i], (last.CPUSeconds-first.CPUSeconds)/r.Stall.Sampled.Seconds())
		}
	}
}
