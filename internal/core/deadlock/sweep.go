package deadlock

import (
	"slices"
	"time"

	"rowlock/internal/net/wire"
)

const (
	// SweepPatience is how long each step of a sweep waits for an owner before it goes on without. It outlasts one lost packet,
	// and three steps of it leave room in the 2 s of rule 12.
	SweepPatience = wire.CycleBound / 5

	// After a sweep that found a cycle, its victims get a few round trips in which to release.
	shortestRest = 20 * time.Millisecond
	// longestRest and three steps must fit in those 2 s too.
	longestRest = wire.CycleBound / 4
	// These are about ten times what a sweep costs its leader.
	restPerOwner, restPerWaiter = time.Millisecond, 40 * time.Microsecond
)

// A Sweep is one look at the waits of all owners, as the node that leads it sees it.
// Requests and replies are listed by owner; nil is nothing to ask, or no answer.
type Sweep struct {
	phase    phase
	gathered []*wire.SweepReply // by the first gathering
	plan     *plan
	narrowed bool
	found    bool
}

// A phase says what the requests that are out ask for.
type phase int

const (
	gathering phase = iota
	checking
	delivering
	gatheringAgain // see narrow
)

// NewSweep returns a Sweep of so many owners, and its first requests.
func NewSweep(owners int) (*Sweep, []*wire.SweepRequest) {
	return new(Sweep), slices.Repeat([]*wire.SweepRequest{{Gather: true, SilentParts: true}}, owners)
}

// Next returns the requests that follow from the replies to the last, or nil at the end.
// It must not be called before every owner has answered or been given up on.
func (s *Sweep) Next(replies []*wire.SweepReply) []*wire.SweepRequest {
	switch s.phase {
	case gathering:
		s.gathered = replies
		return s.check(replies)
	case gatheringAgain:
		joined := make([]*wire.SweepReply, len(replies))
		for owner := range joined {
			joined[owner] = &wire.SweepReply{Waiters: slices.Concat(s.gathered[owner].GetWaiters(), replies[owner].GetWaiters())}
		}
		return s.check(joined)
	case checking:
		s.phase = delivering
		return s.plan.verdicts(replies)
	default:
		return s.narrow()
	}
}

// Found reports whether the sweep came upon a cycle. If so another should follow, since one can hide others.
func (s *Sweep) Found() bool { return s.found }

func (s *Sweep) check(gathered []*wire.SweepReply) []*wire.SweepRequest {
	s.plan = newPlan(gathered)
	if len(s.plan.cycles)+len(s.plan.passes) == 0 {
		return s.narrow()
	}
	s.phase, s.found = checking, true
	return s.plan.checks
}

// narrow begins the three steps again, once, if some waiters had too many blockers to list.
// Only a blocker that waits too can be on a cycle, and by now those are known.
func (s *Sweep) narrow() []*wire.SweepRequest {
	if s.narrowed || !slices.ContainsFunc(s.gathered, func(r *wire.SweepReply) bool { return len(r.GetWide()) > 0 }) {
		return nil
	}
	s.phase, s.narrowed = gatheringAgain, true
	among, requests := allWaiters(s.gathered), make([]*wire.SweepRequest, len(s.gathered))
	for owner, reply := range s.gathered {
		if wide := reply.GetWide(); len(wide) > 0 {
			requests[owner] = &wire.SweepRequest{Gather: true, SilentParts: true, Wide: wide, Among: among}
		}
	}
	return requests
}

func allWaiters(gathered []*wire.SweepReply) (all []*wire.TxnID) {
	listed := map[TxnID]bool{}
	list := func(id *wire.TxnID) {
		if id != nil && !listed[IDOf(id)] {
			listed[IDOf(id)], all = true, append(all, id)
		}
	}
	for _, reply := range gathered {
		for _, w := range reply.GetWaiters() {
			list(w.Member.GetId())
		}
		for _, w := range reply.GetWide() {
			list(w.Waiter)
		}
	}
	return all
}

// Rest returns how long the leader waits after the sweep, given how long it waited before it. Beside a standing chain sweeps
// are asked for all the time and find nothing, so it comes to rest about ten times as long as a sweep keeps it busy.
// It gets there by doubling: a knot of thousands has no cycle for a moment after each victim, and stands still behind the next.
func (s *Sweep) Rest(last time.Duration) time.Duration {
	if s.found {
		return shortestRest
	}
	rest := SweepGap(len(s.gathered))
	for _, reply := range s.gathered {
		rest += restPerWaiter * time.Duration(len(reply.GetWaiters()))
	}
	return min(rest, 2*max(last, shortestRest/2), longestRest)
}

// TakesOver reports whether a node that begins a sweep, so long after it ended its last, has just been asked in place of the nodes
// before it in the order of leaders. Those have then failed to answer someone, so the sweep should not wait to gather from them.
// A node that has been leading knows for itself which owners answer it.
func TakesOver(idle time.Duration) bool { return idle > longestRest+SweepPatience }

// SweepGap is the least time between two of one node's requests for a sweep. All owners may be asking the same leader.
func SweepGap(owners int) time.Duration {
	return min(max(restPerOwner*time.Duration(owners), shortestRest), longestRest)
}

const (
	longPath = 16 // hops; most cycles are shorter

	// Short chains come and go all the time, and a sweep reads every call that waits behind a settlement. So it takes both.
	suspectPath, suspectWait = 2, wire.LongAfter
)

// CallsForSweep reports whether a search may be on a cycle that probes are slow to break. It has come to a call that has waited so long.
func CallsForSweep(p *wire.Probe, waited time.Duration) bool {
	oldChain := !p.Fresh && p.Length >= suspectPath && waited >= suspectWait
	return p.Length >= longPath || p.Crowded || oldChain
}
