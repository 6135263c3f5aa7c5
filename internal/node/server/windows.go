package server

// callerWindow is how many of one caller's requests a trunk carries at once, since every other caller's renewal waits for them all.
// With batches LongestBatch apart, that is 250,000 a second. Each link that is being read can add one.
const callerWindow = 1024

// windows count the requests that a relay has passed on, and its owner has yet to handle.
type windows struct {
	byCaller map[string]*window
	inOrder  []*window // that of each request, oldest first
}

type window struct {
	caller   string
	requests int
	opened   chan struct{} // nil unless it is full. All who wait then have a turn, so that none is passed over.
}

// notePassed returns nil, or if the caller's window is now full, a channel that is closed once it is not.
func (ws *windows) notePassed(caller string) (opened <-chan struct{}) {
	w := ws.byCaller[caller]
	if w == nil {
		w = &window{caller: caller}
		ws.byCaller[caller] = w
	}
	ws.inOrder = append(ws.inOrder, w)
	if w.requests++; w.requests == callerWindow {
		w.opened = make(chan struct{})
	}
	return w.opened
}

func (ws *windows) noteHandled(requests uint64) {
	for ; requests > 0 && len(ws.inOrder) > 0; requests, ws.inOrder = requests-1, ws.inOrder[1:] {
		w := ws.inOrder[0]
		switch w.requests--; w.requests {
		case callerWindow - 1:
			close(w.opened)
			w.opened = nil
		case 0:
			delete(ws.byCaller, w.caller)
		}
	}
}
