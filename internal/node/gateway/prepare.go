package gateway

import (
	"context"
	"errors"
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

var errPassesPrepare = fmt.Errorf("%w: wait for the answer to prepare before the transaction's next command", rowlock.ErrInvalid)

// wouldPassPrepare reports whether a command could reach the client ahead of an earlier prepare, and so make that fail.
// Once the client has the prepare, it refuses such a command itself.
func (s *session) wouldPassPrepare(asked *pb.Command) (passes bool) {
	switch asked.Request.(type) {
	case nil, *pb.Command_Prepare, *pb.Command_Release, *pb.Command_Abandon:
		return false
	}
	if s.preparing.Load() > 0 {
		s.with(func(_ *holder.Holder, state *holder.Txn, _ clock.Time) {
			passes = state.Cause() == nil && !state.MayBeAttached()
		})
	}
	return passes
}

// preparer names the caller to the owners, who see only this node's certificate. It is empty for one that may attach anything.
func (s *session) preparer() string {
	if s.who.Role != certs.Client {
		return ""
	}
	return s.who.String()
}

// answerAttach succeeds without a transaction if that has another revision than the request.
func (g *Gateway) answerAttach(ctx context.Context, r *pb.AttachRequest, at place) (*pb.AttachResponse, error) {
	s, err := g.attach(ctx, r, at)
	if revision, differs := errors.AsType[holder.RevisionError](err); differs {
		return &pb.AttachResponse{Revision: string(revision)}, nil
	} else if err != nil {
		return nil, err
	}
	attached := &pb.AttachResponse{Id: s.txn.ID().String()}
	if s.stream == nil {
		attached.Txn = s.handle
	}
	s.with(func(_ *holder.Holder, state *holder.Txn, _ clock.Time) { attached.Revision = state.Revision() })
	return attached, nil
}

// A late copy of a request without a revision would look like a new recovery, and take the transaction from its own repeat.
var errNoRevision = fmt.Errorf(`%w: Attach needs a revision: send "revision": "", and then the one that you are told`, rowlock.ErrInvalid)

// attach pays for every shard, since it cannot know which the transaction has.
func (g *Gateway) attach(ctx context.Context, r *pb.AttachRequest, at place) (*session, error) {
	if err := wire.CheckName(r.Name); err != nil {
		return nil, fmt.Errorf("%w: %w", rowlock.ErrInvalid, err)
	}
	if r.Revision == nil {
		return nil, errNoRevision
	}
	begin := &pb.BeginRequest{LeaseMs: r.LeaseMs, LockTimeoutMs: r.LockTimeoutMs}
	return g.begin(ctx, begin, at, func(ctx context.Context, s *session, _ *pb.BeginRequest) (*rowlock.Txn, error) {
		if err := g.checkCluster(r.Cluster); err != nil {
			return nil, err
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
			state.Preparer, state.IfRevision, state.KeepsRevision = s.preparer(), r.Revision, r.KeepRevision
			state.Recovery = r.Recovery
		})
	})
}
