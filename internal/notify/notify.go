// Package notify wakes a goroutine without waiting for it.
package notify

// A Signal says that there may be work to do. Any number of sends before the next receive count as one,
// so the receiver must look at the state itself.
type Signal chan struct{}

// New returns a Signal that has not been sent.
func New() Signal { return make(Signal, 1) }

// Send never blocks.
func (s Signal) Send() {
	select {
	case s <- struct{}{}:
	default:
	}
}
