package owner

import (
	"errors"
	"fmt"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// Freeze stops serving a shard and returns its state. From here on no reply renews a client's trust in it,
// and it is only ever served again under the next epoch, here or by whoever stages the snapshot.
func (o *Owner) Freeze(number int, now clock.Time) (*wire.Snapshot, error) {
	o.begin(now)
	s := o.shard(number)
	if s == nil {
		return nil, fmt.Errorf("shard %d is not here", number)
	}
	o.stopServing(s)
	for i := len(s.records) - 1; i >= 0; i-- {
		if s.records[i].ending != nil {
			o.release(s.records[i]) // the next owner would take what is left of it for the whole
		}
	}
	txns, state := s.locks.Export()
	snapshot := &wire.Snapshot{
		Version: wire.OldestVersion, Shard: uint32(number), Epoch: s.epoch, Origin: s.origin, LockTable: state,
	}
	for _, t := range txns {
		rec := recordOf(t)
		saved := &wire.Record{
			Id: rec.id().Wire(), Label: rec.label, Tenure: rec.tenure, LastId: rec.lastID, Picks: rec.picks, Settlement: rec.settlement,
			AgeNs: int64(now.Sub(rec.began)), LeaseLeftNs: int64(rec.client.expires.Sub(now)),
		}
		for i := range rec.waiting {
			w := &rec.waiting[i]
			w.link = nil // the client will ask again under the next epoch
			saved.Waiting = append(saved.Waiting, &wire.WaitingCall{Id: w.id, Table: uint64(w.table), AgeNs: int64(now.Sub(w.since))})
		}
		snapshot.Records = append(snapshot.Records, saved)
	}
	return snapshot, nil
}

// Stage takes in another owner's snapshot, ready for Open.
func (o *Owner) Stage(snapshot *wire.Snapshot, now clock.Time) error {
	o.begin(now)
	number := int(snapshot.Shard)
	switch old := o.shard(number); {
	case snapshot.Version > wire.Version:
		return fmt.Errorf("the snapshot needs version %d of the protocol, and this is version %d", snapshot.Version, wire.Version)
	case number >= len(o.shards):
		return fmt.Errorf("there is no shard %d", number)
	case old != nil && (old.serving || old.epoch > snapshot.Epoch):
		return fmt.Errorf("shard %d is already here, at epoch %d", number, old.epoch)
	}
	o.Drop(number, now)
	locks, txns, err := locktable.Import(o.tableConfig(), snapshot.LockTable)
	if err != nil {
		return err
	}
	if len(txns) != len(snapshot.Records) {
		locks.Close()
		return errors.New("the snapshot's records do not match its lock table")
	}
	s := &shard{number: number, epoch: snapshot.Epoch, origin: snapshot.Origin, locks: locks}
	o.shards[number] = s
	for i, saved := range snapshot.Records {
		o.restore(s, saved, txns[i])
	}
	return nil
}

func (o *Owner) restore(s *shard, saved *wire.Record, locks *locktable.Txn) {
	id := deadlock.IDOf(saved.Id)
	c := o.client(id.Client)
	c.expires = max(c.expires, o.now.Add(stretch(saved.LeaseLeftNs)))
	o.nextReap = min(o.nextReap, c.expires)
	o.deferKill(id)
	rec := o.newRecord(c, s, id.Seq, locks)
	rec.label, rec.tenure, rec.lastID, rec.picks = saved.Label, saved.Tenure, saved.LastId, saved.Picks
	o.chargePicks(rec)
	o.setSettlement(rec, saved.Settlement)
	if locks.HoldsAny() {
		o.noteGrant(rec) // its client will say again how it is getting on
	}
	rec.began = o.now.Add(-time.Duration(saved.AgeNs))
	for _, w := range saved.Waiting {
		rec.addWaiting(waitingCall{id: w.Id, table: keyspace.Table(w.Table), since: o.now.Add(-time.Duration(w.AgeNs))})
	}
	s.waiting += len(rec.waiting)
}

// stretch allows for this node's clock running faster than the one that measured the duration.
func stretch(ns int64) time.Duration {
	d := time.Duration(ns)
	return d + (d - clock.Discount(d))
}
