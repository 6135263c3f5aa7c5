package controller

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
)

// A scene is one shard at n0, in simulated time.
type scene struct {
	controller
	round
}

func newScene(nodes int) *scene {
	s := &scene{
		controller{log: slog.New(slog.DiscardHandler), shards: make([]history, 1), cordoned: map[string]clock.Time{}},
		round{Map: &placement.Map{Shards: []record.Shard{{Owner: record.Owner{ID: "n0"}, Epoch: 1}}}, index: map[string]int{}, fitNodes: nodes},
	}
	for i := range nodes {
		id := fmt.Sprint("n", i)
		s.members, s.fit, s.index[id] = append(s.members, record.Member{ID: id, Capacity: 1}), append(s.fit, true), i
	}
	return s
}

// run returns the nodes to which a move was proposed within d. Each move fails at once.
func (s *scene) run(d time.Duration) (proposed []string) {
	for end := s.now.Add(d); s.now < end; s.now = s.now.Add(roundEvery) {
		if len(s.place(s.round)) > 0 {
			proposed = append(proposed, s.shards[0].target)
		}
	}
	return proposed
}

// patience is how long a node that drains or stops waits for a shard to move.
const patience = 8 * time.Second

func TestMovesThatFailedEarlierDelayNeitherAStopNorANewDrain(t *testing.T) {
	for name, next := range map[string]func(*scene){
		"a stop": func(s *scene) { s.members[0].Leaving = true },
		"a new drain": func(s *scene) {
			s.members[0].Draining = false
			s.run(time.Second)
			s.members[0].Draining = true
		},
	} {
		s := newScene(3)
		s.members[0].Draining = true
		if tries := len(s.run(5 * time.Minute)); tries > 12 {
			t.Errorf("a shard that cannot move was tried %d times in five minutes", tries)
		}
		next(s)
		if len(s.run(patience/2)) == 0 {
			t.Errorf("no move was proposed for %s", name)
		}
	}
}

func TestAStoppingNodesShardIsOfferedToEveryNodeInTime(t *testing.T) {
	s := newScene(16)
	s.members[0].Draining, s.members[0].Leaving = true, true
	proposed := s.run(patience)
	for _, m := range s.members[1:] {
		if !slices.Contains(proposed, m.ID) {
			t.Fatalf("the shard was offered to %v, and never to %s", proposed, m.ID)
		}
	}
	if tries := len(s.run(time.Minute)); tries > 8 {
		t.Errorf("after everyone had failed to take it, the shard was tried %d times in a minute", tries)
	}
}

func TestADrainedNodeIsOfferedOnlyAStoppingNodesShardThatNoOtherCouldTake(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*scene)
		offered bool
	}{
		"the third has no capacity":     {func(s *scene) { s.members[2].Capacity = 0 }, true},
		"the third is unfit":            {func(s *scene) { s.fit[2], s.fitNodes = false, 2 }, true},
		"the third only fails its move": {func(*scene) {}, false},
		"the owner is only draining":    {func(s *scene) { s.members[2].Capacity, s.members[0].Leaving = 0, false }, false},
		"both are stopping":             {func(s *scene) { s.members[2].Capacity, s.members[1].Leaving = 0, true }, false},
	} {
		s := newScene(3)
		s.members[0].Draining, s.members[0].Leaving, s.members[1].Draining = true, true, true
		test.change(s)
		if proposed := s.run(patience); slices.Contains(proposed, "n1") != test.offered {
			t.Errorf("when %s, the shard is offered to %v", name, proposed)
		}
	}
}

func TestOnlyALaterShardOrAMapThatIsBehindHoldsMovesBack(t *testing.T) {
	list := placement.MemberList{Version: 10, Members: []record.Member{{ID: "listed"}}}
	for _, c := range []struct {
		what, standby  string
		version, shard int64
		want           bool
	}{
		{"the same version", "new", 10, 10, true},
		{"a later setting", "new", 11, 10, true},
		{"a later shard that names only listed members", "listed", 11, 11, true},
		{"a later shard", "new", 11, 11, false},
		{"a map that is behind", "listed", 9, 9, false},
	} {
		m := &placement.Map{Version: c.version, Shards: []record.Shard{{Revision: c.shard, Standby: record.Owner{ID: c.standby}}}}
		if got := inStep(m, list); got != c.want {
			t.Errorf("with %s, inStep is %v", c.what, got)
		}
	}
}
