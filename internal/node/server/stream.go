package server

import (
	"net"
	"runtime"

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

// streamPollers read the streams apart from the clients. A prepared payment gives a node about as much work with batches, and again with
// their answers, as with its requests. One thread for all three could not carry 10,000 a second (journal/many-prepared-payments.md).
type streamPollers struct{ batches, acks *transport.Poller }

// coresForStreams leaves one beside the three pollers. With fewer, they would take the cores from one another in the middle of a step.
const coresForStreams = 4

// newStreamPollers returns the clients' poller for both, if the node has few cores.
func newStreamPollers(clients *transport.Poller) streamPollers {
	if runtime.GOMAXPROCS(0) < coresForStreams {
		return streamPollers{clients, clients}
	}
	return streamPollers{transport.NewPoller(), transport.NewPoller()}
}

func (p streamPollers) close(clients *transport.Poller) {
	if p.batches != clients {
		p.batches.Close()
		p.acks.Close()
	}
}

// Poll implements streams.Server.
func (s *Server) Poll(conn *transport.Conn, handle func([]byte) error) error {
	return s.poll(s.poller, conn, handle)
}

// PollBatches implements streams.Server.
func (s *Server) PollBatches(conn *transport.Conn, handle func([]byte) error) error {
	return s.poll(s.streams.batches, conn, handle)
}

// PollAcks implements streams.Server.
func (s *Server) PollAcks(conn *transport.Conn, handle func([]byte) error) error {
	return s.poll(s.streams.acks, conn, handle)
}

// poll has the connection take turns with the poller's others, so a large copy cannot keep them waiting.
func (s *Server) poll(poller *transport.Poller, conn *transport.Conn, handle func([]byte) error) error {
	l := &link{conn: conn}
	if !s.join(l) {
		return net.ErrClosed
	}
	defer s.leave(l)
	return poller.Each(conn, new(transport.Share), func(message []byte) (err error) {
		defer endOnPanic()
		for began, more := clock.Now(), true; more; message, more = conn.Next() {
			if err = handle(message); err != nil || clock.Now().Sub(began) > longestTurn {
				break
			}
		}
		conn.Flush()
		if s.unwritten.write(); conn.Unsent() > mostUnsentToNode {
			return errCongested
		}
		return err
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
