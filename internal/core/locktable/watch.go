package locktable

import "rowlock/internal/clock"

// These let the owner follow long waits. They decide nothing, and add no byte to a wait or a branch.

// Serial tells w from the others that have had its memory. It is 0 once w has ended.
func (w *Wait) Serial() uint64 { return w.serial }

// LetGo returns where the time is kept at which b last gave up any lock, from now on. That outlasts b.
func (b *Branch) LetGo() *clock.Time {
	if !b.watched {
		b.watched = true
		b.shard.lettings.put(b, new(clock.Time))
	}
	return b.shard.lettings.of[b]
}

func (b *Branch) noteLetGo(isLast bool) {
	if !b.watched {
		return
	} else if *b.shard.lettings.of[b] = b.shard.now; isLast {
		b.shard.lettings.delete(b)
	}
}
