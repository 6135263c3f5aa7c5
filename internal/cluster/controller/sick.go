package controller

import (
	"slices"

	"rowlock/internal/cluster/health"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
)

// reviewHealth is rule 8. It sets who is sick for the rest of the round, and returns the change that writes that to the map, if any.
func (c *controller) reviewHealth(r *round) []placement.Change {
	members, grantors := make([]health.Member, len(r.members)), r.Grantors()
	owners := map[string]bool{}
	for _, s := range r.Shards {
		owners[s.Owner.ID] = true
	}
	for i, m := range r.members {
		if members[i] = (health.Member{Member: m, Grantor: grantors.Has(m.Addr), Owns: owners[m.ID]}); r.fit[i] {
			members[i].Burden = r.burdens[i]
		}
	}
	if r.sick = c.ward.Review(r.Sick, members, len(grantors.Nodes), r.now); slices.Equal(r.sick, r.Sick) {
		return nil
	}
	return []placement.Change{placement.NoteSick(r.Map, r.sick)}
}

// logHealth comes once the change has been written.
func (c *controller) logHealth(before, after record.Sick) {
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
