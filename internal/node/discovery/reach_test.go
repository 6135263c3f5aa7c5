package discovery

import (
	"context"
	"fmt"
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
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

// A callLog counts the calls to each address. All answer as a coordinator that has one seed.
type callLog struct {
	mu    sync.Mutex
	calls map[string]int
}

func (l *callLog) RoundTrip(r *http.Request) (*http.Response, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls[r.URL.Host]++
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"seeds": ["common:1"]}`))}, nil
}

// Any of them may have come back empty, and must hear of the cluster before "rowlock init" founds another there.
func TestASeedIsCalledUnlessItGrantsTheLeaseOrACoordinatorCallsIt(t *testing.T) {
	for name, test := range map[string]struct {
		quorum   bool
		grantors map[string]uint64
		want     []string
	}{
		"a healthy cluster":                     {true, map[string]uint64{"n0:1": 1, "n1:1": 2}, []string{"own:1"}},
		"a coordinator that is not connected":   {true, map[string]uint64{"n0:1": 1}, []string{"n1:1", "own:1"}},
		"a node that grants leases itself":      {true, map[string]uint64{"n0:1": 1, "n1:1": 2, "self:1": 3}, []string{"common:1", "own:1"}},
		"coordinators that answer with no etcd": {false, nil, []string{"n0:1", "n1:1", "own:1"}},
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
			maps.DeleteFunc(log.calls, func(_ string, n int) bool { return n == 1 }) // to learn a coordinator's seeds, or before that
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

// Of 300 nodes 64 have shards. The one grantor has their seed too, and they are not connected to that.
func TestHundredsOfNodesTakeTurnsToCallASeedAndLeaveACoordinatorAlone(t *testing.T) {
	const rounds = 16
	var m placement.Map
	for i := range 64 {
		m.Shards = append(m.Shards, record.Shard{Owner: record.Owner{Addr: fmt.Sprint("node:", i)}})
	}
	for second, want := range map[string]int{"n1:1": rounds * ownersPerRound, "common:1": 0} {
		log := &callLog{calls: map[string]int{}}
		disk := membership.Disk{Checkpoint: record.Checkpoint{Coordinators: record.Coordinators{Nodes: []record.Node{{Addr: "n0:1"}, {Addr: second}}}}}
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), rounds*coordinator.CallAfter-time.Millisecond)
			defer cancel()
			var nodes sync.WaitGroup
			for i := range 300 {
				g := &Greeter{Self: record.Node{Addr: fmt.Sprint("node:", i)}, Seeds: []string{"n0:1", "common:1"}, Peers: api.Client{HTTP: &http.Client{Transport: log}},
					Draining: func() bool { return false }, Supervisor: coordinator.New(coordinator.Config{Disk: disk}),
					Map: func() (record.Cluster, *placement.Map) { return record.Cluster{}, &m }}
				nodes.Go(func() {
					g.CallSeeds(ctx, func() bool { return true }, func() map[string]uint64 { return map[string]uint64{"n0:1": 1} })
				})
			}
			nodes.Wait()
		})
		if got := log.calls["common:1"]; got != want {
			t.Errorf("with the coordinators n0:1 and %s, common:1 was called %d times, want %d", second, got, want)
		}
	}
}
