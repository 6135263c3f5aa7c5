package granting

import (
	"testing"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
)

// A node of release 0.1.0 takes a grantor for dead unless the revision of its heartbeat changes.
func TestAGrantorWritesHeartbeatsOnlyWhileAMemberNeedsThem(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, etcd, cluster := t.Context(), etcdtest.Store(t, etcdtest.Start(t)), record.Cluster{ID: "c", Group: "g", Shards: 1}
	must(placement.Found(ctx, etcd, record.Checkpoint{Cluster: cluster}))
	in, err := placement.Join(ctx, placement.Config{Store: etcd, Cluster: cluster, Self: func() record.Member { return record.Member{} }})
	must(err)
	list, err := placement.ReadMemberList(ctx, etcd)
	must(err)
	for addr, members := range map[string][]record.Member{"alone": list.Members, "mixed": append(list.Members, record.Member{}), "unknown": nil} {
		c := chooser{cfg: Config{In: in, Addr: addr}}
		must(c.beat(ctx, members))
		must(c.beat(ctx, members))
		written, err := in.Heartbeats(ctx)
		must(err)
		_, kept, err := in.SinceKeepAlive(ctx, addr)
		must(err)
		if want := addr != "alone"; (written[addr] > 0) != want || kept == want {
			t.Errorf("%s: written at revision %d, and kept alive: %v", addr, written[addr], kept)
		}
	}
}
