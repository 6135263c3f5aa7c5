package transport

import (
	"time"

	"rowlock/internal/clock"
)

// A Step is how a client takes in what a Group has read. It calls handleAll once, with the present time, and then
// returns. Every message had arrived by that time, which leases rest on. reading is what the Group has spent on those messages.
type Step func(handleAll func(now clock.Time), reading time.Duration)

// A Handler is given a message during a Step, and may take those that arrived with it by Conn.Next. An error ends the connection.
type Handler func(message []byte, now clock.Time) error

// InSteps is Group.Join for a connection that has the calling goroutine to itself.
func (c *Conn) InSteps(step Step, handle Handler) (err error) {
	var message []byte
	handleAll := func(now clock.Time) { err = handle(message, now) }
	for err == nil {
		if message, err = c.Read(); err == nil {
			step(handleAll, 0)
		}
	}
	return err
}
