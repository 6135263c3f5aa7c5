package locktable

import (
	"slices"
	"sort"

	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// picks is the room of the latest PICK.
type picks struct {
	at   []uint32
	keys []keyspace.Key
}

// pick takes the first candidates of r that can be had without waiting. If they would make a replacement that has to wait,
// it takes only those that fit without one.
func (s *Shard) pick(w *Wait, r *Request, res *Result) {
	if w.Manner != wire.Manner_PEEK {
		w.Manner = wire.Manner_NO_WAIT
	}
	picked, hurried := s.findFree(w, r, mostHurried)
	if hurried > 0 { // a look at another wait can grant it a key that has been picked
		picked, _ = s.findFree(w, r, 0)
	}
	if w.Manner == wire.Manner_PEEK { // it sees far more than it will take, so no limit applies
		res.Outcome, res.Picked = Granted, picked
		return
	}
	if !s.picks.all(w, r, picked) {
		res.refuse(held.Invalid, 0)
		return
	}
	// If the answer is lost, a repeat could take a key that this has skipped in place of one that set the range's bounds.
	w.exactOnly = len(r.Keys) > r.Limit && len(picked) > 0 && int(picked[len(picked)-1]) >= len(picked)
	if s.try(w, res); res.Outcome == Conflict || res.Outcome == WouldCoarsen && w.anyObstacle(s.plan.Need, new(obstacle)) {
		free := len(picked)
		picked = s.pickExact(w, r, picked)
		res.Truncated = len(picked) < free
		s.picks.all(w, r, picked)
		s.try(w, res)
	}
	if res.Outcome == Granted || res.Outcome == WouldCoarsen {
		res.Picked = picked
	}
}

// findFree returns the first candidates that nothing is in the way of, and at how many waits that were due it has looked first.
func (s *Shard) findFree(w *Wait, r *Request, mostLooks int) (picked []uint32, looks int) {
	picked = s.picks.at[:0]
	var o obstacle
	for i := 0; i < len(r.Keys) && len(picked) < r.Limit; i++ {
		// A range that has stopped one candidate often stops the next, which then needs no search.
		stopped := o.lock.Form != held.Keys && o.lock.Keys.Contains(r.Keys[i])
		if !stopped {
			o = obstacle{}
			stopped = w.anyObstacle(s.picks.one(w, r, i), &o)
		}
		switch {
		case !stopped || s.hasAlready(w, r, i):
			picked = append(picked, uint32(i))
		case looks < mostLooks && s.makeWay(&o):
			looks, i = looks+1, i-1
		}
	}
	s.picks.at = picked
	return picked, looks
}

// pickExact returns those of picked that are still free, and fit without a replacement.
func (s *Shard) pickExact(w *Wait, r *Request, picked []uint32) []uint32 {
	picked = slices.DeleteFunc(picked, func(i uint32) bool {
		return w.anyObstacle(s.picks.one(w, r, int(i)), new(obstacle)) && !s.hasAlready(w, r, int(i))
	})
	fit := sort.Search(len(picked), func(n int) bool {
		s.picks.all(w, r, picked[:n+1])
		s.store.PlanExact(w.Holding, &w.ask, &s.plan)
		return s.plan.Status != held.Fits
	})
	rest := slices.DeleteFunc(picked[fit:], func(i uint32) bool { return !s.hasAlready(w, r, int(i)) })
	return picked[:fit+len(rest)]
}

// hasAlready reports whether w would need nothing for one candidate.
func (s *Shard) hasAlready(w *Wait, r *Request, i int) bool {
	if !w.Holding.Holds(r.Keys[i]) {
		return false
	}
	s.picks.one(w, r, i)
	s.store.PlanExact(w.Holding, &w.ask, &s.plan)
	return s.plan.Status == held.Fits && len(s.plan.Need) == 0
}

// one makes w ask for one candidate.
func (*picks) one(w *Wait, r *Request, i int) []held.Claim {
	w.askFor(r.Mode, r.Keys[i:i+1])
	return w.ask.Claims
}

// all makes w ask for the picked candidates, and reports whether they are distinct.
func (p *picks) all(w *Wait, r *Request, picked []uint32) bool {
	p.keys = p.keys[:0]
	for _, i := range picked {
		p.keys = append(p.keys, r.Keys[i])
	}
	keyspace.Sort(p.keys)
	w.askFor(r.Mode, p.keys)
	return keyspace.Ascending(p.keys)
}
