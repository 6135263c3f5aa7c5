package coordinator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"rowlock/internal/clock"
)

const (
	overdueAfter = 5 * time.Second
	remindEvery  = 30 * time.Second
)

// A watchdog says why a keeper has not reached what the roster says. It runs beside the keeper, which may be blocked.
type watchdog struct {
	mu    sync.Mutex
	since clock.Time // zero while the keeper is settled
	why   error
}

func (w *watchdog) busy() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.since = cmp.Or(w.since, clock.Now())
}

func (w *watchdog) stepped(settled bool, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.why = cmp.Or(err, w.why); settled {
		w.since, w.why = 0, nil
	}
}

func (w *watchdog) run(ctx context.Context, log *slog.Logger) {
	for clock.Sleep(ctx, time.Second) == nil {
		w.mu.Lock()
		since, why := w.since, cmp.Or(w.why, errors.New("a step has not returned"))
		w.mu.Unlock()
		if late := clock.Now().Sub(since); since != 0 && late > overdueAfter {
			log.Warn("this node's etcd member is not yet as the roster says", "for", late.Round(time.Second), "why", why)
			clock.Sleep(ctx, remindEvery)
		}
	}
}
