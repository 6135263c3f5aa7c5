package owner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// A marked shard's prepared branches are also on two disks, so that they outlive both holders (mark.go). A log is a stream (stream.go)
// of those branches alone. The same batches go to two disks, as a rule the holders', and count as acknowledged once both have synced them.
// Package preparedlog is the disks' side, and has the argument for what a restart finds there.
//
//  1. An owner has one log at a time. It begins a new one, from an image, with each epoch and each standby.
//  2. The mark names a log once that is whole on its disks. The shard is settled only while the saved mark names the present log,
//     and an answer about a prepared branch also waits until the log has the change. So the log of any mark that can be in force
//     has every answered change.
//  3. A branch enters the log only once both holders have it in memory. So no holder can open the shard without a branch,
//     give its keys away, and leave a disk to bring it back.
//  4. For the same reason a kill takes two steps. The branch is condemned only once all copies and disks know that it is to be.
//     A Release needs no such care, since its transaction has been decided.
//  5. A disk that lags while the other goes on is left out of the next log, and a spare node's disk takes its place. It is taken in again
//     once it commits a trial in good time. Without a spare the log is never whole on its one disk, whose old copy nobody could notice.
//  6. A log that has outgrown its branches is begun again, so that keys which come and go leave nothing behind.
type disks struct {
	peer     string // the standby, or "" if there is none
	of       [2]disk
	leftOut  []string   // the nodes whose disks have lagged
	triedAt  clock.Time // when the log began, or those were last tried
	outgrown bool
}

type disk struct {
	node     string // or "" in place of a second disk
	position uint64 // as in wire.Ack
	lateAt   int    // for how many looks it has been behind the other without a commit
	heard    bool   // since the last look
}

const (
	// toLog stands in stream.to, and is no incarnation.
	toLog = "log"
	// tryDiskEvery bounds what a disk costs that passes its trial and then lags again: answers wait for standbyPatience each time.
	tryDiskEvery = 10 * time.Second
	// A log may take logGrowth times the shard's lock memory, and logSlack. An image takes less than twice that memory.
	logGrowth, logSlack = 4, 256 << 10
)

func (st *stream) isLog() bool { return st.disks != nil }

// isLoggable is rule 3.
func (b *branch) isLoggable() bool { return b.isPrepared() && b.prepared.change == 0 }

// hasNamedLog is rule 2's part of being settled.
func (s *shard) hasNamedLog() bool {
	log := s.streamTo(toLog)
	return s.o.config.Log == nil || log != nil && log.number == s.record.Mark.Log
}

// isLogged reports whether the disks have so many changes of b, or are not to have b.
func (s *shard) isLogged(b *branch, changes uint64) bool {
	log := s.streamTo(toLog)
	if log == nil {
		return true
	}
	m := log.members[b]
	return m == nil && !b.isLoggable() || m != nil && m.acked >= changes
}

// steerLog is rule 1. It returns the number of a log that a mark may name with the record's standby, or 0.
func (s *shard) steerLog() (whole uint64) {
	r, log := s.record, s.streamTo(toLog)
	hasHolders := r.Standby != "" || r.Mark.Alone || s.isAlone()
	isWanted := s.o.config.Log != nil && s.state == serving && (r.Mark.IsSet() || len(s.names) > 0) && hasHolders
	next := &disks{peer: r.Standby, triedAt: s.now}
	isOfThisPair := log != nil && isWanted && log.peer == r.Standby
	if isOfThisPair {
		next.leftOut = log.leftOut
	}
	if s.chooseDisks(next); isOfThisPair && !log.outgrown && log.nodes() == next.nodes() {
		if log.phase == caughtUp {
			return log.number
		}
		return 0
	}
	if s.endStreams((*stream).isLog); isWanted {
		log = s.beginStream(toLog)
		s.streams = slices.Insert(s.streams[:len(s.streams)-1], 0, log) // so the standby's disk works while its memory replays
		log.heed, log.disks = awaited, next
	}
	return 0
}

// chooseDisks takes the first two nodes that are not left out. If all are, the holders get another chance.
func (s *shard) chooseDisks(d *disks) {
	nodes := []string{s.self.ID}
	if d.peer != "" {
		nodes = append(append(nodes, d.peer), slices.DeleteFunc(slices.Clone(s.self.Spares), func(n string) bool { return n == d.peer })...)
	}
	if fit := slices.DeleteFunc(slices.Clone(nodes), func(n string) bool { return slices.Contains(d.leftOut, n) }); len(fit) > 0 {
		nodes = fit
	} else {
		d.leftOut = nil
	}
	if d.of = [2]disk{{node: nodes[0]}, {position: allChanges}}; len(nodes) > 1 {
		d.of[1] = disk{node: nodes[1]}
	}
}

func (d *disks) nodes() [2]string { return [2]string{d.of[0].node, d.of[1].node} }

// mayBeRestored is the last sentence of rule 5. An only holder's disk is trusted, since there is nothing to compare it with.
func (d *disks) mayBeRestored() bool { return d.peer == "" || d.of[1].node != "" }

