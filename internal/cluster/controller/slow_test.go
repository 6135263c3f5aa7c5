package controller

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
)

// newBusyScene has twelve nodes with three shards each. Shard 0, at n0, is as heavy as three others.
func newBusyScene() *scene {
	s := newScene(12)
	s.slow, s.Shards, s.shards = map[string]slowness{}, nil, nil
	for i := range 3 * len(s.members) {
		m := &s.members[i%len(s.members)]
		m.Name = m.ID
		s.Shards, s.shards = append(s.Shards, record.Shard{Owner: m.Owner(), Epoch: 1}), append(s.shards, history{load: float64(5000 - i)})
	}
	s.shards[0].load = 15_000
	return s
}

// runWith carries out every move at once, and counts them.
func (s *scene) runWith(d time.Duration, burdenOf func(id string) record.Burden) (moves int) {
	for end := s.now.Add(d); s.now < end; s.now = s.now.Add(roundEvery) {
		s.burdens = nil
		for _, m := range s.members {
			b := burdenOf(m.ID)
			b.Loads = map[uint32]float64{}
			for _, shard := range s.Owned(m.ID) {
				b.Loads[uint32(shard)] = s.shards[shard].load
			}
			s.burdens = append(s.burdens, b)
		}
		s.reviewSlowness(s.round)
		for shard, change := range s.place(s.round) {
			s.Shards[shard].Owner, moves = change.Shard.Next, moves+1
		}
	}
	return moves
}

func TestANodeThatFallsBehindTheOthersGivesUpShardsForAWhile(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		own    record.Burden
		others time.Duration
		keeps  []int
	}{
		"it alone is late":             {record.Burden{Lateness: 20 * ms}, ms, []int{0}},
		"it is late and starved":       {record.Burden{Lateness: 5 * ms, Stolen: 0.3}, ms, []int{24}},
		"it is starved, but keeps up":  {record.Burden{Lateness: 2 * ms, Stolen: 0.3}, ms, []int{0, 12, 24}},
		"all are late":                 {record.Burden{Lateness: 20 * ms}, 15 * ms, []int{0, 12, 24}},
		"it is only a little the last": {record.Burden{Lateness: 5 * ms}, 0, []int{0, 12, 24}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBusyScene()
			s.runWith(slowFor/2, func(id string) record.Burden {
				return map[bool]record.Burden{true: c.own, false: {Lateness: c.others}}[id == "n0"]
			})
			if !slices.Equal(s.Owned("n0"), c.keeps) {
				t.Errorf("it has the shards %v, and should have %v", s.Owned("n0"), c.keeps)
			}
			if beside := s.Owned(s.Shards[0].Owner.ID); len(beside) > 3 {
				t.Errorf("the heaviest shard is among %v", beside)
			}
			if s.runWith(slowFor, func(string) record.Burden { return record.Burden{} }); len(s.slow) > 0 || s.burdens[0].Load() < 14_000 {
				t.Errorf("once it has recovered, it has the shards %v", s.Owned("n0"))
			}
		})
	}
}

func TestAShardThatWouldSlowAnyNodeStaysWhereItIs(t *testing.T) {
	s := newBusyScene()
	moves := s.runWith(10*slowFor, func(id string) (b record.Burden) {
		if id == s.Shards[0].Owner.ID {
			b.Lateness = 2 * SlowLateness
		}
		return b
	})
	if s.Shards[0].Owner.ID != "n0" || moves != 2 {
		t.Errorf("after %d moves it is at %s", moves, s.Shards[0].Owner.ID)
	}
}
