package inspect

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/owner"
	"rowlock/internal/node/api"
	"rowlock/internal/node/server"
)

// An obstacleList has what a survey saw of each obstacle, by shard, so that one which was seen twice counts once.
type obstacleList map[deadlock.TxnID]map[int]owner.Obstacle

func (l obstacleList) add(seen []owner.Obstacle) {
	for _, o := range seen {
		if l[o.Txn.ID] == nil {
			l[o.Txn.ID] = map[int]owner.Obstacle{}
		}
		l[o.Txn.ID][o.Txn.Shard] = o
	}
}

func (l obstacleList) worst() []api.Obstacle {
	all := convert(slices.Collect(maps.Values(l)), func(shards map[int]owner.Obstacle) (sum api.Obstacle) {
		for _, o := range shards {
			sum.Txn, sum.Yielded = txnOf(o.Txn), sum.Yielded+o.Yielded
		}
		return sum
	})
	return first(all, shownBlockers, func(a, b api.Obstacle) int { return cmp.Compare(b.Yielded, a.Yielded) })
}

// yieldsShownFor keeps last night's yields out of this morning's waits.
const yieldsShownFor = 10 * time.Minute

func (in *Inspector) ownYields(srv *server.Server, f owner.Filter, limit int) (list []api.Yield) {
	for _, y := range slices.Backward(srv.Yields()) {
		ago, selected := clock.Now().Sub(y.At), selects(f, y.HeldUp) || selects(f, y.Stuck) || f.Txns[y.Stuck.Holder]
		if len(list) == limit || ago > yieldsShownFor || !selected {
			continue
		}
		stuck := stepOf(y.Stuck)
		if y.Stuck.Holder == (deadlock.TxnID{}) {
			stuck.Holder, stuck.Keys = "", api.Range{}
		}
		list = append(list, api.Yield{At: time.Now().Add(-ago), AgoMs: millis(ago), Node: in.config.Self.Name, HeldUp: stepOf(y.HeldUp), Stuck: stuck, Shard: y.Shard})
	}
	return list
}

func mergeYields(reports []api.Report, limit int) []api.Yield {
	var all []api.Yield
	for _, r := range reports {
		all = append(all, r.Yields...)
	}
	return first(all, limit, func(a, b api.Yield) int { return cmp.Compare(a.AgoMs, b.AgoMs) })
}
