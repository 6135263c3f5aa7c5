package owner

import (
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A reply holds about maxGathered edges, shared out among the waiters. Any part of the graph has only real cycles,
// and each sweep takes another part.
const maxGathered = 1 << 17 // a few megabytes, which can be sent and read within deadlock.SweepPatience

// turns counts the two gatherings of sweeps apart. If the first went up in twos, it could take the same half of a call's edges each time.
type turns struct{ first, second uint64 }

// SweepPause is about a round trip to a client.
const SweepPause = 500 * time.Microsecond

// WantsSweep reports whether probes have been too slow since it was last called.
func (o *Owner) WantsSweep() (wanted bool) {
	wanted, o.wantsSweep = o.wantsSweep, false
	return wanted
}

// A SweepJob answers one request of a sweep in small steps, between which the node carries on.
// Its Reply may be sent at any point: what is missing from it only hides cycles.
type SweepJob struct {
	Request *wire.SweepRequest
	Reply   wire.SweepReply
	// Waits says that the last step did nothing, since a client has yet to answer. The next should come after SweepPause.
	Waits bool

	began  clock.Time // its checks
	roll   uint32     // the number of their roll call
	called int        // how many of them have had it

	turn              uint64 // varies what is left out, if anything must be
	share             int    // the most edges of one call
	skipped           uint64 // where in a shard it begins, if there is no room for even one edge of each call
	gathered          int
	shard, left       int // as in a Survey
	delivered, passed int

	// The waiter whose edges are being read, if its shard is not nil.
	waiter bookmark
	walk   locktable.Walk
	room   int // how many more of them may be reported
	wide   int // how many of Request.Wide have been begun
}

// Sweep takes one step, which deals with at most one transaction and one slice of its edges, and reports whether there are more.
func (o *Owner) Sweep(j *SweepJob, now clock.Time) (more bool) {
	o.begin(now)
	switch r := j.Request; {
	case r.Gather:
		return o.gather(j)
	case j.called < len(r.Checks):
		o.beginCheck(j, r.Checks[j.called])
		j.called++
	case len(j.Reply.Checked) < len(r.Checks):
		wait := o.check(j, r.Checks[len(j.Reply.Checked)])
		if j.Waits = wait == nil; !j.Waits {
			j.Reply.Checked = append(j.Reply.Checked, wait)
		}
	case j.delivered < len(r.Verdicts):
		verdict := r.Verdicts[j.delivered]
		if victim, e := o.sightAgain(verdict); victim != nil && (!verdict.StandsIn || o.now < victim.passing.standsIn) {
			o.abort(victim, e.Call, verdict.Proof)
			o.work(victim.shard)
		}
		j.delivered++
	case j.passed < len(r.Passes):
		hop := r.Passes[j.passed]
		if rec := o.waiterOf(hop); rec != nil {
			o.pass(rec, hop.Call)
			o.work(rec.shard)
		}
		j.passed++
	default:
		return false
	}
	return true
}

// beginCheck asks the waiter's client, once for each call.
func (o *Owner) beginCheck(j *SweepJob, was *wire.Sighting) {
	if j.called == 0 {
		o.rolls++
		j.began, j.roll = o.now, o.rolls
	}
	if rec := o.waiterOf(was.GetHop()); rec != nil && !was.PassedOver {
		if w := rec.waitingCall(was.Hop.Call); o.needsRollCall(j, was, w) {
			o.callRollForSweep(rec, w)
		}
	}
}

// check returns the wait of an edge that has stood, an empty one if it may not have, and nil if it is too soon to say.
func (o *Owner) check(j *SweepJob, was *wire.Sighting) *wire.Wait {
	waiter, e := o.sightAgain(was)
	if waiter == nil || was.PassedOver && !o.passesOver(waiter, was.Members) {
		return new(wire.Wait)
	}
	if was.PassedOver {
		o.protect(waiter, was.Members)
	} else if waited, known := o.attendance(j, was, waiter); !known {
		return nil
	} else if !waited {
		return new(wire.Wait)
	}
	if was.StandsIn {
		waiter.passing.standsIn = o.now.Add(standInFor)
	}
	return describe(waiter, e).Wire()
}

func (o *Owner) gather(j *SweepJob) (more bool) {
	if j.share == 0 {
		o.counts.Sweeps++
		waiting := 1
		for _, s := range o.shards {
			if s != nil {
				waiting += s.waiting
			}
		}
		turn := &o.turns.first
		if wide := len(j.Request.Wide); wide > 0 {
			waiting, turn = wide, &o.turns.second
		}
		*turn++
		j.turn, j.share = *turn, max(1, maxGathered/waiting)
		if waiting > maxGathered {
			j.skipped = keyspace.Mix(j.turn) >> 1
		}
	}
	if j.waiter.shard != nil {
		o.report(j, o.reopen(j.waiter))
		return true
	}
	if j.gathered >= maxGathered {
		return false
	}
	if len(j.Request.Wide) > 0 {
		return o.nextWide(j)
	}
	for range skippedAtOnce {
		if j.shard == len(o.shards) {
			return false
		}
		s := o.shards[(j.turn+uint64(j.shard))%uint64(len(o.shards))]
		if !o.serves(s) || s.waiting == 0 || len(s.weighed) == 0 {
			j.shard, j.left = j.shard+1, 0
			continue
		}
		if j.left == 0 || j.left > len(s.weighed) {
			j.left = len(s.weighed)
		}
		j.left--
		rec := s.weighed[(j.skipped+uint64(j.left))%uint64(len(s.weighed))]
		if j.left == 0 {
			j.shard++
		}
		if len(rec.waiting) > 0 {
			j.waiter, j.walk, j.room = rec.bookmark(), locktable.Walk{}, min(j.share, o.config.Slice)*len(rec.waiting)
			o.report(j, rec)
			break
		}
	}
	return true
}

// nextWide turns to the next waiter of a second gathering. Each sweep begins at another, and at another candidate.
func (o *Owner) nextWide(j *SweepJob) (more bool) {
	wide, among := j.Request.Wide, j.Request.Among
	if j.wide == len(wide) {
		return false
	}
	start := keyspace.Mix(j.turn) >> 1
	hop := wide[(start+uint64(j.wide))%uint64(len(wide))]
	j.wide++
	if s := o.shard(int(hop.GetShard())); o.serves(s) {
		j.waiter, j.room = bookmark{deadlock.IDOf(hop.GetWaiter()), s}, j.share+o.config.Slice
		j.walk = locktable.Walk{Candidates: len(among), Among: func(i int) *locktable.Txn {
			if rec := o.find(deadlock.IDOf(among[(start+uint64(i))%uint64(len(among))]), s); rec != nil {
				return rec.locks
			}
			return nil
		}}
	}
	return true
}

// report adds one slice of the edges of the job's waiter, which is nil if it has gone.
func (o *Owner) report(j *SweepJob, rec *record) {
	if rec == nil {
		j.waiter = bookmark{}
		return
	}
	edges := o.readEdges(rec, &j.walk)
	taken, first := min(len(edges), j.room), uint64(0)
	if taken < len(edges) {
		first = (j.turn + rec.txn) * uint64(taken) // so that each sweep takes the next so many, round and round
	}
	passedOver := o.passesOver(rec, anyCycle) || o.isNearlySilent(rec.client)
	for i := range uint64(taken) {
		e := edges[(first+i)%uint64(len(edges))]
		holder, toPart := recordOf(e.Blocker).client, false
		if e.Soft && j.Request.SilentParts && o.isNearlySilent(holder) {
			if hard, found := rec.locks.EdgeTo(e.Blocker, e.Call); found {
				e = hard // it has more than a part in the way, so rule 2 does not spare it
			} else if hard, found := rec.locks.EdgeToPart(e.Blocker, e.Call); found {
				e, toPart = hard, true
			}
		}
		if e.Soft && o.isSilent(holder) && rec.waitingCall(e.Call).passed {
			continue // a pass has not ended it: every sweep would find it, and call for another
		}
		// One that has missed a roll call would only hide other cycles. Sweeps go on until its client is back, or silent.
		if passedOver || rec.mayChoose(e.Call) && o.afford(!rec.client.missedRoll) {
			j.add(rec, e, passedOver, toPart)
		}
	}
	j.room -= taken
	if j.room == 0 || j.walk.Done() {
		j.waiter = bookmark{}
	}
	if j.room == 0 && !j.walk.Done() && len(j.Request.Wide) == 0 {
		j.Reply.Wide = append(j.Reply.Wide, &wire.Hop{Waiter: rec.id().Wire(), Shard: uint32(rec.shard.number)})
	}
	o.work(rec.shard) // reading the edges can let a call pass
}

// add reports one edge, with the others of its call if it follows them.
func (j *SweepJob) add(rec *record, e locktable.Edge, passedOver, toPart bool) {
	var w *wire.Waiter
	if n := len(j.Reply.Waiters); n > 0 {
		w = j.Reply.Waiters[n-1]
	}
	if w == nil || w.Call != e.Call || w.Soft != e.Soft || w.ToSilentParts != toPart || deadlock.IDOf(w.Member.Id) != rec.id() {
		w = &wire.Waiter{Member: rec.member(), Call: e.Call, Shard: uint32(rec.shard.number), Epoch: rec.shard.epoch, Soft: e.Soft}
		w.ToSilentParts, w.Holds = toPart, rec.weight.holds
		// If cycles shared the check of a late call, each new one would have the older ones wait for another answer.
		w.PerCycle = passedOver || rec.waitingCall(e.Call).late
		if passedOver {
			w.Member = deadlock.Silent(rec.id())
		}
		j.Reply.Waiters = append(j.Reply.Waiters, w)
	}
	holder := recordOf(e.Blocker).id()
	w.HolderClients, w.HolderSeqs, w.Stamps = append(w.HolderClients, holder.Client), append(w.HolderSeqs, holder.Seq), append(w.Stamps, e.Stamp)
	j.gathered++
}

// sightAgain returns an edge and its waiter, or nil unless the edge has stood since it was gathered, and the waiter can be told or is passed over.
func (o *Owner) sightAgain(was *wire.Sighting) (*record, locktable.Edge) {
	if waiter := o.waiterOf(was.GetHop()); waiter != nil && (was.PassedOver || waiter.mayChoose(was.Hop.Call)) {
		if holder := o.find(deadlock.IDOf(was.Holder), waiter.shard); holder != nil {
			if e, found := waiter.locks.EdgeTo(holder.locks, was.Hop.Call); found && e.Stamp == was.Hop.Stamp {
				return waiter, e
			}
			if !o.isSilent(holder.client) {
				return nil, locktable.Edge{} // it can give a part back
			}
			if e, found := waiter.locks.EdgeToPart(holder.locks, was.Hop.Call); found && e.Stamp == was.Hop.Stamp {
				return waiter, e
			}
		}
	}
	return nil, locktable.Edge{}
}

// waiterOf returns nil unless the call still waits, in the same epoch.
func (o *Owner) waiterOf(hop *wire.Hop) *record {
	if s := o.shard(int(hop.GetShard())); o.serves(s) && s.epoch == hop.GetEpoch() {
		if rec := o.find(deadlock.IDOf(hop.GetWaiter()), s); rec != nil && rec.waitingCall(hop.GetCall()) != nil {
			return rec
		}
	}
	return nil
}
