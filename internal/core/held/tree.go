package held

import (
	"rowlock/internal/core/intervals"
	"rowlock/internal/core/keyspace"
)

// A node is the root of a tree of records, by their bounds. It has dead records too, until they are freed.
type node = intervals.Node[*record, *Holding]

func (r *record) Span() *keyspace.Range { return &r.span }
func (r *record) Priority() uint64      { return r.serial }
func (r *record) Owner() *Holding       { return r.holding }

func (r *record) Before(o *record) bool {
	if r.span.Lo != o.span.Lo {
		return r.span.Lo.Less(o.span.Lo)
	}
	return r.id < o.id
}

// meet visits, lowest first, the records that are held by others than except, and whose bounds have a key of the claim.
// Keys are narrowed on the way down, so the records that lie between two of them cost nothing. It reports false if visit did.
func meet(n *node, keys []keyspace.Key, span *keyspace.Range, except *Holding, visit func(*record) bool) bool {
	for ; n != nil && (except == nil || n.Sole != except); n = n.Right {
		lo := &span.Lo
		if keys != nil {
			lo = &keys[0]
		}
		if n.Reach.Less(*lo) {
			break
		}
		if n.Left != nil && !meet(n.Left, keys, span, except, visit) {
			return false
		}
		r := n.Item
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

// meet searches the trees of some modes.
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
		if !meet(root, keys, &span, except, visit) {
			return false
		}
	}
	return true
}

// overlap reports whether the bounds of at least n records have a key of c.
func (t *trees) overlap(c *Claim, modes modeSet, n int) bool {
	return !t.meet(c, modes, nil, func(*record) bool { n--; return n > 0 })
}
