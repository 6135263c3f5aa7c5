package metrics

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/owner"
	"rowlock/internal/node/server"
)

// Each root that is named is a new series, so only a few are, and only those that have lasted.
const (
	namedRoots = 3
	namedAfter = time.Second
)

// A root is a transaction that others wait for, and that waits for nobody.
type root struct {
	id               deadlock.TxnID
	blocked, yielded int
}

// A tally is what one survey of the waiting calls has found.
type tally struct {
	longest        time.Duration // the histogram cannot show a wait that never ends
	oldest, idlest time.Duration // of the roots. They grow even if every wait ends at a timeout
	yielded        int
	inGaps         int
	roots          map[deadlock.TxnID]root
}

func (t *tally) add(v *owner.Survey) {
	for i := range v.Waiting {
		w := &v.Waiting[i]
		if t.longest = max(t.longest, w.Waited); w.InGap() && !w.Extra {
			t.inGaps++
		}
		if w.Outside {
			continue
		} else if t.age(w.Blocker); w.Waited >= namedAfter {
			t.blame(w.Blocker, 1, 0)
		}
	}
	for _, o := range v.Obstacles {
		t.yielded += o.Yielded
		t.age(o.Txn)
		t.blame(o.Txn, 0, o.Yielded)
	}
}

func (t *tally) age(blocker owner.Sighting) {
	if !blocker.Waits {
		t.oldest, t.idlest = max(t.oldest, blocker.Age), max(t.idlest, blocker.Idle)
	}
}

func (t *tally) blame(txn owner.Sighting, blocked, yielded int) {
	if r := t.roots[txn.ID]; !txn.Waits && txn.Age >= namedAfter {
		t.roots[txn.ID] = root{txn.ID, r.blocked + blocked, r.yielded + yielded}
	}
}

// survey adds the metrics for which every waiting call must be looked at. If that takes too long, they are left out.
func (out sink) survey(srv *server.Server) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	t, v := tally{roots: map[deadlock.TxnID]root{}}, &owner.Survey{Waits: true}
	if srv.Survey(ctx, v, func() { t.add(v) }) != nil {
		return
	}
	out.gauge(longestWaitSeconds, t.longest.Seconds())
	out.gauge(gapWaitingCalls, float64(t.inGaps))
	out.gauge(blockerAgeSeconds, t.oldest.Seconds())
	out.gauge(blockerIdleSeconds, t.idlest.Seconds())
	out.gauge(yieldedTransactions, float64(t.yielded))
	roots := slices.SortedFunc(maps.Values(t.roots), func(a, b root) int {
		return cmp.Or(cmp.Compare(b.blocked, a.blocked), cmp.Compare(b.yielded, a.yielded), a.id.Compare(b.id))
	})
	for _, r := range roots[:min(len(roots), namedRoots)] {
		label := r.id.String()
		out.add(prometheus.GaugeValue, rootBlockedCalls, float64(r.blocked), label)
		out.add(prometheus.GaugeValue, rootYieldedTransactions, float64(r.yielded), label)
	}
}
