package store

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// leaseID names a lease of etcd's. No other raft group has one with that ID.
func (s *Store) leaseID(name string) int64 {
	sum := sha256.Sum256([]byte(s.group + "\x00" + name))
	return int64(binary.BigEndian.Uint64(sum[:])>>1 | 1)
}

// KeepAlive renews the lease of etcd's that has the given name, or makes one that lasts so long. Neither writes a revision.
func (s *Store) KeepAlive(ctx context.Context, name string, lasts time.Duration) error {
	id := s.leaseID(name)
	_, err := Hedge(ctx, s, func(ctx context.Context, conn *grpc.ClientConn) (none struct{}, err error) {
		leases := pb.NewLeaseClient(conn)
		stream, err := leases.LeaseKeepAlive(ctx)
		if err != nil {
			return none, err
		}
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) // Recv has the error
		if resp, err := stream.Recv(); err != nil || resp.TTL > 0 {
			return none, err
		}
		_, err = leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: int64(lasts.Seconds())})
		if rpctypes.Error(err) == rpctypes.ErrLeaseExist {
			return none, nil
		}
		return none, err
	})
	return err
}

// SinceKeepAlive returns how long ago that lease was renewed, rounded up to seconds, and whether there is one.
// A new leader of etcd renews them all.
func (s *Store) SinceKeepAlive(ctx context.Context, name string) (age time.Duration, found bool, err error) {
	resp, err := Hedge(ctx, s, func(ctx context.Context, conn *grpc.ClientConn) (*pb.LeaseTimeToLiveResponse, error) {
		return pb.NewLeaseClient(conn).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: s.leaseID(name)})
	})
	return time.Duration(max(resp.GetGrantedTTL()-resp.GetTTL(), 0)) * time.Second, resp.GetTTL() > 0, err
}
