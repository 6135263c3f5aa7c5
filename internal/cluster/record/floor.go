package record

// maxClockLead is how many epochs a start skips at most on a clock's word. That is over five years, and a twentieth of all epochs.
const maxClockLead = 50_000

// KeepPace returns c, which is about to begin a raft group, with a Floor that has risen by at least one for each hour of its life.
// hour counts from 1970. The time does not go back with the folders, so a start from old copies of all of them still
// begins above the epochs that were used since, once the hours have caught up with those. Nothing else rests on it, and a
// clock that is far out is only taken as the new measure. journal/old-folders.md says why the step is no shorter.
func (c Cluster) KeepPace(hour int64) Cluster {
	floor, due := int64(c.Floor), hour-c.ZeroHour
	if c.ZeroHour == 0 || due < 0 || due > floor+maxClockLead {
		c.ZeroHour = hour - floor
	} else {
		c.Floor = uint64(max(floor, due))
	}
	return c
}
