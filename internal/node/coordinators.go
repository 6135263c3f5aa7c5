package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
)

// What an operator does to the coordinators: names them, names them anew after a lost quorum, and moves one.

var errExternal = api.Invalid(errors.New("this cluster has an external etcd, and no coordinators of its own"))

// initCluster founds a cluster, provided that none of its coordinators has one.
func (n *node) initCluster(ctx context.Context, r api.Init) (api.Founded, error) {
	hellos, err := n.candidates(ctx, r.Coordinators)
	if err != nil {
		return api.Founded{}, err
	}
	from, err := firstContents(r.Shards, r.Defaults)
	if err != nil {
		return api.Founded{}, api.Invalid(err)
	}
	for _, h := range hellos {
		if id := h.Disk.Cluster.ID; id != "" {
			return api.Founded{}, api.Invalid(fmt.Errorf("%s already belongs to the cluster %s, and a cluster is founded only once", h.Node.Name, id))
		}
		if h.Backup != nil && h.Backup.Epoch >= from.Epoch {
			from = *h.Backup
		}
	}
	first := from.First(n.cfg.Cluster, nodesOf(hellos))
	first.Cluster.Expect = cmp.Or(r.Expect, len(hellos))
	n.log.Info("founding a cluster", "cluster", first.Cluster.ID, "coordinators", r.Coordinators)
	return n.handOut(ctx, first)
}

func firstContents(shards int, defaults record.Settings) (record.Backup, error) {
	if shards < 0 || shards > keyspace.MaxShards {
		return record.Backup{}, fmt.Errorf("a cluster has 1 to %d shards, not %d", keyspace.MaxShards, shards)
	}
	return record.Backup{Shards: cmp.Or(shards, keyspace.DefaultShards), Tables: record.Tables{record.Default: defaults}}, defaults.Check()
}

// foundAlone is for the two kinds of node that need no "rowlock init". In an external etcd that holds a cluster already, it joins that.
func (n *node) foundAlone(ctx context.Context) error {
	from, err := firstContents(n.cfg.Shards, n.cfg.Defaults)
	backup, unreadable := readBackup(n.cfg.Dir)
	if err := errors.Join(err, unreadable); err != nil {
		return err
	} else if backup != nil {
		from = *backup
	}
	if n.cfg.Single {
		return n.keeper.Init(from.First(n.cfg.Cluster, []record.Node{n.self}))
	}
	first := from.First(n.cfg.Cluster, nil)
	first.Cluster.Group, first.Cluster.Floor = first.Cluster.ID, from.Epoch
	return n.insist(ctx, func(ctx context.Context) error {
		if err := placement.Found(ctx, n.store, first); err != nil {
			return err
		}
		c, err := placement.ReadCheckpoint(ctx, n.store, "")
		if err != nil {
			return err
		} else if c.Cluster.Name() != n.cfg.Cluster || len(c.Coordinators.Nodes) > 0 {
			return fmt.Errorf("the etcd at %s %w (%s)", n.cfg.Etcd[0], errStranger, c.Cluster.ID)
		}
		return n.keeper.Learn(c)
	})
}

// recoverCluster replaces a cluster that cannot start with one that has a new ID, from the latest checkpoint in reach.
func (n *node) recoverCluster(ctx context.Context, r api.Recover) (api.Founded, error) {
	hellos, err := n.candidates(ctx, r.Coordinators)
	if err != nil {
		return api.Founded{}, err
	}
	n.greet(ctx, slices.Concat(n.known(), r.Coordinators)) // this node may have an empty folder
	latest := n.keeper.Disk()
	if latest.Cluster.ID == "" {
		return api.Founded{}, api.Invalid(errors.New(`no node in reach has the cluster in its data folder: use "rowlock restore" and "rowlock init"`))
	}
	for _, h := range hellos {
		if id := h.Disk.Cluster.ID; id != "" && id != latest.Cluster.ID && !latest.Cluster.Replaces(id) {
			return api.Founded{}, api.Invalid(fmt.Errorf("%s %w (%s)", h.Node.Name, errStranger, id))
		}
	}
	others, _ := n.greet(ctx, slices.Concat(n.known(), r.Coordinators))
	for _, h := range append(others, api.Hello{Report: n.keeper.Report()}) {
		if h.Serves() {
			return api.Founded{}, api.Invalid(fmt.Errorf("the cluster has a quorum, as %s sees it, and needs no recovery", h.Node.Name))
		}
		latest = latest.Learn(h.Disk.Checkpoint)
		latest.Epoch = max(latest.Epoch, h.Disk.Epoch, n.floor.Load())
	}
	silent := slices.DeleteFunc(slices.Clone(latest.Coordinators.All()), func(c record.Node) bool {
		return c.Addr == n.self.Addr || record.Among(nodesOf(slices.Concat(others, hellos)), c.Addr)
	})
	for _, c := range silent {
		if !slices.Contains(r.Stopped, c.Name) && !slices.Contains(r.Stopped, c.Addr) {
			return api.Founded{}, api.Invalid(fmt.Errorf("the coordinator %s does not answer, and may still serve out of reach: make sure that it has stopped for good, "+
				"and then name it with --stopped", c.Name))
		}
	}
	if old := latest.Coordinators.All(); len(old) == 1 && len(silent) == 0 && !slices.Equal(addrsOf(old), addrsOf(nodesOf(hellos))) {
		return api.Founded{}, api.Invalid(fmt.Errorf("%s is the only coordinator, and an old copy of its folder could start a second cluster beside any other: "+
			"name it alone, or stop it for good and name it with --stopped", old[0].Name))
	}
	first, err := latest.Recovered(nodesOf(hellos), r.SkipEpochs, r.AboveFence)
	if err != nil {
		return api.Founded{}, api.Invalid(err)
	}
	n.log.Warn("recovering the cluster on an operator's word", "old", latest.Cluster.ID, "new", first.Cluster.ID, "stopped", r.Stopped)
	// An old coordinator that is not named again must not keep a member either.
	retired := slices.DeleteFunc(nodesOf(append(others, api.Hello{Report: n.keeper.Report()})), func(c record.Node) bool {
		return first.Coordinators.Has(c.Addr) || !record.Among(latest.Coordinators.All(), c.Addr)
	})
	return n.handOut(ctx, first, retired...)
}

