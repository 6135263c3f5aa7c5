package sim

import (
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

// A view is the state of a shard at the node that last opened it. When that node freezes the shard or dies,
// the view stays as it was until another opens it, since nobody can be granted anything meanwhile.
type view struct {
	node   *world.Node
	owners world.Hosts // all that the shard has had
	open   bool
	holds  []hold
	waits  []wait

	openedAt time.Duration
}

func (v *view) served() bool { return v.open && v.node.Leased() }

// A hold is what one transaction has in one table of a shard.
type hold struct {
	txn                   *txn
	table                 int
	claim                       // all of it
	exact, explicit       claim // its keys, and the ranges that it asked for
	coarse                claim
	ranges, writingRanges int

	// A key that a part holds is recorded again when another call is granted it. Nothing else shows that edges to it are now hard.
	records int
}

type wait struct {
	ask      *ask
	need     claim
	outside  bool
	replaces bool // which makes edges hard, even if it adds nothing to the need
	asks     bool // its client has yet to say which calls have returned
}

// An ask is a call as one owner gets it: of one that spans, a single part.
type ask struct {
	claim
	txn        *txn
	id         uint64
	table      int
	passive    bool // its call waits for another part
	outside    bool // it is kept outside a gate
	wasOutside bool
	waitedLong bool
	questions  int     // how often its client has been asked which calls have returned
	calls      []*call // it belongs to one of these
	cycles     []*knot // those that it has been in

	edges    []edge        // as they stood when an owner failed it
	earlier  []edge        // the same of the ask that it repeats, whose verdict was outgrown
	live     bool          // it has been on a cycle none of whose calls had returned
	failedAt time.Duration // when an owner failed it
	wrong    string        // why it should not have been failed
}

// wanted reports whether the application is surely still waiting for a.
func (a *ask) wanted() bool {
	return !slices.ContainsFunc(a.calls, func(c *call) bool { return c.done })
}

// returned reports whether the application is surely waiting for a no more.
func (a *ask) returned() bool {
	return !slices.ContainsFunc(a.calls, func(c *call) bool { return !c.done })
}

// A standing is what the views say of one transaction.
type standing struct {
	has          [maxTables]claim
	exact        [maxTables]keySet        // the keys of that which lie in no range
	present      bool                     // it holds or awaits something
	involved     int                      // the last version in which it waited or blocked someone, plus one
	lately       time.Duration            // when it was last seen to do so
	victim       *ask                     // the call that an owner has failed
	coarsens     [maxTables]bool          // it has held or awaited a replacement there
	outgrew      bool                     // it has refused a verdict
	spared       bool                     // it may have: it has outlived one, perhaps for a call that had ended
	refusedAt    time.Duration            // when it last has
	countedAt    [maxTables]time.Duration // when its client last asked an owner to count its keys there
	firstKey     time.Duration            // when its client first heard that it was granted one for good
	firstWait    time.Duration            // when a call of it first waited at an owner
	silentAt     time.Duration            // when an owner where it waited had last not heard its client for the default lease
	outOfReachAt map[int]time.Duration    // the same, for each shard where it held something
	searches     map[search]int64         // that have passed it, with its weight then
	place        int                      // in the graph being built
}

// Requested is for world.Observer.
func (r *run) Requested(c *world.Client, m *wire.Request) {
	t := r.txns[deadlock.TxnID{Client: c.Holder.ID(), Seq: m.Txn}]
	r.noteYieldRequest(t, m)
	r.noteKept(t, m.Kept)
	r.ambush(c, m)
	r.ambushAnswer(c, m)
	switch m.Op {
	case wire.Op_LOCK, wire.Op_LOCK_RANGE:
		keys, _ := keyspace.Unpack(nil, m.Keys)
		set, mode, table := setOf(keys), keyspace.Mode(m.Mode), placeOf(keyspace.Table(m.Table))
		if m.Op == wire.Op_LOCK_RANGE {
			set = set.hull()
		}
		if t.asks[m.Id] == nil {
			t.asks[m.Id] = &ask{txn: t, id: m.Id, table: table, passive: m.Passive, calls: slices.DeleteFunc(slices.Clone(t.calls), func(c *call) bool {
				if c.op == tryLock && !m.NoWait {
					return true
				}
				return !slices.ContainsFunc(c.requests, func(q *request) bool { return q.table == table && q.mode == mode && set&^q.keys == 0 })
			})}
			if c.Reply.Status == wire.Status_DEADLOCK && c.Reply.Txn == m.Txn {
				// A verdict that could not be told for so long had ended its cycle (rule 15).
				if c.Clock().Sub(clock.Time(c.Reply.Echo)) < holder.DefaultLease {
					t.asks[m.Id].earlier = t.asks[c.Reply.Id].edges
				}
				r.counts.Outgrown++
			}
		}
		t.asks[m.Id].add(claimOf(set, mode))
		if m.InPlaceOf != 0 {
			r.counts.SteppedAside++
		}
	case wire.Op_COUNT:
		t.countedAt[placeOf(keyspace.Table(m.Table))] = r.Now
	case wire.Op_PROBE, wire.Op_FORK:
		t.noteSearch(m.Probe)
		// A client cannot tell a call that waits from one that is held up on its way.
		stalled := func(f *world.Fault) bool { return f.Held > t.began && f.A == c.Host && f.Among(t.hosts) }
		if t.involved == 0 && 2*(r.Latency+r.Jitter) < 9*time.Millisecond && !r.disturbed(t.began, world.Everyone) && !slices.ContainsFunc(r.Faults, stalled) {
			r.fail(Quiet, "%s sends %s", t, m.Op)
		}
	}
}

// slicedRound is time for some tens of an owner's steps, which follow each other by a microsecond while it has work that is due.
const slicedRound = 50 * time.Microsecond

// Replied is for world.Observer.
func (r *run) Replied(n *world.Node, c *world.Client, m *wire.Reply) {
	t := r.txns[deadlock.TxnID{Client: c.Holder.ID(), Seq: m.Txn}]
	if m.Kind == wire.Kind_QUEUED && (m.Obstacle != nil || m.Confined) {
		t.asks[m.Id].noteLongWait()
	}
	if m.Kind == wire.Kind_WHICH_KEPT {
		t.asks[m.Id].questions++
	}
	switch {
	case m.Kind == wire.Kind_BLOCKING || m.Kind == wire.Kind_PROBED:
		// A confirmation that ends is answered, to a client that was waiting when it sent that.
		// So is the word that a grant on a cycle is kept.
		asked := n.Handling()
		answers := m.Kind == wire.Kind_BLOCKING && asked.Txn == m.Txn && (asked.Probe.GetConfirmation() != nil || asked.Op == wire.Op_KEEP)
		// A round lists the blockers and then notifies them. In tiny slices that takes several steps, and a wait may end in between.
		listed := m.Kind == wire.Kind_BLOCKING && !m.Fresh && r.Slice != 0 && r.Now-t.lately <= slicedRound
		if !answers && !listed && t.involved != r.version+1 {
			r.probed = append(r.probed, t)
		}
	case m.Status == wire.Status_DEADLOCK:
		r.look(n) // the cycle may have closed in this very step
		t.victim = t.asks[m.Id]
		t.victim.failedAt = r.Now
		t.victim.edges = where(r.graph.edges, func(e edge) bool { return e.ask == t.victim })
		r.checkSingleCall(t)
		r.checkChoice(t.victim, m.Probe)
		if t.victim.passive {
			r.counts.Passive++
		}
		if n.Sweeping {
			r.counts.Swept++
		}
	case m.Kind == wire.Kind_QUEUED && m.Obstacle != nil:
		r.look(n) // the holder may have coarsened in this very step
		r.checkObstacle(t, m.Obstacle)
	case m.Kind == wire.Kind_WANTED || m.Kind == wire.Kind_DOES_IT_WAIT || len(m.Ranges) > 0:
		r.look(n) // that wait, or that coarsened range, may be gone by the end of this step
	case m.Insists:
		r.counts.Insisted++
	case m.Status == wire.Status_STAGED:
		r.counts.Staged++
	}
}

// Opened is for world.Observer.
func (r *run) Opened(n *world.Node, shard int) {
	r.views[shard].node, r.views[shard].openedAt = n, r.Now
	r.views[shard].owners |= n.Host
	for _, t := range r.open {
		if t.shards&(1<<shard) != 0 {
			t.hosts |= n.Host
		}
	}
}

// NodeStepped is for world.Observer.
func (r *run) NodeStepped(n *world.Node) {
	r.look(n)
	r.noteSilent(n)
	r.checkProbed(n)
	r.upheave(n)
}

// look brings the views of a node's shards up to date, and checks them if they have changed.
func (r *run) look(n *world.Node) {
	changed := false
	for shard := range r.views {
		v, s := &r.views[shard], &r.scratch
		if v.node != n {
			continue
		}
		s.holds, s.waits = s.holds[:0], s.waits[:0]
		v.open = n.Owner.Of(shard).Txns(shard, r.read)
		if v.open && !(slices.Equal(v.holds, s.holds) && slices.Equal(v.waits, s.waits)) {
			v.holds, v.waits, s.holds, s.waits, changed = s.holds, s.waits, v.holds, v.waits, true
		}
	}
	if changed {
		for _, t := range r.open {
			if t.involved == r.version+1 {
				t.lately = r.Now
			}
		}
		r.version++
		r.noteReplacing()
		r.sumUp()
		r.findEdges()
		r.checkBeliefs()
	}
}

func (r *run) checkProbed(n *world.Node) {
	for _, t := range r.probed {
		if t.involved != r.version+1 {
			r.fail(Quiet, "%s sends %s a probe", n.Name, t)
		}
	}
	r.probed = r.probed[:0]
}

// read adds one transaction's state in a shard to r.scratch.
func (r *run) read(id deadlock.TxnID, locks *locktable.Txn) {
	t, s := r.txns[id], &r.scratch
	locks.Locks(func(l locktable.Lock) {
		if n := len(s.holds); n == 0 || s.holds[n-1].txn != t || s.holds[n-1].table != placeOf(l.Table) {
			s.holds = append(s.holds, hold{txn: t, table: placeOf(l.Table)})
		}
		h, c := &s.holds[len(s.holds)-1], claimOf(spanOf(l.Keys), l.Mode)
		h.records++
		h.add(c)
		switch {
		case !l.IsRange:
			h.exact.add(c)
			return
		case l.Coarsened:
			h.coarse.add(c)
			t.wasLong, t.coarsens[h.table] = true, true
		default:
			h.explicit.add(c)
		}
		h.ranges++
		if c.written != 0 {
			h.writingRanges++
		}
	})
	locks.Waits(func(w locktable.Wait) {
		a := t.asks[w.Call]
		need, replaces := a.claim, false
		locks.Replacement(w.Call, func(mode keyspace.Mode, cover keyspace.Range) {
			need.add(claimOf(spanOf(cover), mode))
			replaces = true
			t.coarsens[a.table] = t.coarsens[a.table] || !a.passive
		})
		a.outside = w.Outside
		if a.outside && !a.wasOutside {
			a.wasOutside = true
			r.counts.KeptOut++
		}
		s.waits = append(s.waits, wait{a, need, w.Outside, replaces, locks.AwaitsAnswer(w.Call)})
	})
}

// sumUp brings each transaction's standing in line with the views, and checks it.
func (r *run) sumUp() {
	for _, t := range r.open {
		t.has, t.exact, t.present = [maxTables]claim{}, [maxTables]keySet{}, false
	}
	appears := func(t *txn) {
		t.present = true
		if !slices.Contains(r.open, t) {
			r.open = append(r.open, t)
		}
	}
	for shard, v := range r.views {
		for i := range v.holds {
			h := &v.holds[i]
			h.txn.noteHolds(shard, r.Now)
			h.txn.has[h.table].add(h.claim)
			h.txn.exact[h.table] |= h.exact.all
			h.txn.ranged[h.table] |= h.explicit.all | h.coarse.all
			appears(h.txn)
			r.checkHold(h)
		}
		for _, w := range v.waits {
			appears(w.ask.txn)
			allowed := w.ask.txn.mayCover(w.ask.table)
			allowed.add(w.ask.claim)
			if extra := w.need.beyond(allowed); extra != 0 {
				r.fail(OnlyAsked, "%s awaits %v in table %d", w.ask.txn, extra, w.ask.table)
			}
		}
	}
	for _, t := range r.open {
		for _, c := range t.calls {
			r.noteContention(c)
		}
		t.noteLosses()
		r.forgetPaces(t)
		r.checkStanding(t)
	}
	r.open = slices.DeleteFunc(r.open, func(t *txn) bool { return !t.present && (t.cause != nil || t.client.Dead) })
}

func (r *run) checkHold(h *hold) {
	t, limits := h.txn, r.tables[h.table].limits
	all := h.exact.all.len() + 2*h.ranges
	written := h.exact.written.len() + 2*h.writingRanges
	sharded := r.tables[h.table].id.IsSharded()
	// The keys of a sharded table are summed over its shards in checkStanding. Beside them, LockTable leaves a range for each mode.
	if all > limits.ExactLimit+2 || sharded && h.ranges > keyspace.NumModes+t.overlappingTableLocks(h.table) || !sharded && written > limits.Budget+2 {
		r.fail(Bound, "%s has %d entries in table %d, %d of them in the writing modes, under %+v", t, all, h.table, written, limits)
	}
	extra := h.unexplained() | h.coarse.beyond(t.mayCover(h.table))
	if sharded || t.entries[h.table] <= limits.Budget {
		extra |= h.coarse.all
	}
	if extra != 0 {
		r.fail(OnlyAsked, "%s holds %v in table %d", t, extra, h.table)
	}
}

// overlappingTableLocks counts the calls of LockTable that began while another was out. Either may be given back, so each
// has a range of its own, which counts as two keys (rule 9).
func (t *txn) overlappingTableLocks(table int) (n int) {
	for i, q := range t.made {
		wasOut := func(o *request) bool { return o.op == lockTable && o.table == table && (!o.done || o.ended > q.began) }
		if q.op == lockTable && q.table == table && slices.ContainsFunc(t.made[:i], wasOut) {
			n++
		}
	}
	return n
}

// unexplained returns the keys of h, apart from coarsened ranges, that no call gives it a right to.
func (h *hold) unexplained() keySet {
	var allowed claim
	for _, q := range h.txn.allowed {
		if q.table == h.table {
			allowed.add(q.claim())
		}
	}
	return h.exact.beyond(allowed) | h.explicit.beyond(allowed)
}

// checkStanding compares what the owners have of t with what it has been told.
func (r *run) checkStanding(t *txn) {
	if t.released && t.present {
		r.fail(Released, "%s has %v, or waits", t, t.has[:len(r.tables)])
	}
	for i, tb := range r.tables {
		if missing := t.believed[i].beyond(t.has[i]); missing != 0 && t.lost == "" && !t.releasing {
			if t.undoing() && r.Now-t.endedAt < 800*time.Millisecond && !r.disturbed(t.began, t.hosts) && !r.closing[t.client] {
				r.fail(Undo, "%s has lost %v in table %d after %v", t, missing, i, r.Now-t.endedAt)
			}
			t.lost = fmt.Sprintf("at %.6f s its owner did not have %v in table %d", r.Now.Seconds(), missing, i)
		}
		if missing := t.certain[i].beyond(t.has[i]); missing != 0 && t.client.Clock() < t.certainUntil && !t.releasing && !r.closing[t.client] {
			r.fail(ToldFirst, "%s has lost %v in table %d sooner than HeldUntil said", t, missing, i)
		}
		if n := t.exact[i].len(); tb.id.IsSharded() && n > tb.limits.ExactLimit {
			r.fail(Bound, "%s has %d keys in table %s, under %+v", t, n, tb.id, tb.limits)
		}
	}
}
