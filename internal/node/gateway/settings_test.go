package gateway_test

import (
	"testing"

	"connectrpc.com/connect"

	"rowlock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

func TestSetTableSavesEachSetting(t *testing.T) {
	t.Parallel()
	locks, table := sharedLocks(t), newTable()
	must(locks.SetTable(soon(t), &pb.SetTableRequest{Table: table, Sharded: true, Name: "fees", Budget: 6, ExactLimit: 8, Policy: "keep-gaps", MaxQueue: 9, IdleLimitMs: minute}))(t)
	for _, bad := range []*pb.SetTableRequest{{Table: table, Sharded: true, Budget: -1}, {Table: table, Sharded: true, Cluster: "another"}, {Table: 1 << 63}} {
		wantCode(t, second(locks.SetTable(soon(t), bad)), connect.CodeInvalidArgument)
	}
	got := must(api.Client{}.Tables(soon(t), shared.Seeds()[0]))(t)[rowlock.Sharded(table).String()]
	if want := (record.Settings{Name: "fees", Budget: 6, ExactLimit: 8, Policy: record.KeepGaps, MaxQueue: 9, IdleLimitMs: minute}); got != want {
		t.Errorf("its settings are %+v", got)
	}
}
