package owner

import (
	"errors"
	"fmt"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A Lag says how far a copy is behind once it has taken a batch.
type Lag uint8

// Only a frozen shard's copy can be Complete.
const (
	Behind Lag = iota
	CaughtUp
	Complete
)

// BeginStream starts a move's stream that its caller reads.
func (o *Owner) BeginStream(number int, now clock.Time) error {
	o.EndStream(number, now)
	s := o.shards[number]
	s.lock(now)
	defer s.mu.Unlock()
	if s.state != serving {
		return fmt.Errorf("shard %d is not served here", number)
	}
	s.beginStream("").whole = true
	return nil
}

// EndStream forgets the shard's stream, if it has one.
func (o *Owner) EndStream(number int, now clock.Time) {
	s := o.shards[number]
	s.look(now, func() { s.endStreams(func(*stream) bool { return true }) })
}

// NextChanges returns the stream's next batch.
func (o *Owner) NextChanges(number int, now clock.Time) (_ *wire.Changes, lag Lag, _ error) {
	s := o.shards[number]
	s.lock(now)
	defer s.mu.Unlock()
	st := s.streamTo("")
	if st == nil {
		return nil, lag, fmt.Errorf("shard %d has no stream", number)
	}
	if s.state == frozen && st.heard == nil {
		st.heard = map[uint64]clock.Time{}
		s.beginPass(st)
	} else if (st.phase != filling || st.position == 0) && st.heard == nil {
		s.beginPass(st)
	}
	all := s.newChanges(st)
	for steps := 0; st.failure == "" && st.bytes < windowBytes && (len(st.queue) > 0 || st.hasToFill()); steps++ {
		if steps > 0 {
			s.letOthersIn()
		}
		s.fill(st)
		all.Entries = append(all.Entries, s.nextBatch(st).Entries...)
	}
	if st.failure != "" {
		return nil, lag, errors.New(st.failure)
	}
	o.config.Memory.Free(st.bytes)
	st.charged, st.window = st.charged-st.bytes, window{position: st.position + 1}
	if len(st.queue) == 0 && !st.hasToFill() {
		if lag, all.Last = CaughtUp, st.heard != nil; all.Last {
			lag = Complete
		}
	}
	return all, lag, nil
}

// TakeChanges replays a batch, and reports whether the node now has all of that shard and epoch.
func (o *Owner) TakeChanges(batch *wire.Changes, now clock.Time) (complete bool, err error) {
	s := o.shard(int(batch.Shard))
	if s == nil {
		return false, fmt.Errorf("there is no shard %d", batch.Shard)
	}
	s.lock(now)
	defer s.mu.Unlock()
	ack := s.takeBatch(&wire.Changes{Epoch: batch.Epoch, Stream: batch.Stream, Probe: true})
	if ack == nil || s.state != copying || ack.Position != batch.Position {
		return s.state == copied, errors.New("the batch is out of turn")
	}
	s.intake.position, s.intake.whole = batch.Position+1, true
	for i := range batch.Entries {
		if err := s.replay(&wire.Changes{Entries: batch.Entries[i : i+1]}); err != nil {
			s.discard(err)
			return false, err
		}
		s.endSlice(i + 1)
	}
	return batch.Last, s.replay(&wire.Changes{Last: batch.Last})
}

// hasBareSettlement is for a node that can have no standbys.
func (o *Owner) hasBareSettlement() (has bool) {
	for i := 0; i < len(o.shards) && o.config.Send == nil; i++ {
		s := o.shards[i]
		s.look(0, func() {
			for _, b := range s.list[:min(len(s.list), 8)] {
				has = has || b.weight() >= keyspace.DefaultBudget
			}
		})
	}
	return has
}
