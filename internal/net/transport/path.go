package transport

import "time"

// A Path is what the kernel knows of the way to the other end of a connection. The kernel there acknowledges
// what it is sent even while its process is paused.
type Path struct {
	// Stalled is true if something has had to be sent again and is still not acknowledged, or the connection has ended.
	Stalled bool
	// Losses counts what has been sent again, but for what turned out to have arrived the first time.
	// It falls if the network duplicates packets, even below zero.
	Losses int64
	// Unacknowledged is how long no acknowledgement has come, or 0 if none is due.
	Unacknowledged time.Duration
}
