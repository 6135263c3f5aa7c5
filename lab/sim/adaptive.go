package sim

import (
	"math/rand/v2"

	"rowlock/internal/core/held"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// adapt gives most tables an adaptive budget, in a third of the seeds. It is at least what the table had.
// In a third of those, memory is so small that a few holdings make it short.
func (p *profile) adapt(random *rand.Rand) {
	if random.IntN(3) > 0 {
		return
	}
	for i := range p.tables {
		if l, more := &p.tables[i].limits, oneOf(random, 0, 3, 10, 100); more > 0 {
			l.Least, l.Budget, l.ExactLimit = l.Budget, l.Budget+more, l.ExactLimit+more
		}
	}
	if p.cluster.Memory == ampleMemory && random.IntN(3) == 0 {
		p.cluster.Memory = oneOf[int64](random, 16, 24, 48) << 10
	}
}

// leastBudget returns the fewest entries past which a holding can be coarsened.
func leastBudget(l held.Limits) int {
	if l.Least > 0 {
		return l.Least
	}
	return l.Budget
}

// mayCover returns the most that coarsening can take for t. Within an adaptive budget and with memory to spare, that has no gaps (rule 6.4).
func (r *run) mayCover(t *txn, table int) claim {
	cover, l := t.mayCover(table), r.tables[table].lowestFrom(t.settings)
	if l.Least > 0 && t.entries[table] <= l.Budget && r.Memory == ampleMemory {
		return cover.without(^t.hasNamed(table).written)
	}
	return cover
}

// checkBudgetTold is rule 6.6.
func (r *run) checkBudgetTold(q *request, told *holder.Grant) {
	tb := &r.tables[q.table]
	for _, raise := range tb.raisesFrom(q.txn.settings) {
		if l := tb.raisedBy(raise); told.Budget == l.Budget || told.Budget == l.Least && l.Least > 0 && !tb.id.IsSharded() {
			return
		}
	}
	r.fail(Bound, "%s is told of a budget of %d", q.call, told.Budget)
}

// mayStraddle reports whether t has asked for keys in a mode that is weaker than one in which it writes.
func (r *run) mayStraddle(t *txn, table int) bool {
	for weaker, keys := range t.asked[table] {
		for i, mode := range keyspace.Modes {
			if i != weaker && mode.Writes() && mode.Covers(keyspace.Modes[weaker]) && t.asked[table][i] != 0 && keys.len() > 0 {
				return true
			}
		}
	}
	return false
}
