//go:build !next

package gateway

import (
	"context"
	"sync/atomic"

	"rowlock/internal/clock"
	"rowlock/internal/core/holder"
	"rowlock/internal/node/callers"
	"rowlock/internal/selected/driver"
)

// A deadlock's victim keeps its locks for under a second once it knows, and otherwise for the default lease after it was last
// heard of (rule 15). To write an answer is not to deliver it, so the gateway needs evidence that the caller knows:
//
//  1. A caller that has undertaken to acknowledge says so in a KeepAlive. That holds through any proxy.
//  2. On a connection of HTTP/2, it answers a ping that follows the news.
//  3. Of any other there is no evidence: it sends the same whether or not its answers arrive. One that sends KeepAlives is taken
//     to know when one is answered with the abort, and one that sends none when its call fails.

// victim is what a session keeps in order to tell its caller of a verdict, and to ask it whether a call still waits.
type victim struct {
	questions questions
	keptUntil atomic.Int64 // the clock.Time until which it keeps its locks as a victim that does not know
	knows     atomic.Bool  // that it is a victim
}

// keepAsVictim is for a request from a caller that will show when it knows.
func (s *session) keepAsVictim() { s.keptUntil.Store(int64(clock.Now().Add(holder.DefaultLease))) }

// tell is for a request that is about to be answered with the deadlock.
func (s *session) tell(ctx context.Context, inKeepAlive bool) {
	switch charge := callers.ChargeOf(ctx); {
	case s.acknowledges || s.knows.Load():
	case charge.ShowsDelivery():
		charge.WhenDelivered(clock.Time(s.keptUntil.Load()), s.told)
	case inKeepAlive:
		s.told()
	}
}

// told begins a victim's time to undo.
func (s *session) told() {
	if !s.knows.Swap(true) {
		d, state := driver.Unwrap(s.txn)
		d.With(func(h *holder.Holder, now clock.Time) { h.Told(state, now) })
	}
}

func (s *session) relayNews(state *holder.Txn) {
	state.RelayedLease = func() clock.Time { return clock.Time(s.keptUntil.Load()) }
	state.RelayedQuestion = s.noteQuestion
}
