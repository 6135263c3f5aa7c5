package peak

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"rowlock/lab/check"
	"rowlock/lab/workload"
)

// A Report is the verdict on a day. Unless a field says otherwise, it counts only live clients.
type Report struct {
	Day        Day
	Faults     Faults
	Generators int // whose tallies were there

	Seconds []Second
	All     Second
	Silent  Second // the clients that were not live

	Settled, Unfinished  int
	StartedOver          []string // why each did
	SilentAttempts       int      // at settlements, by the clients that were not live
	Waited, WaitedInVain int64    // the short transactions that wanted a row in a settlement's span, and those of them that failed

	History *check.Report // nil until it has been checked

	stragglers []*straggler
}

// Merge adds up the tallies in dir.
func Merge(dir string, faults Faults) (*Report, error) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+tallySuffix))
	if len(paths) == 0 {
		return nil, fmt.Errorf("no file ending in %s in %s", tallySuffix, dir)
	}
	r := &Report{Faults: faults, Generators: len(paths)}
	var zones []string
	for i, path := range paths {
		t, err := loadTally(path)
		if err != nil {
			return nil, err
		}
		if t.Day.Start = t.Day.Start.UTC(); i == 0 {
			r.Day, r.Seconds = t.Day, make([]Second, len(t.Seconds))
		}
		if t.Day != r.Day {
			return nil, fmt.Errorf("%s (%+v) and %s (%+v) are not of one day", paths[0], r.Day, path, t.Day)
		}
		r.add(t)
		zones = append(zones, t.Zone)
	}
	if faults.SilentZone != "" && !slices.Contains(zones, faults.SilentZone) {
		return nil, fmt.Errorf("no generator was in zone %q", faults.SilentZone)
	}
	return r, nil
}

func (r *Report) add(t *tally) {
	for i, s := range t.Seconds {
		if !r.Faults.spares(t, time.Duration(i+1)*time.Second+commitLimit) {
			r.Silent.merge(s)
			s = Second{FeesOffered: s.FeesCarried, FeesCarried: s.FeesCarried} // only those are known to have reached the account
		} else {
			r.stragglers = append(r.stragglers, t.Slowest[i]...)
		}
		r.Seconds[i].merge(s)
		r.All.merge(s)
	}
	for _, a := range t.Attempts {
		switch {
		case !r.Faults.spares(t, a.Ended):
			r.SilentAttempts++
		case a.Error == "":
			r.Settled++
		case a.Cause == workload.Unfinished:
			r.Unfinished++
		default:
			r.StartedOver = append(r.StartedOver, fmt.Sprintf("table %d, at %.1f s and row %d: %s", a.Table, a.Ended.Seconds(), a.Rows, a.Error))
		}
	}
	if r.Faults.spares(t, r.Day.Duration+patience) {
		r.Waited, r.WaitedInVain = r.Waited+t.Waited, r.WaitedInVain+t.WaitedInVain
	}
}

func (r *Report) isWhole() bool { return r.Generators == r.Day.Parts }

func (r *Report) committedInTime() bool {
	return r.All.Acquire.Count() > 0 && r.All.Acquire.Failed+r.All.Late == 0
}

// Held reports whether every line of the verdict says yes.
func (r *Report) Held() bool {
	return !slices.ContainsFunc(r.verdicts(), func(v verdict) bool { return !v.holds })
}

type verdict struct {
	holds           bool
	claim, evidence string
}

func (r *Report) verdicts() []verdict {
	all := []verdict{
		{r.isWhole(), "every generator reported", fmt.Sprintf("%d of %d", r.Generators, r.Day.Parts)},
		{r.committedInTime(), fmt.Sprint("every bystander of a live client committed within ", commitLimit),
			fmt.Sprintf("of %d, %d failed and %d were late; the worst took %.3f s", r.All.Acquire.Count(), r.All.Acquire.Failed, r.All.Late, r.All.Worst.Seconds())},
		{len(r.StartedOver) == 0, "no settlement of a live client started over", fmt.Sprintf("%d did", len(r.StartedOver))},
		{r.Unfinished == 0, "none was still running when the day was given up", fmt.Sprintf("%d finished, and %d did not", r.Settled, r.Unfinished)},
		{r.WaitedInVain == 0, "those who wanted a settlement's rows committed after it", fmt.Sprintf("of %d, %d failed", r.Waited, r.WaitedInVain)},
	}
	if r.History != nil {
		all = append(all, verdict{r.History.Held(), "the history breaks no promise", fmt.Sprintf("%d transactions, of all clients", r.History.Transactions)})
	}
	return all
}

// Timeline is the day, second by second.
func (r *Report) Timeline() string {
	var b strings.Builder
	d := r.Day
	fmt.Fprintf(&b, "%.0f transactions a second for %v from %d clients, over %d tables, beside %d settlements of %d rows\n\n", d.Rate, d.Duration, d.Clients, d.Tables, d.Settlements, d.Rows)
	b.WriteString("Bystanders want neither the hot account nor a settlement's rows. Their times are in ms from when each was due:\n" +
		"p50 and p99 until it had its locks, and the worst until Run returned. Lag is the most that a generator began one late.\n\n")
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
	row := func(name any, s Second) {
		fmt.Fprintf(table, "%v\t%d\t%s\t%s\t%d\t%d\t%d\t%d\t%d\t%d/%d\t\n", name, s.Acquire.Count(), millis(s.Acquire.Micros(0.5)), millis(s.Acquire.Micros(0.99)),
			s.Worst.Milliseconds(), s.Acquire.Failed, s.Late, s.Retried, s.Lag.Milliseconds(), s.FeesCarried, s.FeesOffered)
	}
	fmt.Fprintln(table, "second\tbystanders\tp50\tp99\tworst\tfailed\tlate\tretried\tlag\thot account\t")
	for i, s := range r.Seconds {
		row(i, s)
	}
	row("all", r.All)
	if r.Faults.SilentZone != "" {
		row("not live", r.Silent)
	}
	_ = table.Flush() // to a Builder
	offered, carried := float64(r.All.FeesOffered)/d.Duration.Seconds(), float64(r.All.FeesCarried)/d.Duration.Seconds()
	fmt.Fprintf(&b, "\nThe hot account was offered %.0f a second, which is %.1f times the %.0f that it carried.\n", offered, offered/carried, carried)
	if f := r.Faults; f.SilentZone != "" {
		fmt.Fprintf(&b, "Zone %s was silent from %v. Its clients are not live for what was due from %v before that, nor for %d attempts at settlements.\n",
			f.SilentZone, f.From, commitLimit, r.SilentAttempts)
	}
	return b.String()
}

func millis(micros float64) string {
	if math.IsInf(micros, 1) {
		return "failed"
	}
	return fmt.Sprintf("%.1f", micros/1000)
}

// String is each check of the history, and then the verdict.
func (r *Report) String() string {
	var b strings.Builder
	if r.History != nil {
		fmt.Fprintf(&b, "\n%v", r.History)
	} else {
		b.WriteString("\nThe history has not been checked.\n")
	}
	if r.All.Failure != "" {
		fmt.Fprintf(&b, "\nBystanders failed: %v. One of them: %s\n", r.All.Failures, r.All.Failure)
	}
	for _, why := range r.StartedOver {
		fmt.Fprintln(&b, "A settlement started over in", why)
	}
	b.WriteString("\n")
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	for _, v := range r.verdicts() {
		fmt.Fprintf(table, "%s\t%s\t%s\n", map[bool]string{true: "yes", false: "NO"}[v.holds], v.claim, v.evidence)
	}
	_ = table.Flush()
	return b.String()
}
