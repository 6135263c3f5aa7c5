package sim

import (
	"slices"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
)

// A branch is one transaction's in one shard.
type branch struct {
	txn    *txn
	id     deadlock.TxnID
	digest uint64
}

func (s *sight) has(t *txn) bool {
	return slices.ContainsFunc(s.branches, func(b branch) bool { return b.txn == t })
}

// checkCopy follows each look at a shard. Whenever nothing is under way to its standby, that must have just the mirrored branches.
func (r *run) checkCopy(shard int) {
	v := &r.views[shard]
	if !v.open && !v.node.Keeps(shard) {
		return
	}
	record := v.node.Record(shard)
	v.stream, v.mirrored = record.Stream, v.mirrored[:0]
	standby, idle := v.node.Standby(shard)
	if standby == nil {
		return
	}
	for _, b := range v.branches {
		if v.node.Owner.Mirrored(shard, b.id) {
			v.mirrored = append(v.mirrored, b.txn)
		}
	}
	if !idle || !v.open || standby.Record(shard).Stream != record.Stream || r.Record(shard) != record || r.disturbed(r.Now, v.node.Host|standby.Host) {
		return
	}
	var copied sight
	standby.Owner.Txns(shard, func(b *locktable.Branch) {
		copied.branches = append(copied.branches, branch{r.txn(b.ID.Seq), b.ID, digestOf(b)})
	})
	if r.Memory < ampleMemory && len(copied.branches) == 0 { // rule 26.8: it may have been discarded
		return
	}
	r.counts.Compared += len(v.mirrored)
	for _, b := range v.branches {
		if slices.Contains(v.mirrored, b.txn) && !slices.Contains(copied.branches, b) {
			r.fail(Copied, "%s has other locks of %s in shard %d than its standby %s", v.node.Name, b.txn, shard, standby.Name)
		}
	}
	for _, b := range copied.branches {
		if !v.has(b.txn) {
			r.fail(Copied, "%s has ended in shard %d, but not at its standby %s", b.txn, shard, standby.Name)
		}
	}
}

// checkOpening compares a shard that has just been opened with what it was when it was last seen.
func (r *run) checkOpening(shard int, was *view) {
	v := &r.views[shard]
	n, record := v.node, v.node.OpenedUnder(shard)
	if record.Inherit && v.digest != was.digest {
		r.fail(Copied, "%s opens shard %d with other locks than were frozen", n.Name, shard)
	}
	if !record.Inherit { // a standby that has missed a verdict may keep its victim
		r.verdicts = slices.DeleteFunc(r.verdicts, func(given verdict) bool { return given.shard == shard })
	}
	for _, given := range r.verdicts {
		if given.shard == shard && v.has(given.txn) && !slices.Contains(v.doomed, given.txn) {
			r.fail(Copied, "%s opens shard %d without the verdict on %s", n.Name, shard, given.txn)
		}
	}
	for _, w := range v.waits {
		r.fail(NoRevival, "%s opens shard %d with a wait of %s", n.Name, shard, w.call)
	}
	isClaim := record.Mark.IsSet() && !record.Inherit && record.From == 0
	if isClaim {
		r.counts.Claims++
	}
	for _, b := range v.branches {
		if !was.has(b.txn) && !(isClaim && b.txn.mayComeBack(shard, v)) {
			r.fail(NoRevival, "%s opens shard %d with %s", n.Name, shard, b.txn)
		}
		if !record.Inherit {
			r.counts.Survived++
		}
	}
	for _, b := range was.branches {
		b.txn.dropped = b.txn.dropped || !v.has(b.txn)
	}
	if record.From != was.stream {
		return
	}
	mayBeDiscarded := len(v.branches) == 0
	for _, b := range was.branches {
		t := b.txn
		if !slices.Contains(was.mirrored, t) {
			continue
		}
		if r.Memory < ampleMemory && t.stage != prepared && !v.has(t) && (mayBeDiscarded || n.Owner.HasShed(shard, b.id)) { // rule 26.8
			continue
		}
		if !v.has(t) || t.lost != nil && t.lost.at == r.Now && !t.dropped {
			r.fail(Survives, "%s is promoted, and opens shard %d without the locks of %s", n.Name, shard, t)
		}
	}
}

// digestOf is the same for two branches that have the same locks by the same calls, however those are divided into records.
func digestOf(b *locktable.Branch) uint64 {
	digest := uint64(b.Held.Weight()) + keyspace.Mix(uint64(b.Born+b.Priority)) + uint64(len(b.Label))<<32
	for _, h := range b.Held.Holdings() {
		for l := range h.Locks {
			kind := uint64(placeOf(h.Table.ID)) | uint64(l.Form)<<8 | uint64(l.Mode)<<16 | l.Call<<24
			digest += keyspace.Mix(keyspace.Mix(kind) + uint64(spanOf(l.Keys)))
		}
		digest += uint64(h.Entries()) << 40
	}
	return keyspace.Mix(digest + keyspace.Mix(b.ID.Seq))
}
