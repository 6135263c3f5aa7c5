package locktable

import (
	"maps"
	"slices"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// A call can name more keys inside a range than its grant has time to note, so the later ones go into the sketch as they come.
// They must add weight only when a call that has named them is granted: had this one failed, asking again for others would make up their weight.
//
// So each such hash bears the mark of a group: the keys that the same calls have named. A grant ends the groups of its call, without going
// through their keys, whose marks mean nothing from then on. The sketch keeps back the weight of the other groups.
//
// To take a key out of its group is always safe. It then counts with the next grant that names any key in a range.

// A grouping is the groups of a whole sketch.
type grouping struct {
	groups map[uint64]*group // by mark
	marks  map[uint64]uint64 // of the smallest hashes; the others have theirs in sketch.rest
	keys   int64             // in all groups
}

type group struct {
	calls []uint64 // which may have failed since
	keys  int64
}

const (
	// A grant goes through the groups, and a key through the calls of one. It takes a call for over 10,000 keys to add to either.
	mostGroups, mostCallsInGroup = 256, 32

	groupBytes    = int64(unsafe.Sizeof(group{})) + 8*mostCallsInGroup + restBytes
	groupingBytes = int64(unsafe.Sizeof(grouping{})) + 2*256 // with two empty maps
)

func (u *grouping) cost() int64 {
	if u == nil {
		return 0
	}
	return groupingBytes + groupBytes*int64(len(u.groups)) + restBytes*int64(len(u.marks))
}

// groupOf returns nil for a key that is in none.
func (k *sketch) groupOf(hash uint64) (mark uint64, g *group) {
	if k == nil || k.uncounted == nil {
		return 0, nil
	}
	if k.belongsInRest(hash) {
		mark = k.rest[hash]
	} else {
		mark = k.uncounted.marks[hash]
	}
	if g = k.uncounted.groups[mark]; g == nil {
		return 0, nil
	}
	return mark, g
}

func (k *sketch) isUncounted(hash uint64) bool {
	_, g := k.groupOf(hash)
	return g != nil
}

// putOffCounting follows when a call has named a key of the sketch that is new there, or has yet to count.
func (s *Shard) putOffCounting(h *holding, hash, call uint64) {
	k := h.sketch
	mark, from := k.groupOf(hash)
	if !k.isWhole() || from != nil && slices.Contains(from.calls, call) {
		return
	}
	s.leaveGroup(k, hash)
	if !k.belongsInRest(hash) && !s.admit(restBytes, mostEntries) {
		return
	}
	mark = keyspace.Mix(mark^keyspace.Mix(call)) | 1
	if k.uncounted == nil || k.uncounted.groups[mark] == nil {
		calls := []uint64{call}
		if from != nil {
			hasEnded := func(id uint64) bool { return h.txn.call(id) == nil }
			calls = append(slices.DeleteFunc(slices.Clone(from.calls), hasEnded), call)
		}
		if !s.addGroup(h, mark, calls) {
			return
		}
	}
	s.joinGroup(k, hash, mark)
}

// addGroup is admitted as the largest transactions' growth is, since nothing but a weight depends on it. joinGroup must follow.
func (s *Shard) addGroup(h *holding, mark uint64, calls []uint64) (added bool) {
	k := h.sketch
	u := k.uncounted
	if u != nil && len(u.groups) >= mostGroups || len(calls) > mostCallsInGroup || !s.admit(groupingBytes+groupBytes, mostEntries) {
		return false
	}
	before := u.cost()
	if u == nil {
		u = &grouping{groups: map[uint64]*group{}, marks: map[uint64]uint64{}}
	}
	k.uncounted, u.groups[mark] = u, &group{calls: calls}
	s.used += u.cost() - before
	return true
}

// joinGroup is for a key of the sketch that is in no group.
func (s *Shard) joinGroup(k *sketch, hash, mark uint64) {
	u := k.uncounted
	before := u.cost()
	if k.belongsInRest(hash) {
		s.addToRest(k, hash, mark)
	} else {
		u.marks[hash] = mark
	}
	u.groups[mark].keys++
	u.keys++
	s.used += u.cost() - before
}

// leaveGroup lets a key count, if it is in a group.
func (s *Shard) leaveGroup(k *sketch, hash uint64) {
	mark, g := k.groupOf(hash)
	if g == nil {
		return
	}
	if k.belongsInRest(hash) {
		k.rest[hash] = 0
	}
	s.takeMark(k, hash)
	g.keys--
	if k.uncounted.keys--; g.keys == 0 {
		s.endGroup(k, mark)
	}
}

// takeMark returns the mark of one of the smallest hashes, and forgets it.
func (s *Shard) takeMark(k *sketch, hash uint64) (mark uint64) {
	if u := k.uncounted; u != nil && u.marks[hash] != 0 {
		mark, s.used = u.marks[hash], s.used-restBytes
		delete(u.marks, hash)
	}
	return mark
}

func (s *Shard) endGroup(k *sketch, mark uint64) {
	u := k.uncounted
	before := u.cost()
	u.keys -= u.groups[mark].keys
	if delete(u.groups, mark); len(u.groups) == 0 {
		k.uncounted = nil
	}
	s.used += k.uncounted.cost() - before
}

// endGroupsOf follows when a call is granted.
func (s *Shard) endGroupsOf(k *sketch, call uint64) {
	if k == nil || k.uncounted == nil {
		return
	}
	for mark, g := range k.uncounted.groups {
		if slices.Contains(g.calls, call) {
			s.endGroup(k, mark)
		}
	}
}

// A savedGroup has its hashes in place of savedHolding.SketchRest, so a snapshot is hardly larger for it.
type savedGroup struct {
	Mark          uint64
	Calls, Hashes []uint64
}

// saveRest returns the groups, and the hashes in rest that are in none of them.
func (k *sketch) saveRest() (groups []savedGroup, rest []uint64) {
	if k.uncounted == nil {
		return nil, slices.Sorted(maps.Keys(k.rest))
	}
	byMark := map[uint64]*savedGroup{}
	groups = make([]savedGroup, len(k.uncounted.groups))
	for i, mark := range slices.Sorted(maps.Keys(k.uncounted.groups)) {
		groups[i], byMark[mark] = savedGroup{Mark: mark, Calls: k.uncounted.groups[mark].calls}, &groups[i]
	}
	for hash, mark := range k.uncounted.marks {
		if g := byMark[mark]; g != nil {
			g.Hashes = append(g.Hashes, hash)
		}
	}
	for hash, mark := range k.rest {
		if g := byMark[mark]; g != nil {
			g.Hashes = append(g.Hashes, hash)
		} else {
			rest = append(rest, hash)
		}
	}
	for _, g := range groups {
		slices.Sort(g.Hashes)
	}
	slices.Sort(rest)
	return groups, rest
}

// restoreGroup follows when the sketch of h has all its other hashes, and these have been admitted.
func (s *Shard) restoreGroup(h *holding, saved savedGroup) {
	k := h.sketch
	isNew := saved.Mark != 0 && (k.uncounted == nil || k.uncounted.groups[saved.Mark] == nil)
	added := isNew && len(saved.Hashes) > 0 && s.admit(restBytes*int64(min(len(saved.Hashes), sketchSize)), mostEntries) && s.addGroup(h, saved.Mark, saved.Calls)
	for _, hash := range saved.Hashes {
		if added {
			s.joinGroup(k, hash, saved.Mark)
		} else if k.belongsInRest(hash) {
			s.addToRest(k, hash, 0)
		}
	}
}
