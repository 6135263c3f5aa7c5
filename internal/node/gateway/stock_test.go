package gateway_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local/localtest"
)

// stockClient returns a connection of grpc-go at its defaults, which takes no message over 4 MiB.
func stockClient(t *testing.T) *grpc.ClientConn {
	conn := must(grpc.NewClient("passthrough:///"+shared.Nodes()[0].HTTP, grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestAnUnknownMethodIsUnimplemented(t *testing.T) {
	t.Parallel()
	conn := stockClient(t)
	for _, method := range []string{"/rowlock.v1.Locks/Later", "/rowlock.v2.Locks/Begin", "/grpc.health.v1.Health/Later", "/v1/tables"} {
		for range 20 { // the wrong code depended on a race
			if err := conn.Invoke(soon(t), method, new(pb.BeginRequest), new(pb.BeginResponse)); status.Code(err) != codes.Unimplemented {
				t.Fatalf("%s: %v", method, err)
			}
		}
	}
}

// Each grant of a LockAll repeats the 16 ranges that its transaction holds in the table.
func TestAStockClientCanReadTheAnswerToAWideLockAll(t *testing.T) {
	t.Parallel()
	for length, requests := range map[int]int{200: 1000, keyspace.MaxKeyLen: 150} {
		conn, locks, table := stockClient(t), sharedLocks(t), newTable()
		must(api.Client{}.SetTable(soon(t), shared.Seeds()[0], api.TableChange{Table: fmt.Sprint(table), Budget: new(10_000)}))(t)
		key := func(n int) *pb.Key {
			return &pb.Key{Bytes: fmt.Appendf(bytes.Repeat([]byte{0xff}, length-4), "%04d", n)}
		}
		localtest.Eventually(t, "the owner has the budget", func() bool {
			txn := begin(t, locks, minute)
			defer locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn})
			return len(must(locks.Lock(soon(t), exclusive(txn, table, 1, 2, 3, 4, 5)))(t).Grant.Ranges) == 0
		})
		all := &pb.LockAllRequest{Txn: begin(t, locks, minute)}
		for i := range 16 {
			must(locks.LockRange(soon(t), &pb.LockRangeRequest{Txn: all.Txn, Table: table, Mode: pb.Mode_EXCLUSIVE, Lo: key(10 * i), Hi: key(10*i + 1)}))(t)
		}
		for i := range requests {
			all.Requests = append(all.Requests, &pb.TableKeys{Table: table, Mode: pb.Mode_EXCLUSIVE, Keys: []*pb.Key{key(1000 + i)}})
		}
		var answer pb.LockAllResponse
		if err := conn.Invoke(soon(t), pb.LocksLockAllProcedure, all, &answer); err != nil || len(answer.Grants) != requests {
			t.Fatalf("keys of %d bytes: %d grants: %v", length, len(answer.Grants), err)
		}
		for i, g := range answer.Grants {
			showsAll := len(g.Ranges) == 16 && !g.RangesOmitted
			showsNone := len(g.Ranges)+len(g.RangeModes) == 0 && g.RangesOmitted
			if g.Fence == 0 || !showsAll && (i == 0 || !showsNone) {
				t.Fatalf("keys of %d bytes: grant %d has the fence %d and %d ranges; omitted: %t", length, i, g.Fence, len(g.Ranges), g.RangesOmitted)
			}
		}
		must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: all.Txn}))(t)
	}
}

// A key takes six bytes of the request, and with its fence up to 25 of the answer.
func TestALockAvailableWhoseAnswerCouldBeTooLongIsRefused(t *testing.T) {
	t.Parallel()
	conn, locks := stockClient(t), sharedLocks(t)
	request := &pb.LockAvailableRequest{Txn: begin(t, locks, minute), Table: newTable(), Sharded: true, Mode: pb.Mode_EXCLUSIVE, Limit: 170_000}
	for i := range int64(170_000) {
		request.Keys = append(request.Keys, &pb.Key{Int: &i})
	}
	var answer pb.LockAvailableResponse
	if err := conn.Invoke(soon(t), pb.LocksLockAvailableProcedure, request, &answer); !strings.Contains(status.Convert(err).Message(), "lower its limit") {
		t.Fatal(err)
	}
	request.Limit = 3
	if err := conn.Invoke(soon(t), pb.LocksLockAvailableProcedure, request, &answer); err != nil || len(answer.Keys) != 3 {
		t.Fatalf("with a lower limit it took %d keys: %v", len(answer.Keys), err)
	}
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: request.Txn}))(t)
}
