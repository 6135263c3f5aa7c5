package held

import (
	"iter"
	"math/bits"
	"slices"
	"sort"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/spare"
)

// A keyList is ascending keys. If all are 8 bytes long they are kept as words, which the collector need not scan.
type keyList struct {
	words []uint64
	keys  []keyspace.Key
}

// set makes l a copy of keys.
func (l *keyList) set(keys []keyspace.Key) {
	if tailBytes(keys) > 0 {
		l.keys = append(withRoom(l.keys, len(keys), &spareKeys), keys...)
		return
	}
	l.words = withRoom(l.words, len(keys), &spareWords)[:len(keys)]
	for i := range keys {
		l.words[i], _ = keys[i].Word()
	}
}

// These have the lists of large records, which last for only a call or two before they are packed.
var (
	spareWords spare.Slices[uint64]
	spareKeys  spare.Slices[keyspace.Key]
)

func withRoom[T any](empty []T, n int, from *spare.Slices[T]) []T {
	if n <= mostKept {
		return slices.Grow(empty, n)
	}
	return from.Get(n)
}

// empty is for a list that nobody reads any more.
func (l *keyList) empty() {
	l.words, l.keys = recycled(l.words, &spareWords), recycled(l.keys, &spareKeys)
}

func recycled[T any](list []T, to *spare.Slices[T]) []T {
	if cap(list) > mostKept {
		clear(list[:cap(list)])
		to.Put(list)
	}
	return emptied(list)
}

func (l *keyList) len() int { return len(l.words) + len(l.keys) }

func (l *keyList) at(i int) keyspace.Key {
	if len(l.keys) > 0 {
		return l.keys[i]
	}
	return keyspace.Word(l.words[i])
}

// slice shares the memory of l.
func (l *keyList) slice(from, to int) keyList {
	if len(l.keys) > 0 {
		return keyList{keys: l.keys[from:to]}
	}
	return keyList{words: l.words[from:to]}
}

func (l *keyList) appendTo(keys []keyspace.Key) []keyspace.Key {
	for _, w := range l.words {
		keys = append(keys, keyspace.Word(w))
	}
	return append(keys, l.keys...)
}

// seek returns the first position, at or after from, whose key is not below k.
func (l *keyList) seek(from int, k keyspace.Key) int {
	if len(l.keys) > 0 {
		return seek(l.keys, from, k)
	}
	w, _ := k.Word()
	i := from
	if i < len(l.words) && l.words[i] < w {
		if i++; i < len(l.words) && l.words[i] < w {
			n, _ := slices.BinarySearch(l.words[i:], w)
			i += n
		}
	}
	if i < len(l.words) && l.words[i] == w && k.Len() > 8 {
		i++
	}
	return i
}

// firstIn returns the lowest key of l in r.
func (l *keyList) firstIn(r keyspace.Range) (k keyspace.Key, found bool) {
	if i := l.seek(0, r.Lo); i < l.len() {
		k = l.at(i)
		return k, !r.Hi.Less(k)
	}
	return k, false
}

// each yields the keys of l in r. It reports false if yield did.
func (l *keyList) each(r keyspace.Range, yield func(keyspace.Key) bool) bool {
	for i := l.seek(0, r.Lo); i < l.len() && !r.Hi.Less(l.at(i)); i++ {
		if !yield(l.at(i)) {
			return false
		}
	}
	return true
}

// common yields the positions of those of keys that l has too. Each list leaps to the other's next key.
func (l *keyList) common(keys []keyspace.Key) iter.Seq[int] {
	return func(yield func(int) bool) {
		first := 0
		if len(l.keys) > 16*len(keys) { // as when a short call meets a settlement's latest: even the first leaps cost more than this
			first = searchKeys(l.keys, keys)
		}
		for i, j, leaps := first, 0, 0; i < len(keys); {
			if j = l.seek(j, keys[i]); j == l.len() {
				return
			}
			if k := l.at(j); k != keys[i] {
				if i, leaps = seek(keys, i+1, k), leaps+1; leaps == scatteredAfter {
					i += l.passAbsent(keys[i:])
				}
			} else if i++; !yield(i - 1) {
				return
			}
		}
	}
}

