package controller

import (
	"slices"

	"rowlock/internal/cluster/balance"
	"rowlock/internal/cluster/health"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
)

// reviewHealth is rule 8. It sets who is sick for the rest of the round, and returns the change that writes that to the map, if any.
func (c *controller) reviewHealth(r *round) []placement.Change {
	members, grantors := make([]health.Member, len(r.members)), r.Grantors()
	for i, m := range r.members {
		if members[i] = (health.Member{Member: m, Grantor: grantors.Has(m.Addr), Shards: map[uint32]float64{}}); r.fit[i] {
			members[i].Burden = r.burdens[i]
		}
	}
	for shard, s := range r.Shards {
		if owner, ok := r.index[s.Owner.ID]; ok {
			members[owner].Shards[uint32(shard)] = c.shards[shard].load
		}
	}
	c.logHealth(r.Sick)
	if r.sick = c.ward.Review(r.Sick, members, len(grantors.Nodes), r.now); slices.Equal(r.sick, r.Sick) {
		return nil
	}
	return []placement.Change{placement.NoteSick(r.Map, r.sick)}
}

// byMerit returns the nodes for a choice of owners, which prefers those that have seldom been suspected.
func (c *controller) byMerit(r round, nodes []balance.Node) []balance.Node {
	nodes = slices.Clone(nodes)
	for i, m := range r.members {
		nodes[i].Capacity *= c.ward.Merit(m.Addr)
	}
	return nodes
}

// logHealth goes by the map, since a write that has timed out may have been made.
func (c *controller) logHealth(after record.Sick) {
	before := c.logged
	c.logged = after
	for _, s := range after {
		if !slices.Contains(before, s) {
			c.log.Warn("a node is sick", "sick", s.Name, "seen", s.Seen, "sheds_its_shards", s.Sheds)
		}
	}
	for _, s := range before {
		if !after.Has(s.Addr) {
			c.log.Info("a node is well again", "well", s.Name)
		}
	}
}
