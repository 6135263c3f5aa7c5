package owner

import (
	"errors"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// This file says what becomes of a copy whose node is short of lock memory.
//
//  1. One without prepared locks is discarded. One with them never is, since their owner may be failing.
//  2. It sheds a branch that is not prepared and does not fit: all of it, and for good. Every answer says so until the owner has heard.
//     So nothing that is answered relies on that branch's copy, and a promotion reports it lost.
//  3. It takes every change of a prepared branch. So the owner refuses such a branch more than the room of which it last heard.
//     That news can be out of date. The difference comes out of the node's reserve, and beyond that passes its limit.
//  4. A standby that lacks a branch stays named until another has caught up. No such copy is newly named, or ends a move.

var errNoRoom = errors.New("it has no lock memory for the copy")

// makeRoom discards standbys' copies, the largest first, before the node would have to refuse any lock of its own.
// It spares a hundredth of lock memory, or the smallest mirrored transaction would lose its standby for nothing.
func (o *Owner) makeRoom(now clock.Time) {
	for memory := o.config.Memory; memory.Crowded() && o.spare.Load() > memory.Limit()/100; {
		largest, most := o.shards[0], int64(0)
		for _, s := range o.shards {
			s.look(now, func() {
				if s.intake.spare > most {
					largest, most = s, s.intake.spare
				}
			})
		}
		if largest.lock(now); largest.intake.spare > 0 {
			largest.discard(errNoRoom)
		}
		largest.unlock()
	}
}

// countSpare follows when a copy has changed its size, or has stopped being one.
func (s *shard) countSpare() {
	var bytes int64
	if s.standsBy() && len(s.names) == 0 { // one with prepared locks is not spare, since their owner may be failing
		bytes = s.locks.Store().Bytes()
	}
	s.o.spare.Add(bytes - s.intake.spare)
	s.intake.spare = bytes
}

// fitEntry replays an entry, or sheds its branch. An error is the end of the copy.
func (s *shard) fitEntry(e *wire.Entry) error {
	id := deadlock.TxnID{Client: e.Client, Seq: e.Txn}
	b, hasPrepared := s.branches[id], len(s.names) > 0
	if b != nil && b.isPrepared() {
		defer s.locks.Store().Unbound()()
		return s.replayEntry(id, e)
	}
	if isShed := b == nil && !e.First && s.intake.sheds > 0; isShed {
		if goesOn := len(e.Change) > 0 || e.Head.GetMirrored(); goesOn && !hasPrepared {
			return errNoRoom // only a new copy can be whole
		}
		return nil
	}
	err := s.replayEntry(id, e)
	if hasPrepared && errors.Is(err, errNoRoom) {
		s.shed(id)
		return nil
	}
	return err
}

func (s *shard) shed(id deadlock.TxnID) {
	if b := s.branches[id]; b != nil {
		s.release(b)
	}
	in := &s.intake
	in.sheds, in.shed = in.sheds+1, append(in.shed, &wire.Cutoff{Client: id.Client, Txn: id.Seq, Entry: in.entries})
}

// forgetShed is told of how many the owner has heard. It changes no element, since answers share them.
func (in *intake) forgetShed(heard uint64) {
	if heard >= in.sheds {
		in.shed = nil
	} else if unheard := in.sheds - heard; unheard < uint64(len(in.shed)) {
		in.shed = in.shed[len(in.shed)-int(unheard):]
	}
}

// A shortage is what an owner has heard of a copy's want of room.
type shortage struct {
	sheds uint64 // as in wire.Ack
	room  int64  // likewise
	lacks int    // members that have been shed
}

// noteShortage comes before anything is answered for the entries that ack covers.
func (s *shard) noteShortage(st *stream, ack *wire.Ack) {
	for _, shed := range ack.Shed {
		if m := st.members[s.branches[deadlock.TxnID{Client: shed.Client, Seq: shed.Txn}]]; m != nil && !m.shed && m.entered <= shed.Entry {
			m.shed, m.acked, st.lacks = true, allChanges, st.lacks+1
			s.payLater(m.branch)
			s.stir()
		}
	}
	st.sheds, st.room = max(st.sheds, ack.Sheds), ack.Room
}

// noteEnded is for a member that leaves st.
func (s *shard) noteEnded(st *stream, m *member) {
	if m.shed {
		if st.lacks--; st.lacks == 0 {
			s.stir()
		}
	}
}

// standbysRoomFor is rule 3. It returns how many bytes a call may add to b.
func (s *shard) standbysRoomFor(b *branch) (bytes int64, isBounded bool) {
	if b.isPrepared() {
		if st := s.streamTo(s.record.Standby); st != nil {
			return st.room - st.charged, true
		}
	}
	return 0, false
}
