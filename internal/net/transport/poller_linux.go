package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rowlock/internal/clock"
)

// A Poller reads many connections on one thread, and on more only while that one is behind.
//
// With a goroutine for each, every message on a thin link wakes one thread to read it and another to look for
// more work, and the lock table moves to a new core's cache. Here one wake-up serves all that has arrived.
type Poller struct {
	epoll, wake int
	parker      *parker
	running     sync.WaitGroup
	extra       atomic.Int32 // threads in catchUp
	idle        atomic.Int64 // the time.Duration for which it has waited
	haste       int          // rises while messages follow each other closely

	mu      sync.Mutex
	readers map[int32]*reader // by file descriptor
}

type reader struct {
	conn   *Conn
	file   *file
	handle func([]byte) error
	ended  chan error
	taken  atomic.Bool // by the thread that reads it, and for good once it has ended
}

// NewPoller returns nil, which also works, where the system cannot provide one.
func NewPoller() *Poller {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	p := &Poller{epoll: epoll, readers: map[int32]*reader{}}
	if p.wake, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil || p.watch(p.wake) != nil {
		unix.Close(epoll)
		return nil
	}
	if runtime.GOMAXPROCS(0) == 1 {
		p.parker = newParker(p)
	}
	p.running.Go(p.run)
	return p
}

func (p *Poller) watch(fd int) error {
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

// Close may be called once every Each has returned.
func (p *Poller) Close() {
	if p != nil {
		_, _ = unix.Write(p.wake, []byte{1, 1, 1, 1, 1, 1, 1, 1})
		p.running.Wait()
		p.parker.close()
		unix.Close(p.wake)
		unix.Close(p.epoll)
	}
}

// Each calls handle with each message that arrives on c, which must not be over the size of a request,
// until that or the connection fails. handle must not block; it may take further messages with Next.
// Afterwards c is read only by Each, and must be freed.
func (p *Poller) Each(c *Conn, handle func([]byte) error) error {
	if p == nil || !c.socket.detach() {
		return c.each(handle)
	}
	r := &reader{conn: c, file: c.socket.file, handle: handle, ended: make(chan error, 1)}
	if err := c.each(handle); err != errDrained {
		return err
	}
	p.mu.Lock()
	err := p.watch(r.file.fd)
	if err == nil {
		p.readers[int32(r.file.fd)] = r
	}
	p.mu.Unlock()
	if err != nil {
		return err
	}
	return <-r.ended
}

// A thread takes this many ready connections at a time. If there are as many, it has fallen behind.
const batch = 8

func (p *Poller) run() {
	var events [batch]unix.EpollEvent
	for {
		n := p.wait(&events)
		if n == batch && int(p.extra.Load()) < runtime.GOMAXPROCS(0)-1 {
			p.extra.Add(1)
			p.running.Go(p.catchUp)
		}
		if slices.ContainsFunc(events[:n], func(e unix.EpollEvent) bool { return int(e.Fd) == p.wake }) {
			return
		}
		p.readAll(events[:n])
	}
}

// catchUp shares the system calls with run until it finds nothing to read. Neither ever waits for the other.
func (p *Poller) catchUp() {
	defer p.extra.Add(-1)
	var events [batch]unix.EpollEvent
	for p.readAll(events[:p.poll(&events)]) {
	}
}

// Waking a thread takes longer than serving a request, and the sender pays for part of it. So while two messages
// in three come within spinFor of the last, the poller looks for the next one that long before it sleeps.
// It does not yield meanwhile: whoever took the core would keep it for milliseconds.
const (
	spinFor  = 50 * time.Microsecond
	maxHaste = 32
)

func (p *Poller) wait(events *[batch]unix.EpollEvent) (n int) {
	began := clock.Now()
	for n == 0 && p.haste > maxHaste/2 && runtime.NumCPU() > 1 && clock.Now().Sub(began) < spinFor {
		n = p.poll(events)
	}
	if n == 0 {
		n = p.parker.park(events)
	}
	if n == 0 {
		n, _ = unix.EpollWait(p.epoll, events[:], -1) // it fails only when a signal interrupts it
	}
	now := clock.Now()
	if now.Sub(began) > spinFor/4 {
		p.idle.Add(int64(now.Sub(began)))
	}
	if now.Sub(began) <= spinFor {
		p.haste = min(p.haste+1, maxHaste)
	} else {
		p.haste = max(p.haste-2, 0)
	}
	return max(n, 0)
}

// Idle returns for how long, in all, the poller has had nothing to read.
func (p *Poller) Idle(now clock.Time) time.Duration {
	if p == nil {
		return now.Sub(0)
	}
	return time.Duration(p.idle.Load())
}

// poll is wait that never blocks.
func (p *Poller) poll(events *[batch]unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(events)), batch, 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// readAll skips a connection that another thread has taken: it stays ready until it is read.
// It reports whether it read any.
func (p *Poller) readAll(events []unix.EpollEvent) (read bool) {
	for _, e := range events {
		p.mu.Lock()
		r := p.readers[e.Fd]
		p.mu.Unlock()
		if r != nil && !r.taken.Swap(true) {
			p.read(r)
			read = true
		}
	}
	return read
}

func (p *Poller) read(r *reader) {
	r.file.readable = true
	err := r.conn.each(r.handle)
	if err == errDrained {
		r.taken.Store(false)
		return
	}
	p.mu.Lock()
	_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, r.file.fd, nil)
	delete(p.readers, int32(r.file.fd))
	p.mu.Unlock()
	r.ended <- err
}

// errDrained says that nothing more can be read until the next turn. TLS resumes after a temporary error.
var errDrained error = &net.OpError{Op: "read", Err: unix.EAGAIN}

// A file is a socket taken out of the Go runtime's hands, which would otherwise wake a thread for each message too.
type file struct {
	fd int
	// One read a turn. It is fair, and saves the read that finds nothing. Leases rest on it too:
	// Next must return no message that was sent after its caller read the clock.
	readable bool
}

// detach reports whether s is now a file.
func (s *socket) detach() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil && s.direct != nil && s.draining == nil {
		_ = s.direct.raw.Control(func(fd uintptr) {
			if own, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0); err == nil {
				s.file = &file{fd: own}
			}
		})
		if s.file != nil {
			_ = s.Conn.Close()
		}
	}
	return s.file != nil
}

func (f *file) read(b []byte) (int, error) {
	if !f.readable {
		return 0, errDrained
	}
	f.readable = false
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(f.fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), unix.MSG_DONTWAIT, 0, 0)
	switch {
	case errno == unix.EAGAIN || errno == unix.EINTR:
		return 0, errDrained
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return int(n), nil
}

func tryWrite(fd uintptr, b []byte) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// writeAll lends a copy of the descriptor to the runtime, to wait without holding a thread.
func (f *file) writeAll(b []byte) error {
	fd, err := unix.FcntlInt(uintptr(f.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	lent := os.NewFile(uintptr(fd), "link")
	_, err = lent.Write(b)
	return errors.Join(err, lent.Close())
}

// shut ends the connection but keeps the descriptor, whose number must not be reused while others hold it.
func (f *file) shut() { _ = unix.Shutdown(f.fd, unix.SHUT_RDWR) }

func (f *file) close() { _ = unix.Close(f.fd) }
