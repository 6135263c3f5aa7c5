package locktable

import (
	"math/bits"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"rowlock/internal/core/keyspace"
)

// A keyTree is a B+ tree of the single keys of claims, ordered by key and then youngest claim first.
//
// It is written here because its entries are not self-contained: they name a claim by number and
// hold only a key's first word, so that a leaf has no pointers and costs the collector nothing.
type keyTree struct {
	root   *keyNode
	claims []*claim // by id
	bytes  int64
}

type entry struct {
	head   uint64 // the key's first 8 bytes
	id, at uint32 // the claim, and which of its keys this is
}

// A place is a position in the tree's order.
type place struct {
	key keyspace.Key
	age uint64
	id  uint32
}

func head(k keyspace.Key) uint64 {
	w, _ := k.Word()
	return w
}

func (p *place) less(o *place) bool {
	switch {
	case p.key != o.key:
		return p.key.Less(o.key)
	case p.age != o.age:
		return p.age > o.age
	}
	return p.id < o.id
}

// A keyNode is a leaf, or has kids. Everything in kids[i] is less than pivots[i], and nothing in kids[i+1] is.
type keyNode struct {
	entries []entry
	next    *keyNode // the following leaf
	kids    []*keyNode
	pivots  []place
}

// fanout keeps a tree of millions of keys four levels deep, and an insertion within a kilobyte or two.
const fanout = 64

// A node and its arrays are one object, which saves a cache miss on each level.
type (
	leafNode struct {
		keyNode
		entries [fanout]entry
	}
	innerNode struct {
		keyNode
		kids   [fanout]*keyNode
		pivots [fanout]place
	}
)

const (
	leafBytes  = int64(unsafe.Sizeof(leafNode{})) + 48
	innerBytes = int64(unsafe.Sizeof(innerNode{})) + 48
)

var (
	leaves = sync.Pool{New: func() any {
		n := new(leafNode)
		n.keyNode.entries = n.entries[:0]
		return &n.keyNode
	}}
	inners = sync.Pool{New: func() any {
		n := new(innerNode)
		n.keyNode.kids, n.keyNode.pivots = n.kids[:0], n.pivots[:0]
		return &n.keyNode
	}}
)

func (n *keyNode) size() int { return len(n.entries) + len(n.kids) }

func (t *keyTree) newNode(leaf bool) *keyNode {
	if leaf {
		t.bytes += leafBytes
		return leaves.Get().(*keyNode)
	}
	t.bytes += innerBytes
	return inners.Get().(*keyNode)
}

func (t *keyTree) freeNode(n *keyNode) {
	if n.kids == nil {
		t.bytes -= leafBytes
		n.entries, n.next = n.entries[:0], nil
		leaves.Put(n)
		return
	}
	t.bytes -= innerBytes
	n.kids, n.pivots = slices.Delete(n.kids, 0, len(n.kids)), slices.Delete(n.pivots, 0, len(n.pivots))
	inners.Put(n)
}

func (t *keyTree) placeOf(e entry) place {
	c := t.claims[e.id]
	return place{c.key(int(e.at)), c.age, e.id}
}

// isBelow is 1 if a < b, else 0, without a branch.
func isBelow(a, b uint64) int {
	_, borrow := bits.Sub64(a, b, 0)
	return int(borrow)
}

// kidFor returns which kid p belongs in.
//
// It counts every eighth pivot below p, and then those in between. A binary search
// makes fewer comparisons, but waits for each one's cache miss and mispredicts half of them.
func (n *keyNode) kidFor(p *place) int {
	w, pivots, i := head(p.key), n.pivots, 0
	for j := 7; j < len(pivots); j += 8 {
		i += 8 * isBelow(head(pivots[j].key), w)
	}
	for j, end := i, min(i+7, len(pivots)); j < end; j++ {
		i += isBelow(head(pivots[j].key), w)
	}
	if i == len(pivots) || head(pivots[i].key) != w {
		return i
	}
	return i + sort.Search(len(pivots)-i, func(j int) bool { return p.less(&pivots[i+j]) })
}

// search returns how many entries of a leaf are less than p.
func (t *keyTree) search(entries []entry, p *place) int {
	w := head(p.key)
	i := headsBelow(entries, w)
	if i == len(entries) || entries[i].head != w {
		return i
	}
	reached := func(j int) bool {
		if entries[i+j].head != w {
			return true
		}
		at := t.placeOf(entries[i+j])
		return !at.less(p)
	}
	if reached(0) {
		return i
	}
	return i + sort.Search(len(entries)-i, reached)
}

