package deadlock

import (
	"maps"
	"slices"
	"time"

	"rowlock/internal/wire"
)

// SweepPatience is how long each step of a sweep waits for an owner before it goes on without.
const SweepPatience = 400 * time.Millisecond

// A Sweep is one look at the waits of all owners. It takes three steps: gather, check, and deliver verdicts.
// Requests and replies are listed by owner; nil is nothing to ask, or no answer.
type Sweep struct {
	waiters []waiter // strongest first
	checks  []*wire.SweepRequest
	cycles  [][]check // the victim's edge first
	passes  []waiter
}

type waiter struct {
	*wire.Waiter
	owner int
}

// A check is a place in Sweep.checks.
type check struct{ owner, index int }

// Plan chooses victims from what was gathered. It returns the checks that their cycles need, or nil if there is no cycle.
// They must not be sent before every owner has answered or been given up on.
func Plan(gathered []*wire.SweepReply) (*Sweep, []*wire.SweepRequest) {
	s := &Sweep{waiters: rank(gathered), checks: make([]*wire.SweepRequest, len(gathered))}
	asked := map[[2]int32]check{}
	for _, cycle := range s.graph().cycles() {
		if w := s.waiters[cycle[0]]; w.Soft {
			s.passes = append(s.passes, w)
			continue
		}
		var checks []check
		for i, v := range cycle {
			edge := [2]int32{v, cycle[(i+1)%len(cycle)]}
			if _, known := asked[edge]; !known {
				asked[edge] = s.ask(s.waiters[v], s.waiters[edge[1]].Member)
			}
			checks = append(checks, asked[edge])
		}
		s.cycles = append(s.cycles, checks)
	}
	if len(s.cycles)+len(s.passes) == 0 {
		return nil, nil
	}
	return s, s.checks
}

// rank lists each transaction once, by its latest call, strongest first. Those who only stand in a queue come
// last, so that a cycle through one of them is blamed on it, and has no victim.
func rank(gathered []*wire.SweepReply) []waiter {
	latest := map[TxnID]waiter{}
	for owner, reply := range gathered {
		for _, w := range reply.GetWaiters() {
			id, whole := IDOf(w.Member.GetId()), len(w.HolderClients) == len(w.Stamps) && len(w.HolderSeqs) == len(w.Stamps)
			if whole && w.Call > latest[id].GetCall() {
				latest[id] = waiter{w, owner}
			}
		}
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b waiter) int {
		switch {
		case a.Soft == b.Soft:
			return compareWeights(b.Member, a.Member)
		case a.Soft:
			return 1
		}
		return -1
	})
}

func (w waiter) holder(i int) TxnID { return TxnID{w.HolderClients[i], w.HolderSeqs[i]} }

func (w waiter) hop() *wire.Hop {
	return &wire.Hop{Waiter: w.Member.GetId(), Call: w.Call, Shard: w.Shard, Epoch: w.Epoch}
}

func (s *Sweep) graph() graph {
	places := make(map[TxnID]int32, len(s.waiters))
	for v, w := range s.waiters {
		places[IDOf(w.Member.GetId())] = int32(v)
	}
	g := make(graph, len(s.waiters))
	for v, w := range s.waiters {
		for i := range w.Stamps {
			if h, waits := places[w.holder(i)]; waits {
				g[v] = append(g[v], h)
			}
		}
	}
	return g
}

func (s *Sweep) ask(w waiter, holder *wire.Member) check {
	i := 0
	for w.holder(i) != IDOf(holder.GetId()) {
		i++
	}
	hop := w.hop()
	hop.Stamp = w.Stamps[i]
	r := requestTo(s.checks, w.owner)
	r.Checks = append(r.Checks, &wire.Sighting{Hop: hop, Holder: holder.GetId()})
	return check{w.owner, len(r.Checks) - 1}
}

func requestTo(requests []*wire.SweepRequest, owner int) *wire.SweepRequest {
	if requests[owner] == nil {
		requests[owner] = new(wire.SweepRequest)
	}
	return requests[owner]
}

// Verdicts returns one for each cycle whose every edge was seen again. Passing is always safe, and needs no second look.
func (s *Sweep) Verdicts(checked []*wire.SweepReply) []*wire.SweepRequest {
	verdicts := make([]*wire.SweepRequest, len(s.checks))
	for _, cycle := range s.cycles {
		if story, stands := retell(cycle, checked); stands {
			edge := s.checks[cycle[0].owner].Checks[cycle[0].index]
			proof := &wire.Probe{Target: &wire.Member{Id: edge.Hop.Waiter}, Length: uint32(len(cycle)), Confirmation: &wire.Confirmation{Story: story}}
			r := requestTo(verdicts, cycle[0].owner)
			r.Verdicts = append(r.Verdicts, &wire.Sighting{Hop: edge.Hop, Holder: edge.Holder, Proof: proof})
		}
	}
	for _, w := range s.passes {
		r := requestTo(verdicts, w.owner)
		r.Passes = append(r.Passes, w.hop())
	}
	return verdicts
}

// retell returns the story of a cycle as a confirmation would have left it: backwards, and cut short.
func retell(cycle []check, checked []*wire.SweepReply) (encoded []byte, stands bool) {
	var story wire.Story
	size := 0
	for _, c := range cycle {
		waits := checked[c.owner].GetChecked()
		if c.index >= len(waits) || waits[c.index].GetWaiter() == nil {
			return nil, false
		}
		if size <= maxStoryBytes {
			story.Waits, size = append(story.Waits, waits[c.index]), size+waits[c.index].SizeVT()
		}
	}
	slices.Reverse(story.Waits)
	encoded, _ = story.MarshalVT()
	return encoded, true
}

// A Pace spaces one node's sweeps.
type Pace struct{ backoff time.Duration }

const (
	// SweepGap is the least time between two sweeps, or two requests for one.
	SweepGap    = 20 * time.Millisecond
	longestRest = 500 * time.Millisecond
)

// Rest returns how long to wait after a sweep. That doubles while they find nothing, as beside a standing chain.
// idle is how long the node had been ready before this one was asked for.
func (p *Pace) Rest(idle, took time.Duration, found bool) time.Duration {
	if found || idle > longestRest {
		p.backoff = 0
	}
	p.backoff = min(max(2*p.backoff, SweepGap), longestRest)
	return max(p.backoff, min(took, longestRest/4))
}
