package callers

import (
	"cmp"
	"io"
	"net/http"
	"sync"
)

// A Bypass carries the two bodies of one long HTTP/2 request between its handler and its connection. net/http would pass each
// message through four goroutines on its way in, and four on its way out. It still does all else: the headers, the trailers and every error.
//
//	socket --> webConn --+--> net/http --> handler      the request's headers, and all other requests
//	                     +--> Bypass ----> handler      its DATA frames
//
// To the handler it is an ordinary body and an ordinary http.ResponseWriter. Besides, other goroutines may read for it (Lend) and write for it (TryWrite),
// so that one goroutine serves many connections. detour.go has the connection's part. See journal/bypassing-net-http.md.
type Bypass struct {
	http.ResponseWriter // net/http's; nil until the handler has begun
	conn                *webConn
	stream              uint32

	// These are the handler's.
	unflushed  []byte
	hasFlushed bool

	// The mutex of the connection's detour guards the rest.
	arrived    sync.Cond
	unread     []byte
	unreturned int   // of the peer's window: it has been read, and no update has said so
	readErr    error // follows what is unread
	announce   func()
	reader     reader

	credit int64 // how much more may be sent than the peer's initial window
	answer answer
}

// A reader says who may read a Bypass.
type reader uint8

const (
	itsHandler reader = iota
	nobody            // it has been lent, and the next bytes will be announced
	borrower          // they have been, and Advance has yet to follow
)

// An answer says how far net/http has got with the response.
type answer uint8

const (
	beforeHeaders answer = iota
	afterHeaders
	overAndDone // the response has ended, or either side has reset the stream
)

// Bypass returns nil unless the charge is that of a request for Shortcuts.Stream, in HTTP/2.
func (c *Charge) Bypass() *Bypass { return c.bypass }

// Read takes an empty p as a request to wait for bytes.
func (b *Bypass) Read(p []byte) (int, error) {
	d := &b.conn.detour
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(b.unread) == 0 {
		if b.readErr != nil {
			return 0, b.readErr
		}
		b.arrived.Wait()
	}
	n := copy(p, b.unread)
	b.discard(n)
	return n, nil
}

// Close ends the request's body, and with it Read and Lend.
func (b *Bypass) Close() error {
	d := &b.conn.detour
	d.mu.Lock()
	defer d.mu.Unlock()
	b.dropBody(http.ErrBodyReadAfterClose)
	return nil
}

// Lend waits until the handler is to read again, which is at once if anything is unread. Meanwhile announce is called when bytes arrive.
// It must not block, and must have some goroutine call Peek and then Advance.
func (b *Bypass) Lend(announce func()) {
	d := &b.conn.detour
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(b.unread) == 0 && b.readErr == nil {
		b.announce, b.reader = announce, nobody
	}
	for b.reader != itsHandler {
		b.arrived.Wait()
	}
}

// Peek returns what is unread. It is valid until Advance.
func (b *Bypass) Peek() []byte {
	d := &b.conn.detour
	d.mu.Lock()
	defer d.mu.Unlock()
	return b.unread
}

// Advance drops the first of the bytes that were peeked at. It reports whether the borrower is to peek again, since more have come.
// If it gives the Bypass back, the handler reads the rest.
func (b *Bypass) Advance(read, peeked int, givesBack bool) (again bool) {
	b.conn.bodyRead.Add(int64(read))
	d := &b.conn.detour
	d.mu.Lock()
	defer d.mu.Unlock()
	hasMore := len(b.unread) > peeked
	b.discard(min(read, len(b.unread))) // the body may have been dropped
	switch {
	case givesBack || b.readErr != nil:
		b.reader = itsHandler
		b.arrived.Broadcast()
	case !hasMore:
		b.reader = nobody
	}
	return b.reader == borrower
}

// receive is given the next bytes of the body. It reports whether they keep to the window.
func (b *Bypass) receive(p []byte) bool {
	d := &b.conn.detour
	d.mu.Lock()
	fits, announces := len(b.unread)+b.unreturned+len(p) <= receiveWindow, false
	switch {
	case b.readErr != nil:
		d.giveBack(len(p))
		fits = true
	case !fits:
	case b.reader == nobody:
		b.unread, b.reader, announces = append(b.unread, p...), borrower, true
	default:
		if b.unread = append(b.unread, p...); b.reader == itsHandler {
			b.arrived.Broadcast()
		}
	}
	announce := b.announce
	d.mu.Unlock()
	if announces {
		announce()
	}
	return fits
}

