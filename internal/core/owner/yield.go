package owner

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// Only a client can make its transaction yield, or tell that it is idle. An owner says who waits for it (WANTED).

// wanting is what a branch keeps for that.
type wanting struct {
	stuckCall   uint64         // the one that its client has said waits elsewhere
	silence     *silenceWatch  // nil until it has been awaited: see silence.go
	hiddenSince clock.Time     // unless 0, since when one of its calls has waited for a shard that is away
	heldUp      *deadlock.Wait // what the latest WANTED for that has said
	blocking    []blocking     // for the idle limits
}

func (s *shard) noteProgress(b *branch, r *wire.Request) {
	progress := r.Progress
	if b == nil || b.verdict != nil || progress < wire.Progress_RUNNING || progress > wire.Progress_UNREACHED {
		return
	}
	if progress == wire.Progress_UNREACHED {
		s.answerUnreached(b, r)
		return
	}
	if progress == wire.Progress_YIELDED {
		s.noteYield(b, r.Blocker)
		progress = wire.Progress_RUNNING
	}
	if b.wanted.stuckCall, b.wanted.hiddenSince = r.Call, 0; r.AgeNs > 0 {
		b.wanted.hiddenSince = max(s.now.Add(-claimed(r.AgeNs)), 1)
	}
	s.locks.SetProgress(b.locks, progress, r.Call, s.now)
}

// wanted is locktable.Config.Wanted.
func (s *shard) wanted(holder *locktable.Branch, by locktable.Block) {
	b := branchOf(holder)
	b.wanted.heldUp = new(by.Wait())
	reply := s.newNotice(wire.Kind_WANTED, b)
	reply.Call, reply.Blocker = b.wanted.stuckCall, s.blocker(&by)
	s.tell(b, reply)
}

// A Yield is one that a waiter at this node brought about.
type Yield struct {
	At     clock.Time
	HeldUp deadlock.Wait // its Holder is the one that yielded
	// What it was stuck behind, by its client's word. Stuck has no Holder if the shard was away.
	Shard int
	Stuck deadlock.Wait
}

// noteYield believes one YIELDED for each WANTED, so that a client cannot invent yields and push out those of others.
// Who yielded and who waited are this node's own knowledge. Only the obstacle is the client's word.
func (s *shard) noteYield(b *branch, obstacle *wire.Blocker) {
	if b.wanted.heldUp == nil {
		return
	}
	said := deadlock.WaitOf(obstacle.GetWait())
	stuck := deadlock.Wait{Waiter: b.id, Label: b.label, Holder: said.Holder, Table: said.Table, Mode: said.Mode, Keys: said.Keys.Short()}
	s.counts.Yields++
	s.o.history.addYield(Yield{At: s.now, HeldUp: *b.wanted.heldUp, Shard: int(obstacle.GetShard()), Stuck: stuck})
	b.wanted.heldUp = nil
}

// recallPart is locktable.Config.RecallPart.
func (s *shard) recallPart(holder *locktable.Branch, call uint64, early bool) {
	reply := s.newNotice(wire.Kind_RECALL, branchOf(holder))
	reply.Call, reply.Early, reply.Aside = call, early, !early
	s.tell(branchOf(holder), reply)
}