// hasAny reports whether l has one of the ascending keys.
func (l *keyList) hasAny(keys []keyspace.Key) bool {
	for range l.common(keys) {
		return true
	}
	return false
}

// Lists that lie apart, or one in a gap of the other, need fewer leaps than this.
const scatteredAfter = 3

// passAbsent returns how many of the first keys l certainly lacks. Where two lists are scattered among each other, each leap
// is a mispredicted branch or several. So it leaves to those only the keys that are so many that they would pass several at once.
func (l *keyList) passAbsent(keys []keyspace.Key) int {
	const manyTimes = 4
	from, to := within(keys, keyspace.Range{Lo: l.at(0), Hi: l.at(l.len() - 1)})
	keys = keys[from:to]
	switch few := l.len() > manyTimes*len(keys); {
	case len(keys) > manyTimes*l.len():
		return from
	case few && len(l.keys) > 0:
		return from + searchKeys(l.keys, keys)
	case few:
		return from + searchWords(l.words, keys)
	case len(l.keys) > 0:
		return from + mergeKeys(l.keys, keys)
	}
	return from + mergeWords(l.words, keys)
}

// below is 1 if a is below b, and otherwise 0. It takes no branch.
func below(a, b uint64) int {
	_, borrow := bits.Sub64(a, b, 0)
	return int(borrow)
}

// searchWords, like the next three, passes keys until one may be in the list.
func searchWords(list []uint64, keys []keyspace.Key) int {
	for i := range keys {
		w, at := head(keys[i]), 0
		for n := len(list); n > 1; n -= n / 2 {
			at += n / 2 & (below(w, list[at+n/2]) - 1)
		}
		if list[at] == w {
			return i
		}
	}
	return len(keys)
}

func searchKeys(list, keys []keyspace.Key) int {
	for i := range keys {
		w, at := head(keys[i]), 0
		for n := len(list); n > 1; n -= n / 2 {
			at += n / 2 & (below(w, head(list[at+n/2])) - 1)
		}
		if head(list[at]) == w {
			return i
		}
	}
	return len(keys)
}

func mergeWords(list []uint64, keys []keyspace.Key) (i int) {
	for j := 0; i < len(keys) && j < len(list) && head(keys[i]) != list[j]; {
		step := below(head(keys[i]), list[j])
		i, j = i+step, j+1-step
	}
	return i
}

func mergeKeys(list, keys []keyspace.Key) (i int) {
	for j, order := 0, 1; order != 0 && i < len(keys) && j < len(list); {
		if a, b := head(keys[i]), head(list[j]); a != b {
			order = 1 - 2*below(a, b)
		} else {
			order = keys[i].Compare(list[j])
		}
		i, j = i+(1-order)/2, j+(1+order)/2
	}
	return i
}

// seek looks at the next two keys first, because lists that meet are often dense in each other.
func seek(keys []keyspace.Key, from int, k keyspace.Key) int {
	for range 2 {
		if from == len(keys) || !keys[from].Less(k) {
			return from
		}
		from++
	}
	return from + sort.Search(len(keys)-from, func(i int) bool { return !keys[from+i].Less(k) })
}

// within returns the positions of those of the ascending keys that lie in r.
func within(keys []keyspace.Key, r keyspace.Range) (from, to int) {
	from = seek(keys, 0, r.Lo)
	if to = seek(keys, from, r.Hi); to < len(keys) && keys[to] == r.Hi {
		to++
	}
	return from, to
}

func only(k keyspace.Key) keyspace.Range { return keyspace.Range{Lo: k, Hi: k} }

func boundsOf(keys []keyspace.Key) keyspace.Range {
	return keyspace.Range{Lo: keys[0], Hi: keys[len(keys)-1]}
}

func hull(a, b keyspace.Range) keyspace.Range {
	if b.Lo.Less(a.Lo) {
		a.Lo = b.Lo
	}
	if a.Hi.Less(b.Hi) {
		a.Hi = b.Hi
	}
	return a
}

func byLo(a, b keyspace.Range) int { return a.Lo.Compare(b.Lo) }

// head returns the first 8 bytes of k. Keys are in the order of their heads, where those differ.
func head(k keyspace.Key) uint64 {
	w, _ := k.Word()
	return w
}
