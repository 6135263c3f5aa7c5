package holder

import "time"

const (
	firstBackoff = 500 * time.Microsecond
	// Backing off is all that thins a crowd whose members keep deadlocking, so it can grow long.
	// After any other failure it stays short, to notice soon that the shard is back.
	lastBackoff   = 2 * time.Second
	outageBackoff = 200 * time.Millisecond
	// In a crowd each attempt is slow, so doubling alone would take many seconds to thin it.
	crowdBackoff = 32
)

// A Backoff spaces the attempts of one transaction. Each method returns the longest that it should now pause.
type Backoff struct {
	limit     time.Duration
	wasVictim bool
}

// AfterDeadlock is told how long the attempt took. One deadlock may be chance, and costs next to no pause.
// A second means a crowd, which is to spend far longer outside the lock tables than in them.
func (b *Backoff) AfterDeadlock(took time.Duration) time.Duration {
	least := firstBackoff
	if b.wasVictim {
		least = max(least, crowdBackoff*min(took, lastBackoff))
	}
	b.limit, b.wasVictim = min(max(2*b.limit, least), lastBackoff), true
	return b.limit
}

// AfterOutage is for any other failure.
func (b *Backoff) AfterOutage() time.Duration {
	b.limit = min(max(2*b.limit, firstBackoff), outageBackoff)
	return b.limit
}
