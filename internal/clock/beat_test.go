package clock

import (
	"testing"
	"time"
)

func TestABeatComesIntoStepWithAnyOther(t *testing.T) {
	for ahead := time.Duration(0); ahead < 3*beat; ahead += 7 * time.Millisecond {
		theirs := func(t Time) time.Duration { return time.Duration(t.Add(ahead)) % beat }
		sent := Time(time.Hour)
		for range 4 {
			FollowBeat(sent, theirs(sent))
			sent = sent.Add(5*beat - Phase(sent))
		}
		if arrived := theirs(sent); min(arrived, beat-arrived) > inStep {
			t.Errorf("at a clock that is %v ahead, a message arrives %v after the beat", ahead, arrived)
		}
	}
}
