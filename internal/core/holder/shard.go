package holder

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// A shard is what the client knows of one: where it is, and who has a branch in it.
type shard struct {
	number uint32
	epoch  uint64
	origin uint64
	link   *Link // the owner of that epoch, or nil
	bound  bool  // link has announced the epoch on its present connection
	place  int   // in link.shards, if so
	frozen bool  // as in wire.Served

	generation uint64 // of the newest connection that has announced the epoch, or 0

	away      bool       // it has not been healthy for awayAfter
	tried     bool       // its first connection has been made, or has failed
	trusted   clock.Time // what earlier connections promised
	kept      clock.Time // how long their lock tables keep the locks
	leased    clock.Time // and how far they renewed the client's lease
	doubtEnds clock.Time // when the branches that are in doubt are given up
	downSince clock.Time // 0 while all is well
	resent    clock.Time // when the last request left that was sent again on binding

	backlog   backlog
	watches   map[deadlock.TxnID]*watch // by obstacle
	unnamed   []*placeLine              // of those watches: the ones that the owner has yet to hear of
	branches  []*branch
	believers int // branches that hold locks and have no doubt of it
	doubters  int
	unchecked bool // some of those may not have asked the owner
	lastUse   clock.Time
	wanted    bool
}

// awayAfter allows for the first connection to a shard, which takes a few round trips when nothing is wrong.
// One that replaces a connection that ended while the shard was not in use takes as long, and counts as a first.
func (s *shard) awayAfter() time.Duration {
	if s.tried {
		return TickEvery
	}
	return wire.LongAfter
}

func (s *shard) trustedUntil() clock.Time {
	if s.bound {
		return max(s.trusted, s.link.trusted)
	}
	return s.trusted
}

// vouchesForGrants reports whether what has been granted on the present connection still stands. An owner that takes a lock away
// only undertakes to end the connection. So the promise of another connection says nothing: it may have been made afterwards.
func (s *shard) vouchesForGrants(now clock.Time) bool { return s.bound && now < s.link.trusted }

func (s *shard) keptUntil() clock.Time {
	if s.bound {
		return max(s.kept, s.link.kept)
	}
	return s.kept
}

func (s *shard) leasedUntil() clock.Time {
	if s.bound {
		return max(s.leased, s.link.leased)
	}
	return s.leased
}

// healthy is false until the owner has read all that it was sent again. A new connection alone proves nothing:
// one after another could renew the lease and never get as far as the call that closes a cycle.
func (s *shard) healthy(now clock.Time) bool {
	return s.answers(now) && s.link.echo >= s.resent
}

func (s *shard) answers(now clock.Time) bool { return s.bound && !s.frozen && !s.link.silent(now) }

func (s *shard) downFor(now clock.Time) time.Duration {
	if s.downSince == 0 || s.healthy(now) {
		return 0
	}
	return now.Sub(s.downSince)
}

// downTooLong gives more time to an owner that is in touch: after a break, its queue can use up all that was left.
// It need not have said that it is overloaded, since it says that only to the links that ask for much.
func (s *shard) downTooLong(now clock.Time) bool {
	down := s.downFor(now)
	if down < giveUpAfter {
		return false
	}
	l := s.link
	catchingUp := l != nil && (s.bound && !s.frozen || !l.welcomed) && !l.needsDial(now)
	return !catchingUp || down >= giveUpAtLast
}

func (s *shard) inUse() bool {
	return len(s.branches) > 0 || s.backlog.line.Len() > 0 || len(s.watches) > 0
}

// want has Tick tend s from now on.
func (h *Holder) want(s *shard) {
	s.lastUse = h.now
	if s.wanted {
		return
	}
	if h.Idle() {
		h.ticked = h.now // the time without ticks was no pause
	}
	s.wanted, h.wanted = true, append(h.wanted, s)
	if !s.bound {
		s.tried = s.tried && s.link.welcomed
		h.tend(s)
	}
}

// stillWanted keeps up the search for a missing shard for a while after its last call has given up.
func (s *shard) stillWanted(now clock.Time) bool {
	if !s.inUse() && (s.downSince == 0 || now.Sub(s.lastUse) > giveUpAfter) {
		s.wanted, s.downSince, s.away = false, 0, false
	}
	return s.wanted
}

