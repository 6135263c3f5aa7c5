package clock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readSteady adds the time spent suspended to the only clock that is not slewed. The other two are slewed alike, so their difference is not.
func readSteady() time.Duration {
	suspended := readClock(unix.CLOCK_BOOTTIME) - readClock(unix.CLOCK_MONOTONIC)
	return suspended + readClock(unix.CLOCK_MONOTONIC_RAW)
}

func readClock(id uintptr) time.Duration {
	var t unix.Timespec
	// Raw, or it would wake the runtime's monitor thread.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, id, uintptr(unsafe.Pointer(&t)), 0); errno != 0 {
		panic("clock: " + errno.Error()) // every kernel that Go runs on has these clocks
	}
	return time.Duration(t.Nano())
}
