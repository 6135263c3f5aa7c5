// Package transport carries messages over TCP or TLS, each behind its length.
//
// When a link carries few messages, each costs system calls and thread wake-ups, not bytes. The rules follow from that:
//
//  1. Nothing hands a message to another goroutine. Whoever queues one also writes it, with all others that have been queued.
//  2. A write never blocks. What the kernel will not take is kept, and [Conn.Unsent] says how much that is (socket.go).
//  3. A node reads all its connections on one thread, and on more only while that one is behind ([Poller]). A client reads its own
//     on one goroutine ([Group]).
//  4. Connections take turns by the time that they have cost, so one that floods delays only itself ([Share]).
//  5. A busy process spins instead of sleeping, but only on cores that nobody else wants (spin_linux.go, lookout_linux.go).
//
// For example, a node that finds thirty requests in a socket reads them with one system call, queues thirty replies,
// and sends them with one more. A connection begins with a greeting that settles the protocol's version (handshake.go).
package transport

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/poison"
)

const (
	headerLen  = 4         // the length of a message, most significant byte first
	readBuffer = 20 << 10  // holds the largest request
	keptBuffer = 512 << 10 // a write buffer that has grown past this is left to the collector; a call of a thousand long keys fits
)

// DefaultSpin is how long a busy node looks for requests before it sleeps: a few times what a wake-up takes on a virtual machine.
const DefaultSpin = 200 * time.Microsecond

// A connection has a write buffer only while it has something to write. So an idle one takes less memory, a large
// message makes no garbage, and a core writes to memory that is in its cache.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Footprint is about how much memory an idle Conn and the goroutine that reads it take.
func Footprint(secure bool) int {
	const plain = readBuffer + 8<<10
	if secure {
		return plain + 40<<10 // a buffer for the largest record, certificates, and the stack of a handshake
	}
	return plain
}

// A Message is a protobuf message with generated fast encoding.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// A Conn is one connection. One goroutine reads it; any may write.
type Conn struct {
	stream  net.Conn // the socket, or TLS over it
	socket  *socket
	in      *bufio.Reader
	limit   int
	version uint8
	arrived clock.Time // see Waited
	busy    clock.Time // see Busy
	large   []byte     // what has arrived of a frame that is too big for the read buffer; its capacity is the whole
	lent    []byte     // the latest message, if it lies in the read buffer

	mu      sync.Mutex
	queued  *[]byte // from buffers; nil if there is nothing
	writing bool
}

func newConn(stream net.Conn, s *socket, limit int, version uint8) *Conn {
	s.neverBlock()
	return &Conn{stream: stream, socket: s, in: bufio.NewReaderSize(stream, readBuffer), limit: limit, version: version}
}

// Version returns the version of the protocol that both ends have agreed on. Send nothing that came after it.
func (c *Conn) Version() uint8 { return c.version }

// RaiseLimit lets each message be longer by so many bytes. Only the reader may call it.
func (c *Conn) RaiseLimit(by int) { c.limit += by }

// Queue encodes m for the next Flush. It reports whether m is the first in line, and so needs one.
func (c *Conn) Queue(m Message) (first bool) {
	size := m.SizeVT()
	return c.QueueEach(1, func(b []byte, _ int) []byte {
		b = slices.Grow(b, size)[:len(b)+size]
		_, _ = m.MarshalToSizedBufferVT(b[len(b)-size:]) // generated code fails only for a wrong size
		return b
	})
}

// QueueEach is Queue for n messages, which encode appends.
func (c *Conn) QueueEach(n int, encode func(b []byte, i int) []byte) (first bool) {
	c.mu.Lock()
	if c.queued == nil {
		c.queued, first = buffers.Get().(*[]byte), !c.writing
	}
	b := *c.queued
	for i := range n {
		start := len(b)
		b = encode(binary.BigEndian.AppendUint32(b, 0), i)
		binary.BigEndian.PutUint32(b[start:], uint32(len(b)-start-headerLen))
	}
	*c.queued = b
	c.mu.Unlock()
	return first
}

// Queued returns how many bytes the next Flush would write.
func (c *Conn) Queued() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.queued == nil {
		return 0
	}
	return len(*c.queued)
}

