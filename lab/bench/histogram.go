package bench

import (
	"encoding/json"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// A Histogram holds durations to within a microsecond or 1%, and failures as infinitely long ones.
type Histogram struct {
	hdr    *hdrhistogram.Histogram // of microseconds; nil while empty
	Failed int64
}

const longest = time.Hour

func (h *Histogram) values() *hdrhistogram.Histogram {
	if h.hdr == nil {
		h.hdr = hdrhistogram.New(1, longest.Microseconds(), 2)
	}
	return h.hdr
}

// Record adds d, or a failure.
func (h *Histogram) Record(d time.Duration, failed bool) {
	if failed {
		h.Failed++
		return
	}
	_ = h.values().RecordValue(min(max(d, 0), longest).Microseconds()) // fails only out of range
}

// Merge adds all of o to h.
func (h *Histogram) Merge(o Histogram) {
	h.Failed += o.Failed
	if o.hdr != nil {
		h.values().Merge(o.hdr)
	}
}

// Count includes the failures.
func (h Histogram) Count() int64 {
	if h.hdr == nil {
		return h.Failed
	}
	return h.Failed + h.hdr.TotalCount()
}

// Micros returns the qth quantile in microseconds: infinite if it falls among the failures, and zero if h is empty.
func (h Histogram) Micros(q float64) float64 {
	rank, succeeded := math.Ceil(q*float64(h.Count())), float64(h.Count()-h.Failed)
	switch {
	case rank > succeeded:
		return math.Inf(1)
	case rank == 0:
		return 0
	}
	return float64(h.hdr.ValueAtQuantile(100 * rank / succeeded))
}

// histogramJSON repeats a few quantiles for readers that do not decode HDR.
type histogramJSON struct {
	Count  int64  `json:"count"`
	Failed int64  `json:"failed"`
	P50    Number `json:"p50_us"`
	P99    Number `json:"p99_us"`
	Max    Number `json:"max_us"`
	HDR    string `json:"hdr,omitempty"` // the standard compressed form, in base64
}

// MarshalJSON implements json.Marshaler.
func (h Histogram) MarshalJSON() ([]byte, error) {
	j := histogramJSON{h.Count(), h.Failed, Number(h.Micros(0.5)), Number(h.Micros(0.99)), Number(h.Micros(1)), ""}
	if h.hdr != nil {
		text, err := h.hdr.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, err
		}
		j.HDR = string(text)
	}
	return json.Marshal(j)
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(b []byte) (err error) {
	var j histogramJSON
	err = json.Unmarshal(b, &j)
	if err == nil && j.HDR != "" {
		h.hdr, err = hdrhistogram.Decode([]byte(j.HDR))
	}
	h.Failed = j.Failed
	return err
}
