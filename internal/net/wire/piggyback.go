package wire

import (
	"encoding/binary"
	"iter"
)

// MaxPiggybacks is how many small requests or answers may be piggybacked on one frame. It keeps that frame one short step.
const MaxPiggybacks = 32

// A Piggyback is a small request or answer that travels in the frame of another. Request.Also and Reply.Done say what its numbers are.
type Piggyback [3]uint64

// PackPiggybacks appends piggybacks to packed. Lists of messages would make garbage at both ends for every transaction.
func PackPiggybacks(packed []byte, piggybacks []Piggyback) []byte {
	for _, r := range piggybacks {
		for _, n := range r {
			packed = binary.AppendUvarint(packed, n)
		}
	}
	return packed
}

// Piggybacks unpacks at most MaxPiggybacks, and stops at the first that is malformed.
func Piggybacks(packed []byte) iter.Seq[Piggyback] {
	return func(yield func(Piggyback) bool) {
		for left := MaxPiggybacks; left > 0 && len(packed) > 0; left-- {
			var r Piggyback
			for i := range r {
				n, size := binary.Uvarint(packed)
				if size <= 0 {
					return
				}
				r[i], packed = n, packed[size:]
			}
			if !yield(r) {
				return
			}
		}
	}
}
