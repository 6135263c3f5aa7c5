package shards

import (
	"context"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/streams"
)

func (a *Agent) newSender() *streams.Sender {
	dial := func(ctx context.Context, to record.Owner) (streams.Link, error) { return a.Peers.DialStreams(ctx, to) }
	return streams.NewSender(a.ctx, streams.Config{Dial: dial, TakeAcks: a.Server.TakeAcks})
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

// Send is owner.Config.Send.
func (a *Agent) Send(to string, batch *wire.Changes) { a.sender.Send(to, batch) }

// ServeStreams takes another owner's batches, until the link fails or the incarnation ends.
func (a *Agent) ServeStreams(link streams.Link) {
	streams.Serve(a.ctx, link, func(batch *wire.Changes) *wire.Ack {
		a.taking.RLock()
		defer a.taking.RUnlock()
		if a.ctx.Err() != nil {
			return nil
		}
		return a.Server.TakeBatch(batch)
	})
}
