package owner

import (
	"slices"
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
	// rollPatience is how long a sweep waits for answers. One that comes later serves a later sweep.
	// A live client is heard within that time, however far away it is.
	rollPatience = wire.RenewEvery
	// A client is silent up to wire.RenewEvery + silentAfter after it has stopped hearing. Two such waits take half of what is left of rule 12.
	briefRollPatience = (wire.CycleBound - wire.RenewEvery - silentAfter) / 4
	// A move stretches a lease. A client with the default lease is still left to be reaped if that comes so soon after it was heard:
	// rule 12 then has time for one that has only stopped hearing, and as much for the grant's way as reapGrace gives to the client.
	reapedInTime = wire.CycleBound - wire.RenewEvery - reapGrace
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
	// The first two apply only to the cycles in which it was passed over while it was silent. On any other it has its true rank once it is back.
	cycles []passedCycle
}

// A passedCycle is named by its members, which stay the same when a shard moves or a call is asked again.
type passedCycle struct {
	members uint64 // or anyCycle
	until   clock.Time
}

// anyCycle stands for one whose members are not known, and for all that a record has no room for.
const anyCycle, mostPassedCycles = 0, 64

func (p *passing) covers(members uint64, now clock.Time) bool {
	return slices.ContainsFunc(p.cycles, func(c passedCycle) bool {
		return now < c.until && (c.members == members || c.members == anyCycle || members == anyCycle)
	})
}

// cover follows when protected has been renewed for a cycle.
func (p *passing) cover(members uint64, now clock.Time) {
	p.cycles = slices.DeleteFunc(p.cycles, func(c passedCycle) bool { return c.until <= now || c.members == members })
	if len(p.cycles) >= mostPassedCycles && members != anyCycle {
		p.cover(anyCycle, now)
		return
	}
	p.cycles = append(p.cycles, passedCycle{members, p.protected})
}

func (p *passing) save(saved *wire.Record, now clock.Time) {
	saved.ProtectedNs, saved.OutranksNs = int64(max(0, p.protected.Sub(now))), int64(max(0, p.outranks.Sub(now)))
	for _, c := range p.cycles {
		if now < c.until {
			saved.PassedOverIn = append(saved.PassedOverIn, c.members)
		}
	}
}

func (p *passing) restore(saved *wire.Record, now clock.Time) {
	p.protected, p.outranks = now.Add(time.Duration(saved.ProtectedNs)), now.Add(time.Duration(saved.OutranksNs))
	for _, members := range saved.PassedOverIn {
		p.cover(members, now)
	}
	if saved.ProtectedNs > 0 && len(p.cycles) == 0 {
		p.cover(anyCycle, now)
	}
}

func (o *Owner) silence(c *client) time.Duration { return o.now.Sub(c.heard) }

func (o *Owner) isSilent(c *client) bool {
	return o.silence(c) >= silentAfter && (c.outlastsSilence() || o.now >= c.expires)
}

// isNearlySilent is false of a client that will be reaped first.
func (o *Owner) isNearlySilent(c *client) bool {
	return o.silence(c) >= nearlySilentAfter && c.outlastsSilence()
}

// outlastsSilence reports whether c would still have its locks when the default lease would have reaped it.
func (c *client) outlastsSilence() bool {
	if c.lease != 0 && c.lease <= wire.DefaultLease {
		return c.expires > c.heard.Add(reapedInTime)
	}
	return c.expires > c.heard.Add(silentAfter)
}

// passesOver reports whether a sweep may choose another member in place of rec, on the cycle of those members.
func (o *Owner) passesOver(rec *record, members uint64) bool {
	return o.isSilent(rec.client) || o.now < rec.passing.outranks && rec.passing.covers(members, o.now)
}

// protects reports whether rec must not be the victim of a cycle now.
func (o *Owner) protects(rec *record, cycle *deadlock.Error) bool {
	return o.isSilent(rec.client) || rec.passing.covers(cycle.Members(), o.now)
}

// protect follows when a sweep has passed rec over.
func (o *Owner) protect(rec *record, members uint64) {
	if rec.passing.protected = o.now.Add(protectedFor); o.isSilent(rec.client) {
		rec.passing.outranks = rec.passing.protected
	}
	rec.passing.cover(members, o.now)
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
	w.asked, w.askedAt = o.rolls, o.now
	o.forwardProbe(rec, o.rollCall(rec, w))
}

// callRollForSweep does so even on a congested link, unless an answer is owed already. Nothing else would break that call's cycles.
func (o *Owner) callRollForSweep(rec *record, w *waitingCall) {
	if l := rec.client.link; l == nil || !l.conn.Congested() || w.owesAnswer {
		o.callRoll(rec, w)
		return
	}
	w.asked, w.askedAt, w.owesAnswer = o.rolls, o.now, true
	reply := o.newReply(wire.Kind_PROBED)
	reply.Probe = o.rollCall(rec, w)
	o.tellSurely(rec, reply)
}

