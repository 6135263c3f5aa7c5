package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local/localtest"
)

func TestAPreparedTransactionOutlivesItsCallerAndIsAttachedAtAnotherNode(t *testing.T) {
	t.Parallel()
	first, other, c, table := sharedLocks(t), locksAt(t, shared.Nodes()[1].HTTP), native(t, shared), newTable()
	name := fmt.Sprint("xid ", table)
	begun := must(first.Begin(soon(t), &pb.BeginRequest{LeaseMs: 3000, Durable: true}))(t)
	must(first.Lock(soon(t), exclusive(begun.Txn, table, 1)))(t)
	wantCode(t, second(first.Prepare(soon(t), &pb.PrepareRequest{Txn: begun.Txn})), connect.CodeInvalidArgument)
	must(first.Prepare(soon(t), &pb.PrepareRequest{Txn: begun.Txn, Name: name}))(t)
	localtest.Eventually(t, "the silent caller's handle ends", func() bool {
		time.Sleep(3500 * time.Millisecond)
		return must(first.KeepAlive(soon(t), &pb.KeepAliveRequest{Txns: []string{begun.Txn}}))(t).Renewals[0].Ended != ""
	})
	wantCode(t, second(first.Release(soon(t), &pb.ReleaseRequest{Txn: begun.Txn})), connect.CodeAborted)

	attached := must(other.Attach(soon(t), &pb.AttachRequest{Name: name, LeaseMs: minute}))(t)
	if attached.Id != begun.Id || !held(t, c, table, 1) {
		t.Fatalf("it was %s and is %s, or its key is free", begun.Id, attached.Id)
	}
	must(other.Validate(soon(t), &pb.ValidateRequest{Txn: attached.Txn}))(t)
	if must(other.Release(soon(t), &pb.ReleaseRequest{Txn: attached.Txn}))(t); held(t, c, table, 1) {
		t.Error("its key is still held")
	}
	wantCode(t, second(first.Attach(soon(t), &pb.AttachRequest{Name: name})), connect.CodeNotFound)
}
