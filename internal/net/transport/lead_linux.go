package transport

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A lead lets a goroutine that waits for a reply read the Group's connections itself, in place of the Group's goroutine.
//
// Whenever one goroutine wakes another, Go wakes a thread too, which in a quiet process finds nothing to do. That costs about
// as much as the reply's packet. A leader is woken by the runtime's poller, whose thread then runs it. See journal/leading-callers.md.
type lead struct {
	mu    sync.Mutex // the leader has it, or the Group's goroutine while lookouts watch
	state atomic.Int32
	file  atomic.Pointer[os.File] // a copy of the Group's epoll, in the runtime's hands; nil until someone leads

	raw  syscall.RawConn    // of that
	look func(uintptr) bool // is kept, so that leading allocates nothing
}

// The states of a leader.
const (
	reading int32 = iota
	asleep
	recalled
)

// TakeLead comes before a request is sent. If it reports true, nobody reads g until the caller calls Lead, which it must.
func (g *Group) TakeLead() bool {
	l, isWatched := &g.lead, g.spins.Load() && lookouts.present.Load() != nil
	if g.file == nil || isWatched || !l.mu.TryLock() {
		return false
	}
	if l.file.Load() == nil && !l.open(g) {
		l.mu.Unlock()
		return false
	}
	l.state.Store(reading)
	g.silenceBell()
	return true
}

// Lead handles what arrives until Recall, and then leaves that to the Group's goroutine again.
// It may return sooner, after a Recall that was meant for an earlier leader.
func (g *Group) Lead() {
	l := &g.lead
	if l.raw.Read(l.look) != nil {
		_ = l.file.Load().SetReadDeadline(time.Time{})
	}
	l.state.Store(recalled)
	g.restoreBell()
	l.mu.Unlock()
}

// Recall ends the present Lead, or the one that is to follow TakeLead. It never blocks, and may be called by a Step.
func (g *Group) Recall() {
	if l := &g.lead; l.state.Swap(recalled) == asleep {
		_ = l.file.Load().SetReadDeadline(time.Unix(0, 1)) // it fails only once the file has gone, and its leader with it
	}
}

func (l *lead) open(g *Group) (ok bool) {
	file := lendToRuntime(g.epoll, "replies")
	if file == nil {
		return false
	}
	l.raw, _ = file.SyscallConn() // it fails only for a nil file
	l.look = func(uintptr) (done bool) {
		l.state.CompareAndSwap(asleep, reading)
		for l.state.Load() == reading && g.read() {
		}
		return g.closed.Load() || !l.state.CompareAndSwap(reading, asleep)
	}
	l.file.Store(file)
	return true
}

// close must be called with the mutex. Until then every reply wakes a thread of the runtime's.
func (l *lead) close() { _ = l.file.Swap(nil).Close() }

// lendToRuntime returns a copy of an epoll that a goroutine can wait for, or nil if the system has none to spare.
func lendToRuntime(epoll int, name string) *os.File {
	fd, err := unix.FcntlInt(uintptr(epoll), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	_ = unix.SetNonblock(fd, true) // or the runtime will not watch it, and a wait fails at once
	return os.NewFile(uintptr(fd), name)
}
