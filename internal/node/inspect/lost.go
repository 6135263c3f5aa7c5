package inspect

import (
	"fmt"
	"slices"
	"strings"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/node/api"
	"rowlock/internal/node/preparedlog"
)

// nodeAt returns one that is called by its address, if none of the nodes has that.
func nodeAt(addr string, nodes []api.NodeStatus) api.NodeStatus {
	if found := slices.IndexFunc(nodes, func(n api.NodeStatus) bool { return n.Addr == addr }); found >= 0 {
		return nodes[found]
	}
	return api.NodeStatus{Name: addr}
}

func lostShards(m *placement.Map, nodes []api.NodeStatus) (lost []api.LostShard) {
	for _, shard := range m.Lost() {
		holders := m.Shards[shard].Mark.Involved()
		for i, addr := range holders {
			holders[i] = nodeAt(addr, nodes).Name
		}
		lost = append(lost, api.LostShard{Shard: shard, Holders: holders})
	}
	return lost
}

// addProspects says of each lost shard whether it will return by itself. A node that runs and gives no answer has yet to join, or to read its folder.
func addProspects(s *api.Status, survey api.Survey) {
	for i := range s.Lost {
		l := &s.Lost[i]
		if addr, isSilent := survey.Silent[l.Shard]; !isSilent {
			l.Returning = preparedlog.WillReturn(survey.Complete[l.Shard])
		} else if n := nodeAt(addr, s.Nodes); n.Stats != nil && n.Stats.LogFailure == "" {
			l.Returning = true
		} else {
			l.Silent = n.Name
		}
	}
}

func notReturning(lost []api.LostShard) []api.LostShard {
	return slices.DeleteFunc(slices.Clone(lost), func(l api.LostShard) bool { return l.Returning })
}

// mostNamed keeps the line short after a power cut, which can lose every shard.
const mostNamed = 4

func explainLost(lost []api.LostShard) string {
	var named []string
	for _, l := range lost[:min(len(lost), mostNamed)] {
		why := "has no copy that can be trusted at " + strings.Join(l.Holders, " or ")
		if l.Silent != "" {
			why = fmt.Sprintf("is at %s, and waits for %s", strings.Join(l.Holders, " and "), l.Silent)
		}
		named = append(named, fmt.Sprintf("shard %d %s", l.Shard, why))
	}
	if len(lost) > mostNamed {
		named = append(named, "--json lists the others")
	}
	return fmt.Sprintf("%d shards have no owner, because they may have prepared locks (%s). "+
		"Start the nodes that they wait for, with their folders. If those are gone, or have no copy, %s", len(lost), strings.Join(named, "; "), api.HowToRecover)
}

// riskOfLogs names a node whose disk is left out of the logs. A shard that has found no spare for it would not return from a power cut by itself.
func riskOfLogs(s api.Status) string {
	for _, n := range s.Nodes {
		if n.Stats != nil && n.Stats.LogFailure != "" {
			return fmt.Sprintf("%s cannot write its log of prepared locks: %s", n.Name, n.Stats.LogFailure)
		}
	}
	return ""
}
