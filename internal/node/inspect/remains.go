package inspect

import (
	"context"
	"slices"
	"sync"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
)

// A client that dies in the middle of Prepare or Release leaves some prepared branches, and so does the loss of a shard with its standby.
// Nobody can attach such a transaction any more, and no lease ends it. So each node looks for these remains among the
// branches that it has without a client, and kills them.
const (
	// remainsEvery leaves time to find a branch broken, and then those that list only that one, within half of owner.RemainsKept.
	remainsEvery = owner.RemainsKept / 10
	// checkedAtOnce is how many branches one request asks about.
	checkedAtOnce = 4096
)

// ClearRemains does that until ctx ends.
func (in *Inspector) ClearRemains(ctx context.Context) {
	for clock.Sleep(ctx, remainsEvery) == nil {
		srv, incarnation := in.config.Server(), in.config.Incarnation()
		if srv == nil || incarnation == nil {
			continue
		}
		var orphans []owner.Prepared
		srv.Look(func(o *owner.Owner, now clock.Time) {
			o.Prepared(now, func(p owner.Prepared) {
				if !p.Attached {
					orphans = append(orphans, p)
				}
			})
		})
		m, _ := incarnation.View.Map()
		broken, killed := in.findBroken(ctx, m, orphans), 0
		srv.Each(func(o *owner.Owner, now clock.Time) {
			for _, p := range orphans {
				if (p.Broken || broken[listOf(p)]) && o.NoteBroken(p, now) {
					killed++
				}
			}
		})
		if killed > 0 {
			in.config.Log.Warn("freeing the remains of prepared transactions that have lost some of their locks", "branches", killed)
		}
	}
}

// A list is where a transaction should have branches. Mostly all of those have the same.
type list struct {
	id      deadlock.TxnID
	tickets string
}

func listOf(p owner.Prepared) list { return list{p.ID, string(p.Tickets)} }

// findBroken returns the lists of the orphans in which some branch is lacking.
func (in *Inspector) findBroken(ctx context.Context, m *placement.Map, orphans []owner.Prepared) map[list]bool {
	broken := map[list]bool{}
	for _, p := range orphans {
		if !p.Broken {
			broken[listOf(p)] = false
		}
	}
	ctx, cancel := context.WithTimeout(ctx, reportWithin)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for addr, all := range questionsByOwner(m, broken) {
		asking.Go(func() {
			for some := range slices.Chunk(all, checkedAtOnce) {
				lacking := in.askLacking(ctx, addr, some)
				mu.Lock()
				for _, l := range lacking {
					broken[l] = true
				}
				mu.Unlock()
			}
		})
	}
	asking.Wait()
	return broken
}

// A question is whether one branch of a list is lacking.
type question struct {
	list
	shard int
}

func questionsByOwner(m *placement.Map, lists map[list]bool) map[string][]question {
	questions := map[string][]question{}
	for l := range lists {
		for shard := range wire.Tickets(l.tickets).Shards {
			if addr := m.Shards[shard].Owner.Addr; addr != "" {
				questions[addr] = append(questions[addr], question{l, shard})
			}
		}
	}
	return questions
}

// askLacking returns the lists of the questions that a node has said yes to. One that does not answer is asked in the next round.
func (in *Inspector) askLacking(ctx context.Context, addr string, questions []question) (lists []list) {
	shards := map[string][]int{}
	for _, q := range questions {
		shards[q.id.String()] = append(shards[q.id.String()], q.shard)
	}
	lacking, _ := in.config.Peers.Lacking(ctx, addr, shards)
	for _, q := range questions {
		if slices.Contains(lacking[q.id.String()], q.shard) {
			lists = append(lists, q.list)
		}
	}
	return lists
}

// Lacking answers api.Client.Lacking.
func (in *Inspector) Lacking(_ context.Context, shards map[string][]int) (map[string][]int, error) {
	srv := in.config.Server()
	if srv == nil {
		return nil, api.ErrNotJoined
	}
	lacking := map[string][]int{}
	for text, numbers := range shards {
		id, err := deadlock.ParseTxnID(text)
		if err != nil {
			return nil, api.Invalid(err)
		}
		srv.Look(func(o *owner.Owner, now clock.Time) {
			for _, shard := range numbers {
				if o.Lacks(shard, id, now) {
					lacking[text] = append(lacking[text], shard)
				}
			}
		})
	}
	return lacking, nil
}
