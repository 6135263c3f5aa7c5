package bench

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"rowlock/internal/clock"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// singleRequests is a publicWay with a request for each call, on one connection. Like most programs of that kind, it bounds nothing.
type singleRequests struct {
	conn *grpc.ClientConn

	mu   sync.Mutex
	open map[string]*publicTxn
}

func sendSingleRequests(ctx context.Context, conn *grpc.ClientConn) (publicWay, error) {
	s := &singleRequests{conn: conn, open: map[string]*publicTxn{}}
	go s.keepAlive(ctx)
	return s, nil
}

func (s *singleRequests) keepAlive(ctx context.Context) {
	for clock.Sleep(ctx, 100*time.Millisecond) == nil {
		s.mu.Lock()
		open := slices.Collect(maps.Keys(s.open))
		s.mu.Unlock()
		for txns := range slices.Chunk(open, 10_000) {
			go s.renew(ctx, txns)
		}
	}
}

// renew only takes note of trust. A transaction that has ended learns so from its next call.
func (s *singleRequests) renew(ctx context.Context, txns []string) {
	var reply pb.KeepAliveResponse
	sent := clock.Now()
	if s.conn.Invoke(ctx, pb.LocksKeepAliveProcedure, &pb.KeepAliveRequest{Txns: txns}, &reply) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, renewal := range reply.Renewals {
		if t := s.open[txns[i]]; t != nil && renewal.Ended == "" && !renewal.InDoubt {
			t.noteSuccess(sent, renewal.TrustMs)
		}
	}
}

func (s *singleRequests) call(ctx context.Context, t *publicTxn, command *pb.Command) (*pb.Answer, error) {
	answer, err := s.ask(ctx, t, command)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), publicError(&pb.Failure{Code: uint32(status.Code(err)), Message: err.Error()}))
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
		var reply pb.LockResponse
		err := s.conn.Invoke(ctx, pb.LocksLockProcedure, r.Lock, &reply)
		return &pb.Answer{Grants: []*pb.Grant{reply.GetGrant()}, TrustMs: reply.TrustMs}, err
	case *pb.Command_LockAvailable:
		r.LockAvailable.Txn = t.handle
		var reply pb.LockAvailableResponse
		err := s.conn.Invoke(ctx, pb.LocksLockAvailableProcedure, r.LockAvailable, &reply)
		return &pb.Answer{Keys: reply.GetKeys(), TrustMs: reply.TrustMs}, err
	case *pb.Command_Validate:
		var reply pb.ValidateResponse
		err := s.conn.Invoke(ctx, pb.LocksValidateProcedure, &pb.ValidateRequest{Txn: t.handle}, &reply)
		return &pb.Answer{TrustMs: reply.TrustMs}, err
	case *pb.Command_Release:
		err = s.conn.Invoke(ctx, pb.LocksReleaseProcedure, &pb.ReleaseRequest{Txn: t.handle}, new(pb.ReleaseResponse))
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.open, t.handle)
	}
	return nil, err
}

func (s *singleRequests) begin(ctx context.Context, t *publicTxn) error {
	request := t.beginning()
	request.RetryOf = t.retryOf.handle
	var begun pb.BeginResponse
	if err := s.conn.Invoke(ctx, pb.LocksBeginProcedure, request, &begun); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t.handle, s.open[begun.Txn] = begun.Txn, t
	return nil
}
