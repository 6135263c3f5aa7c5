package holder

import (
	"cmp"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/fifo"
	"rowlock/internal/net/wire"
)

// A request is something that a branch's shard has yet to answer. It can outlive the call that made it.
type request struct {
	branch       *branch
	call         *Call // nil if nobody waits for the answer
	part         *part // of that call, if it asks for locks
	op           wire.Op
	id           uint64
	level        uint32
	since        clock.Time // when it last left, or else when it was made
	leftAlone    bool       // as its transaction's only request, so no QUEUED is owed for it
	sent         bool
	putOff       bool   // it waits for credit
	alone        bool   // it is the first that its transaction has asked, in its only call
	opensCall    bool   // it is the first that its call has out
	passive      bool   // see span.go
	granted      bool   // provisionally, on the present connection
	repeated     bool   // it has been sent again, and may have been granted the first time
	hurried      bool   // it has been sent again after a verdict, and all its chunks pass a burst: see waiting.go
	givenUp      bool   // it is being withdrawn, and its grant can no longer win the race
	locked       int64  // the weight that it showed
	tooSlow      uint8  // how many of its answers in a row have taken longer than their leases
	awaitsChunks bool   // its withdrawal is left to the request whose former it is
	former       uint64 // unless 0, the id of the grant that it is to replace, whose withdrawal has not left
	reserve      tally  // keys of a sharded table that it may yet be granted

	keys []byte // packed: those of a COUNT, or of an UNLOCK, whose table is that of reserve
}

// waits reports whether r may be standing in a queue, or passive.
func (r *request) waits() bool {
	return r.sent && !r.granted && (r.op == wire.Op_LOCK || r.op == wire.Op_LOCK_RANGE) && !r.call.noWait
}

// Start begins c for t. It ends with Env.Finished, perhaps before Start returns.
func (h *Holder) Start(t *Txn, c *Call, now clock.Time) {
	h.now, c.txn = now, t
	if c.op == wire.Op_RELEASE {
		h.startRelease(c)
		return
	}
	if err := cmp.Or(h.ended(t), c.checkSavepoint(), t.checkUnlock(c)); err != nil {
		h.finish(c, err)
		return
	}
	h.noLongerAlone(t)
	if c.op == wire.Op_ROLLBACK {
		h.forgetAbove(t, c.level)
	}
	h.addCall(t, c)
	h.reviewFirstCall(t)
	if c.locks() {
		h.startLock(c)
	} else {
		h.askBranches(c)
	}
}

// forgetAbove is the client's own part of a rollback.
func (h *Holder) forgetAbove(t *Txn, level uint32) {
	h.failCalls(t, errRolledBack, func(c *Call) bool { return c.locks() && c.level > level })
	t.tableLocks = slices.DeleteFunc(t.tableLocks, func(l tableLock) bool { return l.level > level })
	t.outdateAllRecounts()
}

// reviewFirstCall follows addCall, since some ways to wait are only for a transaction's one call.
// It cannot come before, or a holder that leaves its backlog would go straight back.
func (h *Holder) reviewFirstCall(t *Txn) {
	if t.heldBack != nil && len(t.branches) > 0 {
		t.leaveBacklog()
		h.progressChanged(t)
		h.proceed(t.calls[0])
	} else if first := t.calls[0]; len(t.calls) == 2 && first.spans && first.admitted {
		first.exposed = true
		h.arrange(first)
	}
}

// startLock sends a call for locks, unless it has to wait in the client first.
func (h *Holder) startLock(c *Call) {
	c.level, c.weight, c.txn.lockCalls = c.txn.level, c.txn.Locked(), min(c.txn.lockCalls+1, 2)
	c.addLooks(h.shards)
	h.completeUnlocks(c)
	h.tellKeptEarly(c.txn)
	if waits := h.awaitObstacle(c); waits {
		return
	}
	if waits := h.holdBack(c); !waits {
		h.proceed(c)
	}
}

// askBranches sends an unlock, a rollback or a check to the shards that it concerns.
func (h *Holder) askBranches(c *Call) {
	t := c.txn
	if c.op == wire.Op_UNLOCK {
		h.startUnlock(c)
	}
	h.together(t, wire.Op_CHECK, func() {
		for _, br := range t.branches {
			if c.op == wire.Op_ROLLBACK && br.mayHoldAbove(c.level) || c.op == wire.Op_CHECK && br.belief != none {
				h.ask(&request{branch: br, call: c, op: c.op, level: c.level})
			}
		}
	})
	h.finishIfAnswered(c)
}

