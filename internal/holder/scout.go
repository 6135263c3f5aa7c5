package holder

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/wire"
)

// A call on a sharded table asks one shard after another, so it can be held up at one while a deadlock awaits it at
// a later one. Once it has waited this long it sends scouts there. A scout waits for the holders of its keys, so probes
// and sweeps see it, but it reserves nothing and is never granted. So the order that keeps single calls apart still holds.
const scoutAfter = 250 * time.Millisecond

// Only the scouts of a transaction that blocks someone stay there. The owner turns any other away, and nudges the holders
// that it met. So the last call to join a cycle sets off a nudge, which brings out the next member's scouts, and so on round.
//
// One call can have a scout for every shard, and all who stand behind one holder fall due together. So scouts leave a few
// at a time, and only so many are out, since a new connection or a common deadline moves them all at once.
const (
	scoutsPerTick = 256
	calmPerTick   = 32 // of those that will be turned away
	keysPerScout  = 64 // so many keys count as another
	strainedCost  = 16 // at an owner that is behind
	mostScouts    = 8192
	// One transaction's scouts go again this often, in case a nudge was lost.
	repeatEvery = 250 * time.Millisecond
)

// scouting has the transactions whose scouts wait their turn.
type scouting struct {
	urgent, others, refused []*Txn
	out                     int
	nextRepeat              clock.Time
}

// hasShardsAhead reports whether c may yet wait at a shard that knows nothing of it.
func (c *Call) hasShardsAhead() bool {
	return c.op == wire.Op_LOCK && !c.noWait && !c.scouted && c.next < len(c.parts) && c.parts[c.next].shard != c.parts[len(c.parts)-1].shard
}

// planScouts puts t in line once a call of it has waited long enough.
func (h *Holder) planScouts(t *Txn) {
	for _, c := range t.calls {
		switch {
		case !c.hasShardsAhead() || len(c.requests) > 0 && c.requests[0].alone: // nobody waits for what it holds
		case len(c.requests) == 0 || !c.requests[0].waits() || c.Waited+h.now.Sub(c.requests[0].since) < scoutAfter:
			h.watch(t)
		default:
			c.scouted, c.unscouted = true, c.parts[c.next:]
			if h.scouting.others = append(h.scouting.others, t); h.now < t.blocking {
				h.hurryScouts(t)
			}
		}
	}
}

// hurryScouts is for a transaction that blocks someone.
func (h *Holder) hurryScouts(t *Txn) {
	if slices.ContainsFunc(t.calls, func(c *Call) bool { return len(c.scouts) > 0 }) {
		h.watch(t)
	}
	if t.retryScouts(); !t.urgent && t.owesScouts() != nil {
		t.urgent, h.scouting.urgent = true, append(h.scouting.urgent, t)
	}
}

// scoutAgain follows a grant, be it of one part. Another transaction's scout may have found those keys free, and that can close a cycle.
func (h *Holder) scoutAgain(t *Txn) {
	if !slices.ContainsFunc(t.calls, func(c *Call) bool { return len(c.refused) > 0 }) {
		return
	}
	t.retryScouts()
	h.scouting.others = append(h.scouting.others, t)
}

func (t *Txn) retryScouts() {
	for _, c := range t.calls {
		if len(c.refused) > 0 {
			c.unscouted, c.refused = append(c.refused, c.unscouted...), nil
		}
	}
}

// repeatScouts puts the next transaction in line whose scouts were turned away.
func (h *Holder) repeatScouts() {
	for s := &h.scouting; len(s.others) == 0 && len(s.refused) > 0 && h.now >= s.nextRepeat; {
		t := s.refused[0]
		s.refused[0], s.refused, t.refused = nil, s.refused[1:], false
		if t.retryScouts(); t.owesScouts() != nil {
			s.others, s.nextRepeat = append(s.others, t), h.now.Add(repeatEvery)
		}
	}
}

// owesScouts returns a call whose unscouted parts begin with one that is still ahead of it, or nil.
func (t *Txn) owesScouts() *Call {
	for _, c := range t.calls {
		withdrawn := len(c.requests) > 0 && c.requests[0].op == wire.Op_WITHDRAW
		for ; len(c.unscouted) > 0; c.unscouted = c.unscouted[1:] {
			if !withdrawn && c.unscouted[0].shard > c.parts[c.next].shard {
				return c
			}
		}
	}
	return nil
}

// sendScouts sends one tick's worth.
func (h *Holder) sendScouts() {
	h.repeatScouts()
	for s, turns, calm := &h.scouting, scoutsPerTick, calmPerTick; turns > 0; turns-- {
		line, urgent := &s.others, len(s.urgent) > 0 && s.out < mostScouts
		if urgent {
			line = &s.urgent
		} else if len(s.others) == 0 {
			return
		}
		t := (*line)[0]
		c := t.owesScouts()
		if c == nil {
			(*line)[0], *line, t.urgent = nil, (*line)[1:], t.urgent && !urgent
			continue
		}
		p := c.unscouted[0]
		to := &h.shards[p.shard]
		strained := to.bound && (h.now < to.link.window.strained || !to.open(h.now))
		if !urgent && (calm == 0 || s.out >= mostScouts) {
			return
		}
		if !urgent && strained {
			*line = append((*line)[1:], t)
			continue
		}
		if turns -= p.keys / keysPerScout; strained {
			turns -= strainedCost
		}
		if c.unscouted = c.unscouted[1:]; !urgent {
			calm--
		}
		h.scout(c, p)
		if h.watch(t); turns <= 1 {
			*line = append((*line)[1:], t) // or a huge call would hold up all the others
		}
	}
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
	// Nobody queues behind it, so its owner needs no FORK.
	s.request = request{stake: h.stake(c.txn, &h.shards[p.shard]), scout: s, op: wire.Op_SCOUT, since: h.now, forked: true}
	c.scouts = append(c.scouts, s)
	h.scouting.out++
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
		case s.sent && s.stake.txn.err != errReleased: // or its release follows at once
			h.withdraw(&s.request)
		default:
			s.remove()
		}
		h.scouting.out--
		return true
	})
}

// scoutAnswered handles a verdict or a refusal. If the keys pass a limit, the call will be told so itself.
func (h *Holder) scoutAnswered(s *scout, reply *wire.Reply) {
	c := s.of
	s.remove()
	c.scouts = slices.DeleteFunc(c.scouts, func(o *scout) bool { return o == s })
	h.scouting.out--
	switch st := s.stake; {
	case reply.Status == wire.Status_DEADLOCK && !h.judged(c, reply.Probe):
		h.scout(c, s.part)
	case reply.Status == wire.Status_OVER_MEMORY:
		t := c.txn
		if c.refused = append(c.refused, s.part); !s.stays && h.now < t.blocking {
			h.hurryScouts(t) // the nudge came while this one was on its way
		} else if !t.refused {
			t.refused, h.scouting.refused = true, append(h.scouting.refused, t)
		}
		if reply.Tenure == 0 && st.tenure == 0 && len(st.requests) == 0 {
			h.removeStake(st) // nothing is there to release, and the call must stop at that gate like any other
		}
	}
}

// reweighsScouts reports whether t is to tell its scouts' owners what it weighs now. At each shard that its call comes to,
// that would cost the square of their number. So it waits until it blocks someone and stands still, as on a cycle.
func (t *Txn) reweighsScouts(now clock.Time) bool {
	return now < t.blocking && !slices.ContainsFunc(t.calls, func(c *Call) bool {
		return len(c.scouts) > 0 && (len(c.requests) == 0 || now.Sub(c.requests[0].since) < scoutAfter)
	})
}
