package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// This file shows a node its prepared branches, so that it can list them and clear the remains among them.
// Each branch is judged by its own list, and only it is ended. So no list that a client makes up costs another its locks.

// RemainsKept is how long a recovering client has to be told of a loss, and not just that the name is unknown.
const RemainsKept = wire.LongestDoubt

// Prepared is what one shard knows of a prepared transaction.
type Prepared struct {
	ID          deadlock.TxnID
	Name, Label string
	Shard       int
	Tickets     wire.Tickets // where it should have a branch
	Age         time.Duration
	Weight      int64
	AtHome      bool // the shard is its name's
	Attached    bool // a client is connected for it
	Blocks      bool // somebody waits for it
	Broken      bool // see NoteBroken
}

// Prepared calls yield with each prepared branch in the shards that are served, perhaps twice. It works in slices.
func (o *Owner) Prepared(now clock.Time, yield func(Prepared)) {
	for _, s := range o.shards {
		if s.lock(now); len(s.names) > 0 {
			s.inSlices(func(b *branch) {
				if s.state == serving && b.isPrepared() {
					yield(s.sightPrepared(b))
				}
			})
		}
		s.mu.Unlock()
	}
}

func (s *shard) sightPrepared(b *branch) Prepared {
	p := b.prepared
	_, blocks := b.locks.Blocking()
	return Prepared{
		ID: b.id, Name: p.name, Label: b.label, Shard: s.number, Tickets: p.tickets, Age: s.now.Sub(p.since), Weight: b.weight(),
		AtHome: s.number == wire.Home(p.name, len(s.o.shards)), Attached: b.session.Open(), Blocks: blocks, Broken: p.brokenAt != 0,
	}
}

// Lacks reports whether the node serves a shard, and has no locks of the transaction there, or only a broken branch.
// For a branch that is listed, that is final.
func (o *Owner) Lacks(number int, id deadlock.TxnID, now clock.Time) (lacks bool) {
	if s := o.shard(number); s != nil {
		s.look(now, func() {
			b := s.branch(id)
			lacks = s.state == serving && o.leased(s.now) && (b == nil || b.locks == nil || b.prepared != nil && b.prepared.brokenAt != 0)
		})
	}
	return lacks
}

// NoteBroken is for a branch that lists one which is lacking. Once that has been so for RemainsKept, a repeat kills it, unless it has a client.
func (o *Owner) NoteBroken(seen Prepared, now clock.Time) (killed bool) {
	s := o.shards[seen.Shard]
	s.lock(now)
	if b := s.branches[seen.ID]; s.state == serving && b != nil && b.isPrepared() && seen.Tickets.Has(s.number, b.prepared.ticket) {
		if p := b.prepared; p.brokenAt == 0 {
			p.brokenAt = s.now
		} else if s.now.Sub(p.brokenAt) >= RemainsKept && !b.session.Open() {
			s.kill(b, "it is prepared, but has lost some of its locks")
			killed = true
		}
	}
	s.unlock()
	return killed
}
