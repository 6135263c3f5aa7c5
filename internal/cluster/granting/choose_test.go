package granting

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/cluster/store"
)

// A farConn delivers each write after a delay, without holding up the next.
type farConn struct {
	net.Conn
	delay *atomic.Int64
	last  chan struct{} // closed once the latest write has been delivered
}

func (c *farConn) Write(b []byte) (int, error) {
	data, before, done := slices.Clone(b), c.last, make(chan struct{})
	c.last = done
	time.AfterFunc(time.Duration(c.delay.Load()), func() {
		if before != nil {
			<-before
		}
		_, _ = c.Conn.Write(data) // the reader meets the same error
		close(done)
	})
	return len(b), nil
}

// All three grantors have died, and etcd, which is far away or busy, takes a quarter of a second over each call.
func TestDeadGrantorsAreReplacedThoughEtcdIsSlow(t *testing.T) {
	t.Parallel()
	var delay atomic.Int64
	addr := etcdtest.Start(t)
	etcd := store.Over(func() (net.Conn, error) {
		conn, err := net.Dial("tcp", addr)
		return &farConn{Conn: conn, delay: &delay}, err
	})
	t.Cleanup(etcd.Close)
	ctx, cluster := t.Context(), record.Cluster{ID: "c", Group: "g", Shards: 1}
	if err := placement.Found(ctx, etcd, record.Checkpoint{Cluster: cluster}); err != nil {
		t.Fatal(err)
	}
	in, err := placement.Join(ctx, placement.Config{Store: etcd, Cluster: cluster, Self: func() record.Member { return record.Member{} }})
	if err != nil {
		t.Fatal(err)
	}
	delay.Store(int64(250 * time.Millisecond))
	c, m := chooser{cfg: Config{In: in}}, &placement.Map{Chosen: record.Coordinators{Nodes: []record.Node{{Addr: "a"}, {Addr: "b"}, {Addr: "c"}}}}
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(chooseEvery) {
		nodes, err := c.review(ctx, m, nil)
		if len(nodes) > 0 {
			return
		} else if err != nil {
			c.seen = nil // as Choose does
		}
	}
	t.Error("they still count as alive")
}
