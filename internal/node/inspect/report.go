package inspect

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/owner"
	"rowlock/internal/node/api"
	"rowlock/internal/node/server"
)

// A section boils a survey down to one part of a report.
type section interface {
	held(*owner.Held)
	waiting(*owner.Waiting)
	write(*Inspector, *api.Report)
}

// Report describes this node alone.
func (in *Inspector) Report(ctx context.Context, parts api.Parts, q api.Query) (r api.Report, err error) {
	f, err := filterOf(q)
	if err != nil {
		return r, err
	}
	srv := in.config.Server()
	if srv == nil {
		return r, api.ErrNotJoined
	}
	wants := func(part api.Parts) bool { return strings.Contains(string(parts), string(part)) }
	var sections []section
	if wants(api.LocksPart) {
		sections = append(sections, newLockList(in, q))
	}
	if wants(api.BlockersPart) {
		sections = append(sections, &blockerList{byID: map[deadlock.TxnID]*blocker{}, shown: max(shownWaits, len(q.Txns))},
			&outsideList{waits: ranking[owner.Waiting]{most: shownWaits, order: longestFirst}})
	}
	if wants(api.TopPart) {
		sections = append(sections, newTopList(srv, f, q.Limit))
	}
	if len(sections) > 0 {
		v := &owner.Survey{Filter: f, Holdings: wants(api.LocksPart) || wants(api.TopPart), Samples: wants(api.LocksPart), Waits: true}
		obstacles := obstacleList{}
		r.TotalWaiting, r.Unfinished = survey(ctx, srv, v, sections, obstacles)
		r.Obstacles, r.Staged, r.Shown = obstacles.worst(), v.Staged, v.Entered
		srv.Look(func(o *owner.Owner, now clock.Time) { r.Serves = served(o, now) })
	}
	for _, s := range sections {
		s.write(in, &r)
	}
	if wants(api.DeadlocksPart) {
		r.Deadlocks = in.ownDeadlocks(srv, f, q.Limit)
	}
	if wants(api.YieldsPart) {
		r.Yields = in.ownYields(srv, f, q.Limit)
	}
	if wants(api.PastPart) {
		r.Past = in.ownPast(srv, f, q)
	}
	times := srv.WaitTimes()
	r.WaitCounts = times.Counts[:]
	return r, nil
}

func served(o *owner.Owner, now clock.Time) (shards []int) {
	for _, s := range o.Stats(now).Shards {
		shards = append(shards, s.Shard)
	}
	return shards
}

// survey shows the sections each finding once, and counts the waiting calls.
func survey(ctx context.Context, srv *server.Server, v *owner.Survey, sections []section, obstacles obstacleList) (calls int, unfinished bool) {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	type item struct {
		txn    deadlock.TxnID
		number uint64 // of a table or a call
		isCall bool
	}
	seen, shard := map[item]bool{}, 0
	markSeen := func(of *owner.Sighting, number uint64, isCall bool) (isNew bool) {
		if of.Shard != shard {
			seen, shard = map[item]bool{}, of.Shard
		}
		before := len(seen)
		seen[item{of.ID, number, isCall}] = true
		return len(seen) > before
	}
	err := srv.Survey(ctx, v, func() {
		obstacles.add(v.Obstacles)
		held, waiting := v.Held, v.Waiting
		callIsNew := false // a call's Extra findings follow its first
		// Both lists go through the shards in order, so taking them in step leaves one shard's items to remember.
		for len(held)+len(waiting) > 0 {
			if len(waiting) == 0 || len(held) > 0 && held[0].Txn.Shard <= waiting[0].Waiter.Shard {
				h := &held[0]
				held = held[1:]
				if isNew := markSeen(&h.Txn, uint64(h.Table), false); isNew {
					for _, s := range sections {
						s.held(h)
					}
				}
				continue
			}
			w := &waiting[0]
			waiting = waiting[1:]
			if !w.Extra {
				callIsNew = markSeen(&w.Waiter, w.Call, true)
			}
			if !callIsNew {
				continue
			}
			if !w.Extra {
				calls++
			}
			for _, s := range sections {
				s.waiting(w)
			}
		}
	})
	return calls, err != nil
}

func longestFirst(a, b owner.Waiting) int { return cmp.Compare(b.Waited, a.Waited) }

type lockList struct {
	holdings ranking[owner.Held]
	waits    ranking[owner.Waiting]
	inGaps   map[holdingID]int // calls
	summed   sums
	in       *Inspector
	query    api.Query
	total    int
}

type holdingID struct {
	txn   deadlock.TxnID
	table keyspace.Table
}

