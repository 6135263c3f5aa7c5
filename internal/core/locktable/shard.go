package locktable

import (
	"cmp"
	"slices"
	"sync"

	"rowlock/internal/clock"
	"rowlock/internal/core/fifo"
	"rowlock/internal/core/keyspace"
)

// Limits are a table's settings. They are read on each use, and lowering one takes no lock away.
type Limits struct {
	Budget     int  // entries in the writing modes that stay exact; at least 1
	ExactLimit int  // entries in all; a value below the budget means the budget
	KeepGaps   bool // coarsen into several ranges that leave the widest gaps open
}

// Bounds say how soon a call is overdue, and a gate closes. Only tests set them, so that a handful of transactions
// reaches them. A zero stands for the usual value.
type Bounds struct {
	Passes      uint8 // in place of maxPasses
	LaterRanges uint8 // in place of maxLaterRanges
	Permits     int   // in place of mostPermits
	Few         int   // see gateBounds
	Burst       int   // in place of manyCalls
	Front       int   // in place of queueFront
}

// Config is what a shard needs from its owner.
type Config struct {
	Memory *Memory
	Limits func(keyspace.Table) Limits
	Seed   uint64 // keeps clients from choosing keys or ranges that unbalance an index
	Slice  int    // unless 0, in place of DefaultSlice
	Bounds Bounds
	// Done is told, from Work or MakeWay, that a waiting call was granted or has failed. It must not re-enter the shard.
	Done func(t *Txn, call uint64, r Result)
	// Queuing, unless nil, is told when what Txn.Queuing says of a holder's call has changed. It may ask that, and no more.
	Queuing func(t *Txn, call uint64)
	// Wanted, unless nil, is told that a call has been parked on a holder that is not Active. It must not re-enter the shard.
	Wanted func(holder *Txn, by Waiter)
	// Contested, unless nil, is told that a provisional grant is in the way of a call. It must not re-enter the shard.
	Contested func(holder *Txn, id uint64, insists bool)
	// Ask, unless nil, is told that a call now waits only for [Shard.Answer]. It must not re-enter the shard.
	Ask func(t *Txn, call uint64)
	// Woken, unless nil, is told that reading an edge of t has woken a call, so that Work must follow. It must not re-enter the shard.
	Woken func(t *Txn)
	// Now, unless nil, dates what ClosedGates reports. It decides nothing.
	Now func() clock.Time
}

// A Shard is all the tables of one shard. It is not safe for concurrent use.
type Shard struct {
	config      Config
	tables      map[keyspace.Table]*table
	mostTables  int
	txns        slotSet[*Txn]
	forks       slotSet[*Txn]   // those that are, or have been, waiting in several places
	contended   slotSet[*table] // those with waiting calls
	closed      slotSet[*gate]  // those with calls outside
	shardedGate gate
	nextClosed  int
	keptOut     int

	due, runQueue line     // calls to look at again
	wakeQueue     line     // likewise, but not yet
	gathered      uint32   // how often calls have joined it
	dropped       []*claim // still in their indexes
	unordered     slotSet[*index]
	unmerged      slotSet[*holding] // see mergeKept
	settling      slotSet[*Txn]     // see KeepBelow
	absorbing     slotSet[*holding] // those with a backlog: see absorbed.go
	insisting     []insistence      // the first is the one that Work goes on with

	clock    uint64 // orders calls and claims
	crowd    int    // see noteStop
	youngest uint64 // the age of the last call to wait
	inquiry  uint64 // counts the searches for obstacles: see isBlockedBy

	used, charged int64 // bytes: in use, and taken from config.Memory
	rationed      bool

	sighted map[*holding]*sighted // those to which some call may remember an edge

	scratch struct {
		plan plan
		call call
		has  []possession
		keys []keyspace.Key

		doubts doubts
		fresh  *freshPlan // unless nil, the one that is being made
	}
}

// A Txn is one transaction's state in one shard. It must not be used after Release.
type Txn struct {
	Data any // the owner's
	ID   TxnID

	shard        *Shard
	holdings     []*holding
	byTable      map[keyspace.Table]*holding // only if there are many
	calls        []*call                     // by id
	provisions   []provision                 // likewise
	lead         Lead
	entries      int // held and asked for, in all tables: its size, when memory is short
	locked       int64
	keptBelow    uint64 // its client will give back no grant with a lower id
	seen         uint64 // the last Walk that reported a hard edge to it
	seenAhead    uint64 // the last that reported a soft one
	listed       uint64 // the last Listing that found it
	waiting      int32
	opening      uint64 // the id of a call: see opens
	shed         uint32 // how often it has let go of locks
	lapses       uint32 // and of one that a call waited for
	leastStamp   uint32 // see stamp.go
	slot         slot
	forkSlot     slot
	settlingSlot slot
	forked       bool
	ending       bool // see Dismantle
	holder       bool // it holds locks, here or elsewhere, or may at any moment; otherwise it is a newcomer
	emptyHanded  bool // it is past its first call, and so past the gates, but holds nothing: it does not go first
	coarsened    bool
	partsPass    bool // see provisional.go
	state        State
	spares       uint32 // see admitStaged
	roots        uint16 // how often NewRoot has been called
}

