package compare

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// A target bounds a figure, or its ratio to the best of some others in the same round.
// Figures are named "trial/system/figure".
type target struct {
	what, figure, over string
	atMost, atLeast    float64 // with neither, the figure must be zero
}

// ours returns the target that one of rowlock's figures be zero.
func ours(trial, figure string) target {
	return target{what: trial + " " + figure, figure: trial + "/rowlock/" + figure}
}

func overPrevious(trial, figure string) target {
	t := ours(trial, figure)
	t.what, t.over = t.what+" over the previous version's", trial+"/previous/"+figure
	return t
}

// per divides by another of rowlock's figures.
func (t target) per(trial, figure string) target {
	other := ours(trial, figure)
	t.what, t.over = t.what+" over "+other.what, other.figure
	return t
}

func (t target) most(bound float64) target {
	t.atMost = bound
	return t
}

func (t target) least(bound float64) target {
	t.atLeast = bound
	return t
}

// measure returns t's figure or ratio in one round, or NaN if something that it needs was not run.
func (t target) measure(round figures) float64 {
	if t.over == "" {
		return round.get(t.figure)
	}
	var others []float64
	for name := range strings.FieldsSeq(t.over) {
		others = append(others, round.get(name))
	}
	if t.atLeast > 0 {
		return round.get(t.figure) / slices.Max(others)
	}
	return round.get(t.figure) / slices.Min(others)
}

func (t target) verdict(value float64) (bound, verdict string) {
	bound, met := fmt.Sprint("at most ", number(t.atMost)), value <= t.atMost
	if t.atLeast > 0 {
		bound, met = fmt.Sprint("at least ", number(t.atLeast)), value >= t.atLeast
	}
	switch {
	case math.IsNaN(value):
		return bound, "not measured"
	case met:
		return bound, "met"
	}
	return bound, "MISSED"
}
