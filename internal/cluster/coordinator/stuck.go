package coordinator

import (
	"context"
	"time"

	"rowlock/internal/clock"
)

const (
	probeEvery = time.Second
	// probeWithin is far longer than an election, or than a read on a machine that is short of CPU.
	probeWithin = 3 * time.Second
)

// probe keeps m.stuck up to date until the member ends. One whose disk hangs names its last leader for ever, though it no longer votes.
// A read through the quorum needs both its raft loop and its applying of entries.
func (m *member) probe() {
	for {
		select {
		case <-time.After(clock.ToBeat(probeEvery)):
		case <-m.Server.StoppingNotify():
			return
		case <-m.failed:
			return
		}
		if term := m.Server.Term(); m.ready() && m.Server.Lead() != 0 {
			ctx, cancel := context.WithTimeout(context.Background(), probeWithin)
			err := m.Server.LinearizableReadNotify(ctx)
			cancel()
			m.stuck.Store(err != nil && m.Server.Lead() != 0 && m.Server.Term() == term)
		}
	}
}
