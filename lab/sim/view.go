package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

// A view is the state of a shard at the node that last opened it. When that node freezes the shard or dies,
// its locks stay as they were until another opens it, since nobody can be granted anything meanwhile.
type view struct {
	node     *world.Node
	owners   world.Hosts // all that the shard has had
	open     bool
	openedAt time.Duration
	sight
	holds    []hold
	edges    []*edge
	stream   uint64 // the one that was named when it was last seen open
	mirrored []*txn // and those that the standby had then
}

func (v *view) served() bool { return v.open && v.node.Leased() }

// stale reports whether the shard is between two owners, so that the view shows a lock table that may be gone.
func (v *view) stale() bool { return v.node == nil || v.node.Dead || !v.open }

// A sight is what has been read off a lock table.
type sight struct {
	branches []branch
	records  []record
	waits    []wait
	doomed   []*txn
	digest   uint64 // of its branches and their records, in any order
}

// A record is a range, or some keys, that one call has added in one table.
type record struct {
	claim
	txn    *txn
	table  int
	number uint64 // its call's, or 0 for a coarsened range
	form   held.Form
}

type wait struct {
	*ask
	need     claim
	retreats int
	outside  bool
	exits    uint8 // so that a wait which has been outside in the middle of a step is not the same afterwards
	lagging  bool  // the range that sealed it has gone, and its owner has yet to look at it again
	inTail   bool
	dated    clock.Time // when its owner takes it to have begun, whatever phase it is in
	ahead    *ask       // only to time the cycles that a queue's order makes
}

// An ask is a LOCK: one part of a call, as one owner gets it.
type ask struct {
	*call
	table, shard int
	manner       wire.Manner
	weight       int64
	firm         bool // the call has stepped aside so often that its own parts count as held
}

type lockID struct {
	client *world.Client
	id     uint64
}

// A hold is the sum of one transaction's records in one table of a shard.
type hold struct {
	claim
	txn     *txn
	table   int
	records []record
}

// A standing is what the views say of one transaction.
type standing struct {
	asks                map[uint64]*ask // by id
	has, coarse         [maxTables]claim
	exact               [maxTables]keySet
	present             bool // it holds or awaits something
	hadRange, coarsened bool
	waited              []*edge // all that have ever led from it
	blocked             []*edge // and to it
	hasWaited           bool
	condemned           bool          // an owner has made it a victim
	hurried             bool          // for a cycle through a shard that had just failed over
	refusalHeld         time.Duration // see noteHeldRefusals
	silencing
}

// Requested is for world.Observer.
func (r *run) Requested(c *world.Client, m *wire.Request) {
	r.requests++
	r.ambush(c, m)
	r.ambushAnswer(c, m)
	if m.Op == wire.Op_HELLO {
		r.greeted[c] = r.Now
	} else if m.Progress == wire.Progress_UNREACHED {
		r.txn(m.Txn).noteUnreached(int(m.Shards[0]), r.Now)
	}
	if t := r.txn(m.Txn); m.Op == wire.Op_UNDO {
		r.checkUndoneKeys(t, m)
		t.noteGivenBack(m)
		r.noteWithdrawn(t, int(m.Shard), m.Call, m.LastCall)
	} else if m.Op == wire.Op_PREPARE && m.Txn != t.Seq && m.Prepared.Step != wire.Prepared_FIND {
		r.noteWithdrawn(t, int(m.Shard), 0, math.MaxUint64)
		if m.Txn == t.handle {
			t.attachedIn |= 1 << m.Shard
		}
	}
	if m.Op != wire.Op_LOCK || m.Frame > 0 || m.Call == math.MaxUint64 || len(m.Keys) == 0 { // those only ask what is held
		return
	}
	if v := &r.views[m.Shard]; v.open && m.Epoch == v.node.OpenedUnder(int(m.Shard)).Epoch && !r.disturbed(r.Now-time.Second, c.Host|r.nodeHosts()) { // so no LEFT is under way
		r.toldLeft[c] &^= 1 << m.Shard
	}
	t := r.txn(m.Txn)
	a := &ask{t.callOf(m.Call), placeOf(keyspace.Table(m.Table)), int(m.Shard), m.Manner, m.Weight, m.Retreats > wire.RetreatsForRanges}
	if t.asks == nil {
		t.asks = map[uint64]*ask{}
	}
	t.asks[m.Id], a.withdrawn = a, a.withdrawn&^(1<<m.Shard)
	if a.spans && !m.ExactOnly && m.Manner <= wire.Manner_TRY {
		r.mayCoarsen[lockID{c, m.Id}] = a.call
	}
	if a.gaveBack && m.Manner <= wire.Manner_TRY {
		a.gaveBack, a.wasGranted = false, false
	}
	a.reordered = a.reordered || m.Passes // no view shows a wait that is granted as it passes
	r.dependOn(t, a.shard)
	r.checkCallsWeight(a, int(m.Retreats))
	r.checkReturn(t, a)
	if m.More {
		r.counts.Framed++
	}
	if m.Manner == wire.Manner_SHADOW {
		r.counts.Shadows++
	}
}

