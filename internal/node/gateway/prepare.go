package gateway

import (
	"context"
	"fmt"

	"rowlock"
	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/certs"
	"rowlock/internal/net/wire"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

func (s *session) prepare(ctx context.Context, name string) error {
	home := rowlock.Table(wire.Home(name, s.client.Shards()))
	if err := s.gateway.clients.reach(ctx, s.client, []rowlock.Request{{Table: home}}); err != nil {
		return err
	}
	if preparer := s.preparer(); preparer != "" {
		s.client.hasPrepared.Store(true)
		s.with(func(_ *holder.Holder, state *holder.Txn, _ clock.Time) { state.Preparer = preparer })
	}
	return s.explain(s.txn.Prepare(ctx, name))
}

// preparer names the caller to the owners, who see only this node's certificate. It is empty for one that may attach anything.
func (s *session) preparer() string {
	if s.who.Role != certs.Client {
		return ""
	}
	return s.who.String()
}

// attach pays for every shard, since it cannot know which the transaction has.
func (g *Gateway) attach(ctx context.Context, r *pb.AttachRequest, at place) (*session, error) {
	if err := wire.CheckName(r.Name); err != nil {
		return nil, fmt.Errorf("%w: %w", rowlock.ErrInvalid, err)
	}
	begin := &pb.BeginRequest{LeaseMs: r.LeaseMs, LockTimeoutMs: r.LockTimeoutMs}
	return g.begin(ctx, begin, at, func(ctx context.Context, s *session, _ *pb.BeginRequest) (*rowlock.Txn, error) {
		if r.Cluster != "" && !wire.IsCluster(g.cluster(), r.Cluster) {
			return nil, fmt.Errorf("%w: the node belongs to the cluster %s, and the request is for %q", rowlock.ErrInvalid, g.cluster(), r.Cluster)
		}
		s.shards = s.client.Shards()
		s.holds.Store(true)
		if err := s.grow(int64(s.shards) * shardCost); err != nil {
			return nil, err
		}
		if err := g.clients.reach(ctx, s.client, []rowlock.Request{{Table: rowlock.Sharded(0)}}); err != nil {
			return nil, err
		}
		return s.client.Attach(ctx, r.Name, func(txn *rowlock.Txn) {
			_, state := driver.Unwrap(txn)
			defer driver.Rewrap(txn, nil)
			state.Preparer = s.preparer()
		})
	})
}