func (o *Owner) rollCall(rec *record, w *waitingCall) *wire.Probe {
	return deadlock.RollCall(&wire.Hop{Waiter: rec.id().Wire(), Call: w.id, Shard: uint32(rec.shard.number), Epoch: rec.shard.epoch}, o.rolls)
}

// rollAnswered handles a client's word that a call still waited after the roll call had reached it.
func (o *Owner) rollAnswered(rec *record, p *wire.Probe) {
	w := rec.waitingCall(p.Hop.GetCall())
	if w == nil || p.Hop.GetEpoch() != rec.shard.epoch || p.Round > w.asked {
		return
	}
	w.answered, w.owesAnswer = max(w.answered, p.Round), false
	if w.paired {
		o.breakPairs(rec)
	}
}

// firstRoll returns the earliest roll call whose answers count for a check.
func (o *Owner) firstRoll(j *SweepJob, was *wire.Sighting) uint32 {
	if roll, isOld := o.unanswered.find(was.Edges, o.now); isOld {
		return min(roll, j.roll)
	}
	return j.roll
}

// needsRollCall is false while an earlier sweep's roll call will do. If that has been out for long it may have been dropped.
func (o *Owner) needsRollCall(j *SweepJob, was *wire.Sighting, w *waitingCall) bool {
	roll := o.firstRoll(j, was)
	mayBeLost := w.asked < j.roll && o.now.Sub(w.askedAt) >= deadlock.SweepPatience
	return w.answered < roll && (w.asked < roll || mayBeLost)
}

// attendance reports whether a call has waited at a time when all the edges of its cycle had been gathered, and whether that is known yet.
// Nothing but its client's word shows that: whatever else a slow link delivers may have left before the call returned.
// The victim's client gives its word by accepting the verdict, so it may be enough that it is in touch.
//
// No sweep waits for an overloaded link. In a flood there always is one, and every other cycle would wait with it.
func (o *Owner) attendance(j *SweepJob, was *wire.Sighting, rec *record) (waited, known bool) {
	c, w, roll := rec.client, rec.waitingCall(was.Hop.Call), o.firstRoll(j, was)
	over, inTouch := o.now.Sub(j.began) >= c.rollPatience() || c.credit.overloaded(o.now), o.now.Sub(w.link.heard) < rollPatience
	switch {
	case w.answered >= roll, over && inTouch && was.OfVictim && o.mayTellUnasked(c):
		return true, true
	case !over:
		return false, false
	}
	o.unanswered.add(was.Edges, roll, o.now)
	w.late, c.missedRoll = true, c.missedRoll || !inTouch
	if w.askedAt != 0 && o.now.Sub(w.askedAt) >= rollPatience {
		c.lateAt = o.now
	}
	return false, true
}

// rollPatience is shorter under a longer lease. Such a client that has stopped hearing is found by every sweep until it is silent.
// A cycle whose own member has just turned silent would wait for it twice, in the sweep under way and in the next, and has no time for that.
func (c *client) rollPatience() time.Duration {
	if c.outlastsSilence() {
		return briefRollPatience
	}
	return rollPatience
}

// mayTellUnasked reports whether a verdict may go to a client that has not answered its roll call. It may be heard and not hear,
// and a verdict leaves no edge for a later sweep. The default lease ends that wait in time. Under a longer one the client must answer,
// unless its answer has to queue on an overloaded link and its requests say that it hears.
func (o *Owner) mayTellUnasked(c *client) bool {
	return !c.outlastsSilence() || c.credit.overloaded(o.now) && o.silence(c) < rollPatience
}

// unansweredCycles are those for which a sweep has had no answer in time, each with its first roll call. A later sweep that finds
// the very same edges can use the answer to that: they had all been gathered before it, and their stamps show that they have stood since.
type unansweredCycles struct {
	recent, older map[uint64]uint32 // by wire.Sighting.Edges
	used          clock.Time
}

// mostUnansweredCycles is about as many checks as one sweep makes, so the next one finds them all.
const mostUnansweredCycles = 1 << 16

func (u *unansweredCycles) find(edges uint64, now clock.Time) (roll uint32, found bool) {
	if roll, found = u.recent[edges]; !found {
		roll, found = u.older[edges]
	}
	if found {
		u.add(edges, roll, now) // another member may be slower yet
	}
	return roll, found
}

func (u *unansweredCycles) add(edges uint64, roll uint32, now clock.Time) {
	if edges == 0 {
		return // a leader that does not name its cycles
	}
	if u.recent == nil || len(u.recent) >= mostUnansweredCycles {
		u.older, u.recent = u.recent, map[uint64]uint32{}
	}
	u.recent[edges], u.used = roll, now
}

// expire forgets them once sweeps have stopped asking.
func (u *unansweredCycles) expire(now clock.Time) {
	if now.Sub(u.used) > wire.CycleBound {
		*u = unansweredCycles{}
	}
}
