package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"unicode/utf8"

	"rowlock/internal/core/keyspace"
)

// Sizes, in bytes. Requests are small so that no call holds up those behind it on a link.
const (
	MaxKeyBytes = 16 << 10 // the packed keys of one request: 2,000 integers, or 3 of the longest
	MaxRequest  = MaxKeyBytes + 1<<10
	MaxReply    = 4 << 20 // the routes of 4,096 shards, with long host names
	Envelope    = 32      // the most that a Relayed adds to either, between a client and its relay
	MaxLabel    = 128     // it is sent with every call
	TokenLen    = 16      // too many to guess
)

// IsLabel reports whether a transaction may have this label. It is shown to other callers, whose parsers refuse what is not UTF-8.
func IsLabel(label string) bool { return len(label) <= MaxLabel && utf8.ValidString(label) }

const (
	// MaxTables is how many tables one transaction may use in one shard. It bounds the time that a release or a rollback takes.
	MaxTables = 4096
	// MaxWaiting is how many calls one transaction may have waiting in one shard.
	MaxWaiting = 1 << 16
	// MaxExactKeys is how many keys one part of a call may lock without folding them. They are granted in one step, which for millions
	// takes seconds and costs others their leases. Smaller calls are mostly quick, so a lower number would refuse what works.
	MaxExactKeys = 500_000
	// MaxResumed is how many transactions one RESUME lists. Each takes up to ten bytes.
	MaxResumed = 1024
	// ShownRanges is how many of a transaction's ranges a grant lists.
	ShownRanges = 16
)

// A call steps aside for a long holder, or for a range that was asked for, only so many times. Otherwise it could starve.
// Past the second number it is firm: its parts are no longer recalled, and count as held.
const RetreatsForLongHolders, RetreatsForRanges = 3, 16

// A fence is the shard's epoch above a count of its grants, so it rises across owners with no disk or clock.
const (
	FenceCountBits = 43                         // three months at a million grants a second in one shard, which leaves a million epochs
	MaxEpoch       = 1<<(63-FenceCountBits) - 1 // the last whose fences fit an int64
)

// CallCost is what a request costs beside its keys. An owner spends as long on a short call as on so many bytes of a long one.
const CallCost = 1 << 10

// Cost returns the credit that r spends.
func (r *Request) Cost() uint64 {
	if len(r.Keys) == 0 {
		return 0
	}
	return CallCost + uint64(len(r.Keys))
}

// PackBudget returns Reply.Budget, which takes no bytes for the default one.
func PackBudget(budget int) uint64 { return uint64(budget) ^ keyspace.LeastBudget }

// UnpackBudget is the inverse.
func UnpackBudget(packed uint64) int { return int(packed ^ keyspace.LeastBudget) }

// ClientID returns the public id of the client that knows token.
func ClientID(token []byte) uint64 { return ProvenID(IDProof(token)) }

// IDProof returns what lets another client add branches to a transaction that it has attached. Unlike the token, it opens no session.
func IDProof(token []byte) []byte {
	sum := sha256.Sum256(token)
	return sum[:TokenLen]
}

// ProvenID returns the id of the client that has given out a proof.
func ProvenID(proof []byte) uint64 {
	sum := sha256.Sum256(proof)
	return binary.BigEndian.Uint64(sum[:])
}
