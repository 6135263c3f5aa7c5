package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// readSteady reads a clock that is not slewed. Unlike Linux's of that name, it goes on while the machine sleeps.
func readSteady() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &t); err != nil {
		panic("clock: " + err.Error()) // every kernel that Go runs on has this clock
	}
	return time.Duration(t.Nano())
}
