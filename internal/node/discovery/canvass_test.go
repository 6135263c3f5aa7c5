package discovery

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	"rowlock/internal/net/certs"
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
	elsewhere int // calls to other addresses, but for knocks
	knocks    int
}

func (c *slowCoordinator) RoundTrip(r *http.Request) (*http.Response, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.URL.Host != "n0:1" {
		var greeting api.Greeting
		if err := json.NewDecoder(r.Body).Decode(&greeting); err == nil && greeting.Knock {
			c.knocks++
		} else {
			c.elsewhere++
		}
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

func (c *slowCoordinator) counts() (calls, abandoned, elsewhere, knocks int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.calls, c.abandoned, c.elsewhere, c.knocks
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
			if calls, abandoned, elsewhere, knocks := c.counts(); calls > 21 || abandoned > 0 || elsewhere > 0 || knocks > 19 || !g.HearsCoordinator() {
				t.Errorf("with answers after %v, 20 s saw %d calls, %d given up, and %d to its seed beside %d knocks; it is heard: %v",
					takes, calls, abandoned, elsewhere, knocks, g.HearsCoordinator())
			}
		})
	}
}

// served is a coordinator in this process.
type served struct {
	*Greeter
	calls atomic.Int32
}

func (s *served) RoundTrip(r *http.Request) (*http.Response, error) {
	s.calls.Add(1)
	var greeting api.Greeting
	if err := json.NewDecoder(r.Body).Decode(&greeting); err != nil {
		return nil, err
	}
	hello, _ := s.Hello(r.Context(), greeting)
	body, err := json.Marshal(hello)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestALargeCrowdCallsACoordinatorNoMoreOftenThanASmallOne(t *testing.T) {
	for _, nodes := range []int{100, 300} {
		synctest.Test(t, func(t *testing.T) {
			called := new(served)
			called.Greeter, _ = besideACoordinator()
			for i := range nodes {
				g, _ := besideACoordinator()
				g.Self.Addr, g.Peers.HTTP.Transport = fmt.Sprint("caller:", i), called
				go g.CallCoordinators(t.Context(), noQuorum)
			}
			time.Sleep(4 * time.Second)
			before := called.calls.Load()
			time.Sleep(6 * time.Second)
			if n := called.calls.Load() - before; n < 500 || n > 700 {
				t.Errorf("%d nodes made %d calls in 6 s", nodes, n)
			}
		})
	}
}

// Its kernel takes connections, and nothing reads them. A slow machine can only lower the count.
func TestACoordinatorThatIsBehindWithItsHandshakesGetsNoPileOfThem(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	authority, dir := certs.Authority{Dir: t.TempDir()}, t.TempDir()
	if err := errors.Join(authority.Create(), authority.Issue(dir, certs.Identity{Role: certs.Node, Name: "n1"}, time.Hour, "127.0.0.1")); err != nil {
		t.Fatal(err)
	}
	disk := membership.Disk{Checkpoint: record.Checkpoint{Coordinators: record.Coordinators{Nodes: []record.Node{{Addr: l.Addr().String()}}}}}
	g := &Greeter{Draining: func() bool { return false }, Supervisor: coordinator.New(coordinator.Config{Disk: disk})}
	if g.Peers, err = api.NewClient(dir); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	go func() { g.CallCoordinators(ctx, noQuorum); l.Close() }()
	begun := 0
	for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
		defer conn.Close()
		begun++
	}
	if begun < 1 || begun > 2 {
		t.Errorf("%d handshakes were begun in 4 s", begun)
	}
}