// candidates returns the answers of the nodes that an operator has named as coordinators, all of which must give one.
func (n *node) candidates(ctx context.Context, addrs []string) (hellos []api.Hello, err error) {
	if len(n.cfg.Etcd) > 0 {
		return nil, errExternal
	}
	for a := range n.ask(ctx, addrs) {
		if a.err != nil {
			return nil, a.err
		} else if a.Name != n.cfg.Cluster {
			return nil, api.Invalid(fmt.Errorf("the node at %s is for the cluster %q, not %q", a.addr, a.Name, n.cfg.Cluster))
		}
		hellos = append(hellos, a.Hello)
	}
	slices.SortFunc(hellos, func(a, b api.Hello) int { return record.CompareNames(a.Node.Name, b.Node.Name) })
	return hellos, api.Invalid(cmp.Or(record.CheckCoordinators(addrs), record.CheckCoordinators(addrsOf(nodesOf(hellos)))))
}

func nodesOf(hellos []api.Hello) (nodes []record.Node) {
	for _, h := range hellos {
		nodes = append(nodes, h.Node)
	}
	return nodes
}

// handOut gives a cluster's first checkpoint to its coordinators, in their order, so that of two commands at once the second fails at the first.
// It outlives the request, which ends when this node takes a new ID.
func (n *node) handOut(ctx context.Context, first record.Checkpoint, before ...record.Node) (api.Founded, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), handOutWithin)
	defer cancel()
	for _, to := range slices.Concat(before, first.Coordinators.Nodes) {
		for {
			var err error
			if to.Addr == n.self.Addr {
				_, err = n.adopt(ctx, first)
			} else {
				err = n.network.peers.Adopt(ctx, to.Addr, first)
			}
			if err == nil {
				break
			}
			// A node that has heard of the new ID from another is away for a moment.
			if errors.As(err, new(*api.Error)) || clock.Sleep(ctx, 50*time.Millisecond) != nil {
				return api.Founded{}, fmt.Errorf("%s did not take the cluster %s: %w", to.Name, first.Cluster.ID, err)
			}
		}
	}
	return api.Founded{Cluster: first.Cluster.ID, Epoch: first.Epoch}, nil
}

const handOutWithin = 5 * time.Second

// adopt returns only once no member of the cluster that first replaces runs here.
func (n *node) adopt(ctx context.Context, first record.Checkpoint) (none struct{}, err error) {
	if first.Cluster.Name() != n.cfg.Cluster || len(n.cfg.Etcd) > 0 {
		return none, api.Invalid(fmt.Errorf("%s %w", n.self.Name, errStranger))
	}
	if err := n.keeper.Init(first); err != nil {
		return none, api.Invalid(err)
	}
	for group := n.keeper.Report().Group; err == nil && group != "" && !strings.HasPrefix(group, first.Cluster.ID); group = n.keeper.Report().Group {
		err = clock.Sleep(ctx, 10*time.Millisecond)
	}
	return none, err
}

// moveCoordinator begins a move, and waits while the newcomer carries it out. Asked again, it only waits.
func (n *node) moveCoordinator(ctx context.Context, r api.MoveCoordinator) (record.Coordinators, error) {
	hellos, err := n.candidates(ctx, []string{r.To})
	if err != nil {
		return record.Coordinators{}, err
	}
	to := hellos[0].Node
	if hellos[0].Disk.Cluster.ID != n.id() {
		return record.Coordinators{}, api.Invalid(fmt.Errorf("%s has not joined the cluster %s", to.Name, n.id()))
	}
	for begun := false; ; {
		a, m, err := n.freshMap(ctx)
		if err != nil {
			return record.Coordinators{}, err
		}
		list := m.Coordinators
		if begun = begun || list.Move.To == to; begun && list.Has(to.Addr) && list.Move.To != to {
			return list, n.awaitSaved(ctx, m.Checkpoint(a.in.Cluster()))
		}
		if list.Move.To != to {
			next, err := list.Begin(r.From, to)
			if err != nil {
				return list, api.Invalid(err)
			}
			if err := placement.ChangeCoordinators(ctx, a.in.Store(), list, next); err != nil {
				return list, err
			}
			begun = true
		}
		if err := clock.Sleep(ctx, 50*time.Millisecond); err != nil {
			return list, err
		}
	}
}
