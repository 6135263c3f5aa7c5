package clock

import (
	"sync/atomic"
	"time"
)

const (
	// beat is short enough that hundreds of nodes make only small bursts.
	beat = 20 * time.Millisecond
	// inStep is about how long such a burst takes to answer. To chase a smaller difference would only shuffle it.
	inStep = beat / 8
)

// beatShift moves this process's beat onto another's.
var beatShift atomic.Int64

// Phase returns how long after one of this process's beats t is.
func Phase(t Time) time.Duration { return time.Duration(int64(t)+beatShift.Load()) % beat }

// ToBeat shortens a wait by less than a beat, so that it ends when those of the processes with the same beat do.
// A coordinator is then woken once for many routine messages, which costs it more than to answer one. Nothing else depends on that.
func ToBeat(d time.Duration) time.Duration {
	if d < beat {
		return d
	}
	return d - Phase(Now().Add(d))
}

// FollowBeat is told at what Phase of another process a message arrived there. After a few, what leaves on this process's beat arrives on that one's.
func FollowBeat(sent Time, arrived time.Duration) {
	late := (arrived%beat-Phase(sent)+2*beat+beat/2)%beat - beat/2
	if late.Abs() > inStep {
		beatShift.Store((beatShift.Load() + int64(beat+late/2)) % int64(beat))
	}
}
