package holder

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A Txn is one transaction. Its exported fields are set before its first call, and the rest is the Holder's.
type Txn struct {
	Seq      uint64 // unique within the client
	Label    string
	Priority int64
	Born     int64 // on a clock that clients roughly share; it only ranks victims
	Carried  int64 // keys locked by earlier attempts
	MayYield bool
	// Persistent says that a failure would only be retried, so the transaction would rather wait in a backlog than be refused.
	Persistent bool
	// RelayedLease is set if the transaction is held for another process, which hears of an abort only later. It returns when
	// that one's latest renewal runs out. A deadlock's victim keeps its locks until then, unless it is told: see Holder.Told.
	RelayedLease func() clock.Time
	// RelayedAnswer returns until when the answer to a call was last kept from that process, which was not idle meanwhile.
	RelayedAnswer func() clock.Time
	// RelayedQuestion is told when an owner asks whether a call still waits, which only that process knows. It must not block.
	// The answer is Holder.SayItWaits.
	RelayedQuestion func(Question, *Call)
	Data            any // the caller's

	branches  []*branch  // not yet confirmed as released
	index     *index     // of those, once they are many
	calls     []*Call    // not yet handed back, oldest first
	heldBack  *heldBack  // its place in a backlog, if it has one
	began     clock.Time // when its first attempt made its first call
	level     uint32
	locked    int64
	err       error // why it ended
	failure   error // what the calls get that were out then
	releaseAt clock.Time
	safeUntil atomic.Int64 // see Safe
	doubts    int          // its branches that are in doubt
	heldUp    heldUp       // by those
	releasing bool
	lostLocks bool

	withdrawing map[keyspace.Table]int // keys of sharded tables that may be granted before their withdrawal arrives

	idleSince, notified clock.Time // under an idle limit; idleSince is 0 until a blocking notice follows its last call

	tableLocks []tableLock // on sharded tables

	lingering    []*Call // see lingering.go
	largeUnlocks []*Call // those of its calls that leave in several batches

	keepsPartsUntil clock.Time // see noteSwap

	sharded   bool // it has called on a sharded table, so some call may have a recount
	waits     waits
	said      wire.Progress // as last reported
	root      deadlock.Root // likewise
	reported  bool          // an owner may think that it waits, or has yet to be told
	yields    int           // with those of earlier attempts
	gaveWayTo *obstacle     // when it last yielded, or was refused
	awaits    *obstacle     // that of an earlier attempt, until it has gone
	watching  *watching

	watched      bool
	changed      bool  // it gained a lock or a call while another call was out, which can close a cycle
	steppedAside bool  // see tellKeptEarly
	failedBeside bool  // a call has failed beside those that are out, and may have left a range of which their owners know nothing
	lockCalls    uint8 // how many calls for locks it has begun, up to two
	tracker      *deadlock.Tracker
	inLine       bool // it is in Holder.probeLine
	missedProbes bool // one of its connections has been replaced since it last started a probe
	pin          *pin
	forked       clock.Time // when owners were last sent a FORK

	// Most transactions' lists fit here.
	branchList [3]*branch
	callList   [1]*Call
}

// Locked returns how many keys t has locked, with those of its earlier attempts.
func (t *Txn) Locked() int64 { return t.Carried + t.locked }

// lastLevel has no level above it. If the count began again, a rollback would free locks from before its savepoint.
const lastLevel = math.MaxUint32

// Savepoint returns the level that a rollback keeps. Calls from here on are above it, unless the levels are used up: see checkSavepoint.
func (t *Txn) Savepoint() uint32 {
	if t.level == lastLevel {
		return lastLevel
	}
	t.level++
	return t.level - 1
}

// checkSavepoint refuses to go back to a savepoint that marks nothing, since the calls before and after it have one level.
func (c *Call) checkSavepoint() error {
	if goesBack := c.op == wire.Op_ROLLBACK || c.op == wire.Op_UNLOCK; goesBack && c.level == lastLevel {
		return fmt.Errorf("%w: a transaction may have %d savepoints, and this is a later one; go back to an earlier one, or release the transaction",
			ErrLimit, uint32(lastLevel))
	}
	return nil
}

