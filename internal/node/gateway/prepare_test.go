package gateway_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"rowlock"
	"rowlock/internal/net/certs"
	"rowlock/internal/net/certs/certstest"
	"rowlock/internal/node/gateway"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local"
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

	attached := must(other.Attach(soon(t), withRevision(t, other, name)))(t)
	if attached.Id != begun.Id || !held(t, c, table, 1) {
		t.Fatalf("it was %s and is %s, or its key is free", begun.Id, attached.Id)
	}
	must(other.Validate(soon(t), &pb.ValidateRequest{Txn: attached.Txn}))(t)
	if must(other.Release(soon(t), &pb.ReleaseRequest{Txn: attached.Txn}))(t); held(t, c, table, 1) {
		t.Error("its key is still held")
	}
	wantCode(t, second(first.Attach(soon(t), &pb.AttachRequest{Name: name, Revision: new("")})), connect.CodeNotFound)
}

func TestAReleaseFreesPreparedLocksThoughTheLeasesTimerFiresBesideIt(t *testing.T) {
	t.Parallel()
	g, locks := serve(t, gateway.Config{})
	s, single, c, table := openStream(t, locks), begin(t, locks, minute), native(t, shared), newTable()
	s.do(lockIn(1, table, 1))
	s.do(&pb.Command{Txn: 1, Request: &pb.Command_Prepare{Prepare: &pb.PrepareRequest{Name: fmt.Sprint("stream ", table)}}})
	must(locks.Lock(soon(t), exclusive(single, table, 2)))(t)
	must(locks.Prepare(soon(t), &pb.PrepareRequest{Txn: single, Name: fmt.Sprint("single ", table)}))(t)
	g.ReapAsReleasesBegin()
	s.do(releaseOf(1))
	if must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: single}))(t); held(t, c, table, 1) || held(t, c, table, 2) {
		t.Error("a key is still held")
	}
}

func TestAReleaseThatWasSentUnderTrustSucceedsThoughItArrivesAfterTheLease(t *testing.T) {
	t.Parallel()
	locks, c, table := sharedLocks(t), native(t, shared), newTable()
	txn := begin(t, locks, 3000)
	must(locks.Lock(soon(t), exclusive(txn, table, 1)))(t)
	rival(t, c.Begin(), table, 1)()
	wantCode(t, second(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn})), connect.CodeAborted)
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn, Trusted: true}))(t)
}

func TestAReleaseThatWasSentUnderTrustFreesPreparedLocksAfterTheLeaseUnlessTheyAreAttached(t *testing.T) {
	t.Parallel()
	locks, c, table := sharedLocks(t), native(t, shared), newTable()
	left, taken := begin(t, locks, 3000), begin(t, locks, 3000)
	must(locks.Lock(soon(t), exclusive(left, table, 1)))(t)
	must(locks.Lock(soon(t), exclusive(taken, table, 2)))(t)
	must(locks.Prepare(soon(t), &pb.PrepareRequest{Txn: left, Name: fmt.Sprint("left ", table)}))(t)
	must(locks.Prepare(soon(t), &pb.PrepareRequest{Txn: taken, Name: fmt.Sprint("taken ", table)}))(t)
	localtest.Eventually(t, "the silent caller's handles end", func() bool {
		time.Sleep(3500 * time.Millisecond)
		renewals := must(locks.KeepAlive(soon(t), &pb.KeepAliveRequest{Txns: []string{left, taken}}))(t).Renewals
		return renewals[0].Ended != "" && renewals[1].Ended != ""
	})
	attached := must(c.Attach(soon(t), fmt.Sprint("taken ", table)))(t)
	wantCode(t, second(locks.Release(soon(t), &pb.ReleaseRequest{Txn: taken, Trusted: true})), connect.CodeAborted)
	if must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: left, Trusted: true}))(t); held(t, c, table, 1) || !held(t, c, table, 2) {
		t.Error("the released key is held, or the attached one is free")
	}
	must(0, attached.Release(soon(t)))(t)
}

func TestAbandonLeavesPreparedLocks(t *testing.T) {
	t.Parallel()
	s, table := openStream(t, sharedLocks(t)), newTable()
	s.do(lockIn(1, table, 1))
	s.do(&pb.Command{Txn: 1, Request: &pb.Command_Prepare{Prepare: &pb.PrepareRequest{Name: fmt.Sprint("xid ", table)}}})
	if s.want(s.send(&pb.Command{Txn: 1, Request: &pb.Command_Abandon{}}), connect.CodeAborted); !held(t, native(t, shared), table, 1) {
		t.Error("its key is free")
	}
}

