package held

import (
	"cmp"
	"slices"

	"rowlock/internal/core/keyspace"
)

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

func must(t failer, ok bool, format string, args ...any) {
	if !ok {
		t.Helper()
		t.Fatalf(format, args...)
	}
}

// checkTree returns the records of a tree, in order.
func checkTree(t failer, n *node) []*record {
	if n == nil {
		return nil
	}
	all := slices.Concat(checkTree(t, n.Left), []*record{n.Item}, checkTree(t, n.Right))
	reach := n.Item.span.Hi
	for i, r := range all {
		must(t, i == 0 || all[i-1].Before(r), "a tree is out of order")
		must(t, r.serial <= n.Item.serial, "a tree is no heap")
		must(t, n.Sole == nil || n.Sole == r.holding, "a subtree has another holding than its sole one")
		reach = hull(only(reach), r.span).Hi
	}
	must(t, *n.Reach == reach, "a subtree reaches %v, and says %v", reach, *n.Reach)
	return all
}

func checkHolding(t failer, h *Holding) {
	must(t, slices.IsSortedFunc(h.records, func(a, b *record) int { return cmp.Compare(a.call, b.call) }), "records are not by call")
	inTrees, recorded := 0, len(packedItems(h))
	for r := range h.eachPack {
		bounds, _ := r.tree().Bounds(keyspace.AllKeys)
		must(t, r.held() && r.span == bounds, "a pack spans %v", r.span)
		inTrees--
	}
	must(t, !slices.ContainsFunc(packedItems(h), func(i item) bool { return !h.mayHavePacked(i.call) }), "a packed key has a call after the last")
	for place := range h.trees {
		for _, root := range h.trees[place] {
			inTrees += len(checkTree(t, root))
		}
	}
	must(t, inTrees == len(h.records)+len(h.coarse)+sum(&h.dead), "%d records are in trees, with %d dead", inTrees, h.dead)
	h.each(allModes, func(r *record) bool {
		must(t, r.held() && r.holding == h && r.table == h.Table, "a listed record is not held")
		recorded += r.keys.len()
		return true
	})
	var bytes int64
	for _, r := range slices.Concat(h.records, h.coarse) {
		bytes += int64(r.bytes)
	}
	must(t, bytes == h.bytes, "its records take %d bytes, and %d are counted", bytes, h.bytes)
	must(t, recorded == sum(&h.tally.recorded), "%d keys are recorded, and %d counted", recorded, h.tally.recorded)
	checkGains(t, h)
	n := describe(h)
	for _, mode := range keyspace.Modes {
		must(t, h.tally.entriesIn(mode) == n.entriesIn()[mode], "the tally %+v is not that of %v", h.tally, n.items)
	}
	must(t, h.tally.weight() == n.weight(), "the weight is %d, and counted as %d", n.weight(), h.tally.weight())
}

func checkGains(t failer, h *Holding) {
	var all gain
	for r := range h.eachPack {
		_, keys := h.packing.set.Count(r.mode)
		all[r.mode.Index()] = int32(keys)
	}
	for _, r := range h.records {
		if r.added < h.gainsFrom {
			return
		}
		for i, n := range r.gain {
			all[i] += n
		}
	}
	must(t, all == h.tally.keys, "the gains add up to %v, and the count is %v", all, h.tally.keys)
}

// checkStore checks all that must hold between steps. charged is what its user has been charged for.
func checkStore(t failer, s *Store, branches []*Branch, charged int64) {
	bytes, cells := charged+tableBytes*int64(len(s.tables)), 0
	var uncoarsenable int64
	note := func(r *record) bool {
		if bytes += int64(r.bytes); r.place == hashed {
			cells += r.keys.len()
		}
		return true
	}
	for _, b := range branches {
		entries, weight := 0, int64(0)
		for _, h := range b.Holdings() {
			checkHolding(t, h)
			if h.each(allModes, note); h.packing != nil {
				bytes += h.packing.bytes
			}
			uncoarsenable += h.uncoarsenable
			entries, weight = entries+h.Entries(), weight+h.tally.weight()
		}
		must(t, entries == b.entries && weight == b.Weight() && (weight == 0) == (entries == 0), "a branch has %d entries and weighs %d", entries, weight)
		bytes += branchBytes + holdingBytes*int64(len(b.Holdings()))
	}
	lasting := bytes
	for _, r := range slices.Concat(s.dead...) {
		must(t, !r.held(), "a buried record is held")
		note(r)
	}
	load := s.config.Memory.Load()
	must(t, load.Lasting == lasting && load.Uncoarsenable == uncoarsenable, "the load is %+v, and not %d and %d", load, lasting, uncoarsenable)
	must(t, bytes == s.Bytes() && bytes == s.config.Memory.Used(), "%d bytes are in use, and %d charged", bytes, s.Bytes())
	for _, table := range s.tables {
		for _, root := range slices.Concat(table.trees[ranged][:], table.trees[run][:]) {
			checkTree(t, root)
		}
	}
	for _, g := range slices.Compact(slices.Clone(s.points.cells.segments)) {
		for _, c := range g.cells {
			if c.who&crowdBit != 0 {
				cells -= len(slices.Collect(s.points.crowds.at(c.who&^crowdBit).between(0, groupOf(keyspace.NumModes, 0))))
			} else if c.who != 0 {
				cells--
			}
		}
	}
	must(t, cells == 0, "the hash table lacks %d keys", cells)
}

func newTestStore(memory int64, limits Limits) *Store {
	return NewStore(Config{Memory: NewMemory(memory), Limits: func(keyspace.Table) Limits { return limits }})
}

func finishWork(s *Store) {
	for s.Work() {
	}
	for s.HasToRebuild() {
		s.Rebuild(atOnce)
	}
}

func atOnce(work func()) bool {
	work()
	return true
}
