package owner

import (
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// Waits end with their epoch, and a client that is paused or dead does not repeat its own. Its lease does not run meanwhile, so even
// the default one would end a cycle through it too late. Hence waits are carried into the next epoch as shadows, which keep their edges
// and are never granted. The client's repeats take their place.
//
//   - A freeze carries the waits of every branch.
//   - A standby has those of the mirrored branches at all times. A wait's end is a change like any other, so no answer overtakes it.
//   - The others are lost (lostwait.go).

// What passes these bounds is left out, so that a shard stands still for little longer.
const (
	mostCarriedBytes = 512 << 10 // of a shard. Those with no more than the default lease share the first batch of that
	mostCarriedWaits = 64        // of a branch
	mostCarriedKeys  = 1024      // of a wait
)

// shadowsOf returns the LOCKs for shadows of the waits of b that can be on a cycle, in so many bytes at most.
func (s *shard) shadowsOf(b *branch, room int64) (locks []*wire.Request) {
	left := mostCarriedWaits
	for w := range b.locks.Waits {
		if !w.Holder() && w.Manner != wire.Manner_SHADOW && !b.mirrored || !w.HasShadow(mostCarriedKeys) {
			continue
		}
		before := len(locks)
		for _, r := range w.Shadow(mostCarriedKeys) {
			locks = append(locks, &wire.Request{
				Id: r.ID, Table: uint64(r.Table), Call: r.Call, Floor: r.Floor, Savepoint: r.Savepoint, Total: uint32(r.Total),
				Shape: r.Shape, Manner: r.Manner, Mode: uint32(r.Mode), Keys: keyspace.Pack(nil, r.Keys), More: r.More,
				AgeNs: int64(s.now.Sub(r.Began)), Holder: r.Holder, Retreats: uint32(r.Retreats), Weight: r.Weight,
			})
		}
		if room, left = room-carriedBytes(locks[before:]), left-1; room < 0 || left < 0 {
			return locks[:before]
		}
	}
	return locks
}

func carriedBytes(locks []*wire.Request) (bytes int64) {
	for _, m := range locks {
		bytes += int64(entryBytes + m.SizeVT())
	}
	return bytes
}

// carry replaces the waits that b takes into the next epoch, by none if there is no lock memory for them.
func (s *shard) carry(b *branch, locks []*wire.Request) {
	store := s.locks.Store()
	store.Refund(carriedBytes(b.carried))
	if b.carried = nil; len(locks) > 0 && b.locks != nil && store.Charge(b.locks.Held, carriedBytes(locks)) {
		b.carried = locks
	}
}

// carryWaits is for a freeze that has so many bytes left, and returns how many it has then.
func (s *shard) carryWaits(b *branch, room int64) int64 {
	share := room
	if b.lease <= wire.DefaultLease && !b.mirrored {
		share -= mostCarriedBytes - batchBytes
	}
	if !b.isEnding() && share >= entryBytes {
		s.carry(b, s.shadowsOf(b, share))
	}
	return room - carriedBytes(b.carried)
}

// streamWaits must follow when those of a mirrored branch may have changed, before any reply says so.
func (s *shard) streamWaits(b *branch) {
	if !b.mirrored || s.state != serving {
		return
	}
	digest, left := uint64(0), mostCarriedWaits
	for w := range b.locks.Waits {
		if w.HasShadow(mostCarriedKeys) {
			if digest, left = digest+keyspace.Mix(w.ID)|1, left-1; left == 0 {
				break
			}
		}
	}
	if digest == b.streamedWaits {
		return
	}
	b.streamedWaits = digest
	b.changes++
	for _, st := range s.streams {
		if m := st.members[b]; m != nil {
			s.enqueue(st, m, s.waitsEntry(b))
		}
	}
}

// unknownWaits is no digest of any.
const unknownWaits = 2

func (s *shard) waitsEntry(b *branch) *wire.Entry {
	e := entryOf(b.id)
	e.Waits = s.shadowsOf(b, batchBytes)
	return e
}

// castCarried makes shadows of the waits that b had in the epoch before.
func (s *shard) castCarried(b *branch) {
	locks := b.carried
	s.carry(b, nil)
	var frames []locktable.Request
	for _, m := range locks {
		r, problem := s.parse(m)
		if problem != "" || b.verdict != nil {
			break
		}
		r.Keys = slices.Clone(r.Keys)
		if frames = append(frames, *r); !r.More {
			s.locks.CastShadow(b.locks, frames, s.now)
			frames = nil
		}
	}
	if len(locks) > 0 || b.streamedWaits != 0 {
		b.streamedWaits = unknownWaits
	}
}

// forgetAllButShadows is forgetRequests for a RESUME, whose client may fail before it has repeated its waits.
// It will repeat or undo each of them, since none has been answered.
func (s *shard) forgetAllButShadows(b *branch) {
	if !b.isEnding() {
		s.carry(b, s.shadowsOf(b, batchBytes))
	}
	s.forgetRequests(b)
	s.castCarried(b)
}
