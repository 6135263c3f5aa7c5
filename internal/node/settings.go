package node

import (
	"context"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/coordinator"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
)

// bringBackSettings gives the cluster the settings that it has lost, by starting from old folders while this node was out of reach.
// It returns those of the node's earlier checkpoints that it had not finished with when the incarnation ended.
func (n *node) bringBackSettings(in *placement.Incarnation, earlier []record.Checkpoint) []record.Checkpoint {
	for len(earlier) > 0 && in.Context().Err() == nil {
		ctx, cancel := context.WithTimeout(in.Context(), placement.CallLimit)
		tables, more, err := in.BringBack(ctx, earlier[0])
		cancel()
		if len(tables) > 0 {
			n.log.Error("brought back settings that the coordinators' folders had lost", "tables", tables)
		}
		if err != nil {
			clock.Sleep(in.Context(), searchEvery)
		} else if !more {
			earlier = earlier[1:]
		}
	}
	return earlier
}

// stillNeeded returns the earlier checkpoints that a folder must keep when it goes from old to next: those with settings that next has lost,
// or with epochs that its raft group may use again. A node hears of a new group before it can tell that group anything, and may end in between.
func stillNeeded(earlier []record.Checkpoint, old, next record.Checkpoint) (needed []record.Checkpoint) {
	ofNextGroup := func(c record.Checkpoint) bool { return c.Cluster.Group == next.Cluster.Group }
	// If it returns to a group, it had only been told of the one between, whose epoch it has mixed with the present one's.
	if old.Cluster.Group != "" && !ofNextGroup(old) && !slices.ContainsFunc(earlier, ofNextGroup) {
		earlier = append(slices.Clip(earlier), old)
	}
	for _, c := range earlier {
		switch {
		case ofNextGroup(c) && !c.After(next):
		case ofNextGroup(c), len(c.LostBy(next)) > 0:
			needed = append(needed, c)
		case c.Epoch > 0 && c.Epoch+coordinator.EpochLag > next.Cluster.Floor:
			c.Tables, c.Changes = nil, nil
			needed = append(needed, c)
		}
	}
	return needed
}

// dropEarlierEpochs takes them out of the folder once every shard is above what this node knew.
// The folder has only a bound, which may be higher than that. So a restart would begin every shard again, for nothing.
func (n *node) dropEarlierEpochs(in *placement.Incarnation, m *placement.Map) error {
	return n.supervisor.WithDisk(func(d membership.Disk) error {
		hasEpoch := func(c record.Checkpoint) bool { return c.Epoch > 0 }
		isLow := func(s record.Shard) bool { return s.Epoch <= n.epochs.forgotten.Load() }
		if !slices.ContainsFunc(n.savedEarlier, hasEpoch) || d.Cluster.Group != in.Cluster().Group || slices.ContainsFunc(m.Shards, isLow) {
			return nil
		}
		kept := n.savedEarlier
		n.savedEarlier = slices.Clone(kept)
		for i := range n.savedEarlier {
			n.savedEarlier[i].Epoch = 0
		}
		err := n.save(d)
		if err != nil {
			n.savedEarlier = kept
		}
		return err
	})
}
