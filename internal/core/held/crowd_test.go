package held

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestALargeCrowdKeepsItsOrderInBoundedBlocks(t *testing.T) {
	const size, groups = 6 * mostInBlock, 8
	random := rand.New(rand.NewPCG(1, 2))
	memberOf := func(i int) member { return member{uint64(i * groups / size), uint64(i / 3), uint32(i)} }
	c, in := &crowd{block: block{[]member{memberOf(0)}}}, [size]bool{0: true}
	for range 4 { // all join, and all leave, twice
		for _, i := range random.Perm(size - 1) {
			if in[i+1] = !in[i+1]; in[i+1] {
				c.join(memberOf(i + 1))
			} else {
				c.leave(memberOf(i + 1))
			}
			from, to := random.Uint64N(groups), 1+random.Uint64N(groups)
			var want []member
			for j, is := range in {
				if m := memberOf(j); is && from <= m.group && m.group < to {
					want = append(want, m)
				}
			}
			b, _ := c.blockFor(memberOf(i + 1))
			must(t, len(b.members) <= mostInBlock, "a block has %d members", len(b.members))
			must(t, slices.Equal(slices.Collect(c.between(from, to)), want), "groups %d to %d are wrong", from, to)
		}
	}
	must(t, c.earlier == nil && len(c.members) == 1, "it has not shrunk")
}
