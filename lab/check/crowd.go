package check

import (
	"math"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// A crowd is the claims on a key that more than one has been made on.
//
// Each of n waiters may be in the way of every other, and a backlog has no time or room for n² edges. So they share
// a roll of who came and went, from which one's blockers are worked out if a judgement needs them.
type crowd struct {
	table   *table
	key     keyspace.Key
	slot    slot
	roll    *roll
	present int
	most    int                          // that were present at once
	began   clock.Time                   // of the oldest transaction that has been
	grants  int                          // so far
	changes int                          // arrivals and departures so far
	holders [keyspace.NumModes][]*member // those present that were granted, and are not being unlocked
}

// A roll lists members in order of arrival, and only grows. When most have left, the crowd starts another.
type roll struct {
	members []*member
	granted []*member // those of them that were, in any order
}

// A member is one claim in a crowd.
type member struct {
	claim
	crowd         *crowd // nil once it has left
	joinedCrowd   *crowd
	arrived, left int // in crowd.changes
	found, grants int // the crowd's present and grants as it arrived
	asked         clock.Time
	met           []stretch // has everyone who was present while it may have waited
}

type stretch struct {
	roll *roll
	from int
}

// gather returns the crowd of a key that has a slot, which it forms if the key had only one claim.
func (c *Checker) gather(s *slot) *crowd {
	if s.nth == crowded {
		return c.keys.crowds.all[s.id]
	}
	k, nth := c.keys.calls.all[s.id], int(s.nth)
	g := &crowd{table: k.table, key: k.ask.Keys[nth], began: never, roll: &roll{members: make([]*member, 0, 2)}}
	s.id, s.nth = c.keys.crowds.add(g), crowded
	g.slot = *s
	if m := g.join(k, nth, c.now); m.held() {
		g.grant(m)
	}
	return g
}

func (g *crowd) join(k *call, nth int, now clock.Time) *member {
	if len(g.roll.members) >= 2*g.present+8 {
		g.startRoll(now)
	}
	g.present++
	g.changes++
	g.most, g.began = max(g.most, g.present), min(g.began, k.txn.began)
	m := &member{claim: k.claim(nth), crowd: g, joinedCrowd: g, arrived: g.changes, left: math.MaxInt, found: g.present - 1, grants: g.grants, asked: k.asked}
	g.roll.members = append(g.roll.members, m)
	if k.members == nil {
		k.members = make([]*member, len(k.ask.Keys))
	}
	k.members[nth] = m
	if k.mayWait(now) {
		m.met = []stretch{{g.roll, 0}}
	}
	return m
}

func (g *crowd) startRoll(now clock.Time) {
	old := g.roll.members
	g.roll = &roll{members: make([]*member, 0, 2*g.present+8), granted: slices.Concat(g.holders[:]...)}
	for _, m := range old {
		if m.crowd == nil {
			continue
		}
		g.roll.members = append(g.roll.members, m)
		if m.mayWait(now) {
			m.met = append(m.met, stretch{g.roll, g.present})
		}
	}
}

func (g *crowd) grant(m *member) {
	holders := &g.holders[m.mode.Index()]
	g.grants++
	*holders, g.roll.granted = append(*holders, m), append(g.roll.granted, m)
}

// ungrant takes k from the holders. A call that names the key twice is there twice.
func (g *crowd) ungrant(k *call) {
	holders := &g.holders[k.mode.Index()]
	*holders = slices.DeleteFunc(*holders, func(m *member) bool { return m.call == k })
}

func (c *Checker) leave(m *member) {
	g := m.crowd
	g.changes++
	m.crowd, m.left = nil, g.changes
	if m.held() {
		g.ungrant(m.call)
	}
	g.present--
	if g.present == 0 {
		c.keys.remove(g.slot)
		c.keys.crowds.remove(g.slot.id)
	}
}

// heldBy reports whether k's transaction is known to hold the key already, in k's mode or a stronger one.
func (g *crowd) heldBy(k *call) bool {
	if len(k.calls) == 1 {
		return false // no other call of its has keys here
	}
	return slices.ContainsFunc(g.holders[k.mode.Index():], func(holders []*member) bool {
		return slices.ContainsFunc(holders, func(o *member) bool { return o.txn == k.txn && doesFor(o.mode, k.mode) })
	})
}

// rivalHolders yields the granted claims that are present and conflict with m, which is present too.
func (m *member) rivalHolders(yield func(*claim) bool) {
	for i, holders := range m.crowd.holders {
		if !conflict(m.mode, keyspace.Modes[i]) {
			continue
		}
		for _, o := range holders {
			if o.txn != m.txn && !yield(&o.claim) {
				return
			}
		}
	}
}

// isBlockedBy reports whether o, a rival on a roll that m met, was present while m was and before its wait had ended.
func (m *member) isBlockedBy(o *member, until clock.Time) bool {
	return o.left > m.arrived && o.arrived < m.left && o.asked <= until && o.txn != m.txn && conflict(m.mode, o.mode)
}

func (m *member) blockers(until clock.Time, yield func(*claim) bool) (more bool) {
	for _, s := range m.met {
		for _, o := range s.roll.members[s.from:] {
			if o.asked > until {
				return true
			}
			if m.isBlockedBy(o, until) && !yield(&o.claim) {
				return false
			}
		}
	}
	return true
}

func (m *member) grantedBlockers(until clock.Time, yield func(*claim) bool) (more bool) {
	for _, s := range slices.Backward(m.met) {
		for _, o := range slices.Backward(s.roll.granted) {
			if m.isBlockedBy(o, until) && !yield(&o.claim) {
				return false
			}
		}
	}
	return true
}
