package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/fifo"
	"rowlock/internal/core/held"
	"rowlock/internal/net/wire"
)

// A window is the batches of a stream that have yet to be acknowledged. Any may be lost. While the copy owes an answer it is probed,
// and if it then says that it has missed one, all go again.
type window struct {
	position  uint64 // of the first
	batches   []batch
	bytes     int64
	acked     uint64 // items
	fullAt    uint64 // the position of the first batch since the stream was last full
	owesBatch bool   // one is to go even if it is empty, since its answer will show that the copy has caught up

	lookAt   clock.Time // for an answer, or 0
	looks    int        // so far. They count in place of time, so that the node does not blame its own pause on the copy
	owedFrom int        // the look at which the copy began to owe the answer that it does
}

type batch struct {
	changes *wire.Changes
	items   []item
	sent    int // at which look
}

func (w *window) owesAnswer() bool { return len(w.batches) > 0 || w.looks != w.owedFrom }

const (
	// batchBytes are replayed in about a tenth of a millisecond.
	batchBytes = 32 << 10
	// A window carries 500 MB a second between zones. Once it has all its batches, further changes share the next.
	windowBytes, windowBatches = 512 << 10, 64
	// fewBatches let one be on its way while a disk commits the other.
	fewBatches = 2

	probeEvery = wire.LongAfter / 2
	// An idle copy of mirrored branches is asked now and then whether it is still there.
	probeIdleEvery = time.Second

	// standbyPatience is how long answers wait for a silent standby before another is asked for. It outlasts one retransmission by TCP.
	standbyPatience = 3 * wire.LongAfter
	// victimPatience leaves time to replace such a standby, and else to drop it within a victim's grace.
	victimPatience = wire.VictimGrace - wire.LongAfter
	// frozenPatience is a third of a client's lease, and copyPatience is for a stream that holds up nobody.
	frozenPatience, copyPatience = wire.DefaultLease / 3, 2 * time.Second
)

// pump ends each step of a shard that has streams. It sends what the step has queued, and has tend do the rest.
func (s *shard) pump() {
	var due clock.Time
	for _, st := range s.streams {
		if st.hasRoom() && (s.hasBatch(st) || st.owesBatch) {
			s.send(st, s.nextBatch(st))
		}
		if due = clock.Earliest(due, st.lookAt); st.hasRoom() && (s.hasBatch(st) || st.hasToFill()) {
			due = s.now
		}
	}
	s.tendBy(due)
}

// hasBatch reports whether what is queued is to leave now. Prepared branches make many small changes, and a batch for each would
// overload a node that is behind. So those share the next batch while fewBatches are unanswered.
func (s *shard) hasBatch(st *stream) bool {
	mayShare := len(s.names) > 0 && len(st.batches) >= fewBatches && st.charged-st.bytes < batchBytes/4
	return len(st.queue) > 0 && !mayShare
}

func (st *stream) hasRoom() bool {
	return st.failure == "" && st.bytes < windowBytes && len(st.batches) < windowBatches
}

func (s *shard) tendBy(due clock.Time) {
	if due != 0 && (s.tendAt == 0 || due < s.tendAt) {
		s.tendAt = due
		s.o.agenda.set(&s.tending, due)
	}
}

// tend does a slice of what a shard's streams, its debts, or its being a copy, have left to do.
func (s *shard) tend(now clock.Time) {
	s.lock(now)
	s.tendAt = 0
	for _, st := range s.streams {
		if s.isDue(st.lookAt) {
			s.probe(st)
		}
		s.findAwaited(st)
		if st.hasRoom() {
			s.fill(st)
		}
	}
	if s.state == serving {
		s.tendMark()
	} else if s.isCopy() || s.state == sealed {
		s.tidyCopy()
	}
	s.sweepDebts()
	var images []*held.Image
	for _, st := range s.streams {
		if len(st.imaging) > 0 && st.imaging[0].image != nil {
			images = append(images, st.imaging[0].image)
		}
	}
	s.unlock()
	// To unpack keys takes ten times as long as to send them, and needs no mutex. Only tend reads the images in those lists.
	for _, image := range images {
		image.ReadAhead(s.o.config.GiveWay)
	}
}

func (s *shard) newChanges(st *stream) *wire.Changes {
	return &wire.Changes{
		Shard: uint32(s.number), Epoch: s.epoch, Stream: st.number, Position: st.position + uint64(len(st.batches)),
		Revision: s.record.Revision, Whole: st.whole, Sheds: st.sheds, Log: st.isLog(),
	}
}

func (s *shard) send(st *stream, batch *wire.Changes) {
	if st.isLog() {
		s.sendToDisks(batch, st.of[0].node, st.of[1].node)
	} else {
		s.o.config.Send(st.to, batch)
	}
}

