// Package echo is the floor that rowlock is measured against: a server that speaks the same protocol
// over the same transport to the same client, and says yes to everything.
//
// It does what any server must. It reads, decodes, encodes and writes, on the reader's goroutine, with
// one write for all that arrived together. It does not look at the keys, keep any state, take a lock,
// read the clock or run etcd. So what rowlock costs above it is the cost of locking.
package echo

import (
	"math"
	"net"

	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

// A Server is one node of a cluster of echoes.
type Server struct {
	Self   string   // its own entry in Owners, if it has one
	Owners []string // the address of shard i's node is Owners[i % len(Owners)]
	Shards int
}

// Serve answers links until l is closed.
func (s Server) Serve(l net.Listener) error {
	for {
		c, err := l.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer c.Close()
			in := transport.NewIncoming(c)
			if link, err := in.Link(in); err == nil {
				s.answer(link)
			}
		}()
	}
}

func (s Server) answer(link *transport.Conn) {
	var request wire.Request
	var reply wire.Reply
	for {
		frame, err := link.Read()
		for more := err == nil; more; frame, more = link.Next() {
			request = wire.Request{}
			if err = request.UnmarshalVTUnsafe(frame); err != nil {
				break
			}
			reply = wire.Reply{Kind: wire.Kind_ANSWER, Id: request.Id, Echo: request.Sent, Trust: request.Sent + int64(wire.MaxTrust), Credit: math.MaxInt32}
			if s.fill(&reply, &request) {
				link.Queue(&reply)
			}
		}
		if err != nil {
			return
		}
		link.Flush()
	}
}

// fill reports whether the request is answered at all.
func (s Server) fill(reply *wire.Reply, request *wire.Request) bool {
	switch request.Op {
	case wire.Op_HELLO:
		reply.Kind, reply.Cluster = wire.Kind_WELCOME, &wire.Cluster{Id: "echo", Shards: uint32(s.Shards)}
		for _, route := range s.routes() {
			if route.ServedHere || request.Hello.GetWantRoutes() {
				reply.Routes = append(reply.Routes, route)
			}
		}
	case wire.Op_LOOKUP:
		reply.Kind, reply.Routes = wire.Kind_ROUTES, s.routes()
	case wire.Op_PING:
		reply.Kind = wire.Kind_PONG
	case wire.Op_PROGRESS:
		return false
	case wire.Op_LOCK:
		reply.Fence, reply.Entries, reply.Weight = 1, 1, 1 // as long on the wire as a real grant
		return !request.More && request.Manner != wire.Manner_SHADOW
	}
	return true
}

func (s Server) routes() (all []*wire.Route) {
	for shard := range s.Shards {
		addr := s.Owners[shard%len(s.Owners)]
		all = append(all, &wire.Route{Shard: uint32(shard), Epoch: 1, Addr: addr, ServedHere: addr == s.Self})
	}
	return all
}
