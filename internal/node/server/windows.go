package server

import (
	"bytes"
	"slices"
)

const (
	// callerWindow is how many of one caller's requests a trunk carries at once, since every other caller's renewal waits for them all.
	// With batches LongestBatch apart, that is 250,000 a second.
	callerWindow = 1024
	// Further requests are parked, so that a slow owner holds up no link to another. A client with more than this is not read from.
	mostParkedBytes = 16 << 10
	bytesToPark     = 64 // beside the request itself
)

// windows count the requests that a relay has passed on to one owner, and which that has yet to handle.
type windows struct {
	byCaller map[string]*window
	inOrder  []*window // that of each request, oldest first
}

type window struct {
	caller   string
	requests int
	parked   []parked // oldest first; empty unless the window is full
}

type parked struct {
	passage *passage
	request []byte
}

// admit reports whether the request may pass now. If not, noteHandled passes it later.
func (ws *windows) admit(p *passage, request []byte) bool {
	caller := p.client.session.Caller
	w := ws.byCaller[caller]
	if w == nil {
		w = &window{caller: caller}
		ws.byCaller[caller] = w
	}
	if w.requests == callerWindow {
		w.parked = append(w.parked, parked{p, bytes.Clone(request)})
		p.client.parkedBytes += len(request) + bytesToPark
		return false
	}
	w.requests++
	ws.inOrder = append(ws.inOrder, w)
	return true
}

func (ws *windows) noteHandled(requests uint64, pass func(*passage, []byte)) {
	for ; requests > 0 && len(ws.inOrder) > 0; requests-- {
		w := ws.inOrder[0]
		if ws.inOrder = ws.inOrder[1:]; len(w.parked) > 0 {
			next := w.parked[0]
			w.parked[0] = parked{}
			w.parked, ws.inOrder = w.parked[1:], append(ws.inOrder, w)
			next.leave()
			pass(next.passage, next.request)
		} else if w.requests--; w.requests == 0 {
			delete(ws.byCaller, w.caller)
		}
	}
}

// discard drops the parked requests of a passage that has closed.
func (ws *windows) discard(p *passage) {
	if w := ws.byCaller[p.client.session.Caller]; w != nil && p.client.parkedBytes > 0 {
		w.parked = slices.DeleteFunc(w.parked, func(q parked) bool {
			if q.passage == p {
				q.leave()
			}
			return q.passage == p
		})
	}
}

func (q parked) leave() {
	c := q.passage.client
	if c.parkedBytes -= len(q.request) + bytesToPark; c.parkedBytes <= mostParkedBytes/2 {
		c.unparked.Send()
	}
}
