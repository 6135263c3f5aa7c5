package check

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// A standstill is transactions that each hold some keys of a sharded table, and have one call out for others.
type standstill []struct{ held, asked []int64 }

const fewShards = 5

// firstIsOnCycle takes each call to wait for all its keys, and to hold none.
func (s standstill) firstIsOnCycle() bool {
	waitsFor := func(a, b int) bool {
		return a != b && slices.ContainsFunc(s[a].asked, func(key int64) bool { return slices.Contains(s[b].held, key) })
	}
	reached := []int{0}
	for i := 0; i < len(reached); i++ {
		for next := range s {
			if waitsFor(reached[i], next) && !slices.Contains(reached[1:], next) {
				reached = append(reached, next)
			}
		}
	}
	return slices.Contains(reached[1:], 0)
}

// script makes the first the victim.
func (s standstill) script() string {
	var b strings.Builder
	fmt.Fprintln(&b, "shards", fewShards)
	for i, t := range s {
		if len(t.held) > 0 {
			fmt.Fprintf(&b, "1 %c ask x %s sharded\n2 %[1]c got\n", 'A'+i, strings.Trim(fmt.Sprint(t.held), "[]"))
		}
		fmt.Fprintf(&b, "10 %c ask x %s sharded\n", 'A'+i, strings.Trim(fmt.Sprint(t.asked), "[]"))
	}
	return b.String() + "30 A fails deadlock\n"
}

func randomStandstill(dice *rand.Rand) standstill {
	const keys = 12
	s := make(standstill, 2+dice.IntN(4))
	for key := range int64(keys) {
		holder := dice.IntN(3 * len(s)) // or nobody
		for i := range s {
			if i == holder {
				s[i].held = append(s[i].held, key)
			} else if dice.IntN(5) == 0 {
				s[i].asked = append(s[i].asked, key)
			}
		}
	}
	for i := range s {
		if s[i].asked == nil {
			s[i].asked = []int64{keys + int64(i)}
		}
	}
	return s
}

func TestAVictimOnAShardedTableIsAcceptedIfItCanHaveBeenOnACycle(t *testing.T) {
	const rounds = 1000
	dice, possible := rand.New(rand.NewPCG(1, 2)), 0
	for range rounds {
		s := randomStandstill(dice)
		switch got, want := judge(t, s.script()).Verdicts[RealVictim].Violations == 0, s.firstIsOnCycle(); {
		case got && want:
			possible++
		case got != want:
			t.Fatalf("accepted is %v:\n%s", got, s.script())
		}
	}
	if possible < rounds/10 || possible > rounds*9/10 {
		t.Errorf("of %d victims %d can have been on a cycle", rounds, possible)
	}
}
