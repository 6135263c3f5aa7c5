package inspect

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/internal/selected/deadlock"
	"rowlock/internal/selected/owner"
)

// killTimeout is twice what an owner needs to take the locks of a client that will not let go.
const killTimeout = 10 * time.Second

// Kill tells every owner to end a transaction, and tells them again until none has anything of it.
// That also follows it to a shard's next owner. A round in which a shard has moved proves nothing: the old owner
// may have been asked after the move, and the new one before it, or not at all.
func (in *Inspector) Kill(ctx context.Context, k api.Kill) (api.Killed, error) {
	if _, _, err := parseKill(k); err != nil {
		return api.Killed{}, err
	}
	result, start := api.Killed{}, time.Now()
	defer func() {
		in.config.Log.Warn("asked to kill a transaction", "txn", k.Txn, "reason", k.Reason, "found", result.Found, "remaining", result.Remaining)
	}()
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, 200*time.Millisecond) {
		m, memberList, err := in.readCluster(ctx, membersQuorumWithin)
		if m == nil {
			return result, err
		}
		nodes := slices.DeleteFunc(in.listNodes(m, memberList), func(n api.NodeStatus) bool {
			return len(n.Shards) == 0 || slices.Contains(result.Unanswered, n.Name)
		})
		has, from, unanswered := askAll(ctx, nodes, reportWithin, func(ctx context.Context, addr string) (bool, error) {
			return in.config.Peers.KillHere(ctx, addr, k)
		})
		result.Unanswered, result.Remaining = union(result.Unanswered, unanswered), []string{}
		for i, n := range from {
			if has[i] {
				result.Remaining = append(result.Remaining, n.Name)
			}
		}
		result.Found = union(result.Found, result.Remaining)
		result.TookMs = millis(time.Since(start))
		late := time.Since(start) > killTimeout
		if len(result.Remaining) == 0 {
			if moved, err := in.movedSince(ctx, m); err != nil {
				return result, fmt.Errorf("the owners that this node knows were told, but it cannot learn whether shards have moved, "+
					"so the transaction may still have locks: %w", err)
			} else if !moved {
				return result, ctx.Err()
			} else if late {
				return result, errors.New("shards have kept moving, so the transaction may still have locks: try again")
			}
		} else if late || ctx.Err() != nil {
			return result, ctx.Err()
		}
		time.Sleep(pause)
	}
}

// movedSince reports whether any shard has a later epoch than in old. Only a quorum can say: a node that is cut off has an old map.
func (in *Inspector) movedSince(ctx context.Context, old *placement.Map) (bool, error) {
	m, _, err := in.readCluster(ctx, placement.CallLimit)
	if err != nil {
		return false, err
	}
	return !slices.EqualFunc(m.Shards, old.Shards, func(a, b record.Shard) bool { return a.Epoch == b.Epoch }), nil
}

// KillHere tells this node's owner, and reports whether the transaction still has anything here.
func (in *Inspector) KillHere(_ context.Context, k api.Kill) (has bool, err error) {
	id, reason, err := parseKill(k)
	if err != nil {
		return false, err
	}
	srv := in.config.Server()
	if srv == nil {
		return false, api.ErrNotJoined
	}
	srv.Each(func(o *owner.Owner, now clock.Time) { has = o.Kill(id, reason, now) || has })
	return has, nil
}

func parseKill(k api.Kill) (id deadlock.TxnID, reason string, err error) {
	if id, err = deadlock.ParseTxnID(k.Txn); err != nil {
		return id, "", api.Invalid(err)
	}
	if len(k.Reason) > 256 {
		return id, "", api.Invalid(errors.New("a reason has at most 256 bytes"))
	}
	reason = "killed by an operator"
	if k.Reason != "" {
		reason += ": " + k.Reason
	}
	return id, reason, nil
}
