package locktable

import "cmp"

// A sharded table has too few holders in any one shard to judge, so all such tables share one gate there. That is still
// 64 gates for each table, and if each lets in two or three at a time, a small table stays in a knot. So they can go lower:
//
//  1. While calls wait outside, a holder that has been in a deep wait takes more permits away when it finishes. The gate can
//     fall into debt, which its clock pays off. And a newcomer that has had to wait inside must pass it again.
//  2. A table in which nobody waits, in this shard, is no part of the jam, and its newcomers need no permit.
//     But at the start of a burst nobody waits in any table yet. So that holds only once deep waits have closed the gate,
//     or it has stayed closed from one tick to the next.
//  3. Nor do they in a table that has shown that it carries many holders who do not meet. A call that spans a dozen shards
//     would otherwise find one of their gates empty nearly every time. More permits would let in a burst at any other table.
//
// Whole tables do worse under these rules: see journal/gates.md.

const (
	// The permits hold steady when one holder in five has been in a deep wait.
	deepPenalty = 3
	// The clock pays off one at each tick, so a debt keeps a gate shut for a sixth of a second at most.
	mostDebt = 16
)

// newShardedGate makes do with half the evidence, and half again for a jam, since a holder counts at the gates of all its
// shards. It saves up no more than a contended table does: a burst gets that much in every shard.
func (b Bounds) newShardedGate() gate {
	few := cmp.Or(b.Few, 4)
	most := cmp.Or(b.Permits, 2*few)
	return gate{gateBounds: gateBounds{few, (few + 1) / 2, most}, sharded: true, permits: most}
}

func (g *gate) penalize() { g.permits = max(g.permits-deepPenalty, -mostDebt) }

// standsBy reports whether a newcomer to tb needs no permit, if so many of the table's waiting calls are its own.
func (tb *table) standsBy(own int) bool {
	g := tb.gate
	burstIsOver := g.jammed() || g.permits < 0 || g.closedTicks > 1
	return g.sharded && burstIsOver && tb.waiting == own && tb.waitingHolders == 0
}

func (tb *table) hasProvenRoom() bool {
	return tb.carried >= tb.gate.few && tb.holdings < 4*tb.carried && !tb.gate.jammed()
}

// letBystandersIn is for those that came too early to be told apart, or while another call waited in their table.
func (s *Shard) letBystandersIn() {
	for w := range s.shardedGate.outside.Backward(mostTicked) {
		if w.holding.table.standsBy(1) {
			w.holding.permit = exempt
			s.wake(w)
		}
	}
}