func headsBelow(entries []entry, w uint64) (i int) {
	for j := 7; j < len(entries); j += 8 {
		i += 8 * isBelow(entries[j].head, w)
	}
	for _, e := range entries[i:min(i+7, len(entries))] {
		i += isBelow(e.head, w)
	}
	return i
}

// insert adds key number at of c.
func (t *keyTree) insert(c *claim, at int) {
	if t.root == nil {
		t.root = t.newNode(true)
	}
	if t.root.size() == fanout {
		top := t.newNode(false)
		top.kids = append(top.kids, t.root)
		t.root = top
	}
	p := place{c.key(at), c.age, c.id}
	n := t.root
	for n.kids != nil {
		i := n.kidFor(&p)
		if n.kids[i].size() == fanout {
			t.split(n, i)
			i = n.kidFor(&p)
		}
		n = n.kids[i]
	}
	i := t.search(n.entries, &p)
	if i < len(n.entries) && n.entries[i].id == c.id && c.key(int(n.entries[i].at)) == p.key {
		panic(brokenIndex + "a claim has one key twice")
	}
	n.entries = n.entries[:len(n.entries)+1]
	copy(n.entries[i+1:], n.entries[i:])
	n.entries[i] = entry{head(p.key), c.id, uint32(at)}
}

// split halves the full kid i of n.
func (t *keyTree) split(n *keyNode, i int) {
	const half = fanout / 2
	left := n.kids[i]
	right := t.newNode(left.kids == nil)
	var pivot place
	if left.kids == nil {
		right.entries, left.entries = append(right.entries, left.entries[half:]...), left.entries[:half]
		right.next, left.next = left.next, right
		pivot = t.placeOf(right.entries[0])
	} else {
		pivot = left.pivots[half-1]
		right.kids, right.pivots = append(right.kids, left.kids[half:]...), append(right.pivots, left.pivots[half:]...)
		left.kids, left.pivots = slices.Delete(left.kids, half, fanout), slices.Delete(left.pivots, half-1, fanout-1)
	}
	n.kids, n.pivots = slices.Insert(n.kids, i+1, right), slices.Insert(n.pivots, i, pivot)
}

// remove takes out key number at of c.
func (t *keyTree) remove(c *claim, at int) {
	if t.root == nil {
		panic(brokenIndex + "a key to be removed is not in the tree")
	}
	k := c.key(at)
	t.removeFrom(t.root, &place{k, c.age, c.id}, entry{head(k), c.id, uint32(at)})
	for len(t.root.kids) == 1 {
		top := t.root
		t.root = top.kids[0]
		t.freeNode(top)
	}
	if t.root.size() == 0 {
		t.freeNode(t.root)
		t.root = nil
	}
}

func (t *keyTree) removeFrom(n *keyNode, p *place, e entry) {
	if n.kids == nil {
		i := t.search(n.entries, p)
		if i == len(n.entries) || n.entries[i] != e {
			panic(brokenIndex + "a key to be removed is not in the tree")
		}
		n.entries = append(n.entries[:i], n.entries[i+1:]...)
		return
	}
	i := n.kidFor(p)
	t.removeFrom(n.kids[i], p, e)
	if n.kids[i].size() < fanout/4 {
		t.rebalance(n, max(i-1, 0))
	}
}

// rebalance joins kids i and i+1 of n, or, if they are too large for that, moves one entry or kid to the smaller.
func (t *keyTree) rebalance(n *keyNode, i int) {
	left, right, pivot := n.kids[i], n.kids[i+1], &n.pivots[i]
	switch last := left.size() - 1; {
	case left.size()+right.size() < fanout:
		if left.kids != nil {
			left.kids, left.pivots = append(left.kids, right.kids...), append(append(left.pivots, *pivot), right.pivots...)
		}
		left.entries, left.next = append(left.entries, right.entries...), right.next
		n.kids, n.pivots = slices.Delete(n.kids, i+1, i+2), slices.Delete(n.pivots, i, i+1)
		t.freeNode(right)
	case left.kids == nil && left.size() < right.size():
		left.entries, right.entries = append(left.entries, right.entries[0]), slices.Delete(right.entries, 0, 1)
		*pivot = t.placeOf(right.entries[0])
	case left.kids == nil:
		left.entries, right.entries = left.entries[:last], slices.Insert(right.entries, 0, left.entries[last])
		*pivot = t.placeOf(right.entries[0])
	case left.size() < right.size():
		left.kids, left.pivots = append(left.kids, right.kids[0]), append(left.pivots, *pivot)
		*pivot = right.pivots[0]
		right.kids, right.pivots = slices.Delete(right.kids, 0, 1), slices.Delete(right.pivots, 0, 1)
	default:
		right.kids, right.pivots = slices.Insert(right.kids, 0, left.kids[last]), slices.Insert(right.pivots, 0, *pivot)
		*pivot = left.pivots[last-1]
		left.kids, left.pivots = slices.Delete(left.kids, last, last+1), slices.Delete(left.pivots, last-1, last)
	}
}

