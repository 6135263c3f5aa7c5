package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/core/held"
	"rowlock/lab/sim/world"
)

// Counts say how much evidence a verdict rests on.
type Counts struct {
	Seeds, Steps, Faults, Moves          int
	Txns, Grants, Coarsened              int
	Victims, Passes, Aborts, Unavailable int
	Unlocks, Surveyed, Scans             int
	Spanned, Framed                      int // calls of several parts that were granted, and requests of several frames
	Recalls, Shadows                     int
	Doubted                              int // releases that were asked for after the trust in a lock had run out
	QueueYields                          int // of those below, the yields to a long queue
	Yields, Returned, Idlers             int // calls that yielded, retries that came back, and those whom the idle limit ended
	Packed                               int // times that a holding was seen with packed keys
	Unbroken, Pressed                    int // holdings that an adaptive budget has coarsened as runs of integers, and for want of memory
	KeptOut                              int // times that an audit has found a call outside a gate
	Passed                               int // times that the oldest call at a key was
	Phased                               int // calls that had a phase to join
	Compared                             int // times that a mirrored branch was compared with its copy
	Survived                             int // branches that a promoted standby has kept
	Attached                             int // prepared transactions
	Claims, GivenUp                      int // marked shards that a holder has opened again, and those that had none left
	Restored                             int // shards, from a log
	Closures                             int // that every owner has confirmed
	Unsent                               int // calls whose context ended before any of their requests had left
	Simulated                            time.Duration
	LongestCycle                         time.Duration // of those that met no more than one failover, to the nearest audit
}

// all returns those that are sums.
func (c *Counts) all() []*int {
	return []*int{
		&c.Seeds, &c.Steps, &c.Faults, &c.Moves, &c.Txns, &c.Grants, &c.Coarsened, &c.Victims, &c.Passes, &c.Aborts, &c.Unavailable,
		&c.Unlocks, &c.Surveyed, &c.Scans, &c.Spanned, &c.Framed, &c.Recalls, &c.Shadows, &c.Doubted, &c.Yields, &c.QueueYields, &c.Returned, &c.Idlers,
		&c.Packed, &c.Unbroken, &c.Pressed, &c.KeptOut, &c.Passed, &c.Phased, &c.Compared, &c.Survived, &c.Attached, &c.Claims, &c.Restored, &c.GivenUp, &c.Closures, &c.Unsent,
	}
}

func (c *Counts) add(o Counts) {
	theirs := o.all()
	for i, n := range c.all() {
		*n += *theirs[i]
	}
	c.Simulated, c.LongestCycle = c.Simulated+o.Simulated, max(c.LongestCycle, o.LongestCycle)
}

func (c Counts) String() string {
	return fmt.Sprintf("%d seeds, %d steps, %v of simulated time; %d faults, %d planned moves, %d comparisons of a copy, %d branches kept in failovers, %d attached, %d claims, %d logs restored, %d shards given up, %d closures\n"+
		"%d transactions, %d grants (%d of several parts), %d requests of several frames, %d shadows, %d coarsenings (%d of runs, %d for memory), %d yields (%d to a queue), %d returns\n"+
		"%d victims, %d recalls, %d queues reordered, %d calls beside a phase, %d idlers, %d other aborts, %d calls unavailable, %d releases in doubt; longest cycle %v",
		c.Seeds, c.Steps, c.Simulated.Round(time.Second), c.Faults, c.Moves, c.Compared, c.Survived, c.Attached, c.Claims, c.Restored, c.GivenUp, c.Closures,
		c.Txns, c.Grants, c.Spanned, c.Framed, c.Shadows, c.Coarsened, c.Unbroken, c.Pressed, c.Yields, c.QueueYields, c.Returned,
		c.Victims, c.Recalls, c.Passes, c.Phased, c.Idlers, c.Aborts, c.Unavailable, c.Doubted, c.LongestCycle.Round(ms))
}

func (r *run) total() Counts {
	c := r.counts
	c.Seeds, c.Steps, c.Simulated, c.Txns = 1, r.Steps, r.Now, len(r.txns)
	for _, f := range r.Faults {
		if f.Kind == world.Moving {
			c.Moves++
		} else {
			c.Faults++
		}
	}
	return c
}

func (r *run) addOwnersCounts(c *Counts) {
	for _, n := range r.Nodes {
		stats := n.Owner.Stats(n.Clock())
		c.Coarsened, c.Passes = c.Coarsened+int(stats.Coarsenings), c.Passes+int(stats.Passes)
		c.Unbroken, c.Pressed = c.Unbroken+int(stats.Coarsened[held.UnbrokenRun]), c.Pressed+int(stats.Coarsened[held.ShortOfMemory])
	}
}

// Sweep plays the seeds from first on, so many at a time, until all are done or ctx ends.
// It writes each violation to out as it is found, and returns them in order of seed.
func Sweep(ctx context.Context, first uint64, seeds, parallel int, out io.Writer) (total Counts, violations []*Violation) {
	var mu sync.Mutex
	var running sync.WaitGroup
	var taken atomic.Int64
	for range parallel {
		running.Go(func() {
			for i := taken.Add(1) - 1; i < int64(seeds) && ctx.Err() == nil; i = taken.Add(1) - 1 {
				counts, violation := Run(first+uint64(i), nil)
				mu.Lock()
				total.add(counts)
				if violation != nil {
					violations = append(violations, violation)
					fmt.Fprintln(out, violation)
				}
				mu.Unlock()
			}
		})
	}
	running.Wait()
	slices.SortFunc(violations, func(a, b *Violation) int { return cmp.Compare(a.Seed, b.Seed) })
	return total, violations
}

// Tally says how many violations each cause has, with the unknown ones last.
func Tally(violations []*Violation) string {
	counts := map[Cause]int{}
	for _, v := range violations {
		counts[v.Cause]++
	}
	var lines strings.Builder
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		if cause != "" {
			fmt.Fprintf(&lines, "%6d %s\n", counts[cause], cause)
		}
	}
	fmt.Fprintf(&lines, "%6d of an unknown cause", counts[""])
	return lines.String()
}
