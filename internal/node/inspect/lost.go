package inspect

import (
	"fmt"
	"slices"
	"strings"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/node/api"
)

// lostShards calls a holder by its name if it is one of the nodes, and otherwise by its address.
func lostShards(m *placement.Map, nodes []api.NodeStatus) (lost []api.LostShard) {
	for _, shard := range m.Lost() {
		holders := m.Shards[shard].Mark.Addrs()
		for i, addr := range holders {
			if found := slices.IndexFunc(nodes, func(n api.NodeStatus) bool { return n.Addr == addr }); found >= 0 {
				holders[i] = nodes[found].Name
			}
		}
		lost = append(lost, api.LostShard{Shard: shard, Holders: holders})
	}
	return lost
}

// mostNamed keeps the line short after a power cut, which can lose every shard.
const mostNamed = 4

func explainLost(lost []api.LostShard) string {
	var named []string
	for _, l := range lost[:min(len(lost), mostNamed)] {
		named = append(named, fmt.Sprintf("shard %d at %s", l.Shard, strings.Join(l.Holders, " or ")))
	}
	if len(lost) > mostNamed {
		named = append(named, "and the others that --json lists")
	}
	return fmt.Sprintf("%d shards have no owner, because their prepared locks are only at their holders (%s). "+
		"A holder that still runs takes its shards as soon as it can be reached. If the holders have stopped or restarted, %s",
		len(lost), strings.Join(named, ", "), api.HowToRecover)
}
