//go:build !next

package sweeper

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/internal/node/server"
)

// The first owner, by address, is paused.
func TestANodeThatTakesOverDoesNotWaitForTheLeaderBeforeIt(t *testing.T) {
	resume, gathered := make(chan struct{}), make(chan struct{}, 100)
	paused := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		<-resume
		_ = json.NewEncoder(w).Encode([]byte{})
	}))
	defer paused.Close()
	defer close(resume)
	first, self := paused.Listener.Addr().String(), "~"
	s := New(Config{Addr: self, Peers: api.Client{HTTP: paused.Client()}, Owners: func() []string { return []string{first, self} }})
	var wasAwaited atomic.Bool
	s.cfg.Server = func() *server.Server {
		wasAwaited.CompareAndSwap(false, !s.isSilent(first))
		gathered <- struct{}{}
		return nil
	}
	go s.sweepWhenAsked(t.Context())
	s.SweepSoon()
	if <-gathered; wasAwaited.Load() {
		t.Error("its first gathering waits for that leader")
	}
}

func TestAStepOfASweepThatIsLostIsSentAgain(t *testing.T) {
	var requests atomic.Int32
	over := make(chan struct{})
	owner := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requests.Add(1) == 1 {
			<-over
		}
		reply, _ := (&wire.SweepReply{Waiters: []*wire.Waiter{{Call: 7}}}).MarshalVT()
		_ = json.NewEncoder(w).Encode(reply)
	}))
	defer owner.Close()
	defer close(over)
	s := New(Config{Peers: api.Client{HTTP: owner.Client()}})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	reply, err := s.hedge(ctx, owner.Listener.Addr().String(), &wire.SweepRequest{Gather: true})
	if err != nil || len(reply.Waiters) != 1 {
		t.Fatalf("got %v, %v", reply, err)
	}
}
