package node

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestAnEarlyConnectionIsKeptOnlyIfItSpeaksHTTP(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	closed := make(chan struct{})
	go http.Serve(newGate(l).early, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			<-closed
		}
	}))
	web, url := &http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}}, "http://"+l.Addr().String()
	defer web.CloseIdleConnections()
	if _, err := web.Head(url); err != nil {
		t.Fatal(err)
	}
	time.Sleep(100 * time.Millisecond)
	silent, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		io.Copy(io.Discard, silent)
		close(closed)
	}()
	if _, err := web.Post(url, "", nil); err != nil {
		t.Errorf("a request that outlasted a later, silent connection: %v", err)
	}
}