// A cursor points at an entry, or has no leaf.
type cursor struct {
	leaf *keyNode
	at   int
}

func (c cursor) entry() entry { return c.leaf.entries[c.at] }

func (c cursor) next() cursor {
	if c.at+1 < len(c.leaf.entries) {
		return cursor{c.leaf, c.at + 1}
	}
	return cursor{leaf: c.leaf.next}
}

// seek returns the first entry of k that is no younger than age, or else of a later key.
func (t *keyTree) seek(k keyspace.Key, age uint64) cursor {
	p, n := place{key: k, age: age}, t.root
	for n.kids != nil {
		n = n.kids[n.kidFor(&p)]
	}
	return cursor{n, t.search(n.entries, &p) - 1}.next()
}

// previous returns the last entry that is less than p, if there is one.
func (t *keyTree) previous(p *place) (e entry, found bool) {
	n, left := t.root, (*keyNode)(nil)
	for n.kids != nil {
		i := n.kidFor(p)
		if i > 0 {
			left = n.kids[i-1]
		}
		n = n.kids[i]
	}
	if i := t.search(n.entries, p); i > 0 {
		return n.entries[i-1], true
	} else if left == nil {
		return e, false
	}
	for left.kids != nil {
		left = left.kids[len(left.kids)-1]
	}
	return left.entries[len(left.entries)-1], true
}

// oldest returns the oldest claim on k that passes f. It gives up behind many that do not, such as dropped ones.
func (t *keyTree) oldest(k keyspace.Key, f filter) *claim {
	p := place{key: k, age: f.from} // no call has that age
	for steps := 0; t.root != nil && steps < 16; steps++ {
		e, found := t.previous(&p)
		if !found {
			break
		}
		p = t.placeOf(e)
		if p.key != k || p.age >= f.before {
			break
		}
		if c := t.claims[e.id]; f.passes(c) {
			return c
		}
	}
	return nil
}

// meet visits the entries that lie in p and pass f, and reports false if it was told to stop.
func (t *keyTree) meet(p *piece, f filter, visit visitor) bool {
	if t.root == nil {
		return true
	}
	if p.kind != exactKeys {
		return t.meetRange(p.span, f, visit)
	}
	for keys := p.keys; len(keys) > 0; {
		k := keys[0]
		keys = keys[1:]
		at := t.seek(k, f.before-1)
		for ; at.leaf != nil && at.entry().head == head(k); at = at.next() {
			c := t.claims[at.entry().id]
			if c.key(int(at.entry().at)) != k || c.age < f.from {
				break
			}
			if !f.passes(c) {
				continue
			}
			if step := visit(c, only(k)); step == stop {
				return false
			} else if step == nextKey {
				break
			}
		}
		if at.leaf == nil {
			break
		}
		// Leap over the keys that the tree has nothing for: usually all of a settlement's.
		if w := at.entry().head; len(keys) > 0 && head(keys[0]) < w {
			keys = keys[sort.Search(len(keys), func(i int) bool { return head(keys[i]) >= w }):]
		}
	}
	return true
}

func (t *keyTree) meetRange(r keyspace.Range, f filter, visit visitor) bool {
	for at := t.seek(r.Lo, f.before-1); at.leaf != nil && at.entry().head <= head(r.Hi); at = at.next() {
		e := at.entry()
		c := t.claims[e.id]
		if e.head == head(r.Hi) && r.Hi.Less(c.key(int(e.at))) {
			break
		}
		if f.passes(c) && visit(c, only(c.key(int(e.at)))) == stop {
			return false
		}
	}
	return true
}
