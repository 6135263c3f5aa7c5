package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
)

const (
	// A node is well once it has had no verdict for firstWait. That doubles with each relapse, and is forgotten after longestWait of health.
	firstWait, longestWait = 20 * time.Second, 320 * time.Second
	// recovery is how long its capacity then takes to return.
	recovery = 20 * time.Second
	// At most one node in so many sheds its duties.
	shedOneIn = 3
)

// A Member is what a Ward is told of a node.
type Member struct {
	record.Member
	record.Burden // empty unless the node asks for its lease on time
	Grantor       bool
	// Shards has the smoothed load of each shard that it owns. Its own report lacks one that has only just come.
	Shards map[uint32]float64
}

// A Ward is the controller's memory of the nodes that are sick, or have lately been. The zero Ward is ready to use.
type Ward struct {
	patients map[string]*patient // by address
	charts   map[string]*chart   // likewise, of all members
	flights  map[uint32]flight   // by shard
	owners   map[uint32]string   // likewise, their addresses
	reviewed clock.Time
}

type patient struct {
	addr    string
	found   clock.Time    // its latest verdict
	wait    time.Duration // after that, until it is well
	well    clock.Time    // when it became so, or 0 while it is sick
	emptied bool          // it had no shards when it was last sick
}

// Review returns who is sick now. It is given those that the map has, which an earlier controller may have written, and how many grantors there are.
func (w *Ward) Review(sick record.Sick, members []Member, grantors int, now clock.Time) record.Sick {
	if w.patients == nil {
		*w = Ward{map[string]*patient{}, map[string]*chart{}, map[uint32]flight{}, map[uint32]string{}, now}
	}
	sick = slices.Clone(sick)
	for _, s := range sick {
		if p := w.patients[s.Addr]; p == nil || p.well != 0 && now.Sub(p.well) > window { // else its discharge has yet to be written
			w.admit(s.Addr, now)
		} else if now.Sub(w.reviewed) > window { // another controller has had the verdicts meanwhile
			p.found = now
		}
	}
	w.reviewed = now
	w.keepCharts(members, now)
	sure := sureFindings(members)
	for _, m := range members {
		f, found := verdict(m, sure[m.Addr], grantors)
		isNews := found && !sick.Has(m.Addr) && !w.isOnlyBusy(m, f, hasEquals(m, members, sure), now)
		if isNews && w.charts[m.Addr].accuse(now) {
			w.noteFlights(w.admit(m.Addr, now), m.Shards, now)
			sick = append(sick, record.SickNode{Name: m.Name, Addr: m.Addr, Seen: describe(f)})
		}
		if p := w.patients[m.Addr]; sick.Has(m.Addr) {
			if p.emptied = len(m.Shards) == 0; found {
				p.found, p.well = now, 0
			}
		}
	}
	for addr, p := range w.patients {
		if p.well == 0 && (now.Sub(p.found) >= p.wait || !sick.Has(addr)) {
			p.well = now
		}
	}
	maps.DeleteFunc(w.patients, func(addr string, p *patient) bool { return p.well != 0 && now.Sub(p.well) > longestWait })
	sick = slices.DeleteFunc(sick, func(s record.SickNode) bool { return w.patients[s.Addr].well != 0 })
	decideShedding(sick, members)
	return sick
}

// admit may be called again for a node whose verdict has yet to be written. That is no relapse.
func (w *Ward) admit(addr string, now clock.Time) *patient {
	if p := w.patients[addr]; p == nil {
		w.patients[addr] = &patient{addr: addr, found: now, wait: firstWait, emptied: true}
	} else if p.well != 0 {
		w.patients[addr] = &patient{addr: addr, found: now, wait: min(2*p.wait, longestWait), emptied: true}
	}
	return w.patients[addr]
}

// sureFindings returns those of the grantors, by the address of the node that each is about.
func sureFindings(members []Member) map[string][]record.Finding {
	sure := map[string][]record.Finding{}
	for _, m := range members {
		for _, f := range m.Findings {
			if m.Grantor && f.Sure {
				sure[f.Addr] = append(sure[f.Addr], f)
			}
		}
	}
	return sure
}

// verdict is rule 6. It returns the middle one of the findings.
func verdict(m Member, sure []record.Finding, grantors int) (middle record.Finding, found bool) {
	if m.Grantor {
		grantors--
	}
	if len(sure) <= grantors/2 {
		return middle, false
	}
	slices.SortFunc(sure, func(a, b record.Finding) int { return cmp.Or(cmp.Compare(a.By, b.By), cmp.Compare(a.Share, b.Share)) })
	return sure[len(sure)/2], true
}

func describe(f record.Finding) string {
	if f.By >= shortStall {
		return fmt.Sprintf("it keeps falling silent for %v or more", f.By)
	}
	return fmt.Sprintf("%.0f%% of its answers came %v late or more, and %.0f%% of other nodes'", 100*f.Share, f.By, 100*f.Usual)
}

// decideShedding is rule 8. Those that shed already come first, and go on however busy the others become, or shards would go to and fro.
func decideShedding(sick record.Sick, members []Member) {
	takers := slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.Draining || m.Capacity == 0 })
	most, spread := len(takers)/shedOneIn, widest(takers)
	var used float64
	for _, m := range takers {
		used += m.CoresUsed
	}
	for _, shedBefore := range []bool{true, false} {
		for i, s := range slices.Clone(sick) {
			if s.Sheds != shedBefore {
				continue
			}
			others := slices.DeleteFunc(slices.Clone(takers), func(m Member) bool { return m.Addr == s.Addr })
			var cores float64
			for _, m := range others {
				cores += m.Cores
			}
			hasDuties, hasRoom := len(others) < len(takers), s.Sheds || used <= flatOut*cores
			// Standbys must remain as far from their owners as they are, or one zone's loss could take both copies.
			if sick[i].Sheds = !hasDuties || most > 0 && hasRoom && widest(others) >= spread; sick[i].Sheds && hasDuties {
				takers, most = others, most-1
			}
		}
	}
}

// widest returns the greatest distance between two of the members.
func widest(members []Member) (d record.Distance) {
	for _, m := range members {
		d = max(d, members[0].DistanceTo(m.Place))
	}
	return d
}

// Recovered is rule 9. It returns the share of its capacity that a node counts with, which is above 0.
// One that has kept its shards counts in full, or it would lose them now.
func (w *Ward) Recovered(addr string, now clock.Time) float64 {
	if p := w.patients[addr]; p != nil && p.well != 0 && p.emptied {
		return min(max(float64(now.Sub(p.well))/float64(recovery), 0.01), 1)
	}
	return 1
}
