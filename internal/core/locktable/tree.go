package locktable

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// An entry is one key or one span of what a wait needs. It is a node of a treap that is ordered by key and then by age.
// Each node sums up its subtree, so that a search visits no entry of another class, none that is too young,
// and not the thousands that its own transaction may have at one key.
type entry struct {
	left, right *entry
	classes     class         // all in the subtree
	oldest      clock.Time    // likewise
	sole        *Branch       // the one that has all of the subtree, or nil
	reach       *keyspace.Key // the highest end of a span in the subtree
	key         keyspace.Key  // a span's lowest
	class       class         // 0 while it is not in the index
	began       clock.Time

	parent   *entry
	wait     *Wait
	claim    *held.Claim // a span's Range is its bounds, in any form
	priority uint32
	kind     entryKind
	isTop    bool // see tree.tops
}

type entryKind uint8

const (
	point        entryKind = iota
	wantedSpan             // a range, or a run of many keys
	reservedSpan           // as much of the entry before it as is reserved
)

type tree struct {
	root *entry
	// The points whose keys begin with the same word are neighbours, so one of them is above all the others. A search for a key
	// begins at that one, and most end at once, since nobody wants their key. From the root each would miss the cache a dozen times.
	tops tops
}

func (e *entry) word() uint64 { return e.key.Head() }

func (t *tree) has(c class) bool { return t.root != nil && t.root.classes&c != 0 }

// put gives e a class. With none it leaves the tree.
func (t *tree) put(e *entry, c class) {
	was := e.class
	switch e.class = c; {
	case c == was:
	case was == 0:
		t.insert(e)
	case c == 0:
		t.remove(e)
	default:
		e.sumUpwards()
	}
}

func (e *entry) before(o *entry) bool {
	if order := e.key.Compare(o.key); order != 0 {
		return order < 0
	}
	return e.began < o.began || e.began == o.began && e.wait.serial < o.wait.serial
}

func (t *tree) insert(e *entry) {
	at := &t.root
	e.parent, e.left, e.right = nil, nil, nil
	if top := t.tops.find(e.word()); top != nil {
		at = &top
	} else if e.kind == point {
		t.addTop(e)
	}
	for *at != nil {
		e.parent = *at
		if at = &e.parent.right; e.before(e.parent) {
			at = &e.parent.left
		}
	}
	*at = e
	for e.parent != nil && e.parent.priority < e.priority {
		t.lift(e)
	}
	e.sum()
	e.parent.sumUpwards()
}

func (t *tree) addTop(e *entry) {
	t.tops.add(e.word(), e)
	e.isTop = true
}

// removeTop is for an entry that leaves with at most one child.
func (t *tree) removeTop(e, child *entry) {
	word := e.word()
	for child != nil && child.word() != word {
		if child.word() < word {
			child = child.right
		} else {
			child = child.left
		}
	}
	if e.isTop = false; child != nil {
		t.addTop(child)
	} else {
		t.tops.remove(word)
	}
}

func (t *tree) remove(e *entry) {
	lifted := 0
	for ; e.left != nil && e.right != nil; lifted++ {
		if e.left.priority > e.right.priority {
			t.lift(e.left)
		} else {
			t.lift(e.right)
		}
	}
	child := e.left
	if child == nil {
		child = e.right
	}
	if t.replace(e, child); e.isTop {
		t.removeTop(e, child)
	}
	above := e.parent
	for ; lifted > 0; lifted-- {
		above.sum()
		above = above.parent
	}
	above.sumUpwards()
}

// replace hangs by where e hangs.
func (t *tree) replace(e, by *entry) {
	switch {
	case e.parent == nil:
		t.root = by
	case e.parent.left == e:
		e.parent.left = by
	default:
		e.parent.right = by
	}
	if by != nil {
		by.parent = e.parent
	}
}

// lift rotates e above its parent. The sums of e are left to the caller.
func (t *tree) lift(e *entry) {
	p := e.parent
	t.replace(p, e)
	inner, slot := &e.left, &p.right
	if p.left == e {
		inner, slot = &e.right, &p.left
	}
	if *slot = *inner; *slot != nil {
		(*slot).parent = p
	}
	*inner, p.parent = p, e
	if p.isTop && p.word() == e.word() {
		p.isTop = false
		t.addTop(e)
	}
	p.sum()
}

func (e *entry) sum() (changed bool) {
	classes, oldest, reach := e.class, e.began, (*keyspace.Key)(nil)
	sole := e.wait.Branch
	if e.kind != point {
		reach = &e.claim.Range.Hi
	}
	for _, child := range [...]*entry{e.left, e.right} {
		if child == nil {
			continue
		}
		classes, oldest = classes|child.classes, min(oldest, child.oldest)
		if child.sole != sole {
			sole = nil
		}
		if reach != nil && reach.Less(*child.reach) {
			reach = child.reach
		}
	}
	changed = classes != e.classes || oldest != e.oldest || reach != e.reach || sole != e.sole
	e.classes, e.oldest, e.reach, e.sole = classes, oldest, reach, sole
	return changed
}

func (e *entry) sumUpwards() {
	for e != nil && e.sum() {
		e = e.parent
	}
}
