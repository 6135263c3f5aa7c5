package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

// BenchmarkSettlement updates an indexed column of the even ones of 2^21 accounts, while 100 transfers a second go between odd ones.
func BenchmarkSettlement(b *testing.B) {
	const accounts, tellers, pace = 1 << 21, 10, 100 * time.Millisecond
	settler, _, _ := setUp(b, "create table t (id int primary key, balance bigint, key (balance)); insert into t values (0,0)")
	for n := 1; n < accounts; n += min(n, 1<<16) {
		settler.want(fmt.Sprintf("insert into t select id+%d, (id+%[1]d)*7919%%1000003 from t where id<%d", n, min(n, 1<<16)), "")
	}
	beside := func(name string, work func()) {
		var all sync.WaitGroup
		var latencies [tellers][]time.Duration
		var shares [tellers]float64
		done, began := make(chan struct{}), time.Now()
		for i := range tellers {
			c := shared.connect(b, 1+i%2)
			all.Go(func() {
				for due := began.Add(pace * time.Duration(i) / tellers); ; due = due.Add(pace) { // so a late transfer delays the next, and that counts
					select {
					case <-done:
						shares[i], _ = strconv.ParseFloat(c.do("select lock_share()"), 64)
						return
					case <-time.After(time.Until(due)):
					}
					const move = "begin; update t set balance=balance-1 where id=%d; update t set balance=balance+1 where id=%d; commit"
					if failure := c.do(fmt.Sprintf(move, rand.IntN(accounts)|1, rand.IntN(accounts)|1)); failure != "" {
						b.Error(failure)
					}
					latencies[i] = append(latencies[i], time.Since(due))
				}
			})
		}
		work()
		took := time.Since(began)
		close(done)
		all.Wait()
		sorted := slices.Sorted(slices.Values(slices.Concat(latencies[:]...)))
		b.Logf("%s: %.0f s, %.0f transfers a second, median %v, p99 %v; rowlock's share of a transfer %.2f",
			name, took.Seconds(), float64(len(sorted))/took.Seconds(), sorted[len(sorted)/2], sorted[len(sorted)*99/100], shares[0])
	}
	for b.Loop() {
		beside("calm", func() { time.Sleep(10 * time.Second) })
		settler = shared.connect(b, 0)
		beside("settlement", func() { settler.want("update t set balance=balance+1 where id%2=0", "") })
		b.Log("rowlock's share of the settlement:", settler.do("select lock_share()"))
	}
}
