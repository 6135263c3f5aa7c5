package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"rowlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

const maxKeepAlive = 10_000

// service is the Gateway as the generated handler sees it. locks.proto documents its methods.
type service struct{ *Gateway }

func (g service) Begin(ctx context.Context, r *pb.BeginRequest) (*pb.BeginResponse, error) {
	lease := cmp.Or(millis(r.LeaseMs), holder.DefaultLease)
	if err := wire.CheckLease(lease); err != nil {
		return nil, status(fmt.Errorf("%w: %w", rowlock.ErrInvalid, err))
	}
	client, err := g.dial(ctx)
	if err != nil {
		return nil, status(err)
	}
	label := string([]byte(r.Label[:min(len(r.Label), wire.MaxLabel)])) // a copy, which lets go of a long one
	opts := []rowlock.TxnOption{
		rowlock.WithPriority(int(r.Priority)), rowlock.WithLabel(label), rowlock.WithLockTimeout(millis(r.LockTimeoutMs)),
		rowlock.WithYield(r.MayYield),
	}
	yielded := false
	if r.RetryOf != "" {
		if earlier, _ := g.sessions.find(ctx, r.RetryOf); earlier != nil {
			opts, yielded = append(opts, rowlock.WithRetryOf(earlier.txn)), earlier.yielded.Load()
		}
	}
	s, err := g.begin(ctx, client.Begin(opts...), lease)
	if err != nil {
		return nil, err
	}
	s.yielded.Store(yielded)
	return &pb.BeginResponse{Txn: s.handle, Id: s.txn.ID().String()}, nil
}

