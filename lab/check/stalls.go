package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/history"
)

// stallLimit is the most that one fault can add to a cycle at the default lease: after a longer silence a lease has ended it.
const stallLimit = 1500 * time.Millisecond

// stalls are the recent faults that delay messages, in the order in which they began.
type stalls []stall

type stall struct {
	note    string
	host    int32         // if it touches only that client
	silence time.Duration // for so long it keeps that client from every node, if the history says
	most    time.Duration // that it can add to a cycle
	among   []int32       // unless nil, it delays only a cycle whose members are all of these clients
	period
}

func stallOf(e *history.Event) stall {
	s := stall{note: e.Note, host: e.Host, most: stallLimit, period: period{e.At.Earliest, never}}
	if harm := e.More().Harm; harm != nil {
		s.silence = harm.Silence
	}
	return s
}

func (s *stalls) note(e *history.Event) {
	*s = slices.DeleteFunc(*s, func(old stall) bool { return old.to < e.At.Earliest.Add(-linger) })
	if e.Kind == history.Stall {
		*s = append(*s, stallOf(e))
	} else if i := slices.IndexFunc(*s, func(o stall) bool { return o.note == e.Note && o.to == never }); i >= 0 {
		(*s)[i].to = e.At.Latest
	}
}

// faultNear reports whether a fault was in force during p, or had ended less than before earlier.
func (c *Checker) faultNear(p period, before time.Duration) bool {
	p.from = p.from.Add(-before)
	return slices.ContainsFunc(c.stalls, func(s stall) bool { return s.overlaps(p) })
}

// faultFeltBy is faultNear without the faults of other clients than t's.
func (c *Checker) faultFeltBy(t *txn, p period, before time.Duration) bool {
	p.from = p.from.Add(-before)
	return slices.ContainsFunc(c.stalls, func(s stall) bool { return (s.host == 0 || t.host == 0 || s.host == t.host) && s.overlaps(p) })
}

// nodeFaultNear is faultNear for the faults that are not one client's.
func (c *Checker) nodeFaultNear(p period, before time.Duration) bool {
	p.from = p.from.Add(-before)
	return slices.ContainsFunc(c.stalls, func(s stall) bool { return s.host == 0 && s.overlaps(p) })
}

// mayHaveLostUntold reports whether a victim's locks can have gone before its client heard the verdict, though w, which waited
// for them, shows nothing of that. A fault must have kept that client from every node: for longer than its lease, or
// else until it was told, while w was of the same client or had another reason to wait (rule 15.2).
func (c *Checker) mayHaveLostUntold(t *txn, w *call) bool {
	untold, lease := period{t.believedAt(), t.told}, c.leaseOf(c.pulses[t.source])
	hidden := w.txn.host == t.host || w.joined()
	for b := range w.blockers {
		hidden = hidden || b.txn != t
	}
	return slices.ContainsFunc(c.stalls, func(s stall) bool {
		untilTold := s.silence > 0 && s.to >= untold.to.Add(-c.inTransit())
		return s.host == t.host && s.overlaps(untold) && (s.silence > lease || untilTold && hidden)
	})
}

// delays returns the stalls as cycles feel them. One that would have cost a member its locks under the default lease may add as much as a
// longer lease, so it is listed again, for the cycles among the clients that have one. One that is over within a second ends nothing either way.
//
// In a strict history faults come one at a time, and the 2 s have room for one. All that counts there is the silence of
// a client with a longer lease that has all the members, for as much as that lease is longer.
func (c *Checker) delays() (all stalls) {
	for _, o := range c.stalls {
		var among []int32
		var lease time.Duration
		for _, p := range c.pulses {
			if p.lease > defaultLease && (o.host == 0 || o.host == p.host) {
				among, lease = append(among, p.host), max(lease, p.lease)
			}
		}
		if c.config.Strict {
			if among != nil && o.host != 0 && o.silence > 0 {
				o.most, o.among = lease-defaultLease, among
				all = append(all, o)
			}
			continue
		}
		all = append(all, o)
		if among != nil && min(o.to, c.now).Sub(o.from) > time.Second {
			all = append(all, stall{note: fmt.Sprintf("%s under a lease of %v", o.note, lease), host: o.host, most: lease, among: among, period: o.period})
		}
	}
	return all
}

