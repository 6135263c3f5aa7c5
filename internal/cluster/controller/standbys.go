package controller

import (
	"time"

	"rowlock/internal/cluster/balance"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
)

const (
	// reviewEvery is how often every shard's standby is compared with every other node, which takes milliseconds in a large cluster.
	reviewEvery = time.Second
	// maxStandbyDoublings lets a shard wait for 8 s at most before it is copied again to a node that has failed to keep it.
	maxStandbyDoublings = 5
	// forgiveAfter is when such a node counts like any other again. It may be the only one in another zone.
	forgiveAfter = 10 * time.Second
)

// heir returns the node that is to take over a shard whose owner is lost, if its standby can.
func (r round) heir(s record.Shard) (node int, ok bool) {
	_, alive := r.index[s.Owner.ID]
	node, ok = r.index[s.Standby.ID]
	// An etcd that has forgotten epochs may have forgotten that the standby was dismissed.
	return node, ok && !alive && s.Epoch > r.forgotten && !s.OutOfEpochs(r.floor)
}

// placeStandbys is rule 7. It leaves alone the shards that the round has changed already.
func (c *controller) placeStandbys(r round, changes map[int]placement.Change) {
	nodes, shards := c.model(r)
	standbys := make([]balance.Standby, len(shards))
	calm := len(changes) == 0 && r.now.Sub(c.membersChanged) > joinWait
	for i, s := range r.Shards {
		failed := c.shards[i].reviewStandby(r, s)
		owner, alive := r.index[s.Owner.ID]
		_, changed := changes[i]
		if lost := r.lostBeside(s); lost != "" && alive && !changed {
			changes[i], changed = placement.Dismiss(i, s, lost), true
		}
		busy := changed || s.Incoming().ID != ""
		standbys[i] = balance.Standby{Node: r.node(s.Candidate, s.Standby), Tried: r.nodes(failed.receivers),
			Pinned: busy || !alive || !r.fit[owner] || r.now < failed.pinned}
		calm = calm && s.Next.ID == ""
	}
	choose := balance.Standbys
	if calm && r.now.Sub(c.reviewed) >= reviewEvery {
		choose, c.reviewed = balance.BetterStandbys, r.now
	}
	for _, move := range choose(nodes, shards, standbys) {
		to := r.members[move.To].Owner()
		c.shards[move.Shard].nominee, changes[move.Shard] = to.ID, placement.Nominate(move.Shard, r.Shards[move.Shard], to)
	}
	for i, s := range r.Shards {
		if _, changed := changes[i]; !changed && s.Incoming().ID == "" && r.stateOf(s.Standby.ID).draining {
			changes[i] = placement.Dismiss(i, s, s.Standby.ID)
		}
	}
}

// lostBeside returns an incarnation that has ended, and that s names beside its owner, or nothing.
func (r round) lostBeside(s record.Shard) string {
	for _, id := range []string{s.Standby.ID, s.Incoming().ID} {
		// The list of members may be older than the record, and lack one that has just joined.
		if _, alive := r.index[id]; id != "" && !alive && (r.overdue[id].ID != "" || s.Revision <= r.listed) {
			return id
		}
	}
	return ""
}

// reviewStandby notes a nominee that the owner has turned down or dismissed, and returns the shard's recent failures of that kind.
func (h *history) reviewStandby(r round, s record.Shard) *failures {
	f := &h.standbyFailures
	if f.owner.id != s.Owner.ID {
		*f, h.nominee = failures{owner: ownerState{id: s.Owner.ID}}, ""
	} else if r.now.Sub(f.pinned) > forgiveAfter {
		*f = failures{owner: f.owner}
	}
	if h.nominee != "" && !s.Names(h.nominee) {
		if f.note(h.nominee) {
			f.pinned = r.now
		} else {
			f.backOff(r.now, maxStandbyDoublings)
		}
		h.nominee = ""
	}
	return f
}

// node returns the index of the first of these that is a member, or balance.Nobody.
func (r round) node(choices ...record.Owner) int {
	for _, o := range choices {
		if i, ok := r.index[o.ID]; ok {
			return i
		}
	}
	return balance.Nobody
}

func (r round) nodes(ids []string) (indexes []int) {
	for _, id := range ids {
		if i, ok := r.index[id]; ok {
			indexes = append(indexes, i)
		}
	}
	return indexes
}
