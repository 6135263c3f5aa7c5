package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Path asks the kernel about c. That works only for plain TCP, with or without TLS, and only on Linux.
func (c *Conn) Path() (p Path, known bool) {
	ask := func(fd uintptr) {
		// Raw, or it would wake the runtime's monitor thread.
		var info unix.TCPInfo
		size := uint32(unix.SizeofTCPInfo)
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		if errno != 0 {
			return
		}
		p, known = pathOf(&info), true
	}
	s := c.socket
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.closed:
	case s.file != nil:
		ask(uintptr(s.file.fd))
	case s.direct != nil:
		_ = s.direct.raw.Control(ask) // if it fails, nothing is known
	}
	return p, known
}

func pathOf(info *unix.TCPInfo) (p Path) {
	p.Stalled = info.State != unix.BPF_TCP_ESTABLISHED || info.Retransmits > 0 || info.Backoff > 0 || info.Probes > 0
	p.Losses = int64(info.Total_retrans) - int64(info.Dsack_dups)
	if info.Unacked > 0 || info.Notsent_bytes > 0 {
		p.Unacknowledged = time.Duration(info.Last_ack_recv) * time.Millisecond
	}
	return p
}
