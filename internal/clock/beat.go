package clock

import "time"

// beat is short enough that hundreds of nodes make only small bursts.
const beat = 20 * time.Millisecond

// ToBeat shortens a wait by less than a beat, so that it ends when those of other processes do, if their machines agree on the time of day.
// A coordinator is then woken once for many routine messages, which costs it more than to answer one. Nothing else depends on that.
func ToBeat(d time.Duration) time.Duration {
	if d < beat {
		return d
	}
	return d - time.Duration(time.Now().Add(d).UnixNano())%beat
}
