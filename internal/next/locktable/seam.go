// Package locktable decides who is granted and who waits in one shard. Package held keeps the locks themselves.
// It does no I/O, reads no clock and takes no mutex, and the same steps always give the same answers.
package locktable

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/next/deadlock"
	"rowlock/internal/next/held"
	"rowlock/internal/next/wire"
)

const notBuilt = "locktable: not built yet"

// Config is what a Shard needs from its owner. No function in it may change the shard.
type Config struct {
	Held   held.Config
	Bounds Bounds
	// Done is told that a wait has been granted or has failed, before any other change to its branch. The wait is not used again.
	Done func(*Wait, Result)
	// Queuing is told when what Wait.Queuing says of a holder's wait has changed.
	Queuing func(*Wait)
	// Wanted is told, once for each SetProgress, that a call waits for a branch that is YIELDING, and not just for parts of its stuck call.
	Wanted func(holder *Branch, by Block)
	// Observer, unless nil, follows the waits and the holders.
	Observer Observer
}

// An Observer is told of all that can make or end an edge of the wait-for graph, just after it has happened. AWAIT has no edges.
type Observer interface {
	WaitBegan(*Wait)
	// WaitChanged says that its Need or what is Ahead of it may be different, or that its transaction has become a holder.
	WaitChanged(*Wait)
	WaitEnded(*Wait)
	// Gained says that a holding has been granted need.
	Gained(h *held.Holding, need []held.Claim)
	// Lost says that a branch has lost some records, or has been doomed.
	Lost(*Branch)
	// Released is the last that is heard of a branch. Its waits have ended.
	Released(*Branch)
}

// Bounds say how soon a call is overdue, and a gate closes. Only tests set them, so that a handful of transactions reaches them.
// A zero stands for the usual value.
type Bounds struct {
	Passes  uint8
	Permits int
	Few     int
	Front   int
}

// A Shard is all the tables of one shard. It is not safe for concurrent use.
type Shard struct{}

// A Branch is one transaction's state in one shard. Branches and waits are used again once they have ended.
type Branch struct {
	Data any // the owner's, and left as it was when the branch is used again
	Held *held.Branch

	// The owner sets these.
	ID       deadlock.TxnID
	Label    string
	Priority int64
	Born     int64
}

// A Request is one frame of a LOCK. Its fields are as in wire.Request.
type Request struct {
	ID                     uint64
	Table                  keyspace.Table
	Call, Floor, Savepoint uint64
	Shape                  wire.Shape
	Manner                 wire.Manner
	Mode                   keyspace.Mode
	Keys                   []keyspace.Key // only borrowed
	Frame                  uint32
	More                   bool
	Began                  clock.Time // the call, by its age
	Holder, EmptyHanded    bool
	ExactOnly, Passes      bool
	Retreats               int
	Total, Limit           int
	Weight                 int64 // only kept, for the Observer
}

// An Outcome says how a request went.
type Outcome uint8

// Only Granted adds to what a branch holds, and for PEEK and AWAIT not even that.
const (
	Granted Outcome = iota
	Waiting         // Config.Done will be told, unless it is a SHADOW
	Staged          // more frames are to come, or an earlier one has failed
	Conflict
	WouldCoarsen
	Refused // Result.Why says why
	TooManyWaits
)

// A Result is the answer to a request. Its slices are good until the next step.
type Result struct {
	Outcome   Outcome
	Why       held.Status
	Limit     int
	Holding   *held.Holding // nil if it could not be opened
	Entries   int           // for PEEK, those that a grant would leave
	Coarsened bool          // this grant made a replacement
	Picked    []uint32
	Retreats  int
	Passes    bool
	Wait      *Wait // with Waiting
	Block     Block // with Conflict
}

// A Wait is a request in a queue.
type Wait struct {
	Edges any // the Observer's

	Branch  *Branch
	Holding *held.Holding
	ID      uint64
	Call    uint64
	Manner  wire.Manner
	Weight  int64
	Began   clock.Time // its call
	Since   clock.Time // this request
}

// A Block is one reason why a call waits.
type Block struct {
	Waiter, Blocker *Branch // there is no Blocker if a gate keeps the call out
	Table           keyspace.Table
	Mode            keyspace.Mode  // the call's
	Keys            keyspace.Range // where the call meets the blocker
	Claim           keyspace.Range // the blocker's range there, or else the key
	Gap             bool           // it waits only because of a coarsened range, held or awaited
	Queued          bool           // the blocker holds nothing in its way, but has a call ahead of it
}

// A Queuing is what a waiting call's client needs to know of it. The first three are as in wire.Reply.
type Queuing struct {
	Deep, Long, Aside bool
	Outside           bool // a gate keeps it out
}

