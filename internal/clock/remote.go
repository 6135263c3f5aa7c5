package clock

import "time"

// A Remote is the least that another process's clock can read. It assumes only what Discount does.
type Remote struct{ theirs, at Time }

// Note takes a message that the other stamped at sent, and returns how long it has certainly been under way.
func (r *Remote) Note(sent, now Time) time.Duration {
	least := sent
	if r.at != 0 {
		least = max(sent, r.theirs.Add(Discount(now.Sub(r.at))-1)) // rounding must not add up
	}
	r.theirs, r.at = least, now
	return least.Sub(sent)
}
