package locktable

import "rowlock/internal/core/keyspace"

// A keyCount counts distinct keys for each mode. A key counts in its own mode, and in every weaker one.
type keyCount [keyspace.NumModes]int32

// add counts n keys in the given mode.
func (k *keyCount) add(mode keyspace.Mode, n int) {
	for i := range mode.Index() + 1 {
		k[i] += int32(n)
	}
}

// all returns how many keys there are, in any mode.
func (k *keyCount) all() int { return int(k[0]) }

// in returns how many keys have mode as their strongest.
func (k *keyCount) in(mode keyspace.Mode) int {
	if mode == keyspace.Exclusive {
		return int(k[mode.Index()])
	}
	return int(k[mode.Index()] - k[mode.Index()+1])
}

// A tally counts what a holding retains.
type tally struct {
	keys   keyCount                 // the exact ones
	ranges [keyspace.NumModes]int32 // by mode
	coarse int32                    // those of the ranges that are replacements
	twice  bool                     // some key may be in two claims: upgraded, or asked for at two levels
}

func (t *tally) entries() int {
	n := t.keys.all()
	for _, ranges := range t.ranges {
		n += 2 * int(ranges)
	}
	return n
}

// entriesIn is the entries of one mode. A key counts once, in its strongest.
func (t *tally) entriesIn(mode keyspace.Mode) int {
	return t.keys.in(mode) + 2*int(t.ranges[mode.Index()])
}

// sharing is the entries that cannot be coarsened.
func (t *tally) sharing() int { return t.entriesIn(keyspace.KeyShare) + t.entriesIn(keyspace.Shared) }

// writing is the others.
func (t *tally) writing() int { return t.entries() - t.sharing() }

// counted is the entries that count against the limit: the bound leaves room for two endpoints more.
func (t *tally) counted() int { return t.entries() - 2*int(min(t.coarse, 1)) }

// laterRanges is the entries of all ranges but one. In a sharded table, where nothing is coarsened, the two endpoints are the first LockTable's.
func (t *tally) laterRanges() int { return max(t.entries()-t.keys.all()-2, 0) }

// fits reports whether a whole table may stay as it is: the writing modes are within the budget, and all within the limit.
func (t *tally) fits(l Limits) bool {
	counted := t.counted()
	return counted <= l.Budget || counted <= l.exact() && counted-t.sharing() <= l.Budget
}

// addKeys counts n more records of keys. fresh is the keys that were not yet held exact in each mode, or a stronger one.
func (t *tally) addKeys(mode keyspace.Mode, n int, fresh keyCount) {
	for i := range mode.Index() + 1 {
		t.keys[i] += fresh[i]
	}
	t.twice = t.twice || fresh.all() < n
}

func (t *tally) addRanges(mode keyspace.Mode, k kind, n int) {
	t.ranges[mode.Index()] += int32(n)
	if k == coarseRange {
		t.coarse += int32(n)
	}
}
