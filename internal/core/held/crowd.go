package held

import (
	"iter"
	"slices"
	"sort"
)

// A crowd is the records under one hash. They are in order, so that those of a mode, or of a holding in it, are found at once.
type crowd struct {
	block            // the last
	earlier *[]block // nil unless there are any. None is empty
	id      uint32
}

// A block is a stretch of a crowd. Its bound is also that of the cost of joining or leaving in the middle.
type block struct{ members []member }

const mostInBlock = 512

type member struct {
	group uint64 // the mode's Index above the holding's era
	call  uint64
	id    uint32
}

const eraBits = 56

func groupOf(modeIndex int, era uint64) uint64 { return uint64(modeIndex)<<eraBits | era }

func (r *record) member() member { return member{groupOf(r.mode.Index(), r.era), r.call, r.id} }

func (m member) before(o member) bool {
	return m.group < o.group || m.group == o.group && (m.call < o.call || m.call == o.call && m.id < o.id)
}

// search returns where m is, or belongs. Mostly the newest joins and the oldest leaves.
func (b *block) search(m member) int {
	switch n := len(b.members); {
	case b.members[n-1].before(m):
		return n
	case !b.members[0].before(m):
		return 0
	}
	return sort.Search(len(b.members), func(i int) bool { return !b.members[i].before(m) })
}

// leave moves the shorter side of a large block. Sharers mostly leave in the order in which they came.
func (b *block) leave(m member) {
	if i := b.search(m); i+64 < len(b.members)/2 {
		copy(b.members[1:], b.members[:i])
		b.members = b.members[1:]
	} else {
		b.members = slices.Delete(b.members, i, i+1)
	}
	if n := len(b.members); n >= 8 && n&(n-1) == 0 && cap(b.members) > 2*n || n == 4 && cap(b.members) > 16 {
		b.members = slices.Clone(b.members)
	}
}

// blockFor returns the block where m is or belongs, and its place among the earlier ones, or -1.
func (c *crowd) blockFor(m member) (*block, int) {
	if c.earlier != nil {
		e := *c.earlier
		if i := sort.Search(len(e), func(i int) bool { return !e[i].members[len(e[i].members)-1].before(m) }); i < len(e) {
			return &e[i], i
		}
	}
	return &c.block, -1
}

func (c *crowd) join(m member) {
	b, i := c.blockFor(m)
	if b.members = slices.Insert(b.members, b.search(m), m); len(b.members) <= mostInBlock {
		return
	}
	if c.earlier == nil {
		c.earlier = new([]block)
	}
	if i < 0 {
		i = len(*c.earlier)
	}
	low := block{slices.Clone(b.members[:mostInBlock/2])}
	b.members = slices.Clone(b.members[mostInBlock/2:])
	*c.earlier = slices.Insert(*c.earlier, i, low)
}

func (c *crowd) leave(m member) {
	b, i := c.blockFor(m)
	if b.leave(m); len(b.members) > 0 {
		return
	}
	if i < 0 {
		i = len(*c.earlier) - 1
		c.block = (*c.earlier)[i]
	}
	if *c.earlier = slices.Delete(*c.earlier, i, i+1); len(*c.earlier) == 0 {
		c.earlier = nil
	}
}

// between yields the members of the groups that are at least from, and below to.
func (c *crowd) between(from, to uint64) iter.Seq[member] {
	return func(yield func(member) bool) {
		for start := (member{group: from}); ; start.id++ {
			b, i := c.blockFor(start)
			for _, m := range b.members[b.search(start):] {
				if m.group >= to || !yield(m) {
					return
				}
			}
			if i < 0 {
				return
			}
			start = b.members[len(b.members)-1]
		}
	}
}
