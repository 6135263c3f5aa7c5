package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// Path asks the kernel about c. That works only for plain TCP, with or without TLS, and only on Linux.
func (c *Conn) Path() (p Path, known bool) {
	ask := func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		known = true
		p.Stalled = info.State != unix.BPF_TCP_ESTABLISHED || info.Retransmits > 0 || info.Backoff > 0 || info.Probes > 0
		p.Losses = info.Total_retrans - info.Dsack_dups
		if info.Unacked > 0 || info.Notsent_bytes > 0 {
			p.Unacknowledged = time.Duration(info.Last_ack_recv) * time.Millisecond
		}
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
