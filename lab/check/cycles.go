package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/history"
)

const (
	cycleLimit = 2 * time.Second
	scanEvery  = 100 * time.Millisecond
)

// A link is an unanswered call, and a granted claim that it certainly conflicts with.
type link struct {
	waiter *call
	holder *claim
}

func (l link) since() clock.Time { return max(l.waiter.ask.At.Latest, l.holder.answer.At.Latest) }

// certainlyWants leaves out what only a replacement would wait for, as the clients cannot be sure of that.
func (k *call) certainlyWants(b *claim) bool {
	return k.txn != b.txn && k.queues() && conflict(k.ask.Mode, b.mode) &&
		(slices.ContainsFunc(k.ask.Keys, b.span.Contains) || slices.ContainsFunc(k.ask.Ranges, b.span.Overlaps))
}

// A cycleSearch looks for a cycle of links that all existed at one time, among some of the transactions.
type cycleSearch struct {
	id     int
	since  clock.Time
	member func(*txn) bool
	allows func(link) bool // if not nil, only these
	home   *txn            // if not nil, the cycle must pass through it
	held   []*member       // some of home's claims
	path   []link
}

// offPath is the depth of a transaction that is known to lead to no cycle.
const offPath = -1

func (c *Checker) newSearch() int {
	c.searches++
	return c.searches
}

func (s *cycleSearch) from(t *txn) []link {
	if seen := t.search == s.id; seen || len(t.open) == 0 || !s.member(t) {
		if seen && t.depth != offPath && (s.home == nil || s.home == t) {
			return s.path[t.depth:]
		}
		return nil
	}
	t.search, t.depth = s.id, len(s.path)
	for _, k := range t.open {
		if cycle := s.through(k); cycle != nil {
			return cycle
		}
	}
	t.depth = offPath
	return nil
}

func (s *cycleSearch) through(k *call) []link {
	if k.ask.At.Latest > s.since {
		return nil
	}
	for b := range k.holders {
		l := link{k, b}
		if o := b.txn; o.search == s.id && o.depth == offPath || !s.follows(l) {
			continue
		}
		s.path = append(s.path, l)
		if cycle := s.from(b.txn); cycle != nil {
			return cycle
		}
		s.path = s.path[:len(s.path)-1]
	}
	return nil
}

func (s *cycleSearch) follows(l link) bool {
	return len(l.holder.txn.open) > 0 && l.since() <= s.since && l.waiter.certainlyWants(l.holder) &&
		(s.allows == nil || s.allows(l))
}

// around returns a shortest cycle through home. Most victims are on a short one, in a tangle that takes long to walk.
// Here path has the link by which each transaction was reached, at its depth.
func (s *cycleSearch) around(home *txn) (cycle []link) {
	home.search, home.depth, s.path = s.id, 0, []link{{}}
	s.held = home.crowded(make([]*member, 0, fewClaims))
	for i, t := 0, home; i < len(s.path); i++ {
		if i > 0 {
			t = s.path[i].holder.txn
		}
		last, found := s.spread(t, home)
		if !found {
			continue
		}
		for cycle, t = []link{last}, last.waiter.txn; t != home; t = s.path[t.depth].waiter.txn {
			cycle = append(cycle, s.path[t.depth])
		}
		slices.Reverse(cycle)
		return cycle
	}
	return nil
}

// spread adds to the path those whom t waits for, until one of them is home or is seen to wait for it.
func (s *cycleSearch) spread(t, home *txn) (toHome link, found bool) {
	for _, k := range t.open {
		if k.ask.At.Latest > s.since {
			continue
		}
		for b := range k.holders {
			switch o, l := b.txn, (link{k, b}); {
			case o != home && o.search == s.id || !s.follows(l) || !s.member(o):
			case o == home:
				return l, true
			default:
				o.search, o.depth, s.path = s.id, len(s.path), append(s.path, l)
				if back, found := s.shortcut(o); found {
					return back, true
				}
			}
		}
	}
	return link{}, false
}

// shortcut finds most links from t to home without going through all the holders of a hot key.
func (s *cycleSearch) shortcut(t *txn) (toHome link, found bool) {
	for _, k := range t.open {
		for _, m := range k.members[:min(len(k.members), fewClaims)] {
			for _, held := range s.held {
				if l := (link{k, &held.claim}); m != nil && m.crowd == held.crowd && s.follows(l) {
					return l, true
				}
			}
		}
	}
	return link{}, false
}

const fewClaims = 8

// crowded fills some with claims that t was granted in crowds.
func (t *txn) crowded(some []*member) []*member {
	for _, h := range t.holdings {
		for _, k := range h.calls {
			for _, m := range k.members {
				if m != nil && m.crowd != nil && m.held() && len(some) < cap(some) {
					some = append(some, m)
				}
			}
		}
	}
	return some
}

// limit is how long a cycle may stand that no recorded fault excuses.
func (c *Checker) limit() time.Duration { return cycleLimit + c.config.Stalls }

func (t *txn) reported() bool {
	return slices.ContainsFunc(t.open, func(k *call) bool { return k.reported })
}

// findStandingCycles looks for cycles whose members all counted on their locks, and all waited, for too long.
func (c *Checker) findStandingCycles() {
	alive := c.now.Add(-2 * scanEvery) // a recorder calls Err more often than that
	s := cycleSearch{id: c.newSearch(), since: c.now.Add(-c.limit())}
	s.member = func(t *txn) bool {
		return t.believedAt() >= alive && t.release == nil && !t.reported()
	}
	c.stuck = slices.DeleteFunc(c.stuck, func(t *txn) bool {
		t.stuck = len(t.open) > 0 && s.member(t)
		return !t.stuck
	})
	found := false
	for _, t := range c.stuck {
		if cycle := s.from(t); cycle != nil {
			found = true
			c.judgeCycle(cycle)
			for _, l := range s.path {
				l.waiter.txn.depth = offPath
			}
			s.path = nil
		}
	}
	if found {
		c.seekLate(c.stuck, s.member)
	}
}

