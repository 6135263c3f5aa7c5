package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/balance"
	"rowlock/internal/cluster/record"
)

const (
	// A node is well once it has had no verdict for firstWait. That doubles with each relapse, and is forgotten after longestWait of health.
	firstWait, longestWait = 20 * time.Second, 320 * time.Second
	// recovery is how long its capacity then takes to return.
	recovery = 20 * time.Second
	// aftermath is how long a node's probes may still show a lateness that ended when its shards left.
	aftermath = 2 * window

	// settling is the time for a crowded owner to get relays and work off its pile, and for that to leave the window.
	settling = 2 * window
	// flatOut is the share of its cores from which a process has none to spare.
	flatOut = 0.75
	// At most one node in so many sheds its duties.
	shedOneIn = 3
)

// A Member is what a Ward is told of a node.
type Member struct {
	record.Member
	record.Burden // empty unless the node asks for its lease on time
	Grantor, Owns bool
}

// A Ward is the controller's memory of the nodes that are sick, or have lately been. The zero Ward is ready to use.
type Ward struct {
	patients map[string]*patient // by address
	flights  map[uint32]flight   // by shard
	crowds   map[string]crowd    // by address
}

// A crowd is a time in which a node was record.Burden.Crowded, with no break as long as the window.
type crowd struct{ began, seen clock.Time }

type patient struct {
	addr    string
	found   clock.Time    // its latest verdict
	wait    time.Duration // after the latest, until it is well
	well    clock.Time    // when it became so, or 0 while it is sick
	emptied bool          // it had no shards when it was last sick
}

// A flight is a busy shard's latest move from a sick node. If that node was well as soon as the shard had left, the shard may be what
// made it slow, and would do so to one node after another. So for a while it excuses its next owner.
type flight struct {
	from  *patient
	began clock.Time
	rest  time.Duration // doubles with each flight
}

func (f flight) excuses(addr string, now clock.Time) bool {
	return f.from != nil && f.from.addr != addr && now.Sub(f.began) < f.rest && f.from.found.Sub(f.began) < aftermath
}

// Review returns who is sick now. It is given those that the map has, which an earlier controller may have written, and how many grantors there are.
func (w *Ward) Review(sick record.Sick, members []Member, grantors int, now clock.Time) record.Sick {
	if w.patients == nil {
		w.patients, w.flights, w.crowds = map[string]*patient{}, map[uint32]flight{}, map[string]crowd{}
	}
	sick = slices.Clone(sick)
	for _, s := range sick {
		if p := w.patients[s.Addr]; p == nil || p.well != 0 && now.Sub(p.well) > window { // else its discharge has yet to be written
			w.admit(s.Addr, now)
		}
	}
	w.noteCrowds(members, now)
	sure := sureFindings(members)
	for _, m := range members {
		f, found := verdict(m, sure[m.Addr], grantors)
		if found && !sick.Has(m.Addr) && !w.isOnlyBusy(m, f, hasEquals(m, members, sure), now) {
			w.noteFlights(w.admit(m.Addr, now), m.Loads, now)
			sick = append(sick, record.SickNode{Name: m.Name, Addr: m.Addr, Seen: describe(f)})
		}
		if p := w.patients[m.Addr]; sick.Has(m.Addr) {
			if p.emptied = !m.Owns; found {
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

func (w *Ward) noteCrowds(members []Member, now clock.Time) {
	maps.DeleteFunc(w.crowds, func(_ string, c crowd) bool { return now.Sub(c.seen) > window })
	for _, m := range members {
		if m.Crowded {
			w.crowds[m.Addr] = crowd{cmp.Or(w.crowds[m.Addr].began, now), now}
		}
	}
}

// hasEquals reports whether two other nodes show that a machine can be crowded, with half of m's calls or more, and yet answer in time.
func hasEquals(m Member, members []Member, sure map[string][]record.Finding) bool {
	equals := 0
	for _, other := range members {
		if other.Crowded && len(sure[other.Addr]) == 0 && other.Load() >= m.Load()/2 {
			equals++
		}
	}
	return equals >= 2
}

// isOnlyBusy is rule 7. To move the shard of a crowded owner would take its relays away, and crowd the next owner.
func (w *Ward) isOnlyBusy(m Member, f record.Finding, hasEquals bool, now clock.Time) bool {
	var excused float64
	for shard, load := range m.Loads {
		if w.flights[shard].excuses(m.Addr, now) {
			excused += load
		}
	}
	crowd, isCrowded := w.crowds[m.Addr]
	isSettling := isCrowded && now.Sub(crowd.began) < settling
	mayQueue := m.Cores > 0 && m.CoresUsed >= flatOut*m.Cores || isCrowded && !hasEquals
	return isSettling || mayQueue && !f.Lost || excused > m.Load()/2
}

func (w *Ward) noteFlights(from *patient, loads map[uint32]float64, now clock.Time) {
	for shard, load := range loads {
		last := w.flights[shard]
		if load < balance.Busy || last.from == from {
			continue
		} else if now.Sub(last.began) > 2*last.rest+longestWait {
			last.rest = 0
		}
		w.flights[shard] = flight{from, now, min(max(2*last.rest, 3*firstWait), time.Hour)}
	}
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