// A branch is a transaction's business with one shard.
type branch struct {
	txn        *Txn
	shard      *shard
	index      int // in shard.branches
	belief     belief
	asked      bool // something may have reached an owner
	checking   bool // it is in doubt, and only the owner's answer can end that
	emptied    bool // a rollback, an unlock or a withdrawal has left nothing here, and nothing has been granted since
	somePutOff bool // some request may be waiting for credit
	reported   bool // its owner has been told of the transaction's progress
	unsure     bool // but may not have heard
	progress   wire.Progress
	level      uint32
	recordID   int64
	locked     int64
	entries    map[keyspace.Table]int // sharded tables only
	requests   []*request             // unanswered or provisionally granted, oldest first

	provisional int      // how many of those have been granted
	kept        []uint64 // the provisional grants whose calls have returned, until the owner is told
	told        []told   // likewise, from then until it has surely heard
	rounds      []uint64 // ascending: the ids of what calls of LockAvailable that are still out have taken here

	// The last FORK: the requests that it followed, and the weight that it showed.
	forkedUpTo   uint64
	forkedWeight int64

	firstRequest request
	requestList  [1]*request
	keptList     [1]uint64
}

// What a transaction believes about its locks in a shard.
type belief uint8

const (
	none      belief = iota // it has been told of none
	held                    // they are safe while the shard is trusted
	doubted                 // the trust ran out before the lease
	releasing               // it has no more use for them
	lost                    // as releasing, but nobody waits for the confirmation
)

func (br *branch) believe(b belief) {
	br.setBelief(b)
	br.txn.noteSafety()
}

func (br *branch) setBelief(b belief) {
	br.count(br.belief, -1)
	br.count(b, +1)
	br.belief, br.checking = b, false
}

func (br *branch) count(b belief, n int) {
	switch s := br.shard; b {
	case held:
		s.believers += n
	case doubted:
		s.doubters += n
		br.txn.doubts += n
	}
}

func (br *branch) hasLocks() bool { return br.belief == held || br.belief == doubted }

func (h *Holder) branch(t *Txn, s *shard) *branch {
	if br := t.branchIn(s); br != nil {
		return br
	}
	var br *branch
	if n := len(h.unused); n > 0 {
		br, h.unused = h.unused[n-1], h.unused[:n-1]
	} else {
		br = new(branch)
	}
	if len(t.branches) == 0 {
		t.branches = t.branchList[:0]
		h.txns[t.Seq] = t
	}
	br.txn, br.shard, br.index, br.requests = t, s, len(s.branches), br.requestList[:0]
	t.branches, s.branches = append(t.branches, br), append(s.branches, br)
	if len(t.branches) > len(t.branchList) {
		clear(t.branchList[:]) // as in addCall
	}
	t.indexBranch(br)
	h.want(s)
	return br
}

// maxUnusedBranches covers those of a thousand short transactions, and takes about a megabyte.
const maxUnusedBranches = 4096

func (h *Holder) removeBranch(br *branch) {
	s, t := br.shard, br.txn
	last := len(s.branches) - 1
	s.branches[br.index], s.branches[last].index = s.branches[last], br.index
	s.branches = slices.Delete(s.branches, last, last+1)
	t.branches = slices.DeleteFunc(t.branches, func(o *branch) bool { return o == br })
	t.index.removeBranch(br)
	if len(t.branches) == 0 {
		t.index = nil
		delete(h.txns, t.Seq)
	}
	// The caller's garbage collector sets the tail of its waits, so the usual branch makes no garbage. One that never
	// asked anything can go in the middle of a walk over its shard's branches, and is left to the collector.
	br.requests = nil
	if br.asked && len(h.unused) < maxUnusedBranches {
		*br = branch{}
		h.unused = append(h.unused, br)
	}
}

