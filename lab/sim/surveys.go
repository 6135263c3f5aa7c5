package sim

import (
	"slices"

	"rowlock/internal/core/owner"
	"rowlock/lab/sim/world"
)

// surveySometimes follows each step of a node.
func (r *run) surveySometimes(n *world.Node) {
	if !r.surveys || r.Now > r.length || !(n.Moving() && r.OneIn(4) || r.OneIn(300)) {
		return
	}
	s := &owner.Survey{Holdings: !r.OneIn(4), Samples: r.OneIn(2), Waits: !r.OneIn(4)}
	if tb := oneOf(r.Rand, r.tables...); r.OneIn(3) {
		s.Table, s.Key = &tb.id, oneOf(r.Rand, nil, &tb.keys[r.Rand.IntN(len(tb.keys))])
	}
	n.Survey(s, func() { r.checkFindings(n, s) })
}

// checkFindings requires that each holding and each wait that a step has found in a shard in service is there.
func (r *run) checkFindings(n *world.Node, s *owner.Survey) {
	r.counts.Surveyed += len(s.Held) + len(s.Waiting)
	for _, found := range s.Held {
		t, v := r.txn(found.Txn.ID.Seq), &r.views[found.Txn.Shard]
		has := func(h hold) bool {
			return h.txn == t && h.table == placeOf(found.Table) && setOf(found.Sample)&^h.all == 0
		}
		if v.node == n && v.open && !slices.ContainsFunc(v.holds, has) {
			r.fail(Surveyed, "%s shows %s with %+v", n.Name, t, found)
		}
	}
	for _, found := range s.Waiting {
		t, v := r.txn(found.Waiter.ID.Seq), &r.views[found.Waiter.Shard]
		is := func(w wait) bool { return w.ask == t.asks[found.Call] }
		blocks := func(e *edge) bool { return e.ask == t.asks[found.Call] && e.holder.Seq == found.Blocker.ID.Seq }
		if v.node == n && v.open && !(slices.ContainsFunc(v.waits, is) && (found.Queued || found.Outside || slices.ContainsFunc(v.edges, blocks))) {
			r.fail(Surveyed, "%s shows %s with %+v", n.Name, t, found)
		}
	}
}
