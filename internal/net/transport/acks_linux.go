package transport

import (
	"time"
	"unsafe"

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
		// Raw, or it would wake the runtime's monitor thread. If it fails, there is only a packet more.
		var off int32
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), 4, 0)
	}
	a.lastWrite = now
}
