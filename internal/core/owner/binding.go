package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// bind puts b under the lease of ss, and reports whether ss is still open. The mutex of b's shard is held.
func (o *Owner) bind(b *branch, ss *Session) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if !ss.is(open) {
		return false
	}
	o.watch(b, ss)
	return true
}

// watch is bind under the mutex of ss, which may have closed.
func (o *Owner) watch(b *branch, ss *Session) {
	ss.link(b)
	if !ss.watched { // once in a lease at the most, so that a short transaction sets no timer
		ss.watched = true
		o.agenda.set(&ss.expiry, ss.end())
	}
}

// rebind is bind for a branch that has a session. If ss has closed meanwhile, b must still end by some lease, so it goes to an heir.
func (o *Owner) rebind(b *branch, ss *Session) bool {
	o.unbind(b)
	if o.bind(b, ss) {
		return true
	}
	heir := o.newHeir(b.handle().Client)
	heir.inherit(b)
	o.agenda.set(&heir.expiry, heir.end())
	return false
}

// newHeir returns a session that never had a connection. It is its caller's alone until its expiry is set.
func (o *Owner) newHeir(client uint64) *Session {
	o.mu.Lock()
	defer o.mu.Unlock()
	heir := &Session{watched: true}
	heir.state.Store(int32(closed))
	o.addSession(heir, client, 0)
	return heir
}

// inherit binds b to an heir, which lasts at least as long as b's last session would have.
func (ss *Session) inherit(b *branch) {
	ss.heard, ss.lease = max(ss.heard, b.heard), max(ss.lease, b.lease)
	ss.silentAt, ss.distance = max(ss.silentAt, b.silentAt), max(ss.distance, b.distance)
	ss.link(b)
}

// tripsToResume is what a client may need to hear of a new owner, connect, secure that, be welcomed and send RESUME.
const tripsToResume = 5

// leastToResume is for a client that is near.
const leastToResume = 2 * wire.RenewEvery

func (ss *Session) timeToResume() time.Duration { return leastToResume + tripsToResume*ss.distance }

// leaseElsewhere returns the lease that a shard's next owner is to give the branches of ss.
func (ss *Session) leaseElsewhere() time.Duration {
	return max(ss.presentLease(), ss.timeToResume())
}

func (ss *Session) link(b *branch) {
	b.session, b.lease, b.distance = ss, ss.leaseElsewhere(), ss.distance
	ss.branches.Push(&b.inSession, b)
	ss.client.branches.Add(1)
}

// unbind is the inverse of bind. b remembers when its client was last heard.
func (o *Owner) unbind(b *branch) {
	ss := b.session
	if ss == nil {
		return
	}
	ss.mu.Lock()
	b.inSession.Leave()
	b.session, b.heard, b.lease = nil, ss.heard, ss.leaseElsewhere()
	b.silentAt, b.distance = ss.silentAt, ss.distance
	over := ss.isEmpty() && ss.is(closed)
	ss.mu.Unlock()
	ss.client.branches.Add(-1)
	if over {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.forgetSession(ss)
	}
}

func (ss *Session) isEmpty() bool { return ss.branches.Empty() && ss.thin == 0 }

func (ss *Session) end() clock.Time { return ss.heard.Add(ss.presentLease() + reapGrace) }

// presentLease counts from heard. It keeps what any reply has promised, since the client may have read no later one.
// A lease that is shorter than the default is not meant to outlast a break, and is never stretched.
func (ss *Session) presentLease() time.Duration {
	slowAt := clock.Time(ss.client.slowAt.Load())
	if slowAt == 0 || ss.lease < wire.DefaultLease {
		return ss.lease
	}
	return max(ss.lease, wire.StretchedLease-max(ss.heard.Sub(slowAt), 0))
}

// expire frees a slice of the branches of ss, if its lease has ended. A client that comes back in the middle keeps those that are left,
// each of which has lasted without a break.
func (o *Owner) expire(ss *Session, now clock.Time) {
	for range (o.slice + 1) / 2 { // each is a step of its shard too
		b := o.nextExpired(ss, now)
		if b == nil {
			return
		}
		if more := b.shard.reap(b, ss, now); more {
			break
		}
	}
	o.agenda.set(&ss.expiry, now)
}

// nextExpired closes ss in the same step in which it finds the lease over. A renewal in between would be given trust for locks that then go.
// A session without branches has nothing to lose, so it stays open and needs no renewals.
func (o *Owner) nextExpired(ss *Session, now clock.Time) *branch {
	o.mu.Lock()
	defer o.mu.Unlock()
	ss.mu.Lock()
	defer ss.mu.Unlock()
	switch {
	case ss.branches.Empty():
		ss.watched = false
	case now < ss.end():
		o.agenda.set(&ss.expiry, ss.end())
	default:
		o.closeLocked(ss, "the client's lease ran out")
		return ss.branches.Last()
	}
	return nil
}