func (h *Holder) addCall(t *Txn, c *Call) {
	if t.calls == nil {
		t.calls, t.began = t.callList[:0], cmp.Or(t.began, h.now)
	}
	h.lastCall++
	c.serial, c.began, t.calls = h.lastCall, h.now, append(t.calls, c)
	if len(t.calls) > 1 {
		t.calls[0].besideOthers, c.besideOthers = true, true // any in between have it already
	}
	if len(t.calls) > len(t.callList) {
		clear(t.callList[:]) // the list has moved, and its old room would keep a Call that others go on to use
	}
	for i := range c.asks {
		t.sharded = t.sharded || c.asks[i].table.IsSharded()
	}
}

func (t *Txn) removeCall(c *Call) {
	if c.op == wire.Op_UNLOCK {
		t.largeUnlocks = slices.DeleteFunc(t.largeUnlocks, func(u *Call) bool { return u == c })
	}
	if i, found := slices.BinarySearchFunc(t.calls, c.serial, func(c *Call, serial uint64) int { return cmp.Compare(c.serial, serial) }); found {
		t.calls = fifo.Delete(t.calls, i)
	}
}

// proceed asks for the parts of c, or finishes it if there are none left.
func (h *Holder) proceed(c *Call) {
	switch t := c.txn; {
	case c.isFailing(), c.failure != nil:
	case c.pending == 0:
		h.finishIfAnswered(c)
	case c.spans:
		c.admit()
		c.exposed = len(t.branches) > 0 || len(t.calls) > 1
		h.arrange(c)
	default:
		c.admit()
		h.askPart(c, &c.parts[0], false)
	}
}

// askPart reports false if c has been refused, or put in a backlog, instead.
func (h *Holder) askPart(c *Call, p *part, passive bool) bool {
	op := c.op
	if p.looks {
		op = wire.Op_LOCK_AVAILABLE
	}
	r := h.newRequestOf(c, p.shard, op)
	if r == nil {
		return false
	}
	r.part, r.passive, p.request, p.next = p, passive, r, p.from
	if p.ask.table.IsSharded() {
		r.reserve = tally{p.ask.table, p.keys}
	}
	h.askFor(r)
	return true
}

// newRequestOf returns nil if the shard is in no state to be asked, and has then dealt with c.
func (h *Holder) newRequestOf(c *Call, shard int, op wire.Op) *request {
	t, s := c.txn, &h.shards[shard]
	if c.waitsInBacklog(s, h.now) {
		h.joinBacklog(t, s)
		h.progressChanged(t)
		return nil
	}
	if s.downTooLong(h.now) && t.cannotWaitFor(s) {
		h.want(s)
		h.refuse(c, s, s.unavailable())
		return nil
	}
	br := h.branch(t, s)
	br.level = max(br.level, c.level)
	r := &br.firstRequest
	if r.branch != nil {
		r = new(request)
	}
	first, onlyCall := !br.asked && len(t.branches) == 1 && len(c.requests) == 0, len(t.calls) == 1
	*r = request{branch: br, call: c, op: op, level: c.level, since: h.now, alone: first && onlyCall, opensCall: len(c.requests) == 0}
	return r
}

// askFor is ask for a request of a call for locks.
func (h *Holder) askFor(r *request) {
	t := r.branch.txn
	h.ask(r)
	if r.branch.shard.away {
		h.giveBackPicks(r.call)
		h.progressChanged(t)
	}
	if len(t.calls) > 1 {
		t.changed = true
		h.watch(t)
	}
}

func (h *Holder) ask(r *request) {
	h.lastID++
	r.id = h.lastID
	r.branch.requests = append(r.branch.requests, r)
	r.branch.txn.index.add(r)
	if r.call != nil {
		r.call.requests = append(r.call.requests, r)
	}
	h.transmit(r)
}

// resend starts a big part over, since its chunks were only staged.
func (h *Holder) resend(r *request) {
	if r.op == wire.Op_LOCK {
		r.part.next = r.part.from
	}
	r.repeated = r.repeated || r.sent
	h.sendRequest(r)
	if !r.waits() {
		return
	}
	t := r.branch.txn
	r.branch.forkedUpTo = 0
	if len(t.calls) > 1 {
		t.changed = true
		h.watch(t)
	}
}

