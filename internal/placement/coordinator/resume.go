package coordinator

import (
	"cmp"
	"slices"
	"time"

	"rowlock/internal/placement/record"
)

const (
	// doubt is how long a bare majority waits for a node that is silent. It is longer than a lease, so
	// that nobody still trusts a renewal that the majority may have forgotten.
	doubt = 6 * time.Second
	// stuck is how long the others wait for the freshest majority, which can fail to be a quorum
	// if the members were changing when they stopped.
	stuck = 20 * time.Second
	// greeted is how long a member waits, unless the voters are unanimous, so that other coordinators have time to greet its node.
	greeted = 600 * time.Millisecond
	// listen is how long the only voter waits, if it knows of nobody, for a greeting from a cluster that has outgrown its disk.
	listen = 1500 * time.Millisecond
)

// farBehind is about ten seconds of a small cluster's log.
const farBehind = 100

// A verdict says whether a member may start from its disk.
type verdict struct {
	start  bool
	absent []uint64 // the voters to remove afterwards, because they may know more than those that start
	voters []uint64 // by the freshest log, unless one voter goes on alone
	lost   uint64   // a voter to remove beforehand: see lostPartner
}

// mayResume decides for a member that has found no quorum for waited, given the other nodes' seats,
// and whether all have answered.
//
// A committed entry was on a majority of disks. If one more than a majority report, and at most one
// of them has gone back in time, the freshest log among them has every such entry. Only the
// freshest majority start, so a leader needs all their votes, and raft gives those to the freshest
// log alone. The rest then find a quorum, and join it as learners.
func mayResume(self record.Seat, others []record.Seat, all bool, waited time.Duration) verdict {
	seats := slices.DeleteFunc(append(slices.Clone(others), self), func(s record.Seat) bool {
		return s.ID == 0 || self.Alone() && s.Running && !s.Votes() // a stray learner's term must not stop it for ever
	})
	slices.SortFunc(seats, func(a, b record.Seat) int {
		return cmp.Or(cmp.Compare(b.Term, a.Term), cmp.Compare(b.Index, a.Index), cmp.Compare(a.ID, b.ID))
	})
	seats = slices.CompactFunc(seats, func(a, b record.Seat) bool { return a.ID == b.ID })
	voters := seats[0].Voters
	present := slices.DeleteFunc(slices.Clone(seats), func(s record.Seat) bool { return !slices.Contains(voters, s.ID) })
	// An only voter needs nobody's vote, so raft would not stop it if it were behind. And it needs nobody's help.
	if self.Alone() || len(voters) == 1 && slices.ContainsFunc(present, record.Seat.Alone) {
		return verdict{start: slices.Equal(voters, []uint64{self.ID})}
	}
	rank := 0 // among those that would run: the running ones, then the freshest
	before := true
	for _, s := range present {
		if before = before && s.ID != self.ID; before || s.Running {
			rank++
		}
	}
	majority := len(voters)/2 + 1
	v := verdict{voters: voters}
	if !slices.Contains(voters, self.ID) || len(present) < majority || rank >= majority {
		old := func(s record.Seat) bool { return !s.Running && s.Index+farBehind < seats[0].Index }
		v.start = waited > stuck && !old(self) && len(slices.DeleteFunc(slices.Clone(seats), old)) >= majority
		return v
	}
	if len(present) >= min(majority+1, len(voters)) {
		v.start = true
		return v
	}
	v.absent = slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool {
		return slices.ContainsFunc(present, func(s record.Seat) bool { return s.ID == id })
	})
	// If all have answered, no further log will come, and only leases are left to wait for. A majority took each renewal.
	// So unless that many nodes have just restarted, one that took it still has it, and a leader needs that one's vote.
	outwaited := all && restarted(append(slices.Clone(others), self)) < majority
	v.start = outwaited || waited > doubt
	return v
}

// restarted counts the nodes that may have forgotten a renewal that is still trusted.
func restarted(seats []record.Seat) (n int) {
	for _, s := range seats {
		if s.Uptime < record.Lease*11/10 {
			n++
		}
	}
	return n
}

// unanimous reports whether every voter has answered, and no seat knows of other voters. Those would have been
// chosen by a majority of these, so one that has not gone back would know, and there is nobody else to be greeted by.
func unanimous(self record.Seat, others []record.Seat) bool {
	voters, ids := slices.Sorted(slices.Values(self.Voters)), []uint64{self.ID}
	for _, s := range others {
		if len(s.Voters) > 0 && !slices.Equal(slices.Sorted(slices.Values(s.Voters)), voters) {
			return false
		}
		ids = append(ids, s.ID)
	}
	return len(voters) > 1 && !slices.ContainsFunc(voters, func(id uint64) bool { return !slices.Contains(ids, id) })
}
