package api

import (
	"context"
	"sync"
	"time"
)

// HowToRecover is what an operator is told when a cluster is closed, or has lost prepared locks.
const HowToRecover = `start the databases' recovery; or run "rowlock close", have each database lock its undecided rows again, and run "rowlock reopen" with the name that was printed`

// RecoveryOnOneMachine comes before the command for whoever starts a trial cluster again.
const RecoveryOnOneMachine = "Prepared transactions may have lost their locks when this cluster last stopped, so some or all tables grant nothing yet. " +
	"Start your program if it calls Recover. If no transaction is undecided, type:"

// A Close asks for the cluster to be closed to all but the recovery of its databases.
type Close struct {
	// IfLost leaves open a cluster that has lost no prepared locks, and waits a while for silent nodes that may have them.
	IfLost bool `json:"if_lost,omitempty"`
}

// A Closure names the time for which a cluster is closed. The name changes whenever more locks may have been lost.
type Closure struct {
	Name string `json:"closure"` // empty if the cluster has stayed open
}

// Close returns once a recovery may begin. A node that is not done in 10 s says what it waits for, and the request can be repeated.
func (c Client) Close(ctx context.Context, addr string, r Close) (Closure, error) {
	return post[Closure](ctx, c, addr, "/v1/close", r)
}

// Reopen fails with http.StatusPreconditionFailed unless the closure is the latest. It is harmless to repeat.
func (c Client) Reopen(ctx context.Context, addr string, closure Closure) error {
	_, err := post[struct{}](ctx, c, addr, "/v1/reopen", closure)
	return err
}

// clearWithin keeps a silent node from holding up a stop. The others take some 15 ms.
const clearWithin = 2 * time.Second

// ClearMarks is for a cluster that is about to stop. It has the nodes at addrs clear the marks of their shards without prepared locks.
// It reports no failure, since a mark that stays only makes the next start wait for its holders.
func (c Client) ClearMarks(ctx context.Context, addrs []string) {
	ctx, cancel := context.WithTimeout(ctx, clearWithin)
	defer cancel()
	var asking sync.WaitGroup
	for _, addr := range addrs {
		asking.Go(func() { _, _ = post[struct{}](ctx, c, addr, "/v1/clear-marks", struct{}{}) })
	}
	asking.Wait()
}
