package controller

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
)

// nominate returns the nodes that were nominated as the standby within d. Each is turned down at once.
func (s *scene) nominate(d time.Duration) (nominees []string) {
	for end := s.now.Add(d); s.now < end; s.now = s.now.Add(roundEvery) {
		changes := map[int]placement.Change{}
		if s.placeStandbys(s.round, changes); len(changes) > 0 {
			nominees = append(nominees, s.shards[0].nominee)
		}
	}
	return nominees
}

func TestEveryNodeIsTriedAsAStandbySoonAndThenSeldom(t *testing.T) {
	s := newScene(4)
	s.members[3].Zone = "other"
	if got := s.nominate(time.Second); !slices.Equal(got, []string{"n3", "n1", "n2"}) {
		t.Errorf("the first nominees are %v", got)
	}
	s.nominate(time.Minute)
	if tries := len(s.nominate(time.Minute)); tries < 5 || tries > 8 {
		t.Errorf("a shard that no node can keep was copied %d times in a minute", tries)
	}
}

func TestOnlyAStandbyThatCanBeBelievedIsPromoted(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*scene)
		promoted bool
	}{
		"it is well":                   {func(*scene) {}, true},
		"it is draining":               {func(s *scene) { s.members[1].Draining = true }, true},
		"it is late, but not overdue":  {func(s *scene) { s.fit[1] = false }, true},
		"it is lost too":               {func(s *scene) { delete(s.index, "n1") }, false},
		"etcd has forgotten the epoch": {func(s *scene) { s.forgotten = 1 }, false},
	} {
		s := newScene(3)
		s.Shards[0].Standby = record.Owner{ID: "n1"}
		delete(s.index, "n0")
		test.change(s)
		if _, promoted := s.heir(s.Shards[0]); promoted != test.promoted || len(s.place(s.round)) != 1 {
			t.Errorf("when %s, it is promoted: %t; or the shard gets no owner", name, promoted)
		}
	}
}

func TestAFailoverNominatesTheNextStandbyInTheSameWrite(t *testing.T) {
	s := newScene(3)
	s.Shards[0].Standby, s.Shards[0].Stream = record.Owner{ID: "n2"}, 7
	s.fit[0] = false
	delete(s.index, "n0")
	changes := s.place(s.round)
	s.placeStandbys(s.round, changes)
	if got, want := changes[0].Shard, (record.Shard{Owner: record.Owner{ID: "n2"}, Epoch: 2, From: 7, Candidate: record.Owner{ID: "n1"}}); got != want {
		t.Errorf("it writes %+v", got)
	}
}

func TestAStandbyThatJoinedAfterTheMembersWereReadIsNotDismissed(t *testing.T) {
	s := newScene(1)
	s.listed = 10
	for revision, want := range map[int64]string{10: "new", 11: ""} {
		if got := s.lostBeside(record.Shard{Standby: record.Owner{ID: "new"}, Revision: revision}); got != want {
			t.Errorf("for a record of revision %d, %q is lost", revision, got)
		}
	}
}

func TestADrainingStandbyIsDismissedOnlyIfNoneCanFollowIt(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(*scene)
		dismissed bool
	}{
		"another can be nominated":                 {func(*scene) {}, false},
		"the owner is late, but not overdue":       {func(s *scene) { s.fit[0] = false }, false},
		"the owner is late, and all others drain":  {func(s *scene) { s.fit[0], s.members[2].Draining = false, true }, false},
		"the only other node is late":              {func(s *scene) { s.fit[2] = false }, false},
		"a move to the only other has just failed": {func(s *scene) { s.cordoned["n2"] = s.now.Add(cordonFor) }, false},
		"all others drain":                         {func(s *scene) { s.members[2].Draining = true }, true},
	} {
		s := newScene(3)
		s.Shards[0].Standby, s.members[1].Draining = record.Owner{ID: "n1"}, true
		test.change(s)
		changes := map[int]placement.Change{}
		s.placeStandbys(s.round, changes)
		if change, changed := changes[0]; (changed && change.Shard.Standby.ID == "") != test.dismissed {
			t.Errorf("when %s, it writes %+v", name, change.Shard)
		}
	}
}

func TestAStandbyThatAMoveLeftInItsOwnersZoneIsReplacedAtOnce(t *testing.T) {
	for zone, want := range map[string][]string{"other": {"n2"}, "": nil} {
		s := newScene(3)
		s.Shards[0].Standby, s.members[2].Zone = record.Owner{ID: "n1"}, zone
		if got := s.nominate(roundEvery); !slices.Equal(got, want) { // no review is due
			t.Errorf("with n2 in zone %q, the nominees are %v", zone, got)
		}
	}
}

// A move makes the former owner the standby.
func TestNoMoveLeavesBothCopiesInOneZone(t *testing.T) {
	s := newScene(3)
	s.Shards[0].Standby, s.members[2].Zone = record.Owner{ID: "n2"}, "other"
	s.members[0].Draining, s.members[1].Capacity = true, 2
	if got := s.run(roundEvery); !slices.Equal(got, []string{"n2"}) {
		t.Errorf("the shard is moved to %v", got)
	}
}

