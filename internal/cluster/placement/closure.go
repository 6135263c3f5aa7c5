package placement

import (
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/cluster/record"
)

// Close closes a cluster that is open, unless a holder has claimed the first of the shards that m shows as lost.
func Close(m *Map) Change {
	c := changeClosure(m, m.Closure.Next())
	if lost := m.Lost(); len(lost) > 0 {
		c.when = append(c.when, unchanged(shardKey(lost[0]), m.Shards[lost[0]].Revision))
	}
	return c
}

// GiveUpLost clears the marks of the shards that m shows as lost, and renames the closure in the same write.
// If there are more shards than one write takes, the others keep their marks. floor is the raft group's.
func GiveUpLost(m *Map, floor uint64) []Change {
	changes := []Change{changeClosure(m, m.Closure.Next())}
	for _, shard := range m.Lost() {
		c := Unmark(shard, m.Shards[shard], floor)
		c.when = append(c.when, closureAsIn(m))
		changes = append(changes, c)
	}
	return changes
}

// Reopen ends the closure that m has.
func Reopen(m *Map) Change { return changeClosure(m, record.Closure{Count: m.Closure.Count}) }

func changeClosure(m *Map, next record.Closure) Change {
	return Change{when: []clientv3.Cmp{closureAsIn(m)}, then: []clientv3.Op{put(closureKey, next)}}
}

func closureAsIn(m *Map) clientv3.Cmp { return notWrittenAfter(closureKey, m.Version) }

// noteFirstMark adds Map.EverMarked to changes that may write the cluster's first mark, so that no map has a mark without it.
func (in *Incarnation) noteFirstMark(changes []Change) []Change {
	m, _ := in.View.Map()
	if m.EverMarked || !slices.ContainsFunc(changes, func(c Change) bool { return c.Shard.Mark.IsSet() }) {
		return changes
	}
	return append([]Change{{then: []clientv3.Op{put(everMarkedKey, true)}}}, changes...)
}

// inheritClosure returns what a new raft group keeps of c's closure.
func inheritClosure(c record.Checkpoint) (writes []clientv3.Op) {
	if c.Closure.Closed {
		writes = append(writes, put(closureKey, c.Closure))
	}
	if c.EverMarked {
		writes = append(writes, put(everMarkedKey, true))
	}
	return writes
}

// LostMarks returns the marks of the shards that Lost lists.
func (m *Map) LostMarks() record.Marks {
	marks := record.Marks{}
	for _, shard := range m.Lost() {
		marks[shard] = m.Shards[shard].Mark
	}
	return marks
}
