package edges

import (
	"cmp"
	"slices"

	"rowlock/internal/core/intervals"
	"rowlock/internal/core/keyspace"
)

// An index has the claims of one table. Every key that is granted there is looked up, and few are claimed. The counts spare the rest the tree.
type index struct {
	root   *node
	points map[uint64]int // how many claims are of a single key, by its first word
	wider  int            // and how many are not
	covers []*claim
}

func (x *index) insert(c *claim) {
	x.root = x.root.Insert(&c.node, c)
	if x.count(c, +1); c.isCover {
		x.covers = append(x.covers, c)
	}
}

func (x *index) remove(c *claim) {
	x.root = x.root.Remove(c)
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

// A node is a claim's place in its table's tree. Claims are shared, so they have no owner.
type node = intervals.Node[*claim, struct{}]

func (c *claim) Span() *keyspace.Range  { return &c.span }
func (c *claim) Before(o *claim) bool   { return c.compare(o) < 0 }
func (c *claim) Priority() uint64       { return keyspace.Mix(c.number) }
func (c *claim) Owner() (none struct{}) { return none }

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

// find returns the claim that can be shared for p, or nil.
func (x *index) find(p *piece) *claim {
	for n := x.root; n != nil && p.run == nil; {
		switch order := n.Item.comparePiece(p); {
		case order > 0:
			n = n.Left
		case order < 0:
			n = n.Right
		default:
			return n.Item
		}
	}
	return nil
}

// overlapping appends, in order, the claims under n whose spans overlap s and that come after the given one, if that is not nil.
// It stops when found has the most.
func overlapping(n *node, found []*claim, s *keyspace.Range, after *claim, most int) []*claim {
	for ; n != nil && len(found) < most && !n.Reach.Less(s.Lo); n = n.Right {
		c := n.Item
		if after != nil && !after.Before(c) {
			continue
		}
		if found = overlapping(n.Left, found, s, after, most); len(found) == most || s.Hi.Less(c.span.Lo) {
			break
		}
		if !c.span.Hi.Less(s.Lo) {
			found = append(found, c)
		}
	}
	return found
}
