package closing

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/owner"
	"rowlock/internal/node/api"
)

const (
	// statsWithin is what a status gives a node. One that is silent is asked again in the next step.
	statsWithin = time.Second
	// askedAtOnce is every owner of a cluster with the default shards.
	askedAtOnce = 64
)

// confirm returns nil if each of the chosen shards is served as m says: by that owner, in that epoch, and under that closure or none.
func (c *Closer) confirm(ctx context.Context, in *placement.Incarnation, m *placement.Map, chosen func(record.Shard) bool) error {
	owners := map[string]bool{}
	for i, s := range m.Shards {
		if chosen(s) && s.Owner.ID == "" {
			return fmt.Errorf("shard %d has no owner yet", i)
		} else if chosen(s) {
			owners[s.Owner.Addr] = true
		}
	}
	confirmed, closure := make([]bool, len(m.Shards)), m.Closure.InForce(in.Cluster())
	for _, stats := range c.ask(ctx, owners) {
		for _, served := range stats.Shards {
			if s := m.Shards[served.Shard]; s.Owner.ID == stats.Incarnation && s.Epoch == served.Epoch && served.Closure == closure {
				confirmed[served.Shard] = true
			}
		}
	}
	for i, s := range m.Shards {
		if chosen(s) && !confirmed[i] {
			return fmt.Errorf("%s has yet to confirm that it serves shard %d as the map says", s.Owner.Name, i)
		}
	}
	return nil
}

// checkNoCopies returns nil if every holder of a lost shard has joined again, and has no copy with which it could claim that.
func (c *Closer) checkNoCopies(ctx context.Context, in *placement.Incarnation, m *placement.Map) error {
	holders := map[string]bool{}
	for _, shard := range m.Lost() {
		for _, addr := range m.Shards[shard].Mark.Addrs() {
			holders[addr] = true
		}
	}
	read, cancel := context.WithTimeout(ctx, placement.CallLimit)
	defer cancel()
	members, err := placement.ReadMemberList(read, in.Store())
	if err != nil {
		return err
	}
	answers := c.ask(ctx, holders)
	for _, shard := range m.Lost() {
		for _, addr := range m.Shards[shard].Mark.Addrs() {
			stats := answers[addr]
			// A node seals its copies only when it learns that its incarnation has ended.
			hasJoined := slices.ContainsFunc(members.Members, func(member record.Member) bool { return member.ID == stats.Incarnation })
			mayClaim := slices.ContainsFunc(stats.Sealed, func(s owner.Sealed) bool { return s.MayClaim(shard, m.Shards[shard].Mark.Stream) })
			if !hasJoined || mayClaim {
				return fmt.Errorf(`the node at %s may still have the prepared locks of shard %d, and has %v to return; `+
					`if it is gone for good, "rowlock close" does not wait`, addr, shard, holdersWait)
			}
		}
	}
	// A holder that has claimed a shard since m was read has no sealed copy any more.
	if _, now, err := c.ReadMap(ctx); err != nil {
		return err
	} else if !slices.Equal(now.Lost(), m.Lost()) {
		return errWritten
	}
	return nil
}

// ask returns the answers by address.
func (c *Closer) ask(ctx context.Context, addrs map[string]bool) map[string]api.Stats {
	answers := map[string]api.Stats{}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for addr := range addrs {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, placement.Crowd(len(addrs)).Stretch(statsWithin))
			defer cancel()
			if stats, err := c.Stats(ctx, addr); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[addr] = stats
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return answers
}

// losses remembers since when this node has known each shard to be lost. A request that is repeated so goes on where the last one ended.
type losses struct {
	mu    sync.Mutex
	since map[loss]clock.Time
}

// A loss lasts until its shard's record is replaced.
type loss struct {
	group    string
	shard    int
	revision int64
}

// shortest returns for how long all of m's lost shards have been lost, at least.
func (l *losses) shortest(cluster record.Cluster, m *placement.Map, now clock.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	since, latest := map[loss]clock.Time{}, clock.Time(0)
	for _, shard := range m.Lost() {
		key := loss{cluster.Group, shard, m.Shards[shard].Revision}
		began, known := l.since[key]
		if !known {
			began = now
		}
		since[key], latest = began, max(latest, began)
	}
	l.since = since
	return now.Sub(latest)
}
