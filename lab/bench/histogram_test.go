package bench

import (
	"encoding/json"
	"math"
	"testing"
	"time"
)

func TestAFailureIsInfinitelySlow(t *testing.T) {
	var h Histogram
	for i := range 99 {
		h.Record(time.Duration(i+1)*time.Microsecond, false)
	}
	h.Record(0, true)
	if p50, p99, most := h.Micros(0.5), h.Micros(0.99), h.Micros(1); p50 != 50 || p99 != 99 || !math.IsInf(most, 1) {
		t.Errorf("with one failure in 100, p50, p99 and the most are %v, %v and %v", p50, p99, most)
	}
	h.Record(0, true)
	if p99 := h.Micros(0.99); !math.IsInf(p99, 1) {
		t.Errorf("with two failures in 101, p99 is %v", p99)
	}
}

func TestSavedHistogramsMergeAsIfRecordedTogether(t *testing.T) {
	var parts [3]Histogram // the last stays empty
	var whole, merged Histogram
	for i := range 5000 {
		d, failed := time.Duration(i*i)*time.Microsecond, i%1000 == 0
		parts[min(i/4500, 1)].Record(d, failed)
		whole.Record(d, failed)
	}
	for _, part := range parts {
		var loaded Histogram
		if saved, err := json.Marshal(part); err != nil || json.Unmarshal(saved, &loaded) != nil {
			t.Fatalf("%s did not load: %v", saved, err)
		}
		merged.Merge(loaded)
	}
	for _, q := range []float64{0.01, 0.5, 0.99, 1} {
		if merged.Micros(q) != whole.Micros(q) {
			t.Errorf("quantile %v is %v, want %v", q, merged.Micros(q), whole.Micros(q))
		}
	}
}
