package coordinator

import (
	"slices"

	"rowlock/internal/placement/record"
)

// maySplit reports whether a start from this disk could give the cluster two quorums, if one disk is old.
// The voters are those of the freshest log, and so many nodes of the roster's circle are silent.
// The proof is in journal/heirs.md.
func maySplit(self record.Seat, others []record.Seat, voters []uint64, silent int) bool {
	answered := func(id uint64) bool {
		return id == self.ID || slices.ContainsFunc(others, func(s record.Seat) bool { return s.ID == id })
	}
	// A change of voters was on a majority of disks. If two of those have answered, one has not gone back.
	// An even number of voters may be one more, for a log can end in a removal that was never committed.
	if present := count(voters, answered); present < len(voters)/2+2 {
		// Else the voters may have changed unseen: two silent nodes could be a quorum, or one and a learner that was promoted.
		learner := func(s record.Seat) bool { return s.ID != 0 && !s.Removed && !slices.Contains(s.Voters, s.ID) }
		if silent > 1 || silent == 1 && present < len(voters) && slices.ContainsFunc(others, learner) {
			return true
		}
	}
	// A member counts votes by its own log. So that log's voters must have no majority apart from a later one's.
	return slices.ContainsFunc(others, func(s record.Seat) bool {
		rival := func(id uint64) bool { return id != self.ID && (silent > 0 || answered(id)) }
		unknown := func(id uint64) bool { return rival(id) && !slices.Contains(self.Voters, id) }
		need, spared := len(s.Voters)/2+1, (len(self.Voters)-1)/2 // what its own majority leaves over
		return (s.Term > self.Term || s.Index > self.Index) && count(s.Voters, rival) >= need && count(s.Voters, unknown)+spared >= need
	})
}

func count(ids []uint64, is func(uint64) bool) (n int) {
	for _, id := range ids {
		if is(id) {
			n++
		}
	}
	return n
}
