package discovery

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/membership"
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

// A keeper takes so long to answer, and to save a change.
type keeper struct{ answer, save time.Duration }

// keepers have their indexes for names.
type keepers struct {
	each    []keeper
	mu      sync.Mutex
	changes []time.Time // when each revision was made
	calls   [5]int
}

func (ks *keepers) RoundTrip(r *http.Request) (*http.Response, error) {
	i := r.URL.Host[0] - '0'
	var h api.Hello
	h.State = membership.State{Node: record.Node{Addr: r.URL.Host}, Disk: membership.Disk{Filled: true}, HasRead: true}
	ks.mu.Lock()
	ks.calls[i]++
	for _, made := range ks.changes {
		if time.Since(made) >= ks.each[i].save {
			h.Disk.Revision++
		}
	}
	ks.mu.Unlock()
	if err := clock.Sleep(r.Context(), ks.each[i].answer); err != nil {
		return nil, err
	}
	body, err := json.Marshal(h)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestASaveWaitsForSilentKeepersOnlyIfItNeedsThem(t *testing.T) {
	const changes, never = 10, time.Hour
	well, full, paused, far := keeper{time.Millisecond, 5 * time.Millisecond}, keeper{save: never}, keeper{answer: never}, keeper{answer: greetWithin * 4 / 5}
	for name, test := range map[string]struct {
		each   []keeper
		within time.Duration
		calls  int // to the last, for each change
	}{
		"the others are enough": {[]keeper{well, well, well, paused, paused}, silentAgainAfter / 2, 1},
		"a far one is needed":   {[]keeper{well, well, full, far, paused}, 2 * greetWithin, int(greetWithin / silentAgainAfter)},
	} {
		synctest.Test(t, func(t *testing.T) {
			ks, m := &keepers{each: test.each}, new(placement.Map)
			for i := range ks.each {
				m.Keepers.Nodes = append(m.Keepers.Nodes, record.Node{Addr: string(rune('0'+i)) + ":1"})
			}
			g := &Greeter{Peers: api.Client{HTTP: &http.Client{Transport: ks}}, HasQuorum: func() bool { return true },
				Map: func() (record.Cluster, *placement.Map) { return record.Cluster{}, m }}
			g.silent.add(record.Addrs(m.Keepers.Nodes[3:]))
			for revision := range int64(changes) {
				ks.mu.Lock()
				ks.changes = append(ks.changes, time.Now())
				ks.mu.Unlock()
				ctx, cancel := context.WithTimeout(t.Context(), test.within)
				if g.AwaitSaved(ctx, record.Checkpoint{Revision: revision + 1}) != nil {
					t.Errorf("%s: change %d was not saved within %v", name, revision, test.within)
				}
				cancel()
			}
			time.Sleep(abandonAfter) // for the last poll
			ks.mu.Lock()
			defer ks.mu.Unlock()
			if ks.calls[4] > changes*test.calls {
				t.Errorf("%s: a paused keeper was asked %d times", name, ks.calls[4])
			}
		})
	}
}
