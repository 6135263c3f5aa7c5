package shards

import (
	"errors"
	"time"

	"rowlock/internal/cluster/record"
	"rowlock/internal/core/owner"
)

const (
	// longestMove is half of what the systemd unit and the Kubernetes manifests give a node to stop.
	longestMove = time.Minute
	// batchWithin is how long one batch may take while the shard still serves. Only the move waits for it.
	batchWithin = 4 * stageWithin
)

// transfer copies the shard to its next owner while it serves, and freezes it only for what has come since.
func (a *Agent) transfer(shard int, s record.Shard) (frozenAt time.Time, _ error) {
	if err := a.Server.BeginStream(shard); err != nil {
		return frozenAt, err
	}
	defer a.Server.EndStream(shard)
	if err := a.copyAhead(shard, s); err != nil {
		return frozenAt, err
	}
	frozenAt, a.slots[shard].phase = time.Now(), frozen
	if err := a.endEpoch(shard); err != nil {
		return frozenAt, err
	}
	for {
		if lag, err := a.sendBatch(shard, s, stageWithin); err != nil || lag == owner.Complete {
			return frozenAt, err
		}
	}
}

// endEpoch keeps the shard's locks for the next.
func (a *Agent) endEpoch(shard int) error {
	defer a.Lease.Forget(shard)
	return a.Server.Freeze(shard)
}

func (a *Agent) copyAhead(shard int, s record.Shard) error {
	a.copies.Add(1)
	defer a.copies.Add(-1)
	for began := time.Now(); time.Since(began) < longestMove; {
		if lag, err := a.sendBatch(shard, s, batchWithin); err != nil || lag == owner.CaughtUp {
			return err
		}
	}
	return errors.New("its locks change faster than they can be copied")
}

func (a *Agent) sendBatch(shard int, s record.Shard, within time.Duration) (owner.Lag, error) {
	batch, lag, err := a.Server.NextChanges(shard)
	if err != nil {
		return lag, err
	}
	return lag, a.send(shard, s, batch, within)
}

// take is the other end of transfer.
func (a *Agent) take(shard int, epoch uint64, batch []byte) error {
	slot := &a.slots[shard]
	if slot.phase < copying {
		a.drop(shard)
	}
	complete, err := a.Server.TakeChanges(shard, epoch, batch)
	if slot.phase, slot.epoch = copying, epoch; complete {
		slot.phase = staged
	}
	return err
}
