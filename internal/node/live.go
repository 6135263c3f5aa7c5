package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"

	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/internal/node/metrics"
)

// Live is what a program that embeds a node can ask of it, with no connection and no certificate.
type Live struct {
	Self    record.Node
	Serves  func() error // nil once every shard has an owner or is lost, and the node is ready
	Metrics func() metrics.Node
	Init    func(context.Context, api.Init) (api.Founded, error)
}

func (n *node) tellListening() {
	if n.cfg.Listening != nil {
		n.cfg.Listening(&Live{Self: n.self, Serves: n.serves, Metrics: n.metrics, Init: n.commands().Init})
	}
}

func (n *node) serves() error {
	in := n.incarnation()
	if in == nil {
		if why := n.supervisor.Report().Waiting; why != "" {
			return fmt.Errorf("this node has not joined: %s", why)
		}
		return api.ErrNotJoined
	}
	unowned := func(s record.Shard) bool {
		awaitsOwner := s.Owner.ID == "" && !s.Lost()                             // a lost shard may wait for this very program's recovery
		return awaitsOwner || s.Owner.Addr == n.self.Addr && s.Owner.ID != in.ID // an earlier process's
	}
	if m, _ := in.View.Map(); slices.ContainsFunc(m.Shards, unowned) {
		return errors.New("some shards have no owner yet")
	}
	return n.ready()
}

// release is set by deploy/release.
var release string

// Version returns that of this module, also in another module's program.
func Version() string {
	if release != "" {
		return release
	} else if info, ok := debug.ReadBuildInfo(); ok {
		for _, m := range append(info.Deps, &info.Main) {
			if version := cmp.Or(m.Replace, m).Version; m.Path == "rowlock" && version != "" {
				return version
			}
		}
	}
	return "(unknown)"
}
