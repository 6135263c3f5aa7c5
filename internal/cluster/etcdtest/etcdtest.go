// Package etcdtest runs a real etcd of one member inside a test.
package etcdtest

import (
	"context"
	"net/url"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"rowlock/internal/cluster/store"
)

// Start returns the address of an empty etcd that lasts until the test ends. All have the same cluster ID of etcd's own.
func Start(t testing.TB) string {
	t.Helper()
	cfg, anyPort := embed.NewConfig(), []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	cfg.Dir, cfg.ListenClientUrls, cfg.ListenPeerUrls = t.TempDir(), anyPort, anyPort
	cfg.TickMs, cfg.ElectionMs, cfg.UnsafeNoFsync, cfg.EnableGRPCGateway = 20, 200, true, false
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	var open sync.RWMutex // a read that met the closed database would panic
	cfg.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(
		func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if !open.TryRLock() {
				return nil, rpctypes.ErrGRPCStopped
			}
			defer open.RUnlock()
			return handle(ctx, request)
		})}
	e, err := embed.StartEtcd(cfg)
	if err != nil {
		t.Fatal(err)
	}
	<-e.Server.ReadyNotify()
	t.Cleanup(func() {
		open.Lock()
		e.Server.HardStop()
		go e.Close() // it waits seconds for watches to end
	})
	return e.Clients[0].Addr().String()
}

// Store returns a store of the given members, which lasts until the test ends.
func Store(t testing.TB, addrs ...string) *store.Store {
	s := store.New(insecure.NewCredentials())
	s.SetMembers(addrs)
	t.Cleanup(s.Close)
	return s
}

// Fill has the etcd at addr refuse writes, as one that is over its quota does.
func Fill(t testing.TB, addr string) (mend func()) {
	s := Store(t, addr)
	alarm := func(action pb.AlarmRequest_AlarmAction) {
		_, err := store.Hedge(t.Context(), s, func(ctx context.Context, conn *grpc.ClientConn) (*pb.AlarmResponse, error) {
			return pb.NewMaintenanceClient(conn).Alarm(ctx, &pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE})
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	alarm(pb.AlarmRequest_ACTIVATE)
	return func() { alarm(pb.AlarmRequest_DEACTIVATE) }
}
