package inspect

import (
	"slices"

	"rowlock/internal/core/held"
	"rowlock/internal/core/owner"
	"rowlock/internal/node/api"
)

// A range or a settlement in a sharded table has a holding in every shard, and those would fill any list.
// So each node adds up its own, and the node that was asked adds up those sums.

// isSummed leaves out short transactions, of which there can be too many to keep a sum for each.
func isSummed(h *owner.Held) bool {
	return h.Table.IsSharded() && (len(h.Ranges) > 0 || h.Entries > held.ShortEntries)
}

// sums has one holding for each transaction and table, in the order in which they came.
type sums struct {
	list  []api.Holding
	index map[[2]string]int
}

// add reports whether h begins a new sum. That keeps the sample of its first shard, which is as good as any other's.
func (s *sums) add(h api.Holding) (isNew bool) {
	id := [2]string{h.Txn.ID, h.Table}
	i, has := s.index[id]
	if !has {
		if s.index == nil {
			s.index = map[[2]string]int{}
		}
		s.index[id], s.list = len(s.list), append(s.list, h)
		return true
	}
	sum := &s.list[i]
	repeated := min(rangeEntries(sum), rangeEntries(&h)) // every shard has the same ranges
	sum.Shards, sum.Bytes = sum.Shards+h.Shards, sum.Bytes+h.Bytes
	sum.Entries, sum.Locked = sum.Entries+h.Entries-repeated, sum.Locked+h.Locked-int64(repeated)
	sum.KeyShare, sum.Shared, sum.Increment = sum.KeyShare+h.KeyShare, sum.Shared+h.Shared, sum.Increment+h.Increment
	sum.NoKeyUpdate, sum.Exclusive = sum.NoKeyUpdate+h.NoKeyUpdate, sum.Exclusive+h.Exclusive
	sum.Txn.AgeMs, sum.Txn.IdleMs = max(sum.Txn.AgeMs, h.Txn.AgeMs), min(sum.Txn.IdleMs, h.Txn.IdleMs)
	if len(h.Ranges) > len(sum.Ranges) {
		sum.Ranges = h.Ranges
	}
	if len(sum.Sample) == 0 {
		sum.Sample = h.Sample
	}
	if h.Bounds.Lo.Hex < sum.Bounds.Lo.Hex {
		sum.Bounds.Lo = h.Bounds.Lo
	}
	if h.Bounds.Hi.Hex > sum.Bounds.Hi.Hex {
		sum.Bounds.Hi = h.Bounds.Hi
	}
	return false
}

func rangeEntries(h *api.Holding) int {
	return h.Entries - h.KeyShare - h.Shared - h.Increment - h.NoKeyUpdate - h.Exclusive
}

// addUp joins the sums of several nodes.
func addUp(l *api.Locks) {
	var all sums
	l.Held = slices.DeleteFunc(l.Held, func(h api.Holding) bool {
		if h.Shards > 0 && !all.add(h) {
			l.TotalHeld--
		}
		return h.Shards > 0
	})
	l.Held = append(l.Held, all.list...)
}
