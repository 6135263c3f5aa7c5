package node_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
)

// The owner keeps joining, and refuses every greeting, as one does that an upgrade has overlooked.
func TestAnOwnerOfAnotherVersionKeepsNoNodeOut(t *testing.T) {
	t.Parallel()
	t.Run("coordinators", func(t *testing.T) {
		c := start(t, local.Config{Nodes: 1, Shards: 1})
		joinBesideAnotherVersion(t, c, c.status().Coordinators.Nodes[0].Etcd, "--join", c.addr(0))
	})
	t.Run("external etcd", func(t *testing.T) {
		etcd := etcdtest.Start(t)
		joinBesideAnotherVersion(t, start(t, local.Config{Nodes: 1, Shards: 1, Etcd: etcd}), etcd, "--etcd", etcd)
	})
}

func joinBesideAnotherVersion(t *testing.T, c cluster, etcdAddr string, flags ...string) {
	owner := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "another version", http.StatusUpgradeRequired)
	}))
	defer owner.Close()
	member := record.Member{ID: "1.OLD", Node: record.Node{Name: "old", Addr: owner.Listener.Addr().String()}}
	c.must(member.Versions.UnmarshalText([]byte("1")))
	value, err := json.Marshal(member)
	c.must(err)
	etcd := etcdtest.Store(t, etcdAddr)
	go func() {
		for clock.Sleep(t.Context(), 20*time.Millisecond) == nil {
			_, _ = etcd.Do(t.Context(), clientv3.OpPut("/rowlock/members/"+member.ID, string(value))) // the next write follows
		}
	}()
	p := c.newProcess().run(append(flags, "--cluster", c.ClusterName())...)
	p.await("the new node has joined", func(api.Status) bool { return c.admin.Ready(t.Context(), p.addr) == nil })
}
