package shards

import (
	"cmp"
	"slices"
	"strings"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/streams"
)

func (a *Agent) newSender() *streams.Sender {
	return streams.NewSender(a.ctx, a.Server, a.Peers.DialStreams)
}

// receivers returns, by ID, the nodes that have or are to get a copy of one of this node's shards.
func (a *Agent) receivers(m *placement.Map) map[string]record.Owner {
	to := map[string]record.Owner{}
	for _, i := range m.Owned(a.In.ID) {
		s := &m.Shards[i]
		to[s.Standby.ID], to[s.Incoming().ID] = s.Standby, s.Incoming()
	}
	delete(to, "")
	return to
}

// mostSpares leaves two beside any shard's standby.
const mostSpares = 3

// sparesIn returns owner.Self.Spares: of the nodes that have a part in some shard, those whose addresses come next after its own.
// So the logs that avoid one bad disk are spread, and stay where they are while other nodes come and go.
// Nodes on its own host come last. They are likely to share its disk, and to lose their folders together with it.
func sparesIn(m *placement.Map, own string) (spares []record.Owner) {
	ownHost := own[:strings.LastIndexByte(own, ':')+1]
	inTurn := func(x, y record.Owner) int {
		if isNear := strings.HasPrefix(x.Addr, ownHost); isNear != strings.HasPrefix(y.Addr, ownHost) {
			if isNear {
				return +1
			}
			return -1
		}
		order := cmp.Or(cmp.Compare(x.Addr, y.Addr), cmp.Compare(x.ID, y.ID))
		if wrapsAround := (x.Addr < own) != (y.Addr < own); wrapsAround {
			return -order
		}
		return order
	}
	for i := range m.Shards {
		for _, node := range [...]record.Owner{m.Shards[i].Owner, m.Shards[i].Standby} {
			if at, has := slices.BinarySearchFunc(spares, node, inTurn); !has && at < mostSpares && node.ID != "" && node.Addr != own {
				spares = slices.Insert(spares[:min(len(spares), mostSpares-1)], at, node)
			}
		}
	}
	return spares
}

// Send is owner.Config.Send.
func (a *Agent) Send(to string, batch *wire.Changes) { a.sender.Send(to, batch) }

// ServeStreams takes another owner's batches, until the connection fails or the incarnation ends.
func (a *Agent) ServeStreams(conn *transport.Conn) {
	streams.Serve(a.ctx, a.Server, conn, func(batch *wire.Changes, early, later func(*wire.Ack)) *wire.Ack {
		a.taking.RLock()
		defer a.taking.RUnlock()
		if a.ctx.Err() != nil {
			return nil
		} else if batch.Log {
			return a.Prepared.Take(batch, later)
		}
		return a.Server.TakeBatch(batch, early)
	})
}
