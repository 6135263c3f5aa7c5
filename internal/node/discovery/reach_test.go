package discovery

import (
	"context"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/cluster/coordinator"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

// A callLog counts the calls to each address.
type callLog struct {
	mu    sync.Mutex
	calls map[string]int
}

func (l *callLog) RoundTrip(r *http.Request) (*http.Response, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls[r.URL.Host]++
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

// Any of them may have come back empty, and must hear of the cluster before "rowlock init" founds another there.
func TestASeedIsCalledOnceASecondUnlessItGrantsTheLease(t *testing.T) {
	for name, test := range map[string]struct {
		quorum   bool
		grantors map[string]uint64
		want     []string
	}{
		"a healthy cluster":                     {true, map[string]uint64{"n0:1": 1, "n1:1": 2}, []string{"common:1", "own:1"}},
		"a coordinator that is not connected":   {true, map[string]uint64{"n0:1": 1}, []string{"common:1", "n1:1", "own:1"}},
		"a node that grants leases itself":      {true, map[string]uint64{"n0:1": 1, "n1:1": 2, "self:1": 3}, []string{"common:1", "own:1"}},
		"coordinators that answer with no etcd": {false, nil, []string{"common:1", "n0:1", "n1:1", "own:1"}},
	} {
		t.Run(name, func(t *testing.T) {
			log := &callLog{calls: map[string]int{}}
			disk := membership.Disk{Checkpoint: record.Checkpoint{Coordinators: record.Coordinators{Nodes: []record.Node{{Addr: "n0:1"}, {Addr: "n1:1"}}}}}
			g := &Greeter{Self: record.Node{Addr: "self:1"}, Seeds: []string{"n0:1", "n1:1", "common:1", "own:1"}, Peers: api.Client{HTTP: &http.Client{Transport: log}},
				Draining: func() bool { return false }, Supervisor: coordinator.New(coordinator.Config{Disk: disk})}
			hasQuorum := func() bool { return test.quorum }
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				go g.CallCoordinators(ctx, hasQuorum)
				g.CallSeeds(ctx, hasQuorum, func() map[string]uint64 { return test.grantors })
			})
			if got := slices.Sorted(maps.Keys(log.calls)); !slices.Equal(got, test.want) {
				t.Errorf("it kept calling %v, want %v", got, test.want)
			}
			for addr, n := range log.calls {
				if n < 10 || n > 12 {
					t.Errorf("%s was called %d times in 10 s", addr, n)
				}
			}
		})
	}
}
