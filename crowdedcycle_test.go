package rowlock_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"rowlock"
	"rowlock/lab/suite"
)

// A job waits for a replacement, and each of the 1,000 that are in its way asks for one of its keys.
func TestAThousandCyclesThroughAReplacementThatKeepsGapsEndInTime(t *testing.T) {
	suite.KnownIssueByTiming(t)
	const holders = 1000
	for _, budget := range []int64{10_000, 300_000} {
		t.Run(strconv.FormatInt(budget, 10), func(t *testing.T) {
			client, table := dial(t, shared), newTable()
			setTable(t, table, "--budget", strconv.FormatInt(budget, 10), "--policy", "keep-gaps")
			time.Sleep(time.Second)
			everyTenth := func(from, n int64) (keys []int64) {
				for i := range n {
					keys = append(keys, 10*(from+i))
				}
				return keys
			}
			job, wanted := client.Begin(), everyTenth(budget, holders)
			lock(t, job, table, x, everyTenth(0, budget)...)
			var others []*rowlock.Txn
			for _, key := range wanted {
				others = append(others, client.Begin())
				lock(t, others[len(others)-1], table, x, key)
			}
			wantWaiting(t, start(t, job, table, x, wanted...))
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			var members sync.WaitGroup
			outcomes, closed := make([]error, holders), time.Now()
			for i, other := range others {
				members.Go(func() {
					_, outcomes[i] = other.Lock(ctx, table, x, rowlock.Int(10*int64(i)))
					_ = other.Release(soon(t))
				})
			}
			members.Wait()
			t.Logf("all had released after %v", time.Since(closed))
			if late := slices.DeleteFunc(outcomes, func(err error) bool { return errors.Is(err, rowlock.ErrDeadlock) }); len(late) > 0 {
				t.Errorf("%d were not told of their cycle in time, and one got %v", len(late), late[0])
			}
		})
	}
}
