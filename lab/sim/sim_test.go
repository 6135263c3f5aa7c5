package sim

import (
	"flag"
	"io"
	"runtime"
	"strings"
	"testing"
)

var (
	first = flag.Uint64("first", 1, "the first seed to try")
	seeds = flag.Int("seeds", 1000, "how many seeds to try")
)

func TestEveryPromiseHolds(t *testing.T) {
	counts, violations := Sweep(t.Context(), *first, *seeds, runtime.GOMAXPROCS(0), io.Discard)
	for _, v := range violations {
		t.Errorf("%v\nreplay it with: go run ./cmd/rowlock-lab sim --seed %d", v, v.Seed)
	}
	t.Log(counts)
	// A workload that no longer reached these would pass for nothing.
	for i, n := range counts.all() {
		if *n < *seeds/100 {
			t.Errorf("too little happened: count %d is %d", i, *n)
		}
	}
}

func TestASeedRepeatsItself(t *testing.T) {
	for seed := range uint64(40) {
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
