package holder

import (
	"slices"
	"time"

	"rowlock/internal/wire"
)

// A call on a sharded table asks one shard after another, so it can be held up at one while a deadlock awaits it at
// a later one. Once it has waited this long it sends scouts there. A scout waits for the holders of its keys, so probes
// and sweeps see it, but it reserves nothing and is never granted. So the order that keeps single calls apart still holds.
const scoutAfter = 250 * time.Millisecond

// hasShardsAhead reports whether c may yet wait at a shard that knows nothing of it.
func (c *Call) hasShardsAhead() bool {
	return c.op == wire.Op_LOCK && !c.noWait && !c.scouted && c.next < len(c.parts) && c.parts[c.next].shard != c.parts[len(c.parts)-1].shard
}

// mayWaitTwice reports whether t can be waiting in several places.
func (t *Txn) mayWaitTwice() bool {
	return len(t.calls) > 1 || len(t.calls) == 1 && len(t.calls[0].scouts) > 0
}

func (h *Holder) sendScouts(t *Txn) {
	for _, c := range t.calls {
		switch {
		case !c.hasShardsAhead() || len(c.requests) > 0 && c.requests[0].alone: // nobody waits for what it holds
		case len(c.requests) == 0 || !c.requests[0].waits() || c.Waited+h.now.Sub(c.requests[0].since) < scoutAfter:
			h.watch(t)
		default:
			c.scouted = true
			for _, p := range c.parts[c.next:] {
				if p.shard != c.parts[c.next].shard {
					h.scout(c, p)
				}
			}
			t.changed = true
		}
	}
}

// A scout is a request for one part of a call.
type scout struct {
	request
	of   *Call
	part part
}

func (h *Holder) scout(c *Call, p part) {
	s := &scout{of: c, part: p}
	// Nobody queues behind it, so its owner needs no FORK.
	s.request = request{stake: h.stake(c.txn, &h.shards[p.shard]), scout: s, op: wire.Op_SCOUT, since: h.now, forked: true}
	c.scouts = append(c.scouts, s)
	h.ask(&s.request)
}

func (s *scout) fillIn(out *wire.Request) {
	c := s.of
	out.Table, out.Mode, out.Level, out.Label = uint64(c.table), uint32(c.mode), c.level, c.txn.Label
	out.Keys = c.packed[s.part.start:s.part.end]
}

// recallScouts takes back those of c up to the given shard.
func (h *Holder) recallScouts(c *Call, upTo int) {
	c.scouts = slices.DeleteFunc(c.scouts, func(s *scout) bool {
		switch {
		case s.part.shard > upTo:
			return false
		case s.sent:
			h.withdraw(&s.request)
		default:
			s.remove()
		}
		return true
	})
}

// scoutAnswered handles a verdict or a refusal. What an owner refuses a scout it will refuse the call, or else the call waits there itself.
func (h *Holder) scoutAnswered(s *scout, reply *wire.Reply) {
	c := s.of
	s.remove()
	c.scouts = slices.DeleteFunc(c.scouts, func(o *scout) bool { return o == s })
	if reply.Status == wire.Status_DEADLOCK && !h.judged(c, reply.Probe) {
		h.scout(c, s.part)
	}
}
