package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/placement"
	"rowlock/internal/placement/record"
	"rowlock/internal/placement/store"
)

const (
	// goneAfter is how long a coordinator may be without a lease before it is replaced.
	goneAfter = 3 * time.Second
	// seatWithin is how long a live one may be without a vote. It is then passed over until forgiveAfter.
	seatWithin   = 10 * time.Second
	forgiveAfter = time.Minute
)

// seat returns the change, if any, that the roster needs.
func (c *controller) seat(r round) []placement.Change {
	if len(r.Roster.External) > 0 {
		return nil
	}
	live := c.candidates(r)
	missing := map[string]clock.Time{}
	for _, n := range r.Roster.Circle() {
		if !record.Alive(r.members, n.Addr) {
			missing[n.Addr] = cmp.Or(c.missing[n.Addr], r.now)
		}
	}
	c.missing = missing
	roster := nominate(choose(r.agree(), live, c.gone), live, c.gone)
	if plea := roster.Plea(r.members); plea != c.plea {
		if c.plea = plea; plea != "" {
			c.log.Warn("a coordinator's replacement waits for an operator", "why", plea)
		}
	}
	if fmt.Sprint(roster) == fmt.Sprint(r.Roster) {
		return nil
	}
	c.log.Info("choosing coordinators", "nodes", names(roster.Nodes), "heirs", names(roster.Heirs), "nominees", names(roster.Nominees))
	return []placement.Change{placement.SetRoster(roster)}
}

func names(nodes []record.Node) (list []string) {
	for _, n := range nodes {
		list = append(list, n.Name)
	}
	return list
}

// candidates lists the fit members. One that was chosen and has not taken its seat counts as draining.
func (c *controller) candidates(r round) (live []record.Member) {
	unseated := map[string]clock.Time{}
	for i, m := range r.members {
		since := cmp.Or(c.unseated[m.ID], r.now)
		waited := r.now.Sub(since)
		if !m.Votes && (r.Roster.Has(m.Addr) || waited > seatWithin && waited < forgiveAfter) {
			unseated[m.ID], m.Draining = since, m.Draining || waited > seatWithin
		}
		if r.fit[i] {
			live = append(live, m)
		}
	}
	c.unseated = unseated
	return live
}

func (c *controller) gone(addr string) bool {
	since, ok := c.missing[addr]
	return ok && c.last.Sub(since) > goneAfter
}

// choose replaces the coordinators that are gone or draining, where it can, and grows the roster
// to three or five once there are that many nodes. Larger nodes are chosen first. Volunteers
// come before all others, who then serve only to make up three. Only a roster of one takes in others than its heirs.
func choose(old record.Roster, live []record.Member, gone func(addr string) bool) record.Roster {
	byAddr := map[string]record.Member{}
	var spares []record.Member
	staying, volunteers := 0, 0
	for _, m := range live {
		if byAddr[m.Addr] = m; m.Draining {
			continue
		}
		if m.Volunteer {
			volunteers++
		}
		if staying++; !old.Has(m.Addr) && (len(old.Nodes) == 1 || record.Among(old.Heirs, m.Addr)) {
			spares = append(spares, m)
		}
	}
	slices.SortFunc(spares, byClaim)
	want := min(5, (staying-1)|1)
	if volunteers > 0 {
		want = min(want, max(3, (volunteers-1)|1))
	}
	roster, size := old, len(old.Nodes)
	roster.Nodes = nil
	for _, n := range old.Nodes {
		m, alive := byAddr[n.Addr]
		leaves, yields := m.Draining || gone(n.Addr), alive && !m.Volunteer && volunteers > 0
		switch {
		case len(spares) > 0 && (spares[0].Volunteer && (leaves || yields && size >= want) || leaves && (volunteers == 0 || size <= 3)):
			roster.Nodes, spares = append(roster.Nodes, spares[0].Node), spares[1:]
		case (gone(n.Addr) || yields) && size > 3:
			size-- // three of five survive no further loss; three of three do
		case alive:
			roster.Nodes = append(roster.Nodes, m.Node)
		default:
			roster.Nodes = append(roster.Nodes, n)
		}
	}
	for ; len(roster.Nodes) < want && len(spares) > 0; spares = spares[1:] {
		// A fourth or fifth seat waits for the volunteer who is not yet an heir.
		if spares[0].Volunteer || volunteers == 0 || len(roster.Nodes) < 3 {
			roster.Nodes = append(roster.Nodes, spares[0].Node)
		}
	}
	roster.Retiring = slices.DeleteFunc(old.All(), func(n record.Node) bool { return roster.Has(n.Addr) })
	return roster
}

// byClaim puts first the node with the best claim to be a coordinator.
func byClaim(a, b record.Member) int {
	switch {
	case a.Volunteer == b.Volunteer:
		return cmp.Or(cmp.Compare(b.Capacity, a.Capacity), record.CompareNames(a.Name, b.Name))
	case a.Volunteer:
		return -1
	}
	return 1
}

// prune takes out of etcd the members whose nodes cannot do it themselves, and out of the roster
// those that have left etcd.
func (c *controller) prune(ctx context.Context, r round) error {
	every := 2 * time.Second
	if len(r.Roster.Retiring) > 0 {
		every = 100 * time.Millisecond
	}
	if len(r.Roster.External) > 0 || r.now.Sub(c.pruned) < every {
		return nil
	}
	c.pruned = r.now
	// Leases must not wait for this.
	ctx, cancel := context.WithTimeout(ctx, 400*time.Millisecond)
	defer cancel()
	members, err := c.store.Members(ctx)
	if err != nil {
		return err
	}
	for _, m := range members {
		listed := slices.ContainsFunc(r.Roster.Nodes, func(n record.Node) bool { return n.Peer == m.Peer })
		votes := slices.ContainsFunc(r.members, func(n record.Member) bool { return n.Peer == m.Peer && n.Votes })
		if m.Learner && !r.hasLease(m.Peer) || !listed && !votes && (m.Learner || r.quorumWithout(m, members)) {
			c.log.Warn("removing a coordinator that is gone, or does not vote", "peer", m.Peer)
			return c.store.Remove(ctx, m.ID)
		}
	}
	roster := r.Roster
	roster.Retiring = slices.DeleteFunc(slices.Clone(roster.Retiring), func(n record.Node) bool {
		return !slices.ContainsFunc(members, func(m store.Member) bool { return m.Peer == n.Peer })
	})
	if len(roster.Retiring) == len(r.Roster.Retiring) {
		return nil
	}
	return c.in.Apply(ctx, placement.SetRoster(roster))
}

func (r round) hasLease(peer string) bool {
	return slices.ContainsFunc(r.members, func(m record.Member) bool { return m.Peer == peer })
}

func (r round) quorumWithout(out store.Member, members []store.Member) bool {
	voters, alive := 0, 0
	for _, m := range members {
		if m != out && !m.Learner {
			if voters++; r.hasLease(m.Peer) {
				alive++
			}
		}
	}
	return alive > voters/2
}
