package held

import "rowlock/internal/core/keyspace"

// A tally counts what a holding retains.
type tally struct {
	keys     [keyspace.NumModes]int32 // the exact ones, each once, in its strongest mode
	ranges   [keyspace.NumModes]int32
	coarse   int32                    // those of the ranges that are coarsened
	all      int32                    // entries
	recorded [keyspace.NumModes]int32 // the keys again, once for each of their records
	absorbed int64                    // the weight that explicit ranges stand for
	folded   int64                    // and coarsened ones
}

func sum(counts *[keyspace.NumModes]int32) (n int) {
	for _, c := range counts {
		n += int(c)
	}
	return n
}

func (t *tally) entries() int { return int(t.all) }

func (t *tally) entriesIn(mode keyspace.Mode) int {
	return int(t.keys[mode.Index()]) + 2*int(t.ranges[mode.Index()])
}

// sharing is the entries that cannot be coarsened.
func (t *tally) sharing() (n int) {
	for _, mode := range keyspace.Modes {
		if !mode.Writes() {
			n += t.entriesIn(mode)
		}
	}
	return n
}

// counted is the entries that count against the limit. The bound leaves room for two endpoints more:
// those of a coarsened range, or in a sharded table, which has none, those of the first LockTable.
// There it is the client that tells a LockTable from another range, since only the client knows the sum.
func (t *tally) counted(table keyspace.Table) int {
	if t.coarse > 0 || table.IsSharded() && sum(&t.ranges) > 0 {
		return t.entries() - 2
	}
	return t.entries()
}

// fits reports whether a holding may stay as it is: all is within the limit, and what can be coarsened within the budget.
func (t *tally) fits(table keyspace.Table, l Limits) bool {
	counted := t.counted(table)
	return counted <= l.Budget || counted <= l.exact() && (table.IsSharded() || counted-t.sharing() <= l.Budget)
}

func (t *tally) weight() int64 {
	return int64(t.entries()) - 2*int64(t.coarse) + t.absorbed + t.folded
}

func (t *tally) count(mode keyspace.Mode, keys int) {
	t.keys[mode.Index()] += int32(keys)
	t.all += int32(keys)
}

// retained leaves out a sharded table's ranges. Each is in every shard, and only one of those may count it: see BoundedRanges.
func (t *tally) retained(table keyspace.Table) int {
	if table.IsSharded() {
		return sum(&t.keys)
	}
	return t.entries()
}

// move counts a key whose strongest mode changes. Either may be zero, for none.
func (t *tally) move(from, to keyspace.Mode) {
	if from != 0 {
		t.count(from, -1)
	}
	if to != 0 {
		t.count(to, 1)
	}
}

// addKeys counts records of n keys that the holding does not have in any mode.
func (t *tally) addKeys(mode keyspace.Mode, n int) {
	t.count(mode, n)
	t.recorded[mode.Index()] += int32(n)
}

// addGain counts records of n keys, of which the holding may have some already.
func (t *tally) addGain(mode keyspace.Mode, n int, g gain) {
	t.recorded[mode.Index()] += int32(n)
	for i, more := range g {
		t.keys[i] += more
		t.all += more
	}
}

// countOnce corrects addKeys for a key that the holding has already, in the mode had, unless that is zero.
func (t *tally) countOnce(mode, had keyspace.Mode) {
	if had != 0 {
		t.count(mode, -1)
		t.move(had, stronger(had, mode))
	}
}

func (t *tally) dropRange(r *record) {
	t.addRanges(r.mode, r.form, -1)
	t.absorbed -= r.absorbed
}

func (t *tally) addRanges(mode keyspace.Mode, form Form, n int) {
	t.ranges[mode.Index()] += int32(n)
	t.all += 2 * int32(n)
	if form == Coarsened {
		t.coarse += int32(n)
	}
}

// mostEntries keeps a tally from overflowing, whatever the limits.
const mostEntries = 1 << 30

func (l Limits) exact() int { return min(max(l.ExactLimit, l.Budget), mostEntries) }

// mostRecords bounds a holding where the limit, which counts a key once, does not: a key has a record for each open call that names it.
func (l Limits) mostRecords() int { return min(16*max(l.exact(), keyspace.LeastBudget), mostEntries) }
