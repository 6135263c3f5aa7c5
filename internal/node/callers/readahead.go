package callers

import (
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/transport"
)

// If a connection that waits for its turns were simply left unread, the sockets would fill, and the caller's library would queue
// what comes next. No ping shows what is in that queue, for libraries answer ahead of it. So the node would take a caller whose
// KeepAlives it had itself held up for dead. Instead it empties the socket while it waits, and keeps the bytes, for as long as it has room.
//
// A spool is those bytes. It lies beneath any TLS, where a read of what the kernel has cannot block. It belongs to the connection's reader.
type spool struct {
	account *account
	chunks  [][]byte
	at      int          // how much of the first has been passed on
	bytes   atomic.Int64 // that have yet to be
	next    clock.Time   // when the socket is looked at again

	unreadSince atomic.Int64 // the clock.Time since which every read has left more behind, or 0
	overflowed  atomic.Bool  // it has found no room since then
}

const (
	chunkBytes = 32 << 10
	chunkCost  = 64 // beside its bytes
	// throttledSpool is all that is taken in from a connection that floods with steps. Those are handled slowly on purpose, and the
	// reaper waits for them all.
	throttledSpool = 4 * receiveWindow
)

var scratchChunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

func (s *spool) empty() bool { return s.bytes.Load() == 0 }

// readOr reads the socket if s is empty.
func (s *spool) readOr(socket io.Reader, b []byte) (n int, err error) {
	if !s.empty() {
		n = s.read(b)
	} else if n, err = socket.Read(b); n < len(b) {
		s.unreadSince.Store(0)
		s.overflowed.Store(false)
		return n, err
	}
	s.unreadSince.CompareAndSwap(0, int64(clock.Now()))
	return n, err
}

// read must not be called while s is empty.
func (s *spool) read(b []byte) int {
	first := s.chunks[0]
	n := copy(b, first[s.at:])
	s.bytes.Add(-int64(n))
	if s.at += n; s.at == len(first) {
		s.account.chargeSpool(-int64(cap(first) + chunkCost))
		s.chunks[0], s.at = nil, 0
		if s.chunks = s.chunks[1:]; len(s.chunks) == 0 {
			s.chunks = nil
		}
	}
	return n
}

// fill moves what the socket has into s, if it is time to look, and until s has most bytes. It looks often only while much comes.
func (s *spool) fill(socket transport.Incoming, most int64) {
	if clock.Now() < s.next {
		return
	}
	scratch, moved := scratchChunks.Get().(*[chunkBytes]byte), 0
	defer scratchChunks.Put(scratch)
	for socket.HasUnread() {
		if s.bytes.Load() >= most {
			break
		} else if !s.account.chargeSpool(chunkBytes + chunkCost) {
			s.overflowed.Store(true)
			break
		}
		n, _ := socket.Read(scratch[:]) // the reader will meet an error again, after the bytes that came before it
		if n == 0 {
			s.account.chargeSpool(-chunkBytes - chunkCost)
			break
		}
		chunk := append([]byte(nil), scratch[:n]...)
		s.account.chargeSpool(int64(cap(chunk) - chunkBytes))
		s.chunks, moved = append(s.chunks, chunk), moved+n
		s.bytes.Add(int64(n))
	}
	if s.next = clock.Now().Add(longestPause); moved >= chunkBytes {
		s.next = clock.Now().Add(lookEvery)
	}
}

// chargeSpool changes what the connection pays for its spool, and reports whether that fits. These are calls that wait for the node,
// and share their room. But they need not be taken in. So they close no connection, and a caller leaves as much of that room as it has.
func (a *account) chargeSpool(bytes int64) bool {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	left := min(p.roomFor(calls)-p.sums[calls], p.size-p.used) - bytes
	if a.hangUp == nil || bytes > 0 && a.caller.sums[calls]+bytes > left {
		return false
	}
	a.spooled.set(a.spooled.bytes+bytes, calls)
	p.spooled.Add(bytes)
	return true
}

// mostSpooled asks whether the connection has just taken a step, when its caller had used half of those that it can save.
// To ask whether it is paused would not do: between two pauses it waits for its handlers, and one look can empty the socket.
func (c *webConn) mostSpooled() int64 {
	if resume := clock.Time(c.resume.Load()); resume != 0 && clock.Now().Sub(resume) < stepBurst/2 {
		return throttledSpool
	}
	return math.MaxInt64
}

// await is how the reader of HTTP/2 waits: for so long, for a signal or for the connection's end. It reports whether it was the first.
// Only a connection that has finished a request about locks is read ahead. Any other has no lease to lose.
func (c *webConn) await(d time.Duration, signal <-chan struct{}) (timedOut bool) {
	for end := clock.Now().Add(d); ; {
		wake := end
		if socket, ok := c.socket.(transport.Incoming); ok && c.proven.Load() > 0 {
			c.spool.fill(socket, c.mostSpooled())
			wake = min(end, c.spool.next)
		}
		c.late.Reset(wake.Sub(clock.Now()))
		select {
		case <-signal:
			return false
		case <-c.closed:
			return false
		case <-c.late.C:
			if wake == end {
				return true
			}
		}
	}
}
