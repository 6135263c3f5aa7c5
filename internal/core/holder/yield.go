package holder

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// A transaction that holds a busy key and waits for something long would pass that wait on to all who want the key.
// So once someone does, its call fails, and the work is done again when the obstacle has gone.

// ErrYield is what every YieldError unwraps to.
var ErrYield = errors.New("rowlock: transaction yields")

// A YieldError says what a call waited for, and whom its transaction held up meanwhile.
type YieldError struct {
	Stuck  deadlock.Wait // the call's own wait; it has no Holder and no Keys if the shard did not answer
	Shard  int           // where that was
	HeldUp deadlock.Wait // the other's wait for a lock of this transaction
}

func (e *YieldError) Error() string {
	if e.Stuck.Holder == (deadlock.TxnID{}) {
		return fmt.Sprintf("%v: it waits for shard %d, which does not answer, while %s", ErrYield, e.Shard, e.HeldUp)
	}
	return fmt.Sprintf("%v: %s, while %s", ErrYield, e.Stuck, e.HeldUp)
}

func (e *YieldError) Unwrap() error { return ErrYield }

// maxYields keeps a transaction from starving: after so many, counting those of earlier attempts, it waits like any other (rule 24).
const maxYields = 3

func (t *Txn) mayYield() bool {
	return t.MayYield && t.yields < maxYields && t.Priority <= 0 && !t.isLarge()
}

// isLarge reports whether t has much to lose. Each call that is out counts as a key.
func (t *Txn) isLarge() bool { return t.locked+int64(len(t.calls)) >= heavy }

// An obstacle is what an attempt gave way to: a holder in a shard, or if there is none, the shard itself.
type obstacle struct {
	shard  int
	holder deadlock.TxnID
	why    *Blocker // for the trace of the next attempt
	place  string   // the owner's name for the holder's lock
}

// Retry makes t, which has made no call, another attempt at the work of earlier.
func (t *Txn) Retry(earlier *Txn) {
	t.Born, t.began, t.Carried, t.yields = earlier.Born, earlier.began, earlier.Locked(), earlier.yields
	t.awaits = cmp.Or(earlier.gaveWayTo, earlier.awaits)
}

// refuse fails c because s is away or overloaded. A retry that is sure to follow will wait for its turn there before it
// locks anything. Otherwise thousands would take their other locks again and again, and keep every owner overloaded.
func (h *Holder) refuse(c *Call, s *shard, err error) {
	if c.txn.Persistent {
		table, mode := c.Asked()
		c.txn.gaveWayTo = &obstacle{shard: int(s.number), why: &Blocker{Wait: deadlock.Wait{Table: table, Mode: mode}}}
	}
	h.abandon(c, err)
}

// Awaits reports whether the first call of t that can wait will wait for the obstacle of an earlier attempt.
func (t *Txn) Awaits() bool { return t.awaits != nil }

// A Question is from an owner that is about to tell a holder that a request waits for it.
type Question struct {
	About               Subject
	holdersClock, asked int64
}

// A Subject is the same for a question and for the later ones that take its place.
type Subject struct {
	request uint64
	holder  deadlock.TxnID
}

func (h *Holder) doesItWait(t *Txn, reply *wire.Reply) {
	inquiry := reply.Inquiry
	q := Question{Subject{reply.Id, deadlock.IDOf(inquiry.GetHolder())}, inquiry.GetHoldersClock(), inquiry.GetAsked()}
	if t.RelayedQuestion == nil {
		h.SayItWaits(t, q, h.now)
	} else if r := t.request(reply.Id); r != nil && r.call != nil && r.waits() {
		t.RelayedQuestion(q, r.call)
	}
}

// SayItWaits answers q, unless its request has stopped waiting.
func (h *Holder) SayItWaits(t *Txn, q Question, now clock.Time) {
	h.now = now
	if r := t.request(q.About.request); r != nil && r.call != nil && r.waits() && !r.call.isFailing() {
		out := h.newRequest(wire.Op_IT_WAITS)
		out.Id, out.Inquiry = r.id, &wire.Inquiry{Holder: q.About.holder.Wire(), HoldersClock: q.holdersClock, Asked: q.asked}
		h.sendFor(r.branch, out)
	}
}

