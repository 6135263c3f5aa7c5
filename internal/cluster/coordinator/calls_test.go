package coordinator

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestAMemberRefusesTheUpkeepOfAnOrdinaryEtcd(t *testing.T) {
	r := voters(t, 1)[0]
	m, ctx := r.member.Load(), t.Context()
	conn := connect(t, m)
	maintenance, cluster := pb.NewMaintenanceClient(conn), pb.NewClusterClient(conn)
	errOf := func(_ any, err error) error { return err }
	snapshot, err := maintenance.Snapshot(ctx, &pb.SnapshotRequest{})
	if err == nil {
		_, err = snapshot.Recv()
	}
	wantRefused := func(call string, err error) {
		if status.Code(err) != codes.PermissionDenied {
			t.Fatalf("%s got %v", call, err)
		}
	}
	wantRefused("snapshot save", err)
	wantRefused("defrag", errOf(maintenance.Defragment(ctx, &pb.DefragmentRequest{})))
	wantRefused("alarm", errOf(maintenance.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE})))
	wantRefused("compact", errOf(pb.NewKVClient(conn).Compact(ctx, &pb.CompactionRequest{Revision: 1})))
	wantRefused("del", errOf(pb.NewKVClient(conn).DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("/"), RangeEnd: []byte("0")})))
	wantRefused("auth enable", errOf(pb.NewAuthClient(conn).AuthEnable(ctx, &pb.AuthEnableRequest{})))
	wantRefused("member add", errOf(cluster.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{"unix://nowhere:0"}})))
	wantRefused("member remove", errOf(cluster.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: uint64(m.Server.MemberID())})))
	if members, err := r.cfg.Store.Members(ctx); err != nil || len(members) != 1 {
		t.Errorf("the group then has the members %v (%v)", members, err)
	}
}
