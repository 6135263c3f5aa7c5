package bench

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"rowlock/lab/workload"
)

// A Figure is one number derived from a Result. Its name ends in its unit.
type Figure struct {
	Name  string
	Value Number
}

// A Number may be infinite, which JSON holds as a string.
type Number float64

// String shows at least three significant digits, and no exponent.
func (n Number) String() string {
	f, decimals := float64(n), 0
	if f != math.Trunc(f) {
		decimals = min(max(2-int(math.Floor(math.Log10(math.Abs(f)))), 0), 9)
	}
	return strings.ToLower(strings.TrimPrefix(strconv.FormatFloat(f, 'f', decimals, 64), "+"))
}

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(n), 0) || math.IsNaN(float64(n)) {
		return strconv.AppendQuote(nil, n.String()), nil
	}
	return strconv.AppendFloat(nil, float64(n), 'g', -1, 64), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (n *Number) UnmarshalJSON(b []byte) error {
	f, err := strconv.ParseFloat(strings.Trim(string(b), `"`), 64)
	*n = Number(f)
	return err
}

const mib = 1 << 20

type figures []Figure

func (fs *figures) add(name string, value float64) { *fs = append(*fs, Figure{name, Number(value)}) }

// Figures returns all that can be said of r, in the order in which it is printed.
func (r *Result) Figures() []Figure {
	var fs figures
	if r.Bulk != nil {
		r.bulkFigures(&fs)
	} else if r.LargeStep != nil {
		r.largeStepFigures(&fs)
	} else {
		r.shortFigures(&fs)
		if len(r.Ticks) > 0 {
			r.troubleFigures(&fs)
		}
		r.feeFigures(&fs)
		r.accountFigures(&fs)
		r.yieldFigures(&fs)
		r.settlementFigures(&fs)
		r.deadlockFigures(&fs)
		r.usageFigures(&fs)
	}
	if r.Day != nil {
		prefix := "day_"
		if r.Config.Obstacle != "" {
			prefix = "no_waiters_"
		}
		for _, name := range []string{"bystander_p50_us", "bystander_p99_us", "bystander_p999_us", "worst_second_p99_us", "failed", "server_cpu_per_txn_us", "client_cpu_per_txn_us",
			"during_p50_us", "during_p99_us", "during_server_cores", "during_client_cores", "fees_per_s", "account_p99_us"} {
			if value, ok := r.Day.Figure(name); ok {
				fs.add(prefix+name, float64(value))
			}
		}
	}
	r.floorFigures(&fs)
	fs.add("conflicts", float64(r.Conflicts))
	if r.Lapsed > 0 {
		fs.add("granted_after_lapsed_trust", float64(r.Lapsed))
	}
	return fs
}

// Figure returns the figure of that name, if r has it.
func (r *Result) Figure(name string) (Number, bool) {
	fs := r.Figures()
	if i := slices.IndexFunc(fs, func(f Figure) bool { return f.Name == name }); i >= 0 {
		return fs[i].Value, true
	}
	return 0, false
}

// shortTxns sums f over the short transactions.
func (r *Result) shortTxns(f func(*Tally) int64) float64 {
	return float64(f(r.tally(workload.Bystander)) + f(r.tally(workload.WantedRow)) + f(r.tally(workload.WantedGap)) + f(r.tally(workload.Waiter)) +
		f(r.tally(workload.KeyCheck)) + f(r.tally(workload.Fee)) + f(r.tally(workload.Credit)) + f(r.tally(workload.Debit)) + f(r.tally(workload.Read)))
}

func begun(t *Tally) int64 { return t.Acquire.Count() }

func (r *Result) shortFigures(fs *figures) {
	var failed int64
	for class, t := range r.Classes {
		if class != workload.SettleCall {
			failed += t.Acquire.Failed
		}
	}
	fs.add("failed", float64(failed))
	b := r.tally(workload.Bystander)
	if begun(b) == 0 {
		return
	}
	fs.add("txn_per_s", r.shortTxns(func(t *Tally) int64 { return t.InTime })/r.Config.Duration.Seconds())
	fs.add("bystander_p50_us", b.Acquire.Micros(0.5))
	fs.add("bystander_p99_us", b.Acquire.Micros(0.99))
	fs.add("bystander_p999_us", b.Acquire.Micros(0.999))
	fs.add("worst_second_p99_us", worst(r.Seconds, 0.99))
	fs.add("call_p50_us", b.Call.Micros(0.5))
	fs.add("call_p99_us", b.Call.Micros(0.99))
	if checks := r.tally(workload.KeyCheck); begun(checks) > 0 {
		fs.add("key_check_p50_us", checks.Acquire.Micros(0.5))
		fs.add("key_check_p99_us", checks.Acquire.Micros(0.99))
	}
	if r.Config.Rate > 0 {
		fs.add("lateness_p50_us", b.Lateness.Micros(0.5))
		fs.add("lateness_p99_us", b.Lateness.Micros(0.99))
		fs.add("lateness_max_us", b.Lateness.Micros(1))
	}
	if r.Config.Herd > 0 {
		fs.add("herd_stall_us", worst(r.Seconds[min(int(workload.HerdRelease*r.Config.Duration.Seconds()), len(r.Seconds)):], 1))
	}
}

func (r *Result) yieldFigures(fs *figures) {
	transfers := r.tally(workload.Transfer)
	if txns := r.shortTxns(begun) + float64(begun(transfers)); txns > 0 {
		fs.add("yields_per_1000", 1000*(r.shortTxns(func(t *Tally) int64 { return t.Yields })+float64(transfers.Yields))/txns)
	}
}

func worst(seconds []Histogram, q float64) (micros float64) {
	for _, h := range seconds {
		micros = max(micros, h.Micros(q))
	}
	return micros
}

