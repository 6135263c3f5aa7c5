package store

import (
	"context"
	"errors"
	"net/url"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

// A Member is one of etcd's own.
type Member struct {
	ID      uint64
	Peer    string // host:port
	Learner bool
}

func members(list []*pb.Member) (ms []Member) {
	for _, m := range list {
		if u, err := url.Parse(m.PeerURLs[0]); err == nil {
			ms = append(ms, Member{m.ID, u.Host, m.IsLearner})
		}
	}
	return ms
}

// Members lists etcd's members. An answer proves that a quorum of them is alive.
func (s *Store) Members(ctx context.Context) ([]Member, error) {
	resp, err := Race(ctx, s, func(ctx context.Context, conn *grpc.ClientConn) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	return members(resp.GetMembers()), err
}

// reconfigure is Race for a change of members, where a refusal is an answer.
func reconfigure[T any](ctx context.Context, s *Store, try func(context.Context, pb.ClusterClient) (T, error)) (T, error) {
	type answer struct {
		value   T
		refusal error
	}
	a, err := Race(ctx, s, func(ctx context.Context, conn *grpc.ClientConn) (answer, error) {
		value, err := try(ctx, pb.NewClusterClient(conn))
		switch refusal := rpctypes.Error(err); refusal {
		case rpctypes.ErrMemberNotFound, rpctypes.ErrMemberNotLearner, rpctypes.ErrMemberLearnerNotReady, rpctypes.ErrTooManyLearners:
			return answer{value, refusal}, nil
		}
		return answer{value: value}, err
	})
	return a.value, errors.Join(err, a.refusal)
}

// AddLearner adds a member that does not vote, and returns its ID and the cluster's. No other call returns that ID.
func (s *Store) AddLearner(ctx context.Context, peerURL string) (member, cluster uint64, err error) {
	resp, err := reconfigure(ctx, s, func(ctx context.Context, c pb.ClusterClient) (*pb.MemberAddResponse, error) {
		return c.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{peerURL}, IsLearner: true})
	})
	return resp.GetMember().GetID(), resp.GetHeader().GetClusterId(), err
}

// Promote lets a learner vote, and returns nil once that would survive a power cut.
// etcd refuses until the learner has caught up.
func (s *Store) Promote(ctx context.Context, id uint64) error {
	_, err := reconfigure(ctx, s, func(ctx context.Context, c pb.ClusterClient) (*pb.MemberPromoteResponse, error) {
		return c.MemberPromote(ctx, &pb.MemberPromoteRequest{ID: id})
	})
	if err != nil && !errors.Is(err, rpctypes.ErrMemberNotLearner) {
		return err
	}
	// A member heeds the change once it knows it to be committed, which reaches its disk only with the next entry.
	return s.Pad(ctx, 1)
}

// Pad adds to etcd's log so many entries that change nothing.
func (s *Store) Pad(ctx context.Context, entries int) error {
	var writes errgroup.Group
	for range entries {
		writes.Go(func() error {
			_, err := s.Do(ctx, clientv3.OpDelete("/rowlock/nothing"))
			return err
		})
	}
	return writes.Wait()
}

// Remove takes a member out for good. etcd never accepts its ID again.
func (s *Store) Remove(ctx context.Context, id uint64) error {
	_, err := reconfigure(ctx, s, func(ctx context.Context, c pb.ClusterClient) (*pb.MemberRemoveResponse, error) {
		return c.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: id})
	})
	if errors.Is(err, rpctypes.ErrMemberNotFound) {
		return nil
	}
	return err
}
