package owner

import (
	"errors"
	"fmt"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/fifo"
	"rowlock/internal/core/held"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A stream keeps a copy of a shard on another node (copy.go). A move runs one while the shard still serves, so that
// the shard is frozen only for what has come since:
//
//		BeginStream, NextChanges until CaughtUp, Freeze, NextChanges until Complete, EndStream
//
//	 1. A branch enters the stream with its head and an image of its locks. From then on each of its changes follows, and its end.
//	 2. An image is taken only when nothing is queued. So it goes before the changes that are made while it is read.
//	 3. Clients ask again for what was waiting, and queues go by age. Only the last pass has waits, which become shadows (carry.go).
//	 4. Once the shard is frozen, one more pass takes in the remaining branches, and how long each client had been silent.
//	    It repeats each verdict, whose time would otherwise grow by all that an earlier batch took to arrive.
//	 5. What is queued is charged to lock memory. A stream that falls too far behind fails, and the shard serves on.
type stream struct {
	number   uint64
	position uint64
	failure  error

	image   *held.Image
	imageOf deadlock.TxnID
	queue   []*wire.Entry
	charged int64

	left  int                   // the branches that the present pass has yet to visit, from the back of the list
	heard map[uint64]clock.Time // by client, as far as it has been sent; nil until the last pass
}

// A Lag says how far a copy is behind once it has taken a batch.
type Lag uint8

// Only a frozen shard's copy can be Complete.
const (
	Behind Lag = iota
	CaughtUp
	Complete
)

const (
	// batchBytes take about a millisecond to send and to replay, which makes a round trip for each a small cost.
	batchBytes = 512 << 10
	// mostQueued is a second of the quickest settlement's changes.
	mostQueued = 64 << 20
	// entryBytes is what an entry takes beside its change or its head.
	entryBytes = 128
)

var errStreamBehind = errors.New("the copy is too far behind for the node's lock memory")

// BeginStream starts a stream of a shard that is being served, in place of any other.
func (o *Owner) BeginStream(number int, now clock.Time) error {
	s := o.shards[number]
	s.lock(now)
	defer s.mu.Unlock()
	if s.state != serving {
		return fmt.Errorf("shard %d is not served here", number)
	}
	s.endStream()
	s.lastStream++
	s.stream = &stream{number: s.lastStream}
	return nil
}

// EndStream forgets the shard's stream, if it has one.
func (o *Owner) EndStream(number int, now clock.Time) {
	s := o.shards[number]
	s.look(now, s.endStream)
}

func (s *shard) endStream() {
	if s.stream != nil {
		s.o.config.Memory.Free(s.stream.charged)
		s.stream = nil
	}
}

// NextChanges returns the stream's next batch, for the copy's TakeChanges. It must not run beside Open, Freeze or Drop of that shard.
func (o *Owner) NextChanges(number int, now clock.Time) (_ *wire.Changes, lag Lag, _ error) {
	s := o.shards[number]
	s.lock(now)
	defer s.mu.Unlock()
	st := s.stream
	if st == nil {
		return nil, lag, fmt.Errorf("shard %d has no stream", number)
	}
	batch := &wire.Changes{Shard: uint32(number), Epoch: s.epoch, Stream: st.number, Position: st.position}
	st.position++
	s.beginPass()
	for bytes, steps := 0, 1; bytes < batchBytes && lag == Behind && st.failure == nil; steps++ {
		var e *wire.Entry
		switch st.left = min(st.left, len(s.list)); {
		case st.image != nil:
			e = st.readImage()
		case len(st.queue) > 0:
			e = s.dequeue()
		case st.left > 0:
			st.left--
			e = s.visit(s.list[st.left])
		case st.heard != nil:
			lag, batch.Last = Complete, true
		default:
			lag = CaughtUp
		}
		if e != nil {
			batch.Entries, bytes = append(batch.Entries, e), bytes+e.SizeVT()
		}
		s.endSlice(steps)
	}
	return batch, lag, st.failure
}

// beginPass starts over at the freeze, and before that whenever a pass has ended.
func (s *shard) beginPass() {
	switch st := s.stream; {
	case st.heard != nil:
	case s.state == frozen:
		st.left, st.heard = len(s.list), map[uint64]clock.Time{}
	case st.left == 0:
		st.left = len(s.list)
	}
}

// visit returns what the copy lacks of b before its image, or nil.
func (s *shard) visit(b *branch) *wire.Entry {
	st := s.stream
	isNew := !s.streams(b)
	heard, known := st.heard[b.id.Client]
	heardLater := st.heard != nil && (!known || b.heard > heard)
	repeatsVerdict := st.heard != nil && b.verdict != nil
	if !isNew && !heardLater && !repeatsVerdict && b.carried == nil {
		return nil
	}
	e := entryOf(b.id)
	e.Waits = b.carried
	if isNew || repeatsVerdict {
		b.inStream, e.Head = st.number, s.headOf(b)
	}
	if isNew && b.locks != nil {
		b.locks.Held.Mirrored = true
		st.image, st.imageOf = b.locks.Held.Image(s.now), b.id
	}
	if heardLater {
		st.heard[b.id.Client], e.Silence = b.heard, &wire.Silence{Ns: int64(s.frozenAt.Sub(b.heard))}
	}
	return e
}

func (st *stream) readImage() *wire.Entry {
	c := st.image.Next()
	if c == nil {
		st.image = nil
		return nil
	}
	return changeEntry(st.imageOf, c)
}

func entryOf(id deadlock.TxnID) *wire.Entry { return &wire.Entry{Client: id.Client, Txn: id.Seq} }

func changeEntry(id deadlock.TxnID, c *held.Change) *wire.Entry {
	e := entryOf(id)
	e.Change = c.Append(nil)
	return e
}

func (s *shard) headOf(b *branch) *wire.Head {
	h := &wire.Head{Label: b.label, Priority: b.priority, Born: b.born, LeaseNs: int64(b.lease)}
	if d := b.draw; d != nil {
		h.Drawn, h.Caller = d.bytes, d.by[1].caller
	}
	if v := b.verdict; v != nil {
		h.Verdict = &wire.Verdict{GraceNs: int64(v.deadline.Sub(s.now)), Cycle: v.cycle, Text: v.reason, Freed: b.locks == nil}
	}
	return h
}

// streams reports whether b has entered the present stream.
func (s *shard) streams(b *branch) bool { return s.stream != nil && b.inStream == s.stream.number }

// mirrorChange is held.Config.Changed.
func (s *shard) mirrorChange(locks *held.Branch, c *held.Change) {
	if b := branchOf(locktable.BranchOf(locks.Holding(c.Table()))); s.streams(b) {
		s.enqueue(changeEntry(b.id, c))
	}
}

func (s *shard) mirrorHead(b *branch) {
	if s.streams(b) {
		e := entryOf(b.id)
		e.Head = s.headOf(b)
		s.enqueue(e)
	}
}

func (s *shard) mirrorEnd(b *branch) {
	if s.streams(b) {
		e := entryOf(b.id)
		e.End = true
		s.enqueue(e)
	}
}

func (s *shard) enqueue(e *wire.Entry) {
	st, bytes := s.stream, int64(entryBytes+e.SizeVT())
	if st.failure != nil || st.charged+bytes > mostQueued || !s.o.config.Memory.Reserve(bytes) {
		st.failure = errStreamBehind
		return
	}
	st.queue, st.charged = append(st.queue, e), st.charged+bytes
}

func (s *shard) dequeue() *wire.Entry {
	st := s.stream
	e := st.queue[0]
	bytes := int64(entryBytes + e.SizeVT())
	st.queue, st.charged = fifo.Delete(st.queue, 0), st.charged-bytes
	s.o.config.Memory.Free(bytes)
	return e
}
