package shards

import (
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/node/preparedlog"
	"rowlock/internal/notify"
)

// LogBatch is owner.Config.Log.
func (a *Agent) LogBatch(batch *wire.Changes) {
	if ack := a.Prepared.Take(batch, a.takeLocalAck); ack != nil {
		go a.takeLocalAck(ack) // the shard's mutex is held
	}
}

func (a *Agent) takeLocalAck(ack *wire.Ack) {
	ack.Local = true
	a.Server.TakeLocalAck(ack)
}

// dropObsoleteLogs is rule 4 of package preparedlog.
func (a *Agent) dropObsoleteLogs(shard int, s record.Shard) {
	switch {
	case !a.Prepared.Obsolete(shard, s.Epoch, s.Mark.Log):
	case a.slots[shard].save.revision.Load() < s.Revision:
		a.awaitSave(shard, s.Revision)
	default:
		a.Prepared.DropObsolete(shard, s.Epoch, s.Mark.Log)
	}
}

// Holdings says what this node has of the prepared branches under some marks. It holds beyond the agent's incarnation.
func (a *Agent) Holdings(marks record.Marks) (api.Holdings, error) {
	self, holdings := a.In.Self(), api.Holdings{}
	for shard, mark := range marks {
		if shard < 0 || shard >= len(a.slots) {
			continue
		}
		// The memory comes first. Once that has no copy, the log gains nothing that is answered.
		inMemory := a.Server.HasCustody(shard, markToCore(mark), mark.Names(self.Addr))
		position, err := a.Prepared.Position(shard, mark.Log)
		if err != nil && !inMemory {
			return nil, err
		}
		holdings[shard] = preparedlog.Holding{InMemory: inMemory, Position: position, Scratch: self.Scratch}
	}
	return holdings, nil
}

// A restoration is a log that has been read, on its way to the shard's worker.
type restoration struct {
	mark    record.Mark
	entries []*wire.Entry
	done    chan struct{}
}

// A node asks the others again after a pause that grows from the first of these to the second.
const askSoon, askSeldom = 20 * time.Millisecond, 500 * time.Millisecond

// restoreLost is rule 5 of package preparedlog. It can wait for a disk that hangs, so the end of the incarnation does not wait for it.
func (a *Agent) restoreLost() {
	for pause := askSoon; a.ctx.Err() == nil; pause = min(pause*5/4, askSeldom) {
		m, changed := a.In.View.Map()
		if a.restoreSome(m) {
			_ = clock.Sleep(a.ctx, pause)
			continue
		}
		pause = askSoon
		select {
		case <-changed:
		case <-a.ctx.Done():
		}
	}
}

// restoreSome restores the shards that are this node's to restore, and reports whether there may be more later.
func (a *Agent) restoreSome(m *placement.Map) (more bool) {
	marks := m.LostMarks()
	own, err := a.Holdings(marks)
	if err != nil {
		return true
	}
	for shard, h := range own {
		if h.InMemory || h.Position == 0 {
			delete(marks, shard)
		}
	}
	var restoring sync.WaitGroup
	defer restoring.Wait()
	for shard, all := range a.Peers.Holdings(a.ctx, marks).Complete {
		if position := preparedlog.Restorable(all); position != 0 && own[shard].Position >= position {
			restoring.Go(func() { a.readLog(shard, m.Shards[shard]) })
		}
	}
	return len(marks) > 0
}

// readLog returns once the shard's worker has dealt with the log.
func (a *Agent) readLog(shard int, s record.Shard) {
	mark, promoted := s.Mark, notify.New()
	a.Prepared.Promote(shard, mark.Log, max(s.Epoch, a.floor())+1, promoted.Send)
	select {
	case <-promoted:
	case <-time.After(preparedlog.PromoteWithin):
	}
	entries, err := a.Prepared.Read(shard, mark.Log)
	if err != nil {
		a.Log.Error("cannot read a shard's prepared locks", "shard", shard, "err", err)
		return
	}
	r := &restoration{mark, entries, make(chan struct{})}
	a.slots[shard].restoration.Store(r)
	a.Stir(shard)
	select {
	case <-r.done:
	case <-a.ctx.Done():
	}
}

// restore is the worker's part. The Steer that follows claims the shard.
func (a *Agent) restore(shard int, s record.Shard) {
	r := a.slots[shard].restoration.Swap(nil)
	if r == nil {
		return
	}
	defer close(r.done)
	if !s.Lost() || s.Mark != r.mark {
		return
	}
	if err := a.Server.Restore(shard, markToCore(r.mark), r.entries); err != nil {
		a.Log.Error("cannot restore a shard's prepared locks", "err", err)
		a.Prepared.Distrust(shard, r.mark.Log)
	}
}

func markToCore(m record.Mark) owner.Mark {
	return owner.Mark{Stream: m.Stream, Alone: len(m.Addrs()) == 1, Log: m.Log}
}

// markFromCore returns the mark of a record that names the given owner and standby, and replaces one with the mark before.
func markFromCore(m owner.Mark, before record.Mark, pair [2]string) record.Mark {
	if !m.IsSet() {
		return record.Mark{}
	}
	mark, disks := record.Mark{Holders: before.Holders, Stream: m.Stream, Log: m.Log}, before.Disks()
	if was := markToCore(before); m.Stream != was.Stream || m.Alone != was.Alone {
		mark.Holders = pair
	}
	if m.Log != before.Log {
		disks = pair
	}
	if m.Log != 0 && disks != mark.Holders {
		mark.LogAt = disks
	}
	return mark
}
