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
	// The first failure costs no pause. A shard that no node can keep is then copied after up to 1 s to an untried one, or 8 s to any other.
	maxUntriedDoublings, maxStandbyDoublings = 2, 5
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

// placeStandbys is rule 7. It adds to the round's changes, so that a shard gets its candidate in the same write as its new owner.
func (c *controller) placeStandbys(r round, changes map[int]placement.Change) {
	nodes, shards := c.model(r)
	standbys := make([]balance.Standby, len(shards))
	calm := len(changes) == 0 && r.now.Sub(c.membersChanged) > joinWait
	for i, s := range r.Shards {
		change, busy := changes[i]
		if busy && change.Shard.Owner != s.Owner {
			s, busy, shards[i].Owner = change.Shard, false, r.node(change.Shard.Owner)
		}
		failed := c.shards[i].reviewStandby(r, s)
		owner, alive := r.index[s.Owner.ID]
		if lost := r.lostBeside(s); lost != "" && alive && !busy {
			changes[i], busy = placement.Dismiss(i, s, lost), true
		}
		standbys[i] = balance.Standby{Node: r.node(s.Candidate, s.Standby), Silent: s.Silent, Tried: r.nodes(failed.receivers),
			Pinned: busy || !alive || !r.fit[owner] || s.Candidate.ID != "" || s.Next.ID != "" && !s.Silent || r.now < failed.pinned}
		calm = calm && s.Next.ID == ""
	}
	choose := balance.Standbys
	if calm && r.now.Sub(c.reviewed) >= reviewEvery {
		choose, c.reviewed = balance.BetterStandbys, r.now
	}
	for _, move := range choose(nodes, shards, standbys) {
		to := r.members[move.To].Owner()
		if change, placed := changes[move.Shard]; placed {
			changes[move.Shard] = change.Nominating(move.Shard, to)
		} else {
			changes[move.Shard] = placement.Nominate(move.Shard, r.Shards[move.Shard], to)
		}
		c.shards[move.Shard].nominee, c.shards[move.Shard].target = to.ID, "" // a move that this calls off has not failed
	}
	for i, s := range r.Shards {
		if _, changed := changes[i]; !changed && s.Incoming().ID == "" && r.stateOf(s.Standby.ID).draining && !r.isStillNeeded(nodes, i) {
			changes[i] = placement.Dismiss(i, s, s.Standby.ID)
		}
	}
}

// isStillNeeded is for a draining standby that has no successor. It may be about to be promoted.
// One that could follow it may only be late, or have been turned down for a fault that is the owner's.
func (r round) isStillNeeded(nodes []balance.Node, shard int) bool {
	owner := r.node(r.Shards[shard].Owner)
	if owner == balance.Nobody || !r.fit[owner] {
		return true
	}
	for i, n := range nodes {
		if i != owner && !n.Leaving && n.Capacity > 0 {
			return true
		}
	}
	return false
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
		switch untried := f.note(h.nominee); {
		case !untried:
			f.backOff(r.now, maxStandbyDoublings)
		case len(f.receivers) > 1:
			f.backOff(r.now, maxUntriedDoublings)
		default:
			f.pinned = r.now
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