// wantedBy handles an owner's word that someone waits for a lock of t. All its calls that are stuck fail, as one yield.
func (h *Holder) wantedBy(t *Txn, reply *wire.Reply) {
	if t.err != nil || t.isLarge() {
		return
	}
	// Word that may be older than the stuck calls can be of a waiter that left before they began. The owner repeats it while it is true.
	waitedAfter := clock.Time(cmp.Or(reply.Inquiry.GetHoldersClock(), reply.Echo))
	if !slices.ContainsFunc(t.calls, func(c *Call) bool { return c.began <= waitedAfter && h.givesWay(c, reply) }) {
		return
	}
	mayYield, yields := t.mayYield(), t.yields
	for _, c := range slices.Clone(t.calls) {
		if c.txn != t || !h.givesWay(c, reply) { // an earlier one's end may have ended it
			continue
		}
		silent, starts := h.unanswered(c), mayYield && c.yield == nil
		if starts {
			t.yields = yields + 1
			h.startYield(c, reply)
		}
		// Unless the owner is silent it is asked who won the race, so that a call that fails has left nothing.
		if c.yield != nil && silent {
			h.abandon(c, ErrWithdrawn)
		} else if starts {
			h.Withdraw(c, h.now)
		}
	}
}

// givesWay reports whether c is stuck, or is yielding already, as far as this word of a waiter goes.
func (h *Holder) givesWay(c *Call, wanted *wire.Reply) bool {
	if !c.couldYield() {
		return false
	}
	if h.unanswered(c) {
		// Otherwise that shard has just spoken, and the lock that is wanted may be the late grant of this very call.
		shard, _ := c.awaitedAt()
		return shard != wanted.Shard
	}
	return c.obstacle != nil || c.yield != nil
}

// couldYield reports whether c still waits for locks, at an owner or in a backlog, and is failing for no other reason.
func (c *Call) couldYield() bool {
	waits := c.locks() && (c.awaited() != nil || c.txn.heldBack != nil)
	return waits && (c.failure == nil || c.yield != nil)
}

// awaitedAt returns where c has a request out, or waits in the backlog, and for what.
func (c *Call) awaitedAt() (shard uint32, _ *ask) {
	p := &c.parts[0]
	if r := c.awaited(); r != nil {
		return r.branch.shard.number, cmp.Or(r.part, p).ask
	}
	return uint32(p.shard), p.ask
}

// unanswered reports whether c waits for its shard, or has gone without any word for long.
func (h *Holder) unanswered(c *Call) bool {
	r := c.awaited()
	if r == nil {
		return true // it is in a backlog
	}
	s := r.branch.shard
	// A shard that has spoken again counts as away until the next tick.
	if away := s.away && !s.answers(h.now); away || c.queued && c.yield == nil {
		return away
	}
	wordIsOwed := !r.leftAlone || c.yield != nil
	return wordIsOwed && s.link != nil && !h.stoodStill() && h.now.Sub(h.dueSince(r)) > wire.LongAfter+s.link.distance()
}

// dueSince returns since when the lack of an answer to r is its owner's doing. That leaves out the client's own pause,
// the time in which the answers to earlier requests were still coming in, and a pause that the owner has asked for.
func (h *Holder) dueSince(r *request) clock.Time {
	s, since := r.branch.shard, max(r.since, h.woke)
	if s.bound && r.putOff {
		return max(since, s.link.advanced, s.link.credit.pauseUntil)
	}
	// The requests of one step are stamped a little later than it began.
	if l := s.link; s.bound && (l.echo < r.since.Add(TickEvery) || !l.window.waiting.empty()) {
		return max(since, l.advanced)
	}
	return since
}

func (h *Holder) startYield(c *Call, wanted *wire.Reply) {
	t, obstacle := c.txn, c.obstacle
	if obstacle == nil {
		shard, a := c.awaitedAt()
		wait := deadlock.Wait{Waiter: deadlock.TxnID{Client: h.id, Seq: t.Seq}, Label: t.Label, Table: a.table, Mode: a.mode}
		obstacle = &wire.Obstacle{Shard: shard, Wait: wait.Wire()}
	}
	c.yield = &YieldError{Stuck: deadlock.WaitOf(obstacle.Wait), Shard: int(obstacle.Shard), HeldUp: deadlock.WaitOf(wanted.Waiter)}
	c.yieldPlace = string(obstacle.Place)
	for _, br := range t.branches {
		if br.shard.number == wanted.Shard {
			out := h.newRequest(wire.Op_YIELD)
			out.Obstacle = obstacle
			h.sendFor(br, out)
		}
	}
}

// A watch is the transactions that wait, holding nothing, for the obstacle that their earlier attempts yielded to.
// One request stands for them all, and its answer lets a few go on: the owner sets the pace.
// Those whose place has been freed (place.go) move to the watch on no holder, where they wait only for that pace.
type watch struct {
	shard  *shard
	holder deadlock.TxnID
	line   list.List // of *Txn, oldest first
	told   int       // how long the owner takes the line to be
	places map[string]*placeLine
}

type watching struct {
	watch   *watch
	inLine  *list.Element
	place   *placeLine // nil in the watch on no holder
	atPlace *list.Element
}

