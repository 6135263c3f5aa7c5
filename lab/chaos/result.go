package chaos

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"rowlock/internal/node/api"
	"rowlock/lab/check"
	"rowlock/lab/traffic"
)

// A Result is what a run did and found.
type Result struct {
	Seed     uint64
	Faults   map[string]int // injected, by kind
	Timeline []Second

	Committed int            // bystanders
	Failed    map[string]int // bystanders, by error
	Settled   int

	RelayedLinks int64 // the most at any time

	Recoveries int // how often a process of the database has found the cluster closed, or has closed it

	Before, After []api.Stats      // of each node, idle
	Client        traffic.Progress // the last word of the client that is never killed

	Problems []string // what went wrong that no history shows: crashes, leaks, and failures to recover
	Report   *check.Report
}

// A Second is one line of the timeline.
type Second struct {
	Committed, Failed int
	Faults            []string `json:",omitempty"`
}

// Held reports whether all was well.
func (r *Result) Held() bool { return len(r.Problems) == 0 && r.Report.Held() }

const neverReleased = "transactions that were never released"

func (r *run) noteProgress(client string, p traffic.Progress) {
	const idleGoroutines, idleHeap = 200, 64 << 20
	if p.Idle && (p.Goroutines > idleGoroutines+8*r.Nodes || p.LiveHeap > idleHeap) {
		r.problem("client %s is left with %d goroutines and %d MiB of heap", client, p.Goroutines, p.LiveHeap>>20)
	}
	if p.Left > 0 {
		r.problem("client %s has %d %s", client, p.Left, neverReleased)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.second.Committed += p.Committed
	r.result.Committed += p.Committed
	r.result.Settled += p.Settled
	if p.Prepared > 0 {
		r.hasPrepared.Store(true)
	}
	for err, n := range p.Failed {
		r.second.Failed += n
		r.result.Failed[err] += n
	}
	if client == r.clientNames[0] {
		r.result.Client = p
	}
}

func (r *run) endSecond(second int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.second
	r.result.Timeline, r.second = append(r.result.Timeline, s), Second{}
	fmt.Fprintf(r.Live, "%5ds %8d committed %7d failed  %s\n", second, s.Committed, s.Failed, strings.Join(s.Faults, "; "))
}

func (r *Result) String() string {
	var b strings.Builder
	faults, byKind := summarize(r.Faults)
	fmt.Fprintf(&b, "\nseed %d: %d faults in %d s\n%s", r.Seed, faults, len(r.Timeline), byKind)
	failed, byError := summarize(r.Failed)
	fmt.Fprintf(&b, "\n%d settlements and %d short transactions committed; %d (%.1f%%) failed\n%s",
		r.Settled, r.Committed, failed, 100*float64(failed)/float64(max(r.Committed+failed, 1)), byError)
	if r.RelayedLinks > 0 {
		fmt.Fprintf(&b, "\nup to %d links went through relays\n", r.RelayedLinks)
	}
	if r.Recoveries > 0 {
		fmt.Fprintf(&b, "\nthe database has run its recovery in a closed cluster %d times\n", r.Recoveries)
	}
	if r.After != nil {
		r.printIdle(&b)
	}
	fmt.Fprintf(&b, "\n%v", r.Report)
	for _, problem := range r.Problems {
		fmt.Fprintf(&b, "\nPROBLEM %s\n", problem)
	}
	return b.String()
}

func (r *Result) printIdle(b io.Writer) {
	fmt.Fprintf(b, "\n%-6s %14s %14s %6s %8s\n", "idle", "goroutines", "heap MiB", "txns", "waiters")
	for i, s := range r.After {
		was := r.Before[i]
		fmt.Fprintf(b, "%-6s %6d -> %4d %6d -> %4d %6d %8d\n", nodeName(i), was.Goroutines, s.Goroutines, was.LiveHeap>>20, s.LiveHeap>>20, s.Txns, s.Waiters)
	}
	fmt.Fprintf(b, "%-6s %14d %14d\n", "c0", r.Client.Goroutines, r.Client.LiveHeap>>20)
}

func summarize(counts map[string]int) (total int, lines string) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		total += counts[name]
		lines += fmt.Sprintf("%9d %s\n", counts[name], name)
	}
	return total, lines
}
