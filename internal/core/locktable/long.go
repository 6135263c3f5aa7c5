package locktable

import "rowlock/internal/core/keyspace"

// A State says how soon a transaction can be expected to let go of its locks. The owner judges that, for it has a clock
// and hears from the client.
type State uint8

// A wait is deep if the holder that it waits for is waiting too.
const (
	Running     State = iota
	Blocked           // it stands in a queue that is moving, in any shard
	BlockedDeep       // likewise, in a deep wait
	Yielding          // it is stuck behind something long, and will let go as soon as it hears that someone waits
	Stuck             // it is stuck, and may not yield
	StuckDeep         // likewise, in a deep wait
	Long              // it is idle, or at work on something large
)

func (st State) String() string {
	return [...]string{"running", "blocked", "blocked", "yielding", "stuck", "stuck", "long"}[st]
}

// Active reports whether the transaction is on its way to its end.
func (st State) Active() bool { return st < Yielding }

// Slow reports whether a wait for the transaction is a long one.
func (st State) Slow() bool { return st > Yielding }

func (st State) waits() bool { return st != Running && st != Long }

// A TxnID is the owner's name for a transaction. It is only passed on.
type TxnID struct{ Client, Seq uint64 }

// State returns the state of t.
func (t *Txn) State() State { return t.state }

// SetState changes the state of t, unless t has coarsened: a settlement is Long for good. Work must follow.
// It returns how many waiting calls it has had to search.
func (s *Shard) SetState(t *Txn, st State) (searched int) {
	was := t.state
	if t.coarsened || st == was {
		return 0
	}
	t.state = st
	for _, h := range t.holdings {
		s.reclassify(h)
		if !(was.Active() && st.Active()) {
			h.emptyLines(s.wakeAll)
		}
	}
	if st.Slow() && !was.Slow() && t.entries <= fewClaims {
		return s.wakeParkedElsewhere(t)
	}
	return 0
}

// NewRoot says that the chain in which t is stuck now ends elsewhere. Config.Queuing is told of each call that is stuck behind t. Work must follow.
func (s *Shard) NewRoot(t *Txn) {
	t.roots++
	for _, h := range t.holdings {
		h.emptyLines(s.wakeAll)
	}
}

// wakeParkedElsewhere wakes calls that want a lock of t, which has turned slow, and are parked elsewhere.
// Whom they are parked on may be queueing behind them, and then none of them would ever learn that it is stuck. The search is bounded.
func (s *Shard) wakeParkedElsewhere(t *Txn) (searched int) {
	t.meetWaiters(true, (*table).meetWanted, func(w *claim, _ keyspace.Range) step {
		if c := w.call; !c.stuck() && (c.behind == nil || c.holding.txn.holder) && !c.accompanies && !c.passive {
			s.wake(c)
		}
		searched++
		if searched == fewClaims {
			return stop
		}
		return next
	})
	return searched
}

// A cause is the slow holder that a call waits for, directly or through the calls that it is parked behind.
// The zero cause is none. It has no pointers, since it can outlive the holder until the call's next look.
type cause struct {
	holder TxnID
	age    uint64 // of the holder's claim
	roots  uint16 // the holder's
}

func (c *call) stuck() bool { return c.cause.age != 0 }

func (o *obstacle) cause() cause {
	switch {
	case o.claim == nil:
	case o.claim.call != nil:
		return o.claim.call.cause
	case o.claim.holding.txn.state.Slow():
		return cause{o.claim.holding.txn.ID, o.claim.age, o.claim.holding.txn.roots}
	}
	return cause{}
}

// deep reports whether the holder in the way is waiting too, and will keep that lock meanwhile.
func (o *obstacle) deep() bool {
	switch {
	case o.claim == nil:
		return false
	case o.claim.call != nil:
		return o.claim.call.deep
	}
	return o.claim.holding.txn.state.waits() && !o.claim.givesWay()
}

// maxLongHolders is how many slow holders may follow one another, each having taken a key that a call
// had left unreserved, before that call reserves all that it needs.
const maxLongHolders = 3

func (c *call) outOfPatience() bool { return c.longHolders >= maxLongHolders }

