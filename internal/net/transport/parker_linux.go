package transport

import (
	"os"
	"syscall"
)

// A parker lets a Poller wait as any goroutine does, in the Go runtime, and not in a system call of its own.
//
// That is for a process with one core. There the runtime's monitor thread takes the only processor away from every
// system call that blocks, and for as long as it finds such calls it looks again every 20 µs. On thin links that
// took a third of a node's CPU. With a processor to spare the monitor leaves the call alone, and parking would only
// wake a second thread for each message.
type parker struct {
	file *os.File
	raw  syscall.RawConn
	// The callback is kept, so that a wait allocates nothing.
	ready  func(fd uintptr) bool
	events *events
	count  int
}

// newParker lends a copy of the descriptor to the runtime. It may return nil, which never parks.
func newParker(p *Poller) *parker {
	file := lendToRuntime(p.epoll, "poller")
	if file == nil {
		return nil
	}
	raw, _ := file.SyscallConn() // it fails only for a nil file
	k := &parker{file: file, raw: raw}
	k.ready = func(uintptr) bool {
		k.count = p.poll(k.events)
		return k.count > 0
	}
	return k
}

// park waits for events and returns their number, or returns 0 at once if it cannot wait.
func (k *parker) park(events *events) int {
	if k == nil {
		return 0
	}
	k.events, k.count = events, 0
	_ = k.raw.Read(k.ready)
	return k.count
}

func (k *parker) close() {
	if k != nil {
		_ = k.file.Close()
	}
}
