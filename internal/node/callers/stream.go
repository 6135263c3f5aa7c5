package callers

import (
	"net"

	"rowlock/internal/clock"
)

// A stream is one request that lasts, and carries any number of calls. What follows lets it pay as that many requests would.

// Another returns a revocable charge on the same connection, for a second goroutine of the request. It must be freed.
func (c *Charge) Another(bytes int64) (*Charge, error) {
	if another := c.account.request(bytes); another != nil {
		return another, nil
	}
	return nil, net.ErrClosed
}

// Progressed notes that so many whole messages of a stream have come. Each counts as a request that was seen through, and so neither
// the connection nor the given charges of the stream have kept the node waiting until now.
func (c *Charge) Progressed(messages int, others ...*Charge) {
	a, now := c.account, clock.Now()
	a.renewals.Add(int64(messages))
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	c.since, a.own.since = now, now
	for _, other := range others {
		other.since = now
	}
	if a.conn != nil {
		a.conn.proven.Add(int64(messages))
		a.conn.messages.Add(int64(messages))
	}
}

// Calls returns an empty reservation for calls that outlive their connection. It must be freed, before c, which is the result of Transaction.
func (c *Charge) Calls() *Charge { return &Charge{account: c.account, kind: calls} }

// ForCaller returns a charge that only takes turns, for work that several of the caller's connections share. It counts as one more of those.
func (c *Charge) ForCaller() *Charge {
	a := c.account
	return &Charge{account: &account{pool: a.pool, caller: a.caller, from: a.from}, kind: calls}
}

// GrowForNew is Grow for a further transaction or call, which may not go as far as what has begun.
func (c *Charge) GrowForNew(bytes int64) error { return c.grow(bytes, newLeaves) }

// Dial pays for a connection that the node makes for the request, and for its file. It is a step.
func (c *Charge) Dial(bytes int64) error {
	a := c.account
	if conn := a.open(); conn != nil {
		conn.step()
	}
	return c.Grow(max(bytes, a.pool.fileBytes))
}
