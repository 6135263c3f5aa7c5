package held

import "rowlock/internal/core/keyspace"

// A node is the root of an interval tree of records, by their bounds. It is a treap, and the nil tree is empty.
type node struct {
	record      *record
	left, right *node
	reach       *keyspace.Key // the highest upper bound in the subtree
	sole        *Holding      // unless nil, it has all of the subtree. Its calls then need not pass its thousands of ranges.
}

func (r *record) before(o *record) bool {
	if r.span.Lo != o.span.Lo {
		return r.span.Lo.Less(o.span.Lo)
	}
	return r.id < o.id
}

// refresh recomputes what n knows about its subtree.
func (n *node) refresh() *node {
	n.reach, n.sole = &n.record.span.Hi, n.record.holding
	n.include(n.left)
	n.include(n.right)
	return n
}

func (n *node) include(below *node) {
	if below == nil {
		return
	}
	if below.sole != n.sole {
		n.sole = nil
	}
	if n.reach.Less(*below.reach) {
		n.reach = below.reach
	}
}

// insert returns the tree with r in it, in the node add.
func (n *node) insert(add *node, r *record) *node {
	*add = node{record: r, reach: &r.span.Hi, sole: r.holding}
	link := &n
	for at := n; at != nil && at.record.serial >= r.serial; at = *link {
		at.include(add)
		if link = &at.right; r.before(at.record) {
			link = &at.left
		}
	}
	add.left, add.right = (*link).split(r)
	*link = add.refresh()
	return n
}

func (n *node) split(r *record) (before, after *node) {
	switch {
	case n == nil:
		return nil, nil
	case n.record.before(r):
		n.right, after = n.right.split(r)
		return n.refresh(), after
	}
	before, n.left = n.left.split(r)
	return before, n.refresh()
}

func (n *node) remove(r *record) *node {
	switch {
	case n.record == r:
		return n.left.join(n.right)
	case r.before(n.record):
		n.left = n.left.remove(r)
	default:
		n.right = n.right.remove(r)
	}
	return n.refresh()
}

func (n *node) join(after *node) *node {
	switch {
	case n == nil:
		return after
	case after == nil:
		return n
	case n.record.serial > after.record.serial:
		n.right = n.right.join(after)
		return n.refresh()
	}
	after.left = n.join(after.left)
	return after.refresh()
}

// bounds returns the range around a tree that is not empty, dead records included.
func (n *node) bounds() keyspace.Range {
	reach := *n.reach
	for n.left != nil {
		n = n.left
	}
	return keyspace.Range{Lo: n.record.span.Lo, Hi: reach}
}

// meet visits, lowest first, the records that are held by others than except, and whose bounds have a key of the claim.
// Keys are narrowed on the way down, so the records that lie between two of them cost nothing. It reports false if visit did.
func (n *node) meet(keys []keyspace.Key, span *keyspace.Range, except *Holding, visit func(*record) bool) bool {
	for ; n != nil && (except == nil || n.sole != except); n = n.right {
		lo := &span.Lo
		if keys != nil {
			lo = &keys[0]
		}
		if n.reach.Less(*lo) {
			break
		}
		if n.left != nil && !n.left.meet(keys, span, except, visit) {
			return false
		}
		r := n.record
		if span.Hi.Less(r.span.Lo) {
			break
		}
		if keys != nil {
			keys = keys[seek(keys, 0, r.span.Lo):]
			lo = &keys[0]
		}
		if !r.span.Hi.Less(*lo) && r.holding != except && r.held() && !visit(r) {
			return false
		}
	}
	return true
}

// trees has one for each mode, so that a search never passes records that it cannot conflict with.
type trees [keyspace.NumModes]*node

// meet is node.meet in some modes.
func (t *trees) meet(c *Claim, modes modeSet, except *Holding, visit func(*record) bool) bool {
	for i, root := range t {
		if root == nil || !modes.has(i) {
			continue
		}
		var keys []keyspace.Key
		span := c.Range
		if c.Form == Keys {
			if keys = c.Keys; len(keys) == 0 {
				break
			}
			span = boundsOf(keys)
		}
		if !root.meet(keys, &span, except, visit) {
			return false
		}
	}
	return true
}

// overlap reports whether the bounds of at least n records have a key of c.
func (t *trees) overlap(c *Claim, modes modeSet, n int) bool {
	return !t.meet(c, modes, nil, func(*record) bool { n--; return n > 0 })
}
