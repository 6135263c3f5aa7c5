package holder

import (
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

const (
	// DefaultLease is for Config.Lease.
	DefaultLease = wire.DefaultLease
	// TickEvery is how often Tick must be called while the Holder is not Idle.
	TickEvery = wire.Tick
	// WithdrawPatience is how long a caller waits after Withdraw, to hear whether the grant won the race, before Abandon.
	// An owner that has not answered by then is slow by any measure.
	WithdrawPatience = 3 * wire.LongAfter / 2

	renewEvery = wire.RenewEvery
	// A node that has owed an answer this long is sent no new transactions, and is soon dialled again:
	// TCP would take over a second to retransmit.
	silentAfter = 300 * time.Millisecond
	// After this long without a shard, a transaction that holds locks elsewhere stops waiting for it.
	// It is past what a broken connection may take, and short of the lease.
	giveUpAfter = (wire.LongestBreak + DefaultLease) / 2
	// Or this long, if its owner is catching up. That is short of what a cycle may last.
	giveUpAtLast = (DefaultLease + wire.CycleBound) / 2
	// An aborted transaction keeps its locks this long, to undo its work. The contract allows a second,
	// and the release must fit in that too: at a busy owner one has taken 150 ms.
	undoGrace = 820 * time.Millisecond
)

// Env is what a Holder acts on. None of its methods may block or call the Holder.
type Env interface {
	// Dial makes one attempt to connect, and reports it by Connected or DialFailed. Attempts may overlap.
	Dial(addr string)
	// Finished hands a call back, with its outcome. The Holder does not touch it again.
	Finished(*Call)
	// Ended says that a transaction has been aborted or released.
	Ended(*Txn)
}

// Config is what never changes while a client runs.
type Config struct {
	Token            []byte // wire.TokenLen secret bytes
	Seeds            []string
	Cluster          string // the name or the id that its cluster must have; if empty, that of the first seed to answer
	Lease            time.Duration
	Slice            int  // unless 0, how many calls one step may fail; the simulator narrows it
	StepsAsideAtOnce bool // for the simulator, where hardly a call would reach maxGiveWays
}

// A Holder is all the state of one client.
type Holder struct {
	config Config
	env    Env
	id     uint64
	now    clock.Time // of the event being handled
	ticked clock.Time
	woke   clock.Time // when a tick last showed that the client had stood still
	closed bool

	cluster string
	shards  []shard  // empty until a node has answered
	wanted  []*shard // those in use, or that were lately

	links      map[string]*Link
	linkList   []*Link // the same, in an order that a replay repeats
	turn       int     // whom to ask next for routes
	nextLookup clock.Time
	pruneAt    int // see pruneLinks
	generation uint64

	txns     map[uint64]*Txn // those with branches
	watched  []*Txn          // those that Tick must look at
	failing  []*Txn          // those that have ended, and have calls left for Work to fail
	followed int             // the branches that followShards has gone through in this tick
	unused   []*branch
	lastID   uint64
	lastCall uint64

	probeLine []*Txn // those that are to start a periodic probe

	roots roots

	// Scratch space, so that a request allocates nothing.
	out       wire.Request
	piggyback wire.Reply
	also      []byte
	gathering wire.Op // see together
	gathered  []*Link
	hurrying  bool // see sendHurried
}

// New returns a Holder that starts to look for its seeds at the first Tick.
func New(config Config, env Env) *Holder {
	h := &Holder{config: config, env: env, id: wire.ClientID(config.Token), links: map[string]*Link{}, txns: map[uint64]*Txn{}}
	for _, seed := range config.Seeds {
		h.link(seed)
	}
	return h
}

// ID returns the client's part of its transactions' ids.
func (h *Holder) ID() uint64 { return h.id }

// Shards returns how many the cluster has, or 0 until a node has said. No call may start before that.
func (h *Holder) Shards() int { return len(h.shards) }

// Open returns how many transactions have asked for something and are not yet confirmed as released.
func (h *Holder) Open() int { return len(h.txns) }

// Idle reports whether Tick has nothing to do until another call starts.
func (h *Holder) Idle() bool { return len(h.shards) > 0 && len(h.wanted) == 0 && len(h.watched) == 0 }

// Tick does what time alone has made due.
func (h *Holder) Tick(now clock.Time) {
	h.now = now
	if gap := now.Sub(h.ticked); gap > renewEvery {
		h.excusePause(gap - TickEvery)
	} else if h.stoodStill() {
		h.excuseFirstDials(gap - TickEvery)
	}
	if h.stoodStill() {
		h.woke = now
	}
	h.startProbes(now.Sub(h.ticked))
	h.ticked = now

	var missing []uint32
	// Tending a shard can add others.
	for i := 0; i < len(h.wanted); i++ {
		s := h.wanted[i]
		if healthy := h.tend(s); !healthy {
			missing = append(missing, s.number)
		}
	}
	h.wanted = slices.DeleteFunc(h.wanted, func(s *shard) bool { return !s.stillWanted(now) })
	if len(missing) > 0 || len(h.shards) == 0 {
		h.lookup(missing)
	}

	watched := h.watched
	h.watched, h.followed = nil, 0
	for _, t := range watched {
		t.watched = false
		h.tendTxn(t)
	}
}

// stoodStill reports whether the next tick is so late that answers may be lying unread in the client's own sockets.
func (h *Holder) stoodStill() bool { return h.now.Sub(h.ticked) > 3*TickEvery }

// excuseFirstDials is for a shorter pause, which can still take all the time that is allowed for a first connection.
func (h *Holder) excuseFirstDials(pause time.Duration) {
	for _, s := range h.wanted {
		if !s.tried && !s.away && s.downSince != 0 {
			s.downSince = min(s.downSince.Add(pause), h.now)
		}
	}
}

// excusePause keeps the client from blaming its own pause on the nodes. Leases are not excused.
func (h *Holder) excusePause(pause time.Duration) {
	excuse := func(since *clock.Time) {
		if *since != 0 {
			*since = min(since.Add(pause), h.now)
		}
	}
	for _, l := range h.linkList {
		excuse(&l.owedSince)
		l.stirred = 0 // or the pause would be measured as a round trip
	}
	for _, s := range h.wanted {
		excuse(&s.downSince)
	}
}

// Close aborts every transaction and starts to release them. Open reaches 0 when that is done.
func (h *Holder) Close(now clock.Time) {
	h.now, h.closed = now, true
	for _, t := range h.watched {
		h.tendLingering(t)
	}
	for h.Busy() {
		h.Work(now)
	}
	for _, s := range h.wanted {
		for s.backlog.line.Len() > 0 {
			h.abort(s.backlog.oldest().txn, ErrClosed)
		}
		for _, w := range s.sortedWatches() {
			for w.line.Len() > 0 {
				h.abort(w.oldest(), ErrClosed)
			}
		}
		for _, br := range slices.Clone(s.branches) {
			h.abort(br.txn, ErrClosed)
			h.takeLocks(br.txn)
		}
	}
}

// Hangup follows Close. It closes every connection, and fails the releases that have not been confirmed.
func (h *Holder) Hangup(now clock.Time) {
	h.now = now
	for _, l := range h.linkList {
		h.hangup(l)
	}
	for _, s := range h.wanted {
		for _, br := range s.branches {
			br.believe(lost)
			if br.txn.err == errReleased {
				br.txn.err = s.unavailable()
			}
			br.txn.lostLocks = true
			h.finishReleases(br.txn)
		}
	}
}
