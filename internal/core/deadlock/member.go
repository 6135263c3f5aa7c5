package deadlock

import (
	"cmp"
	"fmt"
	"math"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/wire"
)

// A TxnID names a transaction throughout the cluster.
type TxnID struct{ Client, Seq uint64 }

func (id TxnID) String() string { return fmt.Sprintf("%016x-%d", id.Client, id.Seq) }

// ParseTxnID is the inverse of String.
func ParseTxnID(text string) (id TxnID, err error) {
	if _, err := fmt.Sscanf(text, "%x-%d", &id.Client, &id.Seq); err != nil || id.String() != text {
		return TxnID{}, fmt.Errorf("%q is not a transaction's id: want one such as 9f3a07c2e15b4d68-17", text)
	}
	return id, nil
}

// Compare orders ids by client, then by when they began.
func (id TxnID) Compare(o TxnID) int {
	return cmp.Or(cmp.Compare(id.Client, o.Client), cmp.Compare(id.Seq, o.Seq))
}

// IDOf reads an id off the wire.
func IDOf(w *wire.TxnID) TxnID { return TxnID{w.GetClient(), w.GetSeq()} }

// Wire is the inverse of IDOf.
func (id TxnID) Wire() *wire.TxnID { return &wire.TxnID{Client: id.Client, Seq: id.Seq} }

// outranks is a hashed order, not the order of victims: a ring is often built in order of age,
// and there each probe would pass all of those before it.
func (id TxnID) outranks(o TxnID) bool {
	return cmp.Or(cmp.Compare(id.hash(), o.hash()), id.Compare(o)) > 0
}

func (id TxnID) hash() uint64 { return mix(id.Client, id.Seq) }

func mix(a, b uint64) uint64 { return keyspace.Mix(a ^ keyspace.Mix(b)) }

// Weaker reports whether a is a better victim than b: lower priority, then fewer keys, then younger.
func Weaker(a, b *wire.Member) bool { return compareWeights(a, b) < 0 }

// Silent is how a sweep is shown a transaction whose client could not be told that it is a victim: as stronger than any other.
func Silent(id TxnID) *wire.Member {
	return &wire.Member{Id: id.Wire(), Priority: math.MaxInt64, Locked: math.MaxInt64}
}

func isSilent(m *wire.Member) bool { return m.Priority == math.MaxInt64 && m.Locked == math.MaxInt64 }

func compareWeights(a, b *wire.Member) int {
	return cmp.Or(
		cmp.Compare(a.GetPriority(), b.GetPriority()),
		cmp.Compare(a.GetLocked(), b.GetLocked()),
		cmp.Compare(b.GetBorn(), a.GetBorn()),
		IDOf(b.GetId()).Compare(IDOf(a.GetId())),
	)
}

// A search is one probe's spread. Paths with a soft edge are kept apart, so that they cannot hide a real cycle.
type search struct {
	origin TxnID
	round  uint32
	soft   bool
}

func searchOf(p *wire.Probe) search { return search{IDOf(p.Origin), p.Round, p.Soft} }
