package controller

import (
	"maps"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/balance"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
)

const (
	settle = time.Second      // nodes often join together: wait for the rest before evening out
	calm   = 10 * time.Second // loads are believed again this long after a move
	shun   = 3 * time.Second  // a node to which a move failed gets none for this long
)

// history is what the controller remembers of a shard.
type history struct {
	load     float64
	target   string // the ID to which a move was proposed
	failures int
	pinned   clock.Time
	reported bool // as out of epochs
}

// place returns the most urgent changes: owners for orphans and for the shards of draining
// nodes; else moves that even out counts; else moves that relieve busy nodes.
func (c *controller) place(r round) []placement.Change {
	c.reviewMoves(r)
	c.reportOutOfEpochs(r)
	nodes, shards := c.model(r)
	moves := balance.Place(nodes, shards)
	if len(moves) == 0 && slices.ContainsFunc(shards, func(s balance.Shard) bool { return orphan(s) && !s.Pinned }) {
		// A node that would rather not is better than none.
		for i := range nodes {
			nodes[i].Leaving, nodes[i].Closed = false, !r.fit[i]
		}
		moves = balance.Place(nodes, shards)
	}
	// An unfit node's shards will soon be orphans, and those fill the emptiest nodes without any move.
	if len(moves) == 0 && r.nodes == len(nodes) && r.now.Sub(c.quiet) > settle {
		moves = balance.Even(nodes, shards)
		if len(moves) == 0 && r.now.Sub(c.moved) > calm {
			moves = balance.Cool(nodes, shards)
		}
	}
	var changes []placement.Change
	orphans := 0
	for _, move := range moves {
		old, to := r.Shards[move.Shard], r.members[move.To].Owner()
		switch lost, ending := r.overdue[old.Owner.ID]; {
		case ending:
			orphans++
			changes = append(changes, placement.FailOver(move.Shard, old, lost, to, r.floor))
		case orphan(shards[move.Shard]):
			orphans++
			changes = append(changes, placement.Assign(move.Shard, old, to, r.floor))
		default:
			c.shards[move.Shard].target = to.ID
			changes = append(changes, placement.Propose(move.Shard, old, to))
		}
	}
	if len(moves) > 0 {
		c.moved = r.now
		go c.log.Info("placing shards", "empty", orphans, "planned_moves", len(moves)-orphans) // a failover waits for no disk
	}
	return changes
}

func orphan(s balance.Shard) bool { return s.Owner == balance.Nobody }

// reviewMoves backs off from the moves that failed: each attempt may have frozen its shard.
func (c *controller) reviewMoves(r round) {
	maps.DeleteFunc(c.shunned, func(_ string, until clock.Time) bool { return until < r.now })
	for i, s := range r.Shards {
		h := &c.shards[i]
		if h.target == "" || s.Next.ID != "" {
			continue
		}
		if s.Owner.ID == h.target {
			h.failures = 0
		} else {
			h.pinned = r.now.Add(250 * time.Millisecond << min(h.failures, 10))
			h.failures++
			c.shunned[h.target] = r.now.Add(shun)
		}
		h.target = ""
	}
}

func (c *controller) reportOutOfEpochs(r round) {
	for i, s := range r.Shards {
		if h := &c.shards[i]; s.OutOfEpochs(r.floor) && !h.reported {
			h.reported = true
			c.log.Error("a shard cannot be placed again", "shard", i, "epoch", s.Epoch, "why", record.ErrOutOfEpochs)
		}
	}
}

func (c *controller) model(r round) ([]balance.Node, []balance.Shard) {
	nodes := make([]balance.Node, len(r.members))
	for i, m := range r.members {
		nodes[i] = balance.Node{Capacity: m.Capacity, Leaving: m.Draining, Closed: !r.fit[i] || c.shunned[m.ID] != 0}
	}
	shards := make([]balance.Shard, len(r.Shards))
	for i, s := range r.Shards {
		owner, alive := r.index[s.Owner.ID]
		if !alive {
			shards[i] = balance.Shard{Owner: balance.Nobody, Load: c.shards[i].load, Pinned: s.OutOfEpochs(r.floor)}
			continue
		}
		pinned := !r.fit[owner] || s.Next.ID != "" || r.now < c.shards[i].pinned || s.OutOfEpochs(r.floor)
		if next, ok := r.index[s.Next.ID]; ok {
			owner = next // count a move under way as done
		}
		shards[i] = balance.Shard{Owner: owner, Load: c.shards[i].load, Pinned: pinned}
	}
	return nodes, shards
}
