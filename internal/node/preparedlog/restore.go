package preparedlog

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"rowlock/internal/net/wire"
)

// A Holding is what one node has of a lost shard's prepared branches, under the shard's mark.
type Holding struct {
	InMemory bool   `json:"in_memory,omitempty"` // it will claim the shard with that copy
	Position uint64 `json:"position,omitempty"`  // of the mark's log on its disk, or 0 unless that is whole there
	Scratch  bool   `json:"scratch,omitempty"`   // its folder may not outlive its process
}

// Restorable is rule 5. It is given the holdings of all the nodes that a mark names, and returns the position from which the shard is to be restored, or 0.
func Restorable(all []Holding) (position uint64) {
	for _, h := range all {
		if h.InMemory || h.Scratch && h.Position == 0 {
			return 0
		}
		position = max(position, h.Position)
	}
	return position
}

// WillReturn reports whether some node is going to claim the shard, given the same.
func WillReturn(all []Holding) bool {
	return Restorable(all) != 0 || slices.ContainsFunc(all, func(h Holding) bool { return h.InMemory })
}

// ErrNotLoaded means that it is not known yet what the disk has.
var ErrNotLoaded = errors.New("this node has not read its log of prepared locks")

// Position returns Holding.Position.
func (l *Log) Position(shard int, number uint64) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isLoaded {
		return 0, ErrNotLoaded
	}
	if s := l.logs.find(id{uint32(shard), number}); s != nil && s.committed.whole {
		return s.committed.restoredFor<<wire.FenceCountBits + s.committed.position, nil
	}
	return 0, nil
}

// Promote is rule 6, for a log that is about to be restored for the given epoch. done is called by the next commit, if that succeeds.
func (l *Log) Promote(shard int, number, epoch uint64, done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.logs.find(id{uint32(shard), number}); s != nil {
		s.restoredFor, s.owesWrite = max(s.restoredFor, epoch), true
		l.noteChange(s)
		l.waiters = append(l.waiters, done)
		l.wake()
	}
}

// PromoteWithin is how long a node waits for that. Its disk may be full or slow, and that is then the shard's one bad folder.
const PromoteWithin = 500 * time.Millisecond

// Read returns, by shard, the entries of the whole logs with the given numbers, for owner.Owner.Restore. It waits for the disk.
// A log that it leaves out has no position any more, so that the other disk's is restored.
func (l *Log) Read(numbers map[int]uint64) (map[int][]*wire.Entry, error) {
	entries := map[int][]*wire.Entry{}
	headers, err := read(l.store, l.cluster, func(log id) bool { return numbers[int(log.shard)] == log.number }, func(p piece) error {
		var changes wire.Changes
		err := changes.UnmarshalVTUnsafe(bytes.Clone(p.changes))
		entries[int(p.log.shard)] = append(entries[int(p.log.shard)], changes.Entries...)
		return err
	})
	for shard, number := range numbers {
		if err != nil || !headers[id{uint32(shard), number}].whole { // or it has been dropped since
			l.Distrust(shard, number)
			delete(entries, shard)
		} else if entries[shard] == nil {
			entries[shard] = []*wire.Entry{}
		}
	}
	return entries, err
}

// Distrust takes away the position of a log that cannot be read or replayed.
func (l *Log) Distrust(shard int, number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.logs.find(id{uint32(shard), number}); s != nil {
		s.whole, s.committed.whole = false, false
	}
}
