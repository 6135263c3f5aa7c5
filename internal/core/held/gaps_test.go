package held

import (
	"math/rand/v2"
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
)

// closeSpans have ends of any length that often share their first bytes, or differ there by one.
func closeSpans(random *rand.Rand, n int) (spans []keyspace.Range) {
	prefix := make([]byte, random.IntN(9))
	for range n {
		b := slices.Clone(prefix)
		for range random.IntN(6) {
			b = append(b, []byte{0, 1, 2, 3, 128, 254, 255}[random.IntN(7)])
		}
		span := only(keyspace.Bytes(b))
		if random.IntN(50) == 0 && len(b) > len(prefix)+2 {
			span.Hi = keyspace.Bytes(append(b, 3))
		}
		spans = append(spans, span)
	}
	return spans
}

func TestTheWidestGapsAreThoseThatMeasuringAllWouldGive(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var r ruler
		var all []gap
		spans, n := joined(closeSpans(random, 200)), 1+random.IntN(30)
		for i := range len(spans) - 1 {
			if g, any := r.measure(spans[i].Hi, spans[i+1].Lo); any {
				g.after = i
				all = append(all, g)
			}
		}
		slices.SortFunc(all, widestFirst)
		got, want := r.widest(spans, n), all[:min(n, len(all))]
		must(t, slices.Equal(got, want), "the widest are %v, and not %v", got, want)
	}
}

func TestMergingRangesJoinsThemAsSortingWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		spans := closeSpans(random, 50)
		at := 1 + random.IntN(len(spans))
		got := joinedWith(joined(slices.Clone(spans[:at])), slices.Clone(spans[at:]))
		want := joined(spans)
		must(t, slices.Equal(got, want), "they are %v, and not %v", got, want)
	}
}
