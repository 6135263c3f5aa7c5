package holder

import "rowlock/internal/clock"

// PromiseElsewhere leaves a shard as if another connection had promised it until then.
func (h *Holder) PromiseElsewhere(shard int, until clock.Time) {
	s := &h.shards[shard]
	s.trusted, s.kept, s.leased = until, until, until
}

// SkipSavepoints stands for n calls of Savepoint.
func (t *Txn) SkipSavepoints(n uint32) { t.level += n }
