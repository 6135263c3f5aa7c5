package wire

import (
	"encoding/binary"
	"iter"
)

// MaxRiders is how many small requests or answers may ride in one frame. It keeps that frame one short step.
const MaxRiders = 32

// A Rider is a small request or answer that travels in the frame of another. Request.Also and Reply.Done say what its numbers are.
type Rider [3]uint64

// PackRiders appends riders to packed. Lists of messages would make garbage at both ends for every transaction.
func PackRiders(packed []byte, riders []Rider) []byte {
	for _, r := range riders {
		for _, n := range r {
			packed = binary.AppendUvarint(packed, n)
		}
	}
	return packed
}

// Riders unpacks at most MaxRiders, and stops at the first that is malformed.
func Riders(packed []byte) iter.Seq[Rider] {
	return func(yield func(Rider) bool) {
		for left := MaxRiders; left > 0 && len(packed) > 0; left-- {
			var r Rider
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
