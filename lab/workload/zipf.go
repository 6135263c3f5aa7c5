package workload

import (
	"math"
	"math/rand/v2"
)

// A zipf draws rank r of n, from 0, with weight 1/(r+1)^skew, for a skew in [0, 1).
// The standard library's needs a skew above 1. This is Hörmann and Derflinger's rejection-inversion.
type zipf struct {
	n            int64
	skew, lo, hi float64
}

func newZipf(n int64, skew float64) zipf {
	z := zipf{n: n, skew: skew}
	z.lo, z.hi = z.area(1.5)-1, z.area(float64(n)+0.5)
	return z
}

// area is the integral of the weight.
func (z zipf) area(x float64) float64 { return math.Pow(x, 1-z.skew) / (1 - z.skew) }

func (z zipf) draw(r *rand.Rand) int64 {
	if z.skew == 0 {
		return r.Int64N(z.n)
	}
	for {
		u := z.lo + r.Float64()*(z.hi-z.lo)
		x := math.Exp(math.Log(u*(1-z.skew)) / (1 - z.skew))
		k := min(max(math.Round(x), 1), float64(z.n))
		if k-x <= 0.4 || u >= z.area(k+0.5)-math.Pow(k, -z.skew) { // the first test only saves time
			return int64(k) - 1
		}
	}
}