func (s *shard) unavailable() error {
	switch {
	case s.link == nil:
		return fmt.Errorf("%w: shard %d has no owner yet", ErrUnavailable, s.number)
	case s.link.trouble != nil:
		return fmt.Errorf("%w: shard %d, last at %s: %s", ErrUnavailable, s.number, s.link.addr, s.link.trouble.Error())
	}
	return fmt.Errorf("%w: shard %d, last at %s, does not answer", ErrUnavailable, s.number, s.link.addr)
}

// tend keeps up a wanted shard's lease and connection, and reports whether all is well with it.
func (h *Holder) tend(s *shard) bool {
	h.checkTrust(s)
	if s.bound && s.inUse() {
		h.renew(s.link)
		h.tendBacklog(s)
		h.namePlaces(s)
		h.spendCredit(s.link)
	}
	s.tried = s.tried || s.link != nil && s.link.dialFailed
	h.setAway(s, s.downFor(h.now) >= s.awayAfter())
	if s.healthy(h.now) {
		s.downSince, s.tried = 0, true
		return true
	}
	h.noteDown(s)
	if s.link != nil {
		h.reach(s.link)
	}
	if s.downTooLong(h.now) {
		// Had the lease not been renewed, it would by now have ended those that hold locks here.
		err, pastLease := s.unavailable(), s.downFor(h.now) >= s.holdersPatience(h.config.Lease)
		for _, br := range s.awaited() {
			h.failCalls(br.txn, err, func(c *Call) bool { return c.givesUpOn(br, pastLease) })
		}
	}
	return false
}

// holdersPatience is how long a call waits for s if its transaction has locks there. A longer lease rides out the client's own
// trouble. A frozen shard is not that, and it breaks no cycle, so it is waited for no longer than anyone else would.
func (s *shard) holdersPatience(lease time.Duration) time.Duration {
	if s.frozen {
		return min(lease, DefaultLease)
	}
	return lease
}

// awaited leaves out the releases that go on in the background, which pile up while a shard is away.
func (s *shard) awaited() (branches []*branch) {
	for _, br := range s.branches {
		if len(br.txn.calls) > 0 {
			branches = append(branches, br)
		}
	}
	return branches
}

func (h *Holder) noteDown(s *shard) {
	if s.downSince == 0 && s.wanted {
		s.downSince = h.now
		if s.bound && s.link.silent(h.now) {
			// An idle link may have been silent for long, but nobody has tried another connection yet.
			s.downSince = max(s.link.owedSince, h.now.Add(-silentAfter-TickEvery))
		}
	}
}

// route takes in hearsay about where shards are. An older epoch is never news. The same one can be:
// the owner may have been found through a seed, whose address need not always lead to the same node.
func (h *Holder) route(routes []*wire.Route) {
	for _, r := range routes {
		if int(r.Shard) >= len(h.shards) {
			continue
		}
		s := &h.shards[r.Shard]
		if r.Epoch < s.epoch || r.Epoch == s.epoch && s.bound {
			continue
		}
		h.unbind(s)
		if r.Epoch > s.epoch {
			s.generation = 0
		}
		s.epoch, s.link = r.Epoch, h.link(r.Addr)
		if s.wanted {
			h.dial(s.link)
		}
	}
}

func (h *Holder) unbind(s *shard) {
	if s.bound {
		h.noteDown(s)
		s.trusted, s.kept, s.leased, s.bound = s.trustedUntil(), s.keptUntil(), s.leasedUntil(), false
		shards, last := s.link.shards, len(s.link.shards)-1
		shards[s.place], shards[last].place = shards[last], s.place
		s.link.shards = shards[:last]
		s.link.credit.forget(s)
	}
}

// unbindLeavers unbinds the shards that an announcement says have left l, or have begun another epoch there.
func (h *Holder) unbindLeavers(l *Link, r *wire.Reply) {
	if !r.OnlyChanges {
		h.unbindMissing(l, r.Serving)
		return
	}
	for _, a := range r.Serving {
		if int(a.Shard) >= len(h.shards) {
			continue
		}
		if s := &h.shards[a.Shard]; s.link == l && s.epoch != a.Epoch {
			h.unbind(s)
		}
	}
}

