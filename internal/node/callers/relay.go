package callers

import (
	"io"
	"net"
	"net/http"

	"rowlock/internal/net/certs"
)

// Relay stands in front of one of etcd's ports until l is closed, and passes the connections of nodes on to what dial returns.
// etcd's own listeners read their CAs only once, take any number of strangers, and stop for good when files run out.
//
// Without TLS every program counts as a node, but a web page must not: one forged message of raft's ends the process.
// So the first request must then be one that fromPage clears. A browser cannot send a second without a first.
func (f *Frontend) Relay(l net.Listener, dial func() (net.Conn, error), fromPage func(*http.Request) bool, protocols ...string) {
	f.accept(l, f.etcdStrangers, func(s *stranger) {
		outer, state, err := f.secure(s, certs.Node, protocols...)
		if err != nil {
			s.turnAway(badHandshake)
			return
		}
		if state == nil {
			if r, err := s.readRequest(); err != nil || fromPage(r) {
				s.turnAway(webPage)
				return
			}
		}
		s.admit()
		defer s.Close()
		inner, err := dial()
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(inner, outer)
			_ = inner.Close()
		}()
		_, _ = io.Copy(outer, inner)
	})
}