// Replied is for world.Observer. It comes in the middle of a step, so the views are as they were before that.
func (r *run) Replied(n *world.Node, c *world.Client, m *wire.Reply) {
	switch t := r.txn(m.Txn); m.Kind {
	case wire.Kind_ANSWER:
		if call := r.mayCoarsen[lockID{c, m.Id}]; call != nil && m.Coarsened {
			call.coarsened = true
		}
		r.checkBlocker(m.Blocker)
	case wire.Kind_BLOCKER:
		r.checkBlocker(m.Blocker)
	case wire.Kind_RECALL:
		r.counts.Recalls++
	case wire.Kind_WELCOME:
		r.greeted[c] = r.Now + r.Latency + r.Jitter
	case wire.Kind_MIRRORED:
		t.noteCopied(int(m.Shard), r.Now)
	case wire.Kind_CUT_OFF:
		r.noteCutOff(t, n, int(m.Shard))
	case wire.Kind_LEFT:
		r.toldLeft[c] |= 1 << m.Shard
	case wire.Kind_QUEUED:
		t.wasStuck = t.wasStuck || m.Long
	}
}

// Opened is for world.Observer.
func (r *run) Opened(n *world.Node, shard int) {
	v := &r.views[shard]
	v.node, v.openedAt, v.owners = n, r.Now, v.owners|n.Host
	for _, t := range r.open {
		if t.shards&(1<<shard) != 0 {
			t.hosts |= n.Host
		}
	}
	was := *v
	was.branches = slices.Clone(v.branches)
	r.look(shard)
	r.checkOpening(shard, &was)
}

// NodeStepped is for world.Observer.
func (r *run) NodeStepped(n *world.Node) {
	for shard := range r.views {
		if r.views[shard].node == n && n.Touched(shard) {
			r.look(shard)
			r.checkCopy(shard)
			r.ambushStandby(shard)
			r.ambushWait(shard)
			r.ambushHolders(shard)
		}
	}
	r.killing = nil
	r.surveySometimes(n)
	r.moveSuddenly(n)
}

// look brings the view of a shard up to date, and checks it if it has changed.
func (r *run) look(shard int) {
	v, s := &r.views[shard], &r.scratch
	*s = sight{branches: s.branches[:0], records: s.records[:0], waits: s.waits[:0], doomed: s.doomed[:0]}
	if _, v.open = v.node.Owner.Txns(shard, r.read); !v.open && !v.node.Keeps(shard) { // a lease can end during a freeze
		*s = sight{append(s.branches[:0], v.branches...), append(s.records[:0], v.records...), s.waits[:0], append(s.doomed[:0], v.doomed...), v.digest}
	}
	if v.digest == s.digest && slices.Equal(v.waits, s.waits) && len(v.doomed) == len(s.doomed) {
		return
	}
	v.sight, *s = *s, v.sight
	r.version++
	r.sumHolds(v)
	r.findEdges(v)
	r.checkView(v)
	r.noteSilenced(shard, s.branches)
	r.checkGrowth(v, s.records)
	r.countPasses(v, s)
	// A verdict ends with its branch. A client that has not heard of it may begin another.
	r.verdicts = slices.DeleteFunc(r.verdicts, func(given verdict) bool { return given.shard == shard && !v.has(given.txn) })
	for _, t := range v.doomed {
		if !slices.Contains(s.doomed, t) {
			r.judgeVerdict(t, shard)
		}
	}
	r.sumUp()
	r.checkBeliefs()
}

