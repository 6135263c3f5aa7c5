//go:build !linux

package transport

import "rowlock/internal/clock"

// A Group has each connection read by its own goroutine on this system.
type Group struct{ step Step }

// NewGroup returns a Group that handles messages only within calls of step.
func NewGroup(step Step) *Group { return &Group{step} }

// Close does nothing.
func (*Group) Close() {}

// Join is Conn.InSteps.
func (g *Group) Join(c *Conn, handle Handler) error { return c.InSteps(g.step, handle) }

// Spin does nothing here.
func (g *Group) Spin() {}

// Help does nothing here.
func (*Group) Help() (more bool) { return false }

// TakeLead reports false here.
func (*Group) TakeLead() bool { return false }

// Lead is never needed here.
func (*Group) Lead() {}

// Recall does nothing here.
func (*Group) Recall() {}

// RoomForGroups returns 0, since nothing spins here.
func RoomForGroups(int, clock.Time) int { return 0 }

// NoteHandOver does nothing here.
func (*Group) NoteHandOver() {}
