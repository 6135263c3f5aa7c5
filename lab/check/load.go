package check

import (
	"slices"
	"time"

	"rowlock/internal/clock"
)

// A node may be called overloaded only while it is both flooded and slow, in that second or the two before.
const (
	floodedSeconds = 3
	floodedCalls   = 1000                   // of a flood's clients in those seconds
	slowGrant      = 250 * time.Millisecond // for a call that stood in no queue for a lock
)

// load is how hard each shard was used in each second.
type load struct {
	seconds map[shardSecond]*usage
	shards  map[string][]int // of each node that has been called overloaded
	verdict map[nodeSecond]bool
}

type shardSecond struct {
	shard  int
	second int64
}

type nodeSecond struct {
	node   string
	second int64
}

type usage struct {
	calls map[uint64]int // that began, by client
	slow  bool
}

func newLoad() load {
	return load{map[shardSecond]*usage{}, map[string][]int{}, map[nodeSecond]bool{}}
}

func secondOf(t clock.Time) int64 { return int64(time.Duration(t) / time.Second) }

func (l load) at(shard int, second int64) *usage {
	key := shardSecond{shard, second}
	if l.seconds[key] == nil {
		l.seconds[key] = &usage{calls: map[uint64]int{}}
	}
	return l.seconds[key]
}

func (l load) noteAsk(shard int, client uint64, at clock.Time) {
	l.at(shard, secondOf(at)).calls[client]++
}

// noteGrant is given the time that a call took which stood in no queue.
func (l load) noteGrant(shard int, took period) {
	for second := secondOf(took.from); took.length() > slowGrant && second <= secondOf(took.to); second++ {
		l.at(shard, second).slow = true
	}
}

func (l load) noteOwner(node string, shard int) {
	if !slices.Contains(l.shards[node], shard) {
		l.shards[node] = append(l.shards[node], shard)
	}
}

// wasOverloaded may be asked once the history has ended.
func (l load) wasOverloaded(node string, at clock.Time, faults []*fault) bool {
	key := nodeSecond{node, secondOf(at)}
	if verdict, known := l.verdict[key]; known {
		return verdict
	}
	calls, slow := 0, false
	for _, shard := range l.shards[node] {
		for ago := range int64(floodedSeconds) {
			u := l.at(shard, key.second-ago)
			slow = slow || u.slow
			for _, f := range faults {
				for _, client := range f.Flooders {
					calls += u.calls[client]
				}
			}
		}
	}
	l.verdict[key] = calls >= floodedCalls && slow
	return l.verdict[key]
}
