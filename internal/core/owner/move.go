package owner

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A shard can be as large as lock memory, so Freeze, EndEpoch, LastLeases, Stage and Drop let other events in while they work (see Config.Concurrently).
// Until one of them has returned, none of them, nor Open, may be called for the same shard. Two rules make that safe:
//
//  1. The lock table of a shard that is not being served does not change. Nobody in it is reaped or killed, and no holder turns long.
//  2. What was left of each client's lease when the shard was frozen counts from when it is opened.

// Freeze stops serving a shard and returns its state. From here on no reply renews a client's trust in it,
// and it is only ever served again under the next epoch, here or by whoever stages the snapshot.
func (o *Owner) Freeze(number int, now clock.Time) (*wire.Snapshot, error) {
	return o.freeze(number, false, now)
}

// FreezeVouching is Freeze for a shard whose move may take longer than its clients' leases. Its requests are dropped too, but until
// StopVouching replies go on renewing the trust in it. So the snapshot allows for the most that each client
// can have been promised meanwhile, which makes a dead client's locks last longer unless LastLeases follow in time.
func (o *Owner) FreezeVouching(number int, now clock.Time) (*wire.Snapshot, error) {
	return o.freeze(number, true, now)
}

// EndEpoch is Freeze for a shard that stays here. It makes no snapshot, which could take longer than a lease.
func (o *Owner) EndEpoch(number int, now clock.Time) {
	o.begin(now)
	s := o.shard(number)
	if s == nil {
		return
	}
	o.stopServing(s)
	work := o.newSlicer()
	o.finishEndings(s, work)
	for _, rec := range s.records {
		rec.awaitNextEpoch(work)
	}
}

// awaitNextEpoch forgets who has asked for what. Clients say it all again under the next epoch, if it is still so.
func (rec *record) awaitNextEpoch(work *slicer) {
	for i := range rec.waiting {
		rec.waiting[i].link = nil
		work.did(1)
	}
	for i := range rec.watches {
		rec.watches[i].total = 0
	}
	work.did(1 + len(rec.watches))
}

// StopVouching must come before another node can be given the shard, and while this node's lease still covers it.
func (o *Owner) StopVouching(number int, now clock.Time) {
	o.begin(now)
	if s := o.shard(number); s != nil && !s.serving {
		o.stopServing(s)
	}
}

// LastLeases returns what the snapshot of a shard would have said of its clients, had it been frozen at StopVouching. That is all that they
// can have been promised, since no later reply covers the shard. It is nil unless FreezeVouching and then StopVouching have come before.
func (o *Owner) LastLeases(number int, now clock.Time) *wire.LastLeases {
	o.begin(now)
	s := o.shard(number)
	if s == nil || s.vouched || len(s.vouchedTo) == 0 {
		return nil
	}
	last, work := &wire.LastLeases{Shard: uint32(number), Epoch: s.epoch, Origin: s.origin}, o.newSlicer()
	for _, c := range s.vouchedTo {
		last.Leases = append(last.Leases, &wire.LastLease{Client: c.id, LeaseLeftNs: int64(o.leaseLeftOf(c)), SilenceNs: int64(o.silence(c))})
		work.did(1)
	}
	return last
}

// StageLeases has Open go by last instead of the snapshot. It may come at any time or never, and does nothing unless that snapshot is staged.
func (o *Owner) StageLeases(last *wire.LastLeases, now clock.Time) {
	o.begin(now)
	leases := map[uint64]leaseLeft{}
	o.concurrently(func() {
		for _, l := range last.Leases {
			leases[l.GetClient()] = leaseLeft{stretch(l.GetLeaseLeftNs()), time.Duration(l.GetSilenceNs())}
		}
	})
	if s := o.shard(int(last.Shard)); s != nil && s.staged() && s.epoch == last.Epoch && s.origin == last.Origin {
		s.lastLeases = leases
	}
}

