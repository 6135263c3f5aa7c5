package owner

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// probeDelay is how long a call waits before its blockers are nudged. Most waits are over sooner, and cost nothing.
const probeDelay = 2 * time.Millisecond

// A newWait may outlive its call, and even its record, which is reused. That costs a needless nudge at worst.
type newWait struct {
	record *record
	call   uint64
	since  clock.Time
}

// nudgeForNewWaits does one slice. When very many calls begin to wait at once, Tick is due again straight away.
func (o *Owner) nudgeForNewWaits() {
	for effort := o.config.Slice; effort > 0 && len(o.newWaits) > 0 && o.now.Sub(o.newWaits[0].since) >= probeDelay; effort-- {
		w := o.newWaits[0]
		o.newWaits = o.newWaits[1:]
		if rec := w.record; rec.waitingCall(w.call) != nil && o.serves(rec.shard) {
			o.nudgeBlockersOf(rec, w.call)
			o.work(rec.shard) // reading the edges can let a call pass
			if effort -= 8; rec.wide || rec.shard.task.queued {
				return // one of the two was a whole slice
			}
		}
	}
}

func (o *Owner) nudgeBlockersOf(rec *record, call uint64) {
	branches := o.branching.Allows(o.now)
	if !branches && (rec.wide || rec.branched) {
		o.wantsSweep = true
		return
	}
	walk := locktable.Walk{Call: call}
	switch edges := o.edgesOf(rec, &walk); {
	case len(edges) == 1 && walk.Done():
		o.nudgeOne(recordOf(edges[0].Blocker))
	case len(edges) == 0 && walk.Done():
	case o.afford(branches):
		o.nudgeAll(rec, &walk, edges)
	}
}

// nudgeAll nudges the blockers that a walk has found, and those that it finds for as long as that is allowed.
func (o *Owner) nudgeAll(rec *record, walk *locktable.Walk, edges []locktable.Edge) {
	for _, e := range edges {
		o.nudge(recordOf(e.Blocker), true, &o.branching)
	}
	if !walk.Done() {
		o.readLater(rec, *walk, func(rec *record, walk *locktable.Walk) {
			if o.afford(o.branching.Allows(o.now)) {
				o.nudgeAll(rec, walk, o.edgesOf(rec, walk))
			}
		})
	}
}

// nudgeOne sets off a fresh probe, if that is allowed.
func (o *Owner) nudgeOne(rec *record) {
	if o.afford(o.following.Admits(&wire.Probe{}, o.now)) {
		o.nudge(rec, true, &o.following)
	}
}

// nudgeBlockers is the round that makes up for lost probes, and finds the cycles that no new wait closed.
// One that has too many blockers to finish in time goes on, in place of the next.
func (o *Owner) nudgeBlockers() {
	if o.relay.Forget(); !o.afford(len(o.unlisted) == 0 && len(o.unnudged) == 0) {
		return
	}
	for _, s := range o.shards {
		if o.serves(s) && s.waiting > 0 {
			o.unlisted = append(o.unlisted, s)
			o.schedule(s)
		}
	}
	o.run(&o.lister)
	o.resume()
}

// listSlice goes on with the search for this round's blockers.
func (o *Owner) listSlice() (more bool) {
	for shards := 8; shards > 0 && len(o.unlisted) > 0; shards-- {
		if s := o.unlisted[0]; o.serves(s) {
			if o.listing.Done() {
				o.listing = s.locks.ListBlockers()
			}
			o.listing.Step(func(t *locktable.Txn) { o.unnudged = append(o.unnudged, recordOf(t).bookmark()) })
			if !o.listing.Done() {
				return true
			}
		}
		o.unlisted, o.listing = o.unlisted[1:], locktable.Listing{}
	}
	return len(o.unlisted) > 0
}

func (o *Owner) nudge(rec *record, fresh bool, payer *deadlock.Allowance) {
	if rec.nudged != o.now && rec.ending == nil {
		rec.nudged = o.now
		reply := o.newReply(wire.Kind_NUDGE)
		reply.Fresh, reply.IdleLimitNs = fresh, int64(o.config.IdleLimit)
		o.sendProbe(rec, reply, payer)
	}
}

func (o *Owner) sendProbe(to *record, reply *wire.Reply, payer *deadlock.Allowance) {
	payer.Spend(o.probeCost(), o.now)
	o.tell(to, reply)
}

// tell sends what may be dropped.
func (o *Owner) tell(to *record, reply *wire.Reply) {
	if l := to.client.link; l != nil && o.afford(!l.conn.Congested()) {
		reply.Txn = to.txn
		o.counts.Probes++
		o.send(l, reply)
	}
}

func (o *Owner) forwardProbe(to *record, p *wire.Probe, payer *deadlock.Allowance) {
	reply := o.newReply(wire.Kind_PROBED)
	reply.Probe = p
	o.sendProbe(to, reply, payer)
}

// A probe that has queued this long on its way calls for a sweep, which stands in no queue. A ring of 8 takes some 30 hops.
const slowHop = 25 * time.Millisecond

