package callers

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"rowlock/internal/clock"
)

// A detour takes the DATA frames of a connection's Bypasses out of what net/http reads, and keeps flow control right for both.
//
//  1. It decodes each request's headers (headers.go). To a stream's it adds one that tells the handler which Bypass is its own.
//     In a surge it may refuse a Begin by itself (turnaway.go).
//  2. net/http never learns of a Bypass's bytes, so the detour gives the peer its windows back for those.
//  3. The peer has one window for the whole connection, of which net/http believes that it has all. So what the Bypasses have borrowed
//     is kept back from the peer's next updates, and until then a write of net/http's waits if the true window is too small for it.
//
// For example, a peer gives 64 KiB, and a Bypass sends 10. The peer then returns 30, of which net/http is told 20.
type detour struct {
	conn      *webConn
	shortcuts *Shortcuts

	// These are the reader's.
	ahead   bytes.Buffer // frames that have been looked at, and that net/http has yet to read
	headers headerBlocks

	mu            sync.Mutex // nothing blocks or takes another under it; conn.written changes only under this and conn.writing
	writable      sync.Cond
	open          map[uint32]*Bypass
	window        int64 // the true one, for the connection. It is below 0 while a write of net/http's waits.
	borrowed      int64
	initialWindow int64 // for each stream

	// These are due to the peer.
	unreturned   int       // of its window for the connection
	returning    []*Bypass // those that have enough unreturned for an update
	ping         [pingLen]byte
	pinged       clock.Time // when that came, or 0
	acknowledger *time.Timer
	refusals     refusals
}

const (
	resetFrame    = 3
	settingsFrame = 4

	endStreamFlag = 0x1
	paddedFlag    = 0x8
	priorityFlag  = 0x20

	initialWindowSetting = 4
	firstWindow          = 1<<16 - 1
	longestFrame         = 16 << 10 // that either side must take, and all that this one does

	pingLen = 8
)

var errStreamEnded = errors.New("the HTTP/2 stream has ended")

func (d *detour) init(c *webConn, shortcuts *Shortcuts) {
	d.conn, d.shortcuts, d.writable.L = c, shortcuts, &d.mu
	d.window, d.initialWindow = firstWindow, firstWindow
	c.written.began = d.noteServers
}

// route follows the head of each frame. It leaves the frame to net/http, or reads it and puts what net/http is to get in d.ahead.
// It is for net/http to answer what is malformed.
func (d *detour) route() error {
	c := d.conn
	head, _ := c.in.Peek(frameHeadLen)
	kind, flags, stream, length := head[3], head[4], streamOf(head), frameLen(head)
	d.mu.Lock()
	b, isRefused := d.open[stream], kind != headersFrame && kind != continuationFrame && d.isRefused(stream)
	if isRefused && kind == dataFrame {
		d.giveBack(length)
	}
	d.mu.Unlock()
	switch {
	case length > longestFrame:
		return nil
	case isRefused:
		return c.readFrame(func([]byte) error { return nil })
	case kind == dataFrame && b == nil:
		return nil
	case kind == dataFrame:
		return d.divert(b, flags, length)
	}
	if d.ahead.Cap() > keptBuffer {
		d.ahead = bytes.Buffer{}
	}
	if err := c.readFrame(func(part []byte) error { _, err := d.ahead.Write(part); return err }); err != nil {
		d.ahead.Reset()
		return err
	}
	switch payload := d.ahead.Bytes()[frameHeadLen:]; {
	case kind == headersFrame || kind == continuationFrame:
		return d.routeHeaders(kind, flags, stream, payload)
	case kind == windowUpdateFrame && length == 4:
		d.widen(stream, payload)
	case kind == settingsFrame && flags&ackFlag == 0:
		d.apply(payload)
	case kind == pingFrame && flags&ackFlag == 0 && stream == 0 && length == pingLen:
		d.answerPing(payload)
	case kind == resetFrame:
		d.mu.Lock()
		defer d.mu.Unlock()
		d.end(b, errStreamEnded)
	}
	return nil
}

// divert passes a frame on as it comes: on a thin route that can take longer than a lease.
func (d *detour) divert(b *Bypass, flags byte, length int) error {
	c, padding := d.conn, 0
	_, _ = c.in.Discard(frameHeadLen)
	if c.frameLeft = length; flags&paddedFlag != 0 {
		said, err := c.in.Peek(min(length, 1))
		if err != nil {
			return err
		} else if length == 0 || int(said[0]) >= length {
			return c.refuse()
		}
		padding, c.frameLeft = int(said[0]), length-1-int(said[0])
		_, _ = c.in.Discard(1)
		d.mu.Lock()
		d.giveBackOn(b, 1+padding)
		d.mu.Unlock()
	}
	err := c.readFrame(func(part []byte) error {
		if !b.receive(part) {
			return c.refuse()
		}
		return nil
	})
	if err == nil {
		_, err = c.in.Discard(padding)
	}
	if err == nil && flags&endStreamFlag != 0 {
		d.ahead.Write(appendFrameHead(nil, 0, dataFrame, endStreamFlag, b.stream))
		d.mu.Lock()
		defer d.mu.Unlock()
		b.endBody(io.EOF)
	}
	return err
}

