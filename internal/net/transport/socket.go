package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// A socket is a connection whose writes can be made never to block: what the kernel will not take at once is
// left to a goroutine. It lies below TLS, which could not resume a write that was cut short.
type socket struct {
	net.Conn
	dialled bool // this is the client's end
	eager   atomic.Bool
	unsent  atomic.Int64

	mu       sync.Mutex
	direct   *direct // nil unless the connection is a plain file descriptor
	file     *file   // not nil once a Poller or a Group reads it, in place of Conn
	closed   bool
	pending  []byte
	draining chan struct{} // not nil while the goroutine runs; closed when it ends
}

func (s *socket) neverBlock() {
	// Exactly TCPConn: a wrapper that embeds one wants to see the writes.
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			s.direct = newDirect(raw)
		}
	}
	s.eager.Store(true)
}

func (s *socket) Read(b []byte) (int, error) {
	if s.file != nil {
		return s.file.read(b)
	}
	return s.Conn.Read(b)
}

func (s *socket) Write(b []byte) (int, error) {
	if !s.eager.Load() {
		return s.Conn.Write(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return 0, net.ErrClosed
	}
	rest := b
	if s.draining == nil {
		if s.file != nil {
			if s.dialled {
				s.direct.acks.keepDelayed(uintptr(s.file.fd))
			}
			rest = b[s.file.write(b):]
		} else if s.direct != nil {
			rest = b[s.direct.write(b):]
		}
		if len(rest) == 0 {
			return len(b), nil
		}
		s.draining = make(chan struct{})
		go s.drain()
	}
	s.pending = append(s.pending, rest...)
	s.unsent.Add(int64(len(rest)))
	return len(b), nil
}

func (s *socket) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.pending) > 0 {
		b := s.pending
		s.pending = nil
		s.mu.Unlock()
		if s.writeAll(b) != nil {
			_ = s.Close()
		}
		s.unsent.Add(-int64(len(b)))
		s.mu.Lock()
	}
	close(s.draining)
	s.draining = nil
}

func (s *socket) writeAll(b []byte) error {
	if s.file != nil {
		return s.file.writeAll(b)
	}
	_, err := s.Conn.Write(b)
	return err
}

func (s *socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil && !s.closed {
		s.file.shut()
	}
	s.closed = true
	return s.Conn.Close()
}

func (s *socket) awaitSent() {
	s.mu.Lock()
	draining := s.draining
	s.mu.Unlock()
	if draining != nil {
		<-draining
	}
}

// direct writes to a file descriptor once, without waiting. It keeps its callback so that a write allocates nothing.
type direct struct {
	raw      syscall.RawConn
	callback func(fd uintptr) bool
	bytes    []byte
	written  int
	acks     acks
}

func newDirect(raw syscall.RawConn) *direct {
	d := &direct{raw: raw}
	d.callback = func(fd uintptr) bool {
		d.acks.keepDelayed(fd)
		d.written = tryWrite(fd, d.bytes)
		return true
	}
	return d
}

// write returns how much was taken. An error counts as nothing, and the blocking write that follows reports it.
func (d *direct) write(b []byte) int {
	d.bytes, d.written = b, 0
	_ = d.raw.Write(d.callback)
	d.bytes = nil
	return d.written
}
