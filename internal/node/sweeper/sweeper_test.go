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
)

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