func TestASilentStandbyStaysWhileEveryOtherNodeIsTried(t *testing.T) {
	for nodes, want := range map[int][]string{2: nil, 4: {"n2", "n3"}} {
		s := newScene(nodes)
		s.Shards[0].Standby, s.Shards[0].Silent, s.members[0].Zone = record.Owner{ID: "n1"}, true, "other"
		got := s.nominate(time.Minute)
		if slices.Sort(got); !slices.Equal(slices.Compact(got), want) {
			t.Errorf("of %d nodes, the nominees are %q", nodes, got)
		}
	}
}

func TestADrainingStandbyStaysThoughItsOwnerTurnsDownEverySuccessor(t *testing.T) {
	s := newScene(3)
	s.Shards[0].Standby, s.members[1].Draining = record.Owner{ID: "n1"}, true
	if got := slices.Compact(s.nominate(time.Minute)); !slices.Equal(got, []string{"n2"}) {
		t.Errorf("the writes nominate %q, so one of them has dismissed the standby", got)
	}
}

func TestASilentStandbysSuccessorIsFarFromItAndNoNearerToItsOwner(t *testing.T) {
	for zones, want := range map[string][]string{"abbc": {"n3"}, "abba": {"n2"}, "abaa": nil} {
		s := newScene(len(zones))
		s.Shards[0].Standby, s.Shards[0].Silent = record.Owner{ID: "n1"}, true
		for i, zone := range zones {
			s.members[i].Zone = string(zone)
		}
		if got := s.nominate(roundEvery); !slices.Equal(got, want) {
			t.Errorf("with the zones %s, the nominees are %v", zones, got)
		}
	}
}

func TestASilentStandbyIsReplacedBeforeItsShardMoves(t *testing.T) {
	s := newScene(3)
	shard := &s.Shards[0]
	shard.Standby, shard.Silent, shard.Next, s.members[0].Draining = record.Owner{ID: "n1"}, true, record.Owner{ID: "n1"}, true
	changes := map[int]placement.Change{}
	s.placeStandbys(s.round, changes)
	if *shard = changes[0].Shard; shard.Candidate.ID != "n2" {
		t.Fatalf("it writes %+v", changes)
	}
	if moves := s.place(s.round); len(moves) > 0 {
		t.Errorf("a move calls the candidate off: %+v", moves[0].Shard)
	}
}

func TestAMarkedShardWithoutAnHeirIsGivenToNobody(t *testing.T) {
	s := newScene(3)
	s.Shards[0].Mark = record.Mark{Holders: [2]string{"a", "b"}, Stream: 7}
	s.fit[0] = false
	delete(s.index, "n0")
	changes := s.place(s.round)
	s.placeStandbys(s.round, changes)
	if want := (record.Shard{Epoch: 1, Mark: s.Shards[0].Mark}); changes[0].Shard != want {
		t.Fatalf("it writes %+v", changes[0].Shard)
	}
	s.Shards[0] = changes[0].Shard
	if changes = s.place(s.round); len(changes) > 0 {
		t.Errorf("it then writes %+v", changes[0].Shard)
	}
}

func TestALargeShardIsCopiedAgainOnlyIfItMustBe(t *testing.T) {
	// Shard 0 and its standby are each beside a busy shard that cannot move, and n2 is idle.
	for name, test := range map[string]struct {
		large          bool
		change         func(*scene)
		moves, replace bool
	}{
		"it is small":             {false, func(*scene) {}, true, true},
		"it is large":             {true, func(*scene) {}, false, false},
		"its owner is draining":   {true, func(s *scene) { s.members[0].Draining = true }, true, false},
		"its standby is draining": {true, func(s *scene) { s.members[1].Draining = true }, false, true},
		"its standby is silent":   {true, func(s *scene) { s.Shards[0].Silent = true }, false, true},
	} {
		s := newScene(3)
		s.now, s.Shards, s.shards = s.now.Add(time.Minute), nil, nil
		for _, owner := range []string{"n0", "n0", "n1", "n2"} {
			s.Shards = append(s.Shards, record.Shard{Owner: record.Owner{ID: owner}, Epoch: 1})
			s.shards = append(s.shards, history{load: 10_000, failures: failures{owner: ownerState{id: owner}, pinned: s.now.Add(time.Hour)}})
		}
		s.Shards[0].Standby, s.shards[0], s.shards[3].load = record.Owner{ID: "n1"}, history{load: 10_000, large: test.large}, 0
		test.change(s)
		nominations := map[int]placement.Change{}
		s.placeStandbys(s.round, nominations)
		_, replaced := nominations[0]
		if _, moved := s.place(s.round)[0]; moved != test.moves || replaced != test.replace {
			t.Errorf("when %s, it moves: %t, and its standby is replaced: %t", name, moved, replaced)
		}
	}
}
