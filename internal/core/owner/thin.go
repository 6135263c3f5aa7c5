package owner

import (
	"math"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A short transaction that meets nobody gets no branch, only thin grants (see held.Thin). This file is all that knows of them.
// Whatever asks for the transaction by its id, or goes through all branches, has it inflated first.
//
// Its session counts it, but does not list it. It is inflated long before any lease can end, and reaped like any other.

// isPlain reports whether a LOCK asks for nothing but some keys.
func isPlain(r *wire.Request) bool {
	takes := r.Manner == wire.Manner_WAIT || r.Manner == wire.Manner_NO_WAIT || r.Manner == wire.Manner_TRY
	return takes && r.Shape == wire.Shape_KEYS && r.Frame == 0 && !r.More && r.Call != 0 &&
		!r.Mirror && !r.IsPrepared && r.Room == wire.Room_NOT_KEPT && r.Retreats == 0 && !r.Passes
}

// lockThin answers a LOCK with a thin grant if it can, and reports whether it has dealt with it.
func (s *shard) lockThin(ss *Session, r *wire.Request, keys []keyspace.Key) bool {
	id, store := deadlock.TxnID{Client: ss.client.id, Seq: r.Txn}, s.locks.Store()
	first := store.FindThin(id)
	if !isPlain(r) || s.spent() || first == nil && !s.mayBeginThin(ss, id) || first != nil && sessionOf(first) != ss {
		return false
	}
	ask := held.ThinAsk{
		ID: id, First: first, Call: r.Call, Mode: keyspace.Mode(r.Mode), Keys: keys, Total: int(r.Total), Extra: branchBytes + int64(len(r.Label)),
	}
	t := s.locks.LockThin(keyspace.Table(r.Table), &ask, !r.Holder && (first == nil || r.Manner != wire.Manner_WAIT), s.now)
	if t == nil {
		return false
	}
	s.countCall(r)
	answer := s.newBrief(r.Id)
	answer.Fence, answer.Entries, answer.Weight = s.nextFence(), uint64(t.Entries()), t.Weight()
	if r.Manner == wire.Manner_TRY && !t.Table.ID.IsSharded() {
		answer.Room = uint32(store.RoomAfter(t))
	}
	t.Data, t.Label, t.Priority, t.Born = ss, s.keepLabel(r.Label, t.Label), rank(r.Priority), r.Born
	ss.mu.Lock()
	isOpen := s.o.sendBrief(ss, answer)
	if first == nil && isOpen {
		ss.thin++
		ss.client.branches.Add(1)
	}
	if ss.mu.Unlock(); first == nil && !isOpen {
		s.locks.ReleaseThin(t, s.now) // no lease would end it
	}
	return true
}

func (s *shard) mayBeginThin(ss *Session, id deadlock.TxnID) bool {
	hasBranch := len(s.list) > 0 && (s.branches[id] != nil || len(s.handles) > 0 && s.handles[id] != nil)
	moves := slices.ContainsFunc(s.streams, func(st *stream) bool { return st.whole }) // it would be left for the freeze
	return !hasBranch && !moves && ss.client.branches.Load() < int64(s.o.config.MaxTxns)
}

func sessionOf(first *held.Thin) *Session { return first.Data.(*Session) }

// releaseThin answers the RELEASE of a transaction that has thin grants, and reports whether it is one.
func (s *shard) releaseThin(ss *Session, r *wire.Request) bool {
	first := s.locks.Store().FindThin(deadlock.TxnID{Client: ss.client.id, Seq: r.Txn})
	if first == nil || sessionOf(first) != ss {
		return false
	}
	s.locks.ReleaseThin(first, s.now)
	ss.mu.Lock()
	ss.thin--
	s.o.sendBrief(ss, s.newBrief(r.Id))
	s.o.noteLeft(ss)
	return true
}

// newBrief is newAnswer for one that gets no more than a thin grant's fields.
func (s *shard) newBrief(id uint64) *wire.Reply {
	r := &s.brief
	r.Kind, r.Id, r.Fence, r.Entries, r.Weight, r.Room = wire.Kind_ANSWER, id, 0, 0, 0, 0
	return r
}

// branch returns that of a transaction, or nil.
func (s *shard) branch(id deadlock.TxnID) *branch {
	if s.locks != nil {
		if first := s.locks.Store().FindThin(id); first != nil {
			s.locks.Store().Inflate(first)
		}
	}
	return s.branches[id]
}

// txns returns how many transactions have a branch or thin grants.
func (s *shard) txns() int {
	if s.locks == nil {
		return 0
	}
	thin, _ := s.locks.Store().ThinBranches()
	return len(s.list) + thin
}

// uncounted is how many branches are left of a pass through them all, until it has inflated those that were thin when it began.
const uncounted = math.MaxInt32

// inflateSome inflates a slice of the transactions that had begun by a time, and reports whether any of them is left.
func (s *shard) inflateSome(begunBy clock.Time) (more bool) {
	oldest := s.locks.Store().InflateOlder(begunBy + 1)
	return oldest != 0 && oldest <= begunBy
}

// inflated is locktable.Config.Inflated.
func (s *shard) inflated(locks *locktable.Branch, first *held.Thin) {
	b := s.attach(locks, head{id: first.ID, label: first.Label, priority: first.Priority, born: first.Born})
	b.began = first.Since
	for t := first; t != nil; t = t.Next {
		b.lastCall = t.Since
	}
	ss := sessionOf(first)
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s.o.watch(b, ss)
	ss.thin--
	ss.client.branches.Add(-1)
}
