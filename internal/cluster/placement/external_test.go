package placement

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/store"
)

// admitsTheFirstRelease decodes the cluster's record as a node from before 0.1.0 does.
func admitsTheFirstRelease(t *testing.T, s *store.Store) bool {
	resp, err := s.Do(t.Context(), clientv3.OpGet(clusterKey))
	must(t, err)
	return json.Unmarshal(found(resp, 0)[0].Value, new(struct{ ID, Founder string })) == nil
}

func TestANodeThatChecksNoVersionCannotReadTheCluster(t *testing.T) {
	s := etcdtest.Store(t, newCluster(t))
	if admitsTheFirstRelease(t, s) {
		t.Error("it reads a new cluster")
	}
	_, err := s.Do(t.Context(), clientv3.OpDelete(clusterKey))
	must(t, err)
	_, err = s.Do(t.Context(), put(clusterKey, testCluster))
	must(t, err)
	if must(t, MigrateExternal(t.Context(), s, testCluster.ID)); admitsTheFirstRelease(t, s) {
		t.Error("it reads an upgraded cluster")
	}
	if !believes(t, NewView(s.In(testCluster.Group), testCluster.Shards), time.Minute) {
		t.Error("the upgrade passes for damage")
	}
}

func TestAClusterIsNotMigratedWhileItsOldNodesRun(t *testing.T) {
	t.Parallel()
	s := etcdtest.Store(t, etcdtest.Start(t))
	_, err := s.Do(t.Context(), clientv3.OpPut(clusterKey, `{"id":"old","shards":2}`))
	must(t, err)
	running, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for clock.Sleep(running, 20*time.Millisecond) == nil {
			_, _ = s.Do(running, clientv3.OpPut(memberPrefix+"a", "{}")) // the next renewal follows
		}
	}()
	if err := MigrateExternal(t.Context(), s, "ledger/old"); !errors.Is(err, errOldNodesRun) || !admitsTheFirstRelease(t, s) {
		t.Errorf("the migration returned %v", err)
	}
}
