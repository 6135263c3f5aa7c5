package world

import (
	"cmp"
	"slices"
	"time"

	"rowlock/internal/net/wire"
)

// A stream is the way of one shard's batches to another node, and of the answers. Each shard has its own, so they overtake one another.
type stream struct {
	shard         int
	from          *Node
	to            *incarnation
	batches, acks pipe
	owedSince     time.Duration // when the first batch left that has had no answer, or 0
	hasGap        bool          // the receiver has turned away the last batch, for lack of an earlier one that is yet to be sent again
}

func (n *Node) streamTo(to *incarnation, shard int) *stream {
	if i := slices.IndexFunc(n.streams[shard], func(st *stream) bool { return st.to == to }); i >= 0 {
		return n.streams[shard][i]
	}
	st := &stream{shard: shard, from: n, to: to}
	st.batches = pipe{from: &n.Process, to: &to.node.Process, receive: st.takeBatch, backsOff: st.note, ownReader: true, pumpOnce: st.batches.pump}
	st.acks = pipe{from: &to.node.Process, to: &n.Process, receive: st.takeAck, backsOff: st.note, ownReader: true, pumpOnce: st.acks.pump}
	n.streams[shard] = append(n.streams[shard], st)
	return st
}

// sendBatch is owner.Config.Send.
func (n *Node) sendBatch(to string, batch *wire.Changes) {
	st := n.streamTo(n.world.etcd.incarnations[to], int(batch.Shard))
	n.work()
	if st.batches.write(must(batch.MarshalVT())); batch.Log {
		n.world.noteSent(batch, st.to.node)
		return
	}
	st.owedSince = cmp.Or(st.owedSince, n.world.Now)
	st.stepMove(batch)
}

func (st *stream) stepMove(batch *wire.Changes) {
	if m := st.from.shards[st.shard].steered.move; m != nil && batch.Whole && !batch.Probe {
		st.from.world.After(0, func() { m.between(st.from, st.to.node) })
	}
}

func (st *stream) takeBatch(b []byte) {
	n, batch := st.to.node, new(wire.Changes)
	if len(b) == 0 || n.incarnation != st.to {
		return
	}
	must(0, batch.UnmarshalVTUnsafe(b))
	if batch.Log {
		st.takeLogBatch(batch)
		clear(b)
		return
	}
	n.latestStream[st.shard] = max(n.latestStream[st.shard], batch.Stream)
	var ack *wire.Ack
	answer := func(a *wire.Ack) {
		ack = a
		st.acks.write(must(a.MarshalVT()))
	}
	if last := n.Owner.TakeBatch(batch, answer, n.Clock()); last != nil {
		answer(last)
	}
	if ack != nil && !batch.Probe {
		st.hasGap = ack.Position < batch.Position
	}
	if w := n.world; w.Trace != nil {
		w.Logf("%s <- %s  %s", n.Name, st.from.Name, showBatch(batch, ack))
	}
	clear(b) // the owner only borrows it
	st.stepMove(batch)
}

func (st *stream) takeLogBatch(batch *wire.Changes) {
	n, answer := st.to.node, func(ack *wire.Ack) { st.acks.write(must(ack.MarshalVT())) }
	ack := n.log.Take(batch, answer)
	if ack != nil {
		answer(ack)
	}
	if w := n.world; w.Trace != nil {
		w.Logf("the disk of %s <- %s  %s", n.Name, st.from.Name, showBatch(batch, ack))
	}
}

func (st *stream) takeAck(b []byte) {
	if n, ack := st.from, new(wire.Ack); len(b) > 0 {
		must(0, ack.UnmarshalVT(b))
		ack.From = st.to.id
		n.touch(st.shard)
		if isLog := n.world.logs[logID{st.shard, ack.Stream}] != nil; !isLog {
			st.owedSince = 0
		}
		n.Owner.TakeAck(ack, n.Clock())
	}
}

func (st *stream) note(d time.Duration) {
	st.from.world.note(BadStream, st.to.node.Host, st.from.Host, d)
}

// Standby returns the node that n knows as the standby of a shard, or nil, and whether nothing is under way between the two.
func (n *Node) Standby(shard int) (_ *Node, idle bool) {
	in := n.world.etcd.incarnations[n.Record(shard).Standby]
	if in == nil {
		return nil, false
	}
	st := n.streamTo(in, shard)
	return in.node, len(st.batches.packets)+len(st.acks.packets) == 0 && st.owedSince == 0 && !st.hasGap
}

// StallStreams holds up a shard's batches, or their answers, for d.
func (w *World) StallStreams(shard int, d time.Duration) {
	for _, st := range w.streamsOf(shard) {
		if s := w.etcd.shards[shard]; s.Candidate != "" && st.to.id == s.Standby && !w.OneIn(4) {
			continue // so that only the candidate can hold up an answer
		}
		st.note(d)
		p := []*pipe{&st.batches, &st.acks}[w.Rand.IntN(2)]
		p.held = max(p.held, w.Now+d)
	}
}

// CutStreams loses some of a shard's batches and answers that are under way.
func (w *World) CutStreams(shard int) {
	for _, st := range w.streamsOf(shard) {
		st.note(0)
		for _, p := range []*pipe{&st.batches, &st.acks} {
			for i := range p.packets {
				if !w.OneIn(3) {
					p.packets[i].bytes = []byte{}
				}
			}
		}
	}
}

// streamsOf returns those that the shard's record calls for.
func (w *World) streamsOf(shard int) (streams []*stream) {
	s := w.etcd.shards[shard]
	for _, id := range slices.Compact([]string{s.Standby, s.Next, s.Candidate}) {
		if id != "" {
			streams = append(streams, s.owner.node.streamTo(w.etcd.incarnations[id], shard))
		}
	}
	return streams
}

// CannotReplaceStandby is rule 26.7. Either the standby or the candidate of a shard has failed n, and faults keep n from etcd, or have just done so.
func (n *Node) CannotReplaceStandby(shard int) bool {
	const overdue, timeToReplace = 50 * time.Millisecond, 400 * time.Millisecond
	w, r := n.world, n.Record(shard)
	silent := func(id string) bool {
		return slices.ContainsFunc(n.streams[shard], func(st *stream) bool {
			return st.to.id == id && st.owedSince != 0 && w.Now-st.owedSince > overdue
		})
	}
	between := func(f *Fault) bool {
		return slices.Contains([]Kind{Partition, OneWay, Delay, Stale}, f.Kind) && f.To+2*f.Extra+timeToReplace > w.Now && f.Among(n.Host|Etcd)
	}
	write := n.shards[shard].writing
	drops := write != nil && write.Standby == "" && write.Candidate == ""
	return (drops || silent(r.Standby) || silent(r.Candidate)) &&
		(w.etcd.resumes+timeToReplace > w.Now || w.etcd.lacksMajority() || slices.ContainsFunc(w.Faults, between))
}
