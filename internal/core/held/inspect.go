package held

import (
	"math"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A Summary describes, in bounded space, what a holding has.
type Summary struct {
	Table   keyspace.Table
	Keys    [keyspace.NumModes]int // the exact ones, each under the Index of its strongest mode
	Entries int
	Bounds  keyspace.Range // around all of it
	Ranges  []HeldRange    // at most wire.ShownRanges, ascending
	Locked  int64          // its weight
	Bytes   int64

	// These are of its latest replacement. CoarsenedAt is 0 if it has none.
	CoarsenedAt clock.Time
	Cause       Cause
}

// A HeldRange is a range that a holding has.
type HeldRange struct {
	Range     keyspace.Range
	Mode      keyspace.Mode
	Coarsened bool
	Call      uint64 // that asked for it, unless the table is whole and that call is known to have succeeded
}

// Entries returns what h retains: one for a key, and two for a range.
func (h *Holding) Entries() int { return h.tally.entries() }

// Retained is Entries as a client is told them: in a sharded table, only the keys.
func (h *Holding) Retained() int { return h.tally.retained(h.Table.ID) }

// Coarsened reports whether h has a coarsened range.
func (h *Holding) Coarsened() bool { return len(h.coarse) > 0 }

// cause returns that of the latest replacement of h, which must be Coarsened.
func (h *Holding) cause() Cause { return Cause(h.coarse[len(h.coarse)-1].savepoint) }

// Packed reports whether h has packed keys.
func (h *Holding) Packed() bool {
	return h.packing != nil && h.packing.packs != [keyspace.NumModes]*record{}
}

// Ranges appends the lowest wire.ShownRanges of h in the writing modes.
func (h *Holding) Ranges(buf []HeldRange) []HeldRange {
	return h.appendRanges(buf, keyspace.Mode.Writes)
}

// WholeModes has a bit for the index of each mode in which h holds the range of all keys.
func (h *Holding) WholeModes() (modes uint32) {
	h.eachTableLock(func(r *record) { modes |= 1 << r.mode.Index() })
	return modes
}

// BoundedRanges counts the ranges of h that leave some key out.
func (h *Holding) BoundedRanges() int {
	n := sum(&h.tally.ranges)
	if n > 0 {
		h.eachTableLock(func(*record) { n-- })
	}
	return n
}

func (h *Holding) eachTableLock(visit func(*record)) {
	h.trees[ranged].meet(&Claim{Form: Explicit, Range: only(keyspace.AllKeys.Lo)}, allModes, nil, func(r *record) bool {
		if r.span == keyspace.AllKeys {
			visit(r)
		}
		return true
	})
}

func (h *Holding) appendRanges(buf []HeldRange, wanted func(keyspace.Mode) bool) []HeldRange {
	start := len(buf)
	for i, root := range h.trees[ranged] {
		if root == nil || !wanted(keyspace.Modes[i]) {
			continue
		}
		end := len(buf) + wire.ShownRanges
		meet(root, nil, &keyspace.AllKeys, nil, func(r *record) bool {
			shown := HeldRange{Range: r.span, Mode: r.mode, Coarsened: r.form == Coarsened}
			if !shown.Coarsened && (r.call >= h.floor || h.Table.ID.IsSharded()) {
				shown.Call = r.call
			}
			buf = append(buf, shown)
			return len(buf) < end
		})
	}
	slices.SortStableFunc(buf[start:], func(a, b HeldRange) int { return byLo(a.Range, b.Range) })
	return buf[:min(len(buf), start+wire.ShownRanges)]
}

// Holds reports whether h has k in any mode, exactly or by a range.
func (h *Holding) Holds(k keyspace.Key) bool {
	keys := [...]keyspace.Key{k}
	return h.trees[ranged].overlap(&Claim{Keys: keys[:]}, allModes, 1) || !h.meetKeys(keys[:], allModes, func(*record, int) step { return stop })
}

// each visits the records of h in some modes, but not its packs.
func (h *Holding) each(modes modeSet, visit func(*record) bool) {
	for _, list := range [...][]*record{h.coarse, h.records} {
		for _, r := range list {
			if modes.has(r.mode.Index()) && !visit(r) {
				return
			}
		}
	}
}

// boundsIn returns a range around all that h has in some modes. It is the smallest unless h has dead records.
func (h *Holding) boundsIn(modes modeSet) (bounds keyspace.Range, any bool) {
	for place := range h.trees {
		for i, root := range h.trees[place] {
			if root == nil || !modes.has(i) {
				continue
			}
			if !any {
				bounds, any = root.Bounds(), true
			}
			bounds = hull(bounds, root.Bounds())
		}
	}
	return bounds, any
}

// Locks yields all that h has, however much that is. A key comes once for each record.
func (h *Holding) Locks(yield func(Lock) bool) {
	for r := range h.eachPack {
		for k, call := range r.tree().Scan(r.span, 0, math.MaxUint64) {
			if !yield(r.showing(call).lock(only(k))) {
				return
			}
		}
	}
	h.each(allModes, func(r *record) bool {
		for i := range r.keys.len() {
			if !yield(r.lock(only(r.keys.at(i)))) {
				return false
			}
		}
		return r.form == Keys || yield(r.lock(r.span))
	})
}

// sampled is how many records stand for all of a holding's.
const sampled = 32

// Summary describes h.
func (h *Holding) Summary() Summary {
	d := Summary{Table: h.Table.ID, Entries: h.Entries(), Locked: h.tally.weight(), Ranges: h.appendRanges(nil, keyspace.Mode.Valid)}
	d.Bounds, _ = h.boundsIn(allModes)
	for i, n := range h.tally.keys {
		d.Keys[i] = int(n)
	}
	if d.Bytes = holdingBytes + h.size(); h.Coarsened() {
		d.CoarsenedAt, d.Cause = h.coarse[len(h.coarse)-1].since, h.cause()
	}
	return d
}

// Sample appends at most 32 exact keys from all over h, in no order and perhaps twice.
func (h *Holding) Sample(buf []keyspace.Key) []keyspace.Key {
	start := len(buf)
	for r := range h.eachPack {
		buf = r.tree().Sample(buf, (sampled-len(buf)+start)/2)
	}
	left := sampled - len(buf) + start
	records := min(len(h.records), left)
	for i := range records {
		keys := &h.records[i*len(h.records)/records].keys
		for j, n := 0, min(keys.len(), left/records); j < n; j++ {
			buf = append(buf, keys.at(j*keys.len()/n))
		}
	}
	return buf
}
