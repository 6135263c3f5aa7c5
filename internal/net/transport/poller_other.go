//go:build !linux

package transport

import (
	"time"

	"rowlock/internal/clock"
)

// A Poller does nothing on this system: each connection is read by its own goroutine, and written by another.
type Poller struct{}

// NewPoller returns nil, which also works.
func NewPoller() *Poller { return nil }

// Close does nothing.
func (*Poller) Close() {}

// Each calls handle with each message that arrives on c, until that or the connection fails.
func (*Poller) Each(c *Conn, _ *Share, handle func([]byte) error) error { return c.each(handle) }

func tryWrite(uintptr, []byte) int { return 0 }

// Nothing takes turns here, and no socket becomes a file.
type reader struct{}

type file struct{ fd int }

func (*file) read([]byte) (int, error) { panic("unreachable") }
func (*file) write([]byte) int         { panic("unreachable") }
func (*file) writeAll([]byte) error    { panic("unreachable") }
func (*file) shut()                    {}
func (*file) close()                   {}

type acks struct{}

func (acks) keepDelayed(uintptr) {}

// Spin does nothing here.
func (p *Poller) Spin(time.Duration) {}

// WhenIdle does nothing here.
func (p *Poller) WhenIdle(func(clock.Time) bool) {}

// GiveWay does nothing here.
func GiveWay(clock.Time) bool { return false }