// delaysCycle reports whether s can hold up a cycle. A silent client loses the locks that any call on it is known to wait for,
// so its longer lease counts only if its fault may have kept all of the calls from leaving.
func (s stall) delaysCycle(cycle []link) bool {
	if s.among == nil {
		return slices.ContainsFunc(cycle, s.touches)
	}
	outsider := func(l link) bool { return l.waiter.ask.Host != 0 && !slices.Contains(s.among, l.waiter.ask.Host) }
	hadLeft := func(l link) bool { return s.host != 0 && s.from.Sub(l.waiter.ask.At.Latest) > scanEvery }
	return !slices.ContainsFunc(cycle, outsider) && !slices.ContainsFunc(cycle, hadLeft)
}

func (s stall) touches(l link) bool {
	host := l.waiter.ask.Host
	return s.host == 0 || host == 0 || host == s.host
}

// touching returns those that touch a cycle.
func (s stalls) touching(cycle []link) stalls {
	return slices.DeleteFunc(slices.Clone(s), func(o stall) bool { return !o.delaysCycle(cycle) })
}

// choices yields each way to divide s into those that touch a cycle and those that do not.
func (s stalls) choices(yield func(touching, avoided stalls) bool) { s.choose(nil, nil, yield) }

func (s stalls) choose(touching, avoided stalls, yield func(touching, avoided stalls) bool) (more bool) {
	if len(s) == 0 {
		return yield(touching, avoided)
	}
	return s[1:].choose(append(touching, s[0]), avoided, yield) &&
		(s[0].host == 0 || s[1:].choose(touching, append(avoided, s[0]), yield))
}

// excusing returns those that came before a cycle was late.
func (s stalls) excusing(closed clock.Time, limit time.Duration) (some stalls) {
	for _, o := range s {
		if o.to < closed {
			continue
		}
		if o.from > closed.Add(limit+some.extra(closed)) {
			break
		}
		some = append(some, o)
	}
	return some
}

// counted is the part of a stall that can excuse a cycle.
func (s stall) counted(closed clock.Time) period {
	from := max(s.from, closed)
	return period{from, min(s.to, from.Add(s.most))}
}

// extra is how much longer than 2 s a cycle may be seen to stand. There are two reasons.
//
// A fault that was in force as the closing call was sent may have held that call up, so the cycle closed later
// than its clients can tell. And rule 12 lets stalls that come one after another add up. One fault that comes later
// is no excuse, since the 2 s have room for it. Time under several faults at once counts once.
func (s stalls) extra(closed clock.Time) (extra time.Duration) {
	if len(s) == 0 || len(s) == 1 && !s.heldUp(closed) {
		return 0
	}
	until := closed
	for _, o := range s {
		p := o.counted(closed)
		extra, until = extra+max(p.to.Sub(max(p.from, until)), 0), max(until, p.to)
	}
	return extra
}

func (s stalls) heldUp(closed clock.Time) bool {
	return len(s) > 0 && s[0].from.Sub(closed) <= scanEvery
}

// why explains extra.
func (s stalls) why(closed clock.Time) string {
	extra, reason := s.extra(closed), "stalls came one after another"
	if extra == 0 {
		return ""
	}
	if s.heldUp(closed) {
		reason = "its closing call may have been held up"
	}
	var notes []string
	for _, o := range s {
		p := o.counted(closed)
		notes = append(notes, fmt.Sprintf("%s (from %v to %v of it)", o.note, round(p.from.Sub(closed)), round(p.to.Sub(closed))))
	}
	return fmt.Sprintf("%v because %s: %s", round(extra), reason, strings.Join(notes, "; "))
}

func round(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
