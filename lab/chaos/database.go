package chaos

import (
	"context"
	"fmt"
	"sync"
	"time"

	"rowlock/lab/history"
	"rowlock/lab/traffic"
	"rowlock/lab/workload"
)

// recoverers is how many processes of the clients' database keep starting, so that their recoveries meet.
const recoverers = 2

// runDatabase has the clients' database recover whenever it must, until stop is called.
func (r *run) runDatabase() (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var all sync.WaitGroup
	recovery := traffic.Recovery{Seeds: r.cluster.Seeds(), AdminCerts: r.cluster.Certs("admin"), ClientCerts: r.cluster.Certs("client"),
		Dir: r.historyDir(), Out: r.out, Found: r.noteRecovery}
	for range recoverers {
		all.Go(func() {
			if err := recovery.Repeat(ctx); err != nil {
				r.problem("the database's recovery: %v", err)
			}
		})
	}
	if !r.settings.Strict { // there a fault is in force until the cluster is ready
		all.Go(func() { r.watchOutages(ctx) })
	}
	return func() { cancel(); all.Wait() }
}

// noteRecovery requires a reason for a closure. Prepared locks are lost only with a folder, and so not in a power cut.
func (r *run) noteRecovery() {
	r.mu.Lock()
	r.result.Recoveries++
	r.mu.Unlock()
	if !r.hasLostFolder.Load() && !r.closedByOperator.Load() {
		r.problem("the cluster was closed, though no node has lost its folder")
	}
}

// watchOutages records the times for which the cluster is closed, or has lost shards. They can outlast the faults that caused them.
func (r *run) watchOutages(ctx context.Context) {
	var note string // of the outage under way
	for turn := 0; workload.Sleep(ctx, 200*ms); turn++ {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		status, err := r.admin.Quorum(asking, r.cluster.Nodes()[turn%r.Nodes].Listen.Addr)
		cancel()
		switch isOut := status.Closed || len(status.Lost) > 0; {
		case err != nil || !status.Quorum:
		case isOut && note == "":
			note = fmt.Sprint("outage ", turn)
			r.out.Add(&history.Event{Kind: history.Stall, Note: note})
		case !isOut && note != "":
			r.out.Add(&history.Event{Kind: history.Unstall, Note: note})
			note = ""
		}
	}
}