func (h *Holder) transmit(r *request) {
	br := r.branch
	if !br.shard.bound {
		return
	}
	if line := h.lineFor(r); line != nil {
		line.join(r)
		return
	}
	r.putOff = false
	h.letInUpTo(br, r.id) // a branch's requests leave in order
	h.sendRequest(r)
}

func (h *Holder) sendRequest(r *request) {
	h.tellKeptAhead(r)
	out := h.newRequest(r.op)
	out.Id, out.Level = r.id, r.level
	switch {
	case r.op == wire.Op_WITHDRAW:
		out.Table, out.Revocable = uint64(r.reserve.table), r.revokes()
		out.Lead = r.leadBeside()
	case r.op == wire.Op_UNLOCK:
		out.Table, out.Keys = uint64(r.reserve.table), r.keys
	case r.call != nil && r.call.locks():
		r.describeKeys(out)
		h.describeTxn(r, out)
	}
	r.sent, r.putOff, r.since, r.branch.asked = true, false, h.now, true
	if r.hurried && r.op != wire.Op_WITHDRAW {
		h.sendHurried(r.branch, out)
	} else {
		h.sendFor(r.branch, out)
	}
}

// describeKeys puts in out the next chunk of a part, or the question of a recount.
func (r *request) describeKeys(out *wire.Request) {
	c, p := r.call, r.part
	out.NoWait, out.Traced = c.noWait, c.Traced
	if p == nil {
		n := c.recount
		out.Table, out.Mode, out.Level, out.Keys = uint64(n.table), uint32(n.mode), n.level, r.keys
		return
	}
	out.Table, out.Mode, out.Keys = uint64(p.ask.table), uint32(p.ask.mode), c.packedKeys(p.next)
	out.Part, out.More = uint32(p.next-p.from), p.next+1 < p.to
	out.Provisional, out.Passive, out.Limit = c.spans, r.passive || c.peeking || p.looks, c.mostToTake(p)
	if !out.More {
		out.InPlaceOf = p.inPlaceOf
	}
	out.Revocable = !c.spans || c.op == wire.Op_LOCK_AVAILABLE
	if c.spans || c.op == wire.Op_LOCK_AVAILABLE {
		out.Call = c.serial
	}
	out.Total, p.ask.sum.sent = uint32(p.ask.sum.total), true
}

// describeTxn puts in out what an owner must know of a transaction in order to queue it, and to choose it as a victim.
func (h *Holder) describeTxn(r *request, out *wire.Request) {
	t := r.branch.txn
	out.Label, out.MayYield = t.Label, t.mayYield()
	out.Alone, r.leftAlone = r.alone, r.alone
	if !r.alone {
		h.weigh(t, out)
		r.locked, out.Holds = out.Locked, r.branch.hasLocks()
		out.EmptyHanded = r.opensCall && len(t.calls) == 1 && !t.failedBeside && !slices.ContainsFunc(t.branches, (*branch).hasLocks)
	}
}

// sendFor addresses out to the shard of br, and drops it if that is not bound.
func (h *Holder) sendFor(br *branch, out *wire.Request) {
	if s := br.shard; s.bound {
		out.Txn, out.Shard, out.Epoch = br.txn.Seq, s.number, s.epoch
		out.KeptBack = br.txn.RelayedQuestion != nil // for its caller, the call may have returned before it got here
		if out.Op == h.gathering {
			h.gather(s.link, br.txn, out)
		} else {
			n := max(len(br.kept)-wire.MaxKept, 0)
			out.Kept, br.kept = br.kept[n:], br.kept[:n]
			out.KeptBelow = min(br.oldestUnsettled(), h.lastID+1)
			br.noteTold(out, h.lastID)
			h.send(s.link, out)
		}
	}
}

// findRequest returns where the request with that id is among those of br, if it is.
func (br *branch) findRequest(id uint64) (at int, found bool) {
	return slices.BinarySearchFunc(br.requests, id, func(r *request, id uint64) int { return cmp.Compare(r.id, id) })
}

// isOut reports whether r, which c made, is still unanswered. Once its branch is released it is not, and its memory may be in other use.
func (r *request) isOut(c *Call) bool {
	if r.call != c {
		return false
	}
	_, found := r.branch.findRequest(r.id)
	return found
}

