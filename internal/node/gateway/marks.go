package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
)

// Each answer to a mark lets a stream begin more transactions. If hundreds of streams always did, each release would lie behind
// thousands of beginnings, holds would last for seconds, and next to nothing would commit.
// So while a caller's commands wait long for the node, its marks wait in one line, and what has begun gets the time.
//
// The marks outside the line are a window. A mark that joins says that the transactions before it have started, so it lets the oldest out.
// While commands are late only some do, and the window narrows. While none is late, it widens with time.
// See journal/overload-of-the-public-api.md.
type marks struct {
	lateAt atomic.Int64 // the clock.Time at which a command was last found to have waited long
	lateBy atomic.Int64 // how long that one had waited

	mu       sync.Mutex
	waiting  []chan struct{} // oldest first
	kept     int64           // marks in a row that have let none out
	widening bool            // widen is running; it is whenever some wait
}

const (
	// A command is late if it has waited so long to be taken in, or in a lobby.
	lateAfter = 10 * time.Millisecond
	// One mark leaves after so long in any case, for it may be another caller that keeps the node busy.
	longestMarkGap = 100 * time.Millisecond
)

func (m *marks) noteWait(waited time.Duration) {
	if waited >= lateAfter {
		m.lateBy.Store(int64(waited))
		m.lateAt.Store(int64(clock.Now()))
	}
}

func (m *marks) promptFor(now clock.Time) time.Duration { return now.Sub(clock.Time(m.lateAt.Load())) }

// join returns nil if the mark need not wait. Otherwise the channel is closed when it may be answered.
func (m *marks) join() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	isPrompt := m.promptFor(clock.Now()) >= lateAfter
	if isPrompt && len(m.waiting) == 0 {
		return nil
	}
	turn := make(chan struct{})
	m.waiting = append(m.waiting, turn)
	if m.kept++; isPrompt || m.kept > m.lateBy.Load()/int64(lateAfter) { // one in two if they are just late, and one in eleven at 0.1 s
		m.letOut(1)
	}
	if !m.widening {
		m.widening = true
		go m.widen()
	}
	return turn
}

// letOut is called with m.mu held.
func (m *marks) letOut(count int) {
	count = min(count, len(m.waiting))
	for _, turn := range m.waiting[:count] {
		close(turn)
	}
	m.waiting, m.kept = m.waiting[count:], 0
}

// widen lets more go at once the longer that nothing has been late, so that the line cannot keep itself up.
func (m *marks) widen() {
	for last, more := clock.Now(), true; more; {
		time.Sleep(lateAfter) // it takes so long to see what the last ones have brought
		now := clock.Now()
		count := int(m.promptFor(now) / lateAfter)
		if count == 0 && now.Sub(last) < longestMarkGap {
			continue
		}
		m.mu.Lock()
		m.letOut(max(count, 1))
		last, more = now, len(m.waiting) > 0
		m.widening = more
		m.mu.Unlock()
	}
}
