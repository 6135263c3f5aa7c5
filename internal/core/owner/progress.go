package owner

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A lock table needs to know how soon each holder will let go: whether it is running, stands in a queue, or is long
// (locktable.State). No owner can see that alone. So the owner where a call waits tells its client (QUEUED), the client
// tells the owners where the transaction holds locks (PROGRESS), and one that runs on for wire.LongAfter is long.
//
// A holder that is stuck behind a long one and may not yield is long too, so the word passes down a chain of waiters.

// A timer is a record's place among those whose state is to be reviewed. All run equally long, so they end in order.
type timer struct {
	prev, next *timer
	ends       clock.Time
	record     *record
}

func (t *timer) stop() {
	if t.next != nil {
		t.prev.next, t.next.prev = t.next, t.prev
		t.prev, t.next = nil, nil
	}
}

func (o *Owner) restartTimer(rec *record) {
	rec.timer.stop()
	rec.timer = timer{prev: o.timers.prev, next: &o.timers, ends: o.now.Add(wire.LongAfter), record: rec}
	rec.timer.prev.next, o.timers.prev = &rec.timer, &rec.timer
}

// noteGrant starts the timer of a record that has become a holder.
func (o *Owner) noteGrant(rec *record) {
	rec.reported.ours = o.now
	if !rec.holds && rec.locks.HoldsAny() {
		rec.holds = true
		o.restartTimer(rec)
	}
}

// noteRollback follows whatever may have freed some locks. It stops the timer of a record that holds nothing any more. Its client says no more of it,
// so it would turn long while it stood in a queue, and be long from the instant of its next grant.
func (o *Owner) noteRollback(rec *record) {
	o.reviewPlaces(rec)
	if !rec.locks.HoldsAny() {
		rec.holds, rec.said = false, locktable.Running
		rec.timer.stop()
		o.setState(rec, locktable.Running)
	}
}

// noteProgress takes a client's word for the state of its transaction. The two are numbered alike.
func (o *Owner) noteProgress(rec *record, r *wire.Request) {
	rec.said, rec.reported = min(locktable.State(r.Progress), locktable.Long), reading{o.now, clock.Time(r.Sent)}
	if rec.said.Active() {
		o.restartTimer(rec)
	} else {
		rec.timer.stop()
		rec.mayYield = rec.said == locktable.Yielding
		rec.shard.hasYielders = rec.shard.hasYielders || rec.mayYield
	}
	rec.locks.SetLead(leadOf(r.WaitsAt, rec.shard))
	o.setState(rec, rec.said)
	if rec.said == locktable.Yielding && rec.wantedBy == nil {
		o.remindWanted(rec) // its waiters may be parked on another holder, and by the next round it may be between two obstacles
	}
	if root := deadlock.RootOf(r.Root); root != rec.root && rec.locks.State() != locktable.Long {
		rec.root = root
		rec.shard.locks.NewRoot(rec.locks)
	}
}

func leadOf(at *wire.Position, s *shard) locktable.Lead {
	return locktable.Lead{Known: at != nil, Table: keyspace.Table(at.GetTable()), InLaterShard: int(at.GetShard()) > s.number}
}

// checkRoot answers only if root is no longer long in its own right. holder/root.go says why clients ask.
func (o *Owner) checkRoot(l *Link, s *shard, root deadlock.Root) {
	if rec := o.find(root.Holder, s); rec == nil || rec.root != (deadlock.Root{}) || !rec.locks.State().Slow() {
		reply := o.newReply(wire.Kind_ROOT_GONE)
		reply.Obstacle = &wire.Obstacle{Root: root.Wire()}
		o.send(l, reply)
	}
}

func (o *Owner) setState(rec *record, state locktable.State) (effort int) {
	if state == rec.locks.State() {
		return 0
	}
	rec.wantedBy, rec.asking.call, rec.root = nil, 0, deadlock.Root{}
	return rec.shard.locks.SetState(rec.locks, state)
}

// reviewHolders makes those long that have not let go in time. One that stands in a queue is believed for as long as
// its client is heard from: a paused client cannot say that the call has been granted.
func (o *Owner) reviewHolders() {
	for effort := o.config.Slice; effort > 0; {
		rec := o.timers.next.record
		if rec == nil || o.now < rec.timer.ends {
			return
		}
		effort -= recordEffort + rec.locks.Tables() // one that turns long is also searched for waiters
		if !rec.shard.serving {
			o.restartTimer(rec)
			continue
		}
		state := locktable.Long
		rec.timer.stop()
		if rec.said.Active() && rec.said != locktable.Running {
			o.restartTimer(rec)
			if o.hears(rec.client) {
				state = rec.said
			}
		}
		effort -= o.setState(rec, state)
		if rec.asking.isOverdue(o.now) {
			o.remindWanted(rec)
			effort -= mostAsked
		}
		o.schedule(rec.shard)
	}
}

