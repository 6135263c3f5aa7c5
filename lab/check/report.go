package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/history"
)

// A Promise indexes a Report's verdicts.
type Promise int

// The promises, split wherever the evidence differs.
const (
	Exclusion Promise = iota
	Bound
	Smallest
	Outside
	Broken
	RealVictim
	OneVictim
	Freed
	LossReported
	Fences
	Passing
	OtherKeys
	RealYield
	TimelyYield
	KeptPrepared

	// Only a strict history has a verdict on these.
	AbortCause
	RefusalCause
	NeverWaits
	Scenes
	Survival
)

// A Verdict is what the history says of one promise.
type Verdict struct {
	Promise    string
	Evidence   int    // how many chances there were to break it. With none, the history says nothing
	Unit       string // what Evidence counts
	Violations int
	Excused    int         // would have been violations, but for a fault or a starved process
	Examples   []Violation // the first few
}

// A Violation is a broken promise, with the events that prove it.
type Violation struct {
	Why   string
	Proof []string
}

// A Report is the verdict on a history.
type Report struct {
	Verdicts []Verdict
	Scenes   map[string]*SceneCount `json:",omitempty"`

	Events, Transactions, Waits int
	PeakTransactions            int // that the checker had to remember at once
	MostEntries                 int
	LongestCycle                time.Duration // that is known to have stood
	ClockSlack                  time.Duration // the widest bounds on an event's time
	CutShort                    int           // sources whose last calls may be missing
	Unjudged                    int           // waits and victims that missing calls could explain
	KeptOut                     int           // first calls that waited with nothing in their way, at a table that was jammed or in a burst
	Reaped                      int           // transactions of paused or dead clients whose lock was seen to go to another
	Attached                    int           // prepared transactions that another client took over
	Unlocked                    int           // claims on keys that an Unlock or a rollback is known to have freed

	Excused        int // cycles that were seen standing over 2 s, within what faults allowed
	LongestExcused time.Duration
	Excuse         string // of that one

	// Of the violations of exclusion, those whose two holders were recorded by different processes.
	ExclusionAcross int
}

// A SceneCount says how often a scene was played, and how it went.
type SceneCount struct{ Played, Excused, Failed int }

func newReport(strict bool) Report {
	r := Report{Scenes: map[string]*SceneCount{}, Verdicts: []Verdict{
		Exclusion:    {Promise: "no two hold a key in conflict, gaps included", Unit: "keys and ranges granted"},
		Bound:        {Promise: "at most the budget and two endpoints are retained", Unit: "grants"},
		Smallest:     {Promise: "a range is the smallest that covers", Unit: "ranges"},
		Outside:      {Promise: "a range blocks no key outside it", Unit: "calls granted at once beside a range"},
		Broken:       {Promise: "a deadlock is broken within 2 s", Unit: "certain cycles"},
		RealVictim:   {Promise: "a victim was on a real cycle", Unit: "victims"},
		OneVictim:    {Promise: "a lone ring has one victim", Unit: "lone rings"},
		Freed:        {Promise: "nothing blocks after its release or its lease", Unit: "other calls granted at once"},
		LossReported: {Promise: "a lost lock is always reported", Unit: "holders known to have lost a lock"},
		Fences:       {Promise: "fences rise", Unit: "pairs of conflicting grants"},
		Passing:      {Promise: "a call is passed a bounded number of times", Unit: "calls whose key went to others first"},
		OtherKeys:    {Promise: "a long wait holds up nobody on its other keys", Unit: "calls granted at once beside one"},
		RealYield:    {Promise: "a yield was allowed, stuck and in someone's way", Unit: "yields"},
		TimelyYield:  {Promise: "a yield that is due comes within 1 s", Unit: "yields to an idle holder"},
		KeptPrepared: {Promise: "a prepared lock never goes to a rival", Unit: "prepared transactions"},
		AbortCause:   {Promise: "only a fault of its own client or shards aborts anyone", Unit: "transactions"},
		RefusalCause: {Promise: "a call is refused only for a reason", Unit: "calls for locks"},
		NeverWaits:   {Promise: "TryLock and LockAvailable never wait", Unit: "such calls"},
		Scenes:       {Promise: "a scene has its one right outcome", Unit: "scenes"},
		Survival:     {Promise: "a mirrored transaction outlives its owner", Unit: "such transactions at a lost owner"},
	}}
	if !strict {
		r.Verdicts = r.Verdicts[:AbortCause]
	}
	return r
}

