package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// A call can return to its caller before its owner hears of that, so only its client knows whether it still waits. A confirmation
// passes through every member's client anyway. A sweep asks them by a roll call, and so does an owner that sees a cycle of two (pair.go).
//
// A client that does not answer is waited for until the default lease would have reaped it. If it still has its locks by then
// it is silent: its calls are taken to wait, and its transactions are passed over as victims, since they could not be told.

const (
	// silentAfter is when a client with the default lease is reaped.
	silentAfter = wire.DefaultLease + reapGrace
	// Sweeps begin so much sooner, and their checks fail until then. A gathering can take that long, if some node is down.
	nearlySilentAfter = silentAfter - deadlock.SweepPatience
	// rollPatience is how long a sweep waits for answers. A live client is heard within that time, however far away it is.
	rollPatience = wire.RenewEvery
	// A verdict in a silent member's place counts for so long after the victim's edge was checked.
	standInFor = deadlock.SweepPatience
	// protectedFor covers that, and the time between the two members' checks.
	protectedFor = deadlock.SweepPatience + standInFor
)

// A passing keeps a client that comes back in the middle of a sweep from giving its cycle a second victim. Each time is an end.
type passing struct {
	protected clock.Time // it must not be a victim
	// Sweeps pass it over though it is back, since the one that protected it may have failed to break its cycle.
	// Only silence renews this, or a stream of cycles would all have the wrong victim.
	outranks clock.Time
	standsIn clock.Time // it can be the victim in another's place
}

func (o *Owner) silence(c *client) time.Duration { return o.now.Sub(c.heard) }

func (o *Owner) isSilent(c *client) bool { return o.silence(c) >= silentAfter }

// isNearlySilent is false of a client that will be reaped first.
func (o *Owner) isNearlySilent(c *client) bool {
	return o.silence(c) >= nearlySilentAfter && c.expires > c.heard.Add(silentAfter)
}

// passesOver reports whether a sweep may choose another member in place of rec.
func (o *Owner) passesOver(rec *record) bool {
	return o.isSilent(rec.client) || o.now < rec.passing.outranks
}

// protects reports whether rec must not be a victim now.
func (o *Owner) protects(rec *record) bool {
	return o.isSilent(rec.client) || o.now < rec.passing.protected
}

// protect follows when a sweep has passed rec over.
func (o *Owner) protect(rec *record) {
	if rec.passing.protected = o.now.Add(protectedFor); o.isSilent(rec.client) {
		rec.passing.outranks = rec.passing.protected
	}
}

// noteSilent follows each round for a record of a client that is nearly silent. No probe gets through that, so its cycles take a sweep.
func (o *Owner) noteSilent(rec *record) {
	if len(rec.waiting) > 0 && o.serves(rec.shard) {
		rec.listForSweeps() // it may not have been weighed, or not since a move
		o.wantsSweep = true
	}
}

// callRoll asks the client of rec whether a call still waits.
func (o *Owner) callRoll(rec *record, w *waitingCall) {
	w.asked = o.rolls
	o.forwardProbe(rec, deadlock.RollCall(&wire.Hop{Waiter: rec.id().Wire(), Call: w.id, Shard: uint32(rec.shard.number), Epoch: rec.shard.epoch}, o.rolls))
}

// rollAnswered handles a client's word that a call still waited after the roll call had reached it.
func (o *Owner) rollAnswered(rec *record, p *wire.Probe) {
	w := rec.waitingCall(p.Hop.GetCall())
	if w == nil || p.Hop.GetEpoch() != rec.shard.epoch || p.Round > w.asked {
		return
	}
	w.answered = max(w.answered, p.Round)
	if w.paired {
		o.breakPairs(rec)
	}
}

// attendance reports whether a call may be taken to have waited when the job's checks began, and whether that is known yet.
// A slow link need only have delivered something since, and no withdrawal. An overloaded one need only be in touch:
// after a break, its cycles have no time to spare for another turn.
func (o *Owner) attendance(j *SweepJob, rec *record, w *waitingCall) (waited, known bool) {
	c, over := rec.client, o.now.Sub(j.began) >= rollPatience
	switch {
	case w.answered >= j.roll:
		return true, true
	case over && w.link.heard > j.began, c.credit.overloaded(o.now) && j.began.Sub(w.link.heard) < rollPatience:
		return true, true
	case over:
		c.missedRoll = true
	}
	return false, over
}
