package holder

// A numbered is a map for keys that are given out in order, and are mostly removed soon. The latest are in a ring, where
// neighbours share a cache line and nothing is hashed. One that is still there when its slot is needed again moves to a map.
type numbered[T any] struct {
	ring  []slot[T] // its length is a power of two
	older map[uint64]*T
	len   int
}

type slot[T any] struct {
	key   uint64
	value *T
}

const leastSlots, mostSlots = 8, 1 << 13

// recent returns nil unless key is in the ring.
func (n *numbered[T]) recent(key uint64) *T {
	if i := key & uint64(len(n.ring)-1); i < uint64(len(n.ring)) && n.ring[i].key == key {
		return n.ring[i].value
	}
	return nil
}

func (n *numbered[T]) get(key uint64) *T {
	if value := n.recent(key); value != nil {
		return value
	}
	return n.older[key]
}

func (n *numbered[T]) slotOf(key uint64) *slot[T] { return &n.ring[key&uint64(len(n.ring)-1)] }

// put needs key to be absent.
func (n *numbered[T]) put(key uint64, value *T) {
	if n.len++; 4*n.len > len(n.ring) && len(n.ring) < mostSlots {
		n.grow()
	}
	s := n.slotOf(key)
	if s.value != nil {
		n.older[s.key] = s.value
	}
	*s = slot[T]{key, value}
}

func (n *numbered[T]) grow() {
	before := n.ring
	if n.ring = make([]slot[T], max(2*len(before), leastSlots)); before == nil {
		n.older = map[uint64]*T{}
	}
	for _, s := range before {
		if s.value != nil {
			*n.slotOf(s.key) = s
		}
	}
}

func (n *numbered[T]) remove(key uint64) {
	switch {
	case n.recent(key) != nil:
		n.slotOf(key).value = nil
	case n.older[key] != nil:
		delete(n.older, key)
	default:
		return
	}
	n.len--
}

// all is in no order.
func (n *numbered[T]) all(yield func(*T) bool) {
	for _, s := range n.ring {
		if s.value != nil && !yield(s.value) {
			return
		}
	}
	for _, value := range n.older {
		if !yield(value) {
			return
		}
	}
}
