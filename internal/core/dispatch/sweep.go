package dispatch

import (
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// SweepJobs returns a job for each owner in use. All get the whole request, and find nothing for the edges of other owners' shards.
func (m *Map) SweepJobs(r *wire.SweepRequest) []owner.SweepJob {
	jobs := make([]owner.SweepJob, m.InUse())
	for i := range jobs {
		jobs[i].Request = r
	}
	return jobs
}

// SweepReply puts their replies together, finished or not.
func (m *Map) SweepReply(jobs []owner.SweepJob) *wire.SweepReply {
	reply := new(wire.SweepReply)
	for i := range jobs {
		reply.Waiters, reply.Wide = append(reply.Waiters, jobs[i].Reply.Waiters...), append(reply.Wide, jobs[i].Reply.Wide...)
	}
	for i, check := range jobs[0].Request.Checks {
		wait := new(wire.Wait) // an edge that its owner had no time for counts as gone
		if o := m.Owner(int(check.GetHop().GetShard())); o < len(jobs) && i < len(jobs[o].Reply.Checked) {
			wait = jobs[o].Reply.Checked[i]
		}
		reply.Checked = append(reply.Checked, wait)
	}
	return reply
}
