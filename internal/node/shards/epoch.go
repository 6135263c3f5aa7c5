package shards

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// wornCheckEvery is also the pause after an attempt that failed. A worn shard has weeks in hand.
const wornCheckEvery = time.Second

// renewEpochs gives a new epoch to each shard that has used half of its fences, by a move from this node to itself.
func (a *Agent) renewEpochs() {
	for clock.Sleep(a.ctx, wornCheckEvery); a.ctx.Err() == nil; clock.Sleep(a.ctx, wornCheckEvery) {
		for _, shard := range a.Server.Worn() {
			if err := a.endEpoch(shard); err != nil {
				a.Log.Debug("a shard that is short of fences keeps its epoch for now", "shard", shard, "why", err)
			}
			a.reconcile(shard)
		}
	}
}

// endEpoch leaves a worn shard frozen, as a move that has failed does, unless the next epoch is unlikely to follow at once.
func (a *Agent) endEpoch(shard int) error {
	unlock, err := a.lock(a.ctx, shard)
	if err != nil {
		return err
	}
	defer unlock()
	m, _ := a.latest()
	slot, s := &a.slots[shard], m.Shards[shard]
	settled := slot.phase == serving && s.Owner.ID == a.In.ID && s.Epoch == slot.epoch
	if !settled || s.Epoch >= wire.MaxEpoch || !slices.Contains(a.Server.Worn(), shard) {
		return nil
	}
	if err := a.checkConnected(a.ctx); err != nil {
		return err
	}
	a.Log.Info("a shard has used half of its epoch's fences, and begins the next", "shard", shard, "epoch", s.Epoch)
	slot.phase = frozen
	defer a.Lease.Forget(shard)
	defer a.Server.StopVouching(shard) // while the lease still covers the shard
	_, err = a.Server.Freeze(shard, true)
	return err
}
