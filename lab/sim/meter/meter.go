// Package meter counts the work of one step of an owner or a holder, so that the simulator can fail a step that is too long.
//
// The counting is not written into that code, where it would cost time, and where the next loop could be left without it.
// TestNoStepIsAsLargeAsItsInput, in package sim, builds a copy in which every function call and every turn of a loop counts
// as one. Moving or clearing memory with copy, append, slices.Insert or slices.Delete is not counted.
// In an ordinary build nothing is. There is one count, so a metered build runs one world at a time.
package meter

import (
	"fmt"
	"math"
	"runtime/debug"
)

// On is true in a metered build.
const On = false

// Bound is the most work in one step. That is under a millisecond's, and twice what the longest slice takes.
const Bound = 100_000

// A LongStep is one that has passed the bound.
type LongStep struct {
	Work  int
	Stack []byte // where it was at that point
}

func (s *LongStep) Error() string {
	return fmt.Sprintf("a step did %d units of work, and passed the bound of %d in:\n%s", s.Work, Bound, s.Stack)
}

var (
	step LongStep
	// Most is the work of the longest step so far.
	Most int
)

// Add counts n units of work.
func Add(n int) {
	step.Work += n
	if step.Work > Bound && step.Stack == nil {
		step.Stack = debug.Stack()
	}
	if step.Work > 1000*Bound {
		End() // one that was left to finish took four minutes and 30 GB
	}
}

// Each counts the elements of a slice that a library function is about to go through.
func Each[S ~[]E, E any](s S) S {
	Add(len(s))
	return s
}

// Exempt runs work that is done outside any step.
func Exempt(work func()) {
	if On {
		defer func(was LongStep) { step = was }(step)
		step.Work = math.MinInt
	}
	work()
}

// Count returns how much work something does. It is no part of a step.
func Count(work func()) (n int) {
	Exempt(func() {
		before := step.Work
		work()
		n = step.Work - before
	})
	return n
}

// Begin starts a step. What has been counted since the last was no part of one.
func Begin() {
	if On {
		step = LongStep{}
	}
}

// End panics with a *LongStep if the step has passed the bound. Otherwise it begins the next.
func End() {
	if !On {
		return
	}
	Most = max(Most, step.Work)
	if step.Work > Bound {
		panic(new(step))
	}
	Begin()
}
