package shards

import (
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
		for _, shard := range a.Server.Worn() {
			if err := a.renewEpoch(shard); err != nil {
				a.Log.Warn("a shard has used half of its epoch's fences, and cannot begin the next yet", "shard", shard, "why", err)
			}
		}
	}
}

// renewEpoch only writes the record, and the shard is served until the map shows that. So an etcd that is away or full costs nothing.
func (a *Agent) renewEpoch(shard int) error {
	s, due := a.wornAt(shard)
	if !due {
		return nil
	}
	if err := a.raiseLimit(a.ctx, s.Epoch+1); err != nil { // or the shard could wait for that between its two epochs
		return err
	}
	return a.apply(placement.HandOver(shard, s, s.Owner))
}

// wornAt returns the record of the very epoch that is worn, unless the shard is about to get another anyway.
func (a *Agent) wornAt(shard int) (_ record.Shard, due bool) {
	unlock, err := a.lock(a.ctx, shard)
	if err != nil {
		return record.Shard{}, false
	}
	defer unlock()
	m, _ := a.latest()
	slot, s := &a.slots[shard], m.Shards[shard]
	settled := slot.phase == serving && s.Owner.ID == a.In.ID && s.Epoch == slot.epoch && s.Next.ID == ""
	return s, settled && s.Epoch < wire.MaxEpoch && slices.Contains(a.Server.Worn(), shard)
}
