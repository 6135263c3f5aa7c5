package inspect

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
)

// A client that dies in the middle of Prepare or Release leaves some prepared branches, and so does the loss of a shard with its standby.
// Nobody can attach such a transaction any more, and no lease ends it. So each node looks for these remains among the
// branches that it has without a client, and kills them.
const (
	// remainsKept is how long a recovering client has to be told of the loss, and not just that the name is unknown.
	remainsKept = wire.LongestDoubt
	// A round asks about so many branches and kills so many transactions at most. They are chosen at random, so all get their turn.
	checkedAtOnce, killedAtOnce = 1000, 64
)

// ClearRemains does that until ctx ends.
func (in *Inspector) ClearRemains(ctx context.Context) {
	found := map[string]time.Time{}
	for clock.Sleep(ctx, remainsKept/5) == nil {
		orphans := in.orphans()
		maps.DeleteFunc(found, func(id string, _ time.Time) bool { return orphans[id] == nil })
		maps.DeleteFunc(orphans, func(id string, _ []int) bool { return !found[id].IsZero() })
		for _, id := range in.findRemains(ctx, orphans) {
			found[id] = time.Now()
		}
		var kills sync.WaitGroup
		left := killedAtOnce
		for id, since := range found {
			if time.Since(since) >= remainsKept && left > 0 {
				left--
				kills.Go(func() {
					_, _ = in.Kill(ctx, api.Kill{Txn: id, Reason: "it is prepared, but has lost some of its locks"})
				}) // or the next round does
			}
		}
		kills.Wait()
	}
}

// orphans returns the shards of each prepared transaction that has a branch here without a client.
func (in *Inspector) orphans() map[string][]int {
	orphans := map[string][]int{}
	if srv := in.config.Server(); srv != nil {
		srv.Look(func(o *owner.Owner, now clock.Time) {
			o.Prepared(now, func(p owner.Prepared) {
				if id := p.ID.String(); !p.Attached && len(p.Shards) > len(orphans[id]) {
					orphans[id] = p.Shards
				}
			})
		})
	}
	return orphans
}

func (in *Inspector) findRemains(ctx context.Context, orphans map[string][]int) []string {
	incarnation := in.config.Incarnation()
	if len(orphans) == 0 || incarnation == nil {
		return nil
	}
	m, _ := incarnation.View.Map()
	questions, asked := map[string]map[string][]int{}, 0
	var nodes []api.NodeStatus
	for id, shards := range orphans {
		for _, shard := range shards {
			addr := m.Shards[shard].Owner.Addr
			if questions[addr] == nil {
				questions[addr] = map[string][]int{}
				nodes = append(nodes, api.NodeStatus{})
				nodes[len(nodes)-1].Addr = addr
			}
			questions[addr][id] = append(questions[addr][id], shard)
		}
		if asked += len(shards); asked >= checkedAtOnce {
			break
		}
	}
	answers, _, _ := askAll(ctx, in.config.Log, nodes, reportWithin, func(ctx context.Context, addr string) ([]string, error) {
		return in.config.Peers.Lacking(ctx, addr, questions[addr])
	})
	return slices.Concat(answers...)
}

// Lacking answers api.Client.Lacking.
func (in *Inspector) Lacking(_ context.Context, shards map[string][]int) (lacking []string, _ error) {
	srv := in.config.Server()
	if srv == nil {
		return nil, api.ErrNotJoined
	}
	for text, numbers := range shards {
		id, err := deadlock.ParseTxnID(text)
		if err != nil {
			return nil, api.Invalid(err)
		}
		srv.Look(func(o *owner.Owner, now clock.Time) {
			if slices.ContainsFunc(numbers, func(shard int) bool { return o.Lacks(shard, id, now) }) {
				lacking = append(lacking, text)
			}
		})
	}
	return lacking, nil
}