// noteCause reports whether c has become stuck, has ceased to be, or is stuck behind another holder or root.
// A slow holder does not count against the patience of c while an earlier call is in its way too, for then c has lost nothing to it.
// If all of a queue reserved their other keys, a stall of many holders would chain the table's queues into one convoy.
func (c *call) noteCause(o obstacle) (changed bool) {
	was, why := c.cause, o.cause()
	c.cause.age = why.age
	if why.age == 0 {
		return was.age != 0 // it remembers the holder, which may turn slow again
	}
	c.wasStuck, c.cause.roots = true, why.roots
	c.cause.holder = why.holder
	c.causeCounted = c.causeCounted && why.holder == was.holder
	behindEarlier := o.claim.call != nil && o.claim.call.age < c.age
	if !c.causeCounted && !behindEarlier && why.age > c.age && !c.outOfPatience() {
		c.longHolders, c.causeCounted = c.longHolders+1, true
	}
	return was.age == 0 || why.holder != was.holder || why.roots != was.roots
}

// dueScope returns where c, which has just been parked on o, may reserve.
func (c *call) dueScope(o obstacle) scope {
	if c.question == late {
		return nowhere
	}
	rangeDecides := o.scope.confined && !o.instead     // rule 6 comes first
	reservesAll := c.outOfPatience() && !o.scope.empty // rule 7 has ended
	if c.stuck() && !rangeDecides && !reservesAll {
		return scope{span: only(o.key), confined: true, stuck: true, coarse: o.scope.coarse, empty: o.scope.empty}
	}
	return o.scope
}

// A Stop says where a waiting call is held up.
type Stop struct {
	Table keyspace.Table
	Mode  keyspace.Mode  // the call's
	Keys  keyspace.Range // the key that stops it or, unless it asks for keys there, its scope in a range
}

func (c *call) stop() Stop {
	keys := only(c.key)
	if c.scope.confined && c.scope.span.Contains(c.key) { // ranges that have nothing in common leave no scope
		keys = c.scope.span
		if from, to := within(c.keys, keys); from < to {
			keys = only(c.keys[from])
		}
	}
	return Stop{c.holding.table.id, c.mode, keys}
}

// A Queuing is what a waiting call's client needs to know of it.
type Queuing struct {
	Deep     bool // as of its last look: a call is not woken when a holder begins or ends a short wait
	Stuck    bool // it waits for something long, which is Holder
	Holder   TxnID
	At       Stop
	Confined bool // by a range
	Coarse   bool // and one of those is coarsened
	Replaces bool // it needs a replacement
	Next     bool // see isNext
	Outside  bool
}

// Queuing describes a waiting call.
func (t *Txn) Queuing(call uint64) Queuing {
	c := t.call(call)
	return Queuing{c.deep, c.stuck(), c.cause.holder, c.stop(), c.scope.inRange(), c.scope.coarse, len(c.cover) > 0, c.isNext(), c.side == outside}
}

// A Waiter is a call that waits for a lock of some holder.
type Waiter struct {
	Txn  *Txn
	Call uint64
	At   Stop
}

// Waiters yields calls that wait for a lock of t, some of them more than once. It begins with the two ends of each key's queue,
// so that a long queue hides neither another key's nor its own front. It looks up all that t holds, so it yields none for a large one.
func (t *Txn) Waiters(yield func(Waiter) bool) {
	if t.entries > maxClaim {
		return
	}
	more := true
	show := func(w *claim, keys keyspace.Range) step {
		if more && w != nil && !w.call.passive {
			more = yield(Waiter{w.holding.txn, w.call.id, Stop{w.holding.table.id, w.mode, keys}})
		}
		if !more {
			return stop
		}
		return next
	}
	t.meetWaiters(false, func(tb *table, p *piece, f filter, _ visitor) bool {
		return tb.meetAllWaiters(p, f, func(w *claim, keys keyspace.Range) step {
			if w.call.passive {
				return next
			}
			if show(w, keys) == stop || w.kind == exactKeys && show(w.index.oldest(keys.Lo, f), only(keys.Lo)) == stop {
				return stop
			}
			return nextKey
		})
	}, nil)
	if more {
		t.meetWaiters(false, (*table).meetAllWaiters, show)
	}
}

func (tb *table) meetWanted(p *piece, f filter, visit visitor) bool {
	return tb.wanted.conflicts(p, f, visit)
}

// meetWaiters visits what others want of the locks of t, as meet finds it.
func (t *Txn) meetWaiters(softToo bool, meet func(*table, *piece, filter, visitor) bool, visit visitor) {
	for _, h := range t.holdings {
		for i := 0; i < len(h.claims) && h.table.waiters > 0; i++ {
			c := h.claims[i].value
			if !softToo && c.soft() {
				continue
			}
			p := piece{keys: sorted(c.appendKeys(nil)), span: c.span, mode: c.mode, kind: c.kind}
			if !meet(h.table, &p, others(h), visit) {
				return
			}
		}
	}
}
