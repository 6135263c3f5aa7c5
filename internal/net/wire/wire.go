// Package wire holds the messages between clients and nodes, generated from proto/rowlock/wire,
// and the few numbers that both sides must agree on.
package wire

import (
	"crypto/sha256"
	"encoding/binary"
	fmt "fmt"
	"time"
)

// Sizes, in bytes. Requests are small so that no call holds up those behind it on a link.
const (
	MaxKeyBytes = 16 << 10 // the packed keys of one request
	MaxRequest  = MaxKeyBytes + 1<<10
	MaxReply    = 4 << 20 // the routes of 4,096 shards, with long host names
	MaxLabel    = 128
	TokenLen    = 16
)

// MaxTables is how many tables one transaction may use in one shard. Some replies list them all,
// so it bounds both the size of those and the time that an owner spends on one.
const MaxTables = 4096

// MaxWaiting is how many calls one transaction may have waiting in one shard. An owner keeps them in one list,
// and moves that whenever one of them ends.
const MaxWaiting = 1 << 16

// The lease that a client may ask for, and the longest that it trusts one reply whatever it asked.
const (
	MinLease = 500 * time.Millisecond
	MaxLease = time.Hour
	MaxTrust = 2 * time.Second
)

// LongAfter is how long a transaction may keep others waiting, or a call go without any word, before that wait is a long one.
// It is far above the holds of short transactions and the stalls of a busy machine, and it is all that bystanders lose.
const LongAfter = 100 * time.Millisecond

// MaxKept is how many ids one request lists as kept.
const MaxKept = 16

// MaxReturning is how many transactions that have yielded come back for one GONE.
const MaxReturning = 16

// RenewEvery is how often an idle lease is renewed at the least, so that one second without a connection always fits in what is left.
const RenewEvery = 200 * time.Millisecond

// A fence is the shard's epoch above a count of its grants, so it rises across owners with no disk or clock.
const (
	FenceCountBits = 43
	MaxEpoch       = 1<<(63-FenceCountBits) - 1 // the last whose fences fit an int64
)

// SpendsCredit reports whether r brings an owner new work. What keeps, ends or adds to locks that are held there is free,
// since holding that back would only keep others waiting.
func (r *Request) SpendsCredit() bool {
	return r.Op == Op_PROGRESS || (!r.Holds || r.Provisional) && (r.Op == Op_LOCK || r.Op == Op_LOCK_RANGE || r.Op == Op_LOCK_AVAILABLE)
}

// CheckLease says why a client may not ask for lease, if it may not.
func CheckLease(lease time.Duration) error {
	if lease < MinLease || lease > MaxLease {
		return fmt.Errorf("a lease of %v is not between %v and %v", lease, MinLease, MaxLease)
	}
	return nil
}

// ClientID returns the public id of the client that knows token.
func ClientID(token []byte) uint64 {
	sum := sha256.Sum256(token)
	return binary.BigEndian.Uint64(sum[:])
}
