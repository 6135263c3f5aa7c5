package holder

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// A call on a sharded table asks one shard after another, so it can be held up at one while a deadlock awaits it at
// a later one. Once it has waited this long it sends scouts there. A scout waits for the holders of its keys, so probes
// and sweeps see it, but it reserves nothing and is never granted. So the order that keeps single calls apart still holds.
const scoutAfter = 250 * time.Millisecond

// Only the scouts of a transaction that blocks someone stay there. The owner turns any other away, and nudges the holders
// that it met. So the last call to join a cycle sets off a nudge, which brings out the next member's scouts, and so on round.
//
// One call can have a scout for every shard, and all who stand behind one holder fall due together. So scouts leave a few
// at a time: each tick, twice as many as were promptly turned away in the last.
const (
	leastPerTick, mostPerTick = 32, 1024
	urgentPerTick             = 256 // those that stay are not answered, so they get at least this
	mostRepeats               = 256 // these can go on for as long as a jam lasts
	keysPerScout              = 64  // so many keys count as another
	strainedCost              = 16  // at an owner that is behind
	// Such an owner gets one this often of transactions that block nobody.
	strainedGap = 100 * time.Millisecond
	// One transaction's scouts go again this often, in case a nudge was lost.
	repeatEvery = 250 * time.Millisecond
)

// A scoutLine has transactions whose scouts wait their turn.
type scoutLine int

const (
	urgent    scoutLine = iota // they block someone
	calm                       // they do not
	repeating                  // theirs have been already
	resting                    // theirs were turned away, and they go on to repeat one at a time
)

type scouting struct {
	lines      [resting + 1][]*Txn
	prompt     int // answers since the last tick
	nextRepeat clock.Time
}

type txnScouting struct {
	line       scoutLine // the one that sends its scouts: in any other it only has yet to be dropped
	inLine     [resting + 1]bool
	crowdedOut bool // an owner had no room for one, so periodic nudges make them no more urgent
}

func (s *scouting) join(line scoutLine, t *Txn) {
	if line != resting {
		t.scouting.line = line
	}
	if !t.scouting.inLine[line] {
		t.scouting.inLine[line], s.lines[line] = true, append(s.lines[line], t)
	}
}

func (s *scouting) leave(line scoutLine) *Txn {
	t := s.lines[line][0]
	t.scouting.inLine[line], s.lines[line][0], s.lines[line] = false, nil, s.lines[line][1:]
	return t
}

// hasShardsAhead reports whether c may yet wait at a shard that knows nothing of it.
func (c *Call) hasShardsAhead() bool {
	return c.op == wire.Op_LOCK && !c.noWait && !c.scouted && c.next < len(c.parts) && c.parts[c.next].shard != c.parts[len(c.parts)-1].shard
}

// planScouts puts t in line once a call of it has waited long enough.
func (h *Holder) planScouts(t *Txn) {
	for _, c := range t.callsIfSharded() {
		switch {
		case !c.hasShardsAhead() || len(c.requests) > 0 && c.requests[0].alone: // nobody waits for what it holds
		case len(c.requests) == 0 || !c.requests[0].waits() || c.Waited+h.now.Sub(c.requests[0].since) < scoutAfter:
			h.watch(t)
		default:
			c.scouted, c.unscouted, t.scouting.crowdedOut = true, c.parts[c.next:], false
			h.lineUp(t)
		}
	}
}

// lineUp has all the scouts of t go that are not out.
func (h *Holder) lineUp(t *Txn) {
	switch t.retryScouts(); {
	case t.owesScouts() == nil:
	case h.now < t.blocking:
		h.scouting.join(urgent, t)
	default:
		h.scouting.join(calm, t)
	}
}

// repeat has those that were turned away go again, once all have been.
func (h *Holder) repeat(t *Txn) (some bool) {
	if t.owesScouts() != nil {
		return false
	}
	if t.retryScouts(); t.owesScouts() == nil {
		return false
	}
	h.scouting.join(repeating, t)
	return true
}

// hurryScouts is for a transaction that blocks someone, perhaps newly.
func (h *Holder) hurryScouts(t *Txn, newly bool) {
	if slices.ContainsFunc(t.callsIfSharded(), func(c *Call) bool { return len(c.scouts) > 0 }) {
		h.watch(t)
	}
	if t.scouting.crowdedOut && !newly {
		h.repeat(t)
	} else {
		h.lineUp(t)
	}
}

// scoutAgain follows a grant, be it of one part. Another transaction's scout may have found those keys free, and that can close a cycle.
func (h *Holder) scoutAgain(t *Txn) {
	if slices.ContainsFunc(t.callsIfSharded(), func(c *Call) bool { return len(c.refused) > 0 }) {
		h.lineUp(t)
	}
}

func (t *Txn) retryScouts() {
	for _, c := range t.callsIfSharded() {
		if len(c.refused) > 0 {
			c.unscouted, c.refused = append(slices.Clip(c.unscouted), c.refused...), nil
		}
	}
}

// repeatScouts puts the next transaction in line whose scouts were turned away.
func (h *Holder) repeatScouts() {
	for s := &h.scouting; len(s.lines[resting]) > 0 && h.now >= s.nextRepeat; {
		if h.repeat(s.leave(resting)) {
			s.nextRepeat = h.now.Add(repeatEvery)
		}
	}
}

