// Package controller ends leases that have run out, and places shards.
//
// Every node runs it, and it acts on the one that has the job. It is on no lock's path, and safety
// does not need it to be alone: each of its writes is conditional on what it had read.
package controller

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/placement"
	"rowlock/internal/placement/record"
)

// smoothing is the time constant of a shard's load.
const smoothing = 5 * time.Second

type controller struct {
	in      *placement.Incarnation
	cluster record.Cluster
	log     *slog.Logger

	began   clock.Time
	last    clock.Time // the round before
	joined  int64      // the newest member's revision
	quiet   clock.Time // when members last came or went
	moved   clock.Time // when a shard last changed hands
	stirred clock.Time // when a node was last new or late
	shards  []history
	shunned map[string]clock.Time // by ID: until when, after a move to it failed
}

// Run does the controller's job whenever the incarnation has it, until the incarnation ends.
func Run(in *placement.Incarnation, log *slog.Logger) {
	cluster := in.Cluster()
	for ctx := in.Context(); ctx.Err() == nil; {
		if renewed := in.Renewed(); !in.Controls() {
			select {
			case <-renewed:
			case <-ctx.Done():
			}
			continue
		}
		log.Info("this node is now the controller")
		now := clock.Now()
		c := &controller{in: in, cluster: cluster, log: log, began: now, last: now, quiet: now, moved: now,
			shards: make([]history, cluster.Shards), shunned: map[string]clock.Time{}}
		for in.Controls() && ctx.Err() == nil {
			began := clock.Now()
			if err := c.round(ctx); err != nil {
				log.Debug("a controller's round failed", "err", err)
			}
			// A round reads every member, so there are many only while something is afoot.
			pause := 250 * time.Millisecond
			if now := clock.Now(); now.Sub(c.stirred) < settle {
				pause = min(max(40*time.Millisecond, 5*now.Sub(began)), pause)
			}
			time.Sleep(pause)
		}
	}
}

// A round is what the controller knows for one decision.
type round struct {
	*placement.Map
	now     clock.Time
	members []record.Member
	index   map[string]int // by ID
	fit     []bool         // by index: it renews on time, and its node has no newer incarnation
	nodes   int            // how many are fit
	floor   uint64
}

func (c *controller) round(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, placement.Lease)
	defer cancel()
	census, err := c.in.Census(ctx)
	if err != nil {
		return err
	}
	ended, err := c.in.Expire(ctx, census.Members)
	if len(ended) > 0 && err == nil {
		for _, m := range ended {
			c.log.Warn("a node's lease has run out", "lost", m.Name, "incarnation", m.ID)
		}
		c.quiet = clock.Now()
		census, err = c.in.Census(ctx)
	}
	if err != nil {
		return err
	}
	m, _ := c.in.View.Map()
	if m.Version < census.Version {
		if m, err = c.in.View.Refresh(ctx); err != nil {
			return err
		}
	}
	if m.Version != census.Version {
		return nil // the map may name members that the census does not
	}
	r := c.observe(census, m)
	if m.HighestEpoch() == 0 && r.nodes < c.cluster.Expect {
		return nil
	}
	// The raft group before this one may have ended a moment ago, and the leases that it renewed have yet to run out.
	if m.HighestEpoch() == 0 && c.cluster.Floor != 0 && r.now.Sub(c.began) < placement.Lease {
		return nil
	}
	if changes := c.place(r); len(changes) > 0 {
		return c.in.Apply(ctx, changes...)
	}
	return nil
}

func (c *controller) observe(census placement.Census, m *placement.Map) round {
	r := round{Map: m, now: clock.Now(), members: census.Members, index: map[string]int{}, floor: c.cluster.Floor}
	slices.SortFunc(r.members, func(a, b record.Member) int { return record.CompareNames(a.Name, b.Name) })
	newest := map[string]int64{}
	for i, m := range r.members {
		r.index[m.ID], r.floor, newest[m.Addr] = i, max(r.floor, m.Floor), max(newest[m.Addr], m.Joined)
		if m.Joined > c.joined {
			c.joined, c.quiet = m.Joined, r.now
		}
	}
	late := c.in.OlderThan(placement.Late)
	for _, m := range r.members {
		fit := m.Revision > late && m.Joined == newest[m.Addr]
		if r.fit = append(r.fit, fit); fit {
			r.nodes++
		}
	}
	weight := 1 - math.Exp(-r.now.Sub(c.last).Seconds()/smoothing.Seconds())
	for i, s := range m.Shards {
		if at, ok := r.index[s.Owner.ID]; ok {
			c.shards[i].load += weight * (r.members[at].Loads[i] - c.shards[i].load)
		}
	}
	if r.nodes < len(r.members) || c.quiet == r.now {
		c.stirred = r.now
	}
	c.last = r.now
	return r
}
