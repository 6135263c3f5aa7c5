// Package history records what clients sent and got back, and reads it again in order of time.
//
// Each process writes one file. Its events are stamped with its own monotonic clock, and the file also holds
// measured bounds on how far that clock is from a reference. A reader therefore learns, for every event, an interval
// of reference time that certainly contains it. No wall clock is read anywhere.
package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// An Instant is a moment known to lie between two readings of the reference clock.
type Instant struct{ Earliest, Latest clock.Time }

// Exactly is the Instant of a process that reads the reference clock itself, as a simulator does.
func Exactly(t clock.Time) Instant { return Instant{t, t} }

// Before reports whether i certainly came before o.
func (i Instant) Before(o Instant) bool { return i.Latest < o.Earliest }

// A Kind says what an Event records, and so which of its fields are set.
type Kind uint8

// Ask, Unlock and Release are recorded before the client is called, the others after it has returned.
const (
	Ask      Kind = iota + 1 // a call is about to be made: Call, Table, Mode, and Keys or one of Ranges; for a first call also Terms
	Answer                   // it returned: Call, Outcome, and if OK the Grant's Fence, Entries, Waited, Ranges and RangeModes; if Yield, Terms
	Checked                  // Err returned Outcome. It was called at most Ago earlier, and before Release
	Verified                 // the same for Validate
	Release                  // Release is about to be called
	Released                 // it returned Outcome
	Unlock                   // Unlock is about to be called for Keys of Table. It concerns the calls after Since, up to and including Call
	Unlocked                 // it returned Outcome; the rest is as before
	Stall                    // a fault that delays messages began: Note
	Unstall                  // one such fault ended
	Tick                     // time has passed
	End                      // the source is over: OK if it recorded every call that it made, else Unknown
	Starved                  // the source did not get to run for the last Ago, though it tried
	Played                   // a scene is over, which began Ago earlier: its name as the Note, and Details
	NoEtcd                   // the owner of Details.Shards has just had no answer from etcd
)

// An Outcome is the class of error that the client returned.
type Outcome uint8

// After any Outcome but OK, the transaction may still have been granted what it asked.
const (
	OK Outcome = iota
	Deadlock
	Aborted
	Unavailable
	Conflict
	Limit
	Invalid
	Timeout // the context ended
	Yield
	Unknown
)

func (o Outcome) String() string {
	names := [...]string{"nil", "ErrDeadlock", "ErrAborted", "ErrUnavailable", "ErrConflict", "ErrLimit", "ErrInvalid", "a timeout", "ErrYield"}
	if int(o) < len(names) {
		return names[o]
	}
	return "another error"
}

// A TxnID is the client's own name for a transaction.
type TxnID struct{ Client, Seq uint64 }

func (id TxnID) String() string { return fmt.Sprintf("%x-%d", id.Client, id.Seq) }

// Terms say how a transaction was begun, as far as that bears on yielding, or else what one of its calls yielded to.
type Terms struct {
	MayYield, Raised bool // WithYield, and a priority above 0
	Retry            bool // WithRetryOf
	Yields           int  // at least so many times have its earlier attempts yielded

	// Yielded is set on the Answer of a call that yielded, and on the first Ask of a retry that may wait for the same Obstacle.
	Yielded          bool
	ToQueue          bool  // only on that Answer: it was the queue for the key that was long, and not Obstacle
	Obstacle, HeldUp TxnID // there is no Obstacle if a shard did not answer
}

// An Event is one thing that a client did or saw.
type Event struct {
	Kind       Kind
	Outcome    Outcome
	Mode       keyspace.Mode
	Joins      bool  // on an Ask: it is another request of the same LockAll as the call before it. Each has its own Answer
	Host       int32 // a client's place, from 1, or 0 if unknown. A Tick sets its file's; a Stall names the only one that it touches
	Source     int   // the process; one source's events are in their true order
	At         Instant
	Txn        TxnID
	Call       int // tells one transaction's calls apart
	Since      int // how many of them came before a savepoint
	Table      keyspace.Table
	Keys       []keyspace.Key
	Ranges     []keyspace.Range
	RangeModes []keyspace.Mode // of an Answer's Ranges
	Fence      int64           // zero on a sharded table, where each key has its own
	Entries    int
	Waited     time.Duration
	Ago        time.Duration
	Lease      time.Duration // on a Tick, that of its source's clients. It is set once, with the Host; 0 for what the Settings say
	Note       string
	Terms      *Terms   // nil if all are zero
	Details    *Details // the same; see More
}

