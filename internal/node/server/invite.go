package server

import (
	"hash/fnv"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// leastShares keeps any relay from getting over a quarter of the clients, with which it would be nearly as full as the owner was.
const leastShares = 4

// Invite asks the clients that are at work on links of their own to move to these trunks.
func (s *Server) Invite(trunks []*Trunk) {
	s.inviting.Store(&trunks)
	for _, l := range s.linksHeardSince(clock.Now().Add(-wire.LongAfter)) {
		if t := choose(trunks, l.client); t != nil {
			s.owner.Invite(l.session, t.addr, t.ticket)
		}
	}
	s.unwritten.write()
}

// passOnStrays invites those of t's clients that belong to another trunk, such as one that has come later. It needs the turn.
func (t *Trunk) passOnStrays() {
	trunks := t.server.inviting.Load()
	if trunks == nil {
		return
	}
	for _, l := range t.links {
		if other := choose(*trunks, l.client); other != nil && other != t {
			t.server.owner.Invite(l.session, other.addr, other.ticket)
		}
	}
}

// choose returns the trunk for a client, or nil if it is to have none. This is rendezvous hashing: owners that have the same relays
// choose the same one for a client without asking each other, and a relay that comes or goes moves only its own clients.
func choose(trunks []*Trunk, client uint64) (best *Trunk) {
	var most uint64
	for i := len(trunks); i < leastShares; i++ {
		most = max(most, keyspace.Mix(client^uint64(i)))
	}
	for _, t := range trunks {
		if score := keyspace.Mix(client ^ t.rank); score > most {
			best, most = t, score
		}
	}
	return best
}

func rankOf(addr string) uint64 {
	h := fnv.New64a()
	_, _ = h.Write([]byte(addr)) // it never fails
	return h.Sum64()
}

func (s *Server) linksHeardSince(since clock.Time) (links []*link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for l := range s.links {
		if l.session != nil && l.session.Open() && clock.Time(l.heard.Load()) > since {
			links = append(links, l)
		}
	}
	return links
}
