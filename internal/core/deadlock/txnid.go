// Package deadlock has the words that clients, owners and searchers share: a transaction's name, a wait, and a cycle.
// Its folder edges has the owners' part in finding cycles, and search the coordinators'. Clients have none.
package deadlock

import (
	"cmp"
	"fmt"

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

// Labelled shows id to a person, with its transaction's label if it has one.
func (id TxnID) Labelled(label string) string {
	if label == "" {
		return id.String()
	}
	return fmt.Sprintf("%s (%q)", id, label)
}