// Flush writes what is queued, without blocking. A failure shows as an error from Read.
func (c *Conn) Flush() {
	c.mu.Lock()
	if c.writing || c.queued == nil {
		c.mu.Unlock()
		return
	}
	c.writing = true
	if c.write() {
		// Others queued more meanwhile. On a busy link that never ends, and the caller has work of its own.
		go func() {
			for c.mu.Lock(); c.write(); c.mu.Lock() {
			}
		}()
	}
}

// FlushAndClose is for when nothing more will be queued. It waits for a Flush that is under way, which a plain Close would cut short.
func (c *Conn) FlushAndClose() {
	c.Flush()
	for c.isWriting() {
		runtime.Gosched() // writes do not block
	}
	c.Close()
}

func (c *Conn) isWriting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.writing
}

// write is entered with c.mu held and leaves it free.
func (c *Conn) write() (more bool) {
	b := c.queued
	c.queued = nil
	c.mu.Unlock()
	if _, err := c.stream.Write(*b); err != nil {
		c.Close()
	}
	poison.Bytes(*b)
	*b = (*b)[:0]
	if cap(*b) <= keptBuffer {
		buffers.Put(b)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writing = c.queued != nil
	return c.writing
}

// Unsent returns how many bytes the peer has not made room for yet.
func (c *Conn) Unsent() int { return int(c.socket.unsent.Load()) }

// AwaitSent blocks until the peer has made room for everything, or the connection has failed.
func (c *Conn) AwaitSent() { c.socket.awaitSent() }

// Read blocks for the next message. Its bytes are valid until the next Read or Next.
func (c *Conn) Read() ([]byte, error) {
	poison.Bytes(c.lent)
	if c.lent = nil; c.large != nil {
		return c.readLarge()
	}
	header, err := c.in.Peek(headerLen)
	if err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(header))
	if size > int64(c.limit) {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooBig, size, c.limit)
	}
	total := headerLen + int(size)
	if total > readBuffer {
		c.large = make([]byte, 0, total)
		return c.readLarge()
	}
	frame, err := c.in.Peek(total)
	if err != nil {
		return nil, err
	}
	_, _ = c.in.Discard(total)
	c.lent = frame[headerLen:]
	return c.lent, nil
}

// readLarge can be called again after a temporary error.
func (c *Conn) readLarge() ([]byte, error) {
	frame := c.large
	n, err := io.ReadFull(c.in, frame[len(frame):cap(frame)])
	if err != nil {
		c.large = frame[:len(frame)+n]
		return nil, err
	}
	c.large = nil
	return frame[headerLen:cap(frame)], nil
}

func (c *Conn) each(handle func([]byte) error) error {
	for {
		message, err := c.Read()
		if err == nil {
			err = handle(message)
		}
		if err != nil {
			return err
		}
	}
}

// Next is Read for a message that has already arrived. It never blocks.
func (c *Conn) Next() ([]byte, bool) {
	if c.socket.file != nil {
		// TLS gives up one record at a time, and without the others each would get a write of its own.
		// A file never blocks, and a failure shows again at the next Read.
		message, err := c.Read()
		return message, err == nil
	}
	arrived, _ := c.in.Peek(c.in.Buffered())
	if len(arrived) < headerLen || int64(binary.BigEndian.Uint32(arrived)) > int64(min(c.limit, len(arrived)-headerLen)) {
		return nil, false
	}
	message, _ := c.Read()
	return message, true
}

// Waited is for a Poller's handler. It says for how long the connection has had something to read, without a break, that came
// no later than the message in hand. It is 0 if the connection has a goroutine to itself.
func (c *Conn) Waited(now clock.Time) time.Duration { return now.Sub(cmp.Or(c.arrived, now)) }

// Busy is for that handler too, and says for how long the Poller has had something to read without a break.
func (c *Conn) Busy(now clock.Time) time.Duration { return now.Sub(cmp.Or(c.busy, now)) }

// Stream returns the connection underneath, for its addresses, deadlines and certificates.
func (c *Conn) Stream() net.Conn { return c.stream }

// Close drops the connection, with whatever is not written yet.
func (c *Conn) Close() { _ = c.socket.Close() }

// Free is the last thing that the reader does with a connection that it has given to a Poller or a Group.
func (c *Conn) Free() {
	c.Close()
	c.AwaitSent()
	if c.socket.file != nil {
		c.socket.file.close()
	}
}
