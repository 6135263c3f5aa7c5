package shards

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/owner"
)

// A save is what the agent knows of the keepers' copy of one shard's record.
type save struct {
	asked    int64 // the latest revision that they have been asked for
	revision atomic.Int64
	call     context.CancelFunc // ends that question
}

func (a *Agent) self(shard int, s record.Shard, spares []record.Owner) owner.Self {
	addr, ids := a.In.Self().Addr, make([]string, len(spares))
	for i, spare := range spares {
		ids[i] = spare.ID
	}
	return owner.Self{ID: a.In.ID, Spares: ids, Holder: s.Mark.Names(addr), Saved: a.slots[shard].save.revision.Load(), Stopping: a.Stopping() || a.clearing.Load() > 0,
		Named: slices.Contains([]string{s.Owner.Addr, s.Standby.Addr, s.Incoming().Addr}, addr)}
}

// awaitSave has a shard stirred once the keepers have a revision of its record. The shard's worker does not wait for that.
func (a *Agent) awaitSave(shard int, revision int64) {
	s := &a.slots[shard].save
	if revision <= s.asked {
		return
	}
	if s.call != nil {
		s.call()
	}
	ctx, cancel := context.WithCancel(a.ctx)
	s.asked, s.call = revision, cancel
	a.workers.Go(func() {
		defer cancel()
		if a.AwaitSaved(ctx, record.Checkpoint{Cluster: a.In.Cluster(), Revision: revision}) == nil {
			for known := s.revision.Load(); known < revision && !s.revision.CompareAndSwap(known, revision); {
				known = s.revision.Load()
			}
			a.Stir(shard)
		}
	})
}

// claim asks for a lost shard, whose prepared locks this node has. A node that remembers still higher epochs has the shard raised later.
func (a *Agent) claim(shard int, s record.Shard) {
	self, floor := a.In.Self(), a.floor()
	if s.OutOfEpochs(floor) {
		return
	}
	a.writes.add(shard, s, record.Shard{Owner: self.Owner(), Epoch: max(s.Epoch, floor) + 1, Mark: s.Mark})
}

// floor returns what the epoch of a claim must be above.
func (a *Agent) floor() uint64 {
	self := a.In.Self()
	return max(a.In.Cluster().Floor, self.Floor, self.Forgotten)
}

const (
	// clearWithin is for a write and a save, which take some 15 ms. A mark that stays only makes the next full start wait for its holders.
	clearWithin    = placement.CallLimit
	clearPollEvery = 2 * time.Millisecond
)

// ClearMarks is for when the node or its cluster is about to stop. It returns once its shards without prepared locks have no marks,
// and that is saved. After a full stop, those shards then begin again whichever nodes return.
func (a *Agent) ClearMarks(ctx context.Context) {
	a.clearing.Add(1)
	defer a.clearing.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, clearWithin)
	defer cancel()
	for cleared := false; ; cleared = true {
		m, _ := a.In.View.Map()
		unused := slices.DeleteFunc(m.Owned(a.In.ID), func(shard int) bool {
			return !m.Shards[shard].Mark.IsSet() || a.Server.HasPrepared(shard)
		})
		if len(unused) == 0 {
			if cleared {
				_ = a.AwaitSaved(ctx, record.Checkpoint{Cluster: a.In.Cluster(), Revision: m.Version}) // or else the marks may stay
			}
			return
		}
		if !cleared {
			for _, shard := range unused {
				a.Stir(shard)
			}
		}
		if clock.Sleep(ctx, clearPollEvery) != nil {
			return
		}
	}
}
