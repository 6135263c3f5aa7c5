// Package wire holds the messages between clients and nodes, and the numbers that both sides must agree on: sizes here, and
// times in timing.go. The messages are generated from proto/rowlock/wire, whose comments are the protocol's reference.
//
// A link carries [Request]s one way and [Reply]s the other, both in order. A short transaction on a new link is this:
//
//	HELLO    token, lease                    WELCOME   the shards that the node serves, with their epochs
//	LOCK     txn, id, shard, epoch, keys     ANSWER    id, OK, fence
//	RELEASE  txn, id, shard, epoch           ANSWER    id, OK
//
// Every request carries the client's clock. Every reply echoes the latest, with the lease and the credit that count from it.
// Fields are only ever added: CONTRIBUTING.md has the rules, and [Version] names what a peer must understand.
package wire

import (
	"crypto/sha256"
	"encoding/binary"
)

// Sizes, in bytes. Requests are small so that no call holds up those behind it on a link.
const (
	MaxKeyBytes = 16 << 10 // the packed keys of one request: 1,600 integers, or 15 of the longest
	MaxRequest  = MaxKeyBytes + 1<<10
	MaxReply    = 4 << 20 // the routes of 4,096 shards, with long host names
	MaxLabel    = 128     // it is sent with every call
	TokenLen    = 16      // too many to guess
)

// MaxTables is how many tables one transaction may use in one shard. Some replies list them all,
// so it bounds both the size of those and the time that an owner spends on one.
const MaxTables = 4096

// MaxWaiting is how many calls one transaction may have waiting in one shard. An owner keeps them in one list,
// and moves that whenever one of them ends.
const MaxWaiting = 1 << 16

// MaxKept is how many ids one request lists as kept, so that they fit in it beside its keys. The rest go with the next.
const MaxKept = 16

// A grant shows its caller ShownRanges. Beside other calls, its client is sent ListedRanges of theirs and as many of the rest to choose from.
const ShownRanges, ListedRanges = 16, 2 * ShownRanges

// MaxReturning is how many transactions that have yielded come back for one GONE. So many at once make no jam.
const MaxReturning = 16

// A fence is the shard's epoch above a count of its grants, so it rises across owners with no disk or clock.
const (
	FenceCountBits = 43                         // three months at a million grants a second in one shard, which leaves a million epochs
	MaxEpoch       = 1<<(63-FenceCountBits) - 1 // the last whose fences fit an int64
)

// SpendsCredit reports whether r brings an owner new work. What keeps, ends or adds to locks that are held there is free,
// since holding that back would only keep others waiting.
func (r *Request) SpendsCredit() bool {
	switch r.Op {
	case Op_LOCK, Op_LOCK_RANGE, Op_LOCK_AVAILABLE:
		return !r.Holds || r.Provisional
	case Op_PROGRESS:
		return true
	}
	return false
}

// ClientID returns the public id of the client that knows token.
func ClientID(token []byte) uint64 {
	sum := sha256.Sum256(token)
	return binary.BigEndian.Uint64(sum[:])
}
