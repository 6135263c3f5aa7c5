package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// probeDelay is how long a call waits before its blockers are notified. Most waits are over sooner, and cost nothing.
const probeDelay = 2 * time.Millisecond

// A newWait may outlive its call, and even its record, which is reused. That costs a needless blocking notice at worst.
type newWait struct {
	record *record
	call   uint64 // or 0, for all of its calls
	since  clock.Time
}

func (w newWait) stands() bool {
	return w.call == 0 && len(w.record.waiting) > 0 || w.record.waitingCall(w.call) != nil
}

// isAboutToLose reports whether a cycle of two should soon end the call, and with it all its other cycles.
func (w newWait) isAboutToLose(now clock.Time) bool {
	call := w.record.waitingCall(w.call)
	return call != nil && call.isLosing() && now.Sub(call.since) < wire.LongAfter
}

// mostNewWaits bounds a list that a client can lengthen for nothing, by asking again. It has room for all the calls of one transaction,
// which is far more than probes could serve in time.
const mostNewWaits = wire.MaxWaiting

// noteNewWait has a call's blockers notified soon, or else leaves its cycles to a sweep.
func (o *Owner) noteNewWait(rec *record, call uint64) {
	if o.afford(len(o.newWaits) < mostNewWaits) {
		o.newWaits = append(o.newWaits, newWait{rec, call, o.now})
	}
}

func (o *Owner) newWaitIsDue() bool {
	return len(o.newWaits) > 0 && o.now.Sub(o.newWaits[0].since) >= probeDelay
}

// notifyForNewWaits does one slice. When very many calls begin to wait at once, Tick is due again straight away.
func (o *Owner) notifyForNewWaits() {
	for effort := o.config.Slice; effort > 0 && o.newWaitIsDue(); effort-- {
		w := o.newWaits[0]
		o.newWaits = o.newWaits[1:]
		if w.isAboutToLose(o.now) {
			o.noteNewWait(w.record, w.call)
		} else if rec := w.record; w.stands() && o.serves(rec.shard) && o.mayProbe(rec.fans) {
			walk := locktable.Walk{Call: w.call}
			edges, spent := o.readEdgesForProbes(rec, &walk)
			for _, e := range edges {
				o.notify(recordOf(e.Blocker), true, &o.probes)
			}
			o.afford(walk.Done())
			o.work(rec.shard) // reading the edges can let a call pass
			effort -= messageEffort + spent
			if rec.shard.task.queued {
				return // that was a whole slice
			}
		}
	}
}

// notifyBlockers is the round that makes up for lost probes, and finds the cycles that no new wait closed.
// One that has too many blockers to finish in time goes on, in place of the next.
func (o *Owner) notifyBlockers() {
	o.relay.Forget()
	o.unanswered.expire(o.now)
	if !o.afford(len(o.unlisted) == 0 && len(o.unnotified) == 0) {
		return
	}
	o.rounds++
	o.unnotified, o.watched = o.watched, nil
	for _, s := range o.shards {
		if o.serves(s) && s.waiting > 0 {
			o.unlisted = append(o.unlisted, s)
			o.schedule(s)
		}
	}
	o.run(&o.lister)
	o.resumeNotices()
}

// resumeNotices does one slice of the round's blocking notices, if that is allowed.
func (o *Owner) resumeNotices() {
	for effort := o.config.Slice; effort > 0 && len(o.unnotified) > 0 && o.blockingNotices.Allows(o.now); effort-- {
		next := o.unnotified[0]
		o.unnotified = o.unnotified[1:]
		rec := o.reopen(next.bookmark)
		if rec == nil {
			continue
		}
		if next.ofTail {
			o.remindWanted(rec)
			effort -= messageEffort
			continue
		}
		o.noteWatched(rec)
		if !next.watched || rec.yielded() > 0 {
			o.noteBlocking(rec)
			o.notify(rec, false, &o.blockingNotices)
			o.remindWanted(rec)
		}
	}
}

// listSlice goes on with the search for this round's blockers.
func (o *Owner) listSlice() (more bool) {
	const shardsPerSlice = 8 // most have a few waiters, and are listed at once
	for shards := shardsPerSlice; shards > 0 && len(o.unlisted) > 0; shards-- {
		if s := o.unlisted[0]; o.serves(s) {
			if o.listing.Done() {
				o.listing = s.listBlockers()
			}
			o.listing.Step(o.listBlocker)
			if !o.listing.Done() {
				return true
			}
		}
		o.unlisted, o.listing = o.unlisted[1:], locktable.Listing{}
	}
	return len(o.unlisted) > 0
}

// listBlockers spares itself the tails where nobody could yield for them.
func (s *shard) listBlockers() locktable.Listing {
	if s.hasYielders {
		return s.locks.ListBlockers()
	}
	return s.locks.ListBlockers().WithoutTails()
}

// listBlocker leaves out one that holds up only calls in tails, unless it may have to yield. In a convoy there are thousands,
// and their blocking notices would keep those of the deadlocked waiting.
func (o *Owner) listBlocker(t *locktable.Txn) {
	if rec, ofTail := recordOf(t), o.listing.InTails(); !ofTail || rec.mayYield && !t.State().Active() {
		o.unnotified = append(o.unnotified, blocker{bookmark: rec.bookmark(), ofTail: ofTail})
	}
}

func (o *Owner) notify(rec *record, fresh bool, payer *deadlock.Allowance) {
	o.afford(!o.isNearlySilent(rec.client)) // it may wait at an owner that hears it
	if rec.notified != o.now && rec.ending == nil {
		rec.notified = o.now
		reply := o.newReply(wire.Kind_BLOCKING)
		reply.Fresh, reply.IdleLimitNs, reply.BlockingNs = fresh, int64(o.config.IdleLimit), int64(o.blockingFor(rec))
		o.sendProbe(rec, reply, payer)
	}
}

