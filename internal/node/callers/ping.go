package callers

import (
	"sync"
	"sync/atomic"
)

// HTTP/2 has a peer answer a PING once it has read all that came before, and that answer follows all that the peer has written
// by then. So a ping shows how far each side has got. net/http offers none to a handler, and a webConn slips its own in between the server's frames.
const (
	pushPromiseFrame  = 5
	pingFrame         = 6
	windowUpdateFrame = 8
	continuationFrame = 9
	ackFlag           = 1
	endHeadersFlag    = 4

	pingRequest = "\x00\x00\x08\x06\x00\x00\x00\x00\x00rowlock?"
)

// pings are sent one at a time, so however many ask for one, there is at most one in each round trip.
type pings struct {
	mu        sync.Mutex
	next, out chan struct{} // for the one that has yet to be written, and the one that has yet to be answered; or nil
}

// ping returns a channel that is closed once the peer has answered a ping that is written after this call. It does not block.
func (c *webConn) ping() <-chan struct{} {
	p := &c.pings
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.next == nil {
		p.next = make(chan struct{})
		if p.out == nil {
			go c.Write(nil)
		}
	}
	return p.next
}

func (c *webConn) pingAnswered() (wasOut bool) {
	p := &c.pings
	p.mu.Lock()
	defer p.mu.Unlock()
	if wasOut = p.out != nil; wasOut {
		close(p.out)
		if p.out = nil; p.next != nil {
			go c.Write(nil)
		}
	}
	return wasOut
}

// takeDue reports whether a ping is to be written now.
func (p *pings) takeDue() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.next == nil || p.out != nil {
		return false
	}
	p.next, p.out = nil, p.next
	return true
}

// writtenFrames follows the server's frames, which its writes cut anywhere.
type writtenFrames struct {
	head    [frameHeadLen]byte // the latest
	headLen int                // how much of it has been written, if not all
	left    int                // of its payload
	any     bool
	began   func(head []byte) // is told of each, unless it is nil

	increment uint32       // what has been written of the payload, if it is an update of the connection's window
	granted   atomic.Int64 // the sum of those that are complete
}

func (w *writtenFrames) follow(b []byte) {
	for len(b) > 0 {
		n := min(w.left, len(b))
		if w.left -= n; n > 0 {
			w.followPayload(b[:n])
		} else {
			n = copy(w.head[w.headLen:], b)
			if w.headLen += n; w.headLen == frameHeadLen {
				w.headLen, w.left, w.any = 0, frameLen(w.head[:]), true
				if w.began != nil {
					w.began(w.head[:])
				}
			}
		}
		b = b[n:]
	}
}

func (w *writtenFrames) followPayload(part []byte) {
	if w.head[3] != windowUpdateFrame || [4]byte(w.head[5:]) != [4]byte{} {
		return
	}
	for _, b := range part {
		w.increment = w.increment<<8 | uint32(b) // its four bytes push out those of the last
	}
	if w.left == 0 {
		w.granted.Add(int64(w.increment))
	}
}

// atGap reports whether another frame may go here. None may precede the server's first, or interrupt a block of headers.
func (w *writtenFrames) atGap() bool {
	kind := w.head[3]
	inHeaders := (kind == headersFrame || kind == pushPromiseFrame || kind == continuationFrame) && w.head[4]&endHeadersFlag == 0
	return w.any && w.headLen == 0 && w.left == 0 && !inHeaders
}

func frameLen(head []byte) int { return int(head[0])<<16 | int(head[1])<<8 | int(head[2]) }
