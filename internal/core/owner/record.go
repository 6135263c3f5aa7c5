package owner

import (
	"slices"
	"sort"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/fifo"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A record is one transaction in one shard, from its first call there until its release.
type record struct {
	client   *client // nil once released
	txn      uint64
	shard    *shard
	index    int // in shard.records
	listed   int // in client.list
	place    int // in shard.weighed, from 1; or 0
	locks    *locktable.Txn
	recordID int64
	lastID   uint64 // of the latest call; a client's ids rise
	label    string
	fans     bool // when its edges were last read for a probe, it had several

	began, lastCall, notified clock.Time
	killDue                   clock.Time // unless 0, when it goes: its client has said that it knows of a kill, or it was killed before it moved here

	idle idleness
	// The call at which it has been told that it is a victim, or 0; and the generation of the link that carried the verdict.
	chosen, chosenOn uint64
	passing          passing

	weight weight
	ending *task // set while it is being released, if that takes several steps

	holds        bool // it has been granted something
	mayYield     bool
	steppedAside bool
	letGo        bool            // its latest wait ended while its shard had a wake queue
	settlement   bool            // it has locked settlementKeys
	said         locktable.State // by its client, last
	root         deadlock.Root   // by its word too: where the chain ends in which it is stuck, unless that is itself
	timer        timer
	reported     reading // its latest PROGRESS left before this; and it has been granted nothing since
	asking       asking
	wantedBy     *wire.Wait // whom its client was told of, since its state last changed
	heldUp       *wire.Wait // whom its client was last told of, until it answers with YIELD
	watches      []watch    // of those that have yielded to it
	places       *places    // where they did; nil until one is named
	timesLetGo   uint32     // by a rollback or an unlock
	inquiries    uint32     // how many DOES_IT_WAIT it may yet answer

	waiting      []waitingCall // by id
	picks        []*wire.Picks
	picksCharged int64
	draw         *draw // nil unless it has made a call while memory was scarce
}

// recordKey is one word, for which a map is quicker than for two. A client's numbers would take centuries to overflow it.
func recordKey(txn uint64, shard int) uint64 { return txn*keyspace.MaxShards + uint64(shard) }

type waitingCall struct {
	id      uint64
	table   keyspace.Table
	since   clock.Time
	passive bool // its call waits elsewhere, and is counted there
	// The connection that asked. A client asks again on a new one, and must not get two answers.
	link     *Link
	untold   reason // unless 0, it is in a line of Owner.untold
	told     bool   // by QUEUED
	toldNext bool
	passed   bool // it has been let pass those ahead of it

	question   int64 // the number of the latest WHICH_KEPT
	questioned clock.Time

	late       bool // a sweep has given up waiting for its answer
	owesAnswer bool // to a roll call that was sent though the link was congested

	pairing
	asked, answered uint32     // the numbers of the latest roll calls
	askedAt         clock.Time // or 0, if that one may have been lost with a connection
}

// A weight is what ranks a transaction as a victim, as its client last showed it.
type weight struct {
	known                  bool
	holds                  bool // it has been granted a key for good, in any shard, or has made several calls
	priority, locked, born int64
}

func (rec *record) weigh(r *wire.Request) {
	if !r.Weighed {
		return
	}
	// A shown weight never falls, but a request that shows it can have passed older ones in its client.
	rec.weight = weight{true, rec.weight.holds || r.SeveralCalls || r.Locked > 0 && !r.OnlyCarried, r.Priority, max(rec.weight.locked, r.Locked), r.Born}
	rec.listForSweeps()
}

func (rec *record) listForSweeps() {
	if s := rec.shard; rec.place == 0 {
		s.weighed = append(s.weighed, rec)
		rec.place = len(s.weighed)
	}
}

// mayChoose reports whether a call can be chosen from here: it waits, its weight is known, and its client can be told.
func (rec *record) mayChoose(call uint64) bool {
	w := rec.waitingCall(call)
	return w != nil && rec.weight.known && w.link != nil && !w.link.closed
}

// ranked reports whether rec has just one call waiting, which can be chosen.
func (rec *record) ranked() bool { return len(rec.waiting) == 1 && rec.mayChoose(rec.waiting[0].id) }

// member describes a record whose weight is known.
func (rec *record) member() *wire.Member {
	return &wire.Member{Id: rec.id().Wire(), Priority: rec.weight.priority, Locked: rec.weight.locked, Born: rec.weight.born}
}

func (rec *record) id() deadlock.TxnID { return deadlock.TxnID{Client: rec.client.id, Seq: rec.txn} }

func recordOf(t *locktable.Txn) *record { return t.Data.(*record) }

// maxUnusedRecords covers the short transactions that are open at a busy owner, so that those make no garbage.
const maxUnusedRecords = 1024

func (o *Owner) newRecord(c *client, s *shard, txn uint64, locks *locktable.Txn) *record {
	var rec *record
	if n := len(o.unused); n > 0 {
		rec, o.unused = o.unused[n-1], o.unused[:n-1]
	} else {
		rec = new(record)
	}
	*rec = record{client: c, txn: txn, shard: s, index: len(s.records), listed: len(c.list), locks: locks, began: o.now, lastCall: o.now}
	locks.Data, locks.ID = rec, locktable.TxnID(rec.id())
	s.records, c.list = append(s.records, rec), append(c.list, rec)
	c.records[recordKey(txn, s.number)] = rec
	c.tally.records.Add(1)
	o.killAfresh(rec.id())
	return rec
}

func (o *Owner) forget(rec *record) {
	s := rec.shard
	s.waiting, s.watches = s.waiting-len(rec.waiting), s.watches-len(rec.watches)
	last := len(s.records) - 1
	s.records[rec.index], s.records[last].index = s.records[last], rec.index
	s.records = slices.Delete(s.records, last, last+1)
	if last := len(s.weighed) - 1; rec.place > 0 {
		s.weighed[rec.place-1], s.weighed[last].place = s.weighed[last], rec.place
		s.weighed = slices.Delete(s.weighed, last, last+1)
	}
	c, last := rec.client, len(rec.client.list)-1
	c.list[rec.listed], c.list[last].listed = c.list[last], rec.listed
	c.list[last], c.list = nil, c.list[:last]
	delete(c.records, recordKey(rec.txn, s.number))
	c.shrinkRecords()
	c.tally.records.Add(-1)
	o.rations.giveBack(rec.draw)
	if bytes := rec.picksCharged + watchBytes*int64(len(rec.watches)); bytes > 0 {
		o.config.Memory.Free(bytes)
	}
	if rec.chosen != 0 {
		o.counts.Deadlocks++
	}
	o.forgetPlaces(rec)
	rec.timer.stop()
	o.setSettlement(rec, false)
	*rec = record{}
	if len(o.unused) < maxUnusedRecords {
		o.unused = append(o.unused, rec)
	}
}

// shrinkRecords gives back the room of a burst that is over. Nobody is charged for it, and a map never shrinks by itself.
func (c *client) shrinkRecords() {
	if cap(c.list) <= 256 || len(c.list) >= cap(c.list)/8 {
		return
	}
	c.list, c.records = append([]*record(nil), c.list...), make(map[uint64]*record, len(c.list))
	for _, rec := range c.list {
		c.records[recordKey(rec.txn, rec.shard.number)] = rec
	}
}

// findCall returns where a call is among those that wait, or would be.
func (rec *record) findCall(id uint64) (at int, found bool) {
	at = sort.Search(len(rec.waiting), func(i int) bool { return rec.waiting[i].id >= id })
	return at, at < len(rec.waiting) && rec.waiting[at].id == id
}

func (rec *record) waitingCall(id uint64) *waitingCall {
	if i, found := rec.findCall(id); found {
		return &rec.waiting[i]
	}
	return nil
}

func (rec *record) addWaiting(w waitingCall) *waitingCall {
	i, _ := rec.findCall(w.id)
	rec.waiting = slices.Insert(rec.waiting, i, w)
	return &rec.waiting[i]
}

// stopWaiting returns what was known of the call, and nothing if it was not waiting.
func (o *Owner) stopWaiting(rec *record, id uint64) waitingCall {
	i, found := rec.findCall(id)
	if !found {
		return waitingCall{}
	}
	w := rec.waiting[i]
	rec.waiting = fifo.Trim(fifo.Delete(rec.waiting, i))
	rec.shard.waiting--
	if !w.passive {
		rec.lastCall = o.now
		o.noteWaited(o.now.Sub(w.since))
	}
	return w
}

func (o *Owner) withdraw(rec *record, id uint64) waitingCall {
	rec.shard.locks.Withdraw(rec.locks, id)
	return o.stopWaiting(rec, id)
}

func (o *Owner) fork(rec *record, r *wire.Request) {
	rec.locks.Fork()
	// Only its first call can have been alone.
	rec.weigh(r)
	if len(rec.waiting) > 0 && !rec.waiting[0].told {
		o.tellQueued(rec, &rec.waiting[0])
	}
	// A lock that it has gained elsewhere can close a cycle through a call that has been waiting here.
	if len(rec.waiting) > 0 {
		o.noteNewWait(rec, 0)
	}
}

// A bookmark finds a record again, unless it has gone.
type bookmark struct {
	txn   deadlock.TxnID
	shard *shard
}

func (rec *record) bookmark() bookmark { return bookmark{rec.id(), rec.shard} }

func (o *Owner) reopen(b bookmark) *record {
	if rec := o.find(b.txn, b.shard); rec != nil && rec.shard == b.shard && o.serves(rec.shard) {
		return rec
	}
	return nil
}
