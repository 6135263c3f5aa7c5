//go:build unix

package transport

import "syscall"

// HasUnread reports whether the kernel has bytes that nobody has read. It takes none, and waits for no reader.
func (in Incoming) HasUnread() (has bool) {
	if conn, ok := in.Conn.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
				has = n > 0
			})
		}
	}
	return has
}
