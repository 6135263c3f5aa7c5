package server

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// A timing counts requests by their time inside the node, in buckets an eighth of a doubling wide.
type timing [64 << stepBits]atomic.Int64

const stepBits = 3 // eight steps to a doubling

func (t *timing) note(took time.Duration, requests int) {
	micros := uint64(took/time.Microsecond) + 1
	shift := max(bits.Len64(micros)-stepBits-1, 0)
	t[shift<<stepBits+int(micros>>shift)].Add(int64(requests))
}

// RequestTimes counts the requests since the node started, by the most microseconds that they took. That runs from when a request
// was read until the replies to all that came with it were written. It leaves out the time in the socket, and any wait for a lock.
func (s *Server) RequestTimes() map[int64]int64 {
	counts := map[int64]int64{}
	for i := range s.timing {
		if n := s.timing[i].Load(); n > 0 {
			shift := max(i>>stepBits-1, 0)
			counts[int64(i-shift<<stepBits+1)<<shift-1] = n
		}
	}
	return counts
}