func (o *Owner) hears(c *client) bool {
	return c.link != nil && o.now.Sub(c.link.heard) < wire.RenewEvery+wire.LongAfter
}

// queuingChanged is how a lock table reports that a call has become stuck or deep, or has ceased to be.
// That a part is next in line cannot wait, and is said once: its client has a round trip in which to get the others.
func (o *Owner) queuingChanged(t *locktable.Txn, call uint64) {
	rec := recordOf(t)
	switch w := rec.waitingCall(call); {
	case w == nil: // it is the call's first look, and stand follows
	case !w.toldNext && t.Queuing(call).Next:
		o.tellQueued(rec, w)
	default:
		o.tellAgain(rec, w, changed)
	}
}

// noticeCost is what a second QUEUED for one call is charged, in probes. The first is paid for by the call, which flow
// control has let through. But one holder that turns long can change thousands, and each notice brings reports to other owners.
const noticeCost = 10

// A reason is why a call is to be told again. The greater is the more urgent.
type reason uint8

const (
	askedAgain reason = 1 + iota // after a break or a move, and mostly nothing is new
	changed
)

// An untoldLine is one client's calls that are to be told again for one reason. The lines take turns, or thousands
// of calls would make the news of every other as late as their own last, and the yields that follow from it.
type untoldLine struct{ calls []newWait }

func (o *Owner) tellAgain(rec *record, w *waitingCall, why reason) {
	if w.untold >= why {
		return
	}
	line := &rec.client.untold[why-1]
	if len(line.calls) == 0 {
		o.untold = append(o.untold, line)
	}
	w.untold, line.calls = why, append(line.calls, newWait{rec, w.id, o.now})
	o.untoldCalls++
	o.tellUntold()
}

// mostUntold is where pacing ends. A call that has been withdrawn keeps its place in its line, and no longer pays for it.
const mostUntold = mostNewWaits

func (o *Owner) nextUntold() newWait {
	line := o.untold[0]
	next := line.calls[0]
	o.untold, line.calls = o.untold[1:], line.calls[1:]
	if len(line.calls) > 0 {
		o.untold = append(o.untold, line)
	} else {
		line.calls = nil
	}
	o.untoldCalls--
	return next
}

func (o *Owner) tellUntold() {
	for effort := o.config.Slice; effort > 0 && len(o.untold) > 0; effort-- {
		allowed := o.notices.Allows(o.now)
		if !allowed && o.untoldCalls <= mostUntold {
			return
		}
		next := o.nextUntold()
		if w := next.record.waitingCall(next.call); w != nil && w.untold != 0 {
			if allowed {
				o.notices.Spend(noticeCost*next.record.client.credit.probeCost(), o.now)
			}
			o.tellQueued(next.record, w)
		}
	}
}

// tellQueued tells a holder's client what its call waits for.
func (o *Owner) tellQueued(rec *record, w *waitingCall) {
	if w.passive {
		return
	}
	reply := o.newReply(wire.Kind_QUEUED)
	q := rec.locks.Queuing(w.id)
	reply.Txn, reply.Id, reply.Deep, w.told, w.untold = rec.txn, w.id, q.Deep, true, 0
	reply.Confined, reply.Replaces, reply.Next, reply.Outside = q.Confined, q.Replaces, q.Next, q.Outside
	reply.HeedsLead, reply.AskedFor = q.Replaces, q.Confined && !q.Coarse
	if q.Stuck {
		reply.Obstacle = &wire.Obstacle{Shard: uint32(rec.shard.number), Wait: describeStop(rec, deadlock.TxnID(q.Holder), q.At).Wire()}
		if holder := o.find(deadlock.TxnID(q.Holder), rec.shard); holder != nil {
			reply.Obstacle.Root, reply.Obstacle.Place = holder.root.Wire(), placeOf(rec, w.id, holder)
		}
	}
	w.toldNext = w.toldNext || q.Next
	o.send(w.link, reply)
}

func describeStop(waiter *record, holder deadlock.TxnID, at locktable.Stop) deadlock.Wait {
	return deadlock.Wait{Waiter: waiter.id(), Holder: holder, Label: waiter.label, Table: at.Table, Mode: at.Mode, Keys: at.Keys}
}

// admitEvery is how often newcomers are let into a table that no holder leaves. Ten such ticks pass before a holder turns long.
const admitEvery = wire.LongAfter / 10

// noteClosed has Tick admit to the tables of s, for as long as calls are kept out of any.
func (o *Owner) noteClosed(s *shard) {
	if calls, _ := s.locks.KeptOut(); calls > 0 && !s.closed {
		s.closed, o.closed = true, append(o.closed, s)
	}
}

func (o *Owner) admit() {
	closed := o.closed
	o.closed, o.nextAdmit = nil, o.now.Add(admitEvery)
	for _, s := range closed {
		s.closed = false
		if o.serves(s) {
			s.locks.Admit()
			o.schedule(s)
		}
	}
}
