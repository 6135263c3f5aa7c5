//go:build unix

package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rowlock"
)

// aftermath is how long after a fault's end things may still be slow, or be aborted: a lease.
const aftermath = ordinaryLease

type tally struct {
	checked, excused, broken int
	proofs                   []string
}

type court struct {
	txns           map[string][]*event // the calls of each, in the order that they began
	faults, stalls []*event
	tallies        map[string]*tally
	outcomes       map[string]int
	leases         map[string]time.Duration // by client
	flood          floodLevels
	crowded        map[gate][]*event // see crowdedTimes

	slowestFailover time.Duration
	doubts          []time.Duration // how far each reading of the common clock may be off
}

func (j *court) tally(check string) *tally {
	if j.tallies[check] == nil {
		j.tallies[check] = &tally{}
	}
	return j.tallies[check]
}

func (j *court) check(name string, ok bool, proof ...*event) {
	t := j.tally(name)
	if t.checked++; ok {
		return
	}
	if t.broken++; t.broken <= 5 {
		for _, e := range proof {
			text, _ := json.Marshal(e)
			t.proofs = append(t.proofs, fmt.Sprintf("    %d: %s", t.broken, text))
		}
	}
}

// excusable is check, for a promise about time.
func (j *court) excusable(name string, ok, excuse bool, proof ...*event) {
	if !ok && excuse {
		j.tally(name).excused++
	}
	j.check(name, ok || excuse, proof...)
}

func during(all []*event, from, to time.Duration, match func(*event) bool) bool {
	return slices.ContainsFunc(all, func(f *event) bool { return f.From < to && from < f.To+aftermath && (match == nil || match(f)) })
}

// stalled reports whether a process of ours did not run for that long, though nobody had paused it.
func (j *court) stalled(from, to, atLeast time.Duration) bool {
	return during(j.stalls, from, to, func(s *event) bool { return s.To-s.From >= atLeast })
}

func clientOf(txn string) string { return txn[:strings.LastIndex(txn, "-")] }

// client is whose transaction e belongs to. Through the public API, its name is that of a node's client.
func (e *event) client() string { return cmp.Or(e.Client, clientOf(e.Txn)) }

// ends reports whether f stopped or paused the node that e went through, which is then one more link to its locks.
func (f *event) ends(e *event) bool {
	return e.Via != "" && (f.Via == e.Via || slices.Contains(f.Down, e.Via))
}

func judge(dir string) *court {
	j := &court{txns: map[string][]*event{}, tallies: map[string]*tally{}, outcomes: map[string]int{}, leases: map[string]time.Duration{}}
	played := j.read(dir)
	j.stalls = slices.DeleteFunc(j.stalls, func(s *event) bool {
		return s.To-s.From > 900*ms && during(j.faults, s.From, s.From+100*ms, func(f *event) bool {
			return strings.HasPrefix(f.Note, "pause-") && f.Note != "pause-node" || f.Note == "several"
		})
	})
	for _, f := range j.faults {
		j.check("the cluster recovers", f.Err == "", f)
	}
	var dials []*event
	for _, e := range played {
		if e.Op == "node" {
			dials = append(dials, e)
			continue
		}
		j.excusable(e.Op, e.Err == "", e.Err == "timely" && (during(j.faults, e.From, e.To, nil) || j.stalled(e.From, e.To, 0)), e)
	}
	j.judgeNodes(dials)
	j.flood = floodIn(j.txns)
	byTable, byTxn := map[rowlock.Table][]*claim{}, map[string][]*claim{}
	for id, calls := range j.txns {
		slices.SortFunc(calls, func(a, b *event) int { return a.N - b.N })
		j.judgeErrors(calls)
		j.judgeDoubt(calls)
		byTxn[id] = j.claimsOf(calls)
		for _, c := range byTxn[id] {
			byTable[c.Table] = append(byTable[c.Table], c)
		}
	}
	byGate := map[gate][]*claim{}
	for _, claims := range byTable {
		slices.SortFunc(claims, func(a, b *claim) int { return cmp.Compare(a.From, b.From) })
		for _, c := range claims {
			for _, at := range c.gates() {
				byGate[at] = append(byGate[at], c)
			}
		}
	}
	j.crowded = map[gate][]*event{}
	for at, claims := range byGate {
		slices.SortFunc(claims, func(a, b *claim) int { return cmp.Compare(a.From, b.From) })
		j.crowded[at] = j.crowdedTimes(at, claims)
	}
	for _, claims := range byTable {
		j.judgeCalls(claims)
		j.judgeBlocking(claims)
		j.judgeHolds(claims)
		j.judgeReleases(claims)
	}
	j.judgeDeadlocks(byTxn, byTable)
	j.judgeFailovers(byTable)
	return j
}

