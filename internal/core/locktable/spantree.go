package locktable

import "rowlock/internal/core/keyspace"

// A spanNode is the root of an interval tree of claims: a treap ordered by lower bound, then youngest first.
// The nil tree is empty.
type spanNode struct {
	claim       *claim
	left, right *spanNode
	priority    uint64
	reach       keyspace.Key // the highest upper bound in the subtree
	oldest      uint64       // the lowest age in the subtree
	sole        *holding     // unless nil, all claims in the subtree are its own, or dropped
}

func spanLess(a, b *claim) bool {
	return (&place{a.span.Lo, a.age, a.id}).less(&place{b.span.Lo, b.age, b.id})
}

// refresh recomputes what n knows about its subtree.
func (n *spanNode) refresh() *spanNode {
	n.reach, n.oldest, n.sole = n.claim.span.Hi, n.claim.age, n.claim.holding
	for _, kid := range [...]*spanNode{n.left, n.right} {
		if kid == nil {
			continue
		}
		n.oldest = min(n.oldest, kid.oldest)
		if kid.sole != n.sole {
			n.sole = nil
		}
		if n.reach.Less(kid.reach) {
			n.reach = kid.reach
		}
	}
	return n
}

func (n *spanNode) insert(c *claim, priority uint64) *spanNode {
	switch {
	case n == nil || priority > n.priority:
		top := &spanNode{claim: c, priority: priority}
		top.left, top.right = n.split(c)
		return top.refresh()
	case spanLess(c, n.claim):
		n.left = n.left.insert(c, priority)
	default:
		n.right = n.right.insert(c, priority)
	}
	return n.refresh()
}

func (n *spanNode) split(c *claim) (before, after *spanNode) {
	switch {
	case n == nil:
		return nil, nil
	case spanLess(n.claim, c):
		n.right, after = n.right.split(c)
		return n.refresh(), after
	}
	before, n.left = n.left.split(c)
	return before, n.refresh()
}

func (n *spanNode) remove(c *claim) *spanNode {
	switch {
	case n == nil:
		panic(brokenIndex + "a claim to be removed is not among the spans")
	case n.claim == c:
		return n.left.join(n.right)
	case spanLess(c, n.claim):
		n.left = n.left.remove(c)
	default:
		n.right = n.right.remove(c)
	}
	return n.refresh()
}

func (n *spanNode) join(after *spanNode) *spanNode {
	switch {
	case n == nil:
		return after
	case after == nil:
		return n
	case n.priority > after.priority:
		n.right = n.right.join(after)
		return n.refresh()
	}
	after.left = n.join(after.left)
	return after.refresh()
}

// meet visits the claims that meet p and pass f, and reports false if it was told to stop.
// Keys are narrowed on the way down, so the claims that lie between two of them cost nothing.
func (n *spanNode) meet(p piece, f filter, visit visitor) bool {
	for ; n != nil && n.mayPass(f) && !n.reach.Less(p.span.Lo); n = n.right {
		if n.left != nil && !n.left.meet(p, f, visit) {
			return false
		}
		c := n.claim
		if p.span.Hi.Less(c.span.Lo) {
			break
		}
		if p.kind == exactKeys {
			p = keysPiece(p.keys[below(p.keys, c.span.Lo):], p.mode)
		}
		if f.passes(c) && !c.meet(&p, visit) {
			return false
		}
	}
	return true
}

// mayPass reports whether f can pass some claim in the subtree. A transaction may have thousands there, and each of its calls searches.
func (n *spanNode) mayPass(f filter) bool {
	return n.oldest < f.before && (f.own || n.sole == nil || n.sole != f.holding)
}

// count returns how many claims' bounds overlap r, but no more than most.
func (n *spanNode) count(r keyspace.Range, most int) (found int) {
	for ; n != nil && found < most && !n.reach.Less(r.Lo); n = n.right {
		found += n.left.count(r, most-found)
		if r.Hi.Less(n.claim.span.Lo) {
			break
		}
		if n.claim.span.Overlaps(r) {
			found++
		}
	}
	return min(found, most)
}