func millis(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

// A lockRequest is any of the three calls for locks.
type lockRequest interface {
	GetTxn() string
	GetTable() uint64
	GetMode() pb.Mode
	GetRollbacks() uint32
}

// A lockCall returns its grant, and the keys that it covers.
type lockCall func(*rowlock.Txn, rowlock.Table, rowlock.Mode, []rowlock.Key) (rowlock.Grant, []rowlock.Key, error)

func (g service) lock(ctx context.Context, r lockRequest, sharded bool, asked []*pb.Key, call lockCall) (_ *pb.Grant, trustMs uint32, err error) {
	s, err := g.resume(ctx, r.GetTxn())
	table, badTable := tableFrom(r.GetTable(), sharded)
	mode, badMode := modeFrom(r.GetMode())
	keys, badKey := keysFrom(asked)
	if err = cmp.Or(err, badTable, badMode, badKey); err != nil {
		return nil, 0, status(err)
	}
	shards := 1
	if sharded {
		shards = len(keys)
	}
	if err := s.admitCall(r.GetRollbacks(), shards); err != nil {
		return nil, 0, status(err)
	}
	grant, keys, err := call(s.txn, table, mode, keys)
	if err == nil {
		s.holds.CompareAndSwap(false, grant.Entries > 0)
		trustMs, err = s.promiseAll(arrivalOf(ctx).at)
	} else if errors.Is(err, rowlock.ErrYield) {
		s.yielded.Store(true)
	}
	if err != nil {
		return nil, 0, status(s.explain(err))
	}
	return grantTo(grant, table, keys), trustMs, nil
}

func (g service) Lock(ctx context.Context, r *pb.LockRequest) (*pb.LockResponse, error) {
	grant, trust, err := g.lock(ctx, r, r.Sharded, r.Keys,
		func(txn *rowlock.Txn, table rowlock.Table, mode rowlock.Mode, keys []rowlock.Key) (rowlock.Grant, []rowlock.Key, error) {
			lock := txn.Lock
			if r.NoWait {
				lock = txn.TryLock
			}
			grant, err := lock(ctx, table, mode, keys...)
			return grant, keys, err
		})
	return &pb.LockResponse{Grant: grant, TrustMs: trust}, err
}

func (g service) LockRange(ctx context.Context, r *pb.LockRangeRequest) (*pb.LockRangeResponse, error) {
	grant, trust, err := g.lock(ctx, r, false, []*pb.Key{r.Lo, r.Hi},
		func(txn *rowlock.Txn, table rowlock.Table, mode rowlock.Mode, ends []rowlock.Key) (rowlock.Grant, []rowlock.Key, error) {
			grant, err := txn.LockRange(ctx, table, mode, ends[0], ends[1])
			return grant, ends, err
		})
	return &pb.LockRangeResponse{Grant: grant, TrustMs: trust}, err
}

func (g service) LockAvailable(ctx context.Context, r *pb.LockAvailableRequest) (*pb.LockAvailableResponse, error) {
	var taken []rowlock.Key
	grant, trust, err := g.lock(ctx, r, r.Sharded, r.Keys,
		func(txn *rowlock.Txn, table rowlock.Table, mode rowlock.Mode, keys []rowlock.Key) (grant rowlock.Grant, _ []rowlock.Key, err error) {
			taken, grant, err = txn.LockAvailable(ctx, table, mode, int(r.Limit), keys...)
			return grant, taken, err
		})
	reply := &pb.LockAvailableResponse{Grant: grant, TrustMs: trust}
	for _, k := range taken {
		reply.Keys = append(reply.Keys, keyTo(k))
	}
	return reply, err
}

func (g service) Savepoint(ctx context.Context, r *pb.SavepointRequest) (*pb.SavepointResponse, error) {
	s, err := g.resume(ctx, r.Txn)
	if err == nil {
		err = s.txn.Err()
	}
	if err != nil && !inDoubt(err) {
		return nil, status(err)
	}
	number, err := s.savepoint()
	return &pb.SavepointResponse{Savepoint: number}, status(err)
}

func (g service) RollbackTo(ctx context.Context, r *pb.RollbackToRequest) (*pb.RollbackToResponse, error) {
	s, err := g.resume(ctx, r.Txn)
	if err == nil {
		err = s.explain(s.rollBack(r.Savepoint, r.Rollbacks, func(sp rowlock.Savepoint) error { return s.txn.RollbackTo(ctx, sp) }))
	}
	return &pb.RollbackToResponse{}, status(err)
}

func (g service) Unlock(ctx context.Context, r *pb.UnlockRequest) (*pb.UnlockResponse, error) {
	s, err := g.resume(ctx, r.Txn)
	table, badTable := tableFrom(r.Table, r.Sharded)
	keys, badKey := keysFrom(r.Keys)
	if err = cmp.Or(err, badTable, badKey); err == nil {
		err = s.explain(s.rollBack(r.Savepoint, r.Rollbacks, func(sp rowlock.Savepoint) error { return s.txn.Unlock(ctx, sp, table, keys...) }))
	}
	return &pb.UnlockResponse{}, status(err)
}

func (g service) KeepAlive(ctx context.Context, r *pb.KeepAliveRequest) (*pb.KeepAliveResponse, error) {
	if len(r.Txns) > maxKeepAlive {
		return nil, status(fmt.Errorf("%w: one KeepAlive takes at most %d transactions", rowlock.ErrInvalid, maxKeepAlive))
	}
	reply, arrived := &pb.KeepAliveResponse{Renewals: make([]*pb.Renewal, len(r.Txns))}, arrivalOf(ctx).at
	for i, handle := range r.Txns {
		renewal := &pb.Renewal{}
		s, err := g.resume(ctx, handle)
		if err == nil {
			renewal.TrustMs, _, err = s.promise(arrived)
		}
		if err != nil {
			// Naming a victim 10,000 times must not cost 10,000 long cycles.
			renewal.Ended = brief(err)
		}
		reply.Renewals[i] = renewal
	}
	return reply, nil
}

func (g service) Validate(ctx context.Context, r *pb.ValidateRequest) (*pb.ValidateResponse, error) {
	s, err := g.resume(ctx, r.Txn)
	if err != nil {
		return nil, status(err)
	} else if err := s.txn.Validate(ctx); err != nil {
		return nil, status(s.explain(err))
	}
	trust, err := s.promiseAll(arrivalOf(ctx).at)
	return &pb.ValidateResponse{TrustMs: trust}, status(err)
}

func (g service) Release(ctx context.Context, r *pb.ReleaseRequest) (*pb.ReleaseResponse, error) {
	s, err := g.sessions.find(ctx, r.Txn)
	if err == nil {
		err = s.release(ctx)
	} else if errors.Is(err, errReleased) {
		err = nil
	}
	return &pb.ReleaseResponse{}, status(err)
}
