package holder

import "rowlock/internal/core/prefetch"

// Prefetch asks for what c will need when it starts for t. Those two had better be in the cache already.
func (h *Holder) Prefetch(t *Txn, c *Call) {
	for _, br := range t.branches[:min(len(t.branches), len(t.firstBranches))] {
		prefetch.All(br)
	}
	if len(c.parts) > 0 {
		prefetch.All(&h.routes[c.parts[0].shard])
	}
}

// prefetchAfter is for the answers that are likely to follow that to a request. Each object is found through the one before,
// so each is asked for one answer later than that.
func (h *Holder) prefetchAfter(id uint64) {
	if q := h.out.recent(id + 4); q != nil {
		prefetch.All(q)
	}
	if q := h.out.recent(id + 3); q != nil {
		if prefetch.All(q.branch); q.call != nil {
			prefetch.All(q.call)
		}
	}
	if q := h.out.recent(id + 2); q != nil {
		prefetch.All(q.branch.txn)
		prefetch.All(q.branch.route)
	}
	if q := h.out.recent(id + 1); q != nil && q.branch.txn.others.Len() > 0 {
		prefetch.All(q.branch.txn.others.FirstLink())
	}
}
