package membership

import (
	"slices"
	"time"

	"rowlock/internal/cluster/record"
	"rowlock/internal/core/lease"
)

const (
	// goneAfter is how long a coordinator that is silent, and no member, keeps its seat. It outlasts the restart of a process.
	goneAfter = 3 * time.Second
	// voteWithin is the same for one that runs and does not vote. It has then had time for two learners.
	voteWithin = 2 * stuckAfter
	// barredFor keeps such a node from being chosen over and over, as one whose ports for etcd are closed would be.
	barredFor = 5 * time.Minute
	// steadyAfter is how long a node must have been fit before it takes the seat of one that serves.
	// It begins again with each move, so that the last newcomer can take part in a failover before the next comes.
	steadyAfter = lease.Max
)

// seatWatch is what a Steward remembers in order to change the seats.
type seatWatch struct {
	version  int                      // of the list
	served   map[string]time.Duration // by address, for the coordinators: when each last did, or was first looked at
	fitSince map[string]time.Duration // by address, for the nodes that could take a seat
	barred   map[string]time.Duration // by incarnation: until when
}

// NextSeats returns the coordinators as they should be next (rule 12), with c's version if nothing is to change.
// If that ends a move, the member of the one that has left must be removed first. The states are the answers of the Candidates.
func (st *Steward) NextSeats(c record.Checkpoint, members []record.Member, states []State, now time.Duration) record.Coordinators {
	list, ch := c.Coordinators, st.seats.observe(c, members, states, now)
	switch {
	case len(list.Nodes)-len(ch.idle) < list.Majority():
		return list
	case !list.Moving():
		return ch.next()
	}
	mayReplace := c.Seating.Auto || c.Seating.Relieves(list.Move.To.Addr)
	hasNoNewcomer := list.Move.To == record.Node{} || mayReplace && record.Among(ch.lost, list.Move.To.Addr)
	if hasNoNewcomer && moveIsSaved(c, states) {
		return list.Finish()
	}
	return list
}

func (w *seatWatch) observe(c record.Checkpoint, members []record.Member, states []State, now time.Duration) choice {
	ch := choice{list: c.Coordinators, seating: c.Seating, members: byAddr(members)}
	next := seatWatch{ch.list.Version, map[string]time.Duration{}, map[string]time.Duration{}, map[string]time.Duration{}}
	for id, until := range w.barred {
		if now < until {
			next.barred[id] = until
		}
	}
	ch.idle = except(ch.list.Nodes, states, func(s State) bool { return s.Serves() && s.Group == c.Cluster.Group })
	pressed := slices.ContainsFunc(members, func(m record.Member) bool { return m.Leaving }) && seatsMustChange(c, members, "")
	for _, n := range ch.list.Nodes {
		next.served[n.Addr] = now
		if at, known := w.served[n.Addr]; known && record.Among(ch.idle, n.Addr) {
			next.served[n.Addr] = at
		}
		m, isMember := ch.members[n.Addr]
		s, answers := stateOf(n, states)
		isGone := !isMember && (!answers || !Concerns(c.Cluster, s))
		switch idleFor := now - next.served[n.Addr]; {
		case idleFor > voteWithin:
			next.barred[m.ID] = now + barredFor
			fallthrough
		case isGone && idleFor > goneAfter, pressed && (!isMember || m.Leaving), m.Scratch:
			ch.lost = append(ch.lost, n)
		}
	}
	for _, s := range states {
		m, isMember := ch.members[s.Node.Addr]
		if _, barred := next.barred[m.ID]; barred && c.Seating.Auto || !isMember || !mayKeep(m) || ch.list.Has(m.Addr) || !s.follows(c) {
			continue
		}
		since, known := w.fitSince[m.Addr]
		if !known || w.version != next.version {
			since = now
		}
		if next.fitSince[m.Addr], ch.spare = since, append(ch.spare, m.Node); now-since >= steadyAfter {
			ch.steady = append(ch.steady, m.Node)
		}
	}
	*w = next
	return ch
}

// seatsMustChange reports whether they must before the node at addr stops: the coordinators that stay are too few for a full start,
// and enough nodes stay for three seats. Otherwise a coordinator is expected back, so a rolling restart changes nothing.
func seatsMustChange(c record.Checkpoint, members []record.Member, addr string) bool {
	seats := c.Coordinators.All()
	if !c.Seating.Auto || len(seats) <= record.FewSeats {
		return false
	}
	var staying []record.Node
	for _, m := range byAddr(members) {
		if m.Addr != addr && mayKeep(m) {
			staying = append(staying, m.Node)
		}
	}
	return len(staying) >= record.FewSeats && !hasEnded(c.Coordinators, without(seats, staying), nil)
}

// SettledSeats returns the coordinators that the stewards will arrive at, if these members stay and all are fit.
func SettledSeats(c record.Checkpoint, members []record.Member) record.Coordinators {
	ch := choice{list: c.Coordinators.Finish(), seating: c.Seating, members: byAddr(members)}
	var lasting []record.Node
	for _, n := range Candidates(c, members) {
		if m, ok := ch.members[n.Addr]; ok && mayKeep(m) {
			lasting = append(lasting, m.Node)
		}
	}
	for {
		ch.lost, ch.spare = without(ch.list.Nodes, lasting), without(lasting, ch.list.Nodes)
		ch.idle, ch.steady = ch.lost, ch.spare
		next := ch.next()
		if !next.Moving() {
			return next
		}
		ch.list = next.Finish()
	}
}