// Details are what few events have to say. They are written as JSON, so a new one needs no change to the format.
type Details struct {
	// Of an Ask.
	NoWait  bool   `json:",omitempty"` // it is TryLock, TryLockRange or LockAvailable
	Durable bool   `json:",omitempty"` // its transaction was begun WithDurable
	Limit   int    `json:",omitempty"` // of LockAvailable
	Via     string `json:",omitempty"` // the node whose public API it goes through. Of a scene, the node that took no connection

	// Of an Answer.
	Picked    []int         `json:",omitempty"` // the keys that LockAvailable took, by their places in the Ask
	Truncated bool          `json:",omitempty"` // a limit made it leave out free keys
	Fences    map[int]int64 `json:",omitempty"` // on a sharded table, by shard
	Holder    TxnID         `json:",omitzero"`  // that a BlockedError says had a lock in the call's way

	// Of any ErrDeadlock.
	Cycle    [][2]TxnID `json:",omitempty"` // that a victim was told of: each waiter and its holder
	Unlisted int        `json:",omitempty"` // how many more waits that cycle had

	Error    string        `json:",omitempty"` // the text of ErrAborted, ErrUnavailable, ErrLimit, ErrInvalid or an unknown error; or what went wrong in a scene
	Killed   bool          `json:",omitempty"` // with ErrAborted: an operator had been asked to kill the transaction
	Ahead    time.Duration `json:",omitempty"` // of a Checked: it was HeldUntil, which promised so long from when it was called
	Phase    Phase         `json:",omitempty"` // of a Verified: it is a step of a prepared transaction
	Rollback bool          `json:",omitempty"` // of an Unlock and its Unlocked: it is RollbackTo, so it concerns every table and key
	Harm     *Harm         `json:",omitempty"` // of a Stall
	Slow     bool          `json:",omitempty"` // of a scene that went wrong: a delay would explain it
	Shards   []int         `json:",omitempty"` // of a NoEtcd
}

// A Harm is what a fault may cost besides time. The zero Harm may cost nothing.
type Harm struct {
	Shards   []int         `json:",omitempty"` // that may lose their locks
	Standbys bool          `json:",omitempty"` // each of those has a standby that the fault spares
	Nodes    []string      `json:",omitempty"` // the addresses of those that end or pause, and take along the transactions of their public API
	Silence  time.Duration `json:",omitempty"` // for so long the Stall's Host is kept from every node
	Aborts   bool          `json:",omitempty"` // that may cost the Host its locks
	Several  bool          `json:",omitempty"` // it is several faults at once
	Flooders []uint64      `json:",omitempty"` // the clients that overload an owner
}

var noDetails Details

// More returns e.Details, or empty ones. They must not be changed.
func (e *Event) More() *Details { return cmp.Or(e.Details, &noDetails) }

// Began is the earliest that the call or the scene began, for an event that has an Ago.
func (e *Event) Began() clock.Time { return e.At.Earliest.Add(-e.Ago) }

func (e *Event) String() string {
	at := fmt.Sprintf("%.6fs", time.Duration(e.At.Earliest/2+e.At.Latest/2).Seconds())
	if slack := e.At.Latest.Sub(e.At.Earliest) / 2; slack >= time.Microsecond {
		at += " ±" + slack.Round(time.Microsecond).String()
	}
	if e.Kind < Stall {
		at += " " + e.Txn.String()
	}
	if e.Details == nil {
		return at + " " + e.what()
	}
	details, _ := json.Marshal(e.Details)
	return fmt.Sprintf("%s %s %s", at, e.what(), details)
}

func (e *Event) what() string {
	switch e.Kind {
	case Ask:
		return fmt.Sprintf("call %d asks table %v for %v %s%s", e.Call, e.Table, e.Mode, few(e.Keys), few(e.Ranges))
	case Answer:
		if e.Outcome == Yield {
			return fmt.Sprintf("call %d yields to %v, for %v", e.Call, e.Terms.Obstacle, e.Terms.HeldUp)
		}
		if e.Outcome != OK {
			return fmt.Sprintf("call %d fails with %v", e.Call, e.Outcome)
		}
		s := fmt.Sprintf("call %d is granted: fence %d (%#[2]x), %d entries, waited %v", e.Call, e.Fence, e.Entries, e.Waited)
		if len(e.Ranges) > 0 {
			s += fmt.Sprintf(", holds %s (%s)", few(e.Ranges), few(e.RangeModes))
		}
		return s
	case Checked:
		return fmt.Sprintf("Err, called %v before, returns %v", e.Ago, e.Outcome)
	case Verified:
		return fmt.Sprintf("Validate, called %v before, returns %v", e.Ago, e.Outcome)
	case Release:
		return "calls Release"
	case Released:
		return fmt.Sprintf("Release returns %v", e.Outcome)
	case Unlock:
		return fmt.Sprintf("unlocks %s in table %v, back to call %d", few(e.Keys), e.Table, e.Since)
	case Unlocked:
		return fmt.Sprintf("Unlock returns %v", e.Outcome)
	case Stall:
		return "fault begins: " + e.Note
	case Unstall:
		return "fault ends: " + e.Note
	case Starved:
		return fmt.Sprintf("source %d did not get to run for %v", e.Source, e.Ago)
	case Played:
		return fmt.Sprintf("scene %q ends after %v", e.Note, e.Ago)
	case NoEtcd:
		return "etcd does not answer an owner"
	case End:
		return fmt.Sprintf("source %d ends", e.Source)
	}
	return fmt.Sprintf("source %d ticks", e.Source)
}

func few[T fmt.Stringer](items []T) string {
	const shown = 6
	var words []string
	for _, item := range items[:min(len(items), shown)] {
		words = append(words, item.String())
	}
	if len(items) > shown {
		words = append(words, fmt.Sprintf("... (%d in all)", len(items)))
	}
	return strings.Join(words, " ")
}
