package sim

import (
	"flag"
	"runtime"
	"strings"
	"testing"

	"rowlock/lab/suite"
)

var seeds = flag.Int("seeds", 300, "how many seeds to try")

func sweep(t *testing.T, first uint64, seeds int) Counts {
	counts, violations := Sweep(t.Context(), first, seeds, runtime.GOMAXPROCS(0))
	for _, v := range violations {
		t.Errorf("%v\nreplay it with: go run ./cmd/rowlock-lab sim --seed %d", v, v.Seed)
	}
	t.Log(counts)
	return counts
}

func TestEveryPromiseHolds(t *testing.T) {
	counts := sweep(t, 1, *seeds)
	// Holders pass most calls anyway, so it takes twice the seeds to see as many queues reordered.
	counts.Passes += sweep(t, uint64(1+*seeds), *seeds).Passes
	// A workload that no longer reached these would pass for nothing.
	for _, n := range []int{counts.Moves, counts.Coarsened, counts.Staged, counts.Victims, counts.Passes, counts.Aborts, counts.Unavailable,
		counts.Spanned, counts.Insisted, counts.KeptOut, counts.Yields, counts.Returned, counts.Unlocks} {
		if n < 50 {
			t.Fatal("too little happened")
		}
	}
	if counts.Doubted == 0 {
		t.Fatal("no transaction asked to release while in doubt")
	}
	if counts.Passive == 0 {
		t.Fatal("no cycle ran through a passive part")
	}
}

func TestEveryPromiseHoldsWhenSweepsRaceProbes(t *testing.T) {
	if sweep(t, firstEagerSeed, *seeds/4).Swept < 20 {
		t.Fatal("too little happened")
	}
}

func TestEveryPromiseHoldsWhenCallsAreHeldBack(t *testing.T) {
	_, violations := Sweep(t.Context(), firstNarrowSeed, *seeds/4, runtime.GOMAXPROCS(0))
	for _, v := range violations {
		t.Errorf("%v\nreplay it with: go run ./cmd/rowlock-lab sim --seed %d", v, v.Seed)
	}
}

func TestEveryPromiseHoldsWhenOwnersAreNeverIdle(t *testing.T) {
	_, violations := Sweep(t.Context(), firstRestlessSeed, *seeds/4, runtime.GOMAXPROCS(0))
	for _, v := range violations {
		t.Errorf("%v\nreplay it with: go run ./cmd/rowlock-lab sim --seed %d", v, v.Seed)
	}
}

func TestEveryPromiseHoldsWhenWorkIsSliced(t *testing.T) {
	if sweep(t, firstSlicedSeed, *seeds/2).Victims < 20 {
		t.Fatal("too little happened")
	}
}

func TestEveryPromiseHoldsWhenOwnersShareLinks(t *testing.T) {
	if sweep(t, firstManyOwnersSeed, *seeds/2).Victims < 20 {
		t.Fatal("too little happened")
	}
}

func TestEveryPromiseHoldsInAnUpheaval(t *testing.T) {
	if counts := sweep(t, firstUpheavalSeed, *seeds); counts.Moves < 200 || counts.Surveyed < 200 {
		t.Fatal("too little happened")
	}
}

func TestEveryPromiseHoldsWhenTroubleLasts(t *testing.T) {
	if counts := sweep(t, firstLastingSeed, *seeds/2); counts.Scans < 1000 || counts.Victims < 20 {
		t.Fatal("too little happened")
	}
}

func TestEveryPromiseHoldsWhenCallsStepAside(t *testing.T) {
	if sweep(t, firstCrowdedSeed, *seeds/6).SteppedAside < 20 {
		t.Fatal("too little happened")
	}
}

// Any change to the core can give a seed another course, so the cause that each of these has shown also has a test of its own.
func TestAShortPauseOfAnOwnerMakesNoCallUnavailable(t *testing.T) {
	sweep(t, 5040100889, 1)
}

func TestNoSeedHasAVictimOfACallThatHadReturned(t *testing.T) {
	sweep(t, 1000920200, 1)
}

func TestACallOnOneCreditDoesNotHideItsWaitInSixtyFourShards(t *testing.T) {
	sweep(t, 8040025745, 1)
}

func TestTwoShortPausesOfABusyOwnerMakeNoCallUnavailable(t *testing.T) {
	suite.KnownIssueByTiming(t)
	sweep(t, 4079006971, 1)
}

func TestNoSeedHasACycleThatStandsTooLong(t *testing.T) {
	suite.KnownIssueByTiming(t)
	sweep(t, 53100631, 1)
	sweep(t, 7095700703, 1)
	sweep(t, 8073002917, 1)
	sweep(t, 7070076793, 1)
	sweep(t, 5073005490, 1)
}

func TestNoSeedHasACallThatWaitsForNobody(t *testing.T) {
	suite.KnownIssueByTiming(t)
	sweep(t, 2094700312, 1)
	sweep(t, 2007700604, 1)
}

func TestTwoCallsOfOneTransactionThatSpanShardsDoNotStarve(t *testing.T) {
	suite.KnownIssueByTiming(t)
	sweep(t, 8094701083, 1)
	sweep(t, 8073025500, 1)
}

func TestNoSeedHasACycleThatStandsThroughAPartThatHasSteppedAside(t *testing.T) {
	suite.KnownIssueByTiming(t)
	sweep(t, 8070010945, 1)
	sweep(t, 8088001302, 1)
	sweep(t, 8070080328, 1)
}

func TestNoSeedHasTwoVictimsForOneCycle(t *testing.T) {
	suite.KnownIssueByTiming(t)
	sweep(t, 70026681, 1)
	sweep(t, 3070006371, 1)
	sweep(t, 2070067813, 1)
}

func TestNoSeedHidesAWaitBehindPartsThatWaitForCredit(t *testing.T) {
	suite.KnownIssueByTiming(t)
	sweep(t, 8070010073, 1)
}

func TestNoSeedHasACallOfACrowdRefusedAsOverload(t *testing.T) {
	suite.KnownIssueByTiming(t)
	sweep(t, 8070016001, 1)
	sweep(t, 8070021944, 1)
	sweep(t, 8070038471, 1)
	sweep(t, 8070063735, 1)
	sweep(t, 8070072323, 1)
	sweep(t, 8073011007, 1)
	sweep(t, 8073013758, 1)
}

func TestNoSeedHasAYieldToAShardThatIsWell(t *testing.T) {
	suite.KnownIssueByTiming(t)
	sweep(t, 4088001483, 1)
	sweep(t, 2070081040, 1)
}

func TestASeedRepeatsItself(t *testing.T) {
	for i := range uint64(28) {
		seed := i
		if i >= 22 {
			seed += firstLastingSeed
		} else if i >= 15 {
			seed += firstUpheavalSeed
		}
		var first, second strings.Builder
		traced, _ := Run(seed, &first)
		_, _ = Run(seed, &second)
		if first.String() != second.String() {
			t.Errorf("seed %d gave two traces", seed)
		}
		if untraced, _ := Run(seed, nil); untraced != traced {
			t.Errorf("seed %d goes differently when traced:\n%v\n%v", seed, traced, untraced)
		}
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		_, _ = Run(seed, nil)
	}
}
