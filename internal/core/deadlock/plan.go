package deadlock

import (
	"slices"

	"rowlock/internal/net/wire"
)

// A plan is the victims that one gathering calls for, and the checks that their cycles need.
type plan struct {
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
	holds        bool // it has been granted a key for good, or has made several calls
	stranded     bool // see strandedRoles
}

// isSpared reports whether another member must be the victim of its cycles.
func (v vertex) isSpared() bool { return !v.soft && (v.stranded || isSilent(v.Member)) }

type waiter struct {
	*wire.Waiter
	owner int
}

type cycle struct {
	victim *wire.Member
	checks []check // the victim's edge first
}

// A check is a place in plan.checks.
type check struct {
	owner, index int
	perCycle     bool // no other cycle may share it
}

func (p *plan) sighting(c check) *wire.Sighting { return p.checks[c.owner].Checks[c.index] }

func newPlan(gathered []*wire.SweepReply) *plan {
	p := &plan{vertices: rank(gathered), checks: make([]*wire.SweepRequest, len(gathered))}
	asked := map[[2]int32]check{} // the latest check of each edge
	silent := 0
	for silent < len(p.vertices) && p.vertices[silent].isSpared() {
		silent++
	}
	for _, members := range p.graph().cyclesSparing(silent) {
		victim := p.vertices[members[0]]
		if victim.soft {
			p.passes = append(p.passes, victim.calls[0])
			continue
		}
		if victim.isSpared() {
			continue // and so are all the others
		}
		var checks []check
		for i, v := range members {
			edge := [2]int32{v, members[(i+1)%len(members)]}
			if c, known := asked[edge]; !known {
				asked[edge] = p.ask(p.vertices[v], p.vertices[edge[1]].Id)
			} else if c.perCycle {
				asked[edge] = p.askAgain(c)
			}
			checks = append(checks, asked[edge])
		}
		if slices.ContainsFunc(members, func(v int32) bool { return isSilent(p.vertices[v].Member) }) {
			p.sighting(checks[0]).StandsIn = true
		}
		p.sighting(checks[0]).OfVictim = true
		p.name(checks)
		p.cycles = append(p.cycles, cycle{victim.Member, checks})
	}
	return p
}

// A role is a transaction as the owners see it that hear its client, or as those do that do not.
// Only for a cycle through a call at the former can it be the victim, so each role has a vertex. An edge to it leads to both.
// For the third role, see strandedRoles.
type role struct {
	id               TxnID
	silent, stranded bool
}

func roleOf(m *wire.Member) role { return role{id: IDOf(m.Id), silent: isSilent(m)} }

// strandedRoles returns a third vertex for each transaction that is heard where it waits, and holds nothing but parts, of which one
// is at an owner that does not hear it. It may have made just one call, and then must not be a victim (rule 2). Only edges to such parts lead there.
func strandedRoles(txns []vertex, places map[role]int) (stranded []vertex) {
	listed := map[int]bool{}
	for _, v := range txns {
		for _, w := range v.calls {
			for i := 0; w.ToSilentParts && i < len(w.Stamps); i++ {
				if h, waits := places[role{id: w.holder(i)}]; waits && !txns[h].holds && !listed[h] {
					listed[h], stranded = true, append(stranded, vertex{Member: txns[h].Member, calls: txns[h].calls, stranded: true})
				}
			}
		}
	}
	return stranded
}

// rank lists each role once, strongest first. Calls that only stand in a queue come last,
// so that a cycle through one of them is blamed on it, and has no victim.
func rank(gathered []*wire.SweepReply) []vertex {
	var txns, queued []vertex
	places := map[role]int{}
	for owner, reply := range gathered {
		for _, w := range reply.GetWaiters() {
			if !wellFormed(w) {
				continue
			}
			id := roleOf(w.Member)
			i, known := places[id]
			if !known {
				i = len(txns)
				places[id], txns = i, append(txns, vertex{Member: w.Member})
			} else if Weaker(txns[i].Member, w.Member) {
				txns[i].Member = w.Member
			}
			txns[i].holds = txns[i].holds || w.Holds
			if w.Soft {
				queued = append(queued, vertex{Member: w.Member, calls: []waiter{{w, owner}}, soft: true})
			} else {
				txns[i].calls = append(txns[i].calls, waiter{w, owner})
			}
		}
	}
	strongerFirst := func(a, b vertex) int { return compareWeights(b.Member, a.Member) }
	stranded := strandedRoles(txns, places)
	slices.SortFunc(txns, strongerFirst)
	slices.SortFunc(queued, strongerFirst)
	return slices.Concat(stranded, txns, queued)
}

func wellFormed(w *wire.Waiter) bool {
	return w.Member.GetId() != nil && len(w.HolderClients) == len(w.Stamps) && len(w.HolderSeqs) == len(w.Stamps)
}

