package owner

import (
	"fmt"
	"slices"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// call handles the requests that name keys.
func (o *Owner) call(l *Link, s *shard, rec *record, r *wire.Request) {
	req, problem := o.parse(s, r)
	if problem != "" {
		reply := o.newAnswer(r.Txn, r.Id, wire.Status_INVALID)
		reply.Text = problem
		o.send(l, reply)
		return
	}
	s.calls++
	o.counts.Calls++
	if limit := o.limitPassed(l.client, rec, req.Table); limit != "" {
		o.counts.Refused++
		reply := o.newAnswer(r.Txn, r.Id, wire.Status_OVER_MEMORY)
		reply.Text = limit
		o.send(l, reply)
		return
	}
	if o.config.Memory.Scarce() {
		defer o.ration(l, s, r.Txn)()
	}
	if rec == nil {
		locks := s.locks.Begin()
		if locks == nil {
			o.counts.Refused++
			o.send(l, o.newAnswer(r.Txn, r.Id, wire.Status_OVER_MEMORY))
			return
		}
		rec = o.newRecord(l.client, s, r.Txn, locks)
		rec.recordID, rec.label = s.nextFence(), string([]byte(r.Label)) // the request's bytes are borrowed
	}
	again := r.Id <= rec.lastID
	rec.lastCall, rec.lastID, rec.mayYield = o.now, max(rec.lastID, r.Id), r.MayYield
	s.hasYielders = s.hasYielders || r.MayYield
	if rec.chosen == r.Id && rec.chosenOn != l.client.generation { // the verdict was lost with its connection
		o.spare(rec, r.Id)
	}
	if limit := o.sumPassed(rec, req, r); limit > 0 && !(again && rec.mayHaveBeenGranted(req, r)) {
		if r.Part > 0 {
			s.locks.Withdraw(rec.locks, r.Id)
		}
		o.send(l, o.outcome(rec, req.ID, req.Table, locktable.Result{Status: locktable.OverLimit, Limit: limit}))
		return
	}
	if (r.NoWait || r.Op == wire.Op_LOCK_AVAILABLE) && s.locks.HasWakeQueue() {
		s.locks.MakeWay(rec.locks, req)
		req, _ = o.parse(s, r) // a grant uses the same scratch space
	}
	if r.InPlaceOf != 0 {
		turn := s.locks.StepAside(rec.locks, r.InPlaceOf)
		req, _ = o.parse(s, r) // likewise
		req.Turn, rec.steppedAside = turn, true
	}
	switch r.Op {
	case wire.Op_COUNT:
		reply := o.newAnswer(r.Txn, r.Id, wire.Status_OK)
		reply.Entries, reply.Retained = uint64(s.locks.Missing(rec.locks, req)), retainedIn(rec, req.Table)
		o.send(l, reply)
	case wire.Op_LOCK_AVAILABLE:
		o.lockAvailable(l, rec, req, int(r.Limit))
	default:
		o.lock(l, rec, req, r)
	}
}

// sumPassed returns the exact limit of a sharded table, if the sum over all shards that the client has sent passes it.
func (o *Owner) sumPassed(rec *record, req *locktable.Request, r *wire.Request) (limit int) {
	if r.Total == 0 || rec.waitingCall(r.Id) != nil {
		return 0
	}
	if limits := o.limits(req.Table); int(r.Total) > max(limits.Budget, limits.ExactLimit) {
		return max(limits.Budget, limits.ExactLimit)
	}
	return 0
}

// mayHaveBeenGranted reports whether a request that is asked again adds no entry. Its grant may have been lost, and the limit lowered since.
// To refuse it would tell the caller that it has nothing.
func (rec *record) mayHaveBeenGranted(req *locktable.Request, r *wire.Request) bool {
	if r.Op == wire.Op_LOCK_AVAILABLE {
		return slices.ContainsFunc(rec.picks, func(p *wire.Picks) bool { return p.Id == req.ID })
	}
	return r.Op == wire.Op_LOCK && rec.shard.locks.Missing(rec.locks, req) == 0
}

// limitPassed words the limit on one caller that a call in table would pass, if any. rec is nil for a transaction's first call here.
func (o *Owner) limitPassed(c *client, rec *record, table keyspace.Table) string {
	switch {
	case rec == nil && c.tally.records.Load() >= int64(o.config.MaxTxns):
		return fmt.Sprintf("this client has %d transactions open at one node, which is its limit (--max-txns); release some", o.config.MaxTxns)
	case rec != nil && rec.locks.Tables() >= wire.MaxTables && !rec.locks.Uses(table):
		return fmt.Sprintf("a transaction may use %d tables in one shard, and table %s would be one more in shard %d; "+
			"split the work, or put several tables' keys into one", wire.MaxTables, table, rec.shard.number)
	}
	return ""
}

// parse checks what a client can get wrong, or says what that was.
func (o *Owner) parse(s *shard, r *wire.Request) (_ *locktable.Request, problem string) {
	keys, err := keyspace.Unpack(o.keys[:0], r.Keys)
	o.keys = keys
	req := &o.request
	*req = locktable.Request{
		ID: r.Id, Table: keyspace.Table(r.Table), Mode: keyspace.Mode(r.Mode), Keys: keys,
		Holder: !r.Alone, NoWait: r.NoWait, Level: r.Level, Part: r.Part, More: r.More, Provisional: r.Provisional, Passive: r.Passive,
		Revocable: r.Revocable, EmptyHanded: r.EmptyHanded, Call: r.Call,
	}
	if r.Provisional && r.Call == 0 {
		req.Call = locktable.UnknownCall
	}
	inEveryShard := r.Op == wire.Op_LOCK_RANGE && req.Table.IsSharded()
	switch {
	case err != nil:
		return nil, err.Error()
	case len(keys) == 0 && (r.Op != wire.Op_COUNT || !req.Table.IsSharded()):
		return nil, "no keys"
	case r.Op != wire.Op_UNLOCK && (!req.Mode.Valid() || uint32(req.Mode) != r.Mode):
		return nil, fmt.Sprintf("mode %d is none of %v", r.Mode, keyspace.Modes)
	case len(r.Label) > wire.MaxLabel:
		return nil, "the label is too long"
	case !inEveryShard && !s.contains(req.Table, keys, o.config.Shards):
		return nil, "the keys belong to another shard"
	}
	switch r.Op {
	case wire.Op_LOCK_RANGE:
		if len(keys) != 2 || keys[1].Less(keys[0]) || r.More || r.Part > 0 {
			return nil, "a range needs two ends in order"
		}
		req.IsRange, req.Range, req.Keys = true, keyspace.Range{Lo: keys[0], Hi: keys[1]}, nil
		if req.Table.IsSharded() && req.Range != keyspace.AllKeys {
			return nil, "a range on a sharded table must have every key"
		}
	case wire.Op_LOCK_AVAILABLE:
		if r.More || r.Part > 0 || !keyspace.Ascending(slices.SortedFunc(slices.Values(keys), keyspace.Key.Compare)) {
			return nil, "the keys must be distinct, and in one part"
		}
	default:
		if !keyspace.Ascending(keys) {
			return nil, "the keys are not in ascending order"
		}
	}
	return req, ""
}

func (o *Owner) lock(l *Link, rec *record, req *locktable.Request, r *wire.Request) {
	if w := rec.waitingCall(req.ID); w != nil {
		w.link, w.passive = l, req.Passive   // asked again after a reconnect or a move: it keeps its place
		rec.shard.locks.Lock(rec.locks, req) // but its transaction may have become a holder
		if r.Provisional {
			o.tellQueued(rec, w) // until its client hears, it gives back no other part, even on a cycle
		} else if !r.Alone {
			o.tellAgain(rec, w, askedAgain)
		}
		if rec.locks.AwaitsAnswer(req.ID) {
			o.askWhichKept(rec.locks, req.ID) // the question, or its answer, may have been lost
		}
		o.stand(rec, w, r)
		return
	}
	o.arriving = arrival{rec.locks, r.Id, l.leftAfter(r)}
	result := rec.shard.locks.Lock(rec.locks, req)
	o.arriving = arrival{}
	if result.Status != locktable.Waiting {
		reply := o.outcome(rec, req.ID, req.Table, result)
		reply.InsisterHasGone = req.Turn.Needless
		o.send(l, reply)
		return
	}
	if len(rec.waiting) >= wire.MaxWaiting {
		o.refuseToWait(l, rec, r)
		return
	}
	w := rec.addWaiting(waitingCall{id: req.ID, table: req.Table, since: o.now, link: l, passive: req.Passive})
	rec.shard.waiting++
	if !req.Passive {
		o.counts.Waits++
		o.noteWait(rec, req.ID, req.Table)
	}
	if r.Traced {
		o.tellBlocker(rec, w, req)
	}
	if result.Gap {
		o.counts.GapWaits++
	}
	if !r.Alone || r.Provisional {
		o.tellQueued(rec, w)
	}
	o.stand(rec, w, r)
}

// refuseToWait takes back a call that would be one too many. It could not be refused before it was tried:
// it may be one that was granted, and is asked again because its answer was lost.
func (o *Owner) refuseToWait(l *Link, rec *record, r *wire.Request) {
	rec.shard.locks.Withdraw(rec.locks, r.Id)
	reply := o.outcome(rec, r.Id, keyspace.Table(r.Table), locktable.Result{Status: locktable.OverMemory})
	reply.Text = fmt.Sprintf("a transaction may have %d calls waiting in one shard, and this would be one more in shard %d; "+
		"put more keys into each call", wire.MaxWaiting, rec.shard.number)
	o.send(l, reply)
}

// stand seeks the cycles of a call that waits, also when it is asked again: while its link was down it could not be chosen,
// so a cycle that closed meanwhile would be left to the periodic probes, which an overloaded node gets to last.
func (o *Owner) stand(rec *record, w *waitingCall, r *wire.Request) {
	rec.weigh(r)
	w.pairing, w.owesAnswer, w.askedAt = pairing{}, false, 0 // a roll call may have been lost with a connection
	// A client asks for nothing on a link until it is welcomed, so this answers the roll calls that a break may have lost.
	w.answered = max(w.answered, w.link.rolls)
	if r.Holds {
		o.breakPairs(rec)
	}
	if !r.Alone {
		o.noteNewWait(rec, r.Id)
	}
}

// waitEnded is how a lock table reports a call that has waited.
func (o *Owner) waitEnded(t *locktable.Txn, id uint64, result locktable.Result) {
	rec := recordOf(t)
	w := o.stopWaiting(rec, id)
	reply := o.outcome(rec, id, w.table, result)
	reply.WaitedNs = int64(o.now.Sub(w.since))
	if result.Answered {
		reply.WaitedNs = int64(w.questioned.Sub(w.since))
	}
	rec.letGo = rec.shard.pace.gap > 0
	rec.steerWakeQueue()
	o.send(w.link, reply)
}

// maxPicks is how many of a transaction's LOCK_AVAILABLE calls are remembered in case they come again. Only those that
// were unanswered when a connection broke do, and a worker has one or two out at a time.
const maxPicks = 16

// takePicks returns what a call took when it first came, if it did. If that has been forgotten, its grant may still show it.
func (rec *record) takePicks(req *locktable.Request, limit int) (positions []uint32, again bool) {
	if i := slices.IndexFunc(rec.picks, func(p *wire.Picks) bool { return p.Id == req.ID }); i >= 0 {
		positions = rec.picks[i].Picked
		rec.picks = slices.Delete(rec.picks, i, i+1)
		return positions, true
	}
	positions = rec.shard.locks.Picked(rec.locks, req, limit)
	return positions, len(positions) > 0
}

func (o *Owner) lockAvailable(l *Link, rec *record, req *locktable.Request, limit int) {
	// The first time may have taken keys that the client has not heard of. Ask for just those again.
	positions := []uint32(nil)
	if first, again := rec.takePicks(req, limit); again {
		var keys []keyspace.Key
		for _, position := range first {
			if int(position) < len(req.Keys) {
				keys, positions = append(keys, req.Keys[position]), append(positions, position)
			}
		}
		req.Keys = keys
	} else if !o.config.Memory.Admits(pickBytes * int64(len(req.Keys))) {
		o.send(l, o.outcome(rec, req.ID, req.Table, locktable.Result{Status: locktable.OverMemory}))
		return
	}
	picked, result := rec.shard.locks.LockAvailable(rec.locks, req, limit)
	reply := o.outcome(rec, req.ID, req.Table, result)
	for _, i := range picked {
		position := uint32(i)
		if positions != nil {
			position = positions[i]
		}
		reply.Picked = append(reply.Picked, position)
	}
	if len(picked) > 0 && !req.Passive {
		rec.picks = append(slices.Delete(rec.picks, 0, max(0, len(rec.picks)+1-maxPicks)), &wire.Picks{Id: req.ID, Picked: reply.Picked})
	}
	o.chargePicks(rec)
	o.send(l, reply)
}

// What a remembered position takes, and a wire.Picks beside its positions.
const pickBytes, picksBytes = 4, 96

// chargePicks makes lock memory pay for rec's picks, which outlive a rollback of their keys.
func (o *Owner) chargePicks(rec *record) {
	var bytes int64
	for _, p := range rec.picks {
		bytes += picksBytes + pickBytes*int64(cap(p.Picked))
	}
	o.config.Memory.Free(rec.picksCharged - bytes)
	rec.picksCharged = bytes
}

func (o *Owner) answerWithdraw(l *Link, rec *record, r *wire.Request) {
	if rec != nil {
		rec.shard.locks.WithdrawPart(rec.locks, r.Id, r.Lead)
		o.stopWaiting(rec, r.Id)
		if r.Revocable {
			rec.shard.locks.Revoke(rec.locks, r.Id)
		}
		if rec.holds {
			o.noteRollback(rec)
		}
	}
	reply := o.newAnswer(r.Txn, r.Id, wire.Status_WITHDRAWN)
	if rec != nil {
		reply.Stands, reply.HoldsNothing = rec.locks.Revocable(r.Id), !rec.locks.HoldsAny()
		reply.RecordId, reply.Retained = rec.recordID, retainedIn(rec, keyspace.Table(r.Table))
	}
	o.send(l, reply)
}

// rollBack does one slice of a rollback, and reports whether that was all.
func (o *Owner) rollBack(l *Link, rec *record, r *wire.Request) (done bool) {
	// Done again after later calls, it would free their locks too.
	if rec != nil && r.Id > rec.lastID {
		if more := rec.shard.locks.Rollback(rec.locks, r.Level); more {
			return false
		}
		o.noteLetGo(rec)
		o.noteRollback(rec)
	}
	reply := o.newAnswer(r.Txn, r.Id, wire.Status_OK)
	if rec != nil {
		reply.RecordId, reply.Retained = rec.recordID, retained(rec)
	}
	o.send(l, reply)
	return true
}

// unlock frees some keys. It is answered as a rollback is.
func (o *Owner) unlock(l *Link, s *shard, rec *record, r *wire.Request) {
	req, problem := o.parse(s, r)
	if problem != "" {
		o.refuse(l, "an UNLOCK is malformed: "+problem) // any answer would be taken to say that the keys are free
		return
	}
	// Done again after later calls, it would free their locks too.
	if rec != nil && r.Id > rec.lastID {
		if freed := s.locks.Unlock(rec.locks, req.Table, req.Keys, r.Level); freed {
			o.noteLetGo(rec) // which can send replies, and so must come before the answer is begun
			o.noteRollback(rec)
		}
	}
	reply := o.newAnswer(r.Txn, r.Id, wire.Status_OK)
	if rec != nil {
		reply.RecordId, reply.Retained = rec.recordID, retained(rec)
	}
	o.send(l, reply)
}

// retainedIn says what rec has in a table, if that is sharded: only then does its client keep count.
func retainedIn(rec *record, table keyspace.Table) []*wire.Retained {
	if !table.IsSharded() {
		return nil
	}
	return []*wire.Retained{{Table: uint64(table), Entries: uint64(rec.locks.Entries(table))}}
}

func retained(rec *record) (tables []*wire.Retained) {
	for i := range rec.locks.Tables() {
		table := rec.locks.TableAt(i)
		if entries := rec.locks.Entries(table); rec.locks.HoldsIn(table) {
			tables = append(tables, &wire.Retained{Table: uint64(table), Entries: uint64(entries)})
		}
	}
	return tables
}

func (o *Owner) newAnswer(txn, id uint64, status wire.Status) *wire.Reply {
	reply := o.newReply(wire.Kind_ANSWER)
	reply.Txn, reply.Id, reply.Status = txn, id, status
	return reply
}

// outcome words a lock table's result for the client.
func (o *Owner) outcome(rec *record, id uint64, table keyspace.Table, result locktable.Result) *wire.Reply {
	reply := o.newAnswer(rec.txn, id, wire.Status_OK)
	switch result.Status {
	case locktable.Granted:
		o.noteGrant(rec)
		o.setSettlement(rec, result.Locked >= settlementKeys)
		reply.Fence, reply.RecordId = rec.shard.nextFence(), rec.recordID
		reply.Entries, reply.Locked = uint64(result.Entries), result.Locked
		reply.Ranges, reply.RangeModes = o.packRanges(rec, id, table)
		reply.RangeGrants, reply.RangeLevels = otherGrants(o.ranges)
		if result.Coarsened {
			o.counts.Coarsenings++
		}
	case locktable.Staged:
		reply.Status = wire.Status_STAGED
	case locktable.Conflict:
		reply.Status = wire.Status_CONFLICT
	case locktable.OverLimit:
		reply.Status, reply.Entries = wire.Status_OVER_LIMIT, uint64(result.Limit)
		o.counts.Refused++
	case locktable.OverRecords:
		reply.Status, reply.RecordId = wire.Status_OVER_MEMORY, rec.recordID
		reply.Text = fmt.Sprintf("a transaction may have %d records of keys in table %s, and each request of a call that has not returned "+
			"makes one for each of its keys; name a key in fewer requests", result.Limit, table)
		o.counts.Refused++
	case locktable.OverMemory:
		reply.Status, reply.RecordId = wire.Status_OVER_MEMORY, rec.recordID
		o.counts.Refused++
	default:
		reply.Status, reply.Text = wire.Status_INVALID, "a part of the call is out of order"
	}
	return reply
}

// otherGrants says which of the ranges in the answer to a call may yet be taken back from other calls. Only the client knows if they will be.
func otherGrants(ranges []locktable.HeldRange) (grants []uint64, levels []uint32) {
	for i, r := range ranges {
		if r.Grant != 0 {
			grants = append(grants, make([]uint64, len(ranges)-len(grants))...)
			grants[i] = r.Grant
		}
	}
	for i := range grants {
		levels = append(levels, ranges[i].Level)
	}
	return grants, levels
}

func (o *Owner) packRanges(rec *record, id uint64, table keyspace.Table) (ends, modes []byte) {
	o.ranges = rec.shard.locks.RangesFor(rec.locks, id, table, o.ranges[:0])
	if len(o.ranges) == 0 {
		return nil, nil
	}
	o.keys, o.packed = o.keys[:0], o.packed[:0]
	for _, r := range o.ranges {
		o.keys, o.packed = append(o.keys, r.Range.Lo, r.Range.Hi), append(o.packed, byte(r.Mode))
	}
	o.packed = keyspace.Pack(o.packed, o.keys)
	return o.packed[len(o.ranges):], o.packed[:len(o.ranges)]
}
