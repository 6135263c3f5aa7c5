package shards

import (
	"context"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
)

// wornCheckEvery is also the pause after an attempt that failed. A worn shard has weeks in hand.
const wornCheckEvery = time.Second

// renewEpochs asks for a new epoch for each shard that has used half of its fences.
func (a *Agent) renewEpochs() {
	for clock.Sleep(a.ctx, wornCheckEvery); a.ctx.Err() == nil; clock.Sleep(a.ctx, wornCheckEvery) {
		m, _ := a.latest()
		for shard, epoch := range a.worn() {
			if err := a.renewEpoch(shard, epoch, m.Shards[shard]); err != nil {
				a.Log.Warn("a shard has used half of its epoch's fences, and cannot begin the next yet", "shard", shard, "why", err)
			}
		}
	}
}

// renewEpoch only writes the record, and the shard is served until the map shows that. So an etcd that is away or full costs nothing.
func (a *Agent) renewEpoch(shard int, worn uint64, s record.Shard) error {
	if due := s.Owner.ID == a.In.ID && s.Epoch == worn && s.Next.ID == "" && s.Epoch < wire.MaxEpoch; !due {
		return nil
	}
	if err := a.raiseLimit(a.ctx, s.Epoch+1); err != nil { // or the shard could wait for that between its two epochs
		return err
	}
	ctx, cancel := context.WithTimeout(a.ctx, placement.CallLimit)
	defer cancel()
	return a.In.Apply(ctx, placement.HandOver(shard, s, s.Owner))
}

// worn returns, by shard, the epochs that are worn. It looks again afterwards, or an epoch that has just begun could pass for one.
func (a *Agent) worn() map[int]uint64 {
	if len(a.Server.Worn()) == 0 {
		return nil
	}
	epochs := map[int]uint64{}
	served, worn := a.Server.Stats().Shards, a.Server.Worn()
	for _, s := range served {
		if slices.Contains(worn, s.Shard) {
			epochs[s.Shard] = s.Epoch
		}
	}
	return epochs
}
