package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

const (
	maxKeepAlive = 10_000
	// maxReasons is how many of the transactions in one KeepAlive are told why they have ended. A request is charged by its
	// length, and a reason is up to a hundred times as long as a handle need be.
	maxReasons = 100
)

// service is the Gateway as the generated handler sees it. locks.proto documents its methods.
type service struct{ *Gateway }

func (g service) Begin(ctx context.Context, r *pb.BeginRequest) (*pb.BeginResponse, error) {
	return g.start(ctx, r, func(s *session, opts []rowlock.TxnOption) (*rowlock.Txn, error) { return s.client.Begin(opts...), nil })
}

// An opener returns the transaction of a new session.
type opener func(*session, []rowlock.TxnOption) (*rowlock.Txn, error)

func (g service) start(ctx context.Context, r *pb.BeginRequest, open opener) (*pb.BeginResponse, error) {
	lease := cmp.Or(millis(r.LeaseMs), holder.DefaultLease)
	if err := wire.CheckLease(lease); err != nil {
		return nil, status(fmt.Errorf("%w: %w", rowlock.ErrInvalid, err))
	}
	label := string([]byte(r.Label[:min(len(r.Label), wire.MaxLabel)])) // a copy, which lets go of a long one
	opts := []rowlock.TxnOption{
		rowlock.WithPriority(int(r.Priority)), rowlock.WithLabel(label), rowlock.WithLockTimeout(millis(r.LockTimeoutMs)),
		rowlock.WithYield(r.MayYield),
	}
	if r.Durable {
		opts = append(opts, rowlock.WithDurable())
	}
	yielded := false
	if r.RetryOf != "" {
		if earlier, _ := g.sessions.find(ctx, r.RetryOf); earlier != nil {
			opts, yielded = append(opts, rowlock.WithRetryOf(earlier.txn)), earlier.yielded.Load()
		} else if earlier := g.sessions.findAttempt(ctx, r.RetryOf); earlier != nil {
			opts, yielded = append(opts, earlier.retry), earlier.yielded
		}
	}
	s, err := g.begin(ctx, lease, opts, open)
	if err != nil {
		return nil, status(err)
	}
	s.yielded.Store(yielded)
	return &pb.BeginResponse{Txn: s.handle, Id: s.txn.ID().String(), CutOff: g.cutOff()}, nil
}

