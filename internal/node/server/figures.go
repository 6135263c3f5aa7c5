package server

import (
	"cmp"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
)

// What operators see is the node's, whichever worker it comes from.

// Stats describes the node now.
func (s *Server) Stats() (stats Stats) {
	s.Look(func(o *owner.Owner, now clock.Time) { stats.Add(o.Stats(now)) })
	slices.SortFunc(stats.Shards, func(a, b ShardStats) int { return a.Shard - b.Shard })
	return stats
}

// WaitTimes returns the totals since the node started.
func (s *Server) WaitTimes() (sum owner.WaitTimes) {
	s.Look(func(o *owner.Owner, _ clock.Time) {
		times := o.WaitTimes()
		sum.Sum += times.Sum
		for i, n := range times.Counts {
			sum.Counts[i] += n
		}
	})
	return sum
}

// Jams lists the tables that are jammed now, the longest first.
func (s *Server) Jams() (jams []owner.Jam) {
	s.Look(func(o *owner.Owner, now clock.Time) { jams = append(jams, o.Jams(now)...) })
	slices.SortStableFunc(jams, func(a, b owner.Jam) int { return cmp.Compare(b.Lasted, a.Lasted) })
	return jams
}

// Deadlocks returns the most recent ones, oldest first.
func (s *Server) Deadlocks() (recent []owner.Deadlock) {
	s.Look(func(o *owner.Owner, _ clock.Time) { recent = append(recent, o.Deadlocks()...) })
	slices.SortStableFunc(recent, func(a, b owner.Deadlock) int { return cmp.Compare(a.At, b.At) })
	return recent
}

// Yields returns the most recent ones, oldest first.
func (s *Server) Yields() (recent []owner.Yield) {
	s.Look(func(o *owner.Owner, _ clock.Time) { recent = append(recent, o.Yields()...) })
	slices.SortStableFunc(recent, func(a, b owner.Yield) int { return cmp.Compare(a.At, b.At) })
	return recent
}

// UnreachableReports is owner.Owner.UnreachableReports.
func (s *Server) UnreachableReports() map[string]uint64 {
	counts := map[string]uint64{}
	s.Look(func(o *owner.Owner, _ clock.Time) {
		for addr, n := range o.UnreachableReports() {
			counts[addr] += n
		}
	})
	return counts
}
