package shards

import (
	"maps"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/node/preparedlog"
)

// LogBatch is owner.Config.Log.
func (a *Agent) LogBatch(batch *wire.Changes) {
	if ack := a.Prepared.Take(batch, a.takeLocalAck); ack != nil {
		go a.takeLocalAck(ack) // the shard's mutex is held
	}
}

func (a *Agent) takeLocalAck(ack *wire.Ack) {
	ack.From = a.In.ID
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

// restoreSome reads the logs that are this node's to restore, and reports whether there may be more later.
func (a *Agent) restoreSome(m *placement.Map) (more bool) {
	marks := m.LostMarks()
	maps.DeleteFunc(marks, func(shard int, _ record.Mark) bool { return a.slots[shard].restoration.Load() != nil })
	isRestoring := len(marks) < len(m.Lost()) // which may come to nothing
	own, err := a.Holdings(marks)
	if err != nil {
		return true
	}
	maps.DeleteFunc(marks, func(shard int, _ record.Mark) bool { return own[shard].InMemory || own[shard].Position == 0 })
	best := map[int]uint64{}
	for shard, all := range a.Peers.Holdings(a.ctx, marks).Complete {
		if position := preparedlog.Restorable(all); position != 0 && own[shard].Position >= position {
			best[shard] = marks[shard].Log
		}
	}
	if len(best) == 0 {
		return len(marks) > 0 || isRestoring
	}
	a.promote(m, best)
	logs, err := a.Prepared.Read(best)
	if err != nil {
		a.Log.Error("cannot read the log of prepared locks", "err", err)
	}
	for shard, entries := range logs {
		a.slots[shard].restoration.Store(&restoration{marks[shard], entries})
		a.Stir(shard)
	}
	return true
}

// promote is rule 6 of package preparedlog.
func (a *Agent) promote(m *placement.Map, logs map[int]uint64) {
	promoted, overdue := make(chan struct{}, len(logs)), time.After(preparedlog.PromoteWithin)
	for shard, number := range logs {
		a.Prepared.Promote(shard, number, max(m.Shards[shard].Epoch, a.floor())+1, func() { promoted <- struct{}{} })
	}
	for range logs {
		select {
		case <-promoted:
		case <-overdue:
			return
		}
	}
}

// restore is the worker's part. The Steer that follows claims the shard.
func (a *Agent) restore(shard int, s record.Shard) {
	r := a.slots[shard].restoration.Load()
	if r == nil {
		return
	}
	defer a.slots[shard].restoration.Store(nil)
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
// If it names a new log, that is at logAt.
func markFromCore(m owner.Mark, before record.Mark, pair, logAt [2]string) record.Mark {
	if !m.IsSet() {
		return record.Mark{}
	}
	mark, disks := record.Mark{Holders: before.Holders, Stream: m.Stream, Log: m.Log}, before.Disks()
	if was := markToCore(before); m.Stream != was.Stream || m.Alone != was.Alone {
		mark.Holders = pair
	}
	if m.Log != before.Log {
		disks = logAt
	}
	if m.Log != 0 && disks != mark.Holders {
		mark.LogAt = disks
	}
	return mark
}
