package clustertest

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"rowlock"
)

// A job waits for a replacement, and each of the 1,000 that are in its way asks for one of its keys.
func TestAThousandCyclesThroughAReplacementThatKeepsGapsEndInTime(t *testing.T) {
	closeAThousandCyclesThroughAReplacement(t, 0, func(err error) bool { return errors.Is(err, rowlock.ErrDeadlock) })
}

// The 1,000 hold keys between those that the job names. Those whose gaps it leaves open are on no cycle, and are granted after it.
func TestAThousandCyclesThroughTheGapsOfAReplacementEndInTime(t *testing.T) {
	closeAThousandCyclesThroughAReplacement(t, 5, func(err error) bool { return err == nil || errors.Is(err, rowlock.ErrDeadlock) })
}

// closeAThousandCyclesThroughAReplacement has the others hold the keys that lie so far beside those that the job waits for.
func closeAThousandCyclesThroughAReplacement(t *testing.T, beside int64, isRight func(error) bool) {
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
				lock(t, others[len(others)-1], table, x, key+beside)
			}
			replaced := start(t, job, table, x, wanted...)
			wantWaiting(t, replaced)
			if beside != 0 {
				go func() {
					<-replaced
					_ = job.Release(t.Context())
				}()
			}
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
			if late := slices.DeleteFunc(outcomes, isRight); len(late) > 0 {
				t.Errorf("%d were not told of their cycle in time, and one got %v", len(late), late[0])
			}
		})
	}
}
