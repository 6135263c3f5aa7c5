package owner

import (
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A freeze withdraws every wait, and a client that is paused or dead does not repeat its own. The default lease ends a cycle through
// such a client in time. Under a longer one its waits are carried into the next epoch as shadows, which keep their edges and are
// never granted. RESUME withdraws those like any wait, and the client's repeats take their place.

// What passes these bounds is left out, so that a shard stands still for little longer.
const (
	mostCarriedBytes = batchBytes // of a shard
	mostCarriedWaits = 64         // of a branch
	mostCarriedKeys  = 1024       // of a wait
)

// carryWaits notes the waits of b that can be on a cycle, in so many bytes at most, and returns how many of those are left.
func (s *shard) carryWaits(b *branch, room int) int {
	if b.verdict != nil || b.lease <= wire.DefaultLease {
		return room
	}
	for w := range b.locks.Waits {
		if room < entryBytes || len(b.carried) == mostCarriedWaits {
			break
		}
		r, ok := w.Shadow()
		if !ok || len(r.Keys) > mostCarriedKeys || !r.Holder && w.Manner != wire.Manner_SHADOW {
			continue
		}
		m := &wire.Request{
			Id: r.ID, Table: uint64(r.Table), Call: r.Call, Floor: r.Floor, Savepoint: r.Savepoint, Total: uint32(r.Total),
			Shape: r.Shape, Manner: r.Manner, Mode: uint32(r.Mode), Keys: keyspace.Pack(nil, r.Keys),
			AgeNs: int64(s.frozenAt.Sub(r.Began)), Holder: r.Holder, Retreats: uint32(r.Retreats), Weight: r.Weight,
		}
		if bytes := entryBytes + m.SizeVT(); bytes <= room {
			b.carried, room = append(b.carried, m), room-bytes
		}
	}
	return room
}

// castCarried makes shadows of the waits that b had at the freeze.
func (s *shard) castCarried(b *branch) {
	for _, m := range b.carried {
		if r, problem := s.parse(m); problem == "" && b.verdict == nil {
			s.locks.CastShadow(b.locks, r, s.now)
		}
	}
	b.carried = nil
}
