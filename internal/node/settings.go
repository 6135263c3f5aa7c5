package node

import (
	"context"

	"rowlock/internal/clock"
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
