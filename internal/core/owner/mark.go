package owner

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A Mark in a shard's record says that the shard may have prepared branches. It names two holders by their addresses,
// and outlives their incarnations and the raft group. This file has the owner's rules, and seal.go those of a holder.
//
//  1. An owner marks its shard once that has a prepared branch. The holders are itself and its standby.
//     It is the only holder if it has all the shards, or has found no standby for long: every other node may be full of prepared locks.
//  2. The write that names a standby, or ends a move, also makes the new pair the holders. A failover keeps the mark.
//  3. The shard is settled while the keepers have saved the mark, and it names the present pair. Only then is anything answered about
//     a prepared branch, or are its keys freed. That includes a RELEASE that finds no such branch, since a former holder may have one.
//     A refusal or a notice promises nothing, and does not wait for that. Otherwise a cycle through its transaction could stay hidden.
//  4. An owner clears the mark after a long time without prepared branches, or if it has none as it or the cluster stops.
//     From when it has asked for that, the shard is unsettled until a later record is saved.
//
// So every answer was given under a saved mark, with the change at both holders. A later mark names only nodes that have all answered
// changes, and a new raft group begins with the saved mark or a later one. Whichever mark is in force, either holder is therefore enough.
type Mark struct {
	Stream uint64 // from the owner that wrote it to its standby, or 0 if there is no mark
	Alone  bool   // that owner is the only holder, and Stream is the first of its epoch
	Log    uint64 // the number of its log (log.go). After a change of holders that is the earlier holders' for a moment
}

// IsSet reports whether there is a mark.
func (m Mark) IsSet() bool { return m.Stream != 0 }

// A marking is what a node remembers of a shard's mark.
type marking struct {
	since        int64         // the revision at which it first saw the mark as that is now, or saw it gone
	clearing     bool          // it has asked for the present record to be replaced by one without the mark
	lastPrepared clock.Time    // when the shard was last seen with a prepared branch, or was opened
	lastPaired   clock.Time    // when it lost its standby, or was opened
	reviewAt     clock.Time    // when some debt stops waiting for the mark, or 0
	releases     []owedRelease // that wait for the shard to be settled, and have no branch to be a debt of
}

type owedRelease struct {
	session *Session
	id      uint64
}

const (
	// defaultMarkKept spares a shard that prepares now and then a write and a save each time.
	defaultMarkKept = 10 * time.Minute
	// pairWithin outlasts several candidates, and leaves an Attach that has waited for them time to succeed.
	pairWithin = wire.LongestDoubt / 2
	// mostOwedReleases take 256 KiB. They are few as a rule, since a client releases only where it has asked for something.
	mostOwedReleases = 1 << 14
)

// followMark is told of a record that is about to replace the shard's.
func (s *shard) followMark(r Record) {
	if r.Mark != s.record.Mark {
		s.marking.since = r.Revision
	}
	if r.Revision != s.record.Revision {
		s.marking.clearing = false
	}
	if s.record.Standby != "" {
		s.marking.lastPaired = s.now
	}
}

func (s *shard) isMarkSaved() bool { return s.self.Saved >= s.marking.since }

// isSettled is rule 3.
func (s *shard) isSettled() bool {
	mark, st := s.record.Mark, s.streamTo(s.record.Standby)
	namesThisPair := st != nil && st.number == mark.Stream && st.heed == named && st.failure == ""
	return (mark.Alone || namesThisPair) && s.hasNamedLog() && s.isMarkSaved() && !s.marking.clearing
}

// awaitsMark reports whether answers about prepared branches must wait. They need not in a shard that has no mark and cannot get one,
// for want of a standby: no Prepare succeeds there, and nothing that ends there can come back.
func (s *shard) awaitsMark() bool {
	if mayHaveMark := s.record.Mark.IsSet() || !s.isMarkSaved(); mayHaveMark {
		return !s.isSettled()
	}
	return len(s.names) > 0 && (s.record.Standby != "" || s.isAlone())
}

// isAlone reports whether no standby is to be expected, because this node has the whole cluster's shards.
func (s *shard) isAlone() bool {
	return s.record.Standby == "" && s.record.Candidate == "" && s.o.servesAll()
}

func (o *Owner) servesAll() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !slices.Contains(o.announced, 0)
}

