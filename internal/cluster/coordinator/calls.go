package coordinator

import (
	"context"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"rowlock/internal/cluster/store"
)

// admitCall lets in only the calls that package store makes. The routine upkeep of an ordinary etcd does harm here:
// "etcdctl defrag --cluster" reopens each member's database, and so would end the raft group.
//
// Package membership relies on making every change of members itself, so other programs are refused those calls too.
// That guards against a mistake. It is the certificate that guards against an intruder.
func admitCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	switch call.FullMethodName {
	case pb.KV_Range_FullMethodName, pb.KV_Txn_FullMethodName, pb.Watch_Watch_FullMethodName, pb.Cluster_MemberList_FullMethodName,
		pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName, pb.Lease_LeaseTimeToLive_FullMethodName:
		return ctx, nil
	case pb.Cluster_MemberAdd_FullMethodName, pb.Cluster_MemberPromote_FullMethodName, pb.Cluster_MemberRemove_FullMethodName:
		if isFromNode(call.Header) {
			return ctx, nil
		}
	}
	return nil, status.Errorf(codes.PermissionDenied, "this etcd is part of a rowlock node, which does its upkeep, and refuses %s: "+
		`use "rowlock status", "rowlock backup" or "rowlock move-coordinator"`, call.FullMethodName)
}

func isFromNode(header metadata.MD) bool {
	agents := header.Get("user-agent")
	return len(agents) > 0 && strings.HasPrefix(agents[0], store.UserAgent+" ")
}
