package packed

import (
	"math/bits"
	"slices"
	"sort"

	"rowlock/internal/core/keyspace"
)

// fences has a lower bound for each child, and no earlier child has a key at or above that. The first child also has all below its own.
type fences struct {
	heads []uint64 // the first 8 bytes of each, which mostly decide
	keys  []keyspace.Key
}

// child takes no branch that depends on a head, since the processor would mispredict every other one.
func (f *fences) child(k keyspace.Key) (at int) {
	head, _ := k.Word()
	for n := len(f.heads); n > 1; n -= n / 2 {
		_, below := bits.Sub64(head, f.heads[at+n/2], 0)
		at += n / 2 & (int(below) - 1)
	}
	if at == 0 || f.heads[at] != head {
		return at
	}
	return sort.Search(at, func(i int) bool { return k.Less(f.keys[i+1]) })
}

// own returns how many of some ascending keys belong to the child of the first.
func (f *fences) own(child int, keys []keyspace.Key) int {
	if child+1 == len(f.keys) {
		return len(keys)
	}
	n := 1
	for n < len(keys) && headOf(keys[n]) <= f.heads[child+1] && keys[n].Less(f.keys[child+1]) {
		n++
	}
	return n
}

func (f *fences) replace(from, to int, keys []keyspace.Key) {
	heads := make([]uint64, len(keys))
	for i, k := range keys {
		heads[i] = headOf(k)
	}
	f.heads, f.keys = replaced(f.heads, from, to, heads), replaced(f.keys, from, to, keys)
}

func (f *fences) clone() fences { return fences{slices.Clone(f.heads), slices.Clone(f.keys)} }

// replaced is slices.Replace, but leaves only as much room to grow as the heap does anyway. To double a group's lists would take a byte a key.
func replaced[T any](list []T, from, to int, with []T) []T {
	if len(list)-(to-from)+len(with) > cap(list) {
		return slices.Concat(list[:from], with, list[to:])
	}
	return slices.Replace(list, from, to, with...)
}

func headOf(k keyspace.Key) uint64 {
	head, _ := k.Word()
	return head
}
