package world

import (
	"fmt"
	"slices"

	"rowlock/internal/core/owner"
)

// Closure returns the name of the cluster's closure, or nothing while it is open.
func (w *World) Closure() string { return w.etcd.closure }

// CloseCluster closes it, or renames its closure. The keepers have that at once.
func (w *World) CloseCluster() {
	e := &w.etcd
	e.closure = fmt.Sprint("closure ", e.revision)
	w.Logf("the cluster is closed, as %q", e.closure)
	e.publish()
}

// ReopenCluster ends its closure.
func (w *World) ReopenCluster() {
	w.Logf("the cluster is reopened")
	w.etcd.closure = ""
	w.etcd.publish()
}

// Confirms reports whether the owner of a shard would say that it serves the latest epoch, under the present closure or none.
func (w *World) Confirms(shard int) bool {
	s := w.etcd.shards[shard]
	if s.owner == nil || s.owner.node.Dead || s.owner.node.Paused() || s.owner.node.incarnation != s.owner {
		return false
	}
	n := s.owner.node
	return slices.ContainsFunc(n.Owner.Stats(n.Clock()).Shards, func(served owner.ShardStats) bool {
		return served.Shard == shard && served.Epoch == s.Epoch && served.Closure == w.etcd.closure
	})
}
