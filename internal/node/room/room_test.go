package room

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func from(host byte) net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, host), Port: 1} }

func TestANewcomerTakesTheOldestIdlePlace(t *testing.T) {
	r, evicted := New("links", Limits{PerHost: 3, Total: 4}), ""
	enter := func(host byte, name string, idle bool) (*Place, error) {
		return r.Enter(from(host), func() bool {
			if idle {
				evicted += name
			}
			return idle
		})
	}
	enter(2, "a", true)
	busy, _ := enter(1, "b", false)
	gone, _ := enter(1, "c", true)
	enter(1, "d", true)
	enter(1, "e", false)
	gone.Leave() // too late, and must not free another's place
	enter(1, "f", false)
	if _, err := enter(1, "g", false); evicted != "cd" || err == nil || !strings.Contains(err.Error(), "10.0.0.1 has 3 links") {
		t.Fatalf("a host at its limit evicted %q, and got %v", evicted, err)
	}
	enter(3, "h", false)
	if _, err := enter(4, "i", false); evicted != "cda" || err == nil {
		t.Fatalf("a full room evicted %q, and said %v", evicted, err)
	}
	busy.Leave()
	if _, err := enter(4, "i", false); err != nil {
		t.Fatal(err)
	}
}

func TestHTTPConnectionsYieldOnlyWhileIdle(t *testing.T) {
	entered, finish := make(chan bool), make(chan bool)
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		entered <- true
		<-finish
	}))
	Bound(s.Config, Limits{PerHost: 1, Total: 1})
	s.Start()
	defer s.Close()
	idle, err := net.Dial("tcp", s.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer idle.Close()
	status := make(chan int, 1)
	get := func() {
		response, err := http.Get(s.URL)
		if err != nil {
			status <- 0
			return
		}
		response.Body.Close()
		status <- response.StatusCode
	}
	go get()
	<-entered
	io.Copy(io.Discard, idle) // until it is closed
	if get(); <-status != http.StatusTooManyRequests {
		t.Error("a second request was not told of the limit")
	}
	if close(finish); <-status != http.StatusOK {
		t.Error("the request under way was cut off")
	}
}
