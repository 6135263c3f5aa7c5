package server

import (
	"runtime"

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

// TakeAcks is owner.Owner.TakeAck for each. It writes the answers itself, which spares each mirrored call a thread's wake-up.
func (s *Server) TakeAcks(acks []*wire.Ack) {
	defer endOnPanic()
	for _, ack := range acks {
		s.owner.TakeAck(ack, clock.Now())
	}
	s.unwritten.write()
}

func (s *Server) send(to string, batch *wire.Changes) {
	s.config.Send(to, batch)
	s.streamed.Store(true)
}

// yieldToStreams lets the goroutine that writes a batch run on this thread. The poller is about to block in a system call,
// and another thread would take that goroutine over only after a sleep.
func (s *Server) yieldToStreams() {
	if s.streamed.Load() && s.streamed.Swap(false) {
		runtime.Gosched()
	}
}