// Safe reports that Err would return nil, without the Holder and from any goroutine. False says nothing.
func (t *Txn) Safe(now clock.Time) bool { return now < clock.Time(t.safeUntil.Load()) }

// noteSafety must follow whatever could shorten the time for which Err is sure to be nil.
func (t *Txn) noteSafety() {
	if t.err != nil || t.doubts > 0 {
		t.safeUntil.Store(0)
		return
	}
	var until clock.Time
	for _, br := range t.branches {
		if trusted := br.shard.trustedUntil(); br.belief == held && (until == 0 || trusted < until) {
			until = trusted
		}
	}
	t.safeUntil.Store(int64(until))
}

// Err returns nil only if every lock that t was granted is still safe to rely on.
func (h *Holder) Err(t *Txn, now clock.Time) error {
	h.now = now
	if err := h.ended(t); err != nil {
		return err
	}
	if br := t.doubt(); br != nil {
		return fmt.Errorf("%w: shard %d has not yet said whether it kept the transaction's locks", ErrUnavailable, br.shard.number)
	}
	return nil
}

// HeldUntil returns how long t's locks are certain to last unless it gives them up, or what Err returns.
// That is no longer than the grace that it would get if it were aborted at once.
func (h *Holder) HeldUntil(t *Txn, now clock.Time) (clock.Time, error) {
	until, err := now.Add(undoGrace), h.Err(t, now)
	for _, br := range t.branches {
		if br.belief == held {
			until = min(until, br.shard.trustedUntil())
		}
	}
	return until, err
}

// Trusted reports whether Err would return nil. Unlike Err it changes nothing, so it suits an observer.
func (t *Txn) Trusted(now clock.Time) bool {
	return t.err == nil && !slices.ContainsFunc(t.branches, func(br *branch) bool {
		return br.belief == doubted || br.belief == held && now >= br.shard.trustedUntil()
	})
}

// Cause returns why t has ended, or nil. It too changes nothing, and so Env.Ended may call it.
func (t *Txn) Cause() error { return t.err }

// ended returns why t can make no more calls.
func (h *Holder) ended(t *Txn) error {
	for i := 0; t.keptLocks() && i < len(t.branches); i++ {
		h.checkTrust(t.branches[i].shard)
	}
	if h.closed {
		h.abort(t, ErrClosed)
	}
	return t.err
}

// keptLocks reports whether, for all that is known, t has lost nothing. A deadlock's victim keeps its locks for a while.
func (t *Txn) keptLocks() bool {
	return t.err == nil || t.err == errReleased || errors.Is(t.err, deadlock.Err) && !t.lostLocks
}

// abort ends t but leaves it its locks for a moment, to undo its work.
func (h *Holder) abort(t *Txn, cause error) {
	if t.err != nil {
		return
	}
	t.err = fmt.Errorf("%w: %w", ErrAborted, cause)
	t.noteSafety()
	h.env.Ended(t)
	err := t.err
	if errors.Is(cause, deadlock.Err) {
		err = cause
	}
	h.failAll(t, err)
	if len(t.branches) > 0 {
		t.releaseAt = h.now.Add(undoGrace)
		if t.RelayedLease != nil && errors.Is(cause, deadlock.Err) {
			t.releaseAt = max(t.releaseAt, t.RelayedLease()) // like a client that cannot be told (rule 15)
		}
		h.watch(t)
	}
}

// lose aborts a transaction that can no longer rely on a branch. The owner may have the locks yet, so they are released.
func (h *Holder) lose(br *branch, cause error) {
	t := br.txn
	if t.err == errReleased {
		t.err = fmt.Errorf("%w: %w", ErrAborted, cause) // its release was waiting for the end of a doubt
	}
	h.abort(t, cause)
	t.lostLocks = true
	h.release(br)
	br.believe(lost)
	h.finishReleases(t)
}

