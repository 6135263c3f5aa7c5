package shards

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"testing"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

// statsByAddr answers for other nodes.
type statsByAddr map[string]api.Stats

func (s statsByAddr) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := json.Marshal(s[r.URL.Host])
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestTheOnlyNodeWithRoomIsNamedAgainAfterAMoveToItHasFailed(t *testing.T) {
	cluster, etcd, stats := record.Cluster{ID: "c", Group: "g", Shards: 1}, etcdtest.Store(t, etcdtest.Start(t)), statsByAddr{}
	if err := placement.Found(t.Context(), etcd, record.Checkpoint{Cluster: cluster}); err != nil {
		t.Fatal(err)
	}
	join := func(addr string, lockMemory int64) *placement.Incarnation {
		self := func() record.Member { return record.Member{Node: record.Node{Addr: addr}, Capacity: 1} }
		in, err := placement.Join(t.Context(), placement.Config{Store: etcd, Cluster: cluster, Self: self})
		if err != nil {
			t.Fatal(err)
		}
		stats[addr] = api.Stats{Incarnation: in.ID, LeaseMs: 500, LockMemory: lockMemory}
		return in
	}
	a := &Agent{Config: Config{In: join("owner:1", 1<<30), Peers: api.Client{HTTP: &http.Client{Transport: stats}}}, ctx: t.Context()}
	full := join("full:1", 1<<20).Self().Owner()
	join("roomy:1", 1<<30)

	var suggested suggestions
	var tried []string
	for range 3 {
		to, _ := a.roomierThan(full, &suggested, 2<<20)
		tried = append(tried, to.Addr)
	}
	// The controller's choice comes in between, since the size is only a guess.
	if want := []string{"roomy:1", "full:1", "roomy:1"}; !slices.Equal(tried, want) {
		t.Errorf("it tries %v, want %v", tried, want)
	}
}