// read adds one branch to r.scratch.
func (r *run) read(b *locktable.Branch) {
	t, s := r.txn(b.ID.Seq), &r.scratch
	for _, h := range b.Held.Holdings() {
		r.locks = slices.AppendSeq(r.locks[:0], h.Locks)
		if h.Packed() { // those come by key, and the checks go by call
			r.counts.Packed++
			slices.SortStableFunc(r.locks, func(a, b held.Lock) int { return cmp.Compare(a.Call, b.Call) })
		}
		for _, l := range r.locks {
			t.hadRange, t.coarsened = t.hadRange || l.Form != held.Keys, t.coarsened || l.Form == held.Coarsened
			s.add(record{claimOf(spanOf(l.Keys), l.Mode), t, placeOf(h.Table.ID), l.Call, l.Form})
		}
	}
	digest := digestOf(b)
	s.branches = append(s.branches, branch{t, b.ID, digest})
	if s.digest += digest; b.Doomed() {
		s.doomed = append(s.doomed, t)
	}
	for w := range b.Waits {
		s.waits = append(s.waits, r.readWait(t, w))
	}
}

func (s *sight) add(l record) {
	if n := len(s.records) - 1; n >= 0 && l.form == held.Keys {
		if last := &s.records[n]; last.txn == l.txn && last.table == l.table && last.number == l.number && last.form == held.Keys {
			last.add(l.claim)
			return
		}
	}
	s.records = append(s.records, l)
}

func (r *run) readWait(t *txn, w *locktable.Wait) wait {
	a := t.asks[w.ID]
	a.reordered = a.reordered || w.Passes()
	found, tb := wait{ask: a, retreats: w.Retreats(), outside: w.Queuing().Outside, exits: w.Exits, lagging: w.HasStaleSeal(), inTail: w.InTail(), dated: w.Began}, &r.tables[a.table]
	if ahead := w.Ahead(); ahead != nil {
		found.ahead = r.txn(ahead.Branch.ID.Seq).asks[ahead.ID]
	}
	if a.manner == wire.Manner_AWAIT {
		return found
	}
	if found.need = a.claimIn(a.table); !a.isRange() {
		found.need = found.need.without(^tb.in[a.shard])
	}
	if !tb.id.IsSharded() && r.mayPassBudget(t, a.table) {
		for _, c := range w.Need() {
			if c.Form == held.Coarsened {
				found.need.add(claimOf(spanOf(c.Range), c.Mode))
			}
		}
	}
	return found
}

func (r *run) sumHolds(v *view) {
	v.holds = v.holds[:0]
	for records := v.records; len(records) > 0; {
		h, n := hold{txn: records[0].txn, table: records[0].table}, 0
		for ; n < len(records) && records[n].txn == h.txn && records[n].table == h.table; n++ {
			h.add(records[n].claim)
		}
		h.records, records = records[:n], records[n:]
		v.holds = append(v.holds, h)
	}
}

// checkView checks what one shard has, by itself.
func (r *run) checkView(v *view) {
	var all [maxTables]claim
	for i := range v.holds {
		h := &v.holds[i]
		if all[h.table].conflicts(h.claim) {
			r.fail(Exclusion, "in table %d, %s is granted %v, and others %v", h.table, h.txn, h.claim, all[h.table])
		}
		all[h.table].add(h.claim)
		r.checkBound(h, r.tables[h.table].highestFrom(h.txn.settings))
	}
	r.checkRights(v)
}