// judgeFailovers requires that each shard of a killed or paused node grants again in 6 s, the bound if it led etcd too.
func (j *court) judgeFailovers(byTable map[rowlock.Table][]*claim) {
	for _, f := range j.faults {
		for k := f.Shards; k != 0 && (f.Note == "kill-node" || f.Note == "pause-node"); k &= k - 1 {
			first := &event{Op: "nothing", To: never}
			for table, claims := range byTable {
				for _, c := range claims {
					if table.IsSharded() || int(table%shards) != k.first() {
						break
					}
					if c.Got != 0 && c.From > f.From+100*ms && c.To > f.From+time.Second && c.To < first.To {
						first = c.event
					}
				}
			}
			j.slowestFailover = max(j.slowestFailover, first.To-f.From)
			j.excusable("failover in 6 s", first.To-f.From <= 6*time.Second, j.stalled(f.From, first.To, 300*ms), f, first)
		}
	}
}

func (j *court) read(dir string) (played []*event) {
	files, _ := filepath.Glob(filepath.Join(dir, "record*.jsonl"))
	for _, name := range files {
		for _, e := range j.align(eventsIn(name)) {
			switch calls := j.txns[e.Txn]; {
			case e.Op == "fault":
				j.faults = append(j.faults, e)
			case e.Op == "stall":
				j.stalls = append(j.stalls, e)
			case e.Op == "client":
				j.leases[e.Client] = e.Lease
			case e.Txn == "":
				played = append(played, e)
			default:
				j.txns[e.Txn] = append(slices.DeleteFunc(calls, func(o *event) bool { return o.N == e.N }), e)
			}
		}
	}
	return played
}

func eventsIn(name string) (all []*event) {
	f, _ := os.Open(name)
	defer f.Close()
	for lines := json.NewDecoder(f); ; {
		e := new(event)
		if lines.Decode(e) != nil {
			return all
		}
		all = append(all, e)
	}
}

// judgeErrors checks rule 18: an abort needs a fault of the transaction's own client or shards, and is never taken back.
func (j *court) judgeErrors(calls []*event) {
	var abort *event
	var touched keys
	released := never
	for _, e := range calls {
		if j.outcomes[cmp.Or(e.Err, "ok")]++; e.Via != "" {
			j.outcomes["(of all those, through the API)"]++
		}
		if e.Keys != 0 {
			if touched |= of(int(e.Table % shards)); e.Table.IsSharded() {
				touched = ^keys(0)
			}
		}
		if e.Op == "release" {
			released = min(released, e.From)
		}
		if e.Err == "aborted" && (abort == nil || e.To < abort.To) {
			abort = e
		}
	}
	for _, e := range calls {
		j.check("errors are of a known kind", e.Err != "other" || e.To > released, e)
		if e.Err == "unavailable" {
			caused := during(j.faults, e.From, e.To, func(f *event) bool {
				return f.Shards != 0 || f.Client == e.client() || f.ends(e) || f.Note == "pause-long-lease" ||
					f.Note == "overload" && j.flood.explains(e) && mayBeRefused(e, calls)
			})
			j.excusable("unavailable for a reason", caused, j.stalled(e.From, e.To, 300*ms), e)
		}
		if abort != nil && e.From > abort.To && e.To != 0 {
			j.check("abort is final", (e.Err != "" || e.Op == "idle") && e.Trusted == 0, abort, e)
		}
	}
	killed := func(e *event) bool { return e.Op == "kill" && e.From < abort.To }
	if from := calls[0].From; abort == nil || slices.ContainsFunc(calls, killed) {
		j.check("no abort without a cause", true)
	} else {
		caused := during(j.faults, from, abort.To, func(f *event) bool {
			return f.Shards&touched != 0 || f.Client == abort.client() || slices.Contains(f.Struck, abort.client()) || f.ends(abort)
		})
		j.excusable("no abort without a cause", caused, j.stalled(from, abort.To, 300*ms), calls[0], abort)
	}
}

func (j *court) print() error {
	var longest time.Duration
	for _, s := range j.stalls {
		longest = max(longest, s.To-s.From)
	}
	fmt.Printf("%d transactions, %d faults, %d stalls of our own (longest %v)\ncalls: %v\n", len(j.txns), len(j.faults), len(j.stalls), longest.Round(ms), j.outcomes)
	fmt.Println("slowest failover:", j.slowestFailover.Round(ms))
	if slices.Sort(j.doubts); j.doubts != nil {
		fmt.Println("clocks known within:", j.doubts[len(j.doubts)/2], "at the median, and at worst", slices.Max(j.doubts))
	}
	fmt.Printf("%-30s %9s %8s %7s\n", "check", "checked", "excused", "broken")
	var err error
	for _, name := range slices.Sorted(maps.Keys(j.tallies)) {
		t := j.tallies[name]
		fmt.Printf("%-30s %9d %8d %7d\n", name, t.checked, t.excused, t.broken)
		if t.broken > 0 {
			fmt.Println(strings.Join(t.proofs, "\n"))
			err = errors.Join(err, fmt.Errorf("broken: %s", name))
		}
	}
	if len(j.txns) == 0 {
		return errors.New("the record is empty")
	}
	return err
}
