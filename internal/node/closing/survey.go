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
	"rowlock/internal/node/api"
	"rowlock/internal/node/preparedlog"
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

// checkNoCopies returns nil if every node that a lost shard's mark names has answered, and none is going to claim that shard.
func (c *Closer) checkNoCopies(ctx context.Context, m *placement.Map) error {
	survey := c.Holdings(ctx, m.LostMarks())
	for _, shard := range m.Lost() {
		if addr, isSilent := survey.Silent[shard]; isSilent {
			return fmt.Errorf(`the node at %s may still have the prepared locks of shard %d, and has %v to return; `+
				`if it is gone for good, "rowlock close" does not wait`, addr, shard, holdersWait)
		} else if preparedlog.WillReturn(survey.Complete[shard]) {
			return fmt.Errorf("shard %d is about to return with its prepared locks", shard)
		}
	}
	// A shard that has been claimed since m was read may have a new mark by now, and its nodes nothing under the old one.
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
