package transport

import (
	"time"

	"golang.org/x/sys/unix"

	"rowlock/internal/clock"
)

// Linux lets an acknowledgement wait this long for data to travel with. Once one has waited in vain, it sends the next at once.
const ackDelay = 40 * time.Millisecond

// acks saves a thin link one packet in six. After each pause a grant would be acknowledged in a packet
// of its own, though the release that could carry the acknowledgement follows within milliseconds.
type acks struct{ lastWrite clock.Time }

// keepDelayed comes before each write.
func (a *acks) keepDelayed(fd uintptr) {
	now := clock.Now()
	if now.Sub(a.lastWrite) >= ackDelay {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // without it, there is only a packet more
	}
	a.lastWrite = now
}
