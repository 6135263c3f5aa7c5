package controller

import (
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
)

func TestANodeThatFallsBehindTheOthersKeepsOnlyItsHeaviestShardForAWhile(t *testing.T) {
	const nodes, ms = 12, time.Millisecond
	for name, c := range map[string]struct {
		own, others time.Duration
		keeps       int
	}{
		"it alone is late":       {20 * ms, 3 * ms, 1},
		"all are late":           {20 * ms, 15 * ms, 3},
		"it is only a bit later": {5 * ms, 0, 3},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(nodes)
			s.slow, s.Shards, s.shards = map[string]clock.Time{}, nil, nil
			for i := range 3 * nodes {
				s.Shards = append(s.Shards, record.Shard{Owner: s.members[i%nodes].Owner(), Epoch: 1})
				s.shards = append(s.shards, history{load: float64(5000 - i)})
			}
			run := func(d time.Duration) {
				for end := s.now.Add(d); s.now < end; s.now = s.now.Add(roundEvery) {
					s.reviewSlowness(s.round, func(id string) (float64, time.Duration) {
						return 15_000, map[bool]time.Duration{true: c.own, false: c.others}[id == "n0"]
					})
					for shard, change := range s.place(s.round) {
						s.Shards[shard].Owner = change.Shard.Next
					}
				}
			}
			if run(slowFor / 2); len(s.Owned("n0")) != c.keeps || s.Shards[0].Owner.ID != "n0" {
				t.Errorf("it has the shards %v, and should have its first %d", s.Owned("n0"), c.keeps)
			}
			c.own = c.others
			if run(slowFor); len(s.Owned("n0")) != 3 {
				t.Errorf("once it has recovered, it has the shards %v", s.Owned("n0"))
			}
		})
	}
}
