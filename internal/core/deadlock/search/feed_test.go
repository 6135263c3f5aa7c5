package search

import (
	"errors"
	"testing"

	"rowlock/internal/net/wire"
)

// waitFor reports that one transaction waits for another.
func waitFor(shard uint32, epoch, waiter, holder uint64) *wire.Report {
	return &wire.Report{Shard: shard, Epoch: epoch, Edges: []*wire.Edge{
		{Id: 3 * waiter, Kind: wire.Edge_WAITS, Seq: waiter, Wait: waiter},
		{Id: 3*waiter + 1, Kind: wire.Edge_NEEDS, Wait: waiter, Claim: waiter},
		{Id: 3*waiter + 2, Kind: wire.Edge_HELD, Claim: waiter, Seq: holder},
	}}
}

func TestALaterEpochEndsTheReportsAndTrialsOfASilentOwner(t *testing.T) {
	s := New(Config{})
	var checks int
	ignore := func(*wire.Order) {}
	paused, other, heir := s.Open(ignore), s.Open(ignore), s.Open(func(*wire.Order) { checks++ })
	receive := func(f *Feed, r *wire.Report) {
		if err := f.Receive(r, 1); err != nil {
			t.Fatal(err)
		}
		s.Work(1)
	}
	receive(paused, waitFor(0, 1, 1, 2))
	receive(other, waitFor(1, 1, 2, 1))
	receive(heir, waitFor(0, 2, 1, 2))
	receive(paused, waitFor(0, 1, 3, 2))
	if checks != 1 || s.Counts().Edges != 6 {
		t.Errorf("the heir has had %d checks, and there are %d edges", checks, s.Counts().Edges)
	}
}

func TestOnlyAFeedWithMoreThanItsShareIsRefused(t *testing.T) {
	s := New(Config{MaxEdges: 9})
	large, small := s.Open(nil), s.Open(nil)
	for waiter := range uint64(3) {
		if err := large.Receive(waitFor(0, 1, waiter, 9), 1); err != nil {
			t.Fatal(err)
		}
	}
	if err := small.Receive(waitFor(1, 1, 4, 9), 1); err != nil {
		t.Errorf("the small one: %v", err)
	}
	if err := large.Receive(waitFor(0, 1, 5, 9), 1); !errors.Is(err, ErrFull) {
		t.Errorf("the large one: %v", err)
	}
}