// widen is rule 3 for an update. It changes the frame, or takes it away.
func (d *detour) widen(stream uint32, payload []byte) {
	more := int64(binary.BigEndian.Uint32(payload) &^ (1 << 31))
	d.mu.Lock()
	defer d.mu.Unlock()
	kept := int64(0)
	if b := d.open[stream]; b != nil {
		b.credit, kept = b.credit+more, more
	} else if stream == 0 {
		kept = min(more, d.borrowed)
		d.window, d.borrowed = d.window+more, d.borrowed-kept
	}
	if binary.BigEndian.PutUint32(payload, uint32(more-kept)); more > 0 && kept == more {
		d.ahead.Reset()
	}
	d.writable.Broadcast()
}

func (d *detour) apply(settings []byte) {
	const settingLen = 6
	d.mu.Lock()
	defer d.mu.Unlock()
	for ; len(settings) >= settingLen; settings = settings[settingLen:] {
		if binary.BigEndian.Uint16(settings) == initialWindowSetting {
			d.initialWindow = int64(binary.BigEndian.Uint32(settings[2:]))
		}
	}
	d.writable.Broadcast()
}

// gRPC's libraries measure the route with a ping whenever an answer comes and no ping is out. If those were acknowledged at once,
// a stream would have twice the packets. So the acknowledgement goes with the first answer after half this time, or else alone.
// That is far below any library's patience, and only makes the windows that it derives larger.
const pingAckWithin = 250 * time.Millisecond

// answerPing leaves the ping to net/http unless a stream is open, and no other ping is waiting.
func (d *detour) answerPing(payload []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.open) == 0 || d.pinged != 0 {
		return
	}
	d.pinged, d.ping = clock.Now(), [pingLen]byte(payload)
	d.ahead.Reset()
	if d.acknowledger == nil {
		d.acknowledger = time.AfterFunc(pingAckWithin, func() { _, _ = d.conn.Write(nil) })
	}
	d.acknowledger.Reset(pingAckWithin)
}

// noteServers is told the head of each frame that net/http writes. d.mu is held, as for the next four.
func (d *detour) noteServers(head []byte) {
	kind, flags, b := head[3], head[4], d.open[streamOf(head)]
	if kind == dataFrame {
		d.window -= int64(frameLen(head))
	}
	switch ends := (kind == dataFrame || kind == headersFrame) && flags&endStreamFlag != 0; {
	case b == nil:
	case ends || kind == resetFrame:
		d.end(b, errStreamEnded)
	case kind == headersFrame:
		b.answer = afterHeaders
	}
}

// end leaves the further frames of b's stream to net/http. b may be nil.
func (d *detour) end(b *Bypass, why error) {
	if b != nil {
		delete(d.open, b.stream)
		b.answer = overAndDone
		b.dropBody(why)
		d.writable.Broadcast()
	}
}

// A window is given back with the next answer once a quarter of it has been read, and at once when half has.
const returnWithAnswer, returnAtOnce = receiveWindow / 4, receiveWindow / 2

func reaches(before, more, limit int) bool { return before < limit && before+more >= limit }

// giveBack is rule 2 for the connection's window. Only a stream's can be full.
func (d *detour) giveBack(bytes int) {
	if reaches(d.unreturned, bytes, receiveWindow) {
		go d.conn.Write(nil)
	}
	d.unreturned += bytes
}

// giveBackOn is rule 2 for both windows.
func (d *detour) giveBackOn(b *Bypass, bytes int) {
	if reaches(b.unreturned, bytes, returnWithAnswer) {
		d.returning = append(d.returning, b)
	}
	if reaches(b.unreturned, bytes, returnAtOnce) {
		go d.conn.Write(nil)
	}
	b.unreturned += bytes
	d.giveBack(bytes)
}

// appendDue appends the frames that are due to the peer. They must be written before the connection's mutex for that is let go.
func (d *detour) appendDue(frames []byte) []byte {
	update := func(stream uint32, bytes int) {
		frames = binary.BigEndian.AppendUint32(appendFrameHead(frames, 4, windowUpdateFrame, 0, stream), uint32(bytes))
	}
	if d.unreturned >= returnWithAnswer {
		update(0, d.unreturned)
		d.conn.written.granted.Add(int64(d.unreturned))
		d.unreturned = 0
	}
	for _, b := range d.returning {
		if b.readErr == nil {
			update(b.stream, b.unreturned)
		}
		b.unreturned = 0
	}
	if d.returning = nil; d.pinged != 0 && clock.Now().Sub(d.pinged) >= pingAckWithin/2 {
		frames, d.pinged = append(appendFrameHead(frames, pingLen, pingFrame, ackFlag, 0), d.ping[:]...), 0
		d.acknowledger.Stop()
	}
	return d.appendRefusals(frames)
}

// follow is rule 3 for what net/http is about to write. It returns once the window has room for that, with the frames that are to come after it.
func (d *detour) follow(b []byte) (after []byte) {
	c := d.conn
	d.mu.Lock()
	defer d.mu.Unlock()
	if c.written.follow(b); d.window < 0 {
		defer time.AfterFunc(patience, func() { c.account.close(unread) }).Stop()
	}
	for d.window < 0 && c.err() == nil {
		d.writable.Wait()
	}
	if !c.written.atGap() {
		return nil
	}
	d.writable.Broadcast()
	return d.appendDue(nil)
}

// close follows the end of the connection.
func (d *detour) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, b := range d.open {
		d.end(b, net.ErrClosed)
	}
	d.writable.Broadcast()
}

func streamOf(head []byte) uint32 { return binary.BigEndian.Uint32(head[5:]) &^ (1 << 31) }

func appendFrameHead(to []byte, length int, kind, flags byte, stream uint32) []byte {
	return binary.BigEndian.AppendUint32(append(to, byte(length>>16), byte(length>>8), byte(length), kind, flags), stream)
}