// probe handles a probe from the client of rec: the waiter on the way out, and the holder on the way back.
func (o *Owner) probe(rec *record, p *wire.Probe) {
	o.wantsSweep = o.wantsSweep || deadlock.CallsForSweep(p) || rec.client.link.refund > slowHop
	switch {
	case p.Crowded:
	case p.Confirmation == nil:
		o.search(rec, &locktable.Walk{}, p)
	case o.afford(o.following.Admits(p, o.now)):
		o.confirm(rec, p)
	}
}

// search sends p across one slice of the edges of rec.
func (o *Owner) search(rec *record, walk *locktable.Walk, p *wire.Probe) {
	edges, payer, more := o.ration(rec, walk, p)
	for _, e := range edges {
		if next := o.relay.Cross(p, describe(rec, e), len(edges) > 1 || rec.wide); next != nil {
			o.forwardProbe(recordOf(e.Blocker), next, payer)
		}
	}
	if more {
		o.readLater(rec, *walk, func(rec *record, walk *locktable.Walk) { o.search(rec, walk, p) })
	}
}

// confirm passes a confirmation on, or acts on it, if its edge still stands.
func (o *Owner) confirm(holder *record, p *wire.Probe) {
	waiter := o.find(deadlock.IDOf(p.Hop.GetWaiter()), holder.shard)
	if waiter == nil || p.Hop.Call == 0 {
		o.searchAfresh(holder)
	} else if e, found := waiter.locks.EdgeTo(holder.locks, p.Hop.Call); found {
		o.confirmEdge(waiter, e, p)
	} else if p.Soft {
		o.confirmSoft(waiter, &locktable.Walk{Call: p.Hop.Call}, holder, p)
	} else {
		o.searchAfresh(holder)
	}
}

// searchAfresh follows a confirmation that has ended. Its search took only the first way that it found to holder,
// and another may be part of a cycle that still stands.
func (o *Owner) searchAfresh(holder *record) { o.nudgeOne(holder) }

// confirmSoft looks for holder among the soft edges of one call.
func (o *Owner) confirmSoft(waiter *record, walk *locktable.Walk, holder *record, p *wire.Probe) {
	edges := o.edgesOf(waiter, walk)
	if i := slices.IndexFunc(edges, func(e locktable.Edge) bool { return e.Blocker == holder.locks }); i >= 0 {
		o.confirmEdge(waiter, edges[i], p)
	} else if walk.Done() {
		o.searchAfresh(holder)
	} else {
		sought, c := holder.bookmark(), p.Confirmation
		c.Seal, c.Story = slices.Clone(c.Seal), slices.Clone(c.Story) // the request's bytes are borrowed
		o.readLater(waiter, *walk, func(waiter *record, walk *locktable.Walk) {
			if holder := o.reopen(sought); holder != nil {
				o.confirmSoft(waiter, walk, holder, p)
			}
		})
	}
}

func (o *Owner) confirmEdge(waiter *record, e locktable.Edge, p *wire.Probe) {
	holder, call := recordOf(e.Blocker), e.Call
	switch o.relay.Confirm(p, describe(waiter, e)) {
	case deadlock.Forward:
		o.forwardProbe(waiter, p, &o.following)
		return
	case deadlock.Pass:
		if e.Soft {
			o.pass(waiter, call)
		}
	case deadlock.Abort:
		o.abort(waiter, call, p)
	}
	o.searchAfresh(holder)
}

func (o *Owner) pass(rec *record, call uint64) {
	rec.shard.locks.Pass(rec.locks, call)
	o.counts.Passes++
	// If it has to wait all the same, that can be on another cycle.
	o.newWaits = append(o.newWaits, newWait{rec, call, o.now})
}

// abort fails a victim's call. One that cannot be told would only ask again, so its lease or the next round sees to it.
func (o *Owner) abort(victim *record, call uint64, proof *wire.Probe) {
	if l := victim.waitingCall(call).link; l != nil && !l.closed {
		reply := o.newAnswer(victim.txn, call, wire.Status_DEADLOCK)
		reply.Probe = proof
		o.send(l, reply) // first, so that the simulator can see the cycle as it stands
		o.withdraw(victim, call)
		o.remember(deadlock.ErrorOf(proof))
	}
}

// breakPairs breaks the cycles of two that a new wait of rec closes inside its shard, with no probe.
// Readers of a hot key who all upgrade it would otherwise pile up into a knot where each waits for every other.
func (o *Owner) breakPairs(rec *record, walk *locktable.Walk) {
	if !rec.ranked() {
		return
	}
	type loser struct {
		edge  locktable.Edge
		proof *wire.Probe
	}
	var losers []loser
	for _, there := range o.readEdges(rec, walk) {
		other := recordOf(there.Blocker)
		if !other.ranked() || there.Soft {
			continue
		}
		if back, found := other.locks.EdgeTo(rec.locks, 0); found {
			self := rec.member()
			proof := deadlock.Pair(self, other.member(), describe(rec, there).Wait, describe(other, back).Wait)
			if proof.Target == self {
				o.abort(rec, there.Call, proof) // which breaks the others too
				return
			}
			losers = append(losers, loser{back, proof})
		}
	}
	for _, l := range losers {
		o.abort(o.find(deadlock.IDOf(l.proof.Target.Id), rec.shard), l.edge.Call, l.proof)
	}
	if !walk.Done() {
		o.readLater(rec, *walk, o.breakPairs)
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
		return c.records[recordKey{id.Seq, s.number}]
	}
	return nil
}
