package inspect_test

import (
	"context"
	"net"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
)

// squat lasts for one connection. It first locks key 1 of table 4, if it is told where that is.
func (q *squatter) squat(ctx context.Context, addr string, at *api.Owner) {
	socket, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	conn, err := transport.Client(ctx, socket, nil)
	if err != nil {
		return
	}
	defer conn.Close()
	send := func(r *wire.Request) {
		r.Sent = int64(clock.Now())
		conn.Queue(r)
		conn.Flush()
	}
	q.generation++
	send(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: q.token, Generation: q.generation, LeaseNs: int64(time.Hour)}})
	if at != nil {
		send(&wire.Request{
			Op: wire.Op_LOCK, Txn: 1, Id: 1, Call: 1, Floor: 1, Table: 4, Shard: uint32(at.Shard), Epoch: at.Epoch,
			Mode: uint32(keyspace.Exclusive), Keys: keyspace.Pack(nil, ints(1)),
		})
	}
	for ctx.Err() == nil {
		message, err := conn.Read()
		var reply wire.Reply
		if err != nil || reply.UnmarshalVT(message) != nil || reply.Kind == wire.Kind_REFUSED {
			return
		}
		if !q.told.Load() { // from then on, a trust is only for its other transactions
			q.trusted.Store(max(q.trusted.Load(), reply.Trust, reply.Deadline))
		}
		switch reply.Kind {
		case wire.Kind_ANSWER:
			close(q.holds)
		case wire.Kind_VICTIM:
			q.told.Store(true)
		case wire.Kind_WELCOME, wire.Kind_PONG:
			time.Sleep(20 * time.Millisecond)
			send(&wire.Request{Op: wire.Op_PING})
		}
	}
}