// checkRights requires that each record and each wait is what some call has asked for, and still has a right to.
func (r *run) checkRights(v *view) {
	for i := range v.records {
		l := &v.records[i]
		t, tb, allowed := l.txn, &r.tables[l.table], claim{}
		switch c := t.callOf(l.number); {
		case l.form == held.Coarsened && !tb.id.IsSharded() && r.mayPassBudget(t, l.table):
			allowed = r.mayCover(t, l.table)
		case c == nil:
		case c.void != "":
			r.fail(c.void, "%s has left %v", c, l.claim)
		default:
			allowed, c.wasGranted = c.claimIn(l.table), true
		}
		if extra := l.beyond(allowed); extra != 0 {
			r.fail(OnlyAsked, "%s holds %v in table %d by call %d", t, extra, l.table, l.number)
		}
	}
	for _, w := range v.waits {
		allowed := r.mayCover(w.txn, w.table)
		if allowed.add(w.claimIn(w.table)); w.need.beyond(allowed) != 0 {
			r.fail(OnlyAsked, "%s awaits %v", w.call, w.need)
		}
		if w.void != "" && w.manner != wire.Manner_AWAIT { // which holds up nobody
			r.fail(w.void, "%s still waits", w.call)
		}
	}
}

// checkRightsOf follows when t has lost a right. A shard that is between two owners is judged once it is open again.
func (r *run) checkRightsOf(t *txn) {
	for shard := range r.views {
		if v := &r.views[shard]; t.shards&(1<<shard) != 0 && !v.stale() {
			r.checkRights(v)
		}
	}
}

// entriesOf counts by rules 6.1 and 6.3.
func entriesOf(records []record) (all, written int) {
	var exact claim
	var ranges, writingRanges int
	for i := range records {
		if l := &records[i]; l.form == held.Keys {
			exact.add(l.claim)
		} else if ranges++; l.written != 0 {
			writingRanges++
		}
	}
	return exact.all.len() + 2*ranges, exact.written.len() + 2*writingRanges
}

func (r *run) checkBound(h *hold, limits held.Limits) {
	if all, written := entriesOf(h.records); all > limits.ExactLimit+2 || !r.tables[h.table].id.IsSharded() && written > limits.Budget+2 {
		r.fail(Bound, "%s has %d entries in table %d, %d of them in the writing modes, under %+v", h.txn, all, h.table, written, limits)
	}
}

// sumUp brings each transaction's standing in line with the views, and checks it.
func (r *run) sumUp() {
	for _, t := range r.open {
		if t.present {
			t.heldUntil = r.Now
		}
		t.has, t.coarse, t.exact, t.present = [maxTables]claim{}, [maxTables]claim{}, [maxTables]keySet{}, false
	}
	for shard := range r.views {
		v := &r.views[shard]
		for i := range v.records {
			l := &v.records[i]
			r.appear(l.txn)
			l.txn.add(l, r.tables[l.table].in[shard])
			l.txn.heldFrom = cmp.Or(l.txn.heldFrom, r.Now)
		}
		for _, w := range v.waits {
			r.appear(w.txn)
			w.txn.hasWaited = true
		}
	}
	for _, t := range r.open {
		for _, c := range t.calls {
			r.noteContention(c)
		}
		r.checkStanding(t)
	}
	r.open = slices.DeleteFunc(r.open, func(t *txn) bool { return !t.present && (t.cause != nil || t.client.Dead) })
}

func (r *run) appear(t *txn) {
	if !t.present && (t.cause != nil || t.client.Dead) && !slices.Contains(r.open, t) {
		r.open = append(r.open, t)
	}
	t.present = true
}

// add counts a record for the keys that lie in its shard.
func (s *standing) add(l *record, there keySet) {
	s.has[l.table].add(l.without(^there))
	switch l.form {
	case held.Keys:
		s.exact[l.table] |= l.all
	case held.Coarsened:
		s.coarse[l.table].add(l.claim)
	}
}
