package clock

import "golang.org/x/sys/unix"

const continuousClock = unix.CLOCK_MONOTONIC_RAW // unlike Linux's, it goes on while the machine sleeps
