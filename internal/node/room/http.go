package room

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// A visit is an HTTP connection.
type visit struct {
	place    *Place
	full     error // why it was refused
	requests atomic.Int64
}

type visitKey struct{}

// Bound keeps the connections of s within limits. Those with no request under way yield their places.
func Bound(s *http.Server, limits Limits) {
	// Those that find no place wait apart, for as long as it takes to tell them so.
	room, refused := New("HTTP connections", limits), New("", Limits{64, 256})
	var visits sync.Map
	s.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		v, socket := new(visit), c
		if secure, ok := c.(*tls.Conn); ok {
			socket = secure.NetConn() // closing c could block on its farewell
		}
		yield := hangUp(socket)
		if v.place, v.full = room.Enter(c.RemoteAddr(), func() bool { return v.requests.Load() == 0 && yield() }); v.full != nil {
			v.place = refused.Wait(socket)
		}
		visits.Store(c, v)
		return context.WithValue(ctx, visitKey{}, v)
	}
	s.ConnState = func(c net.Conn, state http.ConnState) {
		if v, ok := visits.Load(c); ok && (state == http.StateClosed || state == http.StateHijacked) {
			visits.Delete(c)
			v.(*visit).place.Leave()
		}
	}
	next := s.Handler
	s.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := r.Context().Value(visitKey{}).(*visit)
		if v.full != nil {
			w.Header().Set("Connection", "close")
			http.Error(w, v.full.Error(), http.StatusTooManyRequests)
			return
		}
		v.requests.Add(1)
		defer v.requests.Add(-1)
		next.ServeHTTP(w, r)
	})
}
