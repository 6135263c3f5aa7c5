package inspect

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"rowlock/internal/clock"
	"rowlock/internal/core/owner"
	"rowlock/internal/node/api"
)

// Prepared lists the prepared transactions.
func (in *Inspector) Prepared(ctx context.Context, q api.Query) (api.Prepared, error) {
	if _, err := filterOf(q); err != nil {
		return api.Prepared{}, err
	}
	m, memberList, err := in.readCluster(ctx, membersQuorumWithin)
	if m == nil {
		return api.Prepared{}, err
	}
	nodes := slices.DeleteFunc(in.listNodes(m, memberList), func(n api.NodeStatus) bool { return len(n.Shards) == 0 })
	answers, from, unanswered := askAll(ctx, in.config.Log, nodes, reportWithin, func(ctx context.Context, addr string) (api.Prepared, error) {
		return in.config.Peers.PreparedHere(ctx, addr, q)
	})
	if len(m.Lost()) > 0 {
		unanswered = append(unanswered, lostHolders)
	}
	sums, more, coverage := preparedSums{}, false, api.Coverage{Unanswered: unanswered, Unfinished: []string{}}
	for i, answer := range answers {
		for _, txn := range answer.Txns {
			sums.add(txn)
		}
		if more = more || answer.More; !slices.Equal(answer.Serves, from[i].Shards) {
			coverage.Moved = append(coverage.Moved, from[i].Name)
		}
	}
	all := sums.oldest(q.Limit)
	all.Coverage, all.More = coverage, all.More || more
	return all, nil
}

// PreparedHere lists those that have a branch at this node.
func (in *Inspector) PreparedHere(_ context.Context, q api.Query) (api.Prepared, error) {
	f, err := filterOf(q)
	srv := in.config.Server()
	if err != nil || srv == nil {
		return api.Prepared{}, cmp.Or(err, api.ErrNotJoined)
	}
	sums := preparedSums{}
	var serves []int
	srv.Look(func(o *owner.Owner, now clock.Time) {
		serves = served(o, now)
		o.Prepared(now, func(p owner.Prepared) {
			if (f.Txns == nil || f.Txns[p.ID]) && strings.Contains(p.Label, f.Label) && p.Age >= f.Older && (q.Name == "" || p.Name == q.Name) {
				sums.add(api.PreparedTxn{
					Name: p.Name, ID: p.ID.String(), Label: p.Label, AgeMs: millis(p.Age), Shards: 1, Locked: p.Weight,
					HasName: p.AtHome, Attached: p.Attached, Blocks: p.Blocks,
				})
			}
		})
	})
	here := sums.oldest(q.Limit)
	here.Serves = serves
	return here, nil
}

// preparedSums adds up the branches of each transaction, by its id.
type preparedSums map[string]api.PreparedTxn

func (sums preparedSums) add(t api.PreparedTxn) {
	sum := sums[t.ID]
	t.AgeMs, t.Shards, t.Locked = max(t.AgeMs, sum.AgeMs), t.Shards+sum.Shards, t.Locked+sum.Locked
	t.HasName, t.Attached, t.Blocks = t.HasName || sum.HasName, t.Attached || sum.Attached, t.Blocks || sum.Blocks
	sums[t.ID] = t
}

func (sums preparedSums) oldest(limit int) api.Prepared {
	return api.Prepared{More: len(sums) > limit, Txns: first(slices.Collect(maps.Values(sums)), limit, func(a, b api.PreparedTxn) int {
		return cmp.Or(cmp.Compare(b.AgeMs, a.AgeMs), cmp.Compare(a.ID, b.ID))
	})}
}

// mostOfOneName is far more than the remains that one name can leave before they are cleared.
const mostOfOneName = 1000

// idOfName returns the id of the transaction that has a name, or else of the oldest remains of one that had it, or else "".
func (in *Inspector) idOfName(ctx context.Context, name string) (string, error) {
	found, err := in.Prepared(ctx, api.Query{Name: name, Limit: mostOfOneName})
	named := slices.IndexFunc(found.Txns, func(t api.PreparedTxn) bool { return t.HasName })
	switch silent := union(found.Unanswered, found.Moved); {
	case err != nil:
		return "", err
	case len(found.Txns) > 0:
		return found.Txns[max(named, 0)].ID, nil
	case len(silent) > 0:
		return "", fmt.Errorf("no transaction was found to be prepared as %q, but %s gave no full answer", name, strings.Join(silent, ", "))
	}
	return "", nil
}
