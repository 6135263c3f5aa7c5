package sim

import (
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

// The oracle replays every change of a shard into a spare owner, as a standby would, and compares the two.

type copyState uint8

const (
	noCopy copyState = iota
	streaming
)

func (r *run) newSpare() *owner.Owner {
	if !r.copies {
		return nil
	}
	spare := owner.New(owner.Config{Shards: r.Shards, Memory: held.NewMemory(ampleMemory), Slice: r.Slice})
	spare.SetLimits(func(keyspace.Table) held.Limits { return held.Limits{Budget: 1} }) // a replay must not depend on them
	return spare
}

// checkCopy follows each look at a shard. A move takes the stream for itself, and is judged when the shard opens.
func (r *run) checkCopy(shard int) {
	v := &r.views[shard]
	n, now := v.node, v.node.Clock()
	if !r.copies || !v.open || n.Leaving(shard) {
		v.copy = noCopy
		return
	}
	if v.copy == noCopy || r.OneIn(100) { // a new stream begins with images
		r.spare.Drop(shard, now)
		must(n.Owner.BeginStream(shard, now))
		v.copy = streaming
	}
	for changed, lag := false, owner.Behind; lag == owner.Behind; {
		var batch *wire.Changes
		var err error
		if batch, lag, err = n.Owner.NextChanges(shard, now); err != nil && r.Memory < ampleMemory {
			v.copy = noCopy
			n.Owner.EndStream(shard, now)
			return
		} else if err == nil {
			_, err = r.spare.TakeChanges(batch, now)
		}
		if err != nil {
			r.fail(Copied, "shard %d: %v", shard, err)
		}
		if changed = changed || len(batch.Entries) > 0; lag != owner.Behind && (changed || v.compared != v.digest) {
			r.compareCopy(shard)
		}
	}
}

func (r *run) compareCopy(shard int) {
	v := &r.views[shard]
	v.compared = 0
	r.spare.Txns(shard, func(b *locktable.Branch) { v.compared += digestOf(b) })
	if r.counts.Compared++; v.compared != v.digest {
		r.fail(Copied, "the copy of shard %d differs from what %s has", shard, v.node.Name)
	}
}

// digestOf is the same for two branches that have the same locks by the same calls, however those are divided into records.
func digestOf(b *locktable.Branch) uint64 {
	digest := uint64(b.Held.Weight()) + keyspace.Mix(uint64(b.Born+b.Priority)) + uint64(len(b.Label))<<32
	if b.Doomed() {
		digest++
	}
	for _, h := range b.Held.Holdings() {
		for l := range h.Locks {
			kind := uint64(placeOf(h.Table.ID)) | uint64(l.Form)<<8 | uint64(l.Mode)<<16 | l.Call<<24
			digest += keyspace.Mix(keyspace.Mix(kind) + uint64(spanOf(l.Keys)))
		}
		digest += uint64(h.Entries()) << 40
	}
	return keyspace.Mix(digest + keyspace.Mix(b.ID.Seq))
}
