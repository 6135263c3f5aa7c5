//go:build !next

package shards

import (
	"context"
	"fmt"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

const (
	// maxLight is the most lock memory that moves in that time on a busy machine. A shard with more is heavy: it gets that time
	// for each such amount, and its owner vouches for its locks meanwhile.
	maxLight = 2 << 20
	// longestMove is half of what the systemd unit and the Kubernetes manifests give a node to stop.
	longestMove = time.Minute
	// maxMovable is the most that is worth keeping a shard's calls waiting for. Coarsening keeps shards
	// far below it. A larger one waits until it is smaller, unless its node is stopping.
	maxMovable = 8 << 20
	// txnAllowance of each transaction's charge does not count towards that. Release 0.1.0 charged so much less, and moved the same transactions.
	txnAllowance = 560
)

// checkMovable returns the shard's lock memory, unless that is too much.
func (a *Agent) checkMovable(shard int) (int64, error) {
	a.awaitKills(shard)
	memory, txns := a.sizeOf(shard)
	if memory > maxMovable+txnAllowance*int64(txns) && !a.Stopping() {
		return 0, fmt.Errorf("its calls would wait for too long while its %d MiB of locks moved", memory>>20)
	}
	return memory, nil
}

// transfer freezes the shard, and gives its state to the next owner.
func (a *Agent) transfer(shard int, s record.Shard, memory int64) (frozenAt time.Time, _ error) {
	frozenAt = time.Now()
	if err := a.freezeAndSend(shard, s, memory); err != nil {
		return frozenAt, err
	}
	if last := a.Server.LastLeases(shard); last != nil {
		go a.sendLastLeases(s.Next, last)
	}
	return frozenAt, nil
}

// endEpoch keeps the shard's locks for the next.
func (a *Agent) endEpoch(shard int) error {
	a.Server.EndEpoch(shard)
	a.Lease.Forget(shard)
	return nil
}

// take is the other end of transfer.
func (a *Agent) take(shard int, epoch uint64, snapshot []byte) error {
	a.drop(shard)
	if err := a.Server.Stage(snapshot); err != nil {
		return err
	}
	a.slots[shard].phase, a.slots[shard].epoch = staged, epoch
	return nil
}

// awaitKills lets the kills finish that a move would prolong. It has a limit, or one kill after another could keep a node from stopping.
func (a *Agent) awaitKills(shard int) {
	ctx, cancel := context.WithTimeout(a.ctx, owner.LongestKillWait)
	defer cancel()
	for ctx.Err() == nil && a.Server.FinishesKill(shard) {
		clock.Sleep(ctx, retryAfter)
	}
}

// freezeAndSend ends the shard's epoch here, whatever it returns.
func (a *Agent) freezeAndSend(shard int, s record.Shard, memory int64) error {
	heavy, within := memory > maxLight, stageWithin
	if heavy {
		within = min(stageWithin*time.Duration(1+memory/maxLight), longestMove)
		a.heavyMoves.Add(1)
		defer a.heavyMoves.Add(-1)
	}
	a.slots[shard].phase = frozen
	defer a.Lease.Forget(shard)
	defer a.Server.StopVouching(shard) // while the lease still covers the shard
	snapshot, err := a.Server.Freeze(shard, heavy)
	if err != nil {
		return err
	}
	return a.send(shard, s, snapshot, within)
}

// sendLastLeases is not waited for, since the clients' leases are running out. It has one way to go, and the swap has several round trips.
// If it loses that race, the receiver goes by the snapshot, which is safe.
func (a *Agent) sendLastLeases(to record.Owner, last *wire.LastLeases) {
	ctx, cancel := context.WithTimeout(a.ctx, stageWithin)
	defer cancel()
	if err := a.Peers.SendLastLeases(ctx, to, last); err != nil {
		a.Log.Debug("a heavy shard's receiver was not told its clients' leases", "shard", last.Shard, "to", to.Name, "err", err)
	}
}
