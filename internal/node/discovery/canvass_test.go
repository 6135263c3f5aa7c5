package discovery

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/coordinator"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

func TestACoordinatorThatAnswersIsCalledOnceASecond(t *testing.T) {
	var calls atomic.Int32
	peers := api.Client{HTTP: &http.Client{Transport: answering{&calls}}}
	disk := membership.Disk{Checkpoint: record.Checkpoint{Coordinators: record.Coordinators{Nodes: []record.Node{{Addr: "n0:1"}}}}}
	g := &Greeter{Peers: peers, Draining: func() bool { return false }, Supervisor: coordinator.New(coordinator.Config{Disk: disk})}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		g.CallCoordinators(ctx, func() bool { return false })
	})
	if n := calls.Load(); n < 10 || n > 12 {
		t.Errorf("it was called %d times in 10 s", n)
	}
}

type answering struct{ calls *atomic.Int32 }

func (a answering) RoundTrip(*http.Request) (*http.Response, error) {
	a.calls.Add(1)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

// One that starts just after a call listens for longer than that.
func TestACoordinatorWhosePortIsClosedIsCalledOnceASecond(t *testing.T) {
	var calls atomic.Int32
	refuse := func(context.Context, string, string) (net.Conn, error) {
		calls.Add(1)
		return nil, syscall.ECONNREFUSED
	}
	disk := membership.Disk{Checkpoint: record.Checkpoint{Coordinators: record.Coordinators{Nodes: []record.Node{{Addr: "n0:1"}}}}}
	g := &Greeter{Peers: api.Client{HTTP: &http.Client{Transport: &http.Transport{DialContext: refuse}}}, Draining: func() bool { return false },
		Supervisor: coordinator.New(coordinator.Config{Disk: disk})}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		g.CallCoordinators(ctx, func() bool { return false })
	})
	if n := calls.Load(); n < 10 || n > 12 {
		t.Errorf("it was called %d times in 10 s", n)
	}
}

// A slowCoordinator answers at n0:1 after a while. Any other address answers at once.
type slowCoordinator struct {
	hello api.Hello
	takes time.Duration

	mu        sync.Mutex
	calls     int
	abandoned int
	elsewhere int // calls to other addresses
}

func (c *slowCoordinator) RoundTrip(r *http.Request) (*http.Response, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.URL.Host != "n0:1" {
		c.elsewhere++
		return nil, syscall.ECONNREFUSED
	}
	c.calls++
	c.mu.Unlock()
	err := clock.Sleep(r.Context(), c.takes)
	c.mu.Lock()
	if err != nil {
		c.abandoned++
		return nil, err
	}
	body, err := json.Marshal(c.hello)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func (c *slowCoordinator) counts() (calls, abandoned, elsewhere int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.calls, c.abandoned, c.elsewhere
}

// besideACoordinator returns a node that has seen revision 5 of its group and saved revision 1, and a coordinator that serves revision 5.
func besideACoordinator() (*Greeter, *slowCoordinator) {
	disk := membership.Disk{SavedList: 2, Checkpoint: record.Checkpoint{Cluster: record.Cluster{ID: "test/1", Group: "first", Generation: 1}, Revision: 1,
		Coordinators: record.Coordinators{Version: 2, Nodes: []record.Node{{Addr: "n0:1"}}}}}
	c := new(slowCoordinator)
	c.hello.State = membership.State{Disk: disk, Phase: membership.Voting, Group: "first", HasLeader: true, Seeds: []string{"common:1"}}
	c.hello.Disk.Revision = 5
	return &Greeter{Self: record.Node{Addr: "self:1"}, Seeds: c.hello.Seeds, Peers: api.Client{HTTP: &http.Client{Transport: c}},
		Draining: func() bool { return false }, Supervisor: coordinator.New(coordinator.Config{Disk: disk}),
		Map: func() (record.Cluster, *placement.Map) { return disk.Cluster, &placement.Map{Version: 5} }}, c
}

func noQuorum() bool { return false }

// Hundreds of nodes that each gave it more work for being slow would keep it so. A seed is called once a second in any case.
func TestACoordinatorThatIsSlowIsGivenNoMoreWork(t *testing.T) {
	for _, takes := range []time.Duration{600 * time.Millisecond, 1100 * time.Millisecond, 1600 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			g, c := besideACoordinator()
			c.takes = takes
			go g.CallCoordinators(t.Context(), noQuorum)
			time.Sleep(2 * time.Second)
			go g.CallSeeds(t.Context(), noQuorum, func() map[string]uint64 { return nil })
			time.Sleep(18 * time.Second)
			if calls, abandoned, elsewhere := c.counts(); calls > 21 || abandoned > 0 || elsewhere > 19 || !g.HearsCoordinator() {
				t.Errorf("with answers after %v, 20 s saw %d calls, %d given up, and %d to its seed; it is heard: %v",
					takes, calls, abandoned, elsewhere, g.HearsCoordinator())
			}
		})
	}
}
