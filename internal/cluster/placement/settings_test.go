package placement

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
)

// A lossyKV passes transactions on to etcd. Once the first write has taken effect, it calls meanwhile and loses the answer.
type lossyKV struct {
	pb.UnimplementedKVServer
	etcd      pb.KVClient
	meanwhile func()
	lost      atomic.Bool
	over      chan struct{}
}

func (kv *lossyKV) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	if r.Success[0].GetRequestPut() == nil {
		return kv.etcd.Txn(ctx, r)
	} else if kv.lost.Swap(true) {
		<-kv.over
		return kv.etcd.Txn(ctx, r)
	}
	defer close(kv.over)
	_, err := kv.etcd.Txn(ctx, r)
	kv.meanwhile()
	return nil, errors.Join(err, errors.New("the answer was lost"))
}

func losingAnAnswer(t *testing.T, etcd string, meanwhile func()) *store.Store {
	conn, err := grpc.NewClient(etcd, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	server := grpc.NewServer()
	pb.RegisterKVServer(server, &lossyKV{etcd: pb.NewKVClient(conn), meanwhile: meanwhile, over: make(chan struct{})})
	go server.Serve(listener)
	t.Cleanup(func() { server.Stop(); conn.Close() })
	return etcdtest.Store(t, listener.Addr().String())
}

func TestASettingWhoseAnswerWasLostIsNotMadeAgainOverALaterOne(t *testing.T) {
	budget := func(n int) func(*record.Settings) error {
		return func(s *record.Settings) error { s.Budget = n; return nil }
	}
	for name, c := range map[string]struct {
		later func(*record.Settings) error
		want  record.Settings
		err   error
	}{
		"it replaces the first": {budget(2), record.Settings{Budget: 2}, ErrOvertaken},
		"it leaves the first":   {func(s *record.Settings) error { s.Name = "a"; return nil }, record.Settings{Budget: 1, Name: "a"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			etcd := newCluster(t)
			direct := etcdtest.Store(t, etcd)
			lossy := losingAnAnswer(t, etcd, func() { _ = ChangeTable(t.Context(), direct, "7", c.later) }) // the read below shows a failure
			outcome := ChangeTable(t.Context(), lossy, "7", budget(1))
			got, err := ReadCheckpoint(t.Context(), direct, "")
			if must(t, err); got.Tables["7"] != c.want || !errors.Is(outcome, c.err) {
				t.Errorf("the table has %+v, and the first change returned %v", got.Tables["7"], outcome)
			}
		})
	}
}