// awaitObstacle reports whether a call that locks has been put aside until the obstacle of an earlier attempt has gone.
// A call that cannot wait ends that for the whole transaction, which could otherwise hold a lock while no owner sees its wait.
func (h *Holder) awaitObstacle(c *Call) bool {
	t := c.txn
	switch {
	case t.awaits == nil:
		return false
	case t.watching != nil && !c.waits():
		w := t.watching.watch
		h.resume(t)
		h.tellWatchers(w)
	case t.heldBack != nil && !c.waits():
		h.resume(t)
	case t.watching != nil || t.heldBack != nil:
	case !c.waits() || t.awaits.shard >= len(h.shards):
		t.awaits = nil
		return false
	case t.awaits.holder != deadlock.TxnID{}:
		h.joinWatch(t, &h.shards[t.awaits.shard], t.awaits.holder)
		t.joinPlace(t.awaits.place)
	case h.shards[t.awaits.shard].takesNewcomers(h.now):
		t.awaits = nil
		return false
	default:
		h.joinBacklog(t, &h.shards[t.awaits.shard])
	}
	if t.awaits != nil {
		c.Blocker = t.awaits.why
	}
	return true
}

func (h *Holder) joinWatch(t *Txn, s *shard, holder deadlock.TxnID) {
	if w := s.watches[holder]; w != nil {
		t.watching = &watching{watch: w, inLine: w.line.PushBack(t)}
		h.tellWatchers(w)
		return
	}
	w := &watch{shard: s, holder: holder}
	t.watching = &watching{watch: w, inLine: w.line.PushBack(t)}
	if s.watches == nil {
		s.watches = map[deadlock.TxnID]*watch{}
	}
	s.watches[holder] = w
	h.want(s)
	h.sendWatch(w)
}

func (t *Txn) leaveWatch() *watch {
	w := t.watching.watch
	w.line.Remove(t.watching.inLine)
	t.leavePlace()
	if w.line.Len() == 0 {
		delete(w.shard.watches, w.holder)
	}
	if len(w.shard.watches) == 0 {
		w.shard.unnamed = nil
	}
	t.watching = nil
	return w
}

func (h *Holder) sendWatch(w *watch) {
	if s := w.shard; s.bound {
		out := h.newWatchRequest(wire.Op_WATCH, w)
		out.Limit, out.Obstacle.ByPlace = min(out.Total, wire.MaxReturning), true
		h.send(s.link, out)
	}
}

// tellWatchers keeps the number that operators see within a sixteenth of the truth. A line of 50,000 costs 150 messages.
func (h *Holder) tellWatchers(w *watch) {
	if s, change := w.shard, w.line.Len()-w.told; s.bound && 16*max(change, -change) > w.told {
		h.send(s.link, h.newWatchRequest(wire.Op_WATCHERS, w))
	}
}

func (h *Holder) newWatchRequest(op wire.Op, w *watch) *wire.Request {
	w.told = w.line.Len()
	out := h.newRequest(op)
	out.Shard, out.Epoch, out.Total = w.shard.number, w.shard.epoch, uint32(w.told)
	out.Obstacle = &wire.Obstacle{Wait: &wire.Wait{Holder: w.holder.Wire()}}
	return out
}

// sortedWatches keeps the order of a map from deciding anything.
func (s *shard) sortedWatches() []*watch {
	if len(s.watches) == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Values(s.watches), func(a, b *watch) int { return a.holder.Compare(b.holder) })
}

func (w *watch) oldest() *Txn { return w.line.Front().Value.(*Txn) }

// gone handles an owner's word that an obstacle has gone.
func (h *Holder) gone(reply *wire.Reply) {
	if int(reply.Obstacle.GetShard()) >= len(h.shards) {
		return
	}
	w := h.shards[reply.Obstacle.GetShard()].watches[deadlock.IDOf(reply.Obstacle.GetWait().GetHolder())]
	if w == nil {
		return
	}
	if reply.Obstacle.ByPlace {
		h.freed(w, string(reply.Obstacle.Place))
		return
	}
	for n := reply.Entries; n > 0 && w.line.Len() > 0; n-- {
		h.resume(w.oldest())
	}
	if w.line.Len() > 0 {
		h.sendWatch(w)
	}
}

// resume starts the calls of a transaction that has awaited an obstacle.
func (h *Holder) resume(t *Txn) {
	if t.watching != nil {
		t.leaveWatch()
	} else {
		t.leaveBacklog()
	}
	t.awaits = nil
	if t.err != nil {
		return
	}
	if len(t.calls) > 1 {
		h.startCalls(t)
	} else if waits := h.holdBack(t.calls[0]); !waits {
		h.startCalls(t)
	}
}