func (r *Report) count(e *history.Event) {
	r.Events++
	r.ClockSlack = max(r.ClockSlack, e.At.Latest.Sub(e.At.Earliest))
	if e.Kind == history.End && e.Outcome != history.OK {
		r.CutShort++
	}
}

func (c *Checker) violate(p Promise, why string, proof ...*history.Event) {
	const examples = 3
	if c.now < c.config.From {
		return
	}
	v := &c.report.Verdicts[p]
	proof = slices.DeleteFunc(slices.Clone(proof), func(e *history.Event) bool { return e == nil })
	if c.config.List != nil {
		c.list("BROKEN", v.Promise, why, summary(proof))
	}
	v.Violations++
	if v.Violations > examples {
		return
	}
	slices.SortStableFunc(proof, func(a, b *history.Event) int { return cmp.Compare(a.At.Earliest, b.At.Earliest) })
	example := Violation{Why: why}
	for _, e := range slices.Compact(proof) {
		example.Proof = append(example.Proof, e.String())
	}
	v.Examples = append(v.Examples, example)
}

func (c *Checker) list(fields ...string) {
	if c.config.List != nil && c.now >= c.config.From {
		c.config.List(seconds(c.now) + "\t" + strings.Join(fields, "\t"))
	}
}

// summary is the first call of a proof, and its answer if that comes next.
func summary(proof []*history.Event) string {
	i := max(0, slices.IndexFunc(proof, func(e *history.Event) bool { return e.Kind == history.Ask }))
	if i+1 < len(proof) && proof[i+1].Kind == history.Answer {
		return fmt.Sprintf("%v\t%v", proof[i], proof[i+1])
	}
	return proof[i].String()
}

func seconds(t clock.Time) string { return fmt.Sprintf("%.3fs", time.Duration(t).Seconds()) }

// Held reports whether no promise was broken.
func (r *Report) Held() bool {
	return !slices.ContainsFunc(r.Verdicts, func(v Verdict) bool { return v.Violations > 0 })
}

func (r *Report) String() string {
	var b strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	for _, v := range r.Verdicts {
		verdict := "held"
		if v.Violations > 0 {
			verdict = fmt.Sprintf("BROKEN %d times", v.Violations)
		} else if v.Evidence == 0 {
			verdict = "not tested"
		}
		if v.Excused > 0 {
			v.Unit += fmt.Sprintf(", %d excused", v.Excused)
		}
		fmt.Fprintf(table, "%s\t%s\t%d %s\n", verdict, v.Promise, v.Evidence, v.Unit)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Scenes)) {
		s := r.Scenes[name]
		fmt.Fprintf(table, "\t  %s\t%d played, %d excused, %d failed\n", name, s.Played, s.Excused, s.Failed)
	}
	_ = table.Flush() // to a Builder
	fmt.Fprintf(&b, "\n%d events, %d transactions, %d waits; at most %d entries; longest cycle seen standing %v; times known within %v\n",
		r.Events, r.Transactions, r.Waits, r.MostEntries, round(r.LongestCycle), r.ClockSlack.Round(time.Microsecond))
	if r.CutShort+r.Unjudged > 0 {
		fmt.Fprintf(&b, "%d files were cut short; %d waits and victims could not be judged\n", r.CutShort, r.Unjudged)
	}
	if r.KeptOut > 0 {
		fmt.Fprintf(&b, "%d first calls waited with their keys free, at a table that was jammed or in a burst\n", r.KeptOut)
	}
	if r.Attached > 0 {
		fmt.Fprintf(&b, "%d prepared transactions were taken over by another client\n", r.Attached)
	}
	if r.Unlocked > 0 {
		fmt.Fprintf(&b, "%d keys were unlocked before their transactions ended\n", r.Unlocked)
	}
	if r.Reaped > 0 {
		fmt.Fprintf(&b, "%d holders lost a lock to another while their client was paused or dead\n", r.Reaped)
	}
	if r.Excused > 0 {
		fmt.Fprintf(&b, "%d cycles were excused for standing over 2 s, the longest for %v. %s\n", r.Excused, round(r.LongestExcused), r.Excuse)
	}
	if r.ExclusionAcross > 0 {
		fmt.Fprintf(&b, "%d of the double grants were to clients that wrote different files\n", r.ExclusionAcross)
	}
	for _, v := range r.Verdicts {
		for _, example := range v.Examples {
			fmt.Fprintf(&b, "\nBROKEN: %s\n  %s\n    %s\n", v.Promise, example.Why, strings.Join(example.Proof, "\n    "))
		}
	}
	return b.String()
}
