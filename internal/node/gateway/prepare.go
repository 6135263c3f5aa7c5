package gateway

import (
	"context"
	"fmt"

	"rowlock"
	"rowlock/internal/client/driver"
	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

func (g service) Prepare(ctx context.Context, r *pb.PrepareRequest) (*pb.PrepareResponse, error) {
	s, err := g.resume(ctx, r.Txn)
	if err != nil {
		return nil, status(err)
	}
	home := rowlock.Table(wire.Home(r.Name, s.client.Shards()))
	if err := g.clients.reach(ctx, s.client, []rowlock.Request{{Table: home}}); err != nil {
		return nil, err
	}
	return &pb.PrepareResponse{}, status(s.explain(s.txn.Prepare(ctx, r.Name)))
}

// Attach pays for every shard, since it cannot know which the transaction has.
func (g service) Attach(ctx context.Context, r *pb.AttachRequest) (*pb.AttachResponse, error) {
	if err := wire.CheckName(r.Name); err != nil {
		return nil, status(fmt.Errorf("%w: %w", rowlock.ErrInvalid, err))
	}
	begin := &pb.BeginRequest{LeaseMs: r.LeaseMs, LockTimeoutMs: r.LockTimeoutMs}
	begun, err := g.start(ctx, begin, func(s *session, opts []rowlock.TxnOption) (*rowlock.Txn, error) {
		s.shards = s.client.Shards()
		s.holds.Store(true)
		if err := s.grow(int64(s.shards) * shardCost); err != nil {
			return nil, err
		}
		if err := g.clients.reach(ctx, s.client, []rowlock.Request{{Table: rowlock.Sharded(0)}}); err != nil {
			return nil, err
		}
		return s.client.Attach(ctx, r.Name, opts...)
	})
	return &pb.AttachResponse{Txn: begun.GetTxn(), Id: begun.GetId()}, err
}

// leave comes before a release that the caller has not asked for, which must not free a prepared transaction's locks.
func (s *session) leave(cause error) {
	d, state := driver.Unwrap(s.txn)
	d.With(func(h *holder.Holder, now clock.Time) { h.Leave(state, cause, now) })
}
