package callers

import "rowlock/internal/clock"

// A backlog knows how far a connection has got with the renewals that its caller has sent.
//
// A connection is read in order. So once a request is seen that cannot have been sent before some instant, every renewal
// that was sent before that has arrived. Some of those may still wait for their bodies, and are counted until they end.
type backlog struct {
	through clock.Time // all renewals that were sent before this have been handled
	next    clock.Time // will be through, once the earlier ones have ended

	round            uint64 // renewals that arrived in another are the earlier ones
	earlier, current int    // that have not ended
}

func (b *backlog) sentAfter(t clock.Time) {
	if b.earlier == 0 && t > b.through {
		b.next, b.round, b.earlier, b.current = t, b.round+1, b.current, 0
		b.settle()
	}
}

func (b *backlog) ended(round uint64) {
	if round == b.round {
		b.current--
	} else {
		b.earlier--
		b.settle()
	}
}

func (b *backlog) settle() {
	if b.earlier == 0 {
		b.through = b.next
	}
}

// withBacklog calls f with that of the charge's connection. It may be called after Free.
func (c *Charge) withBacklog(f func(*backlog)) {
	t := c.account.pool.turns
	t.mu.Lock()
	defer t.mu.Unlock()
	f(&c.account.backlog)
}

// Renews notes the arrival of a request that renews leases, before its body is read. ended must follow.
func (c *Charge) Renews() (ended func()) {
	var round uint64
	c.withBacklog(func(b *backlog) { b.current, round = b.current+1, b.round })
	return func() { c.withBacklog(func(b *backlog) { b.ended(round) }) }
}

// SentAfter notes that the charge's request names something that did not exist before t.
func (c *Charge) SentAfter(t clock.Time) { c.withBacklog(func(b *backlog) { b.sentAfter(t) }) }

// RenewedThrough returns an instant such that every renewal that was sent before it, on the charge's connection, has been handled.
func (c *Charge) RenewedThrough() (through clock.Time) {
	c.withBacklog(func(b *backlog) { through = b.through })
	return through
}
