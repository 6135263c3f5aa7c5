package owner

import (
	"math"
	"strings"
	"time"
	"unsafe"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A head is all that another node needs of a branch, beside its records.
type head struct {
	id       deadlock.TxnID
	label    string
	priority int64
	born     int64
	lease    time.Duration // its client's
	verdict  *verdict      // nil unless it is a victim
}

// A branch is one transaction in one shard. It is found by its id, and merely bound to a session. Its shard's mutex guards it.
type branch struct {
	shard *shard // it never changes, not even when the branch is used again
	branchState

	prev, next *branch // among those of its session, under the session's mutex
}

type branchState struct {
	head
	locks   *locktable.Branch // nil once a victim's locks have been freed
	place   int               // in shard.list
	session *Session          // nil while the shard is frozen
	heard   clock.Time        // while it has no session: when its client was last heard, as of shard.frozenAt
	carried []*wire.Request   // while the shard is frozen: see carry.go

	began, lastCall clock.Time
	inStream        uint64 // the latest stream that has carried it
	settlement      bool
	draw            *draw
	wanted          wanting
}

// branchBytes is what a branch takes beside its label: itself, its places in the shard's map and list, and at worst a session of its own.
const branchBytes = int64(unsafe.Sizeof(branch{})+unsafe.Sizeof(Session{})) + 128

func branchOf(locks *locktable.Branch) *branch { return locks.Data.(*branch) }

// begin returns a new branch, which is bound to no session, or nil if memory is exhausted.
func (s *shard) begin(h head) *branch {
	locks := s.locks.Begin()
	if locks == nil {
		return nil
	}
	b, used := locks.Data.(*branch)
	if !used {
		b = &branch{shard: s}
		locks.Data = b
	}
	h.label = s.keepLabel(h.label, b.label)
	b.branchState = branchState{head: h, locks: locks, place: len(s.list), began: s.now, lastCall: s.now}
	locks.ID, locks.Label, locks.Priority, locks.Born = h.id, h.label, h.priority, h.born
	if !s.locks.Store().Charge(locks.Held, b.bytes()) {
		s.locks.Release(locks, s.now)
		return nil
	}
	s.branches[h.id], s.list = b, append(s.list, b)
	return b
}

func (b *branch) bytes() int64 { return branchBytes + int64(len(b.label)) }

// keepLabel copies a label whose bytes are borrowed. A program has few, so mostly there is a copy at hand.
func (s *shard) keepLabel(label, spare string) string {
	if label == spare {
		return spare
	}
	if label != s.label {
		s.label = strings.Clone(label)
	}
	return s.label
}

// release ends b. From then on nothing of it blocks anyone.
func (s *shard) release(b *branch) {
	if b.locks != nil {
		s.locks.Release(b.locks, s.now)
	}
	s.forget(b)
}

// forget is release but for the lock table.
func (s *shard) forget(b *branch) {
	s.mirrorEnd(b)
	s.o.unbind(b)
	s.setSettlement(b, false)
	s.o.rations.giveBack(b.draw)
	s.locks.Store().Refund(b.bytes())
	if b.verdict != nil {
		s.o.agenda.cancel(&b.verdict.timer)
	}
	b.locks, b.verdict = nil, nil
	last := len(s.list) - 1
	s.list[b.place], s.list[last].place = s.list[last], b.place
	s.list[last], s.list = nil, s.list[:last]
	delete(s.branches, b.id)
}

// reap ends b, unless it has left the session whose lease has run out. If it has very many waits, it only withdraws some, and says so.
func (s *shard) reap(b *branch, of *Session, now clock.Time) (more bool) {
	s.lock(now)
	ours := b.session == of
	if more = ours && b.locks != nil && s.locks.WithdrawSome(b.locks, s.now); ours && !more {
		if s.counts.Reaped++; b.locks != nil {
			s.locks.Reap(b.locks, s.now)
		}
		s.forget(b)
	}
	s.unlock()
	return more
}

func (s *shard) answerRelease(ss *Session, b *branch, r *wire.Request) {
	for b != nil && b.locks != nil && s.locks.ReleaseSome(b.locks, s.now) {
		id := b.id
		if s.letOthersIn(); s.state != serving || s.epoch != r.Epoch || !ss.is(open) {
			return // the client asks again
		}
		b = s.branches[id]
	}
	status := wire.Status_LOST
	if b != nil {
		if b.locks != nil {
			status = wire.Status_OK
		}
		s.release(b)
	}
	s.o.send(ss, s.newAnswer(r.Id, status))
}

func (s *shard) resumeAll(ss *Session, r *wire.Request) {
	if len(r.Txns) > wire.MaxResumed {
		s.o.refuse(ss, "a RESUME lists too many transactions")
		return
	}
	var lost []uint64
	for _, seq := range r.Txns {
		b := s.branches[deadlock.TxnID{Client: ss.client.id, Seq: seq}]
		if b != nil && b.session != ss && !s.resume(b, ss) {
			return
		}
		if b == nil || b.locks == nil {
			lost = append(lost, seq)
		}
	}
	reply := s.newAnswer(r.Id, wire.Status_OK)
	reply.Lost = lost
	s.o.send(ss, reply)
}

// resume moves b to a later session of its client, and reports whether that is still open.
func (s *shard) resume(b *branch, ss *Session) bool {
	if !s.o.rebind(b, ss) {
		return false
	}
	s.forgetRequests(b)
	if b.verdict != nil {
		b.session.mu.Lock()
		s.tellVictim(b)
		b.session.mu.Unlock()
	}
	return true
}

// forgetRequests is for a branch that leaves its session. The client says again what is still so. A wait that stayed could be granted
// after the client had given it up, and its answer be taken for that of a repeat.
func (s *shard) forgetRequests(b *branch) {
	if b.locks == nil {
		return
	}
	s.locks.Withdraw(b.locks, nil, 0, math.MaxUint64, s.now, nil)
	s.reporter.Resumed(b.locks)
	if b.locks.Progress() != wire.Progress_RUNNING {
		s.locks.SetProgress(b.locks, wire.Progress_RUNNING, 0, s.now)
	}
}

// weigh returns the weight of b, and notes whether that makes it a settlement.
func (s *shard) weigh(b *branch) (weight int64) {
	if b.locks != nil {
		weight = b.locks.Held.Weight()
	}
	s.setSettlement(b, weight >= settlementKeys)
	return weight
}

func (s *shard) setSettlement(b *branch, is bool) {
	if is && !b.settlement {
		s.o.settlements.Add(1)
	} else if b.settlement && !is {
		s.o.settlements.Add(-1)
	}
	b.settlement = is
}

// Txns yields the transactions in a shard, which must not be changed. It returns the shard's epoch, and whether that is being served.
func (o *Owner) Txns(number int, yield func(*locktable.Branch)) (epoch uint64, served bool) {
	s := o.shards[number]
	s.look(0, func() {
		for _, b := range s.list {
			if b.locks != nil {
				yield(b.locks)
			}
		}
		epoch, served = s.epoch, s.state == serving
	})
	return epoch, served
}