func (h *Holder) unbindMissing(l *Link, served []*wire.Served) {
	epochs := make(map[uint32]uint64, len(served))
	for _, a := range served {
		epochs[a.Shard] = a.Epoch
	}
	for _, s := range slices.Clone(l.shards) {
		if epochs[s.number] != s.epoch {
			h.unbind(s)
		}
	}
}

// hangUpFenced looks for a node that goes by two addresses. An epoch has one owner, so of two connections that announce it,
// the newer has fenced the older. What that still delivers is older than all that has been done since, and must not be read.
func (h *Holder) hangUpFenced(l *Link, served []*wire.Served) {
	for _, a := range served {
		if int(a.Shard) >= len(h.shards) {
			continue
		}
		switch s := &h.shards[a.Shard]; {
		case a.Epoch != s.epoch:
		case l.generation < s.generation:
			h.hangup(l)
			return
		case s.bound && s.link != l:
			h.hangup(s.link)
		}
	}
}

func (h *Holder) bindAll(l *Link, served []*wire.Served) {
	for _, a := range served {
		if int(a.Shard) >= len(h.shards) || a.Epoch == 0 {
			continue
		}
		s := &h.shards[a.Shard]
		if a.Epoch > s.epoch || a.Epoch == s.epoch && !s.bound {
			h.bind(s, l, a)
		} else if a.Epoch == s.epoch && a.Frozen {
			s.frozen = true
		}
	}
}

// startAfresh is for a shard that has lost its state. That settles every release, and undoes every request.
func (h *Holder) startAfresh(s *shard) {
	var cause error // made only if needed: a failover brings thousands of shards to a client that uses none of them
	for _, br := range slices.Clone(s.branches) {
		if br.hasLocks() {
			if cause == nil {
				cause = fmt.Errorf("shard %d lost its state", s.number)
			}
			h.lose(br, cause)
		}
	}
	for _, br := range slices.Clone(s.branches) {
		if t := br.txn; br.belief >= releasing {
			h.removeBranch(br)
			h.finishReleases(t)
		}
	}
	h.takeBack(s)
	s.trusted, s.kept, s.leased = 0, 0, 0
}

func (h *Holder) bind(s *shard, l *Link, a *wire.Served) {
	h.unbind(s)
	h.checkTrust(s)
	if a.Origin != s.origin {
		h.startAfresh(s)
	}
	s.epoch, s.origin, s.link, s.bound, s.frozen = a.Epoch, a.Origin, l, true, a.Frozen
	s.place, l.shards = len(l.shards), append(l.shards, s)
	s.generation, s.resent = l.generation, 0
	if sent := h.resendAll(s); sent {
		l.renewed = h.now
		h.markResent(s) // calls that wait get no reply
	} else {
		s.downSince = 0
		if s.inUse() {
			h.renew(l)
		}
	}
	h.resumeTrust(s)
	for _, w := range s.sortedWatches() {
		h.sendWatch(w)
		w.nameAgain()
	}
	h.setAway(s, false)
	if s.backlog.line.Len() > 0 {
		h.serveBacklog(s)
	}
}

// resendAll keeps the order in which the requests were made, and reports whether there were any.
func (h *Holder) resendAll(s *shard) bool {
	var all []*request
	for _, br := range s.branches {
		for _, r := range br.requests {
			all, r.putOff, r.hurried = append(all, r), false, false
		}
		br.txn.missedProbes = br.txn.missedProbes || br.asked
		h.reportAgain(br)
		h.tellKeptAgain(br)
	}
	slices.SortFunc(all, func(a, b *request) int { return cmp.Compare(a.id, b.id) })
	for _, r := range all {
		patient := r.alone || r.sent && (r.passive || r.granted)
		h.forgetAnswers(r)
		if patient && r.op != wire.Op_WITHDRAW {
			s.link.credit.again.join(r)
		} else if line := h.lineFor(r); line != nil {
			line.join(r)
		} else {
			h.letIn(r.branch)
			h.resend(r)
		}
	}
	return len(all) > 0
}
