package server

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// Steer is owner.Owner.Steer.
func (s *Server) Steer(shard int, self string, r owner.Record) (order owner.Order) {
	s.Each(func(o *owner.Owner, now clock.Time) { order = o.Steer(shard, self, r, now) })
	return order
}

// BeginMove is owner.Owner.BeginMove.
func (s *Server) BeginMove(shard int) {
	s.Each(func(o *owner.Owner, now clock.Time) { o.BeginMove(shard, now) })
}

// smallBatch is the bytes of a few changes, whose call waits for the acknowledgement.
const smallBatch = 1 << 10

// TakeBatch is owner.Owner.TakeBatch. A large copy comes without a break, so the node's own clients get a turn now and then.
func (s *Server) TakeBatch(batch *wire.Changes) (ack *wire.Ack) {
	s.Each(func(o *owner.Owner, now clock.Time) { ack = o.TakeBatch(batch, now) })
	if batch.SizeVT() > smallBatch {
		s.between()
	}
	return ack
}

// TakeAck is owner.Owner.TakeAck. It writes the answers itself, which spares each mirrored call a thread's wake-up.
func (s *Server) TakeAck(ack *wire.Ack) {
	defer endOnPanic()
	s.owner.TakeAck(ack, clock.Now())
	s.unwritten.write()
}