// stoodUntil is until when k certainly waited, while its transaction held what w waited for.
func (c *Checker) stoodUntil(k, w *call) clock.Time {
	t := k.txn
	held := t.believedAt()
	// Only a strict history shows that a victim kept its locks until it was told.
	if c.config.Strict && t.told != 0 && !c.mayHaveLostUntold(t, w) {
		held = max(held, t.told)
	}
	if k.answer != nil {
		return min(held, k.answer.At.Earliest)
	}
	return held
}

func (c *Checker) judgeCycle(cycle []link) {
	standing := period{0, never}
	for i, l := range cycle {
		next := cycle[(i+1)%len(cycle)]
		standing = period{max(standing.from, l.since()), min(standing.to, c.stoodUntil(next.waiter, l.waiter))}
	}
	stood := standing.to.Sub(standing.from)
	c.report.LongestCycle = max(c.report.LongestCycle, stood)
	if stood <= cycleLimit {
		return
	}
	faults := c.delays().touching(cycle).excusing(standing.from, c.limit())
	extra, why := faults.extra(standing.from), faults.why(standing.from)
	if stood <= c.limit()+extra {
		if stood > cycleLimit+extra {
			why = strings.TrimSuffix(fmt.Sprintf("%v for stalls that were not recorded, and %s", c.config.Stalls, why), ", and ")
		}
		c.noteExcused(cycle, standing, why)
		return
	}
	c.listWhenBroken("ENDED", cycle, standing.from)
	var proof []*history.Event
	for i, l := range cycle {
		l.waiter.reported = true
		if i < 8 {
			proof = append(proof, l.holder.ask, l.holder.answer, l.waiter.ask, l.waiter.txn.belief)
		}
	}
	why = fmt.Sprintf("%s had stood for %v; faults excuse %s", describe(cycle, standing.from), stood, cmp.Or(why, "none of it"))
	if c.config.Strict {
		c.accuse(Broken, why, func() bool { return c.causes.holdsUpAnyCycle(standing) }, proof...)
	} else {
		c.violate(Broken, why, proof...)
	}
}

func describe(cycle []link, closed clock.Time) string {
	var tables []string
	for _, l := range cycle {
		tables = append(tables, l.waiter.table.id.String())
	}
	return fmt.Sprintf("a cycle of %d in tables %s that closed at %s", len(cycle), strings.Join(tables, ","), seconds(closed))
}

// listWhenBroken tells how long a cycle stood in the end: until a member was answered, or was gone.
func (c *Checker) listWhenBroken(verdict string, cycle []link, closed clock.Time) {
	if c.config.List == nil {
		return
	}
	cycle = slices.Clone(cycle)
	at := c.now
	var look func()
	look = func() {
		end, how := never, "the history ended"
		for _, l := range cycle {
			if k := l.waiter; k.answer != nil && k.answer.At.Earliest < end {
				end, how = k.answer.At.Earliest, k.answer.String()
			} else if k.txn.gone < end {
				end, how = k.txn.gone, k.txn.id.String()+" was released, or its Release had failed or its client died "+linger.String()+" before"
			}
		}
		if end > at && !c.finished {
			at = at.Add(scanEvery)
			c.agenda.Add(at, look)
			return
		}
		c.list(verdict, describe(cycle, closed), fmt.Sprint("stood for ", round(min(end, c.now).Sub(closed))), how)
	}
	c.agenda.Add(at, look)
}

func (c *Checker) noteExcused(cycle []link, standing period, why string) {
	stood := standing.to.Sub(standing.from)
	if slices.ContainsFunc(cycle, func(l link) bool { return !l.waiter.excused }) {
		c.report.Excused++
		c.listWhenBroken("EXCUSED", cycle, standing.from)
	}
	for _, l := range cycle {
		l.waiter.excused = true
	}
	if stood > c.report.LongestExcused {
		c.report.LongestExcused, c.report.Excuse = stood, fmt.Sprintf("It had %d members, and was allowed %s", len(cycle), why)
	}
}

// timeCycle counts the cycle that a victim's error has just broken, and reports whether the clients could be sure of one.
func (c *Checker) timeCycle(victim *call) (certain bool) {
	t := victim.txn
	t.open = append(t.open, victim)
	defer func() { t.open = t.open[:len(t.open)-1] }()
	member := func(o *txn) bool { return o == t || o.release == nil && !o.victim }
	// An old cycle first, lest a young one hide it. The young break no promise, so any of them will do.
	old := cycleSearch{id: c.newSearch(), since: c.now.Add(-c.limit()), member: member, home: t}
	cycle := old.from(t)
	isOld := cycle != nil
	if !isOld {
		young := cycleSearch{id: c.newSearch(), since: c.now, member: member}
		cycle = young.around(t)
	}
	if cycle == nil {
		return false
	}
	c.report.Verdicts[Broken].Evidence++
	if !victim.reported {
		c.judgeCycle(cycle)
	}
	if isOld && !victim.reported {
		c.seekLate(c.behind(t, member), member)
	}
	if cycle := slices.Clone(cycle); isOld && c.config.Strict {
		// Members that were in doubt just now will have shown by then whether they had kept their locks.
		c.agenda.Add(c.now.Add(outage), func() {
			if !victim.reported {
				c.judgeCycle(cycle)
			}
		})
	}
	return true
}
