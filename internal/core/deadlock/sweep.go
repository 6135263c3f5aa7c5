package deadlock

import (
	"slices"
	"time"

	"rowlock/internal/net/wire"
)

// SweepPatience is how long each step of a sweep waits for an owner before it goes on without.
const SweepPatience = 400 * time.Millisecond

// A Sweep is one look at the waits of all owners. It takes three steps: gather, check, and deliver verdicts.
// Requests and replies are listed by owner; nil is nothing to ask, or no answer.
type Sweep struct {
	vertices []vertex // strongest first
	checks   []*wire.SweepRequest
	cycles   []cycle
	passes   []waiter
}

// A vertex of the graph is a transaction, or one of its calls that only stands in a queue.
type vertex struct {
	*wire.Member          // the heaviest that it was seen
	calls        []waiter // whose edges lead from here
	soft         bool
}

type waiter struct {
	*wire.Waiter
	owner int
}

type cycle struct {
	victim *wire.Member
	checks []check // the victim's edge first
}

// A check is a place in Sweep.checks.
type check struct{ owner, index int }

// Plan chooses victims from what was gathered. It returns the checks that their cycles need, or nil if there is no cycle.
// They must not be sent before every owner has answered or been given up on.
func Plan(gathered []*wire.SweepReply) (*Sweep, []*wire.SweepRequest) {
	s := &Sweep{vertices: rank(gathered), checks: make([]*wire.SweepRequest, len(gathered))}
	asked := map[[2]int32]check{}
	for _, members := range s.graph().cycles() {
		victim := s.vertices[members[0]]
		if victim.soft {
			s.passes = append(s.passes, victim.calls[0])
			continue
		}
		var checks []check
		for i, v := range members {
			edge := [2]int32{v, members[(i+1)%len(members)]}
			if _, known := asked[edge]; !known {
				asked[edge] = s.ask(s.vertices[v], s.vertices[edge[1]].Id)
			}
			checks = append(checks, asked[edge])
		}
		s.cycles = append(s.cycles, cycle{victim.Member, checks})
	}
	if len(s.cycles)+len(s.passes) == 0 {
		return nil, nil
	}
	return s, s.checks
}

// Narrow returns the requests of a second gathering, or nil if none is needed. It is for waiters with too many blockers
// to list. Only a blocker that waits too can be on a cycle, and by now those are known.
func Narrow(gathered []*wire.SweepReply) []*wire.SweepRequest {
	if !slices.ContainsFunc(gathered, func(r *wire.SweepReply) bool { return len(r.GetWide()) > 0 }) {
		return nil
	}
	var among []*wire.TxnID
	listed := map[TxnID]bool{}
	list := func(id *wire.TxnID) {
		if id != nil && !listed[IDOf(id)] {
			listed[IDOf(id)], among = true, append(among, id)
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
	requests := make([]*wire.SweepRequest, len(gathered))
	for owner, reply := range gathered {
		if wide := reply.GetWide(); len(wide) > 0 {
			requests[owner] = &wire.SweepRequest{Gather: true, Wide: wide, Among: among}
		}
	}
	return requests
}

// Join returns all that two gatherings have found, for Plan.
func Join(first, second []*wire.SweepReply) []*wire.SweepReply {
	joined := make([]*wire.SweepReply, len(first))
	for owner := range joined {
		joined[owner] = &wire.SweepReply{Waiters: slices.Concat(first[owner].GetWaiters(), second[owner].GetWaiters())}
	}
	return joined
}

// rank lists each transaction once, strongest first. Calls that only stand in a queue come last,
// so that a cycle through one of them is blamed on it, and has no victim.
func rank(gathered []*wire.SweepReply) []vertex {
	var txns, queued []vertex
	places := map[TxnID]int{}
	for owner, reply := range gathered {
		for _, w := range reply.GetWaiters() {
			if w.Member.GetId() == nil || len(w.HolderClients) != len(w.Stamps) || len(w.HolderSeqs) != len(w.Stamps) {
				continue
			}
			i, known := places[IDOf(w.Member.Id)]
			if !known {
				i, places[IDOf(w.Member.Id)], txns = len(txns), len(txns), append(txns, vertex{Member: w.Member})
			} else if Weaker(txns[i].Member, w.Member) {
				txns[i].Member = w.Member
			}
			if w.Soft {
				queued = append(queued, vertex{w.Member, []waiter{{w, owner}}, true})
			} else {
				txns[i].calls = append(txns[i].calls, waiter{w, owner})
			}
		}
	}
	strongerFirst := func(a, b vertex) int { return compareWeights(b.Member, a.Member) }
	slices.SortFunc(txns, strongerFirst)
	slices.SortFunc(queued, strongerFirst)
	return append(txns, queued...)
}

func (w waiter) holder(i int) TxnID { return TxnID{w.HolderClients[i], w.HolderSeqs[i]} }

func (w waiter) hop() *wire.Hop {
	return &wire.Hop{Waiter: w.Member.GetId(), Call: w.Call, Shard: w.Shard, Epoch: w.Epoch}
}

func (s *Sweep) graph() graph {
	g, places := make(graph, len(s.vertices)), make(map[TxnID]int32, len(s.vertices))
	for v, n := range s.vertices {
		if id := IDOf(n.Id); n.soft {
			g[places[id]] = append(g[places[id]], int32(v))
		} else {
			places[id] = int32(v)
		}
	}
	for v, n := range s.vertices {
		for _, w := range n.calls {
			for i := range w.Stamps {
				if h, waits := places[w.holder(i)]; waits {
					g[v] = append(g[v], h)
				}
			}
		}
	}
	return g
}

// ask adds a check of an edge that the graph has.
func (s *Sweep) ask(n vertex, holder *wire.TxnID) check {
	for _, w := range n.calls {
		for i, stamp := range w.Stamps {
			if w.holder(i) == IDOf(holder) {
				hop, r := w.hop(), requestTo(s.checks, w.owner)
				hop.Stamp, r.Checks = stamp, append(r.Checks, &wire.Sighting{Hop: hop, Holder: holder})
				return check{w.owner, len(r.Checks) - 1}
			}
		}
	}
	panic("no such edge")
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
	for _, c := range s.cycles {
		if story, stands := retell(c.checks, checked); stands {
			first := c.checks[0]
			edge := s.checks[first.owner].Checks[first.index]
			proof := &wire.Probe{Target: c.victim, Length: uint32(len(c.checks)), Confirmation: &wire.Confirmation{Story: story}}
			r := requestTo(verdicts, first.owner)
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
	if found {
		return p.backoff
	}
	return max(p.backoff, min(took, longestRest/4))
}
