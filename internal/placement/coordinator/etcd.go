package coordinator

import (
	"context"
	"log/slog"
	"net/url"
	"os"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"

	"rowlock/internal/placement/record"
)

func init() {
	wal.SegmentSizeBytes = 8 << 20 // etcd sets aside two of these; the whole state is far smaller
}

func (c Config) url(addr string) url.URL {
	if c.Certs == nil {
		return url.URL{Scheme: "http", Host: addr}
	}
	return url.URL{Scheme: "https", Host: addr}
}

// startEtcd starts a member: from the disk if that holds one, else as the founder of the cluster that token names.
func startEtcd(c Config, token string) (*embed.Etcd, error) {
	cfg := embed.NewConfig()
	cfg.Name, cfg.Dir = "self", c.Dir
	cfg.ListenClientUrls, cfg.AdvertiseClientUrls = []url.URL{c.url(c.ListenEtcd)}, []url.URL{c.url(c.Self.Etcd)}
	cfg.ListenPeerUrls, cfg.AdvertisePeerUrls = []url.URL{c.url(c.ListenPeer)}, []url.URL{c.url(c.Self.Peer)}
	if c.Certs != nil {
		if err := secure(cfg, c); err != nil {
			return nil, err
		}
	}

	cfg.InitialCluster, cfg.InitialClusterToken = "self="+cfg.AdvertisePeerUrls[0].String(), token
	if token == "" {
		cfg.ClusterState = embed.ClusterStateFlagExisting
	}

	// An election takes 0.5 to 1 s, which a lease rides out twice over.
	cfg.TickMs, cfg.ElectionMs = 50, 500
	// The check wants every link five seconds old. Learners, and the rules for removal, do its job.
	cfg.StrictReconfigCheck = false
	cfg.AutoCompactionMode, cfg.AutoCompactionRetention = embed.CompactorModePeriodic, "10s"
	cfg.SnapshotCount, cfg.SnapshotCatchUpEntries = 5000, 2500
	cfg.EnableGRPCGateway = false
	guard := new(stopGuard)
	cfg.GRPCAdditionalServerOptions = []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(guard.intercept, new(merger).intercept),
		grpc.StaticStreamWindowSize(1 << 20), grpc.StaticConnWindowSize(1 << 20), // or every request costs a ping
	}
	// etcd would describe each slow request, for a log that nobody keeps, just when it is short of CPU.
	cfg.WarningApplyDuration, cfg.WarningUnaryRequestDuration = time.Minute, time.Minute
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(quietLogger(c.Log))
	e, err := embed.StartEtcd(cfg)
	if err == nil {
		guard.server.Store(e.Server)
	}
	return e, err
}

// quietLogger passes on only what etcd says before it ends the process, unless log is at debug level.
func quietLogger(log *slog.Logger) *zap.Logger {
	level := zapcore.DPanicLevel
	if log.Enabled(context.Background(), slog.LevelDebug) {
		level = zapcore.InfoLevel
	}
	encoder := zapcore.NewConsoleEncoder(zap.NewDevelopmentEncoderConfig())
	return zap.New(zapcore.NewCore(encoder, zapcore.Lock(os.Stderr), level)).Named("etcd")
}

// stopEtcd stops the member and frees its disk and its ports, at once. Close alone would wait seconds for watches to end.
func stopEtcd(e *embed.Etcd) {
	e.Server.HardStop()
	for _, l := range e.Clients {
		l.Close()
	}
	for _, l := range e.Peers {
		l.Close()
	}
	go e.Close()
}

func runningSeat(e *embed.Etcd) record.Seat {
	s := e.Server
	seat := record.Seat{ID: uint64(s.MemberID()), Running: true, Term: s.Term(), Index: s.CommittedIndex(), Leaderless: s.Lead() == 0}
	for _, m := range s.Cluster().Members() {
		if !m.IsLearner {
			seat.Voters = append(seat.Voters, uint64(m.ID))
		}
	}
	return seat
}
