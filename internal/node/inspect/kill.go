package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
)

// killTimeout leaves room for a victim's time to undo, and for a failover at the longest lease.
const killTimeout = 10 * time.Second

// Kill ends the transaction that has an id, or if there is none, the one that is prepared under that text as its name.
func (in *Inspector) Kill(ctx context.Context, k api.Kill) (result api.Killed, err error) {
	_, notID := deadlock.ParseTxnID(k.Txn)
	if notID == nil || wire.CheckName(k.Txn) != nil {
		if result, err = in.killByID(ctx, k); err != nil || len(result.Found)+len(result.Unanswered) > 0 {
			return result, err
		}
	}
	id, err := in.idOfName(ctx, k.Txn)
	switch {
	case id != "":
		k.Txn = id
		return in.killByID(ctx, k)
	case err == nil && notID != nil:
		err = api.Invalid(fmt.Errorf("%q is not a transaction's id, such as 9f3a07c2e15b4d68-17, nor the name of a prepared one", k.Txn))
	}
	return result, err
}

// killByID tells every owner to end a transaction, and tells them again until each shard is served by one that has nothing of it.
// That also follows it to a shard's next owner. A node that does not serve a shard proves nothing about it: the locks may be on
// their way there, or their owner may have died while the holder still trusts it. No shard is served again before that trust is over.
func (in *Inspector) killByID(ctx context.Context, k api.Kill) (api.Killed, error) {
	if _, _, err := parseKill(k); err != nil {
		return api.Killed{}, err
	}
	result, start := api.Killed{}, time.Now()
	defer func() {
		in.config.Log.Warn("asked to kill a transaction", "txn", k.Txn, "reason", k.Reason, "found", result.Found, "remaining", result.Remaining)
	}()
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, 200*time.Millisecond) {
		m, memberList, noQuorum := in.readCluster(ctx, membersQuorumWithin)
		if m == nil {
			return result, noQuorum
		}
		result.Remaining, result.Unanswered = in.tellOwners(ctx, k, m, memberList)
		result.Found = union(result.Found, result.Remaining)
		result.TookMs = millis(time.Since(start))
		switch {
		case len(result.Remaining)+len(result.Unanswered) == 0:
			return result, nil
		case time.Since(start) <= killTimeout && clock.Sleep(ctx, pause) == nil:
		case noQuorum != nil:
			return result, fmt.Errorf("the owners that this node knows were told, but it cannot learn whether shards have moved, "+
				"so the transaction may still have locks: %w", noQuorum)
		default:
			return result, ctx.Err()
		}
	}
}

// tellOwners returns the nodes where the transaction still has something, and the owners of the shards that no node has answered for.
func (in *Inspector) tellOwners(ctx context.Context, k api.Kill, m *placement.Map, memberList placement.MemberList) (remaining, unanswered []string) {
	nodes := slices.DeleteFunc(in.listNodes(m, memberList), func(n api.NodeStatus) bool { return len(n.Shards) == 0 })
	answers, from, _ := askAll(ctx, in.config.Log, nodes, reportWithin, func(ctx context.Context, addr string) (api.KilledHere, error) {
		return in.config.Peers.KillHere(ctx, addr, k)
	})
	remaining, unanswered = []string{}, []string{}
	served := map[int]bool{}
	for i, answer := range answers {
		if answer.Remains {
			remaining = append(remaining, from[i].Name)
		}
		for _, shard := range answer.Serves {
			served[shard] = true
		}
	}
	for i, shard := range m.Shards {
		if !served[i] {
			unanswered = append(unanswered, cmp.Or(shard.Owner.Name, "the owners of shards that have not been placed"))
		}
	}
	return remaining, union([]string{}, unanswered)
}

// KillHere tells this node's owner. It reads the shards that are served in the same step, or one could arrive in between.
func (in *Inspector) KillHere(_ context.Context, k api.Kill) (here api.KilledHere, err error) {
	id, reason, err := parseKill(k)
	if err != nil {
		return here, err
	}
	srv := in.config.Server()
	if srv == nil {
		return here, api.ErrNotJoined
	}
	srv.Each(func(o *owner.Owner, now clock.Time) {
		here.Remains = o.Kill(id, reason, now) || here.Remains
		here.Serves = append(here.Serves, served(o, now)...)
	})
	return here, nil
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
