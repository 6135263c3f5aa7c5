package owner

import (
	"cmp"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// Only a client can make its transaction yield. An owner has two parts in that: it says who waits for a holder that
// may be stuck (WANTED), and it tells those that have yielded when their obstacle has gone (WATCH and GONE).

// A call can have returned to its caller long before its owner reads the withdrawal. So the owner first asks the waiter's client
// (DOES_IT_WAIT), and tells the holder when that has answered (IT_WAITS). The question bears the time of the holder's client,
// so that a slow answer makes no call yield that began later. Nobody yields for a client that does not answer: it could not use the lock.
//
// The question would add a round trip to the wait of each bystander who comes to a holder that is stuck already. But an answer also
// relates the two clocks, which run at nearly the same rate. If they show that a call left after the holder's report came, that is answer enough.

// A reading is the owner's clock and a client's.
type reading struct{ ours, theirs clock.Time }

// An arrival is the call that a lock table is seeing for the first time.
type arrival struct {
	txn      *locktable.Txn
	call     uint64
	outAfter clock.Time // it had not returned by then
}

// leftAfter returns a time, on the owner's clock, at which the call that r asks for had certainly not returned. It is 0 if none is known.
func (l *Link) leftAfter(r *wire.Request) clock.Time {
	since := clock.Time(r.Sent).Sub(l.answered.theirs)
	if l.answered.ours == 0 || r.KeptBack || since < 0 {
		return 0
	}
	return l.answered.ours.Add(clock.Discount(since))
}

// An asking is what has been asked about the waiters of one holder since the last answer.
type asking struct {
	since  clock.Time // the first question, or 0
	waiter deadlock.TxnID
	call   uint64 // with waiter: the latest question, or 0 if the holder's state has changed since

	// For a livePass: how many more clients it may ask, and the last one that it has.
	spare      int
	lastClient uint64
}

func (a *asking) isOverdue(now clock.Time) bool {
	return a.since != 0 && now.Sub(a.since) >= wire.LongAfter
}

// When an answer is overdue, so many clients are asked at once. Each holder may seek them among mostSeen waiters.
// A paused client can have more calls than that, so all holders together may look at so many more in each wire.LongAfter.
const mostAsked, mostSeen, mostSeenBeyond = 8, 512, 1 << 16

// A seeking counts the waiters that have been looked at beyond mostSeen.
type seeking struct {
	since clock.Time
	seen  int
}

func (s *seeking) allowsOneMore(now clock.Time) bool {
	if now.Sub(s.since) >= wire.LongAfter {
		*s = seeking{since: now}
	}
	s.seen++
	return s.seen <= mostSeenBeyond
}

// wanted is how a lock table reports that a call has been parked on a holder that is not active.
// Only the first waiter is worth a message.
func (o *Owner) wanted(holder *locktable.Txn, w locktable.Waiter) {
	rec := recordOf(holder)
	arrives := o.arriving.txn == w.Txn && o.arriving.call == w.Call
	switch {
	case !rec.mayYield || rec.wantedBy != nil:
	case arrives && rec.said == locktable.Yielding && o.arriving.outAfter > rec.reported.ours:
		o.tellWanted(rec, describeStop(recordOf(w.Txn), rec.id(), w.At), &wire.Inquiry{HoldersClock: int64(rec.reported.theirs)})
	case !o.awaitsAnswer(rec):
		o.askWaiter(rec, w)
	}
}

func (o *Owner) awaitsAnswer(rec *record) bool {
	waiter := o.find(rec.asking.waiter, rec.shard)
	return waiter != nil && waiter.waitingCall(rec.asking.call) != nil
}

// remindWanted goes with each round's blocking notice. It covers the waiters that are parked elsewhere, and a holder that has become stuck since.
func (o *Owner) remindWanted(rec *record) {
	if !rec.mayYield || rec.locks.State() == locktable.Running {
		return
	}
	overdue, seen, asked := rec.asking.isOverdue(o.now), 0, make([]*client, 0, mostAsked)
	for w := range rec.locks.Waiters {
		if c := recordOf(w.Txn).client; len(asked) == 0 || o.hears(c) && !slices.Contains(asked, c) {
			o.askWaiter(rec, w)
			asked = append(asked, c)
		}
		if !overdue || len(asked) == mostAsked {
			return
		}
		if seen++; seen >= mostSeen && !o.seeking.allowsOneMore(o.now) {
			o.seekAmongTheLive(rec)
			return
		}
	}
}

func (o *Owner) askWaiter(rec *record, w locktable.Waiter) {
	waiter := recordOf(w.Txn)
	l := waiter.client.link
	if l != nil && !l.saysItWaits {
		o.tellWanted(rec, describeStop(waiter, rec.id(), w.At), nil)
		return
	}
	rec.asking.since, rec.asking.waiter, rec.asking.call = cmp.Or(rec.asking.since, o.now), waiter.id(), w.Call
	if rec.locks.State() == locktable.Yielding && rec.timer.next == nil {
		o.restartTimer(rec) // if no answer comes, it is long to those who wait for it
	}
	if l == nil || rec.client.link == nil {
		return
	}
	reply := o.newReply(wire.Kind_DOES_IT_WAIT)
	reply.Txn, reply.Id, reply.Shard = waiter.txn, w.Call, uint32(rec.shard.number)
	reply.Inquiry = &wire.Inquiry{Holder: rec.id().Wire(), HoldersClock: rec.client.link.echo, Asked: int64(o.now)}
	waiter.inquiries++
	waiter.client.inquired = cmp.Or(waiter.client.inquired, o.now)
	o.send(l, reply)
}

// itWaits believes one answer for each question, so that a waiter cannot fill a holder's link.
func (o *Owner) itWaits(l *Link, waiter *record, r *wire.Request) {
	if waiter.inquiries == 0 {
		return
	}
	waiter.inquiries--
	l.answered = reading{clock.Time(r.Inquiry.GetAsked()), clock.Time(r.Sent)}
	rec, w := o.find(deadlock.IDOf(r.Inquiry.GetHolder()), waiter.shard), waiter.waitingCall(r.Id)
	if rec == nil || w == nil || w.passive || !rec.mayYield || rec.ending != nil {
		return
	}
	if e, blocks := waiter.locks.EdgeTo(rec.locks, r.Id); blocks {
		inquiry := &wire.Inquiry{HoldersClock: r.Inquiry.GetHoldersClock()}
		o.tellWanted(rec, describe(waiter, e).Wait, inquiry)
	}
}

func (o *Owner) tellWanted(rec *record, wait deadlock.Wait, inquiry *wire.Inquiry) {
	rec.wantedBy, rec.asking = wait.Wire(), asking{}
	rec.heldUp = rec.wantedBy
	if rec.locks.State() == locktable.Yielding {
		o.restartTimer(rec) // if it does not keep its word, it is long
	}
	reply := o.newReply(wire.Kind_WANTED)
	reply.Txn, reply.Shard, reply.Waiter, reply.Inquiry = rec.txn, uint32(rec.shard.number), rec.wantedBy, inquiry
	o.send(rec.client.link, reply)
}

// A Yield is one that a waiter at this node brought about.
type Yield struct {
	At     clock.Time
	HeldUp deadlock.Wait // its Holder is the one that yielded
	// What it was stuck behind, by its client's word. Stuck has no Holder if the shard was away.
	Shard int
	Stuck deadlock.Wait
}

// noteYield believes one YIELD for each WANTED, so that a client cannot invent yields and push out those of others.
// Who yielded and who waited are this node's own knowledge. Only the obstacle is the client's word.
func (o *Owner) noteYield(rec *record, obstacle *wire.Obstacle) {
	if rec.heldUp == nil {
		return
	}
	stuck := deadlock.WaitOf(deadlock.WaitOf(obstacle.GetWait()).Wire()) // which cuts its keys short
	stuck.Waiter, stuck.Label = rec.id(), rec.label
	y := Yield{At: o.now, HeldUp: deadlock.WaitOf(rec.heldUp), Shard: int(obstacle.GetShard()), Stuck: stuck}
	rec.heldUp = nil
	o.counts.Yields++
	o.yields = append(o.yields[max(0, len(o.yields)+1-recent):], y)
}

// Yields returns the most recent ones, oldest first.
func (o *Owner) Yields() []Yield { return slices.Clone(o.yields) }

// A watch stands for those of one client that have yielded to one obstacle. However many they are, they cost the owner no more.
type watch struct {
	link   *Link
	shard  int
	holder deadlock.TxnID
	count  int // how many it asks to let come back
	total  int // how many wait in all, by the client's word

	byPlace bool // its client names places, as all but those of 0.1.0 do
}

const watchBytes = 80 // a watch, and its part of the spare room in a list

func (o *Owner) watch(l *Link, s *shard, r *wire.Request) {
	w := watch{l, s.number, deadlock.IDOf(r.Obstacle.GetWait().GetHolder()), int(min(r.Limit, wire.MaxReturning)), int(r.Total), r.Obstacle.GetByPlace()}
	rec := o.find(w.holder, s)
	if old := watchOf(rec, l); old != nil {
		*old = w
		o.noteWatched(rec)
		return
	}
	if rec != nil {
		o.dropClosedWatches(rec)
	}
	switch fits := o.reserve(watchBytes); {
	case !fits:
		o.tellGone(w) // they come back too soon, and wait in the queue
	case rec != nil:
		rec.watches, s.watches = append(rec.watches, w), s.watches+1
		o.noteWatched(rec)
	default:
		o.queueReturn(w)
		o.letReturn()
	}
}

// dropClosedWatches keeps clients that come and go from piling up on a long holder. One that comes back sends its watches again.
func (o *Owner) dropClosedWatches(rec *record) {
	before := len(rec.watches)
	rec.watches = slices.DeleteFunc(rec.watches, func(w watch) bool { return w.link.closed })
	dropped := before - len(rec.watches)
	rec.shard.watches -= dropped
	o.config.Memory.Free(watchBytes * int64(dropped))
	if dropped > 0 {
		o.reviewPlaces(rec)
	}
}

// watchOf returns the watch that the client of l has on rec, which may be nil.
func watchOf(rec *record, l *Link) *watch {
	for i := 0; rec != nil && i < len(rec.watches); i++ {
		if w := &rec.watches[i]; w.link.client.id == l.client.id {
			return w
		}
	}
	return nil
}

func (o *Owner) countWatchers(l *Link, s *shard, r *wire.Request) {
	rec := o.find(deadlock.IDOf(r.Obstacle.GetWait().GetHolder()), s)
	if w := watchOf(rec, l); w != nil {
		w.total = int(r.Total)
	}
	if rec != nil && r.Obstacle.GetByPlace() {
		o.watchPlace(l, rec, r.Obstacle.Place)
	}
}

// yielded returns how many transactions have yielded to rec and wait for it to go. Those of a client that has gone do not count.
func (rec *record) yielded() (total int) {
	for _, w := range rec.watches {
		if !w.link.closed {
			total += w.total
		}
	}
	return total
}

// noteLetGo follows a rollback or an unlock. It ends the watches that name no places, since it may be what they wait for.
func (o *Owner) noteLetGo(rec *record) {
	rec.timesLetGo++
	rec.watches = slices.DeleteFunc(rec.watches, func(w watch) bool {
		if !w.byPlace {
			rec.shard.watches--
			o.queueReturn(w)
		}
		return !w.byPlace
	})
}

// endWatches follows when rec has let go of all its locks.
func (o *Owner) endWatches(rec *record) {
	rec.shard.watches -= len(rec.watches)
	for _, w := range rec.watches {
		o.queueReturn(w)
	}
	rec.watches = nil
}

// mostReturning is one link's share of the line. A client can invent obstacles, and must not fill that line, or the node's memory.
// An honest one has a watch for each settlement that has just ended, which is a few.
const mostReturning = 64

func (o *Owner) queueReturn(w watch) {
	if w.link.returning == mostReturning {
		o.config.Memory.Free(watchBytes)
		o.tellGone(w)
		return
	}
	w.link.returning++
	if len(o.returning) == 0 {
		o.returningSince = o.now
	}
	if i := slices.IndexFunc(o.returning, func(line []watch) bool { return line[0].link.Caller == w.link.Caller }); i >= 0 {
		o.returning[i] = append(o.returning[i], w)
	} else {
		o.returning = append(o.returning, []watch{w})
	}
}

// nextReturning goes round the callers. No owner can check how many have yielded, or to what, so a client's word counts only in its caller's turn.
func (o *Owner) nextReturning() watch {
	line := o.returning[0]
	w := line[0]
	line[0], o.returning[0], o.returning = watch{}, nil, o.returning[1:]
	if len(line) > 1 {
		o.returning = append(o.returning, line[1:])
	}
	w.link.returning--
	return w
}

// letReturn lets those that have yielded come back at the pace of a wake queue. Each starts from the beginning and takes
// the busiest keys again, so all at once they would be a jam of their own. Only this node sees all clients' share of them.
func (o *Owner) letReturn() {
	// A wake queue holds locks, so it goes first. But one can follow another for ever, so they get only the time that one is meant to take.
	if len(o.returning) > 0 && len(o.wakeQueues) > 0 && o.now.Sub(o.returningSince) < longestSpread {
		o.nextReturn = max(o.nextReturn, o.now.Add(wakeQueueStep))
	}
	for len(o.returning) > 0 && o.now >= o.nextReturn {
		w := o.nextReturning()
		o.config.Memory.Free(watchBytes)
		if w.link.closed {
			continue // nobody comes back, so it takes no turn
		}
		gap := max(longestWakeGap, w.link.credit.leastGap())
		o.nextReturn = max(o.nextReturn, o.now.Add(-wakeQueueStep)).Add(gap * time.Duration(max(w.count, 1)))
		o.tellGone(w)
	}
}

func (o *Owner) tellGone(w watch) {
	reply := o.newReply(wire.Kind_GONE)
	reply.Entries, reply.Obstacle = uint64(w.count), goneObstacle(w.shard, w.holder)
	o.send(w.link, reply)
}
