package clock

import "golang.org/x/sys/unix"

const continuousClock = unix.CLOCK_BOOTTIME
