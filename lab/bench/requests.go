package bench

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"rowlock/internal/clock"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// singleRequests is a publicWay with a request for each call, on one connection. Like most programs of that kind, it bounds nothing.
type singleRequests struct {
	locks pb.LocksClient

	mu   sync.Mutex
	open map[string]struct{}
}

func sendSingleRequests(ctx context.Context, locks pb.LocksClient) (publicWay, error) {
	s := &singleRequests{locks: locks, open: map[string]struct{}{}}
	go s.keepAlive(ctx)
	return s, nil
}

func (s *singleRequests) keepAlive(ctx context.Context) {
	for clock.Sleep(ctx, 100*time.Millisecond) == nil {
		s.mu.Lock()
		open := slices.Collect(maps.Keys(s.open))
		s.mu.Unlock()
		for txns := range slices.Chunk(open, 10_000) {
			go s.locks.KeepAlive(ctx, &pb.KeepAliveRequest{Txns: txns}) // a transaction that has ended learns so from its next call
		}
	}
}

func (s *singleRequests) call(ctx context.Context, t *publicTxn, command *pb.Command) (*pb.Answer, error) {
	answer, err := s.ask(ctx, t, command)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), publicError(&pb.Failure{Code: uint32(connect.CodeOf(err)), Message: err.Error()}))
	}
	return answer, nil
}

func (s *singleRequests) ask(ctx context.Context, t *publicTxn, command *pb.Command) (_ *pb.Answer, err error) {
	if t.handle == "" {
		if err := s.begin(ctx, t); err != nil {
			return nil, err
		}
	}
	switch r := command.Request.(type) {
	case *pb.Command_Lock:
		r.Lock.Txn = t.handle
		for i := range command.Ints {
			r.Lock.Keys = append(r.Lock.Keys, &pb.Key{Int: &command.Ints[i]})
		}
		reply, err := s.locks.Lock(ctx, r.Lock)
		return &pb.Answer{Grants: []*pb.Grant{reply.GetGrant()}}, err
	case *pb.Command_LockAvailable:
		r.LockAvailable.Txn = t.handle
		reply, err := s.locks.LockAvailable(ctx, r.LockAvailable)
		return &pb.Answer{Keys: reply.GetKeys()}, err
	case *pb.Command_Validate:
		_, err = s.locks.Validate(ctx, &pb.ValidateRequest{Txn: t.handle})
	case *pb.Command_Release:
		_, err = s.locks.Release(ctx, &pb.ReleaseRequest{Txn: t.handle})
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.open, t.handle)
	}
	return nil, err
}

func (s *singleRequests) begin(ctx context.Context, t *publicTxn) error {
	request := t.beginning()
	request.RetryOf = t.retryOf.handle
	begun, err := s.locks.Begin(ctx, request)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t.handle, s.open[begun.Txn] = begun.Txn, struct{}{}
	return nil
}
