package edges

import (
	"cmp"
	"slices"

	"rowlock/internal/core/keyspace"
)

// An index has the claims of one table. Every key that is granted there is looked up, and few are claimed. The counts spare the rest the tree.
type index struct {
	root   *claim
	points map[uint64]int // how many claims are of a single key, by its first word
	wider  int            // and how many are not
	covers []*claim
}

func (x *index) insert(c *claim) {
	x.root = x.root.insert(c)
	if x.count(c, +1); c.isCover {
		x.covers = append(x.covers, c)
	}
}

func (x *index) remove(c *claim) {
	x.root = x.root.remove(c)
	if x.count(c, -1); c.isCover {
		x.covers = slices.DeleteFunc(x.covers, func(o *claim) bool { return o == c })
	}
}

func (x *index) count(c *claim, n int) {
	if word := c.span.Lo.Head(); c.span.Lo != c.span.Hi {
		x.wider += n
	} else if x.points[word] += n; x.points[word] == 0 {
		delete(x.points, word)
	}
}

func (x *index) mayHave(k keyspace.Key) bool {
	return x.wider > 0 || x.points[k.Head()] > 0
}

// A node is a claim's place in its table's interval tree, which is a treap. The nil claim is the empty tree.
type node struct {
	left, right *claim
	reach       *keyspace.Key // the greatest end of a span in the subtree
}

// compare orders claims by their spans. Runs are never shared, so their numbers tell them apart.
func (c *claim) compare(o *claim) int {
	if order := c.comparePiece(&o.piece); order != 0 || c.run == nil {
		return order
	}
	return cmp.Compare(c.number, o.number)
}

func (c *claim) comparePiece(p *piece) int {
	if order := c.span.Lo.Compare(p.span.Lo); order != 0 {
		return order
	}
	return cmp.Or(c.span.Hi.Compare(p.span.Hi), cmp.Compare(c.mode.Index(), p.mode.Index()), cmp.Compare(c.shape(), p.shape()))
}

func (p *piece) shape() int {
	if p.isCover {
		return -1
	}
	return len(p.run)
}

// above uses the number and not the key, which a client could choose so as to unbalance the tree.
func (c *claim) above(o *claim) bool { return keyspace.Mix(c.number) > keyspace.Mix(o.number) }

// find returns the claim that can be shared for p, or nil.
func (c *claim) find(p *piece) *claim {
	for c != nil && p.run == nil {
		switch order := c.comparePiece(p); {
		case order > 0:
			c = c.left
		case order < 0:
			c = c.right
		default:
			return c
		}
	}
	return nil
}

// insert returns the new root, as remove and join do.
func (c *claim) insert(x *claim) *claim {
	switch {
	case c == nil:
		return x.mend()
	case x.above(c):
		x.left, x.right = c.split(x)
		return x.mend()
	case c.compare(x) > 0:
		c.left = c.left.insert(x)
	default:
		c.right = c.right.insert(x)
	}
	c.extend(x)
	return c
}

func (c *claim) split(at *claim) (before, after *claim) {
	if c == nil {
		return nil, nil
	}
	if c.compare(at) > 0 {
		before, c.left = c.left.split(at)
		return before, c.mend()
	}
	c.right, after = c.right.split(at)
	return c.mend(), after
}

func (c *claim) remove(x *claim) *claim {
	switch {
	case c == x:
		return c.left.join(c.right)
	case c.compare(x) > 0:
		c.left = c.left.remove(x)
	default:
		c.right = c.right.remove(x)
	}
	if c.reach == &x.span.Hi {
		c.mend()
	}
	return c
}

func (c *claim) join(after *claim) *claim {
	switch {
	case c == nil:
		return after
	case after == nil:
		return c
	case c.above(after):
		c.right = c.right.join(after)
		return c.mend()
	}
	after.left = c.join(after.left)
	return after.mend()
}

func (c *claim) mend() *claim {
	c.reach = &c.span.Hi
	c.extend(c.left)
	c.extend(c.right)
	return c
}

func (c *claim) extend(by *claim) {
	if by != nil && c.reach.Less(*by.reach) {
		c.reach = by.reach
	}
}

// overlapping appends, in order, the claims whose spans overlap s and that come after the given one, if that is not nil.
// It stops when found has the most.
func (c *claim) overlapping(found []*claim, s *keyspace.Range, after *claim, most int) []*claim {
	for ; c != nil && len(found) < most && !c.reach.Less(s.Lo); c = c.right {
		if after != nil && c.compare(after) <= 0 {
			continue
		}
		if found = c.left.overlapping(found, s, after, most); len(found) == most || s.Hi.Less(c.span.Lo) {
			break
		}
		if !c.span.Hi.Less(s.Lo) {
			found = append(found, c)
		}
	}
	return found
}