func (s *shard) nextBatch(st *stream) *wire.Changes {
	b, bytes := batch{changes: s.newChanges(st), sent: st.looks}, int64(0)
	for len(st.queue) > 0 && len(b.items) < s.o.slice && (bytes == 0 || bytes+st.queue[0].bytes <= batchBytes) {
		it := st.queue[0]
		st.queue, bytes = fifo.Delete(st.queue, 0), bytes+it.bytes
		b.items, b.changes.Entries = append(b.items, it), append(b.changes.Entries, it.entry)
	}
	if len(st.queue) == 0 {
		b.changes.Last, st.owesBatch = st.owesBatch && st.phase == full && st.heard != nil, false
	}
	if st.isLog() {
		b.changes.Whole = st.phase != filling && st.queued-uint64(len(st.queue)) >= st.goal && st.mayBeRestored()
	}
	if !st.owesAnswer() {
		st.lookAt = s.now.Add(probeEvery)
	}
	st.batches, st.bytes = append(st.batches, b), st.bytes+bytes
	return b.changes
}

func (s *shard) probe(st *stream) {
	wasSilent := s.isSilent(st)
	st.looks, st.lookAt = st.looks+1, s.now.Add(probeEvery)
	if s.holdsUpVictim(st) && len(s.names) == 0 { // a cycle's end comes before mirrored locks, and after prepared ones
		st.heed = dismissed
		s.stir()
	} else if !wasSilent && s.isSilent(st) {
		s.stir()
	}
	if st.heed == named && s.isSilent(st) {
		s.lookForEnds(st)
	}
	if st.isLog() {
		s.lookAtDisks(st)
	}
	probe := s.newChanges(st)
	probe.Probe = true
	s.send(st, probe)
}

func (w *window) timeSince(look int) time.Duration { return time.Duration(w.looks-look) * probeEvery }

func (s *shard) isSilent(st *stream) bool {
	silence := st.timeSince(st.owedFrom)
	switch {
	case st.heard != nil:
		return silence >= frozenPatience
	case st.heed == ignored:
		return silence >= copyPatience
	}
	return silence >= standbyPatience
}

// TakeAck sends the answers and frees the keys that were waiting for a copy.
func (o *Owner) TakeAck(ack *wire.Ack, now clock.Time) {
	s := o.shard(int(ack.Shard))
	if s == nil {
		return
	}
	s.lock(now)
	for _, st := range s.streams {
		if st.number == ack.Stream && st.isLog() {
			s.takeDiskAck(st, ack)
		} else if st.number == ack.Stream {
			s.takeAck(st, ack)
		}
	}
	s.unlock()
}

func (s *shard) takeAck(st *stream, ack *wire.Ack) {
	if ack.Discarded != "" { // no epoch can begin with that copy, so nobody need wait for the record to drop it
		s.fail(st, ack.Discarded)
		st.members = nil
		s.reviewDebts()
	}
	if st.failure != "" || ack.Position < st.position || ack.Position > st.position+uint64(len(st.batches)) {
		return
	}
	if s.noteShortage(st, ack); ack.Position > st.position || len(st.batches) == 0 {
		s.advance(st, ack.Position)
	}
	if ack.Missed {
		for _, b := range st.batches {
			s.send(st, b.changes)
		}
	}
}

// advance notes that the copy is there, and has the batches before position.
func (s *shard) advance(st *stream, position uint64) {
	if s.isSilent(st) {
		s.stir()
	}
	var members []*member
	for ; st.position < position; st.position++ {
		items, bytes := st.batches[0].items, int64(0)
		for _, it := range items {
			if bytes += it.bytes; it.of != nil && it.changes > it.of.acked {
				it.of.acked, members = it.changes, append(members, it.of)
				s.stopLacking(st, it.of)
			}
		}
		s.refund(st, bytes)
		st.batches, st.bytes, st.acked = fifo.Delete(st.batches, 0), st.bytes-bytes, st.acked+uint64(len(items))
	}
	s.expectAnswer(st)
	s.forgetEnds(st)
	if st.phase == full && st.acked >= st.goal && st.position > st.fullAt && (st.heard == nil || len(st.batches) == 0 && !st.owesBatch) {
		st.phase = caughtUp
		s.stir()
	} else if s.isOverdue(st) {
		s.stir()
	}
	for i, m := range members {
		if i == defaultSlice {
			s.reviewDebts()
			break
		}
		s.payDebts(m.branch)
	}
}

// expectAnswer gives a standby no new patience for a batch that has waited already. Otherwise a slow one could hold up keys for long.
func (s *shard) expectAnswer(st *stream) {
	st.lookAt, st.owedFrom = clock.Earliest(st.lookAt, s.now.Add(probeEvery)), st.looks
	if len(st.batches) > 0 {
		if st.heed == named && !st.whole {
			st.owedFrom = st.batches[0].sent
		}
	} else if len(st.members) > 0 || st.isLog() && len(st.leftOut) > 0 {
		st.lookAt = s.now.Add(probeIdleEvery)
	} else {
		st.lookAt = 0
	}
}
