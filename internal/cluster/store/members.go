package store

import (
	"context"
	"errors"
	"net/url"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"google.golang.org/grpc"
)

// A Member is one of etcd's own.
type Member struct {
	ID      uint64
	Name    string
	URLs    []url.URL // for raft; at least one
	Learner bool
}

func members(list []*pb.Member) (ms []Member) {
	for _, m := range list {
		if urls, err := types.NewURLs(m.PeerURLs); err == nil {
			ms = append(ms, Member{m.ID, m.Name, urls, m.IsLearner})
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
		case rpctypes.ErrMemberNotFound, rpctypes.ErrMemberNotLearner, rpctypes.ErrMemberLearnerNotReady, rpctypes.ErrTooManyLearners,
			rpctypes.ErrPeerURLExist, rpctypes.ErrMemberExist:
			return answer{value, refusal}, nil
		}
		return answer{value: value}, err
	})
	return a.value, errors.Join(err, a.refusal)
}

// AddLearner adds a member that does not vote, unless one has those URLs already.
func (s *Store) AddLearner(ctx context.Context, urls []url.URL) error {
	_, err := reconfigure(ctx, s, func(ctx context.Context, c pb.ClusterClient) (*pb.MemberAddResponse, error) {
		return c.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: types.URLs(urls).StringSlice(), IsLearner: true})
	})
	if errors.Is(err, rpctypes.ErrPeerURLExist) || errors.Is(err, rpctypes.ErrMemberExist) {
		return nil
	}
	return err
}

// Promote lets a learner vote. etcd refuses until the learner has caught up.
func (s *Store) Promote(ctx context.Context, id uint64) error {
	_, err := reconfigure(ctx, s, func(ctx context.Context, c pb.ClusterClient) (*pb.MemberPromoteResponse, error) {
		return c.MemberPromote(ctx, &pb.MemberPromoteRequest{ID: id})
	})
	if errors.Is(err, rpctypes.ErrMemberNotLearner) {
		return nil
	}
	return err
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
