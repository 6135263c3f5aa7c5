package server

import (
	"cmp"
	"net"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

// Steer is owner.Owner.Steer.
func (s *Server) Steer(shard int, self owner.Self, r owner.Record) (order owner.Order) {
	s.Each(func(o *owner.Owner, now clock.Time) { order = o.Steer(shard, self, r, now) })
	return order
}

// BeginMove is owner.Owner.BeginMove.
func (s *Server) BeginMove(shard int) {
	s.Each(func(o *owner.Owner, now clock.Time) { o.BeginMove(shard, now) })
}

// Poll implements streams.Server. The connection takes turns with the callers, so a large copy cannot keep them waiting.
// While it is crowded it has a thread of its own instead (crowding.go).
func (s *Server) Poll(conn *transport.Conn, handle func([]byte) error) error {
	l := &link{conn: conn}
	if !s.join(l) {
		return net.ErrClosed
	}
	defer s.leave(l)
	var load crowding
	return load.read(s.poller, conn, func(message []byte) (err error) {
		defer endOnPanic()
		began := clock.Now()
		for more := true; more; message, more = conn.Next() {
			load.messages++
			if err = handle(message); err != nil || clock.Now().Sub(began) > longestTurn {
				break
			}
		}
		conn.Flush()
		if s.unwritten.write(); conn.Unsent() > mostUnsentToNode {
			return errCongested
		}
		return cmp.Or(err, load.endTurn(began))
	})
}

// mostUnsentToNode is more than a sender of streams queues, so only a node that reads no acknowledgements meets it.
const mostUnsentToNode = 64 << 20

// FlushAfterStep implements streams.Server.
func (s *Server) FlushAfterStep(conn *transport.Conn) { s.unwritten.add(conn) }

// TakeBatch is owner.Owner.TakeBatch, for a handler of Poll.
func (s *Server) TakeBatch(batch *wire.Changes, early func(*wire.Ack)) *wire.Ack {
	return s.owner.TakeBatch(batch, early, clock.Now())
}

// TakeAck is owner.Owner.TakeAck, for a handler of Poll.
func (s *Server) TakeAck(ack *wire.Ack) { s.owner.TakeAck(ack, clock.Now()) }