func millis(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

// A lockRequest is any of the calls for locks.
type lockRequest interface {
	GetTxn() string
	GetRollbacks() uint32
}

// A lockCall is given what was asked, once that has been checked. It returns a grant for each request, and says whether it took anything.
type lockCall func(*rowlock.Txn, []rowlock.Request) (grants []rowlock.Grant, took bool, err error)

// lock makes a call, and returns its grants with the fences of the keys in its requests.
func (g service) lock(ctx context.Context, r lockRequest, asked []*pb.TableKeys, call lockCall) (_ []*pb.Grant, trustMs uint32, err error) {
	s, err := g.resume(ctx, r.GetTxn())
	requests, invalid := requestsFrom(asked)
	if err = cmp.Or(err, invalid); err != nil {
		return nil, 0, status(err)
	}
	parts := mostParts(asked, s.client.Shards())
	defer s.closeCall(s.openCall(ctx, requests)) // before it is admitted, so that a rollback either sees it or shuts it out
	if err := s.admitCall(r.GetRollbacks(), requests, parts); err != nil {
		return nil, 0, status(err)
	}
	s.client.countAsking(requests, 1)
	defer s.client.countAsking(requests, -1)
	if err := g.clients.reach(ctx, s.client, requests); err != nil {
		return nil, 0, err
	}
	ranges, err := s.ask(requests)
	if err != nil {
		return nil, 0, status(err)
	}
	defer s.answered(requests)
	if err := chargeCall(ctx, parts, ranges); err != nil {
		return nil, 0, err
	}
	grants, took, err := call(s.txn, requests)
	if err == nil {
		s.holds.CompareAndSwap(false, took)
		trustMs, err = s.promiseAll(arrivalOf(ctx).at, grantTrust)
	} else if errors.Is(err, rowlock.ErrYield) {
		s.yielded.Store(true)
	}
	if err != nil {
		return nil, 0, status(s.explain(err))
	}
	told := make([]*pb.Grant, len(grants))
	for i, grant := range grants {
		told[i] = grantTo(grant, requests[i].Table, requests[i].Keys)
	}
	return told, trustMs, nil
}

// lockOne is lock for a call of one request. call leaves in it the keys that were taken.
func (g service) lockOne(ctx context.Context, r lockRequest, asked *pb.TableKeys, call func(*rowlock.Txn, *rowlock.Request) (rowlock.Grant, error)) (*pb.Grant, uint32, error) {
	grants, trustMs, err := g.lock(ctx, r, []*pb.TableKeys{asked},
		func(txn *rowlock.Txn, requests []rowlock.Request) ([]rowlock.Grant, bool, error) {
			grant, err := call(txn, &requests[0])
			return []rowlock.Grant{grant}, grant.Entries > 0, err
		})
	if err != nil {
		return nil, 0, err
	}
	return grants[0], trustMs, nil
}

func (g service) Lock(ctx context.Context, r *pb.LockRequest) (*pb.LockResponse, error) {
	grant, trust, err := g.lockOne(ctx, r, &pb.TableKeys{Table: r.Table, Sharded: r.Sharded, Mode: r.Mode, Keys: r.Keys},
		func(txn *rowlock.Txn, q *rowlock.Request) (rowlock.Grant, error) {
			if r.NoWait {
				return withoutYield(txn.TryLock(ctx, q.Table, q.Mode, q.Keys...))
			}
			return txn.Lock(ctx, q.Table, q.Mode, q.Keys...)
		})
	return &pb.LockResponse{Grant: grant, TrustMs: trust}, err
}

// withoutYield is for a call with no_wait, which yields only to a shard that is away. The code of a yield would say that another has the key.
func withoutYield(grant rowlock.Grant, err error) (rowlock.Grant, error) {
	if y, ok := errors.AsType[*rowlock.YieldError](err); ok {
		err = fmt.Errorf("%w: shard %d does not answer, and others wait for this transaction", rowlock.ErrUnavailable, y.Shard)
	}
	return grant, err
}

func (g service) LockAll(ctx context.Context, r *pb.LockAllRequest) (*pb.LockAllResponse, error) {
	grants, trust, err := g.lock(ctx, r, r.Requests,
		func(txn *rowlock.Txn, requests []rowlock.Request) ([]rowlock.Grant, bool, error) {
			grants, err := txn.LockAll(ctx, requests...)
			return grants, slices.ContainsFunc(grants, func(g rowlock.Grant) bool { return g.Entries > 0 }), err
		})
	return &pb.LockAllResponse{Grants: grants, TrustMs: trust}, err
}

func (g service) LockTable(ctx context.Context, r *pb.LockTableRequest) (*pb.LockTableResponse, error) {
	grants, trust, err := g.lock(ctx, r, []*pb.TableKeys{{Table: r.Table, Sharded: r.Sharded, Mode: r.Mode}},
		func(txn *rowlock.Txn, requests []rowlock.Request) ([]rowlock.Grant, bool, error) {
			grant, err := txn.LockTable(ctx, requests[0].Table, requests[0].Mode)
			return []rowlock.Grant{grant}, true, err
		})
	if err != nil {
		return nil, err
	}
	return &pb.LockTableResponse{Grant: grants[0], TrustMs: trust}, nil
}

func (g service) LockRange(ctx context.Context, r *pb.LockRangeRequest) (*pb.LockRangeResponse, error) {
	grant, trust, err := g.lockOne(ctx, r, &pb.TableKeys{Table: r.Table, Mode: r.Mode, Keys: []*pb.Key{r.Lo, r.Hi}},
		func(txn *rowlock.Txn, q *rowlock.Request) (rowlock.Grant, error) {
			if r.NoWait {
				return withoutYield(txn.TryLockRange(ctx, q.Table, q.Mode, q.Keys[0], q.Keys[1]))
			}
			return txn.LockRange(ctx, q.Table, q.Mode, q.Keys[0], q.Keys[1])
		})
	return &pb.LockRangeResponse{Grant: grant, TrustMs: trust}, err
}

func (g service) LockPrefix(ctx context.Context, r *pb.LockPrefixRequest) (*pb.LockPrefixResponse, error) {
	if r.Prefix == nil { // or a misspelt field would lock the whole table
		_, err := g.resume(ctx, r.Txn)
		return nil, status(cmp.Or(err, fmt.Errorf("%w: the prefix is missing", rowlock.ErrInvalid)))
	}
	keys := rangeTo(keyspace.Prefix(r.Prefix))
	reply, err := g.LockRange(ctx, &pb.LockRangeRequest{Txn: r.Txn, Table: r.Table, Mode: r.Mode, Lo: keys.Lo, Hi: keys.Hi, Rollbacks: r.Rollbacks})
	return &pb.LockPrefixResponse{Grant: reply.Grant, TrustMs: reply.TrustMs}, err
}

func (g service) LockAvailable(ctx context.Context, r *pb.LockAvailableRequest) (*pb.LockAvailableResponse, error) {
	var taken []rowlock.Key
	grant, trust, err := g.lockOne(ctx, r, &pb.TableKeys{Table: r.Table, Sharded: r.Sharded, Mode: r.Mode, Keys: r.Keys},
		func(txn *rowlock.Txn, q *rowlock.Request) (grant rowlock.Grant, err error) {
			taken, grant, err = txn.LockAvailable(ctx, q.Table, q.Mode, int(r.Limit), q.Keys...)
			q.Keys = taken
			return grant, err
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
		err = s.vouch(ctx)
	}
	if err != nil {
		return nil, status(err)
	}
	number, err := s.savepoint()
	return &pb.SavepointResponse{Savepoint: number}, status(err)
}

func (g service) RollbackTo(ctx context.Context, r *pb.RollbackToRequest) (*pb.RollbackToResponse, error) {
	s, err := g.resume(ctx, r.Txn)
	if err == nil {
		err = s.explain(s.rollBack(ctx, rollback{number: r.Rollbacks, attempt: r.Attempt, savepoint: r.Savepoint}))
	}
	if err == nil {
		err = s.vouch(ctx)
	}
	return &pb.RollbackToResponse{}, status(err)
}

func (g service) Unlock(ctx context.Context, r *pb.UnlockRequest) (*pb.UnlockResponse, error) {
	s, err := g.resume(ctx, r.Txn)
	table, badTable := tableFrom(r.Table, r.Sharded)
	keys, badKey := keysFrom(r.Keys)
	if err = cmp.Or(err, badTable, badKey); err == nil {
		err = s.explain(s.rollBack(ctx, rollback{number: r.Rollbacks, attempt: r.Attempt, savepoint: r.Savepoint, unlocks: true, table: table, keys: keys}))
	}
	if err == nil {
		err = s.vouch(ctx)
	}
	return &pb.UnlockResponse{}, status(err)
}

// refuseUnlock takes the place of Unlock when there is no room for the keys.
func (g service) refuseUnlock(ctx context.Context, r *wire.UnlockHead) (*pb.UnlockResponse, error) {
	s, err := g.resume(ctx, r.Txn)
	if err == nil {
		err = s.refuseUnread(rollback{number: r.Rollbacks, attempt: r.Attempt})
	}
	return nil, status(err)
}

func (g service) KeepAlive(ctx context.Context, r *pb.KeepAliveRequest) (*pb.KeepAliveResponse, error) {
	if len(r.Txns) > maxKeepAlive {
		return nil, status(fmt.Errorf("%w: one KeepAlive takes at most %d transactions", rowlock.ErrInvalid, maxKeepAlive))
	}
	reply, arrived := &pb.KeepAliveResponse{Renewals: make([]*pb.Renewal, len(r.Txns)), CutOff: g.cutOff()}, arrivalOf(ctx).at
	// A handle can cost a look at thousands of shards, which its transaction has paid for once. So it is renewed only once.
	type outcome struct {
		trustMs uint32
		err     error
	}
	outcomes, reasons := map[string]outcome{}, 0
	for i, handle := range r.Txns {
		o, repeated := outcomes[handle]
		if !repeated {
			if o.trustMs, o.err = g.keepAlive(ctx, handle, arrived); o.err != errUnknown {
				outcomes[handle] = o
			}
		}
		renewal, err := &pb.Renewal{TrustMs: o.trustMs}, o.err
		if inDoubt(err) {
			renewal.InDoubt = true
		} else if err != nil {
			renewal.Ended, renewal.Unknown = "ended", err == errUnknown
			reasons++
			if reasons <= maxReasons {
				renewal.Ended = brief(err)
			}
		}
		reply.Renewals[i] = renewal
	}
	if reasons < len(r.Txns) {
		callers.ChargeOf(ctx).Renewed()
	}
	return reply, nil
}

func (g service) keepAlive(ctx context.Context, handle string, arrived time.Time) (trustMs uint32, _ error) {
	s, err := g.renew(ctx, handle)
	if err != nil {
		return 0, err
	}
	trustMs, _, err = s.promise(arrived, s.lease)
	return trustMs, err
}

func (g service) Validate(ctx context.Context, r *pb.ValidateRequest) (*pb.ValidateResponse, error) {
	s, err := g.resume(ctx, r.Txn)
	if err != nil {
		return nil, status(err)
	} else if err := s.txn.Validate(ctx); err != nil {
		return nil, status(s.explain(err))
	}
	trust, err := s.promiseAll(arrivalOf(ctx).at, s.lease)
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
