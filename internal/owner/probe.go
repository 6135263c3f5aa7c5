package owner

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/deadlock"
	"rowlock/internal/locktable"
	"rowlock/internal/wire"
)

// probeDelay is how long a call waits before its blockers are nudged. Most waits are over sooner, and cost nothing.
const probeDelay = 2 * time.Millisecond

// A newWait may outlive its call, and even its record, which is reused. That costs a needless nudge at worst.
type newWait struct {
	record *record
	call   uint64
	since  clock.Time
}

// maxNudgingWaits bounds one Tick's work when very many calls begin to wait at once.
const maxNudgingWaits = 256

func (o *Owner) nudgeForNewWaits() {
	for range maxNudgingWaits {
		if len(o.newWaits) == 0 || o.now.Sub(o.newWaits[0].since) < probeDelay {
			return
		}
		w := o.newWaits[0]
		o.newWaits = o.newWaits[1:]
		if w.record.waitingCall(w.call) != nil {
			o.nudgeBlockersOf(w.record)
		}
	}
}

func (o *Owner) nudgeBlockersOf(rec *record) {
	if s := rec.shard; o.serves(s) {
		s.locks.Edges(rec.locks, func(e locktable.Edge) { o.nudge(recordOf(e.Blocker), true) })
		o.schedule(s) // reading the edges can let a call pass
	}
}

// nudgeBlockers is the round that makes up for lost probes, and finds the cycles that no new wait closed.
func (o *Owner) nudgeBlockers() {
	o.relay.Forget()
	for _, s := range o.shards {
		if o.serves(s) && s.waiting > 0 {
			s.locks.Blockers(func(t *locktable.Txn) { o.nudge(recordOf(t), false) })
			o.schedule(s)
		}
	}
}

func (o *Owner) nudge(rec *record, fresh bool) {
	if rec.nudged != o.now {
		rec.nudged = o.now
		reply := o.newReply(wire.Kind_NUDGE)
		reply.Fresh, reply.IdleLimitNs = fresh, int64(o.config.IdleLimit)
		o.sendProbe(rec, reply)
	}
}

func (o *Owner) sendProbe(to *record, reply *wire.Reply) {
	if l := to.client.link; l != nil && !l.conn.Congested() {
		reply.Txn = to.txn
		o.counts.Probes++
		o.send(l, reply)
	}
}

func (o *Owner) forwardProbe(to *record, p *wire.Probe) {
	reply := o.newReply(wire.Kind_PROBED)
	reply.Probe = p
	o.sendProbe(to, reply)
}

// probe handles a probe from the client of rec: the waiter on the way out, and the holder on the way back.
func (o *Owner) probe(rec *record, p *wire.Probe) {
	if p.Confirmation != nil {
		if !o.confirm(rec, p) {
			// The search took only the first way that it found to rec. Another may be part of a cycle that still stands.
			o.nudge(rec, true)
		}
		return
	}
	edges, holders := edgesOf(rec)
	o.relay.Cross(p, edges, func(i int, next *wire.Probe) { o.forwardProbe(holders[i], next) })
}

func (o *Owner) confirm(holder *record, p *wire.Probe) (forwarded bool) {
	waiter := o.find(deadlock.IDOf(p.Hop.GetWaiter()), holder.shard)
	if waiter == nil {
		return false
	}
	edges, _ := edgesOf(waiter)
	i := slices.IndexFunc(edges, func(e deadlock.Edge) bool { return e.Call == p.Hop.Call && e.Holder == holder.id() })
	if i < 0 {
		return false
	}
	switch call := p.Hop.Call; o.relay.Confirm(p, edges[i]) {
	case deadlock.Forward:
		o.forwardProbe(waiter, p)
		return true
	case deadlock.Pass:
		if edges[i].Soft {
			waiter.shard.locks.Pass(waiter.locks, call)
			o.counts.Passes++
		}
		// It may be on another cycle, which this one was hiding.
		o.newWaits = append(o.newWaits, newWait{waiter, call, o.now})
	case deadlock.Abort:
		// A victim that cannot be told would only ask again. Its lease or the next round will see to it.
		if l := waiter.waitingCall(call).link; l != nil && !l.closed {
			o.noteWaited(waiter, waiter.withdraw(call))
			reply := o.newAnswer(waiter.txn, call, wire.Status_DEADLOCK)
			reply.Probe = p
			o.send(l, reply)
			o.remember(deadlock.ErrorOf(p))
		}
	}
	return false
}

func edgesOf(rec *record) (edges []deadlock.Edge, holders []*record) {
	s := rec.shard
	s.locks.Edges(rec.locks, func(e locktable.Edge) {
		holder := recordOf(e.Blocker)
		holders = append(holders, holder)
		edges = append(edges, deadlock.Edge{
			Wait: deadlock.Wait{Waiter: rec.id(), Holder: holder.id(), Label: rec.label, Table: e.Table, Mode: e.Mode, Keys: e.Keys},
			Call: e.Call, Shard: uint32(s.number), Epoch: s.epoch, Stamp: e.Stamp, Soft: e.Soft,
		})
	})
	return edges, holders
}

func (o *Owner) find(id deadlock.TxnID, s *shard) *record {
	if c := o.clients[id.Client]; c != nil {
		return c.records[recordKey{id.Seq, s.number}]
	}
	return nil
}