func (r *Result) settlementFigures(fs *figures) {
	whole, calls := r.tally(workload.Settling), r.tally(workload.SettleCall)
	if begun(calls) == 0 {
		return
	}
	fs.add("rows_settled", float64(calls.Keys))
	fs.add("entries_retained", float64(r.entries()))
	fs.add("settlement_s", whole.Acquire.Micros(1)/1e6)
	fs.add("settlement_call_p50_us", calls.Acquire.Micros(0.5))
	fs.add("settlement_release_us", whole.Release.Micros(1))
	if all := r.shortTxns(begun); all > 0 {
		fs.add("blocked_by_gap_percent", 100*float64(r.tally(workload.WantedGap).Waited)/all)
	}
}

func (r *Result) deadlockFigures(fs *figures) {
	if rings := r.tally(workload.Ring); begun(rings) > 0 {
		fs.add("rings", float64(begun(rings)))
		fs.add("rings_with_one_victim", float64(rings.Victims[1]))
		fs.add("ring_p99_us", rings.Acquire.Micros(0.99))
		fs.add("ring_max_us", rings.Acquire.Micros(1))
	}
	if transfers := r.tally(workload.Transfer); begun(transfers) > 0 {
		var deadlocks, most int
		for victims, n := range transfers.Victims {
			deadlocks, most = deadlocks+victims*int(n), max(most, victims)
		}
		fs.add("transfer_p99_us", transfers.Acquire.Micros(0.99))
		fs.add("transfer_deadlocks", float64(deadlocks))
		fs.add("transfer_most_retries", float64(most))
	}
}

// span returns the first and last of some samples, and whether both count the same processes.
func span(samples []Usage) (first, last Usage, ok bool) {
	if len(samples) < 2 {
		return first, last, false
	}
	first, last = samples[0], samples[len(samples)-1]
	return first, last, first.Missing == 0 && last.Missing == 0
}

func (r *Result) usageFigures(fs *figures) {
	seconds := max(r.Elapsed, r.Config.Duration).Seconds()
	cpu := func(who string, first, last Usage) {
		fs.add(who+"_cores", (last.CPUSeconds-first.CPUSeconds)/seconds)
		// The servers work for every generator, so their cost a transaction is known only after a merge.
		if txns := r.shortTxns(begun); txns > 0 && (who == "client" || len(r.Generators) == r.Config.Of) {
			fs.add(who+"_cpu_per_txn_us", 1e6*(last.CPUSeconds-first.CPUSeconds)/txns)
		}
	}
	if first, last, ok := span(r.Server); ok {
		cpu("server", first, last)
		ownerFigures(fs, first, last)
		fs.add("peak_lock_memory_mib", float64(last.PeakLockMemory)/mib)
		fs.add("server_peak_rss_mib", float64(last.PeakRSS)/mib)
		fs.add("probes", float64(last.Probes-first.Probes))
		fs.add("refused", float64(last.Refused-first.Refused))
		fs.add("reaped", float64(last.Reaped-first.Reaped))
		if s := r.Server; r.Config.Herd > 0 && len(s) == samples+1 {
			// The fourth fifth, when all are waiting, less the first, when none is.
			fs.add("herd_cpu_percent", 100*(s[4].CPUSeconds-s[3].CPUSeconds-s[1].CPUSeconds+s[0].CPUSeconds)/(r.Config.Duration.Seconds()/samples))
		}
	}
	if first, last, _ := span(r.Client); len(r.Client) > 1 {
		cpu("client", first, last)
		fs.add("client_peak_rss_mib", float64(last.PeakRSS)/mib)
		fs.add("stolen_cores", (last.StolenSeconds-first.StolenSeconds)/seconds)
	}
}

// ownerFigures tell rowlock from the echo where the headline cannot, because that is mostly the waking of threads.
func ownerFigures(fs *figures, first, last Usage) {
	var h Histogram
	for micros, n := range last.RequestTimes {
		n -= first.RequestTimes[micros]
		if n > 0 {
			_ = h.values().RecordValues(min(micros, longest.Microseconds()), n) // fails only out of range
		}
	}
	if h.Count() > 0 {
		fs.add("in_owner_p50_us", h.Micros(0.5))
		fs.add("in_owner_p99_us", h.Micros(0.99))
		fs.add("in_owner_p999_us", h.Micros(0.999))
	}
}

func (r *Result) bulkFigures(fs *figures) {
	rows := float64(r.Config.Rows[0])
	fs.add("lock_s", r.Bulk.Lock.Seconds())
	fs.add("release_us", float64(r.Bulk.Release.Microseconds()))
	fs.add("entries_retained", float64(r.Bulk.Entries))
	if first, last, ok := span(r.Server); ok {
		fs.add("server_cpu_s", last.CPUSeconds-first.CPUSeconds)
		fs.add("peak_lock_memory_mib", float64(last.PeakLockMemory)/mib)
		fs.add("server_peak_rss_mib", float64(last.PeakRSS)/mib)
		fs.add("server_rss_growth_mib", growth(first, last)/mib)
		fs.add("rss_per_key_bytes", growth(first, last)/rows)
		if last.LiveHeap > 0 {
			fs.add("server_heap_growth_kib", float64(last.LiveHeap-first.LiveHeap)/1024)
		}
		fs.add("heap_per_key_bytes", float64(last.LiveHeap-first.LiveHeap)/rows)
	}
	if first, last, ok := span(r.Client); ok {
		fs.add("client_rss_growth_mib", growth(first, last)/mib)
	}
}

// growth goes by the peak too, so that memory which was given back in between still counts.
func growth(first, last Usage) float64 {
	return float64(max(last.RSS-first.RSS, last.PeakRSS-first.PeakRSS))
}
