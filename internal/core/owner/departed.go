package owner

import (
	"sync"

	"rowlock/internal/clock"
)

// An owner forgets a client that has neither a link nor a record. But a shard can still arrive with its calls, and with the silence
// that the last owner had counted when it froze the shard. That alone would have the client taken for silent where it has only just been heard.

// departures are when the clients were last heard whose links have ended lately. They are the node's, since a shard can come to any of its owners.
type departures struct {
	mu            sync.Mutex
	recent, older map[uint64]clock.Time // by client; each takes in departures for silentAfter
	rotated       clock.Time
	// The latest of those for which there was no room. It counts for every client, because a late victim is better than a false one.
	unlisted clock.Time
}

// mostDepartures keeps each map to about half a megabyte.
const mostDepartures = 1 << 14

func (d *departures) add(client uint64, heard, now clock.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.recent == nil || now.Sub(d.rotated) >= silentAfter {
		d.older, d.recent, d.rotated = d.recent, map[uint64]clock.Time{}, now
	}
	if last, listed := d.recent[client]; listed || len(d.recent) < mostDepartures {
		d.recent[client] = max(last, heard)
	} else {
		d.unlisted = max(d.unlisted, heard)
	}
}

// heard may return 0 for a client that has been silent since.
func (d *departures) heard(client uint64) clock.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(d.recent[client], d.older[client], d.unlisted)
}
