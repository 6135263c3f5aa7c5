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
	head := k.Head()
	for n := len(f.heads); n > 1; n -= n / 2 {
		_, below := bits.Sub64(head, f.heads[at+n/2], 0)
		at += n / 2 & (int(below) - 1)
	}
	if at == 0 || f.heads[at] != head {
		return at
	}
	return sort.Search(at, func(i int) bool { return k.Less(f.keys[i+1]) })
}

func (f *fences) replace(from, to int, keys []keyspace.Key) {
	heads := make([]uint64, len(keys))
	for i, k := range keys {
		heads[i] = k.Head()
	}
	f.heads, f.keys = slices.Replace(f.heads, from, to, heads...), slices.Replace(f.keys, from, to, keys...)
}
