package locktable

import (
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// An unreserved set has the keys that calls want, and that nothing will make them reserve before their next look: those of a call in
// a tail, and those outside the range that seals one. They matter only to a holder that asks whether it is in anybody's way.
// A backlog has millions, and in the tree they would slow every call in the table.
//
// It is one list, by left and right, in which the entries of a key and mode are neighbours.
type unreserved struct {
	first, last *entry
	groups      map[uint64]*entry // the first of each
}

// mostUnreservedSeen bounds the search for a range, which no hash can serve. A call that it misses is seen when it moves up.
const mostUnreservedSeen = 4096

func (c class) onlyWanted() bool { return c != 0 && c&^wanted == 0 }

func groupOf(k keyspace.Key, mode keyspace.Mode) uint64 { return k.Hash() + uint64(mode) }

func (e *entry) group() uint64 { return groupOf(e.key, e.claim.Mode) }

func (u *unreserved) add(e *entry) {
	if u.groups == nil {
		u.groups = map[uint64]*entry{}
	}
	group := e.group()
	after := u.groups[group]
	if e.isTop = after == nil; e.isTop {
		u.groups[group], after = e, u.last
	}
	if after == nil {
		u.link(e, nil)
	} else {
		u.link(e, after.right)
	}
	u.link(after, e)
}

func (u *unreserved) remove(e *entry) {
	u.link(e.left, e.right)
	switch heir := e.right; {
	case u.first == nil:
		u.groups = nil // a map never shrinks
	case e.isTop && heir != nil && !heir.isTop:
		u.groups[e.group()], heir.isTop = heir, true
	case e.isTop:
		delete(u.groups, e.group())
	}
	e.isTop = false
}

func (u *unreserved) link(left, right *entry) {
	if left == nil {
		u.first = right
	} else {
		left.right = right
	}
	if right == nil {
		u.last = left
	} else {
		right.left = left
	}
}

// meet is index.meet for the role wanted, in no particular order.
func (u *unreserved) meet(c *held.Claim, q *search, visit visitor) bool {
	stops := func(e *entry) bool { return q.selects(e) && visit(e, only(e.key)) == stop }
	if c.Form != held.Keys {
		for e, seen := u.first, 0; e != nil && seen < mostUnreservedSeen; e, seen = e.right, seen+1 {
			if c.Range.Contains(e.key) && stops(e) {
				return false
			}
		}
	}
	for _, k := range c.Keys {
		for _, mode := range c.Mode.Against() {
			top := u.groups[groupOf(k, mode)]
			for e := top; e != nil && (e == top || !e.isTop); e = e.right {
				if e.key == k && stops(e) {
					return false
				}
			}
		}
	}
	return true
}