// takeLocks releases a transaction that has not asked for that.
func (h *Holder) takeLocks(t *Txn) {
	if !t.releasing {
		t.lostLocks = true
		h.releaseAll(t)
	}
}

func (h *Holder) startRelease(c *Call) {
	t := c.txn
	// After a pause this can come before the tick that ends the grace. Promises no longer cover a victim that has also been killed.
	h.endGraceIfOver(t)
	ends := h.ended(t) == nil
	if ends {
		t.err, t.failure, t.releaseAt = errReleased, errReleased, h.now.Add(h.config.Lease)
		t.noteSafety()
		h.env.Ended(t)
	}
	h.addCall(t, c)
	h.releaseAll(t)
	if ends {
		h.failAll(t, errReleased) // afterwards, so that none of them needs a withdrawal of its own
	}
	if t.doubts > 0 {
		h.watch(t)
	}
	h.finishReleases(t)
}

func (h *Holder) releaseAll(t *Txn) {
	if !t.releasing {
		t.releasing = true
		t.voidWaitingRequests()
		h.together(t, wire.Op_RELEASE, func() {
			for i := len(t.branches) - 1; i >= 0; i-- {
				h.release(t.branches[i])
			}
		})
	}
}

// voidWaitingRequests lets the releases of t pass what it still has waiting for a window. Those of a transaction that is in doubt
// do not all leave at once, and it has yet to ask whether its locks have lasted.
func (t *Txn) voidWaitingRequests() {
	for _, br := range t.branches {
		if br.shard.bound && t.doubts == 0 {
			br.shard.link.window.waiting.makeVoid(t.Seq)
		}
	}
}

func (h *Holder) release(br *branch) {
	if br.belief >= releasing {
		return
	}
	if br.belief == doubted && br.txn.keptLocks() {
		return // once the record has gone, the owner could no longer say whether the locks had lasted
	}
	br.believe(releasing)
	if !br.asked {
		h.removeBranch(br)
		return
	}
	// No lock request is ever sent again after this, and those already sent are ahead of it on the link.
	br.txn.index.remove(br.requests...)
	br.requests = br.requests[:0]
	br.firstRequest = request{branch: br, op: wire.Op_RELEASE}
	h.ask(&br.firstRequest)
}

func (h *Holder) finishReleases(t *Txn) {
	if !t.releasing || slices.ContainsFunc(t.branches, func(br *branch) bool { return br.belief != lost }) {
		return
	}
	err := t.err
	if t.keptLocks() {
		err = nil
	}
	for len(t.calls) > 0 && t.calls[len(t.calls)-1].op == wire.Op_RELEASE {
		h.finish(t.calls[len(t.calls)-1], err)
	}
}

func (h *Holder) watch(t *Txn) {
	if !t.watched {
		t.watched, h.watched = true, append(h.watched, t)
	}
}

func (h *Holder) tendTxn(t *Txn) {
	h.tendLingering(t)
	h.followShards(t)
	if t.reported {
		h.report(t, h.progress(t))
	}
	switch {
	case t.err == nil:
		h.tendKeptParts(t)
		h.startRecount(t)
		h.tendWaits(t)
		h.tendHeldUp(t)
	case t.releasing:
		h.tendRelease(t)
	case !h.endGraceIfOver(t):
		h.watch(t)
	}
}

// endGraceIfOver takes the locks of an aborted transaction whose time to undo has passed, and reports whether it has.
func (h *Holder) endGraceIfOver(t *Txn) (over bool) {
	if over = t.err != nil && h.now >= t.releaseAt; over {
		h.takeLocks(t)
	}
	return over
}

// Told says that the process for which an aborted transaction is relayed is in touch, and is being told. Its time to undo begins.
func (h *Holder) Told(t *Txn, now clock.Time) {
	if t.err != nil && t.err != errReleased {
		t.releaseAt = min(t.releaseAt, now.Add(undoGrace))
	}
}
