// Package spare lets slices be used again in place of being collected. It changes nothing but the time: a slice gets the capacity that the heap would give it.
//
// A settlement of scattered keys would otherwise leave 100 MB of garbage a second, and collections would be in every bystander's p99.
package spare

import (
	"slices"
	"sync"
	"unsafe"
)

// Smaller slices are not worth keeping, and larger ones are rare.
const leastBytes, mostBytes = 512, 80 << 10

// Slices keeps unused slices until the second collection from now. They are not charged. The zero value is ready, and safe for concurrent use.
type Slices[T any] struct {
	once  sync.Once
	least int
	caps  []int       // that the heap gives, ascending
	pools []sync.Pool // for each of those, of pointers to first elements
}

func (s *Slices[T]) learnCaps() {
	size := int(unsafe.Sizeof(*new(T)))
	s.least = leastBytes / size
	for n := s.least; n*size <= mostBytes; n = s.caps[len(s.caps)-1] + 1 {
		s.caps = append(s.caps, cap(slices.Grow([]T(nil), n)))
	}
	s.pools = make([]sync.Pool, len(s.caps))
}

// Get returns an empty slice with room for n elements, which need not be zero.
func (s *Slices[T]) Get(n int) []T {
	s.once.Do(s.learnCaps)
	if i, _ := slices.BinarySearch(s.caps, n); n >= s.least && i < len(s.caps) {
		if first, _ := s.pools[i].Get().(*T); first != nil {
			return unsafe.Slice(first, s.caps[i])[:0]
		}
	}
	return slices.Grow([]T(nil), n)
}

// Put takes all the capacity of a slice that nobody reads any more. Its caller has overwritten it.
func (s *Slices[T]) Put(unused []T) {
	s.once.Do(s.learnCaps)
	if i, found := slices.BinarySearch(s.caps, cap(unused)); found {
		s.pools[i].Put(unsafe.SliceData(unused))
	}
}
