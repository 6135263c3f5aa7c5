// Package callerstest gives a lock server a port, for tests that run one without the rest of a node.
package callerstest

import (
	"net"
	"net/http"
	"testing"

	"rowlock/internal/node/callers"
)

// ServeLinks passes the links that come to l to serve, until l is closed or the test ends. It answers all HTTP with 404.
func ServeLinks(t testing.TB, l net.Listener, lockMemory int64, serve func(*callers.Link)) {
	front := callers.New(callers.Config{
		LockMemory: lockMemory, Link: serve,
		Handler: http.NotFoundHandler(), Essential: func(*http.Request) bool { return false },
	})
	t.Cleanup(func() {
		l.Close()
		front.Close(0)
	})
	go front.Serve(l)
}
