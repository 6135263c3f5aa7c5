package check

// A keyIndex is a hash table of the claims on single keys, chained through the claims themselves.
// The checker's time goes on cache misses: this costs one a key, and unlike a map it shrinks after a backlog.
type keyIndex struct {
	buckets []*claim
	count   int
}

func (x *keyIndex) bucket(cl *claim) **claim {
	return &x.buckets[cl.hash&uint64(len(x.buckets)-1)]
}

func (x *keyIndex) add(cl *claim) {
	if x.count++; 2*x.count > len(x.buckets) {
		x.resize(max(64, 2*len(x.buckets)))
	}
	x.link(cl)
}

func (x *keyIndex) link(cl *claim) {
	head := x.bucket(cl)
	if cl.prev, cl.next = nil, *head; cl.next != nil {
		cl.next.prev = cl
	}
	*head = cl
}

func (x *keyIndex) remove(cl *claim) {
	if cl.prev != nil {
		cl.prev.next = cl.next
	} else {
		*x.bucket(cl) = cl.next
	}
	if cl.next != nil {
		cl.next.prev = cl.prev
	}
	cl.prev, cl.next = nil, nil
	if x.count--; len(x.buckets) > max(1<<16, 16*x.count) {
		x.resize(len(x.buckets) / 2)
	}
}

func (x *keyIndex) resize(size int) {
	old := x.buckets
	x.buckets = make([]*claim, size)
	for _, cl := range old {
		for cl != nil {
			next := cl.next
			x.link(cl)
			cl = next
		}
	}
}
