package coordinator

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"rowlock/internal/placement/store"
)

const (
	// The next batch leaves this much later for each part of the last, so a quiet member delays nothing.
	gapPerPart = time.Millisecond
	longestGap = 20 * time.Millisecond
	mostParts  = 100 // etcd takes 128 operations at once, counting one part's own
	mostOps    = 8   // in a part
)

// A merger puts the renewals that reach a member together into one transaction: one entry in raft's
// log, one round of its messages, one sync. It takes only transactions that compare and write a single
// key, and no key twice. So each has the outcome that it would have had alone, but for a shared revision.
type merger struct {
	mu   sync.Mutex
	open *batch
	next time.Time // when a batch may leave
}

type batch struct {
	keys  map[string]bool
	parts []*pb.RequestOp
	left  int // how many of their callers have given up
	ctx   context.Context
	end   context.CancelFunc
	done  chan struct{}
	resp  *pb.TxnResponse
	err   error
}

// soleKey returns the key of a transaction that compares one, writes it, and otherwise only reads.
// It may also compare the group's key, which no such transaction writes.
func soleKey(r *pb.TxnRequest) (key string, ok bool) {
	compares := r.GetCompare()
	if n := len(compares); n > 0 && string(compares[n-1].Key) == store.GroupKey {
		compares = compares[:n-1]
	}
	if len(compares) != 1 || len(r.Success) == 0 || len(r.Success)+len(r.Failure) > mostOps {
		return "", false
	}
	compare, put := r.Compare[0], r.Success[0].GetRequestPut()
	writes := func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil }
	return string(compare.Key), put != nil && bytes.Equal(put.Key, compare.Key) && len(compare.RangeEnd) == 0 &&
		!slices.ContainsFunc(r.Success[1:], writes) && !slices.ContainsFunc(r.Failure, writes)
}

func (m *merger) intercept(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	txn, _ := req.(*pb.TxnRequest)
	key, ok := soleKey(txn)
	if !ok {
		return handle(ctx, req)
	}
	b, place, wait := m.join(ctx, key, txn)
	defer context.AfterFunc(ctx, func() { m.leave(b) })()
	if place == 0 {
		m.send(b, wait, handle)
	}
	select {
	case <-b.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if b.err != nil {
		return nil, b.err
	}
	own := b.resp.Responses[place].GetResponseTxn()
	own.Header = b.resp.Header
	return own, nil
}

// join adds a part to the open batch. Whoever gets the first place sends it, after wait.
func (m *merger) join(ctx context.Context, key string, txn *pb.TxnRequest) (b *batch, place int, wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if b = m.open; b == nil || b.keys[key] || len(b.parts) == mostParts {
		b = &batch{keys: map[string]bool{}, done: make(chan struct{})}
		b.ctx, b.end = context.WithCancel(context.WithoutCancel(ctx))
		m.open = b
	}
	b.keys[key] = true
	b.parts = append(b.parts, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}})
	return b, len(b.parts) - 1, time.Until(m.next)
}

// leave ends a batch that nobody waits for, or it could outwait an election and renew the dead.
func (m *merger) leave(b *batch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if b.left++; b.left < len(b.parts) {
		return
	}
	if b.end(); m.open == b {
		m.open = nil
	}
}

func (m *merger) send(b *batch, wait time.Duration, handle grpc.UnaryHandler) {
	defer close(b.done)
	defer b.end()
	time.Sleep(wait)
	m.mu.Lock()
	if m.open == b {
		m.open = nil
	}
	m.next = time.Now().Add(min(time.Duration(len(b.parts))*gapPerPart, longestGap))
	m.mu.Unlock()
	var resp any
	resp, b.err = handle(b.ctx, &pb.TxnRequest{Success: b.parts})
	b.resp, _ = resp.(*pb.TxnResponse)
}
