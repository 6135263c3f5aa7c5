package inspect

import (
	"cmp"
	"context"
	"slices"
	"time"

	"rowlock/internal/core/owner"
	"rowlock/internal/node/api"
)

// Locks lists holdings and waiting calls.
func (in *Inspector) Locks(ctx context.Context, q api.Query) (l api.Locks, err error) {
	reports, from, coverage, err := in.askOwners(ctx, q, api.LocksPart, q)
	if err != nil {
		return l, err
	}
	for i, r := range reports {
		// Both sides of a move have the shard for a while.
		listed := len(r.Locks.Held)
		own := slices.DeleteFunc(r.Locks.Held, func(h api.Holding) bool { return h.Shards <= 1 && !slices.Contains(from[i].Shards, h.Shard) })
		l.Held, l.TotalHeld = append(l.Held, own...), l.TotalHeld+r.Locks.TotalHeld-(listed-len(own))
		l.Waiting, l.TotalWaiting = append(l.Waiting, r.Locks.Waiting...), l.TotalWaiting+r.TotalWaiting
	}
	l.Coverage, l.Waiting = coverage, first(l.Waiting, q.Limit, longestWaitFirst)
	addUp(&l)
	l.Held = first(l.Held, q.Limit, holdingOrder(q))
	return l, nil
}

func holdingOrder(q api.Query) func(a, b api.Holding) int {
	return func(a, b api.Holding) int {
		if q.Largest {
			return cmp.Compare(size(b.Locked, b.Entries), size(a.Locked, a.Entries))
		}
		return cmp.Compare(b.Txn.AgeMs, a.Txn.AgeMs)
	}
}

func longestWaitFirst(a, b api.Wait) int { return cmp.Compare(b.WaitedMs, a.WaitedMs) }

// Deadlocks asks every node, since one remembers the cycles of shards that it no longer has.
func (in *Inspector) Deadlocks(ctx context.Context, q api.Query) (api.Deadlocks, error) {
	if _, err := filterOf(q); err != nil {
		return api.Deadlocks{}, err
	}
	nodes, _, err := in.members(ctx)
	if err != nil {
		return api.Deadlocks{}, err
	}
	reports, _, coverage := in.reports(ctx, nodes, api.DeadlocksPart, q)
	return api.Deadlocks{Coverage: coverage, Deadlocks: mergeDeadlocks(reports, q.Limit)}, nil
}

func mergeDeadlocks(reports []api.Report, limit int) []api.Deadlock {
	var all []api.Deadlock
	for _, r := range reports {
		all = append(all, r.Deadlocks...)
	}
	return first(all, limit, func(a, b api.Deadlock) int { return cmp.Compare(a.AgoMs, b.AgoMs) })
}

const (
	overviewLife  = 800 * time.Millisecond // a console asks every second
	overviewRows  = 8
	overviewLinks = 14
)

// Overview is shared by all who ask at about the same time, so that ten consoles cost the cluster what one does.
func (in *Inspector) Overview(ctx context.Context) api.Overview {
	in.mu.Lock()
	defer in.mu.Unlock()
	if time.Since(in.madeAt) < overviewLife {
		return in.overview
	}
	ctx = context.WithoutCancel(ctx) // others will read it, and every step has a time limit
	asked := time.Now()              // which is when the counters are read, however long a silent node keeps the answer back
	status := in.Status(ctx)
	o := api.Overview{AtMs: asked.UnixMilli(), Status: status, WaitCounts: map[string][]uint64{}}
	nodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(n api.NodeStatus) bool {
		return n.Stats == nil || len(n.Shards) == 0 && n.Stats.Deadlocks == 0
	})
	reports, from, coverage := in.reports(ctx, nodes, api.BlockersPart+api.YieldsPart+api.DeadlocksPart+api.TopPart+api.PastPart, api.Query{Limit: overviewRows, Past: overviewPast})
	coverage.Unanswered = append(coverage.Unanswered, status.Unanswered...)
	o.Waits = in.chains(ctx, reports, from, coverage, false, overviewLinks)
	o.Waits.Past = mergePast(reports, overviewRows)
	o.Coverage, o.Deadlocks, o.Top = o.Waits.Coverage, mergeDeadlocks(reports, overviewRows), mergeTop(reports, coverage, overviewRows)
	for i, r := range reports {
		o.WaitCounts[from[i].Name] = r.WaitCounts
	}
	for i := range owner.WaitBuckets {
		o.WaitBounds = append(o.WaitBounds, millis(owner.WaitBound(i)))
	}
	in.overview, in.madeAt = o, time.Now()
	return o
}