// withRevision returns a request that takes what is prepared under a name now.
func withRevision(t *testing.T, locks pb.LocksClient, name string) *pb.AttachRequest {
	look := must(locks.Attach(soon(t), &pb.AttachRequest{Name: name, Revision: new("")}))(t)
	if look.Txn != "" {
		t.Fatal("an Attach with an empty revision has taken the transaction")
	}
	return &pb.AttachRequest{Name: name, LeaseMs: minute, Revision: &look.Revision}
}

func TestALateCopyOfAnAttachLeavesTheTransactionToItsRepeat(t *testing.T) {
	t.Parallel()
	locks, other, name := sharedLocks(t), locksAt(t, shared.Nodes()[1].HTTP), fmt.Sprint("xid ", newTable())
	must(locks.Prepare(soon(t), &pb.PrepareRequest{Txn: begin(t, locks, minute), Name: name}))(t)
	request := withRevision(t, locks, name)
	copiesArrive := func() {
		for _, node := range []pb.LocksClient{locks, other} {
			withRevision(t, node, name)
			must(node.Attach(soon(t), request))(t)
		}
	}
	repeat := must(locks.Attach(soon(t), request))(t)
	copiesArrive()
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: repeat.Txn}))(t)

	namesake := begin(t, locks, minute)
	must(locks.Prepare(soon(t), &pb.PrepareRequest{Txn: namesake, Name: name}))(t)
	copiesArrive()
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: namesake}))(t)
}

// A node could not tell a late copy of such a request from a new recovery.
func TestAnAttachWithoutARevisionIsRefusedAndTakesNothing(t *testing.T) {
	t.Parallel()
	locks, request := sharedLocks(t), &pb.AttachRequest{Name: fmt.Sprint("xid ", newTable()), LeaseMs: minute}
	txn := begin(t, locks, minute)
	must(locks.Prepare(soon(t), &pb.PrepareRequest{Txn: txn, Name: request.Name}))(t)
	wantCode(t, second(locks.Attach(soon(t), request)), connect.CodeInvalidArgument)
	must(locks.Release(soon(t), &pb.ReleaseRequest{Txn: txn}))(t)
}

// Rule 27.6.
func TestWithTLSOnlyThePreparerOrAnAdminAttaches(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 2, TLS: true})
	must(0, cluster.Authority().Issue(cluster.Certs("other"), certs.Identity{Role: certs.Client, Name: "other"}, time.Hour))(t)
	apis, clients := map[string]pb.LocksClient{}, map[string]*rowlock.Client{}
	for _, who := range []string{"client", "other", "admin"} {
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: certstest.Presenting(t, cluster.Certs(who)), ForceAttemptHTTP2: true}}
		apis[who] = pb.NewLocksClient(web, "https://"+cluster.Nodes()[0].HTTP, connect.WithGRPC())
		clients[who] = must(rowlock.Dial(soon(t), cluster.Seeds(), rowlock.WithTLS(certstest.Presenting(t, cluster.Certs(who)))))(t)
		t.Cleanup(func() { clients[who].Close() })
	}
	must(0, clients["client"].Begin().Prepare(soon(t), "in Go"))(t)
	must(apis["client"].Prepare(soon(t), &pb.PrepareRequest{Txn: begin(t, apis["client"], minute), Name: "by the API"}))(t)
	for _, name := range []string{"in Go", "by the API"} {
		for _, who := range []string{"admin", "client"} { // the client must be able to take what the admin has added, too
			if _, err := clients["other"].Attach(soon(t), name); !errors.Is(err, rowlock.ErrInvalid) {
				t.Fatalf("another client's Attach of %q got %v", name, err)
			}
			request := withRevision(t, apis[who], name)
			wantCode(t, second(apis["other"].Attach(soon(t), request)), connect.CodeInvalidArgument)
			attached := must(apis[who].Attach(soon(t), request))(t)
			must(apis[who].Lock(soon(t), exclusive(attached.Txn, newTable(), 1)))(t)
			txn := must(clients[who].Attach(soon(t), name))(t)
			must(txn.Lock(soon(t), rowlock.Table(newTable()), rowlock.Exclusive, rowlock.Int(1)))(t)
		}
	}
}