// A ClosedGate is one that keeps calls outside.
type ClosedGate struct {
	Table   keyspace.Table // if it is sharded, it stands for all such tables in the shard
	Since   clock.Time     // it has had calls outside ever since
	Outside int
	First   *Wait // nil if all of them are on their way in
	// The holders that are neither idle nor large, and those of them that wait, in any shard.
	Holders, Waiting int
}

// NewShard returns an empty shard.
func NewShard(Config) *Shard { panic(notBuilt) }

// Store returns the shard's locks, to be read and charged. Only the shard changes them.
func (s *Shard) Store() *held.Store { panic(notBuilt) }

// BranchOf returns the branch that has h.
func BranchOf(h *held.Holding) *Branch { panic(notBuilt) }

// Begin returns a new branch, or nil if memory is exhausted.
func (s *Shard) Begin() *Branch { panic(notBuilt) }

// Lock grants a request, queues it, or refuses it. Its first frame replaces whatever its call has in the table. It checks its input.
func (s *Shard) Lock(b *Branch, r *Request, now clock.Time) Result { panic(notBuilt) }

// Withdraw ends the waits and staged frames of the calls from first to last, in one table or with nil in all. Config.Done is not told.
// Each wait is shown to withdrawn, unless that is nil, while it still stands.
func (s *Shard) Withdraw(b *Branch, h *held.Holding, first, last uint64, now clock.Time, withdrawn func(*Wait)) {
	panic(notBuilt)
}

// Undo is held.Store.Undo, with the wake-ups that must follow.
func (s *Shard) Undo(h *held.Holding, first, last uint64, keys []keyspace.Key, now clock.Time) (freed bool) {
	panic(notBuilt)
}

// SetProgress takes a client's word for its transaction, which is no newcomer from now on. call is the one that waits elsewhere.
func (s *Shard) SetProgress(b *Branch, p wire.Progress, call uint64, now clock.Time) { panic(notBuilt) }

// Doom withdraws the waits of a branch that is about to end against its will. It keeps its locks until Release.
func (s *Shard) Doom(b *Branch, now clock.Time) { panic(notBuilt) }

// Release ends b and its waits. From then on nothing of it blocks anyone.
func (s *Shard) Release(b *Branch, now clock.Time) { panic(notBuilt) }

// Pass lets a wait ignore the reservations of other calls from now on.
func (s *Shard) Pass(w *Wait) { panic(notBuilt) }

// Replay makes a change that the shard's owner has made, in a shard that has no waits.
func (s *Shard) Replay(b *Branch, c *held.Change, now clock.Time) held.Status { panic(notBuilt) }

// Work does one bounded slice of what other steps, or the time, have made due. The owner calls it after a step while Due is not in the future.
func (s *Shard) Work(now clock.Time) { panic(notBuilt) }

// Due returns when Work next has something to do, which may be in the past, or 0 if it has nothing. It is cheap.
func (s *Shard) Due() clock.Time { panic(notBuilt) }

// Waiters returns how many calls wait, and how many of those are kept outside a table.
func (s *Shard) Waiters() (all, outside int) { panic(notBuilt) }

// ClosedGates yields at most 64.
func (s *Shard) ClosedGates(yield func(ClosedGate) bool) { panic(notBuilt) }

// Close gives all memory back. Neither s nor its branches may be used again.
func (s *Shard) Close() { panic(notBuilt) }

// Doomed reports whether Doom has been called.
func (b *Branch) Doomed() bool { panic(notBuilt) }

// Progress returns what its client last said, or what its waits in this shard show.
func (b *Branch) Progress() wire.Progress { panic(notBuilt) }

// Waits yields those of b.
func (b *Branch) Waits(yield func(*Wait) bool) { panic(notBuilt) }

// Blocking returns a call that waits for a lock of b, if it can find one in a short time. It always does for a call that is parked on b.
func (b *Branch) Blocking() (Block, bool) { panic(notBuilt) }

// Holder reports whether the transaction of w is no newcomer.
func (w *Wait) Holder() bool { panic(notBuilt) }

// Retreats returns how often its call has stepped aside.
func (w *Wait) Retreats() int { panic(notBuilt) }

// Need returns what w would need now. It is good until the next step, or the next call of Need.
func (w *Wait) Need() []held.Claim { panic(notBuilt) }

// Ahead returns the wait whose reservation w is parked on, or nil.
func (w *Wait) Ahead() *Wait { panic(notBuilt) }

// Queuing describes w as of its last look.
func (w *Wait) Queuing() Queuing { panic(notBuilt) }

// Blocks appends why w waits, for at most so many blockers. If the wait is long, the first is what makes it so.
func (w *Wait) Blocks(buf []Block, most int) []Block { panic(notBuilt) }
