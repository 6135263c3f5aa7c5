package gateway

import "rowlock/internal/clock"

// ReapAsReleasesBegin has the timer of every session fire just after its caller's Release has been read.
func (g *Gateway) ReapAsReleasesBegin() {
	sessions, streams := g.sessions.open()
	for _, st := range streams {
		sessions = append(sessions, st.open()...)
	}
	for _, s := range sessions {
		s.beginRelease(nil, clock.Now())
		s.reap()
	}
}