// steerMark is rules 1, 2 and 4. w is the record that the owner is about to write, with its standby.
func (s *shard) steerMark(w *Record) {
	log := w.Mark.Log
	if whole := s.steerLog(); whole != 0 && w.Standby == s.record.Standby {
		log = whole
	}
	lacksFirstLog := log == 0 && s.o.config.Log != nil // a mark without one would need an operator after a power cut
	switch {
	case s.marking.clearing || s.mayClearMark():
		s.marking.clearing, w.Mark = true, Mark{}
	case !w.Mark.IsSet() && (len(s.names) == 0 || lacksFirstLog):
	case w.Standby != "":
		w.Mark = Mark{Stream: w.Stream, Log: log}
	case log != w.Mark.Log || !w.Mark.Alone && (s.isAlone() || s.isLeftUnpaired()):
		w.Mark = Mark{Stream: handedStream(s.epoch), Alone: true, Log: log}
	}
	if len(s.names) > 0 || len(s.marking.releases) > 0 { // the record, or its being saved, may have settled the shard
		s.reviewDebts()
	}
	s.watchMark()
}

func (s *shard) mayClearMark() bool {
	isUnused := s.self.Stopping || s.now.Sub(s.marking.lastPrepared) >= s.o.config.MarkKept
	return s.record.Mark.IsSet() && len(s.names) == 0 && isUnused
}

// lacksHolder reports whether the mark names a second holder, though the shard has no standby.
func (s *shard) lacksHolder() bool {
	return s.record.Mark.IsSet() && !s.record.Mark.Alone && s.record.Standby == ""
}

func (s *shard) isLeftUnpaired() bool {
	return s.lacksHolder() && s.now.Sub(s.marking.lastPaired) >= pairWithin
}

// watchMark has the shard tended by the time that its mark is to change.
func (s *shard) watchMark() {
	if len(s.names) > 0 {
		s.marking.lastPrepared = s.now
	}
	if s.record.Mark.IsSet() && !s.mayClearMark() {
		s.tendBy(s.marking.lastPrepared.Add(s.o.config.MarkKept))
	}
	if s.lacksHolder() && !s.isLeftUnpaired() {
		s.tendBy(s.marking.lastPaired.Add(pairWithin))
	}
}

// tendMark does a slice of the work of a shard that is being served.
func (s *shard) tendMark() {
	if s.watchMark(); s.mayClearMark() || s.isLeftUnpaired() {
		s.stir()
	}
	m := &s.marking
	if s.isDue(m.reviewAt) {
		m.reviewAt = 0
		s.reviewDebts()
	}
	if s.tendBy(m.reviewAt); len(m.releases) == 0 || s.awaitsMark() {
		return
	}
	for effort := s.o.slice; effort > 0 && len(m.releases) > 0 && s.o.leased(s.now); effort-- {
		s.o.send(m.releases[0].session, s.newAnswer(m.releases[0].id, wire.Status_LOST))
		m.releases = m.releases[1:]
	}
	if len(m.releases) == 0 {
		m.releases = nil
	} else {
		s.tendBy(s.now)
	}
}

func (s *shard) reviewDebtsBy(at clock.Time) {
	s.marking.reviewAt = clock.Earliest(s.marking.reviewAt, at)
	s.tendBy(at)
}

// oweAnswerToRelease is for the RELEASE of a prepared transaction that has no branch here, while answers wait for the mark.
func (s *shard) oweAnswerToRelease(ss *Session, id uint64) {
	m := &s.marking
	if len(m.releases) == mostOwedReleases {
		m.releases = slices.DeleteFunc(m.releases, func(r owedRelease) bool { return !r.session.is(open) })
	}
	if len(m.releases) == mostOwedReleases {
		s.o.refuse(ss, "too many releases of prepared transactions wait for a standby")
		return
	}
	m.releases = append(m.releases, owedRelease{ss, id})
	s.o.agenda.set(&ss.reassure, s.now.Add(wire.Tick))
}

// HasPrepared reports whether the node has any prepared branch of a shard, or one whose end has yet to be answered.
func (o *Owner) HasPrepared(number int) (has bool) {
	s := o.shards[number]
	s.look(0, func() { has = len(s.names) > 0 })
	return has
}
