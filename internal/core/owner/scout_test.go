package owner

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A scouted owner has two shards, each with a key that transaction 1 holds shared. One client makes all requests.
type scouted struct {
	*Owner
	*inbox
	link *Link
	id   uint64
}

func newScouted(t *testing.T) *scouted {
	s := &scouted{Owner: New(Config{Shards: 2, Memory: locktable.NewMemory(1 << 30)})}
	s.SetLease(at(time.Hour), at(0))
	s.link, s.inbox = connect(s.Owner, 1, at(0))
	for shard := range 2 {
		if err := s.Open(shard, 1, false, at(0)); err != nil {
			t.Fatal(err)
		}
		s.ask(wire.Op_LOCK, 1, shard, keyspace.Shared, true)
	}
	return s
}

// ask returns the replies that the request brings about, but for renewals.
func (s *scouted) ask(op wire.Op, txn uint64, shard int, mode keyspace.Mode, blocks bool) []*wire.Reply {
	table, key := keyspace.Sharded(1), int64(0)
	for table.ShardOf(keyspace.Int(key), 2) != shard {
		key++
	}
	s.id, s.replies = s.id+1, nil
	r := lockKey(key, 1)
	r.Op, r.Id, r.Txn, r.Shard, r.Table, r.Mode, r.Blocks = op, s.id, txn, uint32(shard), uint64(table), uint32(mode), blocks
	s.Receive(s.link, r, at(0))
	return slices.DeleteFunc(s.replies, func(r *wire.Reply) bool { return r.Kind == wire.Kind_RENEWED })
}

func (s *scouted) scout(txn uint64, shard int) []*wire.Reply {
	return s.ask(wire.Op_SCOUT, txn, shard, keyspace.Exclusive, true)
}

func TestAFullOwnerPutsOutItsOldestScoutAndNothingElse(t *testing.T) {
	s := newScouted(t)
	const inFrozen, holding, twice, alone, rest = 2, 3, 4, 5, 6
	s.scout(inFrozen, 1)
	s.ask(wire.Op_LOCK, holding, 0, keyspace.Shared, true)
	for _, txn := range []uint64{holding, twice, twice, alone} {
		s.scout(txn, 0)
	}
	for s.scouts.Len() < mostScouts {
		s.scout(rest+s.id, 0)
	}
	if got := s.ask(wire.Op_SCOUT, rest, 0, keyspace.Shared, true); len(got) != 1 || got[0].Txn != rest || got[0].Status != wire.Status_TURNED_AWAY {
		t.Fatalf("one that meets no holder brought %v", got)
	}
	if _, err := s.Freeze(1, at(0)); err != nil {
		t.Fatal(err)
	}
	if got := s.scout(rest, 0); len(got) > 0 || s.shards[1].waiting != 1 {
		t.Fatalf("the frozen shard has %d waiting, after %v", s.shards[1].waiting, got)
	}
	for _, want := range []struct {
		txn  uint64
		kept bool
	}{{holding, true}, {twice, true}, {twice, false}, {alone, false}} {
		got := s.scout(rest+s.id, 0)
		if len(got) != 1 || got[0].Txn != want.txn || got[0].Status != wire.Status_TURNED_AWAY {
			t.Fatalf("%+v: got %v", want, got)
		}
		if kept := s.link.client.records[recordKey{want.txn, 0}] != nil; kept != want.kept || kept != (got[0].Tenure != 0) {
			t.Errorf("%+v: its record is kept: %t, and it was told %v", want, kept, got[0])
		}
	}
	if s.scouts.Len() != mostScouts {
		t.Errorf("%d stand", s.scouts.Len())
	}
}

// No time passes, so the allowance runs out.
func TestAScoutThatIsTurnedAwayNudgesOneHolderAtLeast(t *testing.T) {
	s := newScouted(t)
	s.ask(wire.Op_LOCK, 2, 0, keyspace.Shared, true)
	nudges := func() int { return len(s.ask(wire.Op_SCOUT, 3, 0, keyspace.Exclusive, false)) - 1 }
	first := nudges()
	for range 2000 {
		nudges()
	}
	if last := nudges(); first != 2 || last != 1 {
		t.Errorf("%d of 2 holders were nudged at first, and %d after many", first, last)
	}
}