func (w waiter) holder(i int) TxnID { return TxnID{w.HolderClients[i], w.HolderSeqs[i]} }

func (w waiter) hop() *wire.Hop {
	return &wire.Hop{Waiter: w.Member.GetId(), Call: w.Call, Shard: w.Shard, Epoch: w.Epoch}
}

func (p *plan) graph() graph {
	g, places := make(graph, len(p.vertices)), make(map[role]int32, len(p.vertices))
	for v, n := range p.vertices {
		if id := roleOf(n.Member); n.soft {
			g[places[id]] = append(g[places[id]], int32(v))
		} else {
			id.stranded = n.stranded
			places[id] = int32(v)
		}
	}
	someSilent := len(p.vertices) > 0 && p.vertices[0].isSpared()
	for v, n := range p.vertices {
		for _, w := range n.calls {
			for i := range w.Stamps {
				if h, waits := places[role{id: w.holder(i)}]; waits {
					if w.ToSilentParts && !w.Soft && !p.vertices[h].holds {
						h = places[role{id: w.holder(i), stranded: true}]
					}
					g[v] = append(g[v], h)
				}
				if !someSilent {
					continue
				}
				if h, waits := places[role{id: w.holder(i), silent: true}]; waits {
					g[v] = append(g[v], h)
				}
			}
		}
	}
	return g
}

// ask adds a check of an edge that the graph has.
func (p *plan) ask(n vertex, holder *wire.TxnID) check {
	for _, w := range n.calls {
		for i, stamp := range w.Stamps {
			if w.holder(i) == IDOf(holder) {
				hop, r := w.hop(), requestTo(p.checks, w.owner)
				hop.Stamp, r.Checks = stamp, append(r.Checks, &wire.Sighting{Hop: hop, Holder: holder, PassedOver: isSilent(n.Member)})
				return check{w.owner, len(r.Checks) - 1, w.PerCycle}
			}
		}
	}
	panic("no such edge")
}

// askAgain adds a check of the same edge as c.
func (p *plan) askAgain(c check) check {
	r, was := p.checks[c.owner], p.sighting(c)
	r.Checks = append(r.Checks, &wire.Sighting{Hop: was.Hop, Holder: was.Holder, PassedOver: was.PassedOver})
	return check{c.owner, len(r.Checks) - 1, true}
}

// name lets the owners of a cycle's edges know it again in a later sweep, whoever leads that.
func (p *plan) name(cycle []check) {
	var edges, members uint64
	for _, c := range cycle {
		s := p.sighting(c)
		call := mix(IDOf(s.Hop.Waiter).hash(), mix(s.Hop.Call, uint64(s.Hop.Shard)))
		edges += mix(mix(call, IDOf(s.Holder).hash()), mix(s.Hop.Epoch, uint64(s.Hop.Stamp)))
		members += IDOf(s.Hop.Waiter).hash()
	}
	for _, c := range cycle {
		s := p.sighting(c)
		if s.Edges += mix(edges, 0); s.PassedOver {
			s.Members = members
		}
	}
}

func requestTo(requests []*wire.SweepRequest, owner int) *wire.SweepRequest {
	if requests[owner] == nil {
		requests[owner] = new(wire.SweepRequest)
	}
	return requests[owner]
}

// verdicts returns one for each cycle whose every edge was seen again. Passing is always safe, and needs no second look.
func (p *plan) verdicts(checked []*wire.SweepReply) []*wire.SweepRequest {
	verdicts := make([]*wire.SweepRequest, len(p.checks))
	for _, c := range p.cycles {
		if report, stands := retell(c.checks, checked); stands {
			first := c.checks[0]
			edge := p.sighting(first)
			proof := &wire.Probe{Target: c.victim, Length: uint32(len(c.checks)), Confirmation: &wire.Confirmation{Report: report}}
			r := requestTo(verdicts, first.owner)
			r.Verdicts = append(r.Verdicts, &wire.Sighting{Hop: edge.Hop, Holder: edge.Holder, Proof: proof, StandsIn: edge.StandsIn})
		}
	}
	for _, w := range p.passes {
		r := requestTo(verdicts, w.owner)
		r.Passes = append(r.Passes, w.hop())
	}
	return verdicts
}

// retell returns the report of a cycle as a confirmation would have left it: backwards, and cut short.
func retell(cycle []check, checked []*wire.SweepReply) (encoded []byte, stands bool) {
	var report wire.Report
	size := 0
	for _, c := range cycle {
		waits := checked[c.owner].GetChecked()
		if c.index >= len(waits) || waits[c.index].GetWaiter() == nil {
			return nil, false
		}
		if size <= maxReportBytes {
			report.Waits, size = append(report.Waits, waits[c.index]), size+waits[c.index].SizeVT()
		}
	}
	slices.Reverse(report.Waits)
	encoded, _ = report.MarshalVT()
	return encoded, true
}
