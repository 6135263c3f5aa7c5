package discovery

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

// slow answers after a delay.
type slow struct {
	http.RoundTripper
	delay time.Duration
}

func (s slow) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(s.delay)
	return s.RoundTripper.RoundTrip(r)
}

func TestCallersThatWaitForTheKeepersShareTheirPolls(t *testing.T) {
	const answerAfter, waitFor = 20 * time.Millisecond, time.Second
	var calls atomic.Int32
	m := &placement.Map{Keepers: record.Keepers{Nodes: []record.Node{{Addr: "n0:1"}}}}
	g := &Greeter{Peers: api.Client{HTTP: &http.Client{Transport: slow{answering{&calls}, answerAfter}}},
		Map: func() (record.Cluster, *placement.Map) { return record.Cluster{}, m }}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), waitFor)
		defer cancel()
		var callers sync.WaitGroup
		for range 64 {
			callers.Go(func() {
				if g.AwaitSaved(ctx, record.Checkpoint{}) == nil {
					t.Error("an empty folder has saved it")
				}
			})
		}
		callers.Wait()
		time.Sleep(abandonAfter) // for the last poll
	})
	if n := calls.Load(); n == 0 || n > int32(waitFor/answerAfter)+1 {
		t.Errorf("the keeper was asked %d times", n)
	}
}
