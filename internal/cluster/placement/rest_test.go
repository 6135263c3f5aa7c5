package placement

import (
	"context"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
)

func TestANodeStopsSparingEtcdOnceAGrantorHasHeardFromAQuorum(t *testing.T) {
	etcd := etcdtest.Store(t, newCluster(t))
	in := &Incarnation{View: NewView(etcd, 1), cfg: Config{Store: etcd}}
	in.View.current.Coordinators.Nodes = []record.Node{{Addr: "a:1"}} // or the etcd would count as external
	etcd.Rest(time.Hour)
	in.Hear(&wire.MapNews{Confirmed: int64(clock.Now().Add(time.Minute))}) // fresh, however slow this test is
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := in.View.Refresh(ctx)
	must(t, err)
}
