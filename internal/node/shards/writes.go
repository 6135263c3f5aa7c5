package shards

import (
	"context"
	"math"
	"sync"
	"time"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/notify"
)

// namingWait is how long the naming of a standby waits for the owner's other candidates. Every node hears of each write,
// so with one for each shard, a large cluster that starts or loses a zone would do little else (journal/placing-standbys.md).
const namingWait = 250 * time.Millisecond

// A write is to replace one shard's record.
type write struct{ old, next record.Shard }

// canWait is true of the naming of a standby, unless answers are waiting for the one that it replaces, or for a new mark.
func (w write) canWait() bool {
	return w.old.Candidate.ID != "" && w.next.Standby == w.old.Candidate && !w.old.Silent && !w.next.Mark.IsSet()
}

// writes are those that wait for etcd, the latest for each shard. They go together.
type writes struct {
	mu      sync.Mutex
	byShard map[int]write
	added   notify.Signal
}

func (ws *writes) add(shard int, old, next record.Shard) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.byShard == nil {
		ws.byShard = map[int]write{}
	}
	ws.byShard[shard] = write{old, next}
	ws.added.Send()
}

// take returns them all, unless all can wait, and they are fewer than are expected. It then reports that some wait.
func (ws *writes) take(expected int) (all map[int]write, waiting bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, w := range ws.byShard {
		if !w.canWait() || len(ws.byShard) >= expected {
			all, ws.byShard = ws.byShard, nil
			break
		}
	}
	return all, len(ws.byShard) > 0
}

func (a *Agent) keepWriting() {
	var overdue <-chan time.Time
	for {
		expected, stagger := 0, time.Duration(0)
		select {
		case <-a.writes.added:
			own, all := a.candidates()
			// If a thousand owners wrote at once, etcd would stall for seconds, and their leases with it.
			if expected, stagger = own, min(a.In.Crowd(), placement.Crowd(all)).Stagger(time.Second); stagger > 0 {
				expected = math.MaxInt
			}
		case <-overdue:
		case <-a.ctx.Done():
			return
		}
		switch all, waiting := a.writes.take(expected); {
		case !waiting:
			overdue = nil
			a.write(all)
		case overdue == nil:
			overdue = time.After(namingWait + stagger)
		}
	}
}

// candidates counts the shards that have one.
func (a *Agent) candidates() (own, all int) {
	m, _ := a.In.View.Map()
	for i := range m.Shards {
		if s := &m.Shards[i]; s.Candidate.ID != "" {
			if all++; s.Owner.ID == a.In.ID {
				own++
			}
		}
	}
	return own, all
}

// write has each shard looked at again after a pause, in case its write has had no effect.
func (a *Agent) write(all map[int]write) {
	var changes []placement.Change
	m, _ := a.In.View.Map()
	for shard, w := range all {
		if m.Shards[shard].Revision == w.old.Revision {
			changes = append(changes, placement.Rewrite(shard, w.old, w.next))
			defer time.AfterFunc(retryAfter, func() { a.Stir(shard) })
		}
	}
	if len(changes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(a.ctx, placement.CallLimit)
	defer cancel()
	if err := a.In.Apply(ctx, changes...); err != nil {
		a.Log.Debug("shards' records could not be written", "shards", len(changes), "err", err)
	}
}
