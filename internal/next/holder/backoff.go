package holder

import (
	"time"

	"rowlock/internal/next/wire"
)

const (
	firstBackoff = 500 * time.Microsecond // about a round trip, in which the survivor finishes
	// Backing off is all that thins a crowd whose members keep deadlocking, so it can grow long.
	// After any other failure it stays short, to notice soon that the shard is back.
	lastBackoff   = 2 * time.Second
	outageBackoff = 2 * wire.LongAfter
	// In a crowd each attempt is slow, so doubling alone would take many seconds to thin it.
	// A victim stays away many times as long as it stood in queues, not counting what is usual without a crowd.
	crowdFactor = 32
	usualWait   = 5 * time.Millisecond // a few short transactions ahead of it
)

// A Backoff spaces the attempts of one transaction. Each method returns the longest that it should now pause.
type Backoff struct{ limit time.Duration }

// AfterDeadlock is told how long the attempt's granted calls had waited. The call that failed does not count:
// its wait is that for the cycle to close and be found, which says nothing of a crowd.
func (b *Backoff) AfterDeadlock(waited time.Duration) time.Duration {
	crowd := crowdFactor * min(waited-usualWait, lastBackoff)
	b.limit = min(max(2*b.limit, firstBackoff, crowd), lastBackoff)
	return b.limit
}

// AfterOutage is for any other failure.
func (b *Backoff) AfterOutage() time.Duration {
	b.limit = min(max(2*b.limit, firstBackoff), outageBackoff)
	return b.limit
}
