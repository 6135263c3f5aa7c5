package coordinator

import (
	"log/slog"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"rowlock/internal/placement/record"
)

func TestAReadOfAStoppedMemberDoesNotEndTheProcess(t *testing.T) {
	const anyPort = "127.0.0.1:0"
	e, err := startEtcd(Config{
		Dir: t.TempDir(), Self: record.Node{Etcd: anyPort, Peer: anyPort},
		ListenEtcd: anyPort, ListenPeer: anyPort, Log: slog.New(slog.DiscardHandler),
	}, "test")
	if err != nil {
		t.Fatal(err)
	}
	defer stopEtcd(e)
	<-e.Server.ReadyNotify()
	conn, err := grpc.NewClient(e.Clients[0].Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	kv, key := pb.NewKVClient(conn), []byte("key")
	if _, err := kv.Put(t.Context(), &pb.PutRequest{Key: key}, grpc.WaitForReady(true)); err != nil {
		t.Fatal(err)
	}

	e.Server.HardStop() // as when it is removed: the connection stays
	if _, err := kv.Range(t.Context(), &pb.RangeRequest{Key: key, Serializable: true}); status.Code(err) != codes.Unavailable {
		t.Fatalf("got %v, want it unavailable", err)
	}
}
