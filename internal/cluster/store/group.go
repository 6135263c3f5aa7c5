package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"rowlock/internal/checksum"
)

// GroupKey names the raft group that an etcd serves. It is written once, with the cluster's record.
//
// etcd's own cluster ID would not do: an external etcd that is emptied and started again has the same one.
const GroupKey = "/rowlock/group"

var errForeign = errors.New("the etcd that answers does not hold this cluster")

// In returns a Store with the same members, for which an etcd that serves any other group counts as silent.
// Such an etcd is not written to, and its answers are not believed.
func (s *Store) In(group string) *Store { return &Store{pool: s.pool, group: group} }

// Group returns what In was given.
func (s *Store) Group() string { return s.group }

// Distrust makes etcd count as silent for this Store from now on, because somebody else has changed or deleted a record in it.
// A Store that In returns later is not affected.
func (s *Store) Distrust(why error) { s.damage.CompareAndSwap(nil, &why) }

// Distrusts reports whether Distrust has been called.
func (s *Store) Distrusts() bool { return s.damage.Load() != nil }

var errMalformed = errors.New("etcd's answer does not fit the request")

// checkShape lets callers index the answer to a transaction as they built the request.
func checkShape(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	err := invoke(ctx, method, request, reply, conn, opts...)
	if txn, ok := request.(*pb.TxnRequest); ok && err == nil {
		resp, ops := reply.(*pb.TxnResponse), txn.Failure
		if resp.Succeeded {
			ops = txn.Success
		}
		if resp.Header == nil || len(resp.Responses) != len(ops) {
			return errMalformed
		}
		return checkRecords(resp)
	}
	return err
}

// checkRecords makes a member whose disk has changed a record count as one that refuses, so that the next is asked.
func checkRecords(resp *pb.TxnResponse) error {
	for _, r := range resp.Responses {
		for _, kv := range r.GetResponseRange().GetKvs() {
			if _, err := checksum.Verify(string(kv.Key), kv.Value); err != nil {
				return fmt.Errorf("the record %s is damaged: %w", kv.Key, err)
			}
		}
	}
	return nil
}

// groupKey is how Hedge tells checkGroup which group a call is for.
type groupKey struct{}

// checkGroup makes a transaction conditional on its group. Any other call must be answered by an etcd that has just passed that test.
func checkGroup(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	group, _ := ctx.Value(groupKey{}).(string)
	if group == "" {
		return invoke(ctx, method, request, reply, conn, opts...)
	}
	txn, ok := request.(*pb.TxnRequest)
	if !ok {
		etcd, err := verify(ctx, conn, group)
		if err == nil {
			err = invoke(ctx, method, request, reply, conn, opts...)
		}
		if err == nil && reply.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader().GetClusterId() != etcd {
			return errForeign
		}
		return err
	}
	// A Failure branch runs in a foreign etcd too, so it must only read. All of this package's callers' do.
	guarded := &pb.TxnRequest{
		Compare: append(slices.Clip(txn.Compare), &pb.Compare{Key: []byte(GroupKey), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(group)}}),
		Success: txn.Success,
		Failure: append(slices.Clip(txn.Failure), readGroup(onlySerializable(txn))),
	}
	resp := reply.(*pb.TxnResponse)
	if err := invoke(ctx, method, guarded, resp, conn, opts...); err != nil || resp.Succeeded {
		return err
	}
	last := len(resp.Responses) - 1
	if kvs := resp.Responses[last].GetResponseRange().GetKvs(); len(kvs) == 0 || string(kvs[0].Value) != group {
		return errForeign
	}
	resp.Responses = resp.Responses[:last]
	return nil
}

func readGroup(serializable bool) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(GroupKey), Serializable: serializable}}}
}

// onlySerializable reports whether a member would answer txn by itself, without a quorum.
func onlySerializable(txn *pb.TxnRequest) bool {
	needsQuorum := func(op *pb.RequestOp) bool { return !op.GetRequestRange().GetSerializable() }
	return !slices.ContainsFunc(txn.Success, needsQuorum) && !slices.ContainsFunc(txn.Failure, needsQuorum)
}

// verify returns etcd's own ID for the cluster at the other end of conn, provided that it serves group.
func verify(ctx context.Context, conn *grpc.ClientConn, group string) (uint64, error) {
	resp, err := pb.NewKVClient(conn).Txn(context.WithValue(ctx, groupKey{}, group), &pb.TxnRequest{Success: []*pb.RequestOp{readGroup(true)}})
	return resp.GetHeader().GetClusterId(), err
}