func (r *request) remove() {
	r.setGranted(false)
	if i, found := r.branch.findRequest(r.id); found {
		r.branch.requests = fifo.Delete(r.branch.requests, i)
		r.branch.txn.index.remove(r)
		r.countWithdrawal(-1)
	}
	if c := r.call; c != nil {
		if i := slices.Index(c.requests, r); i >= 0 {
			c.requests = slices.Delete(c.requests, i, i+1)
		}
	}
}

// Withdraw takes back a call whose caller is tired of waiting. If an owner can say who won the race, the call
// finishes when it has; until then the caller may still Abandon it.
func (h *Holder) Withdraw(c *Call, now clock.Time) {
	h.now = now
	switch {
	case c.txn == nil:
	case c.isFailing():
		h.abandon(c, c.txn.failure)
	case c.answered && c.locks():
		h.finish(c, nil) // the grant has won the race
	case len(c.taken) > 0:
		h.fail(c, ErrWithdrawn)
	case !c.locks() || len(c.requests) == 0:
		h.abandon(c, ErrWithdrawn)
	case c.spans || c.parts[0].request == nil:
		h.fail(c, ErrWithdrawn)
	case c.parts[0].request.sent && c.parts[0].request.branch.shard.bound:
		h.letIn(c.parts[0].request.branch) // it may have been granted while its connection was down
		h.withdraw(c.parts[0].request)
	default:
		h.abandon(c, ErrWithdrawn)
	}
}

// Abandon finishes c, unless it has finished. What it asked for is withdrawn, rolled back or released in the background.
func (h *Holder) Abandon(c *Call, now clock.Time) {
	h.now = now
	if c.txn != nil {
		h.abandon(c, cmp.Or(c.failure, ErrWithdrawn))
	} else if c.lingering.in != nil {
		h.stopLingering(c)
	}
}

func (h *Holder) withdraw(r *request) {
	if r.op != wire.Op_WITHDRAW {
		r.setGranted(false)
		r.op = wire.Op_WITHDRAW
		r.countWithdrawal(+1)
		h.withdrawFormer(r)
		if !r.awaitsChunks {
			h.transmit(r)
		}
	}
}

func (h *Holder) abandon(c *Call, err error) {
	h.giveBackRounds(c)
	for len(c.requests) > 0 {
		r := c.requests[0]
		if !r.isOut(c) {
			c.requests = slices.Delete(c.requests, 0, 1)
			continue
		}
		if c.op == wire.Op_CHECK || c.locks() && !r.sent {
			r.remove()
			continue
		}
		couldWin := r.op == wire.Op_WITHDRAW && !r.revokes()
		c.requests, r.call = slices.Delete(c.requests, 0, 1), nil
		if couldWin && !r.putOff {
			h.resend(r) // at once, so that it comes before whatever the caller does next
		} else if c.locks() {
			h.withdraw(r)
		}
	}
	h.finish(c, err)
}

func (h *Holder) failCalls(t *Txn, err error, which func(*Call) bool) {
	// The end of one call can start a recount, and so end another.
	for i := len(t.calls) - 1; i >= 0; i = min(i, len(t.calls)) - 1 {
		if c := t.calls[i]; which(c) {
			h.abandon(c, err)
		}
	}
}

func (h *Holder) finish(c *Call, err error) {
	t := c.txn
	t.removeCall(c)
	if c.answered {
		t.heldUp.remove()
	}
	c.keepRounds()
	if t.heldBack != nil && !slices.ContainsFunc(t.calls, (*Call).locks) {
		t.leaveBacklog()
	}
	if t.watching != nil && len(t.calls) == 0 {
		h.tellWatchers(t.leaveWatch())
	}
	if err == ErrWithdrawn && c.yield != nil {
		err, t.gaveWayTo = c.yield, c.yieldedTo()
	}
	h.setQueuing(t, c, queuing{})
	if t.reported {
		h.watch(t) // it may have been waiting for a shard
	}
	if err != nil && len(t.calls) > 0 && c.mayCoarsen() {
		t.changed, t.failedBeside = true, true
		h.watch(t)
	}
	if len(t.calls) == 0 {
		t.pin, t.failedBeside = nil, false
		if t.tracker != nil {
			t.tracker.Reset()
		}
	}
	c.Err, c.txn, c.recount, t.idleSince = err, nil, nil, 0
	h.handBack(t, c)
	h.startRecount(t)
}
