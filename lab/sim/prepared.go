package sim

import (
	"errors"
	"slices"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
	"rowlock/lab/sim/world"
)

// A preparation is what the oracle knows of a transaction's part in rule 27.
type preparation struct {
	stage   stage
	failed  bool          // its Prepare has, whatever an Attach made of it
	taken   bool          // some client has tried to attach it
	givenUp bool          // an operator has cleared the mark of one of its shards, whose holders were all gone
	settled bool          // an heir has attached it, and its Release has returned nil
	heir    *world.Client // that is finishing it, or nil
	handle  uint64        // by which the latest Attach names it
	raced   bool          // a request of an earlier Attach has arrived since that began: rule 27.7

	attachedIn uint64 // the shards to which that Attach has sent anything
}

type stage uint8

const (
	unprepared stage = iota
	preparing        // some of its owners may have its name
	prepared
	finishing // an heir may have begun to free its locks
)

// auditPrepared finds an heir for each transaction that its client has left with a name, and now and then for one that it has not,
// or is still preparing.
func (r *run) auditPrepared() {
	for shard := range r.views {
		for _, b := range r.views[shard].branches {
			t := b.txn
			if t.stage == unprepared || t.heir != nil && !t.heir.Dead {
				continue
			}
			heir, left := oneOf(r.Rand, r.Clients...), t.cause != nil || t.client.Dead
			if left && r.slowRoute != nil && !slices.ContainsFunc(r.Clients, r.canAttach) {
				r.AddClient(holder.DefaultLease)
				r.workers = append(r.workers, 0)
			}
			if (left && r.OneIn(10) || t.stage <= prepared && r.OneIn(50)) && (r.canAttach(heir) || !t.taken && !r.closing[heir]) && heir.Holder.Shards() > 0 {
				t.heir = heir
				heir.After(0, func() { r.finish(t, heir) })
			}
		}
	}
}

// canAttach is false if the lease of c may be shorter than a slow round trip, so that it would believe no answer.
func (r *run) canAttach(c *world.Client) bool {
	return !r.closing[c] && (r.slowRoute == nil || c.Lease >= holder.DefaultLease)
}

// finish attaches t and releases it. The owners then know it by another number.
func (r *run) finish(t *txn, heir *world.Client) {
	r.txns = append(r.txns, t)
	attached, began := &holder.Txn{Seq: uint64(len(r.txns))}, r.Now
	r.Logf("%s.%d attaches %s", heir.Name, attached.Seq, t)
	attach, release := new(holder.Call), new(holder.Call)
	must(attach.SetAttach(t.String()))
	release.SetRelease()
	whole := t.stage == prepared
	t.taken, t.handle, t.raced, t.attachedIn = true, attached.Seq, false, 0
	attach.Data = func() {
		r.Logf("the Attach of %s returns %v", t, attach.Err)
		if attach.Err == nil && t.lost != nil && t.stage != finishing {
			r.fail(LossTold, "%s attaches %s, which has lost %+v", heir.Name, t, *t.lost)
		}
		if attach.Err == nil {
			t.stage = finishing
			r.counts.Attached++
			if whole || len(t.granted) > 0 { // otherwise its client has nothing to trust, and judgeSuccess requires that its Prepare fails
				r.checkErr(t, holder.ErrAborted)
			}
		} else if errors.Is(attach.Err, holder.ErrLimit) && r.Memory < ampleMemory {
			r.killOne(t)
		} else if whole && !t.raced && t.mustKeepItsLocks() && !t.releasing && r.calm(heir, began) && !r.closing[heir] {
			r.fail(Kept, "%s cannot attach %s: %v", heir.Name, t, attach.Err)
		}
		heir.After(0, func() {
			if attach.Err != nil { // as Client.Attach does
				heir.Holder.Leave(attached, attach.Err, heir.Clock())
			}
			heir.Holder.Start(attached, release, heir.Clock())
		})
	}
	release.Data = func() {
		t.heir = nil
		if attach.Err == nil && release.Err == nil {
			t.settled = true
		}
	}
	heir.Holder.Start(attached, attach, heir.Clock())
}

// delivered is for world.World.OnDelivery.
func (r *run) delivered(m *wire.Request) {
	if t := r.txn(m.Txn); m.Op == wire.Op_PREPARE && m.Prepared.Step != wire.Prepared_FIND && m.Txn != t.Seq && m.Txn != t.handle {
		t.raced = true
	}
}

// checkKept follows the loss of a lock. If a shard is being opened, that has yet to be judged.
func (r *run) checkKept(t *txn) {
	r.After(0, func() {
		if t.mustKeepItsLocks() {
			r.fail(Kept, "%s has lost %+v", t, *t.lost)
		}
	})
}

// mustKeepItsLocks is rules 27.1 to 27.3.
func (t *txn) mustKeepItsLocks() bool { return t.stage == prepared && !t.killed && !t.givenUp }

// mayFailAsPrepared is for the errors that only rule 27 allows.
func (r *run) mayFailAsPrepared(c *call) bool {
	t := c.txn
	if cycle, is := errors.AsType[*deadlock.Error](c.Err); is {
		return !slices.ContainsFunc(cycle.Cycle, func(w deadlock.Wait) bool { return r.txn(w.Waiter.Seq).stage == unprepared })
	}
	if t.failed && c.op != release && errors.Is(c.Err, holder.ErrInvalid) { // rule 27.4
		return true
	}
	awaitsStandby := c.op == prepare || t.stage >= prepared && slices.ContainsFunc(c.requests, r.needsNewStandby)
	return awaitsStandby && errors.Is(c.Err, holder.ErrUnavailable) && r.Now-c.began > fast(longestDoubt) ||
		t.stage != unprepared && errors.Is(c.Err, holder.ErrLimit) && r.Memory < ampleMemory
}

// needsNewStandby is rule 27.5. It reports whether q may be for a shard where its transaction has no lock, and no branch at a standby under a saved mark.
func (r *run) needsNewStandby(q *request) bool {
	for shard, there := range r.tables[q.table].in {
		v := &r.views[shard]
		hasLock := slices.ContainsFunc(v.holds, func(h hold) bool { return h.txn == q.txn })
		if (q.keys&there != 0 || q.isRange() && r.tables[q.table].id.IsSharded()) && !hasLock && (!slices.Contains(v.mirrored, q.txn) || r.mayAwaitMark(q.txn)) {
			return true
		}
	}
	return false
}

// outOfReach returns for how long every client on a cycle has been cut off, if all its members are prepared.
// Rule 27.9 frees nothing, so it ends such a cycle only once some client hears.
func (r *run) outOfReach(cycle []timedNeed, since time.Duration) time.Duration {
	least := r.Now - since
	for _, n := range cycle {
		c, lost := n.holder.client, time.Duration(0)
		for at := since; at < r.Now && n.holder.stage >= prepared; at += auditEvery {
			if slices.ContainsFunc(r.Faults, func(f *world.Fault) bool { return f.From <= at && cutsOff(f, r.nodeHosts(), c, at) }) {
				lost += auditEvery
			}
		}
		least = min(least, lost)
	}
	return least
}