// keptBuffer holds many short messages. A larger one is left to the collector, since nothing pays for it once it is empty.
const keptBuffer = 4 << 10

// discard needs the detour's mutex, as do the next three.
func (b *Bypass) discard(n int) {
	switch rest := b.unread[n:]; {
	case len(rest) > 0:
		b.unread = rest
	case cap(b.unread) <= keptBuffer:
		b.unread = b.unread[:0]
	default:
		b.unread = nil
	}
	b.conn.detour.giveBackOn(b, n)
}

// endBody lets the handler read what has come, and then gives it err.
func (b *Bypass) endBody(err error) {
	if b.readErr = cmp.Or(b.readErr, err); b.reader == nobody {
		b.reader = itsHandler
	}
	b.arrived.Broadcast()
}

func (b *Bypass) dropBody(err error) {
	if b.readErr == io.EOF && len(b.unread) > 0 {
		b.readErr = err // or the body would seem to be whole
	}
	b.conn.detour.giveBack(len(b.unread))
	b.unread = nil
	b.endBody(err)
}

// room returns how many bytes the next frame may have.
func (b *Bypass) room() int {
	d := &b.conn.detour
	if b.answer != afterHeaders || !b.conn.written.atGap() {
		return 0
	}
	return int(max(0, min(d.window, d.initialWindow+b.credit, longestFrame)))
}

// Write keeps a few bytes until Flush, as net/http does.
func (b *Bypass) Write(p []byte) (int, error) {
	if len(b.unflushed)+len(p) <= smallWrite/2 {
		b.unflushed = append(b.unflushed, p...)
		return len(p), nil
	}
	if err := b.send(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Flush leaves a failure to the request's context, which ends with the stream.
func (b *Bypass) Flush() { _ = b.send(nil) }

// Unwrap is for http.ResponseController.
func (b *Bypass) Unwrap() http.ResponseWriter { return b.ResponseWriter }

// send writes what is unflushed and then p, for however long the peer takes to make room.
func (b *Bypass) send(p []byte) error {
	if !b.hasFlushed {
		b.hasFlushed = true
		b.ResponseWriter.(http.Flusher).Flush() // the headers
	}
	first := b.unflushed
	for b.unflushed = first[:0]; len(first)+len(p) > 0; {
		if err := b.awaitRoom(); err != nil {
			return err
		}
		b.conn.writing.Lock()
		n, err := b.writeFrame(first, p, 1)
		if err == nil {
			err = b.conn.awaitSent()
		}
		b.conn.writing.Unlock()
		if err != nil {
			return err
		}
		first, p = first[min(n, len(first)):], p[max(0, n-len(first)):]
	}
	return nil
}

func (b *Bypass) awaitRoom() error {
	d := &b.conn.detour
	d.mu.Lock()
	defer d.mu.Unlock()
	for b.room() == 0 {
		if b.answer == overAndDone {
			return errStreamEnded
		}
		d.writable.Wait()
	}
	return nil
}

// TryWrite sends the two parts of a message and reports true, unless that could block. It must not be called while the handler
// has anything unflushed.
func (b *Bypass) TryWrite(head, body []byte) bool {
	c := b.conn
	if !c.writing.TryLock() {
		return false
	}
	defer c.writing.Unlock()
	if !c.neverBlocks() {
		return false
	}
	n, _ := b.writeFrame(head, body, len(head)+len(body)) // the reader meets any error too
	return n > 0
}

var spareFrames = sync.Pool{New: func() any { return new([]byte) }}

// writeFrame writes as much of the two parts as there is room for, if that is at least so much. The connection's mutex for writing is held.
func (b *Bypass) writeFrame(first, second []byte, least int) (n int, err error) {
	d := &b.conn.detour
	d.mu.Lock()
	if n = min(len(first)+len(second), b.room()); n < least {
		d.mu.Unlock()
		return 0, nil
	}
	spare := spareFrames.Get().(*[]byte)
	defer spareFrames.Put(spare)
	b.credit, d.window, d.borrowed = b.credit-int64(n), d.window-int64(n), d.borrowed+int64(n)
	frames := appendFrameHead(d.appendDue((*spare)[:0]), n, dataFrame, 0, b.stream)
	d.mu.Unlock()
	*spare = append(append(frames, first[:min(n, len(first))]...), second[:max(0, n-len(first))]...)
	return n, b.conn.post(*spare)
}
