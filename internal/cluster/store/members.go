package store

import (
	"context"
	"net/url"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"google.golang.org/grpc"
)

// UserAgent tells a node's calls from those of etcdctl, which may not change the members of the coordinators' etcd.
const UserAgent = "rowlock"

// A Member is one of etcd's own.
type Member struct {
	ID      uint64
	Name    string
	URLs    []url.URL // for raft; at least one
	Learner bool
	Cluster uint64 // etcd's own ID for the raft group
}

func members(list *pb.MemberListResponse) (ms []Member) {
	for _, m := range list.GetMembers() {
		if urls, err := types.NewURLs(m.PeerURLs); err == nil {
			ms = append(ms, Member{m.ID, m.Name, urls, m.IsLearner, list.GetHeader().GetClusterId()})
		}
	}
	return ms
}

// Members lists etcd's members. An answer proves that a quorum of them is alive.
func (s *Store) Members(ctx context.Context) ([]Member, error) {
	resp, err := Hedge(ctx, s, func(ctx context.Context, conn *grpc.ClientConn) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	return members(resp), err
}

// reconfigure is Hedge for a change of members, where a refusal is an answer. Those in done mean that an earlier copy has made the change.
func (s *Store) reconfigure(ctx context.Context, try func(context.Context, pb.ClusterClient) (any, error), done ...error) error {
	refusal, err := Hedge(ctx, s, func(ctx context.Context, conn *grpc.ClientConn) (refusal, err error) {
		_, err = try(ctx, pb.NewClusterClient(conn))
		refusal = rpctypes.Error(err)
		switch refusal {
		case rpctypes.ErrMemberNotFound, rpctypes.ErrMemberNotLearner, rpctypes.ErrMemberLearnerNotReady, rpctypes.ErrTooManyLearners,
			rpctypes.ErrPeerURLExist, rpctypes.ErrMemberExist:
			return refusal, nil
		}
		return nil, err
	})
	if err != nil || slices.Contains(done, refusal) {
		return err
	}
	return refusal
}

// AddLearner adds a member that does not vote, unless one has those URLs already.
func (s *Store) AddLearner(ctx context.Context, urls []url.URL) error {
	return s.reconfigure(ctx, func(ctx context.Context, c pb.ClusterClient) (any, error) {
		return c.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: types.URLs(urls).StringSlice(), IsLearner: true})
	}, rpctypes.ErrPeerURLExist, rpctypes.ErrMemberExist)
}

// Promote lets a learner vote. etcd refuses until the learner has caught up.
func (s *Store) Promote(ctx context.Context, id uint64) error {
	return s.reconfigure(ctx, func(ctx context.Context, c pb.ClusterClient) (any, error) {
		return c.MemberPromote(ctx, &pb.MemberPromoteRequest{ID: id})
	}, rpctypes.ErrMemberNotLearner)
}

// Remove takes a member out for good. etcd never accepts its ID again.
func (s *Store) Remove(ctx context.Context, id uint64) error {
	return s.reconfigure(ctx, func(ctx context.Context, c pb.ClusterClient) (any, error) {
		return c.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: id})
	}, rpctypes.ErrMemberNotFound)
}
