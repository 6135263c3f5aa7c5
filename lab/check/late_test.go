package check

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/history"
)

// In a knot, transaction i holds key i and asks for some of the others'. The first is made a victim.
type knot struct {
	asked, believed, host [5]int
	wants                 [5][]int
	faults                stalls
	script                string
}

func at(ms int) clock.Time { return instant(time.Duration(ms) * time.Millisecond).Earliest }

func newKnot(r *rand.Rand) (k knot) {
	for i := range k.asked {
		k.asked[i], k.believed[i], k.host[i] = 10+r.IntN(1500), 2000+r.IntN(3000), 1+r.IntN(3)
		k.script += fmt.Sprintf("1 %c ask x %d\n2 %[1]c got fence=1\n%[3]d %[1]c err nil\n%[4]d %[1]c ask x host=%[5]d",
			'A'+i, i, k.believed[i], k.asked[i], k.host[i])
		for other := range k.asked {
			if other != i && r.IntN(2) == 0 {
				k.wants[i], k.script = append(k.wants[i], other), fmt.Sprint(k.script, " ", other)
			}
		}
		k.script += "\n"
	}
	for i, from := 0, 0; i < 3; i++ {
		from += 1 + r.IntN(1200)
		to, host := from+1+r.IntN(1300), r.IntN(4)
		k.faults = append(k.faults, stall{host: int32(host), most: stallLimit, period: period{at(from), at(to)}})
		k.script += fmt.Sprintf("%d %c stall host=%d\n%d %[2]c unstall\n", from, 'P'+i, host, to)
	}
	k.script += "5000 A fails deadlock"
	return k
}

// late tries every cycle that begins with path.
func (k knot) late(path ...int) bool {
	for _, next := range k.wants[path[len(path)-1]] {
		if next == path[0] && k.isLate(path) || !slices.Contains(path, next) && k.late(append(path, next)...) {
			return true
		}
	}
	return false
}

func (k knot) isLate(members []int) bool {
	closed, until, cycle := clock.Time(0), never, []link{}
	for _, i := range members {
		closed, until = max(closed, at(k.asked[i])), min(until, at(k.believed[i]))
		cycle = append(cycle, link{waiter: &call{ask: &history.Event{Host: int32(k.host[i])}}})
	}
	return until.Sub(closed) > cycleLimit+k.faults.touching(cycle).excusing(closed, cycleLimit).extra(closed)
}

func TestALateCycleIsFoundWheneverTryingThemAllFindsOne(t *testing.T) {
	r, late := rand.New(rand.NewPCG(1, 1)), 0
	for range 3000 {
		k, c := newKnot(r), New(Config{})
		for _, e := range parse(t, k.script) {
			c.Add(e)
		}
		found := c.Finish().Verdicts[Broken].Violations > 0
		if k.late(0) {
			late++
		}
		if k.late(0) && !found || found && !slices.ContainsFunc([]int{0, 1, 2, 3, 4}, func(i int) bool { return k.late(i) }) {
			t.Fatalf("found is %v in\n%s", found, k.script)
		}
	}
	if late < 300 {
		t.Errorf("only %d knots had a late cycle", late)
	}
}
