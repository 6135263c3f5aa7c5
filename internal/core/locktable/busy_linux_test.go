//go:build !race

package locktable

import (
	"runtime"
	"syscall"
	"time"
)

// busyFor returns the CPU time that f takes on its own thread. Waiting for a core of a busy machine adds nothing to that.
func busyFor(f func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	spent := func() time.Duration {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_THREAD, &usage); err != nil {
			panic(err)
		}
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	began := spent()
	f()
	return spent() - began
}
