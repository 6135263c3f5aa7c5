package metrics

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/owner"
	"rowlock/internal/node/server"
)

func (out sink) prepared(srv *server.Server) {
	txns, oldest := map[deadlock.TxnID]bool{}, time.Duration(0)
	srv.Look(func(o *owner.Owner, now clock.Time) {
		o.Prepared(now, func(p owner.Prepared) {
			if txns[p.ID] = true; p.Blocks {
				oldest = max(oldest, p.Age)
			}
		})
	})
	out.gauge(preparedTransactions, float64(len(txns)))
	out.gauge(preparedBlockerAgeSeconds, oldest.Seconds())
}