func (o *Owner) freeze(number int, vouch bool, now clock.Time) (*wire.Snapshot, error) {
	o.begin(now)
	s := o.shard(number)
	if s == nil {
		return nil, fmt.Errorf("shard %d is not here", number)
	}
	s.serving, s.vouched, s.vouchedTo = false, vouch, nil
	o.announce(number)
	work := o.newSlicer()
	o.finishEndings(s, work)
	var txns []*locktable.Txn
	snapshot := &wire.Snapshot{Version: wire.OldestVersion, Shard: uint32(number), Epoch: s.epoch, Origin: s.origin}
	o.concurrently(func() { txns, snapshot.LockTable = s.locks.Export() })
	named := map[*client]bool{}
	for _, t := range txns {
		saved := o.save(recordOf(t), work)
		if c := recordOf(t).client; !named[c] {
			saved.Caller, named[c] = o.rations.nameIfDrawing(c), true
			if vouch {
				s.vouchedTo = append(s.vouchedTo, c)
			}
		}
		if vouch {
			saved.LeaseLeftNs = max(saved.LeaseLeftNs, int64(recordOf(t).client.longestPromise()+reapGrace))
		}
		snapshot.Records = append(snapshot.Records, saved)
	}
	return snapshot, nil
}

// longestPromise is how far one reply can reach. To allow for more would keep a cycle with a dead client past its 2 s.
// A client that came with a shard from release 0.1.0, and has not connected since, may have any lease.
func (c *client) longestPromise() time.Duration {
	return min(cmp.Or(c.lease, wire.MaxTrust), wire.MaxTrust)
}

// finishEndings releases the transactions of s that are half released. The next owner would take what is left of one for the whole.
// It goes backwards, because a removal moves the last record into its place, and their own tasks remove some meanwhile.
func (o *Owner) finishEndings(s *shard, work *slicer) {
	for left := len(s.records); left > 0; left = min(left, len(s.records)) {
		if rec := s.records[left-1]; rec.ending == nil {
			left--
			work.did(1)
		} else {
			o.end(rec)
			work.did(o.config.Slice)
		}
	}
}

func (o *Owner) save(rec *record, work *slicer) *wire.Record {
	rec.awaitNextEpoch(work)
	saved := &wire.Record{
		Id: rec.id().Wire(), Label: rec.label, RecordId: rec.recordID, LastId: rec.lastID, Picks: rec.picks, Settlement: rec.settlement,
		AgeNs: int64(o.now.Sub(rec.began)), LeaseLeftNs: int64(o.leaseLeftOf(rec.client)), LetGo: rec.timesLetGo,
		SilenceNs: int64(o.silence(rec.client)), Killing: o.saveKill(rec), LeaseNs: int64(rec.client.lease),
	}
	rec.passing.save(saved, o.now)
	for i := range rec.waiting {
		w := &rec.waiting[i]
		if rec.locks.Travels(w.id) {
			saved.Waiting = append(saved.Waiting, &wire.WaitingCall{Id: w.id, Table: uint64(w.table), AgeNs: int64(o.now.Sub(w.since))})
		}
		work.did(1)
	}
	return saved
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
	case old != nil && (old.vouched || old.epoch > snapshot.Epoch):
		return fmt.Errorf("shard %d is already here, at epoch %d", number, old.epoch)
	}
	o.Drop(number, now)
	locks, txns, err := o.importTable(snapshot.LockTable)
	if err != nil {
		return err
	}
	if len(txns) != len(snapshot.Records) {
		locks.Close()
		return errors.New("the snapshot's records do not match its lock table")
	}
	s := &shard{number: number, epoch: snapshot.Epoch, origin: snapshot.Origin, locks: locks, leasesLeft: map[*client]leaseLeft{}}
	o.shards[number] = s
	work := o.newSlicer()
	scarce, bulk := min(locks.Memory(), o.config.Memory.AboveScarce()), int64(0)
	for _, t := range txns {
		bulk += t.Bulk()
		work.did(1)
	}
	callers := map[uint64]*string{} // by client
	for i, saved := range snapshot.Records {
		id := deadlock.IDOf(saved.Id).Client
		callers[id] = cmp.Or(callers[id], saved.Caller)
		o.restore(s, saved, txns[i], callers[id], int64(float64(scarce)*float64(txns[i].Bulk())/float64(bulk)), work)
	}
	return nil
}

