package keyspace

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strings"
)

const (
	// A short transaction's few keys sort fastest by insertion, with the comparison inlined.
	fewKeys = 48
	buckets = 256
	// A pass is poor if it leaves most keys together. With some keys, every pass is.
	mostPoorPasses = 2
)

// Sort puts keys in ascending order, in place. Many are first distributed by their leading bits, since a comparison sort
// mispredicts a branch for every second comparison.
func Sort(keys []Key) { sortWithin(keys, mostPoorPasses) }

func sortWithin(keys []Key, poorPasses int) {
	if len(keys) <= fewKeys {
		insertionSort(keys)
	} else {
		sortMany(keys, poorPasses)
	}
}

// sortMany has a frame of several KiB, for which a short transaction's goroutine must not have to grow its stack.
func sortMany(keys []Key, poorPasses int) {
	switch {
	case slices.IsSortedFunc(keys, Key.Compare):
	case poorPasses == 0:
		slices.SortFunc(keys, Key.Compare)
	default:
		from := 0
		for _, to := range radixOf(keys).distribute(keys) {
			if n := to - from; n > len(keys)/4*3 {
				sortWithin(keys[from:to], poorPasses-1)
			} else if n > 1 {
				sortWithin(keys[from:to], poorPasses)
			}
			from = to
		}
	}
}

func insertionSort(keys []Key) {
	for i, k := range keys {
		for ; i > 0 && k.Less(keys[i-1]); i-- {
			keys[i] = keys[i-1]
		}
		keys[i] = k
	}
}

// A radix gives each of some keys a bucket. A greater key never gets a lesser one.
type radix struct {
	offset int // where their tails begin to differ, or inHead
	least  uint64
	shift  int
}

const inHead = -1

func radixOf(keys []Key) radix {
	r, greatest := radix{offset: commonTail(keys), least: math.MaxUint64}, uint64(0)
	for i := range keys {
		w := r.word(&keys[i])
		r.least, greatest = min(r.least, w), max(greatest, w)
	}
	r.shift = max(bits.Len64(greatest-r.least)-bits.Len(buckets-1), 0)
	return r
}

// commonTail returns how many bytes the tails of keys begin with alike, or inHead if their heads differ.
func commonTail(keys []Key) int {
	common := keys[0].tail()
	for _, k := range keys {
		if k.head != keys[0].head {
			return inHead
		}
		if tail := k.tail(); !strings.HasPrefix(tail, common) {
			n := 0
			for n < len(tail) && tail[n] == common[n] {
				n++
			}
			common = common[:n]
		}
	}
	return len(common)
}

func (r radix) word(k *Key) uint64 {
	if r.offset == inHead {
		return k.head
	}
	return k.wordInTail(r.offset)
}

// wordInTail pads with zeros. Inlined, it would keep radix.word from being so.
//
//go:noinline
func (k *Key) wordInTail(offset int) uint64 {
	var word [8]byte
	copy(word[:], k.tail()[offset:])
	return binary.BigEndian.Uint64(word[:])
}

func (r radix) bucket(word uint64) uint8 { return uint8((word - r.least) >> (r.shift & 63)) }

// distribute puts keys in the order of their buckets, and returns where each ends.
func (r radix) distribute(keys []Key) (ends [buckets]int) {
	for i := range keys {
		ends[r.bucket(r.word(&keys[i]))]++
	}
	var next [buckets]int
	for b := 1; b < buckets; b++ {
		next[b], ends[b] = ends[b-1], ends[b-1]+ends[b]
	}
	// Each swap puts one key in its place. To follow the key that it displaces would make each wait for the one before.
	for left := len(keys); left > 0; {
		for b := range buckets {
			for i := next[b]; i < ends[b]; i++ {
				to := &next[r.bucket(r.word(&keys[i]))]
				keys[i], keys[*to] = keys[*to], keys[i]
				*to, left = *to+1, left-1
			}
		}
	}
	return ends
}