var txns = sync.Pool{New: func() any { return new(Txn) }}

// NewShard returns an empty shard.
func NewShard(c Config) *Shard {
	return &Shard{config: c, crowd: defaultCrowd, tables: map[keyspace.Table]*table{}, shardedGate: c.Bounds.newShardedGate()}
}

// Reconfigure gives s other functions to call. The rest of c must be as it was.
func (s *Shard) Reconfigure(c Config) { s.config = c }

func (s *Shard) tick() uint64 {
	s.clock++
	return s.clock
}

// Begin returns a new transaction, or nil if memory is exhausted.
func (s *Shard) Begin() *Txn {
	if !s.admit(txnBytes, 0) {
		return nil
	}
	s.used += txnBytes
	t := txns.Get().(*Txn)
	t.shard = s
	s.txns.add(t, &t.slot)
	return t
}

// DefaultSlice is how many claims or calls a Walk, or Dismantle, looks at in one step. That takes some tens of microseconds.
const DefaultSlice = 256

func (s *Shard) slice() int { return cmp.Or(s.config.Slice, DefaultSlice) }

// findCall returns where the call with that id is among those of t, or would be.
func (t *Txn) findCall(id uint64) (at int, found bool) {
	return slices.BinarySearchFunc(t.calls, id, func(c *call, id uint64) int { return cmp.Compare(c.id, id) })
}

func (t *Txn) call(id uint64) *call {
	if i, found := t.findCall(id); found {
		return t.calls[i]
	}
	return nil
}

func (t *Txn) addCall(c *call) {
	i, _ := t.findCall(c.id)
	t.calls = slices.Insert(t.calls, i, c)
}

func (t *Txn) removeCall(c *call) {
	i, found := t.findCall(c.id)
	if !found || t.calls[i] != c {
		panic(brokenIndex + "a call to be removed is not among its transaction's")
	}
	t.calls = fifo.Trim(fifo.Delete(t.calls, i))
}

// Withdraw ends a call that is waiting or staged, and reports whether there was one. Done is not told.
// It also frees what the call has been granted as a part. A revocable grant stays: see [Shard.Revoke].
func (s *Shard) Withdraw(t *Txn, call uint64) bool {
	c := t.call(call)
	if c != nil {
		s.cancel(c)
	}
	if !t.Revocable(call) {
		s.takeBack(t, call)
	}
	s.reconcile()
	return c != nil
}

// noteLoss must follow when h has let go of locks, and its tally is up to date.
func (s *Shard) noteLoss(h *holding) {
	s.replan(h)
	s.reclassify(h)
	h.txn.shed++
}

// Dismantle takes one slice of its calls and locks from a transaction that is too large to release in one step,
// and reports whether it still is. Once it has reported that, t must only be dismantled further or released.
// withdrawn is told of each call that it ends.
func (s *Shard) Dismantle(t *Txn, withdrawn func(call uint64)) (more bool) {
	if !t.ending && t.entries+len(t.calls)+len(t.holdings) <= s.slice() {
		return false
	}
	t.ending = true
	s.settling.remove(&t.settlingSlot)
	for n := s.slice(); n > 0 && len(t.holdings) > 0; n-- {
		switch h := t.holdings[len(t.holdings)-1]; {
		case len(t.calls) > 0:
			c := t.calls[len(t.calls)-1]
			s.cancel(c)
			withdrawn(c.id)
		case len(h.claims) > 0:
			s.letGo(h, h.claims[len(h.claims)-1].value)
			t.changeAllStamps()
			h.forgetSightings()
		default:
			delete(t.byTable, h.table.id)
			t.holdings = pop(t.holdings)
			s.freeHolding(h)
		}
	}
	s.reconcile()
	return len(t.holdings) > 0
}

// Release ends t and withdraws its calls. From then on nothing of it blocks anyone; Work frees its memory.
func (s *Shard) Release(t *Txn) {
	for len(t.calls) > 0 {
		s.cancel(t.calls[len(t.calls)-1])
	}
	for _, h := range t.holdings {
		s.freeHolding(h)
	}
	s.txns.remove(&t.slot)
	s.forks.remove(&t.forkSlot)
	for i := range t.provisions {
		s.used -= shareBytes * int64(len(t.provisions[i].shares))
	}
	s.settling.remove(&t.settlingSlot)
	s.used -= provisionBytes*int64(len(t.provisions)) + stagedBytes*int64(t.spares)
	*t = Txn{provisions: emptied(t.provisions), holdings: emptied(t.holdings), calls: emptied(t.calls)}
	txns.Put(t)
	s.used -= txnBytes
	s.reconcile()
}

// Memory returns the bytes that the shard uses.
func (s *Shard) Memory() int64 { return s.used }

// Close gives all memory back. Neither s nor its transactions may be used again.
func (s *Shard) Close() {
	s.config.Memory.Free(s.charged)
	*s = Shard{config: s.config}
}