func (o *Owner) importTable(state []byte) (locks *locktable.Shard, txns []*locktable.Txn, err error) {
	// Meanwhile the lock table must not read the Owner, which goes on handling events.
	config, began := o.tableConfig(), o.now
	config.Limits, config.Now = o.limits, func() clock.Time { return began }
	o.concurrently(func() { locks, txns, err = locktable.Import(config, state) })
	if err == nil {
		locks.Reconfigure(o.tableConfig())
	}
	return locks, txns, err
}

func (o *Owner) restore(s *shard, saved *wire.Record, locks *locktable.Txn, caller *string, scarce int64, work *slicer) {
	work.did(1)
	id := deadlock.IDOf(saved.Id)
	c := o.client(id.Client)
	if !c.callerKnown && saved.Caller != nil {
		c.caller, c.callerKnown = *saved.Caller, true
	}
	c.lease = cmp.Or(c.lease, time.Duration(saved.LeaseNs))
	s.leasesLeft[c] = leaseLeft{max(s.leasesLeft[c].lease, stretch(saved.LeaseLeftNs)), time.Duration(saved.SilenceNs)}
	rec := o.newRecord(c, s, id.Seq, locks)
	rec.label, rec.recordID, rec.lastID, rec.picks = saved.Label, saved.RecordId, saved.LastId, saved.Picks
	rec.timesLetGo = saved.LetGo
	if saved.Killing != nil {
		s.kills = append(s.kills, stagedKill{id, saved.Killing})
	}
	rec.passing.restore(saved, o.now)
	o.chargePicks(rec)
	o.rationArrival(rec, c, caller, scarce)
	o.setSettlement(rec, saved.Settlement)
	rec.holds = locks.HoldsAny()
	if rec.holds && locks.State() != locktable.Long {
		o.restartTimer(rec) // its client will say again how it is getting on
	}
	rec.began = o.now.Add(-time.Duration(saved.AgeNs))
	for _, w := range saved.Waiting {
		rec.addWaiting(waitingCall{id: w.Id, table: keyspace.Table(w.Table), since: o.now.Add(-time.Duration(w.AgeNs))})
		s.waiting++
		work.did(1)
	}
}

// A leaseLeft is where a client stood when its shard was frozen.
type leaseLeft struct{ lease, silence time.Duration }

// resumeLeases is for a shard that opens with its locks. Their clients may trust them on the last owner's word.
func (o *Owner) resumeLeases(s *shard) {
	for c, left := range s.leasesLeft { // in any order
		if last, told := s.lastLeases[c.id]; told {
			left = last
		}
		c.expires, c.heard = max(c.expires, o.now.Add(left.lease)), max(c.heard, o.now.Add(-left.silence), o.departures.heard(c.id))
	}
	s.leasesLeft, s.lastLeases, s.vouchedTo, o.nextReap = nil, nil, nil, o.now
	o.resumeKills(s)
	o.deferKills(s)
}

// leaseLeftOf is what the next owner is told. What c was promised by an earlier one is passed on without this node's stretch,
// or each move in a row would add its own. The next owner's covers the difference between its clock and any other.
func (o *Owner) leaseLeftOf(c *client) time.Duration {
	left := c.expires.Sub(o.now)
	if left <= 0 {
		return left
	}
	unstretched := time.Duration(float64(left) * float64(time.Second) / float64(stretch(int64(time.Second))))
	return max(unstretched, c.earned.Sub(o.now))
}

// stretch allows for this node's clock running faster than the one that measured the duration.
func stretch(ns int64) time.Duration {
	d := time.Duration(ns)
	return d + (d - clock.Discount(d))
}
