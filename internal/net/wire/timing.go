package wire

import (
	fmt "fmt"
	"time"
)

// The times on the data path follow from these few. Whatever depends on one of them is written in its terms.
const (
	// CycleBound is how long a deadlock may stand (rule 12 of the contract).
	CycleBound = 2 * time.Second
	// LongestBreak is how long a connection may be broken, or a client paused, at no cost to its transactions (rule 17).
	LongestBreak = time.Second
	// LongAfter is how long a transaction may keep others waiting, or a call go without any word, before that wait is a long one (rule 22).
	// It is far above the holds of short transactions and the stalls of a busy machine, and it is all that bystanders lose.
	LongAfter = 100 * time.Millisecond
	// Tick is how often a client looks at the time. It is many round trips, so most transactions never meet one.
	Tick = LongAfter / 5

	// DefaultLease is a client's. It must outlast a break, and yet end a dead client's cycles in time, so it lies halfway.
	DefaultLease = (LongestBreak + CycleBound) / 2
	// RenewEvery is how often an idle lease is renewed at the least. A break that begins just before a renewal
	// then still leaves 300 ms in which to connect again.
	RenewEvery = 200 * time.Millisecond
	// Round is how often an owner notifies the holders that block others. Every other round starts a probe,
	// so a cycle gets four chances within its bound.
	Round = CycleBound / 8
)

const (
	// MinLease leaves room for two renewals.
	MinLease = 500 * time.Millisecond
	// MaxLease is how long a dead client's locks can last at worst, until an operator kills its transactions.
	MaxLease = time.Hour
	// MaxTrust is the longest that a client trusts one reply, whatever its lease. It bounds how long a kill or a move must wait.
	MaxTrust = 2 * time.Second
)

// CheckLease says why a client may not ask for lease, if it may not.
func CheckLease(lease time.Duration) error {
	if lease < MinLease || lease > MaxLease {
		return fmt.Errorf("a lease of %v is not between %v and %v", lease, MinLease, MaxLease)
	}
	return nil
}
