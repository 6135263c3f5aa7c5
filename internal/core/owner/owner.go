package owner

import (
	"cmp"
	"fmt"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// Config is what never changes while a node runs.
type Config struct {
	Cluster string
	Former  []string // the ids of the clusters that it was recovered from
	Shards  int
	Memory  *locktable.Memory
	Shared  *Shared // nil if the node has no other Owner
	Secret  []byte  // the same on every node
	Seed    uint64  // for hashing keys
	// IdleLimit, unless 0, is how long a transaction may make no call while others wait for it here.
	IdleLimit time.Duration
	// MaxTxns is how many transactions one client may have at the node, each counted once for each of its shards. 0 is the default.
	MaxTxns int
	// Slice is about how many claims, calls or clients one step of a task deals with. 0 is the default; the simulator narrows it.
	Slice  int
	Bounds locktable.Bounds // zero, except in tests
	// EpochFences is how many fences an epoch is taken to have. It is 0, for all that fit, except in tests.
	EpochFences int64
	// Concurrently lets the Owner handle other events, runs work meanwhile, and returns the time once the caller has the Owner to itself again.
	// work touches nothing that an event changes. If it is nil, nothing comes in between.
	Concurrently func(work func()) clock.Time
}

// An Owner is the lock state of a node's shards, or of some of them (see package dispatch).
type Owner struct {
	config Config
	*Shared
	limits func(keyspace.Table) locktable.Limits
	now    clock.Time // of the event being handled

	leaseEnd    clock.Time
	lapsed      bool
	resumeBy    clock.Time // unless 0, the lapse is so new that links are kept: see Stalled
	settlements int        // records that are
	slowUntil   clock.Time

	shards      []*shard // by number; nil where the node has no state
	wakeQueues  []*shard // those that are letting one go
	closed      []*shard // those that keep calls out of a table
	routes      []*wire.Route
	unreachable map[string]uint64 // by the address of an owner

	clients           map[uint64]*client
	clientList        []*client // the same, in an order that a replay repeats
	nextRound         clock.Time
	nextReap          clock.Time
	nextWakeQueueStep clock.Time
	nextAdmit         clock.Time
	nextKill          clock.Time

	timers         timer         // the head of a ring, the first to end first
	untold         []*untoldLine // those that have calls, in the order of their turns
	untoldCalls    int           // in all of them
	returning      [][]watch     // a line for each caller that has any, in the order of their turns
	returningSince clock.Time    // it has not been empty since then
	nextReturn     clock.Time
	yields         []Yield // the most recent
	arriving       arrival
	seeking        seeking
	livePass       livePass

	tasks      []*task // in the order of their turns
	announcing announcing
	reaping    reaping
	takenUp    *wire.Request // see TakenUp

	lastLate       clock.Time // when a request was last read later than targetOfOne
	lastOverloaded clock.Time // and when one last came on a link that is overloaded

	relay      *deadlock.Relay
	newWaits   []newWait         // oldest first
	questions  []openQuestion    // oldest first
	unlisted   []*shard          // those whose blockers this round has yet to find
	listing    locktable.Listing // of the first
	lister     task
	unnotified []blocker // the rest of this round's blockers
	watched    []blocker // for the next round
	rounds     uint64
	rolls      uint32 // the number of the latest roll call
	unanswered unansweredCycles
	postponed  postponedProbes
	wantsSweep bool
	turns      turns
	killed     []killing
	deadlocks  []Deadlock // the most recent
	counts     Counts

	contention contention

	// Scratch space, so that a common request allocates nothing.
	reply     wire.Reply
	piggyback wire.Request
	request   locktable.Request
	keys      []keyspace.Key
	ranges    []locktable.HeldRange
	packed    []byte
	done      []byte
	edges     []locktable.Edge
	unused    []*record
}

// DefaultMaxTxns lets a client's 100,000 transactions each use ten of a node's shards.
const DefaultMaxTxns = 1_000_000

// New returns an Owner with no lease and no shards.
func New(config Config) *Owner {
	config.MaxTxns = cmp.Or(config.MaxTxns, DefaultMaxTxns)
	config.Slice = cmp.Or(config.Slice, locktable.DefaultSlice)
	config.EpochFences = cmp.Or(config.EpochFences, 1<<wire.FenceCountBits)
	o := &Owner{
		config: config,
		Shared: cmp.Or(config.Shared, NewShared()),
		limits: func(keyspace.Table) locktable.Limits {
			return locktable.Limits{Budget: keyspace.DefaultBudget, ExactLimit: keyspace.DefaultBudget}
		},
		lapsed:  true,
		shards:  make([]*shard, config.Shards),
		routes:  make([]*wire.Route, config.Shards),
		clients: map[uint64]*client{},
		relay:   deadlock.NewRelay(config.Secret),
	}
	o.announcing.changed = make([]uint32, config.Shards)
	o.announcing.slice, o.reaping.slice, o.lister.slice = o.announceSlice, o.reapSlice, o.listSlice
	o.livePass.slice = o.livePassSlice
	o.timers.prev, o.timers.next = &o.timers, &o.timers
	return o
}

// SetLimits changes the budgets and exact limits of tables.
func (o *Owner) SetLimits(limits func(keyspace.Table) locktable.Limits) { o.limits = limits }

// Due returns when Tick should next be called.
func (o *Owner) Due() clock.Time {
	if o.resumeBy != 0 {
		return o.resumeBy
	}
	due := min(o.nextRound, o.nextReap)
	if len(o.newWaits) > 0 {
		// Waits that fall due close together share one wake-up.
		due = min(due, o.newWaits[0].since.Add(probeDelay+probeDelay/2))
	}
	if first := o.timers.next; first.record != nil {
		due = min(due, first.ends.Add(time.Millisecond)) // likewise
	}
	if len(o.questions) > 0 {
		due = min(due, o.questions[0].lateAt.Add(time.Millisecond))
	}
	if len(o.closed) > 0 {
		due = min(due, o.nextAdmit)
	}
	if len(o.untold) > 0 {
		due = min(due, o.notices.Due().Add(time.Millisecond))
	}
	if len(o.returning) > 0 {
		due = min(due, o.nextReturn)
	}
	if len(o.killed) > 0 {
		due = min(due, o.nextKill)
	}
	if len(o.wakeQueues) > 0 {
		due = min(due, o.nextWakeQueueStep)
	}
	return o.resumeAt(due)
}

// Tick does what time alone has made due.
func (o *Owner) Tick(now clock.Time) {
	if o.Stalled(now) {
		return
	}
	if now >= o.nextReap || now >= o.nextRound {
		o.reap()
	}
	o.reviewHolders()
	o.noteLateAnswers()
	o.tellUntold()
	o.letReturn()
	if len(o.closed) > 0 && now >= o.nextAdmit {
		o.admit()
	}
	if len(o.wakeQueues) > 0 && now >= o.nextWakeQueueStep {
		o.tendWakeQueues()
	}
	o.resumeSearches()
	o.resumeNotices()
	o.notifyForNewWaits()
	if now >= o.nextRound {
		o.nextRound = now.Add(wire.Round)
		o.notifyBlockers()
	}
	if len(o.killed) > 0 && now >= o.nextKill {
		o.enforceKills()
	}
}

// Receive handles one request.
func (o *Owner) Receive(l *Link, r *wire.Request, now clock.Time) {
	if o.Stalled(now) {
		o.closeLinks()
	}
	if l.closed {
		return
	}
	if (r.Op == wire.Op_HELLO) != (l.client == nil) {
		o.refuse(l, "a link begins with one HELLO")
		return
	}
	if r.ProbeCredit != 0 {
		l.credit.probeLimit.Store(r.ProbeCredit)
	}
	if r.Op == wire.Op_HELLO {
		o.hello(l, r)
		return
	}
	owesReply := o.spend(l, r)
	o.noteRoundTrip(l, r)
	o.renew(l, r)
	switch r.Op {
	case wire.Op_RENEW:
		o.killKnown(l.client, r.Txn)
		o.send(l, o.newReply(wire.Kind_RENEWED))
	case wire.Op_LOOKUP:
		reply := o.newReply(wire.Kind_ROUTES)
		reply.Routes = o.lookup(r.Shards)
		o.send(l, reply)
	default:
		o.stepIfServed(l, r)
		o.stepForPiggybacks(l, r)
	}
	o.sendPiggybacks(l)
	l.unanswered++
	untoldCredit := owesReply && l.credit.spent.Load() > 0 // no reply has just told it
	if untoldCredit || l.unanswered > mostUnanswered {
		o.send(l, o.newReply(wire.Kind_RENEWED))
	}
}

// Calls that wait get no reply, and a client must not take a node that is reading thousands of them for a silent one.
// Nor must it run out of credit. One reply in so many costs next to nothing.
const mostUnanswered = 64

// servedFor returns the shard that r is for, or nil if r is to be dropped.
func (o *Owner) servedFor(r *wire.Request) *shard {
	if s := o.shard(int(r.Shard)); o.serves(s) && s.epoch == r.Epoch {
		return s
	}
	return nil
}

func (o *Owner) stepIfServed(l *Link, r *wire.Request) {
	o.stopIfSpent(o.shard(int(r.Shard)))
	if s := o.servedFor(r); s != nil {
		if l.client.deferred[recordKey(r.Txn, s.number)] != nil {
			o.putOff(l, r) // it must not overtake those
		} else if done := o.step(l, s, r); !done {
			o.putOff(l, r)
		}
		o.work(s)
	}
}

// step does what r asks, or one slice of that, and reports whether r is done with.
func (o *Owner) step(l *Link, s *shard, r *wire.Request) (done bool) {
	rec := l.client.records[recordKey(r.Txn, s.number)]
	if rec != nil {
		if rec.ending != nil {
			return false // what is left of it must not be taken for the whole
		}
		rec.steerWakeQueue()
		s.locks.KeepBelow(rec.locks, r.KeptBelow)
		if len(r.Kept) > 0 {
			o.keep(rec, r)
		}
	}
	switch r.Op {
	case wire.Op_KEEP:
		if rec != nil && r.Question != 0 && rec.stillAsks(r.Id, r.Question) {
			s.locks.Answer(rec.locks, r.Id)
		}
	case wire.Op_LOCK, wire.Op_LOCK_RANGE, wire.Op_LOCK_AVAILABLE, wire.Op_COUNT:
		if rec != nil && rec.locks.HasRangeToKeep() {
			return false // it could coarsen or pass a limit for entries that are about to go
		}
		o.call(l, s, rec, r)
	case wire.Op_WITHDRAW:
		o.answerWithdraw(l, rec, r)
	case wire.Op_ROLLBACK:
		return o.rollBack(l, rec, r)
	case wire.Op_UNLOCK:
		o.unlock(l, s, rec, r)
	case wire.Op_CHECK:
		var recordID int64
		if rec != nil {
			recordID = rec.recordID
		}
		o.answerByPiggyback(l, r.Txn, r.Id, recordID)
	case wire.Op_RELEASE:
		return o.answerRelease(l, rec, r)
	case wire.Op_FORK:
		if rec != nil {
			o.fork(rec, r)
		}
	case wire.Op_PROGRESS:
		if rec != nil && rec.holds {
			o.noteProgress(rec, r)
		}
	case wire.Op_YIELD:
		if rec != nil {
			o.noteYield(rec, r.Obstacle)
		}
	case wire.Op_IT_WAITS:
		if rec != nil {
			o.itWaits(l, rec, r)
		}
	case wire.Op_WATCH:
		o.watch(l, s, r)
	case wire.Op_WATCHERS:
		o.countWatchers(l, s, r)
	case wire.Op_CHECK_ROOT:
		o.checkRoot(l, s, deadlock.RootOf(r.Root))
	case wire.Op_PROBE:
		if rec != nil && deadlock.Plausible(r.Probe) {
			o.probe(rec, r.Probe)
		} else if rec != nil && r.Probe == nil {
			o.spare(rec, r.Id)
		}
	default:
		o.refuse(l, fmt.Sprintf("unknown operation %d", r.Op))
	}
	return true
}
