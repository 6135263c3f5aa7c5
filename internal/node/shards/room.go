package shards

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

// The controller knows nothing of memory, and tries about three receivers a second. A node that is stopping cannot wait for that.
// So it asks them itself. Their answers only choose whom to try: a shard's size at its owner is just a guess at its size elsewhere.

// suggestions are the IDs that this node has itself proposed as a shard's next owner.
type suggestions struct{ ids sync.Map }

func (s *suggestions) add(id string) { s.ids.Store(id, nil) }
func (s *suggestions) forget()       { s.ids.Clear() }

func (s *suggestions) has(id string) bool {
	_, has := s.ids.Load(id)
	return has
}

// hasRoom goes by the share of lock memory that the largest transactions may fill.
func hasRoom(node api.Stats, memory int64) bool { return node.Memory+memory <= node.LockMemory/100*80 }

// roomierThan returns a member that has room for a shard, if next has none. It leaves out those that have been suggested: their moves have failed.
// That may have been for a moment. So once no other is left, next is tried, and then they get another chance.
func (a *Agent) roomierThan(next record.Owner, suggested *suggestions, memory int64) (_ record.Owner, found bool) {
	ctx, cancel := context.WithTimeout(a.ctx, placement.CallLimit)
	defer cancel()
	first, stop := context.WithTimeout(ctx, answerWithin)
	defer stop()
	if stats, err := a.Peers.Stats(first, next.Addr); err != nil || hasRoom(stats, memory) {
		return next, false
	}
	list, _ := placement.ReadMemberList(ctx, a.In.Store()) // without it, next is tried
	latest, _ := a.In.View.Map()
	members := slices.DeleteFunc(list.Members, func(m record.Member) bool {
		return m.ID == a.In.ID || m.ID == next.ID || m.Draining || latest.Sick.Has(m.Addr) || m.Capacity == 0 || suggested.has(m.ID)
	})
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] }) // so that several shards spread
	// The batches grow, so that few are asked if many have room, and a thousand in five steps.
	for batch := 4; len(members) > 0; batch *= 4 {
		batch = min(batch, len(members))
		if to, found := a.anyWithRoom(ctx, members[:batch], memory); found {
			suggested.add(to.ID)
			return to, true
		}
		members = members[batch:]
	}
	suggested.forget()
	return next, false
}

func (a *Agent) anyWithRoom(ctx context.Context, members []record.Member, memory int64) (_ record.Owner, found bool) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	answers := make(chan record.Owner, len(members))
	for _, m := range members {
		go func() {
			if stats, err := a.Peers.Stats(ctx, m.Addr); err == nil && stats.Incarnation == m.ID && stats.LeaseMs > 0 && hasRoom(stats, memory) {
				answers <- m.Owner()
			} else {
				answers <- record.Owner{}
			}
		}()
	}
	for range members {
		if to := <-answers; to.ID != "" {
			return to, true
		}
	}
	return record.Owner{}, false
}
