package transport

import ("os";"strings";"runtime";"time";"rowlock/internal/clock";"golang.org/x/sys/unix";"unsafe")

func Knob(s string) bool { return strings.Contains(os.Getenv("K"), s) }

var inline, spin, spin2 = Knob("C"), Knob("E"), Knob("F")

func (s *socket) spinRead(b []byte) (n int) {
	limit := 30*time.Microsecond
	if spin2 { limit = 120*time.Microsecond }
	s.direct.raw.Control(func(fd uintptr) {
	for began := clock.Now(); clock.Now().Sub(began) < limit; {
		runtime.Gosched()
		r, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), unix.MSG_DONTWAIT, 0, 0)
		if errno != unix.EAGAIN { if errno == 0 { n = int(r) }; return }
	}})
	return n
}
