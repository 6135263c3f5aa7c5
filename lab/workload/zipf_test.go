package workload

import (
	"math"
	"testing"
)

func TestZipfDrawsEachRankByItsWeight(t *testing.T) {
	const ranks, draws = 8, 400_000
	for _, skew := range []float64{0, 0.6, 0.8, 0.99} {
		z, r := newZipf(ranks, skew), dice(1, 1)
		var got [ranks]float64
		for range draws {
			got[z.draw(r)]++
		}
		total := 0.0
		for i := range got {
			total += math.Pow(float64(i+1), -skew)
		}
		for i := range got {
			if want := draws * math.Pow(float64(i+1), -skew) / total; math.Abs(got[i]-want) > 4*math.Sqrt(want) {
				t.Errorf("skew %v: rank %d came %v times, want about %.0f", skew, i, got[i], want)
			}
		}
	}
}
