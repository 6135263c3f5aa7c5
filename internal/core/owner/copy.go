package owner

import (
	"errors"
	"fmt"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/held"
	"rowlock/internal/net/wire"
)

// A copy is an ordinary shard that replays another node's stream (stream.go). It has no waits and no sessions, and once it has all,
// it is opened just as a frozen shard is. Each span of time in the stream counts from when it arrives, which is later, and so safe.

// An intake is how far a copy has come.
type intake struct {
	stream, position uint64
	silences         map[uint64]time.Duration // by client
	change           held.Change              // scratch space
}

var errNoRoom = errors.New("this node has no lock memory for it")

func (s *shard) isCopy() bool { return s.state == copying || s.state == copied }

// TakeChanges replays a batch, and reports whether the node now has all of that shard and epoch. A batch that is out of turn changes nothing.
// After any other failure the copy is gone. It must not run beside Open, Drop or another TakeChanges of that shard.
func (o *Owner) TakeChanges(batch *wire.Changes, now clock.Time) (complete bool, err error) {
	s := o.shard(int(batch.Shard))
	if s == nil {
		return false, fmt.Errorf("there is no shard %d", batch.Shard)
	}
	s.lock(now)
	if err = s.turnTo(batch); err == nil {
		if err = s.replay(batch); err != nil {
			s.drop()
		}
	}
	complete = s.state == copied && s.epoch == batch.Epoch
	s.mu.Unlock()
	return complete, err
}

// turnTo checks that batch comes next, and starts an empty copy if it begins a later stream.
func (s *shard) turnTo(batch *wire.Changes) error {
	in := &s.intake
	later := s.epoch < batch.Epoch || s.epoch == batch.Epoch && in.stream < batch.Stream
	switch {
	case batch.Position == 0 && (s.state == absent || s.isCopy() && later):
		s.drop()
		s.create()
		s.state, s.epoch, *in = copying, batch.Epoch, intake{stream: batch.Stream, silences: map[uint64]time.Duration{}}
	case s.state != copying || s.epoch != batch.Epoch || in.stream != batch.Stream || in.position != batch.Position:
		return fmt.Errorf("batch %d of stream %d of shard %d at epoch %d is out of turn", batch.Position, batch.Stream, s.number, batch.Epoch)
	}
	in.position++
	return nil
}

func (s *shard) replay(batch *wire.Changes) error {
	for i, e := range batch.Entries {
		if err := s.replayEntry(e); err != nil {
			return err
		}
		if s.locks.Store().Busy() {
			s.locks.Work(s.now)
		}
		s.endSlice(i + 1)
	}
	if batch.Last {
		s.frozenAt = s.now
		s.inSlices(func(b *branch) { b.heard = s.frozenAt.Add(-s.intake.silences[b.id.Client]) })
		s.state, s.intake.silences = copied, nil
	}
	return nil
}

func (s *shard) replayEntry(e *wire.Entry) error {
	id := deadlock.TxnID{Client: e.Client, Seq: e.Txn}
	b := s.branches[id]
	if h := e.Head; b == nil && h != nil {
		if b = s.begin(head{id: id, label: h.Label, priority: h.Priority, born: h.Born, lease: time.Duration(h.LeaseNs)}); b == nil {
			return errNoRoom
		}
		if h.Drawn > 0 {
			b.draw = s.o.rations.count(nil, drawers(e.Client, h.Caller), h.Drawn)
		}
	}
	if b != nil && len(e.Waits) > 0 {
		b.carried = e.Waits
	}
	if e.Silence != nil {
		s.intake.silences[e.Client] = max(time.Duration(e.Silence.Ns), 0)
	}
	switch {
	case b == nil || b.locks == nil && len(e.Change) > 0:
		return fmt.Errorf("the stream changes %v, which the copy does not have", id)
	case e.Head.GetVerdict() != nil:
		s.replayVerdict(b, e.Head.Verdict)
	case len(e.Change) > 0:
		return s.replayChange(b, e.Change)
	case e.End:
		s.release(b)
	}
	return nil
}

func (s *shard) replayVerdict(b *branch, v *wire.Verdict) {
	deadline := s.now.Add(time.Duration(v.GraceNs))
	if b.verdict == nil {
		s.sentence(b, v.Cycle, v.Text, deadline)
		s.locks.Doom(b.locks, s.now)
	}
	b.verdict.deadline = min(b.verdict.deadline, deadline)
	if v.Freed {
		s.empty(b)
	}
}

func (s *shard) replayChange(b *branch, encoded []byte) error {
	c := &s.intake.change
	if err := c.Read(encoded); err != nil {
		return err
	}
	if s.locks.Replay(b.locks, c, s.now) != held.Fits {
		return errNoRoom
	}
	return nil
}
