package inspect

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/owner"
	"rowlock/internal/node/api"
	"rowlock/internal/node/server"
)

// overviewPast is how far back the console looks.
const overviewPast = 10 * time.Minute

// pastWaits asks every node, since one remembers the waits of shards that it no longer has.
func (in *Inspector) pastWaits(ctx context.Context, q api.Query) (api.Waits, error) {
	nodes, _, err := in.members(ctx)
	if err != nil {
		return api.Waits{}, err
	}
	reports, _, coverage := in.reports(ctx, nodes, api.PastPart, q)
	return api.Waits{Coverage: coverage, Past: mergePast(reports, q.Limit)}, nil
}

func mergePast(reports []api.Report, limit int) *api.Past {
	all := new(api.Past)
	for _, r := range reports {
		all.Waits, all.Total, all.Partial = append(all.Waits, r.Past.Waits...), all.Total+r.Past.Total, all.Partial || r.Past.Partial
	}
	all.Waits = first(all.Waits, limit, func(a, b api.PastWait) int { return cmp.Compare(b.WaitedMs, a.WaitedMs) })
	return all
}

func (in *Inspector) ownPast(srv *server.Server, f owner.Filter, q api.Query) api.Past {
	waits, lastLoss := srv.PastWaits()
	now := clock.Now()
	waits = slices.DeleteFunc(waits, func(w *owner.PastWait) bool { return now.Sub(w.Ended) > q.Past || !selectsPast(f, w) })
	longest := first(waits, q.Limit, func(a, b *owner.PastWait) int { return cmp.Compare(b.Lasted(), a.Lasted()) })
	return api.Past{
		Total: len(waits), Partial: lastLoss != 0 && now.Sub(lastLoss) <= q.Past,
		Waits: convert(longest, func(w *owner.PastWait) api.PastWait { return in.pastWaitOf(w, now.Sub(w.Ended)) }),
	}
}

// selectsPast takes a filter's transactions and label for the waiter or any holder.
func selectsPast(f owner.Filter, w *owner.PastWait) bool {
	isNamed := func(id deadlock.TxnID, label string) bool {
		return (f.Txns == nil || f.Txns[id]) && strings.Contains(label, f.Label)
	}
	if f.Key != nil {
		f.Key = new(f.Key.Short())
	}
	named, met := isNamed(w.Waiter, w.Label), meets(f, w.Table, w.Keys)
	for _, s := range w.Shares {
		named, met = named || isNamed(s.Holder, s.Label), met || meets(f, w.Table, s.Keys)
	}
	return named && met && w.Lasted() >= f.Older
}

func (in *Inspector) pastWaitOf(w *owner.PastWait, ago time.Duration) api.PastWait {
	wait := api.PastWait{
		Waiter: w.Waiter.String(), Label: w.Label, Node: in.config.Self.Name, Table: w.Table.String(), Mode: w.Mode.String(), Keys: rangeOf(w.Keys),
		Ended: time.Now().Add(-ago), AgoMs: millis(ago), WaitedMs: millis(w.Lasted()), Granted: w.Granted && !w.Yielded, Yielded: w.Yielded,
	}
	wait.Shares = convert(w.Shares, func(s owner.Share) api.Share {
		return api.Share{Holder: s.Holder.String(), Label: s.Label, Keys: rangeOf(s.Keys), Ms: millis(s.Lasted), Gap: s.Gap, Queued: s.Queued}
	})
	return wait
}
