package chaos

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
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

func (r *run) noteRecovery() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Recoveries++
}

// noteLostFolder is for a node's folder, or its log of prepared locks, that is emptied or replaced by an old copy.
func (r *run) noteLostFolder(node int) { r.lostFolders.Store(r.cluster.Nodes()[node].Addr, true) }

func (r *run) hasLostFolder(addr string) bool {
	_, has := r.lostFolders.Load(addr)
	return has
}

// checkClosures requires a reason for each closure that no operator has asked for.
func (r *run) checkClosures() {
	var logs []byte
	for _, n := range r.cluster.Nodes() {
		log, _ := os.ReadFile(n.Log) // without it, a closure has no reason
		logs = append(logs, log...)
	}
	excused, unexcused := judgeLosses(logs, r.hasLostFolder)
	for _, loss := range unexcused {
		r.problem("a recovery has given up a shard with a good folder: %s", loss)
	}
	r.mu.Lock()
	wasClosed := r.result.Recoveries > 0
	r.mu.Unlock()
	if wasClosed && excused == 0 && !r.closedByOperator.Load() {
		r.problem("the cluster was closed, though no shard had lost its prepared locks")
	}
}

var missingLocks = regexp.MustCompile(`"prepared locks are missing" .*holders=(\S+) disks=(\S+) if_lost=true`)

// judgeLosses is rule 27.3, for the shards that the nodes' logs say a recovery has found lost. Each disk of such a shard's log
// must have lost its folder, unless its two holders had only one disk between them. So one bad folder excuses nothing.
func judgeLosses(logs []byte, hasLostFolder func(addr string) bool) (excused int, unexcused []string) {
	for _, loss := range missingLocks.FindAllStringSubmatch(string(logs), -1) {
		holders, disks := strings.Split(loss[1], ","), strings.Split(loss[2], ",")
		if len(disks) < len(holders) || len(slices.DeleteFunc(disks, hasLostFolder)) == 0 {
			excused++
		} else {
			unexcused = append(unexcused, loss[0])
		}
	}
	return excused, unexcused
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
