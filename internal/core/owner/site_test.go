package owner

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/net/wire"
)

// A site is a few nodes with one shard between them, its record, and a network that the test can stop. Their clocks are far apart.
// It does what a node does with Steer's orders, and leaves the controller's part to the test. The first node begins as the owner.
type site struct {
	testing.TB
	nodes  []*node
	record Record
	noEtcd bool // writes fail
	mail   []letter
	actor  *node // of the latest step

	holders   []string // of the record's mark
	noKeepers bool     // nothing is saved

	frozenBytes int // that have been sent of a frozen shard
}

type node struct {
	*rig
	name     string
	seen     Record
	saved    int64
	stopping bool
	stirred  bool
	stale    bool // it sees no new record
	adrift   bool // it is not steered
	stopped  bool // it does nothing, and its mail waits
	deaf     bool // its mail is lost
}

type letter struct {
	from, to *node
	batch    *wire.Changes
	ack      *wire.Ack
}

func newSite(t testing.TB, configs ...Config) *site {
	s := &site{TB: t}
	for _, config := range configs {
		s.join(newRig(t, config))
	}
	return s
}

// newPair returns an owner, and its standby.
func newPair(t testing.TB) (_ *site, owner, standby *node) {
	s := newSite(t, Config{}, Config{})
	s.name(s.nodes[1])
	return s, s.nodes[0], s.nodes[1]
}

func (s *site) join(r *rig) *node {
	n := &node{rig: r, name: string(rune('A' + len(s.nodes)))}
	r.config.Stir = func(int) { n.stirred = true }
	r.config.Send = func(to string, batch *wire.Changes) {
		if r.shards[0].state == frozen {
			s.frozenBytes += batch.SizeVT()
		}
		s.mail = append(s.mail, letter{from: n, to: s.nodes[to[0]-'A'], batch: clone(batch)})
	}
	if s.nodes = append(s.nodes, n); len(s.nodes) == 1 {
		s.write(Record{Revision: r.shards[0].record.Revision, Owner: n.name, Epoch: r.epochs[0]})
	} else {
		r.Seal(0, r.now)
		r.now = r.now.Add(time.Duration(len(s.nodes)) * 5 * time.Minute)
	}
	return n
}

func (s *site) write(r Record) {
	s.record = r
	s.record.Revision++
	s.settle()
}

func (s *site) propose(candidate, next *node) {
	r := s.record
	if candidate != nil {
		r.Candidate = candidate.name
	}
	if next != nil {
		r.Next = next.name
	}
	s.write(r)
}

func (s *site) name(standby *node) {
	s.Helper()
	s.propose(standby, nil)
	s.wantStandby(standby.name)
}

func (s *site) wantStandby(name string) {
	s.Helper()
	if s.record.Standby != name {
		s.Fatalf("the record is %+v, want the standby %q", s.record, name)
	}
}

func (s *site) move(to *node) {
	s.Helper()
	if s.propose(nil, to); s.record.Owner != to.name {
		s.Fatalf("after a move to %s the record is %+v", to.name, s.record)
	}
}

// failover stops the owner for good.
func (s *site) failover() {
	s.nodes[s.record.Owner[0]-'A'].stopped = true
	s.write(s.record.Failover(s.nodes[len(s.nodes)-1].name))
}

// step does one thing that is due, and reports whether there was any.
func (s *site) step() bool {
	if i := slices.IndexFunc(s.mail, func(l letter) bool { return !l.to.stopped }); i >= 0 {
		l := s.mail[i]
		s.mail, s.actor = slices.Delete(s.mail, i, i+1), l.to
		s.deliver(l)
		return true
	}
	for _, n := range s.nodes {
		s.actor = n
		switch due := n.Due(); {
		case n.stopped:
			continue
		case !n.adrift && (n.stirred || !n.stale && n.seen != s.record):
			s.steer(n)
		case due != 0 && due <= n.now:
			n.Work(n.now)
		default:
			continue
		}
		return true
	}
	return false
}

func (s *site) deliver(l letter) {
	switch n := l.to; {
	case n.deaf:
	case l.ack != nil:
		n.TakeAck(l.ack, n.now)
	default:
		answer := func(ack *wire.Ack) { s.mail = append(s.mail, letter{from: n, to: l.from, ack: ack}) }
		if ack := n.TakeBatch(l.batch, answer, n.now); ack != nil {
			answer(ack)
		}
	}
}

func (s *site) steer(n *node) {
	if n.stirred = false; !n.stale {
		n.seen = s.record
	}
	order := n.Steer(0, s.self(n), n.seen, n.now)
	if order.Save != 0 && !s.noKeepers {
		n.saved, n.stirred = order.Save, true
	}
	if order.Lease == FirstLease || order.Lease == Inherited {
		n.epochs[0], n.stirred = n.seen.Epoch, true
		n.must(n.Open(0, n.seen.Epoch, order.Lease == Inherited, n.now))
	}
	n.BeginMove(0, n.now)
	if w := order.Write; w != nil && !s.noEtcd && w.Revision == s.record.Revision {
		if w.Mark != s.record.Mark {
			s.holders = []string{w.Owner, w.Standby}
		}
		s.record = *w
		s.record.Revision++
	}
}

func (s *site) self(n *node) Self {
	r := n.seen
	return Self{ID: n.name, Holder: r.Mark.IsSet() && slices.Contains(s.holders, n.name), Saved: n.saved, Stopping: n.stopping,
		Named: slices.Contains([]string{r.Owner, r.Standby, r.Candidate, r.Next}, n.name)}
}

func (s *site) settle() {
	for s.step() {
	}
}

func (s *site) stepUntil(done func() bool) {
	s.Helper()
	for !done() {
		if !s.step() {
			s.Fatal("nothing is left to do")
		}
	}
}

// pass moves every clock. Leases are renewed, and the peers renew their sessions.
func (s *site) pass(d time.Duration, live ...*peer) {
	for s.settle(); d > 0; d -= 10 * ms {
		for _, n := range s.nodes {
			n.now = n.now.Add(10 * ms)
			n.SetLease(n.now.Add(2*time.Hour), n.now)
		}
		for _, p := range live {
			p.send(&wire.Request{Op: wire.Op_PING})
		}
		s.settle()
	}
}

// restoreEtcd has the nodes try their writes again.
func (s *site) restoreEtcd() {
	s.noEtcd = false
	for _, n := range s.nodes {
		n.stirred = true
	}
	s.settle()
}

// ok requires that r is answered once the nodes have done all that they can.
func (s *site) ok(p *peer, r *wire.Request) {
	s.Helper()
	id := p.send(r)
	s.settle()
	p.wantGranted(id, true)
}

func (s *site) wantNothingLeft(peers ...*peer) {
	s.Helper()
	for _, p := range peers {
		p.Disconnect(p.session)
	}
	s.pass(2 * wire.DefaultLease)
	for _, n := range s.nodes {
		if left := n.contents(); len(left) > 0 && !n.stopped {
			s.Fatalf("node %s still has %q", n.name, left)
		}
		n.Seal(0, n.now)
		n.wantNothingLeft()
	}
}
