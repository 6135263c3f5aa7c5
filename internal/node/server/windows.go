package server

import (
	"bytes"
	"slices"
)

const (
	// callerWindow is how many of one caller's requests a trunk carries at once, since every other caller's renewal waits for them all.
	// With batches LongestBatch apart, that is 250,000 a second.
	callerWindow = 1024
	// Further requests are parked, as are those for a trunk that is full. So a slow owner holds up no link to another,
	// unless that link's own client has parked more than this. It is then not read from.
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
	parked   []parked // oldest first; empty unless requests is above 0
}

// hasRoom lets one request into a trunk that is full, since only the news that it was handled passes those that are parked.
func (w *window) hasRoom(u *uplink) bool {
	return w.requests == 0 || w.requests < callerWindow && u.conn.Unsent() <= congestedBytes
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
	if len(w.parked) > 0 || !w.hasRoom(p.uplink) {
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
		ws.inOrder = ws.inOrder[1:]
		for w.requests--; len(w.parked) > 0 && w.hasRoom(w.parked[0].passage.uplink); w.requests++ {
			next := w.parked[0]
			w.parked[0] = parked{}
			w.parked, ws.inOrder = w.parked[1:], append(ws.inOrder, w)
			next.leave()
			pass(next.passage, next.request)
		}
		if w.requests == 0 {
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
