package sim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"rowlock/lab/sim/world"
)

// Counts say how much evidence a verdict rests on.
type Counts struct {
	Seeds, Steps, Faults, Moves          int
	Txns, Grants, Coarsened, Staged      int
	Victims, Passes, Aborts, Unavailable int
	Unlocks, Surveyed, Scans             int
	Swept                                int // victims that a sweep chose
	Passive                              int // victims that were chosen at a passive part
	SteppedAside                         int // parts that were asked for in place of their grants
	Spanned, Insisted                    int // calls of several parts that were granted, and parts that a cycle called back
	Outgrown                             int // verdicts that were refused
	Doubted                              int // releases that were asked for after the trust in a lock had run out
	Yields, Returned, KeptOut            int // calls that yielded, retries that came back, and calls that waited outside a gate
	Simulated                            time.Duration
	LongestCycle                         time.Duration // of those that no fault touched, to the nearest audit
}

func (c *Counts) add(o Counts) {
	c.Seeds, c.Steps, c.Faults, c.Moves = c.Seeds+o.Seeds, c.Steps+o.Steps, c.Faults+o.Faults, c.Moves+o.Moves
	c.Txns, c.Grants, c.Coarsened, c.Staged = c.Txns+o.Txns, c.Grants+o.Grants, c.Coarsened+o.Coarsened, c.Staged+o.Staged
	c.Victims, c.Passes, c.Aborts, c.Unavailable = c.Victims+o.Victims, c.Passes+o.Passes, c.Aborts+o.Aborts, c.Unavailable+o.Unavailable
	c.Swept, c.Passive, c.Outgrown = c.Swept+o.Swept, c.Passive+o.Passive, c.Outgrown+o.Outgrown
	c.SteppedAside += o.SteppedAside
	c.Spanned, c.Insisted = c.Spanned+o.Spanned, c.Insisted+o.Insisted
	c.Doubted, c.Yields, c.Returned, c.KeptOut = c.Doubted+o.Doubted, c.Yields+o.Yields, c.Returned+o.Returned, c.KeptOut+o.KeptOut
	c.Unlocks, c.Surveyed, c.Scans = c.Unlocks+o.Unlocks, c.Surveyed+o.Surveyed, c.Scans+o.Scans
	c.Simulated, c.LongestCycle = c.Simulated+o.Simulated, max(c.LongestCycle, o.LongestCycle)
}

func (c Counts) String() string {
	return fmt.Sprintf("%d seeds, %d steps, %v of simulated time; %d faults and %d planned moves\n"+
		"%d transactions, %d grants (%d of several parts), %d parts called back, %d coarsenings, %d parts staged, %d calls kept outside, %d yields, %d returns\n"+
		"%d victims (%d by sweeps, %d at passive parts), %d verdicts outgrown, %d queues reordered, %d other aborts, %d calls unavailable, %d releases in doubt; longest undisturbed cycle %v",
		c.Seeds, c.Steps, c.Simulated.Round(time.Second), c.Faults, c.Moves, c.Txns, c.Grants, c.Spanned, c.Insisted, c.Coarsened, c.Staged, c.KeptOut, c.Yields, c.Returned,
		c.Victims, c.Swept, c.Passive, c.Outgrown, c.Passes, c.Aborts, c.Unavailable, c.Doubted, c.LongestCycle.Round(time.Millisecond))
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
	for _, n := range r.Nodes {
		stats := n.Owner.Stats(n.Clock())
		c.Coarsened, c.Passes = c.Coarsened+int(stats.Coarsenings), c.Passes+int(stats.Passes)
	}
	return c
}

// Sweep plays the seeds from first on, so many at a time, until all are done or ctx ends.
// It returns the violations in order of seed.
func Sweep(ctx context.Context, first uint64, seeds, parallel int) (total Counts, violations []*Violation) {
	var mu sync.Mutex
	var running sync.WaitGroup
	for lane := range parallel {
		running.Go(func() {
			for i := lane; i < seeds && ctx.Err() == nil; i += parallel {
				counts, violation := Run(first+uint64(i), nil)
				mu.Lock()
				total.add(counts)
				if violation != nil {
					violations = append(violations, violation)
				}
				mu.Unlock()
			}
		})
	}
	running.Wait()
	slices.SortFunc(violations, func(a, b *Violation) int { return cmp.Compare(a.Seed, b.Seed) })
	return total, violations
}
