package transport

import (
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An Alarm wakes an idle process once. A timer of the runtime wakes it about four times: its monitor thread too, and both again
// for what they have rounded off. One goroutine may use it.
type Alarm struct {
	Ring func()

	fd      int
	file    *os.File // a timerfd; nil until it is first set
	running sync.WaitGroup
}

// Set has Ring called after d, and not when it was last set for. It reports false if the kernel has no timer to spare.
func (a *Alarm) Set(d time.Duration) bool {
	if a.file == nil {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return false
		}
		a.fd, a.file = fd, os.NewFile(uintptr(fd), "alarm")
		a.running.Go(a.run)
	}
	// The calls are raw, since any other wakes the monitor.
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.fd), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	return errno == 0
}

func (a *Alarm) run() {
	raw, _ := a.file.SyscallConn() // it fails only for a nil file
	_ = raw.Read(func(fd uintptr) (done bool) {
		var expirations uint64
		if _, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&expirations)), 8); errno == 0 {
			a.Ring()
		}
		return false // wait for more, until the file is closed
	})
}

// Close returns once Ring will not be called again.
func (a *Alarm) Close() {
	if a.file != nil {
		_ = a.file.Close()
		a.running.Wait()
	}
}