// owesScouts returns a call whose unscouted parts begin with one that is still ahead of it, or nil.
func (t *Txn) owesScouts() *Call {
	for _, c := range t.callsIfSharded() {
		ending := c.next == len(c.parts) || len(c.requests) > 0 && c.requests[0].op == wire.Op_WITHDRAW
		for ; len(c.unscouted) > 0; c.unscouted = c.unscouted[1:] {
			if !ending && c.unscouted[0].shard > c.parts[c.next].shard {
				return c
			}
		}
	}
	return nil
}

// sendScouts sends one tick's worth.
func (h *Holder) sendScouts() {
	h.repeatScouts()
	s := &h.scouting
	pace := min(max(2*s.prompt, leastPerTick), mostPerTick)
	s.prompt = 0
	h.sendLine(urgent, max(pace, urgentPerTick))
	h.sendLine(calm, pace)
	h.sendLine(repeating, min(pace, mostRepeats))
}

// sendLine sends one scout of each transaction in turn, so that wide calls do not hold up narrow ones.
func (h *Holder) sendLine(line scoutLine, turns int) {
	for s := &h.scouting; turns > 0 && len(s.lines[line]) > 0; {
		t := s.leave(line)
		c := t.owesScouts()
		if c == nil || t.scouting.line != line {
			continue
		}
		s.join(line, t)
		p := c.unscouted[0]
		to := &h.shards[p.shard]
		strained := to.bound && (to.link.overloaded || !to.open(h.now))
		if turns--; strained && (line == repeating || c.mayBeMoving() || line == calm && !to.link.sparesScout(h.now)) {
			continue
		}
		if turns -= p.keys / keysPerScout; strained {
			turns -= strainedCost
		}
		c.unscouted = c.unscouted[1:]
		h.scout(c, p)
		h.watch(t)
	}
}

// mayBeMoving is false once an owner has read the request of c and not answered. At one that is behind, its age says nothing.
func (c *Call) mayBeMoving() bool {
	if len(c.requests) == 0 {
		return true
	}
	r := c.requests[0]
	return r.stake.shard.bound && (!r.sent || r.stake.shard.link.echo < r.since)
}

// sparesScout lets a few through to an owner that is behind. Without any, nobody on a cycle that lies all ahead would be nudged.
func (l *Link) sparesScout(now clock.Time) bool {
	if now < l.nextScout || l.silent(now) {
		return false
	}
	l.nextScout = now.Add(strainedGap)
	return true
}

// A scout is a request for one part of a call.
type scout struct {
	request
	of    *Call
	part  part
	stays bool // as it last asked to
}

func (h *Holder) scout(c *Call, p part) {
	s := &scout{of: c, part: p}
	s.request = request{stake: h.stake(c.txn, &h.shards[p.shard]), scout: s, op: wire.Op_SCOUT, since: h.now}
	c.scouts = append(c.scouts, s)
	h.ask(&s.request)
}

func (s *scout) fillIn(out *wire.Request, now clock.Time) {
	c := s.of
	s.stays = now < c.txn.blocking
	out.Table, out.Mode, out.Level, out.Label = uint64(c.table), uint32(c.mode), c.level, c.txn.Label
	out.Keys, out.Blocks = c.packed[s.part.start:s.part.end], s.stays
}

// recallScouts takes back those of c up to the given shard.
func (h *Holder) recallScouts(c *Call, upTo int) {
	c.scouts = slices.DeleteFunc(c.scouts, func(s *scout) bool {
		switch {
		case s.part.shard > upTo:
			return false
		case !s.isOut(c):
		case s.sent:
			h.withdraw(&s.request)
		default:
			s.remove()
		}
		return true
	})
}

// scoutAnswered handles a verdict or a refusal. If the keys pass a limit, the call will be told so itself.
func (h *Holder) scoutAnswered(s *scout, l *Link, reply *wire.Reply) {
	c := s.of
	s.remove()
	c.scouts = slices.DeleteFunc(c.scouts, func(o *scout) bool { return o == s })
	switch st := s.stake; {
	case c.isFailing():
	case reply.Status == wire.Status_DEADLOCK && !h.judged(c, reply.Probe):
		h.scout(c, s.part)
	case reply.Status == wire.Status_TURNED_AWAY || reply.Status == wire.Status_OVER_MEMORY:
		if h.now.Sub(clock.Time(reply.Echo)) < l.slowness/2+TickEvery/2 {
			h.scouting.prompt++
		}
		t := c.txn
		t.scouting.crowdedOut = t.scouting.crowdedOut || s.stays
		if c.refused = append(c.refused, s.part); !s.stays && h.now < t.blocking {
			h.hurryScouts(t, true) // the nudge came while this one was on its way
		} else {
			h.scouting.join(resting, t)
		}
		if reply.Tenure == 0 && st.tenure == 0 && len(st.requests) == 0 {
			h.removeStake(st) // nothing is there to release, and the call must stop at that gate like any other
		}
	}
}

// reweighsScouts reports whether t is to tell its scouts' owners what it weighs now. At each shard that its call comes to,
// that would cost the square of their number. So it waits until it blocks someone and stands still, as on a cycle.
func (t *Txn) reweighsScouts(now clock.Time) bool {
	return now < t.blocking && !slices.ContainsFunc(t.callsIfSharded(), func(c *Call) bool {
		return len(c.scouts) > 0 && (c.mayBeMoving() || now.Sub(c.requests[0].since) < scoutAfter)
	})
}