func (s *shard) sendToDisks(batch *wire.Changes, nodes ...string) {
	for _, node := range nodes {
		if node == s.self.ID {
			s.o.config.Log(batch)
		} else if node != "" {
			s.o.config.Send(node, batch)
		}
	}
}

// takeDiskAck acknowledges to the stream what all of its disks have.
func (s *shard) takeDiskAck(log *stream, ack *wire.Ack) {
	if ack.Trial && s.now.Sub(log.triedAt) < standbyPatience/2 {
		log.leftOut = slices.DeleteFunc(log.leftOut, func(n string) bool { return n == ack.From })
		s.stir()
	}
	i := slices.IndexFunc(log.of[:], func(d disk) bool { return d.node == ack.From })
	if ack.Trial || i < 0 {
		return
	}
	d := &log.of[i]
	if d.heard = true; ack.Position > d.position {
		d.position, d.lateAt = ack.Position, 0
	}
	if ack.Logged > logGrowth*s.locks.Store().Bytes()+logSlack && log.number == s.record.Mark.Log {
		log.outgrown = true
		s.stir()
	}
	s.takeAck(log, &wire.Ack{Position: min(log.of[0].position, log.of[1].position), Missed: ack.Missed})
}

// lookAtDisks is rule 5. A standby that does not even answer probes is left to the rules for silent standbys.
func (s *shard) lookAtDisks(log *stream) {
	if len(log.leftOut) > 0 && s.now.Sub(log.triedAt) >= tryDiskEvery {
		trial := s.newChanges(log)
		log.triedAt, trial.Trial = s.now, true
		s.sendToDisks(trial, log.leftOut...)
	}
	for i := range log.of {
		d, other := &log.of[i], &log.of[1-i]
		if d.position < other.position && other.node != "" && (d.heard || d.node != log.peer) {
			d.lateAt++
		}
		if d.heard = false; time.Duration(d.lateAt)*probeEvery >= standbyPatience && !slices.Contains(log.leftOut, d.node) {
			log.leftOut = append(log.leftOut, d.node)
			s.stir()
		}
	}
}

// kill is the first step of rule 4, for a branch that a disk may have. It condemns any other.
func (s *shard) kill(b *branch, reason string) {
	if s.o.config.Log == nil || !b.isLoggable() {
		s.condemn(b, nil, reason, false)
	} else if b.prepared.killed == "" {
		killed := *b.prepared
		killed.killed = cmp.Or(reason, "it was killed")
		defer s.locks.Store().Unbound()() // a full node must still be able to kill
		s.setPrepared(b, &killed)
		s.markMirrored(b)
	}
}

// followCopies takes the steps of rules 3 and 4 that the copies of a prepared branch have come to allow.
func (s *shard) followCopies(b *branch) {
	switch p := b.prepared; {
	case !b.isPrepared() || s.state != serving:
	case p.change != 0 && s.isAtHolders(b):
		p.change = 0
		if log := s.streamTo(toLog); log != nil && !log.putOff(b) {
			s.enter(log, b)
		}
	case p.killed != "" && s.isCopied(b, b.changes):
		s.condemn(b, nil, p.killed, false)
	}
}

// Restore makes a sealed copy (seal.go) of a lost shard from the entries of its mark's log. Steer then claims the shard as with any other.
// It works in slices, as Steer does, and must not run beside that. It does nothing unless the shard is absent or sealed here.
func (o *Owner) Restore(number int, mark Mark, entries []*wire.Entry, now clock.Time) (err error) {
	s := o.shards[number]
	s.lock(now)
	if s.state == absent || s.state == sealed {
		err = s.restore(mark, entries)
	}
	s.unlock()
	return err
}

func (s *shard) restore(mark Mark, entries []*wire.Entry) error {
	s.drop()
	s.create()
	s.state, s.epoch, s.custody = promoted, 0, custody{} // no batch can replace it meanwhile
	for i, e := range entries {
		bound := s.locks.Store().Unbound() // as in a copy, prepared locks may pass the limit
		err := s.replayEntry(deadlock.TxnID{Client: e.Client, Seq: e.Txn}, e)
		if bound(); err != nil {
			s.state = sealed
			s.drop()
			return fmt.Errorf("the log of shard %d cannot be replayed: %w", s.number, err)
		}
		if len(e.Change) > batchBytes/defaultSlice {
			s.letOthersIn()
		} else {
			s.endSlice(i + 1)
		}
	}
	s.seal()
	s.custody = custody{first: mark.Stream, last: mark.Stream, restored: mark}
	return nil
}

// HasCustody reports whether the node's memory has the prepared branches of a shard under a mark, be they served, copied or sealed.
func (o *Owner) HasCustody(number int, mark Mark, isHolder bool) (has bool) {
	s := o.shards[number]
	s.look(0, func() { has = s.custody.allowsClaim(mark, isHolder) })
	return has
}
