package node_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
	"rowlock/lab/workload"
)

// A sluggishDatabase commits slowly while slow is set.
type sluggishDatabase struct {
	workload.Rowlock
	slow *atomic.Bool
}

func (d sluggishDatabase) Run(ctx context.Context, o workload.Options, attempt func(workload.Txn) error) error {
	return d.Rowlock.Run(ctx, o, func(txn workload.Txn) error {
		err := attempt(txn)
		if d.slow.Load() {
			time.Sleep(150 * time.Millisecond)
		}
		return err
	})
}

// Daytime transactions run in one table, in a closed loop, so the load cannot grow. For some two seconds, commits take 150 ms now and then.
// Long after that the table must serve a fair part of what 200 callers get from it. Not every stall sets off the collapse, so there are four.
func TestAJamClearsOnceCommitsAreQuickAgain(t *testing.T) {
	suite.Long(t)
	cluster := localtest.Start(t, local.Config{Nodes: 1, Env: []string{"GOMAXPROCS=1"}})
	var slow atomic.Bool
	var done atomic.Int64
	var clients []workload.Client
	for range 4 {
		client, err := rowlock.Dial(t.Context(), cluster.Seeds())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		clients = append(clients, sluggishDatabase{workload.Rowlock{Client: client}, &slow})
	}
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	add := func(n int) {
		day := workload.Day(0, 1)
		day.Callers, day.Retry = n, true
		env := workload.Env{Clients: clients, Seed: uint64(n), Start: clock.Now(), End: clock.Now().Add(2 * time.Minute), Report: func(o workload.Outcome) {
			if o.Err == nil {
				done.Add(1)
			}
		}}
		callers.Go(func() { day.Run(ctx, &env) })
	}
	measure := func(what string, length time.Duration) float64 {
		done.Store(0)
		began := time.Now()
		time.Sleep(length)
		rate := float64(done.Load()) / time.Since(began).Seconds()
		s, _ := api.Client{}.Stats(ctx, cluster.Seeds()[0])
		t.Logf("%-28s %6.0f a second; %5d calls wait inside the table and %5d outside, for %d holders", what, rate, s.Waiters-s.Outside, s.Outside, s.Txns-s.Waiters)
		return rate
	}

	add(200)
	few := measure("200 callers:", 2*time.Second)
	add(50_000)
	measure("50,000 more:", 3*time.Second)
	for range 4 {
		for range 8 {
			slow.Store(true)
			time.Sleep(150 * time.Millisecond)
			slow.Store(false)
			time.Sleep(150 * time.Millisecond)
		}
		measure("the next 8 s:", 8*time.Second)
		if after := measure("the 5 s after those:", 5*time.Second); after < few/4 {
			t.Fatalf("8 to 13 s after the last slow commit the table serves %.0f a second, and it served %.0f to 200 callers", after, few)
		}
	}
}
