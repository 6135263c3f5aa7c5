package workload

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// An alarm sleeps more precisely than time.Sleep, which an idle Go program rounds up to a
// millisecond because that is the unit of epoll's timeout. A timerfd wakes epoll itself.
type alarm struct {
	fd   int
	file *os.File // nil if the kernel refused a timerfd
}

func newAlarm() *alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return &alarm{}
	}
	return &alarm{fd, os.NewFile(uintptr(fd), "alarm")}
}

func (a *alarm) sleep(d time.Duration) {
	if a.file == nil || unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) != nil {
		time.Sleep(d)
		return
	}
	var expirations [8]byte
	_, _ = a.file.Read(expirations[:]) // the caller reads the clock again, so waking early is harmless
}

func (a *alarm) close() { a.file.Close() }
