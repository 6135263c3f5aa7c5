package transport

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rowlock/internal/clock"
	"rowlock/internal/notify"
)

// A Group reads the connections of one client on a single goroutine, which waits for an epoll of its own as others wait for a socket.
//
// With a goroutine for each connection, the Go runtime wakes a thread for each that has a reply, and a wake-up
// costs more than a reply does. Unlike a Poller it keeps no thread: the process is somebody else's,
// and on a quiet link the thread that finds a reply can go on to run its caller.
type Group struct {
	step    Step
	epoll   int
	bell    int      // an epoll of that one, through which the runtime hears of it unless lookouts are watching, or a caller leads
	file    *os.File // the bell, in the runtime's hands; nil if the system could not provide one
	running sync.WaitGroup
	spins   atomic.Bool
	arrived notify.Signal // from a lookout
	closed  atomic.Bool
	lead    lead

	mu      sync.Mutex
	members map[int32]*member // by file descriptor

	reading   sync.Mutex // the goroutine has it, or one that helps
	ready     []*member
	handleAll func(clock.Time) // those
}

type member struct {
	conn    *Conn
	handle  Handler
	ended   chan error
	message []byte // the next to be handled, if err is nil
	err     error  // errDrained between steps
}

// perStep is how many connections are handled in one step. Each may bring a read buffer's worth of replies.
const perStep = 8

// NewGroup returns a Group that handles messages only within calls of step.
func NewGroup(step Step) *Group {
	g := &Group{step: step, arrived: notify.New(), members: map[int32]*member{}}
	g.handleAll = func(now clock.Time) {
		for _, m := range g.ready {
			m.handleAll(now)
		}
	}
	if g.open() {
		g.running.Go(g.run)
	}
	return g
}

func (g *Group) open() (ok bool) {
	var err error
	if g.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return false
	}
	if g.bell, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err == nil {
		_ = unix.SetNonblock(g.bell, true) // or the runtime will not watch it
		file := os.NewFile(uintptr(g.bell), "links")
		if file.SetDeadline(time.Time{}) == nil && g.setBell(unix.EPOLL_CTL_ADD, unix.EPOLLIN) == nil { // the first asks whether it does
			g.file = file
			return true
		}
		_ = file.Close()
	}
	_ = unix.Close(g.epoll)
	return false
}

func (g *Group) setBell(op int, events uint32) error {
	return unix.EpollCtl(g.bell, op, g.epoll, &unix.EpollEvent{Events: events})
}

func (g *Group) silenceBell() { _ = g.setBell(unix.EPOLL_CTL_MOD, 0) } // a change cannot fail

// restoreBell has it ring for what is unread already too. Linux would not do so while it remembers an earlier ring, so that is cleared first.
func (g *Group) restoreBell() {
	var earlier [1]unix.EpollEvent
	pollNow(g.bell, earlier[:])
	_ = g.setBell(unix.EPOLL_CTL_MOD, unix.EPOLLIN)
}

// Close may be called once every Join has returned.
func (g *Group) Close() {
	if g.file == nil || g.closed.Swap(true) {
		return
	}
	g.arrived.Send()
	g.Recall()
	g.lead.mu.Lock() // for good
	g.lead.close()
	_ = g.file.Close()
	g.running.Wait()
	if g.spins.Load() {
		lookouts.leave()
	}
	g.reading.Lock()
	defer g.reading.Unlock()
	_ = unix.Close(g.epoll)
}

// Join has handle called with each message that arrives on c, until that or the connection fails. Then it frees c.
// It takes the socket away from the net.Conn that c was made from, and closes that.
func (g *Group) Join(c *Conn, handle Handler) error {
	if g.file == nil || !c.socket.detach() {
		return c.InSteps(g.step, handle)
	}
	defer c.Free()
	m, fd := &member{conn: c, handle: handle, ended: make(chan error, 1)}, c.socket.file.fd
	m.message, m.err = c.Read() // epoll will not announce what c has buffered already
	if m.err == nil {
		g.step(m.handleAll, 0)
	}
	if m.err != errDrained {
		return m.err
	}
	g.mu.Lock()
	err := unix.EpollCtl(g.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
	if err == nil {
		g.members[int32(fd)] = m
	}
	g.mu.Unlock()
	if err != nil {
		return err
	}
	return <-m.ended
}

func (g *Group) run() {
	raw, _ := g.file.SyscallConn() // it fails only for a nil file
	_ = raw.Read(func(uintptr) (done bool) {
		g.readAll()
		if w := lookouts.present.Load(); w != nil && g.spins.Load() {
			g.readDuring(w)
		}
		return false // wait for more, until the file is closed
	})
}

// readDuring silences the bell meanwhile, or every reply would wake a thread of the runtime's as well.
func (g *Group) readDuring(w *watch) {
	if !g.lead.mu.TryLock() {
		return
	}
	defer g.lead.mu.Unlock()
	if !w.join(g.epoll, g.arrived) {
		return
	}
	g.lead.close()
	g.silenceBell()
	for !g.closed.Load() && !w.ended.Load() {
		<-g.arrived
		g.readAll()
	}
	g.restoreBell()
}

func (g *Group) readAll() {
	for g.read() {
	}
}

func (g *Group) read() (some bool) {
	g.reading.Lock()
	defer g.reading.Unlock()
	if some = g.readReady(); some && g.spins.Load() {
		lookouts.noteRead()
	}
	return some
}

// Help handles what has arrived, unless that is being done. In a process that is short of CPU,
// the runtime looks at sockets only every 10 ms, and then puts their readers behind all other goroutines.
// It reports whether more connections may be ready than one step takes.
func (g *Group) Help() (more bool) {
	if g.file == nil || !g.reading.TryLock() {
		return false
	}
	defer g.reading.Unlock()
	return g.readReady() && len(g.ready) == perStep
}

func (g *Group) readReady() (some bool) {
	if g.closed.Load() || !g.findReady() {
		return false
	}
	began := clock.Now()
	for _, m := range g.ready {
		m.read()
	}
	g.step(g.handleAll, clock.Now().Sub(began))
	g.dismissFailed()
	return true
}

// findReady never blocks. The kernel lets the connections that stay ready take turns.
func (g *Group) findReady() (some bool) {
	var events [perStep]unix.EpollEvent
	n := pollNow(g.epoll, events[:])
	clear(g.ready)
	g.ready = g.ready[:0]
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, e := range events[:n] {
		g.ready = append(g.ready, g.members[e.Fd])
	}
	return n > 0
}

// Spin lets g have lookouts while the process is busy.
func (g *Group) Spin() {
	if g.file != nil && !g.spins.Swap(true) {
		lookouts.groups.Add(1)
	}
}

// read makes the one system call for this step, and makes it before the step, which others may be waiting for.
func (m *member) read() {
	m.conn.socket.file.readable = true
	m.message, m.err = m.conn.Read()
	m.conn.socket.file.readable = false
}

func (m *member) handleAll(now clock.Time) {
	for m.err == nil {
		if m.err = m.handle(m.message, now); m.err == nil {
			m.message, m.err = m.conn.Read()
		}
	}
}

func (g *Group) dismissFailed() {
	for _, m := range g.ready {
		if m.err == errDrained {
			continue
		}
		fd := m.conn.socket.file.fd
		g.mu.Lock()
		_ = unix.EpollCtl(g.epoll, unix.EPOLL_CTL_DEL, fd, nil)
		delete(g.members, int32(fd))
		g.mu.Unlock()
		m.ended <- m.err
	}
}
