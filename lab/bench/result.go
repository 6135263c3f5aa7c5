package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"time"

	"rowlock/lab/workload"
)

// A Result is the raw record of a run, by one generator or several.
type Result struct {
	System     string        `json:"system"`
	Config     Config        `json:"config"`
	Generators []int         `json:"generators"` // those that it includes
	Started    time.Time     `json:"started"`
	Elapsed    time.Duration `json:"elapsed_ns"` // until the last transaction ended

	Conflicts     int64  `json:"conflicts"` // wrong answers to who holds a key
	FirstConflict string `json:"first_conflict,omitempty"`
	Lapsed        int64  `json:"lapsed,omitempty"` // grants of a key whose holder, a caller of the public API, had no trust left and never succeeded again
	LocksNothing  bool   `json:"locks_nothing,omitempty"`
	MaxEntries    int    `json:"max_entries"`

	Server []Usage `json:"server"` // at the start, and after each fifth of the run; for bulk, before and after locking
	Client []Usage `json:"client"` // the generator: the client library, the workload and the check
	Tallies
	Stall *Stall  `json:"stall,omitempty"`
	Bulk  *Bulk   `json:"bulk,omitempty"`
	Day   *Result `json:"day,omitempty"` // the same without settlements; of a convoy, the same without waiters

	Echo  *Result `json:"echo,omitempty"`  // the short transactions alone, on the echo
	Alone *Result `json:"alone,omitempty"` // and on no service

	LargeStep *LargeStep `json:"large_step,omitempty"`
}

// Violations describes the promises that the system broke.
func (r *Result) Violations() (all []string) {
	if r.LocksNothing {
		return nil
	}
	if r.Conflicts > 0 {
		all = append(all, fmt.Sprintf("exclusion was broken %d times; first, %s", r.Conflicts, r.FirstConflict))
	}
	if n := begun(r.tally(workload.Trespass)); n > 0 {
		all = append(all, fmt.Sprintf("%d rows were granted while a settlement held them", n))
	}
	if entries := r.entries(); r.MaxEntries > 0 && entries > r.MaxEntries {
		all = append(all, fmt.Sprintf("a transaction retained %d entries in a table, over the bound of %d", entries, r.MaxEntries))
	}
	for victims, rings := range r.tally(workload.Ring).Victims {
		if victims != 1 {
			all = append(all, fmt.Sprintf("%d rings had %d victims each", rings, victims))
		}
	}
	if r.Stall != nil && r.Stall.Failure != "" {
		all = append(all, "the stall did not go as planned: "+r.Stall.Failure)
	} else if first := r.tally(workload.Waiter).FirstAcquired; r.Config.holdsObstacle() && first > 0 && first < r.Stall.End {
		all = append(all, fmt.Sprintf("a waiter was granted its rows %v before the obstacle was released", r.Stall.End-first))
	}
	if r.LargeStep != nil && r.LargeStep.Aborted > 0 {
		all = append(all, fmt.Sprintf("%d transactions were aborted, and nothing had failed where they held locks", r.LargeStep.Aborted))
	}
	if r.Day != nil {
		all = append(all, r.Day.Violations()...)
	}
	return all
}

func (r *Result) tally(class workload.Class) *Tally { return cmp.Or(r.Classes[class], &Tally{}) }

func (r *Result) entries() int {
	return max(r.tally(workload.Settling).Entries, cmp.Or(r.Bulk, &Bulk{}).Entries)
}

// Merge adds the result of other generators of the same run.
func (r *Result) Merge(o *Result) error {
	same := o.Config
	same.Generator, same.Addr, same.GeneratorCores = r.Config.Generator, r.Config.Addr, r.Config.GeneratorCores
	same.EchoAddr = r.Config.EchoAddr
	if !reflect.DeepEqual(same, r.Config) || (r.Day == nil) != (o.Day == nil) || len(r.Client) != len(o.Client) {
		return errors.New("it is from a run with other flags")
	}
	if slices.ContainsFunc(o.Generators, func(g int) bool { return slices.Contains(r.Generators, g) }) {
		return errors.New("its generator is counted already")
	}
	r.Generators = append(r.Generators, o.Generators...)
	r.Elapsed = max(r.Elapsed, o.Elapsed)
	r.Conflicts, r.FirstConflict = r.Conflicts+o.Conflicts, cmp.Or(r.FirstConflict, o.FirstConflict)
	r.Lapsed += o.Lapsed
	if len(r.Server) == 0 {
		r.Server, r.Stall = o.Server, o.Stall // both are the first generator's to measure
	}
	for i, u := range o.Client {
		r.Client[i].Add(u)
	}
	r.merge(o.Tallies)
	for i, repeat := range r.repeats() {
		if other := o.repeats()[i]; repeat != nil && other != nil {
			if err := repeat.Merge(other); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Result) repeats() []*Result { return []*Result{r.Day, r.Echo, r.Alone} }

// MarshalJSON puts the derived figures before the raw record.
func (r *Result) MarshalJSON() ([]byte, error) {
	type raw Result
	figures := map[string]Number{}
	for _, f := range r.Figures() {
		figures[f.Name] = f.Value
	}
	return json.Marshal(struct {
		Figures    map[string]Number `json:"figures"`
		Violations []string          `json:"violations,omitempty"`
		*raw
	}{figures, r.Violations(), (*raw)(r)})
}

// Load reads and merges saved results.
func Load(paths ...string) (merged *Result, err error) {
	for _, path := range paths {
		b, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		r := &Result{}
		err = json.Unmarshal(b, r)
		if err == nil && r.Config.Duration <= 0 {
			err = errors.New("it is not a saved run")
		}
		if merged == nil {
			merged = r
		} else if err == nil {
			err = merged.Merge(r)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return merged, nil
}