func newLockList(in *Inspector, q api.Query) *lockList {
	order := func(a, b owner.Held) int { return cmp.Compare(b.Txn.Age, a.Txn.Age) }
	if q.Largest {
		order = func(a, b owner.Held) int { return cmp.Compare(size(b.Locked, b.Entries), size(a.Locked, a.Entries)) }
	}
	return &lockList{holdings: ranking[owner.Held]{most: q.Limit, order: order}, waits: ranking[owner.Waiting]{most: q.Limit, order: longestFirst},
		inGaps: map[holdingID]int{}, in: in, query: q}
}

// size ranks by keys locked. An explicit range adds none, but does count as entries.
func size(locked int64, entries int) int64 { return max(locked, int64(entries)) }

func (l *lockList) held(h *owner.Held) {
	if isSummed(h) {
		sum := l.in.holdingOf(*h, 0)
		if sum.Shards = 1; l.summed.add(sum) {
			l.total++
		}
		return
	}
	l.total++
	if l.holdings.wants(*h) {
		h.Sample = slices.Clone(h.Sample)
		l.holdings.add(*h)
	}
}

func (l *lockList) waiting(w *owner.Waiting) {
	if !w.Extra {
		l.waits.add(*w)
	}
	if w.InGap() {
		l.inGaps[holdingID{w.Blocker.ID, w.Table}]++
	}
}

func (l *lockList) write(in *Inspector, r *api.Report) {
	holdingOf := func(h owner.Held) api.Holding { return in.holdingOf(h, l.inGaps[holdingID{h.Txn.ID, h.Table}]) }
	r.Locks = api.Locks{Held: convert(l.holdings.list(), holdingOf), Waiting: convert(l.waits.list(), in.waitOf), TotalHeld: l.total}
	r.Locks.Held = append(r.Locks.Held, first(l.summed.list, l.query.Limit, holdingOrder(l.query))...)
}

// A node reports so many blockers. Each has its longest wait, and the worst have more, up to shownWaits.
const (
	shownBlockers = 200
	shownWaits    = 8
)

type blockerList struct {
	byID  map[deadlock.TxnID]*blocker
	shown int
}

type blocker struct {
	calls   int
	longest time.Duration
	waits   ranking[owner.Waiting]
}

func (l *blockerList) held(*owner.Held) {}

func (l *blockerList) waiting(w *owner.Waiting) {
	if w.Outside {
		return
	}
	b := l.byID[w.Blocker.ID]
	if b == nil {
		b = &blocker{waits: ranking[owner.Waiting]{most: l.shown, order: longestFirst}}
		l.byID[w.Blocker.ID] = b
	}
	b.calls, b.longest = b.calls+1, max(b.longest, w.Waited)
	b.waits.add(*w)
}

func (l *blockerList) write(in *Inspector, r *api.Report) {
	worst := first(slices.Collect(maps.Values(l.byID)), shownBlockers, func(a, b *blocker) int {
		return cmp.Or(cmp.Compare(b.calls, a.calls), cmp.Compare(b.longest, a.longest))
	})
	r.Cut = len(worst) < len(l.byID)
	spare := shownBlockers
	for _, b := range worst {
		waits := b.waits.list()
		waits = waits[:min(len(waits), 1+spare)]
		spare -= len(waits) - 1
		r.Cut = r.Cut || len(waits) < b.calls
		r.Blockers = append(r.Blockers, api.Blocker{Calls: b.calls, Waits: convert(waits, in.waitOf)})
	}
}

type outsideList struct {
	waits ranking[owner.Waiting]
	total int
}

func (l *outsideList) held(*owner.Held) {}

func (l *outsideList) waiting(w *owner.Waiting) {
	if w.Outside {
		l.total++
		l.waits.add(*w)
	}
}

func (l *outsideList) write(in *Inspector, r *api.Report) {
	r.Outside, r.TotalOutside = convert(l.waits.list(), in.waitOf), l.total
}

func (in *Inspector) ownDeadlocks(srv *server.Server, f owner.Filter, limit int) (list []api.Deadlock) {
	selected := func(w deadlock.Wait) bool { return selects(f, w) }
	for _, d := range slices.Backward(srv.Deadlocks()) {
		if ago := clock.Now().Sub(d.At); len(list) < limit && slices.ContainsFunc(d.Cycle, selected) {
			list = append(list, api.Deadlock{At: time.Now().Add(-ago), AgoMs: millis(ago), Node: in.config.Self.Name, Length: d.Length, Cycle: convert(d.Cycle, stepOf)})
		}
	}
	return list
}

func selects(f owner.Filter, w deadlock.Wait) bool {
	return meets(f, w.Table, w.Keys) && (f.Txns == nil || f.Txns[w.Waiter]) && strings.Contains(w.Label, f.Label)
}

func meets(f owner.Filter, table keyspace.Table, keys keyspace.Range) bool {
	return (f.Table == nil || *f.Table == table) && (f.Key == nil || keys.Contains(*f.Key))
}
