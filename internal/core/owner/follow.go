package owner

import (
	"cmp"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// A shard follows its long waits, to say afterwards who was in their way. Most waits are not looked at when a key changes hands,
// so it looks at them by the clock. The times are exact all the same: a holder's share begins when it got its lock, and ends when it let go.
// A holder that comes and goes between two looks is not named, and nobody else is charged for it.
//
//	0 ms    W waits for A.
//	50 ms   The first look finds A.             A's share begins at 0.
//	310 ms  A releases, and B gets the key.
//	325 ms  A has let go, so W is looked at.    A's share ends at 310, and B's begins there.
//	900 ms  B releases, and W gets the key.     B's share ends, and the wait goes into the history.
const (
	followAfter = wire.LongAfter / 2
	lookEvery   = wire.LongAfter / 4
	// leastShare keeps a hot key's holders from being named by the chance of a look.
	leastShare = lookEvery / 5

	// A settlement can have tens of thousands of waiters. Once half the places are taken, only a few more are for any one holder or key.
	mostFollowed, mostAlike = 256, 8
	// newPerRound are looked at, which is 2,560 a second. Any others are missed.
	newPerRound   = 64
	looksPerSlice = 32
)

// following is a shard's state of that. Each round looks at the followed waits, and then takes up new ones.
type following struct {
	young   []youngWait // those that have begun since about followAfter ago, in order. Most have ended
	watched map[*locktable.Wait]*followed
	waits   []*followed // those of the watched that have a place, and any that have ended since the last round
	next    clock.Time  // when the next slice is due, or 0
	inRound bool
	left    int // the waits at the front that the round has yet to come to
	passed  int // the young ones at the front that it has dealt with
	mayTake int // of those
}

type youngWait struct {
	*locktable.Wait
	serial uint64
}

type followed struct {
	PastWait
	wait   *locktable.Wait // nil once it has ended
	traced bool            // its client is told of each share. It then has a followed from its start, even if that finds no place

	present  Share       // without a holder, it says since when none has been named
	began    clock.Time  // the present share
	letGo    *clock.Time // the present holder's, or nil
	lookedAt clock.Time
}

// of returns nil for a wait that is not watched.
func (p *following) of(w *locktable.Wait) *followed {
	if !w.Watched {
		return nil
	}
	return p.watched[w]
}

func (p *following) watch(w *locktable.Wait) *followed {
	f := &followed{wait: w, began: w.Since, PastWait: PastWait{
		Waiter: w.Branch.ID, Label: w.Branch.Label, Table: w.Holding.Table.ID, Began: w.Since, Yielded: w.Manner == wire.Manner_AWAIT,
	}}
	if p.watched == nil {
		p.watched = map[*locktable.Wait]*followed{}
	}
	w.Watched, p.watched[w] = true, f
	return f
}

// watchedEnded is locktable.Config.WatchedEnded.
func (s *shard) watchedEnded(w *locktable.Wait) {
	if f := s.following.of(w); f != nil {
		f.wait, f.Ended = nil, s.now
		delete(s.following.watched, w)
	}
}

// expectLongWait follows the beginning of each wait. Unless that is traced, a short one pays only for its place among the young.
func (s *shard) expectLongWait(w *locktable.Wait, traced bool) {
	p := &s.following
	if w.Manner == wire.Manner_SHADOW {
		return
	}
	p.young, p.next = append(p.young, youngWait{w, w.Serial()}), cmp.Or(p.next, s.now.Add(followAfter))
	if traced {
		// It is told now, and not with its answer: a call that times out or loses its owner gets none, and those waits matter most.
		f := p.watch(w)
		f.traced = true
		s.blame(f, s.firstBlock(w), 0)
	}
}

// followWaits does one slice of a round.
func (s *shard) followWaits() {
	p := &s.following
	if !p.inRound {
		p.inRound, p.left, p.mayTake = true, len(p.waits), newPerRound
	}
	const lookEffort = 8 // to pass over a wait takes 1
	for effort := min(s.o.slice, looksPerSlice) * lookEffort; effort > 0; effort-- {
		if p.left > 0 {
			p.left, effort = p.left-1, effort-lookEffort
			s.lookAgain(p.left)
			continue
		} else if p.passed == len(p.young) || p.young[p.passed].isShort(s.now) {
			p.endRound(s.now)
			return
		}
		w := p.young[p.passed]
		switch p.passed++; {
		case w.hasEnded():
		case p.mayTake == 0 || len(p.waits) == mostFollowed:
			s.o.history.miss(s.now)
		default:
			p.mayTake, effort = p.mayTake-1, effort-lookEffort
			s.takeUp(w.Wait)
		}
	}
}

func (w youngWait) hasEnded() bool { return w.Serial() != w.serial }

func (w youngWait) isShort(now clock.Time) bool {
	return !w.hasEnded() && now.Sub(w.Since) < followAfter
}

func (p *following) endRound(now clock.Time) {
	lately := p.passed
	p.young, p.passed = slices.Delete(p.young, 0, p.passed), 0
	if p.inRound, p.next = false, now.Add(lookEvery); lately+len(p.young)+len(p.waits)+len(p.watched) == 0 {
		*p = following{} // which gives back the memory of a crowd
	}
}

func (s *shard) takeUp(w *locktable.Wait) {
	p, block := &s.following, s.firstBlock(w)
	f := p.of(w)
	if block != nil && len(p.waits) >= mostFollowed/2 && p.hasEnoughLike(block) {
		s.o.history.miss(s.now)
		return
	} else if f == nil {
		f = p.watch(w)
	}
	p.waits = append(p.waits, f)
	s.blame(f, block, leastShare)
}

func (p *following) hasEnoughLike(block *locktable.Block) bool {
	alike, keys := 0, block.Keys.Short()
	for i := 0; i < len(p.waits) && alike < mostAlike; i++ {
		f := p.waits[i]
		if block.Blocker != nil && f.present.Holder == block.Blocker.ID || f.Table == block.Table && f.Keys == keys {
			alike++
		}
	}
	return alike == mostAlike
}

// lookAgain costs no search while the same holder has given nothing up.
func (s *shard) lookAgain(i int) {
	p := &s.following
	if f := p.waits[i]; f.wait == nil {
		s.o.history.addWait(f.conclude())
		p.waits = slices.Delete(p.waits, i, i+1)
	} else if f.letGo == nil || f.hasLetGo() || f.present.Queued {
		s.blame(f, s.firstBlock(f.wait), leastShare)
	}
}

func (f *followed) hasLetGo() bool { return f.letGo != nil && *f.letGo >= f.lookedAt }

// blame takes what a look has found in the way, which may be nil. It names a new holder only if that has had its lock for so long.
func (s *shard) blame(f *followed, block *locktable.Block, least time.Duration) {
	defer func() { f.lookedAt = s.now }()
	if block != nil && f.Mode == 0 {
		f.Mode, f.Keys = block.Mode, block.Keys.Short()
	}
	isNamed := block != nil && block.Blocker != nil
	if isNamed && block.Blocker.ID == f.present.Holder {
		return
	}
	wasNamed := f.endShare(s.now)
	unnamedSince := f.began
	if isNamed = isNamed && s.now.Sub(block.Since) >= least; isNamed {
		// A call that is ahead has no Since, and a range can be older than this part of it. But the last look would have named either.
		f.began = max(f.began, min(block.Since, s.now), f.lookedAt.Add(-least))
	}
	if wasNamed && (!isNamed || f.began.Sub(unnamedSince) >= leastShare) {
		s.tellBlocker(f, f.wait, nil, unnamedSince)
	}
	if isNamed {
		f.present = Share{Holder: block.Blocker.ID, Label: block.Blocker.Label, Keys: block.Keys.Short(), Gap: block.Gap, Queued: block.Queued}
		f.letGo = block.Blocker.LetGo()
		s.tellBlocker(f, f.wait, block, f.began)
	}
}

// endShare reports whether there was a holder.
func (f *followed) endShare(now clock.Time) bool {
	if f.letGo == nil {
		return false
	} else if f.hasLetGo() {
		now = min(now, *f.letGo)
	}
	f.present.Lasted = now.Sub(f.began)
	f.addShare(f.present)
	f.present, f.letGo, f.began = Share{}, nil, now
	return true
}

// tellBlocker tells a traced call who has been in its way since some time, or with nil that nobody is known to be.
func (s *shard) tellBlocker(f *followed, w *locktable.Wait, block *locktable.Block, since clock.Time) {
	if !f.traced {
		return
	}
	b := branchOf(w.Branch)
	reply := s.newNotice(wire.Kind_BLOCKER, b)
	if reply.Id, reply.WaitedNs = w.ID, int64(s.now.Sub(since)); block != nil {
		reply.Blocker = s.blocker(block)
	}
	s.tell(b, reply)
}

// endTrace comes before the answer to a wait. Without it, the client would charge the last holder up to that answer.
func (s *shard) endTrace(w *locktable.Wait) {
	if f := s.following.of(w); f != nil && f.hasLetGo() && s.now.Sub(*f.letGo) >= leastShare {
		s.tellBlocker(f, w, nil, *f.letGo)
	}
}

// conclude returns a copy, which keeps nothing of the lock table.
func (f *followed) conclude() *PastWait {
	f.endShare(f.Ended)
	return new(f.PastWait)
}

// stopFollowing is for the end of an epoch. The clients ask again in the next, where those are new waits.
func (s *shard) stopFollowing() {
	for _, f := range s.following.waits {
		f.Ended = cmp.Or(f.Ended, s.now)
		s.o.history.addWait(f.conclude())
	}
	s.following = following{}
}

// A PastWait is a long one that has ended. It is never changed.
type PastWait struct {
	Waiter       deadlock.TxnID
	Label        string
	Table        keyspace.Table
	Mode         keyspace.Mode  // 0 if nothing was found in its way
	Keys         keyspace.Range // where it was first found stopped: see keyspace.Range.Short
	Began, Ended clock.Time
	Granted      bool
	Yielded      bool    // its transaction had, and waited holding nothing
	Shares       []Share // the longest few, in their order
}

// A Share is the part of a wait for which one transaction was in its way.
type Share struct {
	Holder      deadlock.TxnID
	Label       string
	Keys        keyspace.Range
	Lasted      time.Duration
	Gap, Queued bool // as in locktable.Block
}

const mostShares = 4

func (w *PastWait) addShare(share Share) {
	if i := slices.IndexFunc(w.Shares, func(o Share) bool { return o.Holder == share.Holder }); i >= 0 {
		w.Shares[i].Lasted += share.Lasted
	} else if w.Shares = append(w.Shares, share); len(w.Shares) > mostShares {
		shortest := slices.MinFunc(w.Shares, func(a, b Share) int { return cmp.Compare(a.Lasted, b.Lasted) })
		w.Shares = slices.DeleteFunc(w.Shares, func(o Share) bool { return o == shortest })
	}
}
