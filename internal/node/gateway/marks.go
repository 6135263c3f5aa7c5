package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
)

// Each answer to a mark lets a stream begin more transactions. If hundreds of streams always did, each release would lie behind
// thousands of beginnings, holds would last for seconds, and next to nothing would commit.
// So while a caller's commands wait long for the node, its marks wait in one line, and what has begun gets the time. See journal/overload-of-the-public-api.md.
type marks struct {
	lateAt atomic.Int64 // the clock.Time at which a command was last found to have waited long

	mu      sync.Mutex
	waiting []chan struct{} // oldest first
}

const (
	// A command is late if it has waited so long to be taken in, or in a lobby.
	lateAfter = 10 * time.Millisecond
	// At first one mark leaves the line this often, since it takes a round trip to see what that brings. No sleep is shorter.
	markEvery = time.Millisecond
	// One leaves after so long in any case, for it may be another caller that keeps the node busy.
	longestMarkGap = 100 * time.Millisecond
)

func (m *marks) noteWait(waited time.Duration) {
	if waited >= lateAfter {
		m.lateAt.Store(int64(clock.Now()))
	}
}

func (m *marks) promptFor(now clock.Time) time.Duration { return now.Sub(clock.Time(m.lateAt.Load())) }

// join returns nil if the mark need not wait. Otherwise the channel is closed when it may be answered.
func (m *marks) join() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.waiting) == 0 && m.promptFor(clock.Now()) >= lateAfter {
		return nil
	}
	turn := make(chan struct{})
	if m.waiting = append(m.waiting, turn); len(m.waiting) == 1 {
		go m.letOut()
	}
	return turn
}

// letOut lets more go at once the longer that nothing has been late, so that the line cannot keep itself up.
func (m *marks) letOut() {
	for last, more := clock.Now(), true; more; {
		time.Sleep(markEvery)
		now := clock.Now()
		count := int(m.promptFor(now) / lateAfter)
		if count == 0 && now.Sub(last) < longestMarkGap {
			continue
		}
		m.mu.Lock()
		count = min(max(count, 1), len(m.waiting))
		for _, turn := range m.waiting[:count] {
			close(turn)
		}
		m.waiting, last = m.waiting[count:], now
		more = len(m.waiting) > 0
		m.mu.Unlock()
	}
}
