package peer

import (
	"errors"
	"testing"
	"time"

	"rowlock/lab/bench"
	"rowlock/lab/local/localtest"
)

func TestPeersExcludeAndRelease(t *testing.T) {
	hot, bulk := bench.Defaults("hot"), bench.Defaults("bulk")
	hot.Callers, hot.Duration, hot.Warmup, hot.Hold = 8, 500*time.Millisecond, 0, time.Millisecond
	bulk.Rows = []int64{30_000} // more advisory locks than PostgreSQL takes by default
	for name, peer := range map[string]struct {
		start bench.Starter
		runs  []bench.Config
	}{
		"redis":             {Redis, []bench.Config{hot, bulk}},
		"postgres-advisory": {PostgresAdvisory, []bench.Config{hot, bulk}},
		"postgres-rows":     {PostgresRows, []bench.Config{bulk}},
	} {
		for _, c := range peer.runs {
			t.Run(name+"/"+c.Workload, func(t *testing.T) {
				r, err := bench.Run(t.Context(), c, peer.start)
				if errors.Is(err, ErrNotInstalled) {
					localtest.Missing(t, err)
				} else if err != nil {
					t.Fatal(err)
				}
				failed, _ := r.Figure("failed")
				if rate, _ := r.Figure("txn_per_s"); len(r.Violations()) > 0 || failed > 0 || rate == 0 && r.Bulk == nil {
					t.Errorf("%v txn/s, %v failed, violations %q", rate, failed, r.Violations())
				}
			})
		}
	}
}
