package placement

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/cluster/record"
	"rowlock/internal/core/lease"
)

// Grantors returns the nodes that grant leases: the coordinators, or with an external etcd, those that the nodes have chosen.
func (m *Map) Grantors() record.Coordinators {
	if m.External() {
		return m.Chosen
	}
	return m.Coordinators
}

// External reports whether the cluster has an external etcd, and so no coordinators.
func (m *Map) External() bool { return len(m.Coordinators.Nodes) == 0 }

// List names m's grantors to package lease.
func (in *Incarnation) List(m *Map) lease.List {
	return lease.List{Group: in.cfg.Cluster.Group, Version: m.Grantors().Version}
}

// Choose replaces the grantors of a cluster that has an external etcd, provided that they and the shards are still as in m.
func Choose(m *Map, next record.Coordinators) Change {
	return Change{when: []clientv3.Cmp{notWrittenAfter(chosenKey, m.Version), shardsAsIn(m)},
		then: []clientv3.Op{put(chosenKey, next)}}
}

// Heartbeat shows the grantor at addr that etcd takes writes.
// It costs a revision, which an external etcd may keep for ever. So it must not be called all the time: KeepAlive is for that.
func (in *Incarnation) Heartbeat(ctx context.Context, addr string) error {
	_, err := in.cfg.Store.Do(ctx, clientv3.OpPut(heartbeatPrefix+addr, ""))
	return err
}

// keepAliveLasts is the time to live of a grantor's lease in etcd. Only its age is read, so it need only be above any etcd's minimum.
const keepAliveLasts = time.Minute

// KeepAlive shows that the grantor at addr reaches etcd's leader. It renews a lease of etcd's that has no keys, which writes no revision.
func (in *Incarnation) KeepAlive(ctx context.Context, addr string) error {
	return in.cfg.Store.KeepAlive(ctx, heartbeatPrefix+addr, keepAliveLasts)
}

// SinceKeepAlive returns how long ago the grantor at addr was kept alive, at the most. It reports false if that was never, or long ago.
func (in *Incarnation) SinceKeepAlive(ctx context.Context, addr string) (time.Duration, bool, error) {
	return in.cfg.Store.SinceKeepAlive(ctx, heartbeatPrefix+addr)
}