func (o *Owner) sendProbe(to *record, reply *wire.Reply, payer *deadlock.Allowance) {
	payer.Spend(to.client.credit.probeCost(), o.now)
	o.tell(to, reply)
}

// tell sends what may be dropped.
func (o *Owner) tell(to *record, reply *wire.Reply) {
	if l := to.client.link; l != nil && o.afford(!l.conn.Congested()) {
		o.tellSurely(to, reply)
	}
}

// tellSurely is for a client that has a link.
func (o *Owner) tellSurely(to *record, reply *wire.Reply) {
	l := to.client.link
	reply.Txn = to.txn
	o.counts.Probes++
	if reply.Kind == wire.Kind_PROBED {
		l.credit.probes.Add(1)
	}
	o.send(l, reply)
}

func (o *Owner) forwardProbe(to *record, p *wire.Probe) {
	reply := o.newReply(wire.Kind_PROBED)
	reply.Probe = p
	o.sendProbe(to, reply, &o.probes)
}

// probe handles a probe from the client of rec: the waiter on the way out, and the holder on the way back.
func (o *Owner) probe(rec *record, p *wire.Probe) {
	switch {
	case deadlock.IsRollCall(p):
		o.rollAnswered(rec, p)
	case p.Confirmation != nil:
		if !o.mayProbe(false) {
			return
		}
		if forwarded := o.confirm(rec, p); !forwarded {
			// Its search took only the first way that it found to rec, and another may be part of a cycle that still stands.
			o.notify(rec, true, &o.probes)
		}
	case len(rec.waiting) > 0:
		slow := deadlock.CallsForSweep(p, o.now.Sub(rec.waiting[0].since))
		// Even a ring of two takes six hops. On an overloaded link each waits its turn, and a break loses them all. A sweep needs only the victim's.
		o.wantsSweep = o.wantsSweep || slow || rec.client.credit.overloaded(o.now)
		if !slow || !p.Fresh { // a fresh one was only to save time
			o.search(rec, locktable.Walk{}, p)
		}
	}
}

// confirm passes a confirmation on, or acts on it, if its edge still stands. It reports whether the confirmation goes on.
func (o *Owner) confirm(holder *record, p *wire.Probe) (forwarded bool) {
	waiter, call := o.find(deadlock.IDOf(p.Hop.GetWaiter()), holder.shard), p.Hop.GetCall()
	if waiter == nil || waiter.waitingCall(call) == nil {
		return false
	}
	e, hard := waiter.locks.EdgeTo(holder.locks, call)
	if !hard {
		// Passing is always safe, so a cycle of queue order needs no proof: the way back only leads to the call that is to pass.
		e = locktable.Edge{Call: call, Blocker: holder.locks, Soft: true}
	}
	switch o.relay.Confirm(p, describe(waiter, e)) {
	case deadlock.Forward:
		o.forwardProbe(waiter, p)
		return true
	case deadlock.Pass:
		if e.Soft && o.paysForPass(waiter.locks.KeysToPass(call)) {
			o.pass(waiter, call)
		}
	case deadlock.Abort:
		o.abort(waiter, call, p)
	}
	return false
}

// paysForPass reports whether a probe may have a call of so many keys pass. Probes find its cycle again and again until a part has been
// given back, which can take a round trip for each chunk of the other parts. If passes of large calls were free, they would keep the owner
// so busy that those took seconds. They have an allowance of their own, so that they hold up no other cycle. A sweep makes up for one that is left out.
func (o *Owner) paysForPass(keys int) bool {
	const keysPerMessage, few = 64, 1000 // a look at so many takes about as long as a message
	if keys <= few {
		return true
	}
	if !o.afford(o.largePasses.Allows(o.now)) {
		return false
	}
	o.largePasses.Spend(min(deadlock.MessageCost*time.Duration(keys/keysPerMessage), wire.Round), o.now)
	return true
}

func (o *Owner) pass(rec *record, call uint64) {
	rec.waitingCall(call).passed = true
	rec.shard.locks.Pass(rec.locks, call)
	o.counts.Passes++
	// If it has to wait all the same, that can be on another cycle.
	o.noteNewWait(rec, call)
}

// abort fails a victim's call. One that cannot be told would only ask again, so its lease or the next round sees to it.
func (o *Owner) abort(victim *record, call uint64, proof *wire.Probe) {
	if l, cycle := victim.waitingCall(call).link, deadlock.ErrorOf(proof); l != nil && !l.closed && !o.protects(victim, cycle) {
		reply := o.newAnswer(victim.txn, call, wire.Status_DEADLOCK)
		reply.Probe = proof
		o.send(l, reply) // first, so that the simulator can see the cycle as it stands
		o.withdraw(victim, call)
		o.remember(victim, call, cycle)
	}
}

func describe(rec *record, e locktable.Edge) deadlock.Edge {
	return deadlock.Edge{
		Wait: deadlock.Wait{Waiter: rec.id(), Holder: recordOf(e.Blocker).id(), Label: rec.label, Table: e.Table, Mode: e.Mode, Keys: e.Keys},
		Call: e.Call, Shard: uint32(rec.shard.number), Epoch: rec.shard.epoch, Stamp: e.Stamp, Soft: e.Soft,
	}
}

func (o *Owner) find(id deadlock.TxnID, s *shard) *record {
	if c := o.clients[id.Client]; c != nil {
		return c.records[recordKey(id.Seq, s.number)]
	}
	return nil
}
