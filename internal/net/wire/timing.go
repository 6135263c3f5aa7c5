package wire

import (
	"fmt"
	"time"
)

// The times on the data path follow from these few. Whatever depends on one of them is written in its terms.
const (
	// CycleBound is how long a deadlock may stand.
	CycleBound = 2 * time.Second
	// LongestBreak is how long a connection may be broken, or a client paused, at no cost to its transactions.
	LongestBreak = time.Second
	// LongAfter is how long a lock may be held, or a call go without any word, before the wait for it is a long one.
	// It is far above the holds of short transactions and the stalls of a busy machine, and it is all that bystanders lose.
	LongAfter = 100 * time.Millisecond
	// Tick is how often a client looks at the time. It is many round trips, so most transactions never meet one.
	Tick = LongAfter / 5

	// LongestSilence is how long a client may go unheard before it loses the locks that could be on a cycle, whatever its lease.
	// It must outlast a break, and yet end a dead client's cycles in time, so it lies halfway.
	LongestSilence = (LongestBreak + CycleBound) / 2
	// DefaultLease is a client's. Its other locks then go at the same time.
	DefaultLease = LongestSilence
	// RenewEvery is how often an idle session is renewed at the least. A break that begins just before a renewal
	// then still leaves 300 ms in which to connect again.
	RenewEvery = 200 * time.Millisecond
	// StretchedLease takes the default's place where that is too little: on a long route, and at an overloaded node.
	// It is the longest that still ends a dead client's cycles in time, if a round trip to it takes no more than StretchedUpTo.
	StretchedLease, StretchedUpTo = CycleBound - 3*LongAfter/2, 2 * LongAfter

	// LongestDoubt is how long a client waits to hear of locks that may have outlived their owner. It covers a failover that
	// must first wait for etcd to elect a leader, and for a restarted coordinator's forgotten promises.
	LongestDoubt = 10 * time.Second

	// LongestPause is how long a caller that has given up waiting can be told to pause. Not all callers retry, and those that do not
	// hear of their failure that much later.
	LongestPause = CycleBound

	// MaxTrust is how long after a session's last request its client may trust its locks, whatever the leases.
	// A reply gives that less the drift of the clocks.
	MaxTrust = 800 * time.Millisecond
	// VictimGrace is how long after its session's last request before the verdict a victim keeps its locks.
	// It can be no shorter than any trust, and what it leaves of CycleBound must do for a report, a recall and a failover.
	VictimGrace = MaxTrust
	// Patience is how long a check, a cut or a recall has to take effect.
	Patience = CycleBound / 10
	// PinLife is how long after a cycle's CHECK its CUT may come, with a CONFIRM between them. It bounds the age of a verdict.
	PinLife = 2 * Patience
)

const (
	// MinLease leaves room for two renewals. No trust is longer than the client's lease either.
	MinLease = 500 * time.Millisecond
	// MaxLease is how long a dead client's locks can last at worst, until an operator kills its transactions.
	MaxLease = time.Hour
)

// CheckLease says why a client may not ask for lease, if it may not.
func CheckLease(lease time.Duration) error {
	if lease < MinLease || lease > MaxLease {
		return fmt.Errorf("a lease of %v is not between %v and %v", lease, MinLease, MaxLease)
	}
	return nil
}

// LeavesShadow reports whether r, if it is a TRY and is refused, stays at its owner as a shadow. Both ends go by this.
//
// A refused call will wait for that part, but no owner knows so until the client has had the answer and asked again. For a near client
// that is a moment. A cycle could be hidden for too long if the call is slow already, its client is far, or its answer waits for a standby.
// Under a longer lease than the default, the client could also fail meanwhile, and its other parts would outlast the cycle's time.
func (r *Request) LeavesShadow(lease time.Duration) bool {
	hasOtherLocks := r.Holder && !r.EmptyHanded
	mayBeSlow := time.Duration(r.AgeNs) >= LongAfter || r.DistanceNs > 0 || r.Mirror
	return r.Manner == Manner_TRY && (lease > DefaultLease || hasOtherLocks && mayBeSlow)
}
