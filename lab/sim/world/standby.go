package world

import (
	"slices"
	"time"

	"rowlock/internal/core/owner"
)

// proposeEvery is how often the controller looks for shards that have no standby, or a silent one.
const proposeEvery = 100 * time.Millisecond

func (e *etcd) proposeStandbys() {
	e.After(proposeEvery, e.proposeStandbys)
	changed := false
	for shard, s := range e.shards {
		if (s.Standby == "" && e.world.Standbys || s.Silent) && e.propose(shard) { // a move leaves a standby in any world
			changed = true
		}
	}
	if changed {
		e.publish()
	}
}

// propose reports whether it has given a shard a candidate. That is in another zone than the owner if any is, and may be dead.
func (e *etcd) propose(shard int) bool {
	s := e.shards[shard]
	if s.owner == nil || s.owner.ended || s.Candidate != "" {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(e.members), func(in *incarnation) bool { return in == s.owner || in.id == s.Standby || in.id == s.Next })
	near := func(in *incarnation) bool { return in.node.Zone == s.owner.node.Zone }
	if far := slices.DeleteFunc(slices.Clone(others), near); len(far) > 0 {
		others = far
	}
	if len(others) > 0 {
		s.Candidate = others[e.world.Rand.IntN(len(others))].id
		e.put(shard, s)
	}
	return len(others) > 0
}

// ReplaceStandby proposes another for a shard, as a rebalancing does.
func (w *World) ReplaceStandby(shard int) {
	e := &w.etcd
	e.After(0, func() {
		if e.propose(shard) {
			e.publish()
		}
	})
}

// Record returns that of a shard, as etcd has it.
func (w *World) Record(shard int) owner.Record { return w.etcd.shards[shard].Record }

// LoseZone has all the nodes of a zone, and one coordinator, fall silent for d. Either their power fails, or they are cut off.
func (w *World) LoseZone(zone int, power bool, d time.Duration) {
	hosts := w.ZoneHosts(zone)
	for _, n := range w.Nodes {
		if power && n.Zone == zone {
			w.Restart(n, true, d)
		}
	}
	if !power {
		w.Partition(hosts, ^hosts, d)
	}
	if c := w.etcd.coordinatorAt(w.etcd.coordinators[zone%len(w.etcd.coordinators)]); c != nil {
		c.resumes = max(c.resumes, w.Now+d)
		w.note(LostSeat, Etcd, Everyone, d)
	}
}

// ZoneHosts returns the nodes of a zone.
func (w *World) ZoneHosts(zone int) (hosts Hosts) {
	for _, n := range w.Nodes {
		if n.Zone == zone {
			hosts |= n.Host
		}
	}
	return hosts
}
